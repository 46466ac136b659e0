# JSON that a stop string had cut, or with a repeated name, finished with `stop`

Both were known limits, which an independent tester of the text path (a model) repeated: `{"dose": 5` and `{"dose": 5000, "dose": 5}` under
`maximum: 100` had status 200.

Without an end token, the validator accepted any start of a value. It also read the tokens, whereas a stop string cuts the text. It now
[validates the delivered content](strict-call-skips-schema-with-response-format.md), unless the answer reached `max_tokens`.

Of a repeated name, only the last value was checked, but some parsers keep the first. The validator now reads the answer once for each
repetition. To refuse every repeated name would have been simpler, but would fail answers that are valid for every parser.

The cost: such answers get a 422, and an answer with hundreds of repetitions can exceed the steps of its check.

The tests are `StopInsideTheJsonValueIsAnError` and `EachValueOfARepeatedNameIsValidated` in `src/model/request/delivered_answer_test.cc`.
