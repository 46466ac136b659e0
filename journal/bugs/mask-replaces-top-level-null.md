# The model's `None` became an invented object

An independent tester of the clients (a model) found it on a station. Under a top-level `anyOf` of an object and `null`, the model's `None` became `{"dose": 0.00}` with `stop`.

**Cause.** The check that keeps a `null` in place of a container ran only for a member or an item. At the top level, the mask opens the container after any refused text, because that is usually prose.

**Fix.** If the whole answer may be a container or `null`, a lookahead reads the refused text. `None` or `null`, in any case, becomes `null`.

**Cost.** Up to 32 passes if the answer to such a schema starts with prose.

**Test.** `TopLevelNullIsNotReplacedByAContainer` in `src/model/sampling/model_value_test.cc`.

**Second fix.** An independent tester of the fix (a model) showed that `null` in a code fence, `**None**` and `None (no dose)` still became an object, because the whole first line was compared.
The check now skips a code fence and markup, and reads the first clause. The same test has these cases.

**A regression.** A second independent tester of the fix (a model) showed that the lines `None: 5` and `Low: 3` became `null`. A colon after that word now makes the answer invalid. Counting a digit too rejected `None (0 matches)`. The same test has both cases.
