# The chat page dropped a question whose answer was cut off in its reasoning

- **Found by.** An independent tester of the clients (a model).
- **Symptom.** A model used all 1,024 tokens before `</think>`. The prompt of the follow-up lacked the first question, without a notice.
- **Cause.** The history took only turns with a non-empty answer.
- **Fix.** Such a question joins the next one in one user message. It gets no empty assistant message, because a template may refuse one, which would fail every later question.
- **Cost.** An export does not record its release, so `codedlm verify` accepts a prompt with or without such questions. Release 0.5.0 cannot verify a new export that has such a turn.
- **Test.** `test_question_without_answer_stays_in_the_prompt`, also with the earlier page's prompt.
