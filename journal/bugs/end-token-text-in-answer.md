# The end token's name was appended to every answer of some models

An independent tester of the text path (a model) found it, with a checkpoint whose `eos_token` is an added token with `"special": false`. The answer
was `{"dose": 5}<|im_end|>`, also under a schema.

The mask and the validator took every end token as empty, but the decoder only the special ones. `TextCodec` now makes every end token special,
so all three read the same bytes. That also covers a user-defined piece of `tokenizer.model`. No token changes, and stored answers lose the name too.

The test is `DeliveredAnswerTest.EndTokenThatIsNotSpecialAddsNoText` in `src/model/request/delivered_answer_test.cc`.
