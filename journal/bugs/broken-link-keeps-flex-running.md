# Background requests did not pause across a broken link

- **Found by.** An independent tester of the core (a model).
- **How it showed.** With the link between two coordinators cut, one's flex requests ran at full speed beside the other's question.
- **Cause.** The relayed load of a coordinator lacked its foreground sessions.
- **Fix.** It has them.
- **Cost.** Four bytes for each such session in a relayed load.
- **Test.** `EnginePriorityTest.ForegroundJobPausesABackgroundJobAcrossABrokenLink`.
