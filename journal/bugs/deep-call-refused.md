# A valid required call of more than 32 levels got a 422

- **Found by.** An independent reviewer of the promises (a model). The manual of 0.3.0 allowed 256 levels, and [a fix](required-call-returned-as-content.md) had lowered that for calls.
- **How it showed.** A required call with 31 nested arrays in an argument was an invalid answer.
- **Cause.** The scanner stopped at 32 levels. It searches again inside a rejected candidate, so that limit bounded how often it reads a byte.
- **Fix.** In a request with a mask, it accepts the validator's 256 levels of arguments. After eight rejected candidates of more than 32 levels, the lower limit applies again,
  so a byte is read about 40 times instead of 32 at most. A required call has no such text before it.
- **Rejected.** The same limit for all requests would [change stored answers](upgrade-changes-stored-answer.md). Without a mask, a deeper call is content, as in every release.
- **Still open.** That also holds for a call with a number beyond a double.
  `AnswerParserTest.KnownIssueUnvalidatedCallBeyondTheJsonLimitsIsContent` is expected to fail.
- **Failed attempt.** A stored option selected the wider limits for new requests only, and the parser then returned both calls. But during a rolling upgrade, a replica of 0.3.0 ignores the option.
  In a unit test of a stream that resumes with the former limits, 47 of 121 positions gave neither the call nor its whole text. Refusing such requests until the upgrade ends would refuse every chat with tools.
- **Cost.** None.
- **Tests.** `DeliveredAnswerTest.RequiredCallIsACallOrAnError` expected the 422, and now expects a call at 256 levels and the 422 at 257.
  `AnswerParserTest.OnlyAValidatedCallMayExceedTheJsonLimitsOfVersion030` fails without the fix.

**Closed in 0.5.0,** which [has no masks](../structured-output.md). The client gets what the model wrote, or a 422.
