# The mask dropped the further values of a repeated argument

An independent tester of the clients (a model) found it on a station with SmolLM2-360M. For "Water fields 3, 5 and 8", the model wrote `{"field": 3, "field": 5, "field": 8}`, and the client got one call with `{"field": 3}`.

**Cause.** A brace replaced the comma after the last allowed member, and nothing read the discarded member.

**Fix.** A lookahead reads that member, in a call or in content. If it repeats the last name with another value, the answer is invalid. Any other member that the schema forbids is still dropped, as the manual states.

**Cost.** A few passes for each refused comma. None of [512 answers](mask-chooses-other-value.md#third-fix-empty-values-and-cut-sentences) changed.

**Test.** `FurtherValueOfARepeatedArgumentIsNotDropped` in `src/model/request/delivered_answer_test.cc`.

**Still open.** A further tester (a model) suspected, and a scripted model confirms, that `{"dose": 3, "dose": 5, "hour": 10}` becomes `{"dose": 3, "hour": 10}`. The grammar accepts the comma, and the mask replaces the name.
The check also reads only the last name, and not an earlier one. No fix was tried. The expected failure is `KnownIssueRepeatedArgumentBeforeAnotherOneIsDropped`.
