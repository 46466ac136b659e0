# The journal

Each file records one design decision or investigation: the problem, the options, their measurements, and what failed. An
entry describes the code of its time. [The manual](../docs/README.md) describes the present, and
[performance.md](../docs/performance.md) has the current figures.

## The code and its checks

- [coded-computing-sources](coded-computing-sources.md): how the design relates to the literature
- [integer-code](integer-code.md): small coefficients for any (n, k)
- [locating-liars](locating-liars.md): finding the wrong shares
- [decoder-speed](decoder-speed.md): the cost of decoding and checking
- [entropy-coding](entropy-coding.md): the Rice code for inputs and shares
- [memory-damage](memory-damage.md): bit flips in a coordinator

## Models and kernels

- [integer-arithmetic](integer-arithmetic.md): a forward pass without floating point
- [kernels](kernels.md): one packed layout, and one micro-kernel for each instruction set
- [five-bit-kernels](five-bit-kernels.md): 5-bit matrices and narrow inputs
- [device-products](device-products.md): the AVX2 and NEON kernels for 8 to 18 input rows, and blocks of columns
- [register-lanes](register-lanes.md): the kernels' rate in a real station, lanes in registers, and why Strassen's algorithm was removed
- [owner-arithmetic](owner-arithmetic.md): tile decoding, the Rice code and the row operations, for each value
- [owner-kernels](owner-kernels.md): attention, the per-row steps and the Rice decoder against their rooflines
- [step-ranges](step-ranges.md): 16-bit lanes chosen from the actual inputs, and prefetching shards
- [model-import](model-import.md): quantizing trained models
- [five-bit-import](five-bit-import.md): calibration, and the trade between traffic and quality
- [import-completeness](import-completeness.md): adapters, ambiguous weights and failed conversions
- [query-key-biases](query-key-biases.md): large biases in 8-bit queries and keys
- [arithmetic-version-2](arithmetic-version-2.md): the blockwise down input, its compatibility, and the accuracy of the narrow cache
- [layer-descriptions](layer-descriptions.md): arithmetic version 3, for SmolLM3, Ministral 3 and Gemma 3
- [wavefront-accuracy](wavefront-accuracy.md): activation steps that are known before the whole row is
- [self-check](self-check.md): a flipped bit in a coordinator's code
- [audit](audit.md): two replays of every answer, and whom a wrong one blames
- [withheld-answers](withheld-answers.md): an answer that waits for its audit is active
- [text-bundle-version-4](text-bundle-version-4.md): new rules for tokens and answers, beside stored models
- [model-memory](model-memory.md): keeping embeddings and source matrices out of memory
- [text](text.md): tokenizers and chat templates

## Rounds and the network

- [streamed-rounds](streamed-rounds.md): tiles, streaming, and where a layer's time goes
- [lean-rounds](lean-rounds.md): one path for all rounds, digests off the critical path, and the profile of what remains
- [round-review](round-review.md): what a review of deferred digests found, and the memory of open rounds
- [main-job-runs](main-job-runs.md): every timing of version 0.3.0 against 0.2.0, and the targets that it misses
- [device-backlogs](device-backlogs.md): tiles of prompts go to the least busy devices, and what did not pay for answers
- [merged-lanes](merged-lanes.md): rounds that the devices multiply once for all owners, the wavefront, and prompt rows in the answers' passes
- [staying-merged](staying-merged.md): the product in virtual time, why owners fell out of their merge, and the gain of each part alone and together
- [where-the-time-goes](where-the-time-goes.md): the full main job beside its limit, by phase, with the causes of the tail
- [main-job-on-14-boards](main-job-on-14-boards.md): the same table for 14 boards, before and after the load reports, tails, pacing and kernels
- [limits-on-14-machines](limits-on-14-machines.md): power losses, long contexts and a re-encoding on 14 machines of 4 GiB
- [scaled-limits](scaled-limits.md): a full device cache, a lower k, 39 sessions, audits and slow cards, on one machine
- [load-reports](load-reports.md): tiles follow the devices' latest speeds, why merges were incomplete, and the spare tiles that lost
- [prompts-beside-answers](prompts-beside-answers.md): the rooflines of a prompt, why riding lost to bulk passes with slices, and follow-ups
- [shared-prefix-tails](shared-prefix-tails.md): the last partial block of a shared prefix, which every question computed again
- [answer-pacing](answer-pacing.md): what the first answers of a burst cost its prompts, and the schedules that gained nothing
- [one-scheduler](one-scheduler.md): one planner for prompts and answers, and a bound on the token gap
- [prompt-priority](prompt-priority.md): whether prompts or answers go first in a burst
- [slow-networks](slow-networks.md): lanes, a spare share and failover when the round trip is long
- [transport](transport.md): the TLS transport
- [request-fan-out](request-fan-out.md): multicast and relays
- [lean-messages](lean-messages.md): records in place, the event loop, allocation and polling workers
- [lean-owner](lean-owner.md): reply datagrams, the allocation cache, yielding, and four slow cores
- [first-share](first-share.md): the trace of one round, the cost of messages, tags in place of SHA-256, and waking from a stall
- [packet-loss](packet-loss.md): parity, TCP probes and the repair timeout
- [io-thread](io-thread.md): device I/O on a thread of its own, and slow cores
- [provisioning](provisioning.md): giving blank devices their shards

