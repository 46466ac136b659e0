# Text after a tool call made the mask add or drop a call

An independent tester of the masks (a model) found it on a station with SmolLM2-135M. After `</tool_call> Done.` under a required call, the client got seven identical calls.
`</tool_call><tool_response>` got a 422, `<tool_call>{A}, {B}</tool_call>` lost B, and in the `[TOOL_CALLS]` format, `[{A},]` repeated A.

**Cause.** The earlier fixes only kept a replacement from being the first token of a call. The mask could still draw the newline after a call, after which the model wrote the call again.
It also completed a call after a trailing comma, and discarded text that held a call.
[Allowing one call in each pair of tags](mask-starts-optional-call.md#a-call-that-was-repeated) brought the newline and the lost B to templates without a format for calls.

**Fix.** Where a further call may follow, a lookahead reads the refused text, and the replacement must keep the number of calls:

- After a complete call, the replacement is the end token. If the text has a start tag, the answer is invalid instead.
- If the refused token itself completes the call, as `><` does, that part replaces it. A second lookahead must agree with the first on whether a start tag follows.
- An object after a call without an allowed separator, or an accepted comma without an object, makes the answer invalid.

**Rejected.** The end token without a lookahead would drop the model's own further call. Skipping the prose up to that call would change the context in which the model writes it.

**Cost.** Up to 32 passes for text after a call, or 64 with the second lookahead. A short text between two calls gets a 422.

**Tests.** `TextAfterACallEndsTheAnswer`, `TokenThatEndsACallAndStartsAnotherTagAddsNoCall`, `FurtherCallAfterARefusedSeparatorIsNotDropped` and `MaskOpensNoArrayForASingleCall`
in `src/model/request/delivered_answer_test.cc`. The last one had required the mask to start a call after a trailing comma, and now requires an invalid answer.

## Calls outside the template's format

An independent tester of tool calls (a model) showed on stations that Llama 3's `A; B`, Mistral's `[TOOL_CALLS][A][TOOL_CALLS][B]` and a tagged call without its end tag lost B, and that Mistral's
calls with an `id` repeated until `max_tokens`. With `tools` and a `response_format`, an indented Llama 3 call became the format's content. Measuring the fix showed the loss in plain use:
for the weather in Lima and Oslo, SmolLM2-360M writes two arrays of calls, and the client got only Lima.

**Cause.** Refused text was read only where the grammar had a further call, and only for a start tag or a brace. The grammar had no `id`, so the mask closed the call before it.

**Fix.** `CheckDiscardedCall` reads the text that any replacement after a call discards, for the name and the arguments of an offered function in any spelling. If it has one, the text after the
replacement must have one too, or the answer is invalid. The same holds for a Llama 3 answer that starts with a call. A Mistral call may have an `id`, which only the model starts.
The search reads up to 128 tokens. Beyond 32, the engine commits a lookahead's positions, so that it does not compute them again in each pass.

**Rejected.**

- Further arrays of calls in the grammar. SmolLM2-360M then delivered Oslo, but 7 more of its 96 answers invented calls until `max_tokens`, and 58 of SmolLM2-135M's 160 were invalid.
- Counting a call that only repeats one of the array before it. That made 48 and 23 answers invalid. The prompt of that format asks for one array, so such a call is a restatement.
- White space inside a Llama 3 call's grammar. Indented content with a member `name` that its schema lacks would then be a call of an unknown function.

**Cost.** Model-written requests with two tools and `max_tokens` 250 to `codedlm reference`, at temperatures 0 and 0.7. Half of them require a call.

| Model | Requests | Invalid before | Invalid after | Answer tokens | Passes of the search, up to 32 tokens | Up to 128 |
|---|---|---|---|---|---|---|
| SmolLM2-135M | 160 | 35 | 39 | 8,142 | 1,997 | 5,790 |
| SmolLM2-360M | 96 | 5 | 18 | 4,698 | 665 | 1,337 |

One of the 17 new invalid answers had run until `max_tokens`. In the others, the model wrote a further, different call, which it had often invented. Sixteen required calls to SmolLM2-135M, one at a time on a local station
with three cores of a loaded server, took 39 s before and 121 s after, or 295 s without the engine's commit. `parallel_tool_calls: false` avoids both costs.

**Tests.** `SecondBareCallIsNotDropped`, `SecondArrayOfCallsIsNotDropped`, `CallAfterAMissingEndTagIsKeptOrInvalid`, `MistralCallsMayHaveIds`, `CallAfterProseIsNotDropped` and
`BareCallInAnotherSpellingDoesNotBecomeContent` in the same file, and `LongLookaheadComputesEachPositionOnce` in `src/coordinator/engine/engine_lookahead_test.cc`.

## Regressions and gaps of that fix

An independent tester of the fix (a model) showed these on stations with scripted models. The first two were regressions.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Mistral call after a missing brace was dropped. | Its comma and quote were accepted as the start of an `id`. | A brace there is invalid, and the search includes the accepted quote. | `MistralCallAfterAMissingBraceDoesNotBecomeAnId` |
| A restatement of `"5"`, which the mask had made `5`, got a 422. | The comparison was by bytes. | It ignores quotes. Other spellings still get a 422. | `RestatementOfARespelledCallEndsTheAnswer` |
| With `parallel_tool_calls: false`, the only call was dropped after the JSON. | The search was skipped even without a call. | It is skipped only after a call. | `OnlyCallAfterTheJsonIsNotDropped` |
| A call that differed only after 128 tokens was dropped. | Its start counted as a restatement. | An unfinished call that fills most of the lookahead is a further call. | `CallThatDiffersAfterTheLookaheadIsNotARestatement` |
| A Llama 3 call in an array or a code fence became content. | Only a brace could start a call. | Both are skipped first. | `BareCallInAnotherSpellingDoesNotBecomeContent` |

None of 248 requests to SmolLM2-135M changed. Counting every unfinished call made two of them invalid, and was rejected.

A second independent tester of the fix (a model) showed that ignoring all quotes dropped a call with `["a","b"]` after one with `["a,b"]`. Ignoring only those of a number rejected a restated `"true"`, so those of any single word are ignored.
The tests are `CallThatDiffersInTheQuotesOfStringsIsNotARestatement` and `RestatementWithAQuotedBooleanOrATimeEndsTheAnswer`.
A fourth tester (a model) showed that this ignored an unfinished last word, so a call that ended at `"Lyon` restated one with `"Paris"`. That word is now compared, as `CallThatEndsInADifferentWordIsNotARestatement` shows.

**A restated call was invalid under a small `max_tokens`.** That tester showed it with SmolLM2-360M, at 50 to 90 tokens. The search ended at `max_tokens`, inside the restatement, which could still differ.
Before it fails, it now continues to its limit of 128 tokens, which costs up to 96 more passes. `RestatementIsComparedBeyondMaxTokens` and a scripted model on a station show it.
None of 72 requests with such limits changed on SmolLM2-135M or 360M, so they did not have the case.

## Still open

**A call after long prose is dropped.** The search ends after 128 tokens, and the answer then ends after the calls so far. In the requests above, 36 searches reached that limit, so failing there would reject
many right calls. A search to the end of the answer has no bound but `max_tokens`, sends the client nothing, and starts again after each failover. The expected failure is `KnownIssueCallAfterLongProseIsDropped`.

Both were then built, and run with `codedlm reference` on 80 required calls to SmolLM2-135M with `max_tokens` 1,000. Failing at the limit rejected 22 of the 53 answers that finish.
A search of 1,000 tokens rejected no more answers, so it found no dropped call, and took 35 s instead of 22 s. Neither was kept.

**So is a call after white space or a binary byte in place of a call's end.** The search ended at eight tokens of only white space, or at a binary byte. With a scripted model, a call after 12 newlines
was not dropped, but one after 40 was. Where the mask would end the answer, the search now continues to its limit, as `CallAfterWhitespaceOrABinaryByteIsNotDropped` shows.

Continuing at every replacement was built too. It changed none of 166 requests with tools to each of SmolLM2-135M and 360M, in which no search had ended in that way. But a model of random bytes then searches at each token of a call's end:
100 required calls to the `tiny` preset took 14.9 s of CPU time in `codedlm reference` instead of 1.6 s, and 2.2 s with the rule that was kept. The expected failure is `KnownIssueCallAfterABinaryByteInPlaceOfAnEndTagIsDropped`.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
