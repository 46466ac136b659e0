# A value became the `null` of an alternative

An independent tester of the masks (a model) found it on a station with SmolLM2-135M. After a tag had selected an alternative with `const: null` or `type: null`,
`{"kind": "a", "dose": 12}` became `{"kind": "a", "dose": null}`, with status 200.

**Cause.** [The fix for constants in a union](mask-chooses-union-tag.md) marked booleans, but not `null`, so it counted as its schema's only value.

**Fix.** The compiler marks that `null` too. Where an array or an object is allowed beside it, the rule for containers still decides.

**Cost.** Such an answer gets a 422.

**Test.** `ValueDoesNotBecomeTheNullOfAnAlternative` in `src/model/sampling/model_value_test.cc`.
