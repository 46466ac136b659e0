# The mask completed `<tool_response>` as a further tool call

An independent tester of the masks (a model) found it on a station with SmolLM2-135M. The model made one call and then invented a `<tool_response>`. The client got seven identical calls.

**Cause.** Where the start tag is several tokens, the grammar accepted the model's `<tool_`, and the mask then replaced `response` with `call`. The tagged format always had this fault.
[Allowing one call in each pair of tags](mask-starts-optional-call.md#a-call-that-was-repeated) brought it to templates without a format for calls.

**Fix.** Before a token with `<` starts an optional or a further call, a lookahead reads the whole tag. Another tag ends an answer that is complete, and otherwise makes it invalid.

**Cost.** One pass for each further token of such a start tag. A tag that is one token needs none.

**Test.** `OtherTagIsNotCompletedAsACall` in `src/model/request/delivered_answer_test.cc`.
