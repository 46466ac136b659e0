# The mask started a tool call that the model had not made

An independent tester of the clients (a model) found it on a station with SmolLM2-135M. With `tools` and a `response_format`, the model answered "Done." to "Do not apply any more",
and the client got `apply({"dose": 250})`.

**Cause.** The replacement of a refused token was drawn from all allowed tokens, including those that start a call.

**Fix.** The compiler marks the nodes from which the answer cannot end without a further call. A replacement that leads there is drawn again, unless no other token is allowed.

**Still open.** If a template has no format for calls, the grammar needs an array of calls. Where the model writes a single object, the mask opens that array, and in the tester's case the model then
repeated its call, with its own comma. A grammar for both forms needs a third copy of each schema, which would push accepted requests over the limit of 128 KiB.

**Cost.** A model that announces its call in prose gets the `response_format`'s JSON instead of the call.

**Test.** `ReplacementStartsNoOptionalOrFurtherCall`, and the expected failure `KnownIssueMaskOpensAnArrayForASingleCall`, in `src/model/request/delivered_answer_test.cc`.
