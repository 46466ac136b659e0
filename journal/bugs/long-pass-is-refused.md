# A prompt was refused although its rounds kept finishing, because one pass took longer than the timeout.

An independent tester of the engine (a model) throttled the devices until a pass took 11 s, with a refusal timeout of 4 s.

**Cause.** The engine reported a prompt's position only at the end of a pass.

**Fix.** The reported position includes the rows of the running pass in proportion to its finished rounds. A pass that fails again and again
reaches no new furthest position, so it is still refused.

**Cost.** `done_tokens` can fall when a pass fails. An answer whose single token takes longer than the timeout is still refused.

**Tests.** `EngineAdmissionTest.ReportsTheProgressWithinOneSlowPass`.
