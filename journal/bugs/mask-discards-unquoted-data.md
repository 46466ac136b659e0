# The mask discarded unquoted data after a value

Two independent testers of the masks (models) found it with scripted models. After a `const` item, `["Monday" Tuesday]` became `["Monday"]`. Under an `enum`, `["low" risk]` could become `["low","high"]`.
Where the whole answer may be `null`, the lines `None = 5` and `Low = 3` became `null`. SmolLM2-135M lost the further items of an array in the same way.

**Cause.** The mask took the refused text for a unit or an explanation, and replaced it by a bracket, a comma or the end of the answer.

**Attempt.** 9743776 ignored words only after a number, and rejected `None` before any digit. That fixed the first and the third case, but added a member after `[5, 7] kg` and rejected `None (0 matches)`, so both rules were narrowed.

**Fix.** In an array, a refused word, digit or string after a scalar item makes the answer invalid, and so does a container after any item, as in `[{"b":1} {"b":2}]`.
`None` does not become `null` if `=` or a digit follows it before any period or parenthesis.

**Cost.** `["g" kg]` and `["low" "high"]` are invalid, although a comma could repair them. Of [512 answers](mask-chooses-other-value.md#third-fix-empty-values-and-cut-sentences), one wrong one became invalid.

**Test.** `UnquotedDataAfterAValueIsInvalid` in `src/model/sampling/model_value_test.cc`. It has the case `["g" kg]`, for which `RefusedTextBeforeAClosingBracketDoesNotBecomeAComma` had required the comma.
