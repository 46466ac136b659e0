# The continuation of an empty message returned its reasoning as content

An independent tester of the clients (a model) found it. With `continue_final_message` and an empty message, `content` began with `<think>`.

For a continuation, `LocateReasoning` looked only for an open tag in the message. A blank message gives the prompt of a new reply, and is
now treated as one. So stop strings and masks skip that reasoning too, and such a request can run past a stop string that used to end it.

The test is `DeliveredAnswerTest.ContinuationOfABlankMessageMayStartWithReasoning` in `src/model/request/delivered_answer_test.cc`.
