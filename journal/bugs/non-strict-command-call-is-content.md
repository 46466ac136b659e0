# With `"strict": false`, a call written as a command was content

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** `close_valve north` and `close_valve --valve north` got status 200.
- **Cause.** [`FindForeignCall`](foreign-call-delivered-as-content.md) read the parameters from the `properties` of the stored schema's root. A non-strict function stored `{"type":"object"}`, and a root with `$ref` or `allOf` has no `properties` either.
- **Fix.** `ListPropertyNames` follows `$ref`, `allOf`, `anyOf` and `oneOf`. A non-strict function stores these names with empty schemas, which accept the same calls. The stored format cannot have a new member, because 0.5.0 refuses unknown ones.
- **Cost.** These names count towards the 128 KiB of a request's schemas.
- **Test.** `AnswerTagsTest.CommandIsNeverContentForAnyFormOfTheSchema`.
