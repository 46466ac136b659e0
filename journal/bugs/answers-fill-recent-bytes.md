# One user's admitted answers grew beyond the 48 MiB limit, and every other user got 429.

An independent tester of the core (a model) submitted 90 short prompts for 3,600 tokens with 20 log probabilities each. After about 293,000 of
those tokens, another user's request for one token was refused.

**Cause.** [The limit](large-requests-exceed-memory-plan.md) counted an active request at its present size, about 1 KB at admission, but each such token adds 172 bytes.

**Fix.** Admitted requests count with their remaining tokens. The new request itself still counts at its present size, so that no `max_tokens` is refused
forever; a user can thus exceed the share by one answer.

**Other attempts.** Always admitting a user below an equal share was rejected without being built, because the limit would still not bound the memory.

**Cost.** A batch with a large or default `max_tokens` gets 429 sooner, although its answers may be short: by calculation after 36 active requests for 4,096 tokens with 20
log probabilities, or about 190 for 32,768 plain tokens.

**Tests.** `RetentionTest.AdmittedAnswersLeaveRoomForOtherUsersAtTheirFullLength`.
