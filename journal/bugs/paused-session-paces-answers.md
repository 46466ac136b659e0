# A peer's paused background session paces the answers

- **Found by.** A developer (a model), from reading the code of [answer pacing](../answer-pacing.md).
- **How it showed.** In virtual time, the token gap doubled while three users waited for memory and no prompt was being computed.
- **Cause.** A peer that offers no rows for slices, and has a session that is not decoding, was taken to compute a prompt. Its count of sessions includes the paused ones.
- **Fix.** The load message also counts the paused sessions.
- **Cost.** One field, which version 0.5.0 ignores and does not send.
- **Test.** `EngineMergingTest.PausedBackgroundJobOfAPeerCausesNoPacing`.
