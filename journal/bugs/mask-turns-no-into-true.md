# The model's unquoted No became `true` or `"Yes"`

An independent tester of the masks (a model) found it with SmolLM2-135M and "Can cows fly? Answer Yes or No." Release 0.3.0 does the same.

**Cause.** Only a refused quote, digit or sign started a lookahead. After a letter or a bracket, the mask drew freely.

**Fix.** Every refused first byte of a value starts the comparison. A leading yes, no, true or false selects that value if punctuation follows it. Any other text whose first word is a listed value is invalid.

**Remainder.** An answer that starts with prose holds no single value, so only its first word is compared. A comparison of all words would refuse "The review is positive" and every sentence with a number.
[A later fix](mask-chooses-other-value.md#second-fix-invalid-by-default) made such answers invalid.

**Cost.** An answer that starts with prose takes up to 32 more passes. Of 36 yes/no questions, 4 are invalid, because the model writes another word after the quote; 11 were invalid before, for [another reason](mask-refuses-capitalized-yes.md).

**Tests.** `UnquotedNoNeverBecomesYes` in `src/model/sampling/model_value_test.cc`.