These describe the engine of version 0.1.0, which streamed rounds replaced:

- [round-targets](round-targets.md): which devices get a round, and when to ask the others
- [pass-pipeline](pass-pipeline.md): lanes, and the schedule of a burst
- [spread-prompts](spread-prompts.md): one prompt on all coordinators, tails and the system prompt
- [speed](speed.md): where the time of a token went
- [trade-offs](trade-offs.md): the number of owners, k, digests and merged rounds

## The attention cache

- [coded-attention](coded-attention.md): coded, resident or replicated attention
- [long-contexts](long-contexts.md): 25 sessions of 4,000 tokens on a station, and the priority of attention
- [narrow-attention](narrow-attention.md): the arithmetic and the kernels of 5-bit keys and 4-bit values
- [cache-shares](cache-shares.md): storing and checking coded blocks
- [block-sketches](block-sketches.md): the memory of sketches and of the LM head
- [background-sealing](background-sealing.md): keeping the cache's work out of the passes
- [cache-repair](cache-repair.md): who rebuilds a lost share
- [disk-cache](disk-cache.md): resuming after a power cut, and the order of recomputations
- [cache-admission](cache-admission.md): dividing memory between three owners
- [end-user-caches](end-user-caches.md): separating the people who share one API key
- [cache-failover](cache-failover.md): rebuilds and failover under 25 long sessions
- [cache-epochs](cache-epochs.md): ending the trust in a faulty coordinator's cache data
- [recomputed-session](recomputed-session.md): the cause of a 24 s token gap

## The store and scheduling

- [request-log](request-log.md): a mirror, compare-and-swap writes and one assigner
- [store-recovery](store-recovery.md): markers and witnesses for a rolled-back coordinator
- [store-simulation](store-simulation.md): one decision function, a fault model and a simulator for the store
- [token-gaps](token-gaps.md): why the store was unavailable in a burst, and why prefixes were computed twice
- [sd-cards](sd-cards.md): wear and stalls of a coordinator's SD card
- [overload](overload.md): 250 requests at once
- [abandoned-work](abandoned-work.md): unread requests, and fairness between users
- [undelivered-answers](undelivered-answers.md): keeping an answer until its user has received it
- [progress-clock](progress-clock.md): refusing a request that does not advance
- [crashing-requests](crashing-requests.md): isolating a request that crashes its owners
- [crash-reports](crash-reports.md): a dying process records its requests, which replaces that inference
- [demotion](demotion.md): one rule for a coordinator that is slow or partly connected
- [one-demotion](one-demotion.md): at most one demotion takes effect
- [owner-moves](owner-moves.md): moving answers between owners
- [fleet](fleet.md): delegation to peer stations
- [surge](surge.md): a whole cooperative for one station's surge, and the run on 40 machines
- [continuations](continuations.md): finishing the answers of a dark station

## The API and clients

