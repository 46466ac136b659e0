# The mask turned "5 mg" into "500 mg" under an `enum`, and the answer finished with `stop`

An independent tester of the masks (a model) found it with SmolLM2-135M. Release 0.3.0 has it too. `"5.5 mg"` became `"55 mg"`, `"not known"` became `"no"`,
and `-5` became 5 where the `enum` had only positive numbers.

Inside a listed string, only a refused digit after a digit was an error, so the mask could append digits, drop a point, or close the string.
A refused sign at the start of a value was replaced by the digit that the model would have written next.

The answer is now invalid if the model leaves a listed string at or after a digit, continues a complete one, or begins with a refused `-`, `.`, `<` or `>`
where a digit is allowed. For any other string, the mask still chooses a listed one, which is the purpose of an `enum`.

That also failed answers that had been right, such as `"chickens"` for `"chicken"` and `"5 mg"` for `"5mg"`. Of 78 requests with enums that the prompt
mostly did not name, 8 more failed for this rule, none of them greedy. [Comparing whole values](mask-chooses-other-value.md) has since let the second example finish.

The test is `CompleteAnswerHasTheValueThatTheModelWrote` in `src/model/sampling/model_value_test.cc`.
