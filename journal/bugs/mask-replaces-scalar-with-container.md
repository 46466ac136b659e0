# `2.5` became `[-1.5, -2.5]`, and `None` a list of allergens

An independent tester of the clients (a model) found it on a station with SmolLM2-135M.

**Cause.** Where a schema allowed only an array, an object or `null`, the value guard saw no choice of values, and compared nothing.

**Fix.** For a member or an item, the model's number must become the first item of an array, and its `null` must stay `null` or become an empty container. A boolean, or a number in place of an
object, makes the answer invalid. A string or another word is still [replaced without a comparison](mask-chooses-other-value.md#second-fix-invalid-by-default). The start of an answer has [its own rule](mask-changes-top-level-scalar.md).

**Cost.** One or two lookaheads at such a position.

**Test.** `ScalarInPlaceOfAContainerIsKeptOrInvalid` in `src/model/sampling/model_value_test.cc`.
