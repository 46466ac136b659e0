# Tokens of a peer with `keep_prompts_local` were never compared with another copy

- **Found by.** The author of [the comparison at a resumption](repeated-continuation-passes-audit.md) (a model), by reading. A test on two stations showed the missing updates.
- **How it showed.** Such a peer continued an answer without continuation updates. If it miscomputed and then went dark, the client resumed at its home's copy with nothing to compare, and that copy passed its audit.
- **Cause.** The option turned off the updates of every stream, although a continued answer's prompt is another station's, and its client already has it in a ticket.
- **Fix.** The station sends updates for a request that it received as a continuation. The stored body digest identifies one, so no format changes.
- **Cost.** None. A home station that gets the option while one of its answers is at a peer still sends no update when the client returns.
- **Test.** `test_kept_prompts_and_removed_stations_have_no_continuation`. The clients' comparison has its own tests.
