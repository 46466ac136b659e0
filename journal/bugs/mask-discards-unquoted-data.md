# The mask discards unquoted data after a value

Two independent testers of the masks (models) found it with scripted models. After a `const` item, `["Monday" Tuesday]` becomes `["Monday"]`. Under an `enum`, `["low" risk]` can become `["low","high"]`.
Where the whole answer may be `null`, the lines `None = 5` and `Low = 3` become `null`. No real model has shown these.

**Cause.** The mask takes the refused text for a unit or an explanation, and replaces it by a bracket, a comma or the end of the answer.

**Attempt.** 9743776 ignored words only after a number, and rejected `None` before any digit. That fixed the first and the third case, but added a member after `[5, 7] kg` and rejected `None (0 matches)`, so both rules were narrowed.
Making every such answer invalid has not been tried.

**Test.** The expected failure is `KnownIssueUnquotedDataIsDiscarded` in `src/model/sampling/model_value_test.cc`.
