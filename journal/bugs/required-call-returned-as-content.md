# A required call arrived as content with `stop`

An independent tester of the clients (a model) found it, with a call that had the number `1e999`, or 31 nested arrays.

The validator accepted both, and the scanner, which has another parser and a limit of 32 levels, accepted neither. The scanner now takes the
numbers that the validator does. The sampler [checks what the scanner delivers](strict-call-skips-schema-with-response-format.md), so a required call
that is not delivered as one makes the answer invalid.

A call of more than 32 levels then got a 422, until [a later fix](deep-call-refused.md).

The test is `DeliveredAnswerTest.RequiredCallIsACallOrAnError` in `src/model/request/delivered_answer_test.cc`.
