# Background work

Of 2,000 field notes submitted at once, 1,487 got 429, and 64 workers of one user slowed another user's answer from 3.6 s to about 50 s.

## Choices

| Question | Choice | Rejected, by reasoning unless a figure is given |
|---|---|---|
| Where files are | In the store, in chunks of 32 KiB that stay encoded in the mirror. They get its replication, rollback protection and checksums | Files on each coordinator's disk would permit more than 8 MiB, but need their own quorum, repair and deletion |
| Their memory | Part of the 48 MiB of protected requests | A budget of its own would shrink every station's cache |
| How a line runs | The assigner's coordinator calls the ordinary route, with an idempotency key for the line and its attempt | Committing all lines as requests makes the assigner sort thousands of them in each tick |
| Results | One key for each line. Every commit rewrites the batch's record, which serializes results, cancellations and the end | Reading results from retained requests loses them at the size limits and after a model change |
| Validation | At the upload, with the line's number. A body's parameters fail only its line | A `failed` batch reports the same error later |
| The 24 hours of OpenAI's API | No expiry | A batch that yields to everybody can need longer on boards |
| The priority | The session table moves background sessions out of its admitted list | The assigner could suspend them, but each would lose its open block at every question, and hosted jobs would not yield. A flag for the planner would leave a foreground job waiting for a paused job's prefix |
| Starvation | A station that is never idle runs no background work | Any guaranteed share would delay questions |
| Without the flag | 4 answers and 8 prompt rows for a user with over 12 sessions, while another has at most 2 | A limit whenever two users are active would cost throughput at every peak. The constants are not tuned |

## Measurements

The machine's load average was between 50 and 330 on 32 cores, so counts of rows mean more than times. Stations had 3 coordinators and 4 devices with k = 2. One user ran a batch of 2,000 chats, or 64 threads that each
sent chats of 40 tokens. Another user asked a question before, during and after that load. Rows are the sum of the metrics for prefilled and generated tokens.

| Load | Model, cores | Question alone | Beside the load |
|---|---|---|---|
| 64 threads, before the change | SmolLM2-135M, 24 shared | 0.8 to 1.9 s | 7.0 to 14.1 s |
| 64 threads, before the change; one run | `small`, 1 | 2.3 and 2.8 s | 70 s, with the first token after 31 s |
| 64 threads, with the limit; one run | `small`, 1 | 2.3 and 3.0 s | 27 s, with the first token after 2.2 s |
| The same, with a longer question | `small`, 1 | 8.9 and 8.6 s | 53 and 73 s. The station's rows fell from 156 to 86 a second |
| A batch; three runs | `small`, 1 | 5.3, 7.0; 5.2, 5.4; 4.4, 4.8 s | 5.3, 5.3; 7.4, 5.4; 8.2, 6.4 s |

Beside the batch, the station computed no row of it between the question's first and 36th token. The times neither confirm nor refute the aim of at most a quarter more: three of six exceed it, and so does the difference between
two idle questions. Runs at a lower process priority gave up to 48 s, and ended with broken connections or a demotion. A quiet machine must repeat this.

The limit does not reach that aim. In virtual time, the station computes 36 rows for each token of the question instead of 64. The rows with 64 threads above predate the change that gives a limited prompt no slices on busy peers.

## What failed

The simulator ran 240 seeds with two thirds of the requests in the background, by a local change. In two of them, no request advanced and none was refused: a stalled owner's probe counted as foreground work, and paused
the background request on the next owner forever. The engine's own jobs now pause nothing. After that, 29 of 480 seeds failed, all for a token gap or a recomputation, which the checker does not permit but a paused request has by design.
