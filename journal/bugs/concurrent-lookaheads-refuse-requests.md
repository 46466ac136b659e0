# Simultaneous structured requests were refused as paused

**Found by** an independent tester of the core (a model). Its script was lost, so the trigger is a reconstruction.

**How it showed.** One coordinator got 30 requests for an integer, with prompts that end just before a block does. Each round was delayed by 20 ms, and
`refusal_timeout_seconds` was 5. Ten requests were refused although the station worked; with the fix none was.

**Cause.** A lookahead that crosses the end of a block computes all its rows again in each pass, so a few of them fill a pass. The progress clock of a decoding session runs while it
waits for a pass, and two orders let it wait for whole lookaheads of other sessions:

- Answers were ordered by their last token, which the passes of a lookahead do not change.
- The lookahead of a first token counted as a prompt. It waited for prompts of a lower rank, and for any recomputation of a lost cache.

**Fix.** Answers are ordered by the last pass that gave them a token or extended their lookahead. Lookaheads of first tokens precede the prompts, in the same order.
Jobs that a peer station hosts use the same planner, and the peer already reports their lookaheads (by reading).

**Wrong guess.** Two versions of the second test passed without the fix. With a `const` schema, the first token needs no lookahead.

**Cost.** A prompt or a recomputation gets only the rows that such lookaheads leave, and is not spread over other coordinators during their passes. This was not measured.

**Tests.** `EngineLookaheadTest.AnswersTakeTurnsIfTheirLookaheadsExceedThePasses` and `LookaheadOfAFirstTokenDoesNotWaitForARecomputation` fail without the fix.