- [streaming](streaming.md): the form of a resumable stream
- [request-parameters](request-parameters.md): new parameters beside older coordinators
- [token-masks](token-masks.md): enforcing JSON schemas
- [permissive-masks](permissive-masks.md): masks that forbid no valid value, the check of the finished value, and limits of work
- [structured-output](structured-output.md): replacing the masks with an outline, an opening and a validation
- [background-work](background-work.md): batches in the store, one priority in the engine, and a limit on one user's rows
- [responses-and-messages](responses-and-messages.md): two more APIs over the one request path
- [calculations](calculations.md): exact results beside the equations of an answer, and what is skipped
- [tool-calls](tool-calls.md): tool calls and reasoning
- [route-audit](route-audit.md): what a client can make each route cost
- [client-failover](client-failover.md): a coordinator that is cut off, and a chat page without its coordinator
- [front-ends](front-ends.md): the proxy, the chat page and Open WebUI

## Operation

- [fourteen-boards](fourteen-boards.md): the layout of a station on 14 boards
- [station-recovery](station-recovery.md): two broken coordinators, new addresses, and the rollback of an update
- [enrollment](enrollment.md): one image and one approval
- [attrition](attrition.md): spares, probation and re-encoding without a technician
- [station-spec](station-spec.md): one versioned configuration in the store, which boards pull
- [interrupted-commands](interrupted-commands.md): each administrative command, killed at each step
- [conditional-commands](conditional-commands.md): administrative writes that name a revision
- [member-revocations](member-revocations.md): revocations without clocks that replicate first, and ordinary member lists
- [member-keys](member-keys.md): one key for all stations
- [health](health.md): the health of one station and of forty
- [model-change](model-change.md): changing the model of a running station
- [packages-and-upgrades](packages-and-upgrades.md): one package, and the order of an upgrade
- [cluster-version](cluster-version.md): one stored version and migrations in place of capability checks
- [no-live-0-4-0](no-live-0-4-0.md): no coordinator of 0.4.0 beside newer ones

## Development, tests and measurements

- [source-layout](source-layout.md): layers, namespaces and terms
- [simulator](simulator.md): the deterministic simulator
- [test-suite](test-suite.md): fitting 2 cores, and fault tests without timing
- [closing-checks](closing-checks.md): seeds, mutations, sanitizers, fuzzers and packages on the last commits of 0.5.0
- [closing-checks-0.6.0](closing-checks-0.6.0.md): the same checks for 0.6.0, and what its fixes cost
- [promise-check](promise-check.md): the independent check of the promises
- [merged-lanes-check](merged-lanes-check.md): An independent check of merged lanes, the narrow cache and the TLS records
- [independent-tests](independent-tests.md): what the testers before version 0.4.0 tried, and what nobody has run
- [documents](documents.md): attachments, and the cooperative's library
- [one-document-reader](one-document-reader.md): one reader for PDF and DOCX files, which marks what it cannot read
- [docx-reader](docx-reader.md): the DOCX constructs that are read, and those that are marked
- [field-tests](field-tests.md): independent tests of attrition and continuations
- [comparable-runs](comparable-runs.md): stalls per second, rooflines, and long sessions on few layers
- [real-boards](real-boards.md): frequency, memory, ports, and the cost of each step on ARM
- [emulated-hardware](emulated-hardware.md): emulating a switch and slow cores
- [baseline](baseline.md): the first version that ran the main job
- [earlier-figures](earlier-figures.md): the published speeds of versions 0.2.0 to 0.4.0
- [figures-of-0.5.0](figures-of-0.5.0.md): the published speeds of version 0.5.0 and of early commits of 0.6.0, with a peer, a surge, kernels and power cuts
- [closing-measurements](closing-measurements.md): the secondary targets against 0.4.0, and which of them are missed
- [first-release-figures](first-release-figures.md): the speeds and targets of version 0.1.0
- [tail](tail.md): the cost of faults, a slow board, a lost leader and long prompts
- [speed-targets](speed-targets.md): a long prompt beside answers, loss, slow cores, `small` and traffic
- [separate-machines](separate-machines.md): the main job on 17 machines
- [larger-stations](larger-stations.md): stations of 24 and 32 devices

## Bugs

[bugs](bugs/README.md) has one file for each bug, indexed by root cause.
