# The mask dropped the model's own tool call after white space

An independent tester of the masks (a model) found it on a station with SmolLM2-135M. With `tools` and a `response_format`, a newline before `<tool_call>` gave the format's JSON instead of the call.
With a required call, a blank line between two calls lost the second. No release had this bug.

**Cause.** [A replacement starts no optional call](mask-starts-optional-call.md). That also applied where the refused token was only white space before the model's own call.

**Fix.** Where a call can start and white space is refused, a lookahead finds the model's next other token. If that token starts a call, it is the replacement.

**Failed attempt.** Comparing the lookahead's bytes missed a start tag that is a special token, which has none.

**Cost.** One pass for each token of that white space.

**The same cause in a tag.** Another tester (a model) showed with a scripted model that a refused token such as `>{"` lost the `>` of the start tag, so that a strict call became content.
The token that only ends the tag now replaces it.

**Tests.** `CallAfterRefusedWhitespaceIsKept` and `RefusedTokenThatEndsTheStartTagKeepsTheCall` in `src/model/request/delivered_answer_test.cc`.
