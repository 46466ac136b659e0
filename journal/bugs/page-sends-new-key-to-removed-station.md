# The chat page sent a member's new key to a removed station

- **Found by.** An independent tester of the fleet (a model), at 0813c3b3.
- **How it showed.** The page kept polling a pending audit at the peer that had answered, after that peer's removal and with the key that replaced the exposed one.
- **Cause.** Audits, exports and cancellations used the origin that was stored with the request.
- **Fix.** `sendRequest`, which every call passes, sends nothing to another origin than its own coordinators' or a listed peer's. It first updates a list that is older than 30 s, as after a load, and a new key starts without a list.
- **Cost.** A page that loads during an outage first waits for its own coordinators to fail. The audit of an answer at a removed peer stays pending.
- **Test.** `test_answer_and_next_question_move_to_a_peer`.
