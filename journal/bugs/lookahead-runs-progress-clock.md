# A healthy station refused a request as paused during a lookahead

An independent tester of the masks (a model) found it with slow devices and a short `refusal_timeout_seconds`.

**Cause.** The progress clock and a peer station's timeout counted only tokens, and the lookaheads of one position produce none for up to 128 passes.

**Fix.** Heartbeats and fleet offers report the size of each lookahead, and a finished pass restarts both clocks. The passes count towards the stored recomputation limit, so a request whose lookahead
keeps restarting is still refused. The lookahead's length cannot serve as the furthest position, because the real tokens that follow it would then not count.

**Cost.** One new field in each of the two messages, which earlier releases ignore.

**Tests.** `LookaheadIsRefusedOnlyWhenItStopsAdvancing` and `LookaheadThatKeepsRestartingIsRefused` in `progress_clock_test.cc`, `JobStaysAtAPeerOnlyWhileItsLookaheadAdvances` in
`fleet_generator_test.cc`, and `StatusReportsTheLookahead` in `engine_lookahead_test.cc`.
