# Under `{"type": "string"}`, a model that went on after its string got a 422

An independent tester of the masks (a model) found it. SmolLM2-135M wrote `"Paris"` and then ` is`, for 6 of 10 short questions. Release 0.3.0 returned the string.

It was a cost of the [rule for unescaped quotes](mask-cuts-number-at-separator.md), which saw only one token. Taking every quote before a space for the string's end would deliver
`"a 5" pipe"` as `"a 5"`.

A [lookahead](mask-chooses-other-value.md) now reads the rest of the line, up to 32 tokens, and each takes a pass. The string has ended if no further quote follows, and if its
closing quote follows neither a digit nor a space.

The test is `SentenceAfterAStringEndsItUnlessAQuoteFollows` in `src/model/sampling/model_value_test.cc`.
