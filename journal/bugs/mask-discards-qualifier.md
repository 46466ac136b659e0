# The mask discards a qualifier, or changes a name that is data

An independent tester of the clients (a model) reported these as leads, and a unit test reproduces them. The model's `true or false` becomes `true`, and `"low" to "high"` becomes `"low"`.
Under an `enum` in `propertyNames`, `"sorghum": 5` becomes `"soy": 5`. Each answer ends with `stop`.

**Cause.** A literal or a listed string is complete with its last byte, so no lookahead reads what follows. A name counts as structure, which the mask chooses.

**Still open.** No fix was attempted. Rejecting all text after such a value would also reject an explanation, and every answer of a preset. The grammar does not distinguish a name of `propertyNames` from a declared one.

**Test.** The expected failure is `KnownIssueQualifierOrListedNameIsDiscarded` in `src/model/sampling/model_value_test.cc`.
