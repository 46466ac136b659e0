# An answer that only the proxy had received counted as read

- **Found by.** A reader of the manual (a model), at 0813c3b3.
- **How it showed.** If the proxy's client never read an answer, the size limits could still delete it before its retention had ended.
- **Cause.** The station takes an orderly close for the delivery, and the proxy closed its connection as soon as it had the answer.
- **Fix.** The proxy keeps that connection open, set to reset, and closes it in order only when its own client has received the response by the same rule. A killed proxy resets it too. The protocol is unchanged.
- **Cost.** One descriptor for each idle client, so a proxy with fewer than 8,192 descriptors accepts fewer connections.
- **Test.** `test_answer_that_only_the_proxy_has_received_is_unread`.
