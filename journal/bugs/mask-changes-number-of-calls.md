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

## Still open

- **A call after long prose is dropped.** The lookahead ends after 32 tokens, and the answer then ends after the calls so far. Failing instead would reject each call that a long remark follows,
  and a lookahead to the end of the answer has no bound but `max_tokens`. The expected failure is `KnownIssueCallAfterLongProseIsDropped`.
- **An indented Llama 3 call becomes content.** With `tools` and a `response_format`, only the template's spelling of a call is an alternative to the format's JSON. After an indentation or a leading
  space, the mask continues that JSON, and replaces the member `name` if the schema forbids it. No fix was attempted. The expected failure is `KnownIssueIndentedBareCallBecomesContent`.
- **A further call outside the template's format is dropped.** An independent tester of tool calls (a model) showed it on stations. With a required call, Llama 3's `A; B` and Mistral's
  `[TOOL_CALLS][A][TOOL_CALLS][B]` lose B, because their grammars have no further call. So does a tagged call without its end tag, also for a strict function, because `CheckCallSeparator`
  looks only for `{`. Mistral's `[A, B]` with an `id` in each call repeated until `max_tokens`. No fix was attempted. The expected failure is `KnownIssueSecondBareCallIsDropped`, for the first form.
