# "10:00 EST" was verified as equal to 10:00Z

An independent tester of the masks (a model) found it with a scripted model. "12:30 AM" also passed as 12:30.

**Cause and fix.** They are those of [the lost sign](mask-drops-sign-of-quoted-number.md). A zone, the sign of its offset, AM and PM now count, and only UTC equals Z.

**Cost.** Times are never converted, so "3:00 PM" is invalid even if the model would write 15:00. A time without a zone no longer equals one with Z, which refuses 2 of 254 requests that were right before.

**Test.** `AnswerIsInvalidIfAReplacementLeadsToAnotherValue` in `src/model/sampling/model_value_test.cc`.
