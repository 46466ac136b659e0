# A number in an object that started like a schema was replaced without a comparison

An independent tester of the masks (a model) found it on a station with SmolLM2-135M. For a number, `{"type": "number", "amount": -12}` became 12, with status 200.
So did a `value` after a `description` that filled the lookahead, and `"value": 2.5, "unit": "million"` became 2.5.

**Cause.** [The rule for a repeated schema](mask-rejects-ordinary-requests.md) read only the object's first member, and took the end of the lookahead for the end of the object.

**Fix.** The object must end within the lookahead. Apart from a final `value`, it may have only a `type`, and a `title` and a `description` without digits. Anything else is an invalid answer.

**Booleans.** A later check by a model showed that `{"type": "boolean", "description": false}` still became `true`. A `title` and a `description` must now be strings that state no boolean.

**Cost.** Of the 254 requests in those figures, six more are invalid: three that were right and three that were wrong. Of the 100 ordinary greedy requests, 20 are now invalid.

**Test.** `SchemaObjectThatMayStateAnotherValueIsInvalid` in `src/model/sampling/model_value_test.cc`.
