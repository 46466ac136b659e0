# The mask replaced the start of the model's number, so -120 became "120" and 7 became 100

An independent tester of the masks (a model) found it with SmolLM2-135M. Release 0.3.0 has it too. Of 34 extractions of a number into a string property, 10 were
wrong and finished with `stop`.

At the start of a value, the mask drew any allowed token. Where the schema had a string, that dropped the model's sign, or was a token such as `",`, whose
comma became a part of the value. Under an `enum` of numbers it drew another first digit.

If only the type differs, the replacement is now the quote alone, or with the model's sign or point. In the reverse direction it keeps that byte, and after a
bare quote a [lookahead](mask-cuts-number-at-separator.md) shows whether one follows. A refused first digit makes the answer invalid, unless the schema has only one value.

A [comparison of whole values](mask-chooses-other-value.md) has since replaced these rules, with the same effect.

So an `enum` of numbers no longer forces one of them on a model that wrote another. Of 374 ordinary requests, none that had finished became invalid.

The tests are `ReplacementOfAnotherTypeKeepsTheStartOfTheModelsNumber` and `CompleteAnswerHasTheValueThatTheModelWrote` in `src/model/sampling/model_value_test.cc`.
