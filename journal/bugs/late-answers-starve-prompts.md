# Late answers paused all prompts until they were refused

An independent tester of the engine (a model) found it on a working station with slow passes. Beside 24 structured answers with frequent lookaheads, a new prompt computed no token and was refused.

**Cause.** An owner pauses its prompts while any answer's token gap is between 1.8 and 3.5 s. That bounds the pause for one answer, but of many answers that are out of phase, one is always in that range.
The paused prompt is in a pass, so its progress clock runs. Plain answers do the same if there are more of them than a pass has rows.

**Fix.** The engine counts how much longer the prompts have paused than run. From 3.5 s on (more on a slow network), they run for at least half of the time.

**Rejected.** Measuring the gap from the last lookahead step would not help with plain answers.

**Cost.** Where the pauses would take more than half of the time, late answers share their devices with a prompt for the rest, and so are slower. That was not measured.

**Test.** `AnswersThatAreOutOfPhaseDoNotStarveAPrompt` in `src/coordinator/engine/engine_rounds_test.cc`.
