# Required audits were refused or delayed for the size of `max_tokens`

- **Found by.** An independent tester of unattended operation (a model).
- **How it showed.** With `max_tokens: -1`, a prompt of 33 tokens always got "no two coordinators can audit the answer". Beside two answers with a limit of 8,000 tokens, a finished answer of three was refused.
- **Cause.** A replay that followed an answer was charged for its `max_tokens`, also after the answer had ended.
- **Fix.** It is charged for the tokens so far, and is impossible only when those exceed the memory. A reserve admits much shorter replays beside long ones.
- **Cost.** If long answers outgrow half of the cache memory together, the newest replay starts again later. Its stream has no tokens meanwhile, but is not refused.
- **Test.** `EngineReplaySharingTest.ShortReplayGetsMemoryBesideLongOnesThatHoldIt` and `LaterReplaysDoNotOvertakeALongOneForever`.
- **What failed.** The first fix let each user's first replay overtake a waiting one. An independent tester (a model) showed that a steady load then kept out a long replay forever. Now none overtakes a replay that only later ones keep out.
