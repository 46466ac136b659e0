# A waiting Responses or Messages stream got only comments

- **Found by.** Two independent testers (models).
- **How it showed.** LangChain's `astream` gave up on a Responses stream after 120 s of a pause, because its timer ignores comments. A chat's stream survived.
- **Cause.** The empty chunk after 60 comments existed only for completions, because the ids of the other two APIs count events.
- **Fix.** They get a `keepalive` or a `ping` event that repeats the last id, so the numbering and resumption are unchanged.
- **Cost.** None.
- **Test.** `WaitingStreamTest.LongWaitHasUncountedEventsInTheOtherDialects`.
