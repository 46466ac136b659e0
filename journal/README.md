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
- [owner-kernels](owner-kernels.md): attention, the per-row steps and the Rice decoder against their rooflines
- [step-ranges](step-ranges.md): 16-bit lanes chosen from the actual inputs, and prefetching shards
- [model-import](model-import.md): quantizing trained models
- [five-bit-import](five-bit-import.md): calibration, and the trade between traffic and quality
- [wavefront-accuracy](wavefront-accuracy.md): activation steps that are known before the whole row is
- [model-memory](model-memory.md): keeping embeddings and source matrices out of memory
- [text](text.md): tokenizers and chat templates

## Rounds and the network

- [streamed-rounds](streamed-rounds.md): tiles, streaming, and where a layer's time goes
- [lean-rounds](lean-rounds.md): one path for all rounds, digests off the critical path, and the profile of what remains
- [round-review](round-review.md): what a review of deferred digests found, and the memory of open rounds
- [main-job-runs](main-job-runs.md): every timing of version 0.3.0 against 0.2.0, and the targets that it misses
- [device-backlogs](device-backlogs.md): tiles of prompts go to the least busy devices, and what did not pay for answers
- [one-scheduler](one-scheduler.md): one planner for prompts and answers, and a bound on the token gap
- [prompt-priority](prompt-priority.md): whether prompts or answers go first in a burst
- [slow-networks](slow-networks.md): lanes, a spare share and failover when the round trip is long
- [transport](transport.md): the TLS transport
- [request-fan-out](request-fan-out.md): multicast and relays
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
- [cache-shares](cache-shares.md): storing and checking coded blocks
- [cache-repair](cache-repair.md): who rebuilds a lost share
- [cache-admission](cache-admission.md): dividing memory between three owners
- [cache-failover](cache-failover.md): rebuilds and failover under 25 long sessions
- [recomputed-session](recomputed-session.md): the cause of a 24 s token gap

## The store and scheduling

- [request-log](request-log.md): a mirror, compare-and-swap writes and one assigner
- [store-recovery](store-recovery.md): markers and witnesses for a rolled-back coordinator
- [token-gaps](token-gaps.md): why the store was unavailable in a burst, and why prefixes were computed twice
- [sd-cards](sd-cards.md): wear and stalls of a coordinator's SD card
- [overload](overload.md): 250 requests at once
- [abandoned-work](abandoned-work.md): unread requests, and fairness between users
- [undelivered-answers](undelivered-answers.md): keeping an answer until its user has received it
- [progress-clock](progress-clock.md): refusing a request that does not advance
- [crashing-requests](crashing-requests.md): isolating a request that crashes its owners
- [crash-reports](crash-reports.md): a dying process records its requests, which replaces that inference
- [owner-moves](owner-moves.md): moving answers between owners
- [fleet](fleet.md): delegation to peer stations

## The API and clients

- [streaming](streaming.md): the form of a resumable stream
- [request-parameters](request-parameters.md): new parameters beside older coordinators
- [token-masks](token-masks.md): enforcing JSON schemas
- [permissive-masks](permissive-masks.md): masks that forbid no valid value, the check of the finished value, and limits of work
- [tool-calls](tool-calls.md): tool calls and reasoning
- [route-audit](route-audit.md): what a client can make each route cost
- [client-failover](client-failover.md): a coordinator that is cut off, and a chat page without its coordinator
- [front-ends](front-ends.md): the proxy, the chat page and Open WebUI

## Operation

- [fourteen-boards](fourteen-boards.md): the layout of a station on 14 boards
- [station-recovery](station-recovery.md): two broken coordinators, new addresses, and the rollback of an update
- [enrollment](enrollment.md): one image and one approval
- [conditional-commands](conditional-commands.md): administrative writes that name a revision
- [member-keys](member-keys.md): one key for all stations
- [health](health.md): the health of one station and of forty
- [model-change](model-change.md): changing the model of a running station
- [packages-and-upgrades](packages-and-upgrades.md): one package, and the order of an upgrade

## Development, tests and measurements

- [source-layout](source-layout.md): layers, namespaces and terms
- [simulator](simulator.md): the deterministic simulator
- [test-suite](test-suite.md): fitting 2 cores, and fault tests without timing
- [promise-check](promise-check.md): the independent check of the promises
- [independent-tests](independent-tests.md): what the testers before version 0.4.0 tried, and what nobody has run
- [emulated-hardware](emulated-hardware.md): emulating a switch and slow cores
- [baseline](baseline.md): the first version that ran the main job
- [first-release-figures](first-release-figures.md): the speeds and targets of version 0.1.0
- [tail](tail.md): the cost of faults, a slow board, a lost leader and long prompts
- [speed-targets](speed-targets.md): a long prompt beside answers, loss, slow cores, `small` and traffic
- [separate-machines](separate-machines.md): the main job on 17 machines
- [larger-stations](larger-stations.md): stations of 24 and 32 devices

## Bugs

One file for each bug: who found it, its cause, the fix with its cost, and its test. The [README](../docs/reference/known-issues.md) lists the open ones.

