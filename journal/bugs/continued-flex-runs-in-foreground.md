# A flex request ran in the foreground after a continuation

- **Found by.** An independent tester of the fleet (a model).
- **How it showed.** It got its tokens beside the peer's own question, and its chunks lost `service_tier`.
- **Cause.** The ticket lacked the tier.
- **Fix.** It has it. A peer of 0.5.0 ignores the field.
- **Cost.** None.
- **Test.** `ContinuationTest.FlexRequestStaysInTheBackground`.
