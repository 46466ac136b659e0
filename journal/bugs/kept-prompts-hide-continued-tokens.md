# Tokens of a peer with `keep_prompts_local` were never compared with another copy

- **Found by.** The author of [the comparison at a resumption](repeated-continuation-passes-audit.md) (a model), by reading. A test on two stations showed the missing updates.
- **How it showed.** Such a peer continued an answer without continuation updates. If it miscomputed and then went dark, the client resumed at its home's copy with nothing to compare, and that copy passed its audit.
- **Cause.** The option turned off the updates of every stream, although a continued answer's prompt is another station's, and its client already has it in a ticket.
- **Fix.** The station sends updates for a request that it received as a continuation. The stored body digest identifies one, so no format changes.
- **Cost.** None.
- **Wrong guess.** A home station that gets the option while one of its answers is at a peer was suspected of sending more to that peer. It does not: `test_peer_gets_no_further_prompt_or_token`.
- **Second case.** That home station sent no update when the client returned, so nothing was compared. It now sends the tokens once in the comment `resumed`, which has no ticket or signature, so no peer can continue from it.
  It costs one comment for each resumption, and clients of version 0.5.0 ignore it. The tests are `test_resumption_at_home_has_tokens_to_compare` and the clients' cases without a ticket.
- **Open.** A client that has not updated its peer list since the change still sends prompts to a peer in an outage, because a dark station cannot tell it of the option.
  `test_client_with_an_earlier_peer_list_sends_no_prompt` is expected to fail.
- **Test.** `test_kept_prompts_and_removed_stations_have_no_continuation`. The clients' comparison has its own tests.
