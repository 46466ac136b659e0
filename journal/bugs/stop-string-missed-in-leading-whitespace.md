# A stop string that began in an answer's leading whitespace was missed

An independent tester of the text path (a model) found it. With a template that has `</think>` and the stop string `"\nUser:"`, the content was
`"\n\nUser: an invented turn"`.

The decoder skipped whitespace while it looked for `<think>`. If none came, that whitespace was content, but was never searched. The search now
starts again at the first byte. The stop rule had a twin: it looked only at the last few bytes, and the whitespace can be longer.

Applied to stored answers, the fix would have emptied one that starts with two newlines and has the stop string `"\n\n"`. So a
[parameter of the request](upgrade-stop-rule-cuts-answer.md) selects it. The cost: such a request now ends with empty content, as on a model without reasoning.

The tests are `StopStringIsFoundInLeadingWhitespace` and `RequestOfAnEarlierVersionKeepsItsStopRule`
in `src/model/request/delivered_answer_test.cc`.
