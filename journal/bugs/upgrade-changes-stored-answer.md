# After an upgrade, a stored answer had other content and calls

- **Found by.** An independent tester of upgrades (a model) saw it twice in an upgrade from 0.2.0. A developer (a model) reproduced it.
- **How it showed.** A call that `max_tokens` had cut in its end tag was content before the upgrade, and a call after it. To reproduce it,
  the released programs stored answers that a `token_grammar` dictated: calls, malformed calls, reasoning and stop strings. Their streams were then read again.

  | Stored by | Answers | Other events | Another number of calls | With the fix |
  |---|---|---|---|---|
  | 0.2.0, in all three formats of calls | 140 | 82 | 25 | All events equal |
  | 0.3.0, with tags | 60 | 9 | 8 | All events equal |

- **Cause.** The store has only tokens, and each read parses them. Version 0.3.0 replaced the parser, and applied the new one to all records.
  The [fix for required calls](required-call-returned-as-content.md) repeated that mistake: it accepted numbers such as `1e999` in every record.
- **Fix.** `FormerAnswerParser` has the rules of 0.2.0. It reads the records that only that version wrote: those with tools but no function
  names, and those whose stop strings also end the reasoning. The wider JSON limits apply only to records that hold their calls, which no release wrote.
- **Rejected.** A condition for the cut end tag alone. The spacing of arguments, calls after malformed ones, further members and the event that carries a call differed too.
- **Cost.** A request of 0.2.0 keeps that version's faults, such as a dropped second call, also if it finishes after the upgrade. If 0.3.0 has served it meanwhile,
  it returns to its first form. Without a mask, a call with a number beyond a double is content, as in 0.3.0.
- **Tests.** In `answer_parser_test.cc`: `RecordOfVersion020KeepsItsContentAndCalls`, `RecordOfVersion020OmitsAStopStringFromItsReasoning` and
  `OnlyAValidatedCallMayExceedTheJsonLimitsOfVersion030`. `RecordWithoutFunctionNamesKeepsItsCalls` expected the spacing of 0.3.0, and now expects that of 0.2.0.

## Still open

The first two are known from reading the code.

- For any other chat of 0.2.0, `logprobs` no longer lists the tokens outside `content`. No fix is possible: 0.3.0 stored the same options, and did not list them.
  The test is `KnownIssueChatOfVersion020LosesTheLogprobsOfItsReasoning`.
- Two corrections also reach stored answers. An integer beyond 64 bits in a call of 0.2.0 has its digits instead of their rounded value, and
  [an end token adds no text](end-token-text-in-answer.md). Restoring the wrong forms was not tried.
- In a chat of 0.2.0 without tools or stop strings, reasoning after a special token becomes `content`. No fix is possible: 0.3.0 stored the same options, and read them that way.
  The test is `KnownIssueChatOfVersion020HasReasoningAfterASpecialTokenAsContent`.

## NUL bytes and invalid UTF-8

An independent tester of the fix (a model) compared 2,775 answers of 0.2.0 and 2,100 of 0.3.0, and found the last difference above and three more:

- A call whose quoted `arguments` have a NUL after the object became `content`.
- With the stop string U+FFFD, an answer lost a final truncated character.
- After invalid UTF-8, entries of `logprobs` of 0.3.0 moved to other events.

**Cause.** The JSON parser's rejection of NUL and [a fix of the decoder](incomplete-character-beside-stop-string.md) applied to all records.

**Fix.** A new record has the option `has_strict_decoding`, which costs one byte. Any other is read by the former rules. On a station that was upgraded from 0.3.0, 21 of 24 such answers
differed without the fix, and none with it.

**Tests.** `RecordOfVersion020KeepsACallBeforeANul`, `CallWithANulAfterItsArgumentsIsContentOnlyInANewRecord`, `StopStringMatchesATruncatedCharacterOnlyInANewRecord` and
`RecordOfVersion030KeepsTheEventOfALogprobAfterInvalidUtf8`. The former expected failure for U+FFFD had failed for a wrong reason: its tokenizer had only ASCII.

## The replay body

The same tester saw that the `reference` of 0.2.0 rejects the `mask_version` that a later version adds to a replay body. Without that member,
it printed the same tokens as for its own body in all three formats. The member must stay, or a later `reference` would apply its own mask and silently print other
tokens. The changelog of 0.3.0 gave that step, and [the manual](../../docs/reference/parameters.md#replaying-a-request) now does too.

**Closed in 0.5.0** by the [cluster version](../cluster-version.md). The changelog has the remaining cases as an upgrade note on 0.3.0 and earlier. `tests/releases` requires the answers of 0.4.0 to keep every stream event.