- [abandoned-creation-follows-revocation](bugs/abandoned-creation-follows-revocation.md): An abandoned `key create` gave a revoked user an active key
- [abandoned-revocation-revokes-new-key](bugs/abandoned-revocation-revokes-new-key.md): An abandoned `key revoke` later revoked the user's new key
- [absent-former-voter-refuses-request](bugs/absent-former-voter-refuses-request.md): A voter of 0.2.0 that was down counted as upgraded, and later refused a request
- [absent-old-coordinator-loses-call](bugs/absent-old-coordinator-loses-call.md): A coordinator of 0.3.0 that was down at the acknowledgment still lost or repeated a held call
- [accept-loss-hides-member-revocation](bugs/accept-loss-hides-member-revocation.md): The advice of `store accept-loss` missed the revocations of member keys
- [accept-loss-leaves-stale-mirrors](bugs/accept-loss-leaves-stale-mirrors.md): After `accept-loss`, two coordinators kept serving the former history
- [accept-loss-reports-revision-zero](bugs/accept-loss-reports-revision-zero.md): `accept-loss` reported that every revision was lost, although it kept a disk
- [accept-loss-waits-for-impaired-coordinator](bugs/accept-loss-waits-for-impaired-coordinator.md): `store accept-loss` waited for five minutes and failed if a coordinator was impaired or lacked the model
- [accept-loss-waits-for-model](bugs/accept-loss-waits-for-model.md): After a restore whose model had been deleted, `store accept-loss` failed and the status promised a copy that could not come
- [activation-bit-flip-changes-tokens](bugs/activation-bit-flip-changes-tokens.md): One flipped bit in a waiting pass changed the answer, and the wrong block stayed in the cache
- [added-coordinator-shifts-first-boards](bugs/added-coordinator-shifts-first-boards.md): An update that added a coordinator forgot an undiscovered first board
- [added-tokens-beside-tokenizer-json-ignored](bugs/added-tokens-beside-tokenizer-json-ignored.md): The import ignored added tokens that `tokenizer.json` lacked, so turn markers became plain text
- [added-tokens-file-ignored](bugs/added-tokens-file-ignored.md): The import ignored `added_tokens.json`, so a chat's turn markers became plain text
- [address-change-copies-damaged-database](bugs/address-change-copies-damaged-database.md): A change of addresses copied one voter's damaged database over two intact ones
- [address-change-drops-outcomes](bugs/address-change-drops-outcomes.md): A change of addresses dropped streamed tokens and outcomes, without any fault
- [address-change-forks-store](bugs/address-change-forks-store.md): A power cut during a change of addresses later discarded acknowledged writes
- [answers-fill-recent-bytes](bugs/answers-fill-recent-bytes.md): One user's admitted answers grew beyond the 48 MiB limit, and every other user got 429.
- [api-continuation-repeats-replacement-character](bugs/api-continuation-repeats-replacement-character.md): A continuation through the API repeated the U+FFFD of a truncated character
- [approval-certifies-other-host](bugs/approval-certifies-other-host.md): `board approve --coordinator` certified a host that the station does not use
- [approval-from-backup-reverts-addresses](bugs/approval-from-backup-reverts-addresses.md): `board approve` from a backup restored former addresses
- [approval-shares-generation-with-replace](bugs/approval-shares-generation-with-replace.md): An approval did not revoke a certificate that `codedlm replace` had just issued for that slot
- [ask-alters-question](bugs/ask-alters-question.md): `ask` changed a question that starts and ends with a bracket
- [ask-ignores-write-error](bugs/ask-ignores-write-error.md): `ask` reported a cut output as complete
- [ask-interrupt-leaves-request-running](bugs/ask-interrupt-leaves-request-running.md): Ctrl-C before the acknowledgement left the request of `ask` running
- [ask-submits-after-interrupt](bugs/ask-submits-after-interrupt.md): After Ctrl-C, `ask` submitted again a question that had only got 429
- [ask-truncates-question-at-read-error](bugs/ask-truncates-question-at-read-error.md): `ask` sent half of a question after a read error
- [ask-url-does-not-retry](bugs/ask-url-does-not-retry.md): `ask` with one URL gave up at once while that coordinator restarted
- [backup-undoes-removal-of-renamed-station](bugs/backup-undoes-removal-of-renamed-station.md): Files from a backup made a renamed and removed station accept member keys again
- [batch-evicts-unread-answer](bugs/batch-evicts-unread-answer.md): One user's batch deleted another user's unread answer, and its id then named a different answer.
- [board-tests-wait-for-cpu-time](bugs/board-tests-wait-for-cpu-time.md): Tests of boards timed out on a loaded machine, because they waited for starved coordinators to be `ready`
- [broken-link-fills-devices](bugs/broken-link-fills-devices.md): A broken link between two coordinators made them reserve more memory than the devices have
- [call-data-in-other-member-dropped](bugs/call-data-in-other-member-dropped.md): A call's arguments, a result's text or its id were dropped if they had another name
- [cancelled-model-change-refuses-requests](bugs/cancelled-model-change-refuses-requests.md): Cancelling a model change refused the requests that waited for it
- [certificate-test-misses-restart](bugs/certificate-test-misses-restart.md): A test of certificates asked for the status before a restarted station generated
- [chat-request-aborts-coordinator](bugs/chat-request-aborts-coordinator.md): One chat request of 250 bytes ended the coordinator that parsed it
- [chat-storage-full](bugs/chat-storage-full.md): A full browser storage blocked the sign-in, and a reload discarded unsaved turns
- [chat-table-shifts-columns](bugs/chat-table-shifts-columns.md): A number in a table stood under the wrong header
- [command-ends-operator-drain](bugs/command-ends-operator-drain.md): `upgrade` and `station update` silently ended the operator's drain of a coordinator
- [commit-budget-delays-last-token](bugs/commit-budget-delays-last-token.md): An exhausted commit budget delayed an answer's last token by seconds.
- [compaction-hides-reported-damage](bugs/compaction-hides-reported-damage.md): A restart after a compaction let a damaged only copy serve again
- [compaction-skips-content-check](bugs/compaction-skips-content-check.md): A compaction during the comparison of a member's content let a damaged member pass unchecked
- [compaction-strands-mirror](bugs/compaction-strands-mirror.md): A watch that resumed at the compacted revision missed that revision's deletions
- [concurrent-lookaheads-refuse-requests](bugs/concurrent-lookaheads-refuse-requests.md): Simultaneous structured requests were refused as paused
- [continue-breaks-character](bugs/continue-breaks-character.md): Continue corrupted a character that the token limit had cut
- [continue-splits-number](bugs/continue-splits-number.md): A continued message lost its last space in the prompt, so the client showed a split number
- [continued-reasoning-follows-empty-block](bugs/continued-reasoning-follows-empty-block.md): Continue put an empty, closed block of reasoning before the reasoning that was cut off
- [continued-reasoning-is-closed](bugs/continued-reasoning-is-closed.md): A reasoning that ended in a truncated character was closed instead of continued
- [coordinator-kills-refuse-request](bugs/coordinator-kills-refuse-request.md): Nine kills of one coordinator at a time refused a request that had caused none of them.
- [cut-row-shifts-table-columns](bugs/cut-row-shifts-table-columns.md): A short table row was shifted if only some rows had a leading pipe
- [damage-before-first-checksum](bugs/damage-before-first-checksum.md): A database that was damaged before an upgrade served, and its damage became its checksum
- [damaged-database-stops-station](bugs/damaged-database-stops-station.md): One flipped bit in one voter's database stopped all three
- [damaged-evidence-is-downloaded](bugs/damaged-evidence-is-downloaded.md): A damaged evidence file was downloaded although two intact copies existed
- [damaged-leader-blocks-rejoin](bugs/damaged-leader-blocks-rejoin.md): An empty voter copied the leader's damaged database again and again
- [damaged-marker-reports-total-loss](bugs/damaged-marker-reports-total-loss.md): A damaged marker makes a single voter report its intact store as lost
- [dead-link-counts-as-delivery](bugs/dead-link-counts-as-delivery.md): An answer of which the client had received no token counted as delivered, and a batch deleted it.
- [deep-call-refused](bugs/deep-call-refused.md): A valid required call of more than 32 levels got a 422
- [delayed-state-confirms-lost-write](bugs/delayed-state-confirms-lost-write.md): A voter's outdated state could confirm a write that it had lost
- [diverged-voter-is-never-detected](bugs/diverged-voter-is-never-detected.md): A voter whose revision had jumped ahead served its own history unnoticed
- [downgrade-keeps-pending-check](bugs/downgrade-keeps-pending-check.md): An upgrade after a downgrade reported a loss that had not happened
- [drain-allows-two-coordinators](bugs/drain-allows-two-coordinators.md): `drain` called two paused coordinators safe to restart at once
- [drain-awaits-request-that-no-peer-takes](bugs/drain-awaits-request-that-no-peer-takes.md): Beside a peer of 0.2.0, `codedlm upgrade` waited until the structured requests were refused
- [drain-ignores-full-disk](bugs/drain-ignores-full-disk.md): `drain` called a restart safe after which the station refused every request
- [drain-ignores-slow-reader](bugs/drain-ignores-slow-reader.md): A coordinator's drain succeeded while a client still read a finished answer
- [drained-coordinator-counts-as-successor](bugs/drained-coordinator-counts-as-successor.md): A drain counted a drained coordinator of the former version as a successor
- [drained-former-station-blocks-upgrade](bugs/drained-former-station-blocks-upgrade.md): A waiting client blocks the upgrade of a drained station
- [drained-station-blocks-update](bugs/drained-station-blocks-update.md): A rolling `station update` failed on a drained station if a client waited
- [drained-station-starts-request](bugs/drained-station-starts-request.md): An answer started after `drain --station` had succeeded
- [empty-continuation-exposes-reasoning](bugs/empty-continuation-exposes-reasoning.md): The continuation of an empty message returned its reasoning as content
- [empty-option-takes-question-word](bugs/empty-option-takes-question-word.md): `ask --system=` took the question's first word as its value
- [end-token-beyond-vocabulary-corrupts-heap](bugs/end-token-beyond-vocabulary-corrupts-heap.md): An end token without an embedding made each token mask write outside its memory
- [end-token-text-in-answer](bugs/end-token-text-in-answer.md): The end token's name was appended to every answer of some models
- [enroll-blocks-address-change](bugs/enroll-blocks-address-change.md): After `enroll`, an update of one coordinator's host was refused
- [enroll-disables-update-rollback](bugs/enroll-disables-update-rollback.md): After `codedlm enroll`, a failed `station update` rolled back to the same faulty configuration
- [enroll-from-backup-reverts-addresses](bugs/enroll-from-backup-reverts-addresses.md): `enroll` from a backup put a station's former addresses into the registry
- [enroll-hides-move-on-former-version](bugs/enroll-hides-move-on-former-version.md): On boards of 0.3.0, `codedlm enroll` hid a new `data_directory` from `station update --all-at-once`
- [enroll-refuses-current-directory](bugs/enroll-refuses-current-directory.md): `enroll` refused a current directory that lacked the files of coordinator 0
- [enroll-without-ca-file-writes-replaced-key](bugs/enroll-without-ca-file-writes-replaced-key.md): `enroll` wrote a replaced key if the backup lacked one CA file
- [enrolled-host-blocks-update](bugs/enrolled-host-blocks-update.md): `enroll` of the only coordinator's new host blocked each update
- [environment-overrides-directory](bugs/environment-overrides-directory.md): A variable sent a command to another station than its `--directory`
- [equal-serial-revocation-is-not-stored](bugs/equal-serial-revocation-is-not-stored.md): A revocation with the serial of an active record was never stored
- [every-peer-resends-registry](bugs/every-peer-resends-registry.md): Every peer sent its own copy of the registry, which delayed a revocation
- [evidence-list-hides-exclusions](bugs/evidence-list-hides-exclusions.md): `evidence list` said that nobody was excluded while a liar was
- [evidence-on-one-disk](bugs/evidence-on-one-disk.md): An exclusion outlived its only evidence file
- [excluded-board-becomes-coordinator](bugs/excluded-board-becomes-coordinator.md): A board that one station had excluded became a coordinator of another
- [failed-fetch-ends-drain](bugs/failed-fetch-ends-drain.md): The drain of a coordinator that is down succeeded if it could not ask for the answers that wait for it
- [failed-install-switches-later](bugs/failed-install-switches-later.md): A failed `model install` changed the model later by itself
- [failed-rollback-forgets-moved-store](bugs/failed-rollback-forgets-moved-store.md): After a failed rollback of a `data_directory` change, `--all-at-once` returned the voters to their outdated stores
- [false-loss-after-late-devices](bugs/false-loss-after-late-devices.md): A partition of 1 s made an intact station report lost revisions
- [fatal-request-never-refused](bugs/fatal-request-never-refused.md): A request that crashed every owner was never refused while one coordinator restarted in a loop.
- [fatal-requests-lower-each-other](bugs/fatal-requests-lower-each-other.md): Several requests that crashed their owners lowered each other's counts, and took up to 23 crashes each.
- [final-410-is-retried](bugs/final-410-is-retried.md): The proxy and `ask` retried a final 410 while one URL failed
- [foreign-disk-overwrites-store](bugs/foreign-disk-overwrites-store.md): A replacement host that had served another station overwrote the store of a running one
- [foreign-disk-replaces-store](bugs/foreign-disk-replaces-store.md): One card from another station replaced the whole store
- [foreign-peer-gets-member-list](bugs/foreign-peer-gets-member-list.md): A peer outside the cooperative received the members' names
- [fork-and-empty-disk-stop-store](bugs/fork-and-empty-disk-stop-store.md): A forked log and an empty disk stopped the store for good
- [forked-log-with-later-term](bugs/forked-log-with-later-term.md): A returning voter whose lost history had a later term never served again
- [forked-voter-acknowledges-lost-write](bugs/forked-voter-acknowledges-lost-write.md): A coordinator acknowledged a write that only its forked log had
- [forked-voter-keeps-stale-mirror](bugs/forked-voter-keeps-stale-mirror.md): A coordinator kept the lost history's mirror after its forked member was replaced
- [forked-voter-records-false-loss](bugs/forked-voter-records-false-loss.md): A forked coordinator recorded its lost revision on the devices
- [former-coordinator-keeps-secrets](bugs/former-coordinator-keeps-secrets.md): A replaced coordinator's board kept the secret weight keys and users' requests, also when it became a device
- [former-coordinator-leaves-answers-undelivered](bugs/former-coordinator-leaves-answers-undelivered.md): A batch that read every answer during an upgrade got every user refused for a day afterwards.
- [former-coordinators-block-each-other](bugs/former-coordinators-block-each-other.md): In a manual upgrade from 0.2.0 with four or more coordinators, no remaining one could be drained
- [former-model-stops-coordinator](bugs/former-model-stops-coordinator.md): A former model in `model_directory` stopped a replacement coordinator
- [freezing-request-refused-late](bugs/freezing-request-refused-late.md): A request that froze its owners without ending their processes was refused only by its progress clock.
- [full-cache-pauses-healthy-station](bugs/full-cache-pauses-healthy-station.md): A station without any fault paused once its cache was full
- [full-disk-blocks-other-voter](bugs/full-disk-blocks-other-voter.md): One voter's full disk kept another from rejoining after a reboot
- [full-store-restarts-slowly](bugs/full-store-restarts-slowly.md): A station with many retained requests needed minutes to restart, and blamed its coordinators
- [header-quote-hides-members](bugs/header-quote-hides-members.md): A stray quote in the header of a member list hid the members below it
- [headers-fill-body-quota](bugs/headers-fill-body-quota.md): Uploads that had sent only headers used up the quota of bodies
- [heading-gets-key](bugs/heading-gets-key.md): A heading in a single column gets a key
- [held-request-ends-coordinator-drain](bugs/held-request-ends-coordinator-drain.md): In a partly upgraded station, a coordinator's drain succeeded while a client still streamed from it
- [hosted-batch-blocks-local-user](bugs/hosted-batch-blocks-local-user.md): Another station's batch kept a station's own user waiting for memory
- [hosted-schemas-stall-peer](bugs/hosted-schemas-stall-peer.md): One member's schemas stalled all coordinators of a peer station
- [http10-stream-ends-cleanly](bugs/http10-stream-ends-cleanly.md): A broken stream looked complete over HTTP/1.0
- [idempotency-key-rounds-numbers](bugs/idempotency-key-rounds-numbers.md): A reused idempotency key got the answer to another number
- [idempotent-repeat-after-model-change](bugs/idempotent-repeat-after-model-change.md): A repeated `Idempotency-Key` got 400 after a model change
- [impaired-coordinator-hosts-jobs](bugs/impaired-coordinator-hosts-jobs.md): An impaired coordinator lost its own requests, and then took those of other stations
- [import-hides-attention-loss](bugs/import-hides-attention-loss.md): An import could be far from the float model without a warning
- [incomplete-character-beside-stop-string](bugs/incomplete-character-beside-stop-string.md): An incomplete character escaped a stop string, and put a stop string into the log probabilities
- [incremental-backup-revives-key](bugs/incremental-backup-revives-key.md): The record of an earlier update made `station update` reinstall a replaced key
- [install-cannot-repair-damaged-model](bugs/install-cannot-repair-damaged-model.md): `model install` could not replace the damaged file of the running model
- [install-waits-on-drained-station](bugs/install-waits-on-drained-station.md): `model install` on a drained station waited until its timeout
- [interrupted-key-change-locks-out](bugs/interrupted-key-change-locks-out.md): An interrupted `station update --new-api-key` could not be repeated, and discarded a key that a coordinator used
- [interrupted-rollback-loses-edit](bugs/interrupted-rollback-loses-edit.md): A kill during a rollback lost the operator's edit of `station.toml`
- [interrupted-sync-forgets-displaced-station](bugs/interrupted-sync-forgets-displaced-station.md): An interrupted synchronization erased the last record of a station that had lost its name
- [interrupted-update-test-misses-key-change](bugs/interrupted-update-test-misses-key-change.md): A test of an interrupted `station update` waited for a file that exists for 40 ms, and so sometimes never interrupted the command
- [interrupted-upgrade-refuses-requests](bugs/interrupted-upgrade-refuses-requests.md): A repeated `codedlm upgrade` ended the drain while neither version had enough devices
- [invalid-answer-finishes-with-stop](bugs/invalid-answer-finishes-with-stop.md): JSON that a stop string had cut, or with a repeated name, finished with `stop`
- [isolation-takes-only-working-coordinator](bugs/isolation-takes-only-working-coordinator.md): A request was refused on a paused coordinator while an isolated request had the only working one.
- [key-change-ignores-api-key-file](bugs/key-change-ignores-api-key-file.md): With `api_key_file`, `station update --new-api-key` exited 0 and replaced nothing
- [key-create-response-lost](bugs/key-create-response-lost.md): A lost response to `key create` left a key that nobody had
- [key-output-error-ignored](bugs/key-output-error-ignored.md): The key commands succeeded although no key was written
- [lagging-marker-reports-false-loss](bugs/lagging-marker-reports-false-loss.md): A sole survivor whose marker lagged its log reported a loss that had not occurred
- [lagging-voters-deadlock-store](bugs/lagging-voters-deadlock-store.md): After one rollback and a power cut, the store stopped for good although all nodes ran
- [large-body-memory](bugs/large-body-memory.md): One request of 2 MB raised a coordinator's memory by up to 333 MB
- [large-requests-exceed-memory-plan](bugs/large-requests-exceed-memory-plan.md): One user's large requests took every coordinator far beyond its memory plan.
- [late-answers-starve-prompts](bugs/late-answers-starve-prompts.md): Late answers paused all prompts until they were refused
- [late-check-ends-at-half-the-devices](bugs/late-check-ends-at-half-the-devices.md): Seven silent witnesses of fourteen hid a restored backup
- [late-elections-hide-forked-log](bugs/late-elections-hide-forked-log.md): A forked log whose elections came late stopped the store
- [late-low-record-erases-intact-voter](bugs/late-low-record-erases-intact-voter.md): A late record of a lower revision made an intact voter count as forked
- [late-waiter-confirms-lost-write](bugs/late-waiter-confirms-lost-write.md): A write of a lost history was confirmed if its wait began after the fork
- [leftover-update-restores-old-key](bugs/leftover-update-restores-old-key.md): The rollback of an unrelated update restored a key that an interrupted update had replaced long before
- [link-reset-cancels-connected-client](bugs/link-reset-cancels-connected-client.md): A connection reset right after a pause cancelled the call of a connected client.
- [long-integer-refused](bugs/long-integer-refused.md): A valid integer of 309 digits was refused
- [long-pass-is-refused](bugs/long-pass-is-refused.md): A prompt was refused although its rounds kept finishing, because one pass took longer than the timeout.
- [lookahead-runs-progress-clock](bugs/lookahead-runs-progress-clock.md): A healthy station refused a request as paused during a lookahead
- [lost-data-restores-old-certificate](bugs/lost-data-restores-old-certificate.md): A coordinator that lost its data directory served its HTTPS certificate from before the last renewal
- [lost-first-board-blocks-updates](bugs/lost-first-board-blocks-updates.md): After the loss of the store, every update of a station with a manually installed device failed
- [manual-replacement-leaks-new-key](bugs/manual-replacement-leaks-new-key.md): `station update` gave the new key to a board that a manually installed coordinator had replaced
- [manual-station-cannot-replace-key](bugs/manual-station-cannot-replace-key.md): `station update --new-api-key` refused a station that has only manually installed hosts
- [markdown-drops-operator-after-unit](bugs/markdown-drops-operator-after-unit.md): The chat page removed a multiplication sign after a unit
- [markdown-drops-signs](bugs/markdown-drops-signs.md): The chat page removed signs and operators
- [marker-after-election-hides-fork](bugs/marker-after-election-hides-fork.md): A marker that was written just after an election hid a fork
- [mask-appends-digits-to-number](bugs/mask-appends-digits-to-number.md): The mask turned 5 tonnes into 500000, and the answer finished with `stop`
- [mask-changes-case-of-listed-value](bugs/mask-changes-case-of-listed-value.md): Under an `enum` of `Mg` and `mg`, the model's unquoted `mg` became `"Mg"`
- [mask-changes-non-ascii-number](bugs/mask-changes-non-ascii-number.md): The model's `½` became 1
- [mask-changes-number-of-calls](bugs/mask-changes-number-of-calls.md): Text after a tool call made the mask add or drop a call
- [mask-changes-time-zone](bugs/mask-changes-time-zone.md): "10:00 EST" was verified as equal to 10:00Z
- [mask-changes-top-level-scalar](bugs/mask-changes-top-level-scalar.md): `-18` became `[18]`, and `No` became `{"result": true}`
- [mask-chooses-other-value](bugs/mask-chooses-other-value.md): Where the model started a value that the schema forbids, the mask gave one with another meaning
- [mask-chooses-union-tag](bugs/mask-chooses-union-tag.md): The tag `"unsafe"` of a union of objects became `"safe"`
- [mask-completes-other-tag-as-call](bugs/mask-completes-other-tag-as-call.md): The mask completed `<tool_response>` as a further tool call
- [mask-cuts-number-at-separator](bugs/mask-cuts-number-at-separator.md): The mask turned 1,200 kg into 1, and the answer finished with `stop`
- [mask-discards-qualifier](bugs/mask-discards-qualifier.md): The mask discarded a qualifier, or changed a name that is data
- [mask-discards-unquoted-data](bugs/mask-discards-unquoted-data.md): The mask discarded unquoted data after a value
- [mask-drops-call-after-stray-end-tag](bugs/mask-drops-call-after-stray-end-tag.md): A required call was lost after a stray end tag
- [mask-drops-call-after-whitespace](bugs/mask-drops-call-after-whitespace.md): The mask dropped the model's own tool call after white space
- [mask-drops-repeated-argument](bugs/mask-drops-repeated-argument.md): The mask dropped the further values of a repeated argument
- [mask-drops-sign-of-quoted-number](bugs/mask-drops-sign-of-quoted-number.md): A quoted number lost its sign, fraction or magnitude
- [mask-drops-symbols-of-string](bugs/mask-drops-symbols-of-string.md): For a string, the model's unquoted `+254700` became `"254700"`
- [mask-extends-number-in-listed-string](bugs/mask-extends-number-in-listed-string.md): The mask turned "5 mg" into "500 mg" under an `enum`, and the answer finished with `stop`
- [mask-fills-empty-call-tag](bugs/mask-fills-empty-call-tag.md): The mask turned an empty list of calls into a call
- [mask-ignores-value-in-schema-object](bugs/mask-ignores-value-in-schema-object.md): A number in an object that started like a schema was replaced without a comparison
- [mask-misjudges-restated-call](bugs/mask-misjudges-restated-call.md): A different call counted as a restatement, and a restatement as a different call
- [mask-misses-short-listed-word](bugs/mask-misses-short-listed-word.md): The model's `"not ok at all"` became the listed `"ok"`
- [mask-reads-text-as-binary](bugs/mask-reads-text-as-binary.md): A Hindi word for "unsafe" became the listed word for "safe"
- [mask-refuses-capitalized-yes](bugs/mask-refuses-capitalized-yes.md): "Yes, plants need water" was invalid under an `enum` of "Yes" and "No"
- [mask-refuses-top-level-string](bugs/mask-refuses-top-level-string.md): Under `{"type": "string"}`, a model that went on after its string got a 422
- [mask-rejects-correct-replacements](bugs/mask-rejects-correct-replacements.md): A right empty array, number or title got a 422
- [mask-rejects-ordinary-requests](bugs/mask-rejects-ordinary-requests.md): Strict tools with a number or a boolean argument ended as invalid answers
- [mask-reopens-closed-array](bugs/mask-reopens-closed-array.md): The mask added items to an array that the model had closed
- [mask-replaces-first-byte-of-number](bugs/mask-replaces-first-byte-of-number.md): The mask replaced the start of the model's number, so -120 became "120" and 7 became 100
- [mask-replaces-scalar-with-container](bugs/mask-replaces-scalar-with-container.md): `2.5` became `[-1.5, -2.5]`, and `None` a list of allergens
- [mask-replaces-string-with-pattern](bugs/mask-replaces-string-with-pattern.md): Under a `pattern`, the model's `"inactive"` became `"active"`
- [mask-replaces-top-level-null](bugs/mask-replaces-top-level-null.md): The model's `None` became an invented object
- [mask-replaces-value-with-null](bugs/mask-replaces-value-with-null.md): A value became the `null` of an alternative
- [mask-skips-value-after-four-newlines](bugs/mask-skips-value-after-four-newlines.md): The model's 750 after four newlines became 1000
- [mask-splits-quoted-array-item](bugs/mask-splits-quoted-array-item.md): The quoted array item "12,500" became the two items 12 and 500
- [mask-starts-optional-call](bugs/mask-starts-optional-call.md): The mask started a tool call that the model had not made
- [mask-turns-false-into-true-string](bugs/mask-turns-false-into-true-string.md): For a string, the model's unquoted `false` became `"true"`
- [mask-turns-inner-no-into-true](bugs/mask-turns-inner-no-into-true.md): For a boolean, the model's `"Answer: No"` became `true`
- [mask-turns-no-into-true](bugs/mask-turns-no-into-true.md): The model's unquoted No became `true` or `"Yes"`
- [mask-turns-nullable-no-into-true](bugs/mask-turns-nullable-no-into-true.md): For a nullable boolean, the model's unquoted `no` became `true` or `null`
- [member-list-misread](bugs/member-list-misread.md): `key import` misread stray quotes, a second table and Turkish capitals
- [message-text-outside-content-dropped](bugs/message-text-outside-content-dropped.md): A message whose text was not in `content` reached the model empty
- [mirror-reload-keeps-failing](bugs/mirror-reload-keeps-failing.md): A mirror's reload could keep losing its watch, so its replica broke streams or missed a deleted answer.
- [missed-board-hides-outdated-backup](bugs/missed-board-hides-outdated-backup.md): A board that had missed all later updates hid that a backup was outdated
- [missed-code-change-overwrites-shards](bugs/missed-code-change-overwrites-shards.md): A coordinator that had missed a change of k made restarted devices overwrite their shards
- [mixed-pipes-shift-table-columns](bugs/mixed-pipes-shift-table-columns.md): A row whose outer pipes differed from the table's was shifted
- [mixed-version-stream-loses-call](bugs/mixed-version-stream-loses-call.md): During an upgrade, a resumed stream lost its tool call or delivered it twice
- [model-install-refuses-with-peer](bugs/model-install-refuses-with-peer.md): A peer station with the new model ended a model switch before any device had its shards
- [moved-data-directories-empty-store](bugs/moved-data-directories-empty-store.md): `station update --all-at-once` with another `data_directory` started the station with an empty store
- [moved-data-fork-report-stays](bugs/moved-data-fork-report-stays.md): An empty store that ran for minutes left three intact disks stopped with a loss
- [moved-data-restores-old-certificate](bugs/moved-data-restores-old-certificate.md): Moving the coordinators' `data_directory` brought their expired HTTPS certificates back
- [moves-cancel-cache-round-timeout](bugs/moves-cancel-cache-round-timeout.md): A request whose cache needed a withholding device moved between owners, and could be refused within the fault budget.
- [name-revocation-misses-reissued-key](bugs/name-revocation-misses-reissued-key.md): A revocation by name missed a replacement key from a computer whose clock was ahead
- [new-voter-writes-epoch-zero](bugs/new-voter-writes-epoch-zero.md): A new voter discarded its fresh copy, and a recovery started again
- [no-acknowledgement-with-peer](bugs/no-acknowledgement-with-peer.md): With one voter and most devices down, no request is acknowledged, although a peer station could run it
- [node-id-reinterpreted](bugs/node-id-reinterpreted.md): `--device 010` named device 8, and an empty id named device 0
- [non-voter-waits-for-silent-voter](bugs/non-voter-waits-for-silent-voter.md): A silent voter stopped the streams of a non-voter for 7 s
- [object-arguments-altered-in-prompt](bugs/object-arguments-altered-in-prompt.md): Arguments that a client sent as an object were sorted and rounded in the prompt
- [old-etcd-cannot-start-epoch](bugs/old-etcd-cannot-start-epoch.md): The package accepted releases of etcd on which a recovery never starts
- [one-board-gets-two-slots](bugs/one-board-gets-two-slots.md): Two simultaneous approvals gave one board two device slots
- [one-link-outage-pins-jobs](bugs/one-link-outage-pins-jobs.md): One outage of a station's uplink counted as three crashes, and got a started answer refused
- [one-stale-key-blocks-revocation](bugs/one-stale-key-blocks-revocation.md): One coordinator with a replaced administrator's key blocked every revocation
- [one-user-fills-store-quota](bugs/one-user-fills-store-quota.md): One user's large requests filled the store's database, and every other user got 429.
- [open-object-never-closes](bugs/open-object-never-closes.md): A small model adds undeclared properties to an open object until `max_tokens`
- [other-model-directory-stops-station](bugs/other-model-directory-stops-station.md): After a return to the first model, another model in `model_directory` stopped the station
- [outcome-and-tokens-vanish](bugs/outcome-and-tokens-vanish.md): A refused request ran again after a rollback, and a resume got a final 400
- [outdated-coordinator-suspends-added-one](bugs/outdated-coordinator-suspends-added-one.md): A coordinator that missed an update stopped the coordinator that the update added
- [outdated-record-rolls-back-later-update](bugs/outdated-record-rolls-back-later-update.md): The record of an earlier update made a rollback undo later updates
- [outdated-voter-ends-suspension](bugs/outdated-voter-ends-suspension.md): One voter that had missed a removal ended the removed coordinator's saved suspension
- [partial-address-change-stops-store](bugs/partial-address-change-stops-store.md): After two voters moved while the third was empty, the store never started
- [partial-enroll-blocks-undo](bugs/partial-enroll-blocks-undo.md): `enroll` refused to undo an edit that only one coordinator had
- [partial-move-blocks-recovery](bugs/partial-move-blocks-recovery.md): After a partial move of the store, the refusals of an update from a backup were circular
- [partitioned-owner-pins-devices](bugs/partitioned-owner-pins-devices.md): An owner that was cut off from the other coordinators kept its blocks pinned, and the others paused and refused requests.
- [paused-coordinator-fills-devices](bugs/paused-coordinator-fills-devices.md): With one coordinator paused, the finished requests in its cache kept the others from storing blocks
- [paused-coordinator-holds-device-cache](bugs/paused-coordinator-holds-device-cache.md): The blocks of a paused coordinator filled the devices, and the others refused admitted requests
- [paused-coordinator-removes-member](bugs/paused-coordinator-removes-member.md): A coordinator that woke from a pause of 60 s had its healthy member removed
- [peer-ends-model-switch-early](bugs/peer-ends-model-switch-early.md): A model switch ended without devices because a busy peer station had the new model
- [peer-holds-job](bugs/peer-holds-job.md): A peer station with full memory accepted jobs, and computed nothing for them
- [peer-identifies-user](bugs/peer-identifies-user.md): A peer station could tell which user had sent a delegated prompt
- [pending-install-starves-new-coordinator](bugs/pending-install-starves-new-coordinator.md): While an installation was pending, a new coordinator never got the station's model
- [power-cuts-isolate-all-answers](bugs/power-cuts-isolate-all-answers.md): Three power cuts isolated every ordinary answer, and each waited 10 s for every other.
- [power-cuts-reset-recomputation-limit](bugs/power-cuts-reset-recomputation-limit.md): Repeated power cuts kept a request running that never passed its furthest position.
- [power-cuts-with-dead-board-isolate](bugs/power-cuts-with-dead-board-isolate.md): With one coordinator dead, two power cuts isolated ordinary answers.
- [progress-test-misses-prompt](bugs/progress-test-misses-prompt.md): A test waited for the progress of a prompt that had already ended
- [proxy-descriptor-crash](bugs/proxy-descriptor-crash.md): The proxy aborted when it ran out of descriptors
- [proxy-memory-without-key](bugs/proxy-memory-without-key.md): Requests without a valid key made the proxy allocate gigabytes
- [proxy-retries-without-end](bugs/proxy-retries-without-end.md): The proxy and `ask` never gave up after a power strip failed
- [proxy-retry-time-includes-service](bugs/proxy-retry-time-includes-service.md): The proxy counted a call's time in service as retry time
- [proxy-stuck-on-expired-certificate](bugs/proxy-stuck-on-expired-certificate.md): One expired certificate stopped the proxy and the commands
- [proxy-thread-exception-ends-process](bugs/proxy-thread-exception-ends-process.md): The proxy exited when a call could not get a thread or memory
- [proxy-trace-crash](bugs/proxy-trace-crash.md): One TRACE request ended the proxy
- [proxy-trailing-slash-loses-failover](bugs/proxy-trailing-slash-loses-failover.md): A final slash in the path turned off the proxy's failover
- [proxy-waits-on-dead-connection](bugs/proxy-waits-on-dead-connection.md): The proxy waited for ever on a connection that had died silently
- [queue-limit-ignores-memory](bugs/queue-limit-ignores-memory.md): The queue grew far beyond `max_queued_requests` when memory limited the running requests.
- [quota-evicts-newest-answer](bugs/quota-evicts-newest-answer.md): The station's newest answer was deleted after 60 s, because it alone exceeded its user's quota.
- [raised-marker-keeps-old-term](bugs/raised-marker-keeps-old-term.md): A marker that was raised from the log kept its old term
- [readded-coordinator-accepts-replaced-key](bugs/readded-coordinator-accepts-replaced-key.md): A coordinator that was removed and added again accepted a replaced administrator's key
- [ready-peer-hides-paused-owner](bugs/ready-peer-hides-paused-owner.md): A coordinator without devices reported `ready` because a peer station was ready, and got requests that it could not run
- [recovery-drops-completed-answer](bugs/recovery-drops-completed-answer.md): The recovery from two broken coordinators dropped the end of a delivered answer
- [recovery-from-backup-reverts-code](bugs/recovery-from-backup-reverts-code.md): The recovery of two coordinators from a backup gave the spares a former n, k and f
- [recovery-reports-stopped-store-as-running](bugs/recovery-reports-stopped-store-as-running.md): A recovery with spares of version 0.2.0 reported a stopped store as running
- [refused-replacement-changes-key](bugs/refused-replacement-changes-key.md): `replace --new-api-key` changed the key before it refused another n, k or f
- [registry-resends-clog-link](bugs/registry-resends-clog-link.md): Repeated registry records delayed a revocation on a slow link
- [reinstall-deleted-model](bugs/reinstall-deleted-model.md): The first model could not be installed again after `model_directory` was deleted
- [relative-data-directory-erased](bugs/relative-data-directory-erased.md): `station update` deleted the data of every node whose `data_directory` was a relative path
- [removal-marker-outlives-restored-store](bugs/removal-marker-outlives-restored-store.md): `cooperative remove` confirmed a removal that the station had lost
- [removal-rollback-fails](bugs/removal-rollback-fails.md): The rollback of a coordinator's removal from a shared board failed with "there is no coordinator 3"
- [removal-truncates-registry-exchange](bugs/removal-truncates-registry-exchange.md): A removed station's revocations reached a reconnected station only in part
- [removal-without-quorum](bugs/removal-without-quorum.md): With one voter down, two exits of another's etcd stopped the store for good
- [removed-coordinator-hides-shared-device](bugs/removed-coordinator-hides-shared-device.md): After the removal of a shared board's coordinator, `station update` silently skipped that board's device
- [removed-coordinator-keeps-old-key](bugs/removed-coordinator-keeps-old-key.md): A coordinator that `station update` had removed kept serving the store to a replaced key
- [removed-coordinator-stops-store](bugs/removed-coordinator-stops-store.md): Deleting the third coordinator from `station.toml` left the store dependent on a board that the station no longer listed
- [removed-station-gets-prompts](bugs/removed-station-gets-prompts.md): After a restart, a station sent prompts to a station that had been removed
- [rename-refused-on-former-version](bugs/rename-refused-on-former-version.md): After `enroll` of a renamed station, coordinators of 0.3.0 got no update
- [rename-skips-stopped-coordinator](bugs/rename-skips-stopped-coordinator.md): A rename succeeded although a stopped coordinator kept the removed name
- [renamed-board-station-stays-removed](bugs/renamed-board-station-stays-removed.md): `station update` did not deliver a station's new name
- [renamed-station-misses-removal](bugs/renamed-station-misses-removal.md): The removal of a renamed station was confirmed but never sent
- [renamed-station-refuses-repeated-update](bugs/renamed-station-refuses-repeated-update.md): An interrupted update of a renamed station could not be repeated
- [renew-skips-station-after-restore](bugs/renew-skips-station-after-restore.md): `cooperative renew` omitted a station that a restored directory lacked
- [renewed-removal-removes-successor](bugs/renewed-removal-removes-successor.md): Signing an old removal again removed the station that had taken its name
- [renewed-removal-skips-removed-station](bugs/renewed-removal-skips-removed-station.md): A re-signed removal never reached the removed station
- [repeated-approval-conflicts](bugs/repeated-approval-conflicts.md): A repeated approval or reinstatement got 409 although the first one had succeeded
- [repeated-approval-omits-shared-device](bugs/repeated-approval-omits-shared-device.md): `board approve --coordinator` of a shared board exited 0 without approving its device
- [repeated-approval-reports-failure](bugs/repeated-approval-reports-failure.md): `board approve` failed with "no pending board" although it had approved the board
- [repeated-drain-is-not-renewed](bugs/repeated-drain-is-not-renewed.md): A repeated `drain` did not renew its 30 minutes
- [repeated-key-creation-conflicts](bugs/repeated-key-creation-conflicts.md): A repeated key creation got 409 while the first was in flight
- [repeated-name-check-rejects-correct-call](bugs/repeated-name-check-rejects-correct-call.md): A call gets a 422 although the mask would have corrected its repeated name
- [repeated-nonce-restores-revoked-key](bugs/repeated-nonce-restores-revoked-key.md): A repeated key creation made a revoked key valid again
- [repeated-update-loses-all-at-once](bugs/repeated-update-loses-all-at-once.md): A repeated update lost `--all-at-once` after an incomplete rollback
- [repeated-update-skips-rollback](bugs/repeated-update-skips-rollback.md): A repeated `station update --all-at-once` exited 0 while every device kept exiting
- [replace-installs-unapplied-code](bugs/replace-installs-unapplied-code.md): `replace --coordinator` gave the new coordinator an n, k or f that no update had applied
- [replace-issues-refused-coordinator](bugs/replace-issues-refused-coordinator.md): `codedlm replace --coordinator` issued a generation that the voters refuse
- [replaced-board-gets-update](bugs/replaced-board-gets-update.md): `station update` gave the new administrator's key to a replaced coordinator's board, and left the station drained
- [replaced-model-file-loses-answers](bugs/replaced-model-file-loses-answers.md): Installing a model that had overwritten `model_directory` lost all former answers
- [replaced-pair-blocks-station](bugs/replaced-pair-blocks-station.md): Replaced coordinators that booted first kept their successors from their addresses
- [replaced-station-misses-removal](bugs/replaced-station-misses-removal.md): An unconfirmed removal was neither delivered nor reported after the station's directory was renamed
- [replacement-inherits-exclusion](bugs/replacement-inherits-exclusion.md): A new device was excluded for the wrong share of the device that it replaced
- [replay-rounds-seed](bugs/replay-rounds-seed.md): The manual's replay command gave other tokens for a large seed
- [reported-loss-ends-at-restart](bugs/reported-loss-ends-at-restart.md): A restart ended the stop for lost revisions
- [required-call-returned-as-content](bugs/required-call-returned-as-content.md): A required call arrived as content with `stop`
- [restart-forgets-divergence](bugs/restart-forgets-divergence.md): A restart let a member serve again whose mirror had differed from both others
- [restarted-job-reads-damaged-prompt](bugs/restarted-job-reads-damaged-prompt.md): A job that restarted after an outage read its prompt from unverified memory
- [restarts-keep-undelivered-answers](bugs/restarts-keep-undelivered-answers.md): Restarts kept undelivered answers, and the refusals that they caused, beyond the retention period.
- [restore-without-model-accepts-revoked-key](bugs/restore-without-model-accepts-revoked-key.md): Restored coordinators without a model ignored their running devices
- [restored-authority-passes-key-check](bugs/restored-authority-passes-key-check.md): A restored `authority/` makes a replaced key valid again
- [restored-backup-serves-without-devices](bugs/restored-backup-serves-without-devices.md): Three restored voters serve their old content until a device answers
- [restored-data-overwrites-renewal](bugs/restored-data-overwrites-renewal.md): A restored data directory brought back an older HTTPS renewal, which then overwrote the newer one in the store
- [resumed-setup-ignores-named-boards](bugs/resumed-setup-ignores-named-boards.md): A repeated `station setup` ignored the boards that it named, and gave the secrets to another
- [retry-timeout-ignored](bugs/retry-timeout-ignored.md): The proxy and `ask` retried for ever when each 503 was slow
- [returned-coordinator-keeps-old-key](bugs/returned-coordinator-keeps-old-key.md): A coordinator that was off during a key change kept the former key, and no repeat of the command ended that
- [reused-name-undoes-removal](bugs/reused-name-undoes-removal.md): A backup undid a removal after a new station had taken the name
- [reverted-move-restores-stale-stores](bugs/reverted-move-restores-stale-stores.md): `station update --all-at-once` after an interrupted move of `data_directory` started three outdated stores
- [revocation-by-key-reads-stale-mirror](bugs/revocation-by-key-reads-stale-mirror.md): `key revoke KEY` said that a working key did not exist
- [revocation-undone-by-older-record](bugs/revocation-undone-by-older-record.md): A copy of the registry with a clock ahead undid a revocation
- [revoke-misses-turkish-case](bugs/revoke-misses-turkish-case.md): `key revoke` missed a name in Turkish capitals
- [revoked-key-runs-after-store-outage](bugs/revoked-key-runs-after-store-outage.md): A revoked key started and cancelled requests at a coordinator whose store had stalled
- [rollback-reaches-no-board](bugs/rollback-reaches-no-board.md): `station update` reported a rollback that had reached no board, and deleted the only copy of the new key
- [same-term-fork-accepts-revoked-key](bugs/same-term-fork-accepts-revoked-key.md): A voter whose log had forked within one term served without an acknowledged write
- [saved-check-reports-false-loss](bugs/saved-check-reports-false-loss.md): A saved start without devices later became a false, permanent loss
- [second-approval-revokes-first](bugs/second-approval-revokes-first.md): Two clicks on the station page gave two spares the same slot, so the second revoked the first without a question
- [second-import-damages-model](bugs/second-import-damages-model.md): Two imports into one directory destroyed its model
- [second-removal-forgets-first](bugs/second-removal-forgets-first.md): After two stations of one name were removed, a backup made the first a member again
- [second-rollback-selects-lost-history](bugs/second-rollback-selects-lost-history.md): A second rollback of one disk made a lost history win
- [second-successor-goes-unreported](bugs/second-successor-goes-unreported.md): Of two successors of a removed station, the loser was not reported
- [setup-omits-shared-device](bugs/setup-omits-shared-device.md): `station setup` succeeded without the device of a shared board that had lost power between its two installations
- [setup-waits-for-reimaged-board](bugs/setup-waits-for-reimaged-board.md): A repeated `station setup` never finished after a planned board had got a new image
- [share-bit-flip-excludes-honest-device](bugs/share-bit-flip-excludes-honest-device.md): One flipped bit in a received share got an honest device excluded
- [shared-board-gets-two-installations](bugs/shared-board-gets-two-installations.md): `codedlm upgrade` ran two installations at once on a board with a coordinator and a device
- [shared-prefix-stops-upgraded-station](bugs/shared-prefix-stops-upgraded-station.md): A separator of turns in the operator's own text kept every coordinator from starting
- [single-coordinator-upgrade-starts-with-device](bugs/single-coordinator-upgrade-starts-with-device.md): `upgrade` started with a device if the store had one voter
- [skipped-term-misjudges-fork](bugs/skipped-term-misjudges-fork.md): A gap in a marker's list of terms hid a fork, or showed a false one
- [slow-devices-delay-token](bugs/slow-devices-delay-token.md): Two slow devices and a liar delayed one token beyond the simulator's limit
- [slow-learner-never-rejoins](bugs/slow-learner-never-rejoins.md): A voter whose copy of the store took over 60 s never rejoined
- [slow-link-shard-download-collapses](bugs/slow-link-shard-download-collapses.md): Over a slow link, a device discarded nearly all shard fragments that it received
- [slow-name-lookup-stops-store](bugs/slow-name-lookup-stops-store.md): Slow lookups of a dead coordinator's name stopped the other two
- [slow-source-sends-registry-to-every-peer](bugs/slow-source-sends-registry-to-every-peer.md): A station on a slow link sends its new records to every peer
- [spare-gets-replaced-key](bugs/spare-gets-replaced-key.md): A spare got the replaced administrator's key from an outdated coordinator
- [stale-directory-restores-api-key](bugs/stale-directory-restores-api-key.md): `station update` from a restored backup made a replaced administrator's key valid again
- [stale-enroll-undoes-removal](bugs/stale-enroll-undoes-removal.md): A stale copy of the directory undid a station's removal
- [stale-import-reissues-revoked-member](bugs/stale-import-reissues-revoked-member.md): An import from a restored backup gave a revoked member a new key
- [stale-marker-hides-second-removal](bugs/stale-marker-hides-second-removal.md): The confirmation of a station's first removal hid its second removal
- [stale-model-directory-overwrites-shards](bugs/stale-model-directory-overwrites-shards.md): A coordinator with a former model made every device overwrite its shards
- [stale-non-voter-blocks-recovery](bugs/stale-non-voter-blocks-recovery.md): A non-voter that had missed a move of the store blocked the update from a backup
- [stale-replacement-erases-store](bugs/stale-replacement-erases-store.md): An approval that was not in the store made current coordinators erase their stores
- [stale-survivor-evicts-current-voters](bugs/stale-survivor-evicts-current-voters.md): The survivor of an interrupted recovery later evicted the two voters that had served without it
- [stale-tab-overwrites-answer](bugs/stale-tab-overwrites-answer.md): A frozen tab overwrote a finished answer with its first characters
- [stale-update-record-skips-checks](bugs/stale-update-record-skips-checks.md): `station update` from a backup with an interrupted update skipped the comparison with the station
- [stalled-requests-refuse-queue](bugs/stalled-requests-refuse-queue.md): Two stalled requests got the whole queue refused
- [stalls-hide-memory-damage](bugs/stalls-hide-memory-damage.md): A lack of CPU time hid a coordinator's memory damage, and failed three tests
- [starting-learner-blocks-lagging-voter](bugs/starting-learner-blocks-lagging-voter.md): A starting learner kept a lagging voter from running
- [station-page-resets-slot](bugs/station-page-resets-slot.md): The station page reset a chosen slot to the default whenever any device changed its state
- [stop-during-outage-sends-no-cancel](bugs/stop-during-outage-sends-no-cancel.md): Stop during an outage never cancelled the request
- [stop-string-missed-in-leading-whitespace](bugs/stop-string-missed-in-leading-whitespace.md): A stop string that began in an answer's leading whitespace was missed
- [store-outages-hide-fatal-request](bugs/store-outages-hide-fatal-request.md): A request that crashes its owners is not refused if each crash stops the store
- [storeless-approval-restores-api-key](bugs/storeless-approval-restores-api-key.md): `board approve --coordinator` from a backup made a replaced administrator's key valid again
- [storeless-approval-revokes-device](bugs/storeless-approval-revokes-device.md): The approval of a coordinator without a store revoked a working device and did not say so
- [storeless-update-forgets-missed-board](bugs/storeless-update-forgets-missed-board.md): An update that began without the store forgot a running board that it had not discovered
- [stream-delivers-invalid-strict-call](bugs/stream-delivers-invalid-strict-call.md): A stream delivered a strict call before it was validated
- [strict-call-skips-schema-with-response-format](bugs/strict-call-skips-schema-with-response-format.md): A strict call was delivered unchecked if the request also had a `response_format`
- [strict-tool-renames-unoffered-call](bugs/strict-tool-renames-unoffered-call.md): With a strict tool, a call of the unoffered `close_valve` was delivered as `open_valve`
- [strict-tool-turns-calls-into-content](bugs/strict-tool-turns-calls-into-content.md): One strict tool turned valid bare calls into content
- [submission-applies-last-event-id](bugs/submission-applies-last-event-id.md): A new submission applied `Last-Event-ID` to its new answer
- [successor-elsewhere-stops-removal](bugs/successor-elsewhere-stops-removal.md): A successor from another copy of the directory stopped the delivery of a removal
- [successor-erases-pending-removal](bugs/successor-erases-pending-removal.md): `init` of a successor erased a pending removal from version 0.3.0
- [surrogate-rounds-schema-numbers](bugs/surrogate-rounds-schema-numbers.md): A cut emoji in a prompt rounded the numbers of the schema
- [swapped-addresses-lose-redundancy](bugs/swapped-addresses-lose-redundancy.md): After two voters swapped addresses, the store did not start or had no spare voter
- [swapped-coordinators-lose-former-answers](bugs/swapped-coordinators-lose-former-answers.md): Replacing the coordinators' disks one at a time lost the answers of a former model
- [switch-outage-isolates-answers](bugs/switch-outage-isolates-answers.md): A short outage of the switch counted as three crashes, and stalled running answers for minutes.
- [sync-confirms-stale-station](bugs/sync-confirms-stale-station.md): `cooperative sync` confirmed a station that lacked a revocation which the command had just fetched
- [synonym-of-data-member-dropped](bugs/synonym-of-data-member-dropped.md): Text, arguments or an image under a synonym of a refused name were dropped
- [template-case-differs-from-python](bugs/template-case-differs-from-python.md): A template's `lower` and `capitalize` differed from Python for some Greek, Georgian and Croatian text
- [template-dotted-attribute-is-empty](bugs/template-dotted-attribute-is-empty.md): Some template constructs silently gave other text than Jinja2
- [template-generator-read-twice](bugs/template-generator-read-twice.md): A template could read the result of `select` or `map` twice
- [term-starts-miss-fork](bugs/term-starts-miss-fork.md): Two gaps in the list of term starts could hide a forked log
- [text-before-start-tag-dropped](bugs/text-before-start-tag-dropped.md): Text before `<think>` in a message did not reach the model
- [text-before-think-tag-dropped](bugs/text-before-think-tag-dropped.md): Text before `</think>` in a message, and a boolean result, did not reach the model
- [text-marker-ends-turn](bugs/text-marker-ends-turn.md): A user could end a turn by writing a marker that is not a token
- [tool-result-assigned-to-other-call](bugs/tool-result-assigned-to-other-call.md): A tool result stood in the prompt where another call's result belonged
- [truncated-log-stops-station](bugs/truncated-log-stops-station.md): A log that had lost its tail elected a leader without confirmed writes
- [two-damaged-voters](bugs/two-damaged-voters.md): With the logs of two voters damaged, the intact third waited for ever
- [two-lagging-voters-elect-each-other](bugs/two-lagging-voters-elect-each-other.md): Two lagging voters elected each other, and the store stayed down
- [two-replaced-coordinators-drop-streamed-tokens](bugs/two-replaced-coordinators-drop-streamed-tokens.md): A running survivor lost streamed tokens when the other two voters came back empty
- [uncommitted-entry-reports-false-fork](bugs/uncommitted-entry-reports-false-fork.md): A record with the checksum of an uncommitted entry made an intact voter count as forked
- [undelivered-answers-refuse-everyone](bugs/undelivered-answers-refuse-everyone.md): Abandoned streams of six users got every user, and the administrator, refused for a day.
- [undiscovered-coordinator-hides-enrolled-change](bugs/undiscovered-coordinator-hides-enrolled-change.md): After `enroll`, an update that discovered no coordinator's board said that the change did not concern them
- [undone-removal-cannot-finish](bugs/undone-removal-cannot-finish.md): An update that undid the interrupted removal of a coordinator could not finish
- [unicode-tables-change-tokens](bugs/unicode-tables-change-tokens.md): A build with newer Unicode tables gave other tokens and masks
- [unlisted-station-misses-revocations](bugs/unlisted-station-misses-revocations.md): `cooperative sync` succeeded while a station that had lost its name accepted revoked keys
- [unprotected-revocation-is-confirmed](bugs/unprotected-revocation-is-confirmed.md): `key revoke` confirmed a revocation that a rollback could lose
- [update-forgets-key-of-recovery](bugs/update-forgets-key-of-recovery.md): `station update` forgot the key of a coordinator that had missed a recovery's `--new-api-key`
- [update-from-backup-restores-former-store](bugs/update-from-backup-restores-former-store.md): `station update --new-api-key --all-at-once` from a backup returned the coordinators to their former stores
- [update-leaves-coordinator-drained](bugs/update-leaves-coordinator-drained.md): A rolling `station update` left a coordinator drained, if its board's device had moved to a board of its own
- [update-record-passes-key-check](bugs/update-record-passes-key-check.md): A backup that was copied over the directory passed the key check, and a spare got the replaced key
- [update-record-restores-replaced-key](bugs/update-record-restores-replaced-key.md): `station update` made a replaced key valid again after a backup was copied over the directory
- [update-waits-for-drain-without-store](bugs/update-waits-for-drain-without-store.md): `station update --all-at-once` waited for a drain that a station without its store cannot start
- [update-without-boards-claims-success](bugs/update-without-boards-claims-success.md): An update that discovered no board said that all other boards were updated
- [upgrade-after-downgrade-discards-disks](bugs/upgrade-after-downgrade-discards-disks.md): An upgrade after a downgrade declared current disks obsolete
- [upgrade-changes-stored-answer](bugs/upgrade-changes-stored-answer.md): After an upgrade, a stored answer had other content and calls
- [upgrade-ends-constrained-requests](bugs/upgrade-ends-constrained-requests.md): An upgrade ended constrained requests of the former version with `invalid_answer`
- [upgrade-ends-operator-drain](bugs/upgrade-ends-operator-drain.md): `upgrade` and `station update --all-at-once` silently ended the operator's drain of the station
- [upgrade-former-assigner-refuses-request](bugs/upgrade-former-assigner-refuses-request.md): A coordinator of 0.2.0 refused a constrained request that waited for the upgrade
- [upgrade-loses-requests-with-peer](bugs/upgrade-loses-requests-with-peer.md): Beside an upgraded peer station, `codedlm upgrade` took the wrong order and ended constrained requests
- [upgrade-refuses-chat-with-stop](bugs/upgrade-refuses-chat-with-stop.md): The upgrade from 0.2.0 refused a reasoning model's chat with `stop`
- [upgrade-refuses-schema-with-peer](bugs/upgrade-refuses-schema-with-peer.md): During an upgrade, a peer station of the former version got a waiting constrained request refused
- [upgrade-stalls-on-constrained-request](bugs/upgrade-stalls-on-constrained-request.md): A short stall of the last former coordinator blocked the upgrade until a request was refused
- [upgrade-stop-rule-cuts-answer](bugs/upgrade-stop-rule-cuts-answer.md): After an upgrade, a chat of release 0.3.0 ended after one word, with `stop`
- [upgraded-request-keeps-former-grammar](bugs/upgraded-request-keeps-former-grammar.md): A tool request that waits through an upgrade keeps its former grammar
- [upgraded-request-skips-delivery-check](bugs/upgraded-request-skips-delivery-check.md): A request that got the new mask version in an upgrade could still deliver an invalid call
- [upload-restarts-from-zero](bugs/upload-restarts-from-zero.md): A restart of the receiving coordinator repeated the whole upload of a model
- [vanished-peer-state-crashes-coordinator](bugs/vanished-peer-state-crashes-coordinator.md): A peer's contact that timed out between two lines crashed the coordinator
- [week-becomes-day-of-date](bugs/week-becomes-day-of-date.md): "June 2025, 3rd week" was delivered as the date 2025-06-03
