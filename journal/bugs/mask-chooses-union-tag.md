# The tag `"unsafe"` of a union of objects became `"safe"`

An independent tester of the clients (a model) found it on a station with SmolLM2-135M, with `anyOf` of objects that have a `const` member.

**Cause.** The compiler treated each `const` member as its schema's only value, which the mask may choose, although it selects the alternative.

**Fix.** A constant at any depth inside one of several alternatives is a listed value. An alternative that allows only `null` does not count. Deciding from the matcher's
state would not do: after `"s`, only `"safe"` is left.

**Booleans.** An independent tester of the masks (a model) found that this fix missed them: after an earlier member had selected the alternative, `false` became `true`, because only one literal was left.
The compiler now marks such booleans too.

**Cost.** A tag that the schema lacks gets 422, as with an `enum`. So does another constant inside a union, or beside an `anyOf` of `required` lists. A schema that is used inside and outside a union is compiled twice.

**Tests.** `ConstantThatSelectsAnAlternativeIsNotChosenByTheMask` and `BooleanConstantOfAnAlternativeIsNotInverted` in `src/model/sampling/model_value_test.cc`.
