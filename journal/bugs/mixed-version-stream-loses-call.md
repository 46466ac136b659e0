# During an upgrade, a resumed stream lost its tool call or delivered it twice

An independent tester of the masks (a model) found it before the release, with two upgraded coordinators and one of 0.3.0.

A new request [holds its calls](stream-delivers-invalid-strict-call.md) until the last token. Release 0.3.0 ignores that response option, and sends each call
at its closing tag. A stream that changed versions between those two tokens had the call in both parts, or in neither.

A coordinator now acknowledges such a request only when no coordinator of an earlier version remains, and answers 503 until then. That is the cost: from step 2 of
an upgrade until its end, validated calls are unavailable on the upgraded coordinators. Acknowledging them without the option would have kept the wrong answers that it prevents.

The test is `RequestThatAFormerCoordinatorWouldServeDifferentlyIsNotAcknowledged` in `src/coordinator/control/log/upgrade_test.cc`.
