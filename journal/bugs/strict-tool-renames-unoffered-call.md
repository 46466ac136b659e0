# With a strict tool, a call of the unoffered `close_valve` was delivered as `open_valve`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M, under `tool_choice: auto`.

**Cause.** After the start tag of a call, the grammar allows only offered names. They are literal text, which the value guard left to the mask.

**Fix.** The compiler marks the name of each call that is not required, and a refused token there makes the answer invalid.

**Cost.** Such a request gets 422. For a required or named call, the mask still chooses the name.

**Test.** `OptionalCallOfAnUnofferedFunctionIsNotRenamed` in `src/model/request/delivered_answer_test.cc`.

## Still open

The manual promises that a malformed call, or one of an unoffered function, becomes content. That holds without a mask. Beside a strict function, no release has kept it:
0.3.0 said that the mask "makes a valid call of whatever starts one", and renamed the function. The answer is now a 422.

With a `response_format`, no fix is possible, because the content must be valid for that schema, and the text of a call is not.

**Failed attempt.** For a strict function alone, the grammar was changed to leave the tags free, and to constrain only what follows `"name": "NAME", "arguments":`, as it does for
Llama 3. Unoffered calls became content. Of 30 requests that pushed SmolLM2-135M to a start tag without an example, 27 had that tag as content instead of a 422. With an example,
all 30 were calls in both builds. But nine existing tests failed. The mask no longer completes a call whose syntax is slightly wrong, and free text has no special tokens, which Mistral's
`[TOOL_CALLS]` is. Keeping both needs a rule that leaves a call's grammar at the first refused byte of its name. That was not tried.

The test is `KnownIssueUnofferedCallBesideAStrictFunctionIsNotContent`.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
