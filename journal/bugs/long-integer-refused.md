# A valid integer of 309 digits was refused

It was a known limit, which an independent tester of the text path (a model) repeated: the answer got a 422.

The validator compares decimal digits, but the JSON library that checks the syntax refuses a number beyond a double. Only exponents were hidden
from it. The digits before the point are now shortened too, in the copy that the library reads. A second place refused such a number as an
`integer`, because it is infinite as a double. That now applies only to spellings such as `1e999`. The fix costs nothing.

The test is `DeliveredAnswerTest.IntegerMayHaveAnyNumberOfDigits` in `src/model/request/delivered_answer_test.cc`.
