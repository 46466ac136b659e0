# The mask started a tool call that the model had not made

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. With `tools` and a `response_format`, the model answered "Done." to "Do not apply any more",
and the client got `apply({"dose": 250})`.

**Cause.** The replacement of a refused token was drawn from all allowed tokens, including those that start a call.

**Fix.** The compiler marks the nodes from which the answer cannot end without a further call. A replacement that leads there is drawn again, unless no other token is allowed.

**Cost.** A model that announces its call in prose gets the `response_format`'s JSON instead of the call.

## A call that was repeated

If a template has no format for calls, the grammar required an array of calls. Where the model wrote a single object, the mask opened that array, and in the tester's case the model then
repeated its call, with its own comma.

**Fix.** That format now also allows one object in each pair of tags. A third copy of each schema would have pushed accepted requests over the limit of 128 KiB, so `repeat` has an optional
`separator`, with which the array needs one copy instead of two. The `[TOOL_CALLS]` format still requires the array that its template writes.

**Rejected.** Allowing no second item in an array that the mask opened: the tokens do not show who chose the bracket, so a new owner would not know.

**Cost.** The grammar is a few hundred bytes longer. The outcomes of [254 requests](mask-rejects-ordinary-requests.md#figures) did not change.

**Tests.** `ReplacementStartsNoOptionalOrFurtherCall` and `MaskOpensNoArrayForASingleCall` in `src/model/request/delivered_answer_test.cc`.
