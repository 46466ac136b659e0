# The mask dropped the further values of a repeated argument

An independent tester of the clients (a model) found it on a station with SmolLM2-360M. For "Water fields 3, 5 and 8", the model wrote `{"field": 3, "field": 5, "field": 8}`, and the client got one call with `{"field": 3}`.

**Cause.** A brace replaced the comma after the last allowed member, and nothing read the discarded member.

**Fix.** A lookahead reads that member, in a call or in content. If it repeats the last name with another value, the answer is invalid. Any other member that the schema forbids is still dropped, as the manual states.

**Cost.** A few passes for each refused comma. None of [512 answers](mask-chooses-other-value.md#third-fix-empty-values-and-cut-sentences) changed.

**Test.** `FurtherValueOfARepeatedArgumentIsNotDropped` in `src/model/request/delivered_answer_test.cc`.

**Second fix.** A further tester (a model) suspected, and a scripted model confirmed, that `{"dose": 3, "dose": 5, "hour": 10}` became `{"dose": 3, "hour": 10}`. The grammar accepts the comma, and the mask replaced the name.
In a request with tools, the check now also runs where the mask replaces a name. None of 757 requests to each of SmolLM2-135M and 360M changed, of which 166 have tools. The test is `RepeatedArgumentBeforeAnotherOneIsNotDropped`.

**Failed attempt.** The same check in requests without tools rejected one acceptable recipe (model-labelled), in which the model had repeated `ingredients`, and changed no other answer.

**Still open.** Without tools, the mask therefore still replaces such a name. The check also reads only the last name, so `{"dose": 3, "hour": 10, "dose": 5}` loses the 5. No fix was tried for that.
The expected failures are `KnownIssueRepeatedNameWithoutToolsIsDropped` and `KnownIssueRepeatedEarlierArgumentIsDropped`.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
