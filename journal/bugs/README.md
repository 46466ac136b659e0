# Bugs

One file for each bug: who found it, its cause, the fix with its cost, and its test. The groups are model-labelled by root cause.
[known-issues](../../docs/reference/known-issues.md) lists the open bugs.

## Masks guessed what the model meant

- [concurrent-lookaheads-refuse-requests](concurrent-lookaheads-refuse-requests.md): Simultaneous structured requests were refused as paused
- [deep-call-refused](deep-call-refused.md): A valid required call of more than 32 levels got a 422
- [end-token-beyond-vocabulary-corrupts-heap](end-token-beyond-vocabulary-corrupts-heap.md): An end token without an embedding made each token mask write outside its memory
- [hosted-schemas-stall-peer](hosted-schemas-stall-peer.md): One member's schemas stalled all coordinators of a peer station
- [invalid-answer-finishes-with-stop](invalid-answer-finishes-with-stop.md): JSON that a stop string had cut, or with a repeated name, finished with `stop`
- [long-integer-refused](long-integer-refused.md): A valid integer of 309 digits was refused
- [lookahead-runs-progress-clock](lookahead-runs-progress-clock.md): A healthy station refused a request as paused during a lookahead
- [mask-appends-digits-to-number](mask-appends-digits-to-number.md): The mask turned 5 tonnes into 500000, and the answer finished with `stop`
- [mask-changes-case-of-listed-value](mask-changes-case-of-listed-value.md): Under an `enum` of `Mg` and `mg`, the model's unquoted `mg` became `"Mg"`
- [mask-changes-non-ascii-number](mask-changes-non-ascii-number.md): The model's `½` became 1
- [mask-changes-number-of-calls](mask-changes-number-of-calls.md): Text after a tool call made the mask add or drop a call
- [mask-changes-time-zone](mask-changes-time-zone.md): "10:00 EST" was verified as equal to 10:00Z
- [mask-changes-top-level-scalar](mask-changes-top-level-scalar.md): `-18` became `[18]`, and `No` became `{"result": true}`
- [mask-chooses-other-value](mask-chooses-other-value.md): Where the model started a value that the schema forbids, the mask gave one with another meaning
- [mask-chooses-union-tag](mask-chooses-union-tag.md): The tag `"unsafe"` of a union of objects became `"safe"`
- [mask-completes-other-tag-as-call](mask-completes-other-tag-as-call.md): The mask completed `<tool_response>` as a further tool call
- [mask-cuts-number-at-separator](mask-cuts-number-at-separator.md): The mask turned 1,200 kg into 1, and the answer finished with `stop`
- [mask-discards-qualifier](mask-discards-qualifier.md): The mask discarded a qualifier, or changed a name that is data
- [mask-discards-unquoted-data](mask-discards-unquoted-data.md): The mask discarded unquoted data after a value
- [mask-drops-call-after-stray-end-tag](mask-drops-call-after-stray-end-tag.md): A required call was lost after a stray end tag
- [mask-drops-call-after-whitespace](mask-drops-call-after-whitespace.md): The mask dropped the model's own tool call after white space
- [mask-drops-repeated-argument](mask-drops-repeated-argument.md): The mask dropped the further values of a repeated argument
- [mask-drops-sign-of-quoted-number](mask-drops-sign-of-quoted-number.md): A quoted number lost its sign, fraction or magnitude
- [mask-drops-symbols-of-string](mask-drops-symbols-of-string.md): For a string, the model's unquoted `+254700` became `"254700"`
- [mask-extends-number-in-listed-string](mask-extends-number-in-listed-string.md): The mask turned "5 mg" into "500 mg" under an `enum`, and the answer finished with `stop`
- [mask-fills-empty-call-tag](mask-fills-empty-call-tag.md): The mask turned an empty list of calls into a call
- [mask-ignores-value-in-schema-object](mask-ignores-value-in-schema-object.md): A number in an object that started like a schema was replaced without a comparison
- [mask-misjudges-restated-call](mask-misjudges-restated-call.md): A different call counted as a restatement, and a restatement as a different call
- [mask-misses-short-listed-word](mask-misses-short-listed-word.md): The model's `"not ok at all"` became the listed `"ok"`
- [mask-reads-text-as-binary](mask-reads-text-as-binary.md): A Hindi word for "unsafe" became the listed word for "safe"
- [mask-refuses-capitalized-yes](mask-refuses-capitalized-yes.md): "Yes, plants need water" was invalid under an `enum` of "Yes" and "No"
- [mask-refuses-top-level-string](mask-refuses-top-level-string.md): Under `{"type": "string"}`, a model that went on after its string got a 422
- [mask-rejects-correct-replacements](mask-rejects-correct-replacements.md): A right empty array, number or title got a 422
- [mask-rejects-ordinary-requests](mask-rejects-ordinary-requests.md): Strict tools with a number or a boolean argument ended as invalid answers
- [mask-reopens-closed-array](mask-reopens-closed-array.md): The mask added items to an array that the model had closed
- [mask-replaces-first-byte-of-number](mask-replaces-first-byte-of-number.md): The mask replaced the start of the model's number, so -120 became "120" and 7 became 100
- [mask-replaces-scalar-with-container](mask-replaces-scalar-with-container.md): `2.5` became `[-1.5, -2.5]`, and `None` a list of allergens
- [mask-replaces-string-with-pattern](mask-replaces-string-with-pattern.md): Under a `pattern`, the model's `"inactive"` became `"active"`
- [mask-replaces-top-level-null](mask-replaces-top-level-null.md): The model's `None` became an invented object
- [mask-replaces-value-with-null](mask-replaces-value-with-null.md): A value became the `null` of an alternative
- [mask-skips-value-after-four-newlines](mask-skips-value-after-four-newlines.md): The model's 750 after four newlines became 1000
- [mask-splits-quoted-array-item](mask-splits-quoted-array-item.md): The quoted array item "12,500" became the two items 12 and 500
- [mask-starts-optional-call](mask-starts-optional-call.md): The mask started a tool call that the model had not made
- [mask-turns-false-into-true-string](mask-turns-false-into-true-string.md): For a string, the model's unquoted `false` became `"true"`
- [mask-turns-inner-no-into-true](mask-turns-inner-no-into-true.md): For a boolean, the model's `"Answer: No"` became `true`
- [mask-turns-no-into-true](mask-turns-no-into-true.md): The model's unquoted No became `true` or `"Yes"`
- [mask-turns-nullable-no-into-true](mask-turns-nullable-no-into-true.md): For a nullable boolean, the model's unquoted `no` became `true` or `null`
- [open-object-never-closes](open-object-never-closes.md): A small model adds undeclared properties to an open object until `max_tokens`
- [repeated-name-check-rejects-correct-call](repeated-name-check-rejects-correct-call.md): A call gets a 422 although the mask would have corrected its repeated name
- [required-call-returned-as-content](required-call-returned-as-content.md): A required call arrived as content with `stop`
- [stop-string-cuts-number](stop-string-cuts-number.md): A stop string turned 12.5 into the valid answer 12
- [stream-delivers-invalid-strict-call](stream-delivers-invalid-strict-call.md): A stream delivered a strict call before it was validated
- [strict-call-skips-schema-with-response-format](strict-call-skips-schema-with-response-format.md): A strict call was delivered unchecked if the request also had a `response_format`
- [strict-tool-renames-unoffered-call](strict-tool-renames-unoffered-call.md): With a strict tool, a call of the unoffered `close_valve` was delivered as `open_valve`
- [strict-tool-turns-calls-into-content](strict-tool-turns-calls-into-content.md): One strict tool turned valid bare calls into content
- [text-before-start-tag-dropped](text-before-start-tag-dropped.md): Text before `<think>` in a message did not reach the model
- [untagged-call-delivered-as-content](untagged-call-delivered-as-content.md): A malformed call without tags was delivered as content
- [week-becomes-day-of-date](week-becomes-day-of-date.md): "June 2025, 3rd week" was delivered as the date 2025-06-03
- [non-strict-command-call-is-content](non-strict-command-call-is-content.md): With `"strict": false`, a call written as a command was content
- [truncated-number-is-parsed](truncated-number-is-parsed.md): `max_tokens` turned 125 into the valid value 12

## Older programs ran beside newer ones, and old data was reinterpreted

- [absent-former-voter-refuses-request](absent-former-voter-refuses-request.md): A voter of 0.2.0 that was down counted as upgraded, and later refused a request
- [absent-old-coordinator-loses-call](absent-old-coordinator-loses-call.md): A coordinator of 0.3.0 that was down at the acknowledgment still lost or repeated a held call
- [downgrade-keeps-pending-check](downgrade-keeps-pending-check.md): An upgrade after a downgrade reported a loss that had not happened
- [drained-former-station-blocks-upgrade](drained-former-station-blocks-upgrade.md): A waiting client blocks the upgrade of a drained station
- [enroll-hides-move-on-former-version](enroll-hides-move-on-former-version.md): On boards of 0.3.0, `codedlm enroll` hid a new `data_directory` from `station update --all-at-once`
- [final-410-is-retried](final-410-is-retried.md): The proxy and `ask` retried a final 410 while one URL failed
- [former-coordinator-leaves-answers-undelivered](former-coordinator-leaves-answers-undelivered.md): A batch that read every answer during an upgrade got every user refused for a day afterwards.
- [former-coordinators-block-each-other](former-coordinators-block-each-other.md): In a manual upgrade from 0.2.0 with four or more coordinators, no remaining one could be drained
- [idempotency-key-rounds-numbers](idempotency-key-rounds-numbers.md): A reused idempotency key got the answer to another number
- [interrupted-upgrade-refuses-requests](interrupted-upgrade-refuses-requests.md): A repeated `codedlm upgrade` ended the drain while neither version had enough devices
- [mixed-version-stream-loses-call](mixed-version-stream-loses-call.md): During an upgrade, a resumed stream lost its tool call or delivered it twice
- [new-command-cannot-recover-old-station](new-command-cannot-recover-old-station.md): The errors for a broken station of 0.4.0 pointed at each other
- [old-spare-blocks-upgrade](old-spare-blocks-upgrade.md): A spare of an unsupported release counted as a rebuilding device
- [old-spare-hangs-recovery](old-spare-hangs-recovery.md): A recovery with spares of an earlier release hung, and the upgrade then refused
- [older-etcd-spare-never-joins](older-etcd-spare-never-joins.md): A board with an older etcd became a coordinator, and never joined
- [rename-refused-on-former-version](rename-refused-on-former-version.md): After `enroll` of a renamed station, coordinators of 0.3.0 got no update
- [shared-prefix-stops-upgraded-station](shared-prefix-stops-upgraded-station.md): A separator of turns in the operator's own text kept every coordinator from starting
- [single-coordinator-upgrade-starts-with-device](single-coordinator-upgrade-starts-with-device.md): `upgrade` started with a device if the store had one voter
- [upgrade-after-downgrade-discards-disks](upgrade-after-downgrade-discards-disks.md): An upgrade after a downgrade declared current disks obsolete
- [upgrade-changes-stored-answer](upgrade-changes-stored-answer.md): After an upgrade, a stored answer had other content and calls
- [upgrade-ends-constrained-requests](upgrade-ends-constrained-requests.md): An upgrade ended constrained requests of the former version with `invalid_answer`
- [upgrade-ends-operator-drain](upgrade-ends-operator-drain.md): `upgrade` and `station update --all-at-once` silently ended the operator's drain of the station
- [upgrade-former-assigner-refuses-request](upgrade-former-assigner-refuses-request.md): A coordinator of 0.2.0 refused a constrained request that waited for the upgrade
- [upgrade-loses-requests-with-peer](upgrade-loses-requests-with-peer.md): Beside an upgraded peer station, `codedlm upgrade` took the wrong order and ended constrained requests
- [upgrade-quarantines-honest-coordinator](upgrade-quarantines-honest-coordinator.md): A stricter validator put a correct coordinator in quarantine
- [upgrade-refuses-chat-with-stop](upgrade-refuses-chat-with-stop.md): The upgrade from 0.2.0 refused a reasoning model's chat with `stop`
- [upgrade-refuses-schema-with-peer](upgrade-refuses-schema-with-peer.md): During an upgrade, a peer station of the former version got a waiting constrained request refused
- [upgrade-stalls-on-constrained-request](upgrade-stalls-on-constrained-request.md): A short stall of the last former coordinator blocked the upgrade until a request was refused
- [upgrade-stop-rule-cuts-answer](upgrade-stop-rule-cuts-answer.md): After an upgrade, a chat of release 0.3.0 ended after one word, with `stop`
- [upgraded-request-keeps-former-grammar](upgraded-request-keeps-former-grammar.md): A tool request that waits through an upgrade keeps its former grammar
- [upgraded-request-skips-delivery-check](upgraded-request-skips-delivery-check.md): A request that got the new mask version in an upgrade could still deliver an invalid call

## Crashes were inferred from restarts

- [unrelated-crashes-refuse-request](unrelated-crashes-refuse-request.md): Crashes with another cause refuse a request
- [damaged-code-refuses-request](damaged-code-refuses-request.md): Crashes of damaged code refuse a request
- [coordinator-kills-refuse-request](coordinator-kills-refuse-request.md): Nine kills of one coordinator at a time refused a request that had caused none of them.
- [fatal-request-never-refused](fatal-request-never-refused.md): A request that crashed every owner was never refused while one coordinator restarted in a loop.
- [fatal-requests-lower-each-other](fatal-requests-lower-each-other.md): Several requests that crashed their owners lowered each other's counts, and took up to 23 crashes each.
- [freezing-request-refused-late](freezing-request-refused-late.md): A request that froze its owners without ending their processes was refused only by its progress clock.
- [isolation-takes-only-working-coordinator](isolation-takes-only-working-coordinator.md): A request was refused on a paused coordinator while an isolated request had the only working one.
- [one-link-outage-pins-jobs](one-link-outage-pins-jobs.md): One outage of a station's uplink counted as three crashes, and got a started answer refused
- [power-cuts-isolate-all-answers](power-cuts-isolate-all-answers.md): Three power cuts isolated every ordinary answer, and each waited 10 s for every other.
- [power-cuts-with-dead-board-isolate](power-cuts-with-dead-board-isolate.md): With one coordinator dead, two power cuts isolated ordinary answers.
- [store-outages-hide-fatal-request](store-outages-hide-fatal-request.md): A request that crashes its owners is not refused if each crash stops the store
- [switch-outage-isolates-answers](switch-outage-isolates-answers.md): A short outage of the switch counted as three crashes, and stalled running answers for minutes.
- [unrelated-crashes-skip-audit](unrelated-crashes-skip-audit.md): Two unrelated crashes skip the audits of correct answers (open)

## Unread answers shared a bounded store with all others

- [answers-fill-recent-bytes](answers-fill-recent-bytes.md): One user's admitted answers grew beyond the 48 MiB limit, and every other user got 429.
- [batch-evicts-unread-answer](batch-evicts-unread-answer.md): One user's batch deleted another user's unread answer, and its id then named a different answer.
- [timeout-counts-as-delivery](timeout-counts-as-delivery.md): The server's own timeout counted as a delivery
- [dead-link-counts-as-delivery](dead-link-counts-as-delivery.md): An answer of which the client had received no token counted as delivered, and a batch deleted it.
- [one-user-fills-store-quota](one-user-fills-store-quota.md): One user's large requests filled the store's database, and every other user got 429.
- [quota-evicts-newest-answer](quota-evicts-newest-answer.md): The station's newest answer was deleted after 60 s, because it alone exceeded its user's quota.
- [restarts-keep-undelivered-answers](restarts-keep-undelivered-answers.md): Restarts kept undelivered answers, and the refusals that they caused, beyond the retention period.
- [undelivered-answers-refuse-everyone](undelivered-answers-refuse-everyone.md): Abandoned streams of six users got every user, and the administrator, refused for a day.
- [half-close-counts-as-delivery](half-close-counts-as-delivery.md): A client that closed its sending side before the response counted as having read it
- [proxy-exit-loses-delivery](proxy-exit-loses-delivery.md): An answer stayed unread if the proxy was stopped just after its client had read it
- [batch-leaves-unread-requests](batch-leaves-unread-requests.md): Batches left unread requests, which counted against their user for a day
- [administrator-marks-answer-as-read](administrator-marks-answer-as-read.md): The administrator's cancellation marked a user's finished answer as read

## Administrative writes were unconditional

- [abandoned-creation-follows-revocation](abandoned-creation-follows-revocation.md): An abandoned `key create` gave a revoked user an active key
- [abandoned-revocation-revokes-new-key](abandoned-revocation-revokes-new-key.md): An abandoned `key revoke` later revoked the user's new key
- [key-create-response-lost](key-create-response-lost.md): A lost response to `key create` left a key that nobody had
- [one-board-gets-two-slots](one-board-gets-two-slots.md): Two simultaneous approvals gave one board two device slots
- [repeated-approval-conflicts](repeated-approval-conflicts.md): A repeated approval or reinstatement got 409 although the first one had succeeded
- [repeated-approval-omits-shared-device](repeated-approval-omits-shared-device.md): `board approve --coordinator` of a shared board exited 0 without approving its device
- [repeated-approval-reports-failure](repeated-approval-reports-failure.md): `board approve` failed with "no pending board" although it had approved the board
- [repeated-key-creation-conflicts](repeated-key-creation-conflicts.md): A repeated key creation got 409 while the first was in flight
- [revocation-by-key-reads-stale-mirror](revocation-by-key-reads-stale-mirror.md): `key revoke KEY` said that a working key did not exist
- [second-approval-revokes-first](second-approval-revokes-first.md): Two clicks on the station page gave two spares the same slot, so the second revoked the first without a question
- [station-page-resets-slot](station-page-resets-slot.md): The station page reset a chosen slot to the default whenever any device changed its state

## The registry identified members and stations by name, and ordered them by clocks

- [backup-undoes-removal-of-renamed-station](backup-undoes-removal-of-renamed-station.md): Files from a backup made a renamed and removed station accept member keys again
- [equal-serial-revocation-is-not-stored](equal-serial-revocation-is-not-stored.md): A revocation with the serial of an active record was never stored
- [every-peer-resends-registry](every-peer-resends-registry.md): Every peer sent its own copy of the registry, which delayed a revocation
- [foreign-peer-gets-member-list](foreign-peer-gets-member-list.md): A peer outside the cooperative received the members' names
- [header-quote-hides-members](header-quote-hides-members.md): A stray quote in the header of a member list hid the members below it
- [count-row-gets-key](count-row-gets-key.md): A row that counts the members got a key
- [heading-gets-key](heading-gets-key.md): A heading in a single column gets a key
- [interrupted-sync-forgets-displaced-station](interrupted-sync-forgets-displaced-station.md): An interrupted synchronization erased the last record of a station that had lost its name
- [member-list-misread](member-list-misread.md): `key import` misread stray quotes, a second table and Turkish capitals
- [name-revocation-misses-reissued-key](name-revocation-misses-reissued-key.md): A revocation by name missed a replacement key from a computer whose clock was ahead
- [registry-resends-clog-link](registry-resends-clog-link.md): Repeated registry records delayed a revocation on a slow link
- [removal-marker-outlives-restored-store](removal-marker-outlives-restored-store.md): `cooperative remove` confirmed a removal that the station had lost
- [removal-truncates-registry-exchange](removal-truncates-registry-exchange.md): A removed station's revocations reached a reconnected station only in part
- [removed-station-gets-prompts](removed-station-gets-prompts.md): After a restart, a station sent prompts to a station that had been removed
- [renamed-board-station-stays-removed](renamed-board-station-stays-removed.md): `station update` did not deliver a station's new name
- [renamed-station-misses-removal](renamed-station-misses-removal.md): The removal of a renamed station was confirmed but never sent
- [renew-skips-station-after-restore](renew-skips-station-after-restore.md): `cooperative renew` omitted a station that a restored directory lacked
- [renewed-removal-removes-successor](renewed-removal-removes-successor.md): Signing an old removal again removed the station that had taken its name
- [renewed-removal-skips-removed-station](renewed-removal-skips-removed-station.md): A re-signed removal never reached the removed station
- [repeated-nonce-restores-revoked-key](repeated-nonce-restores-revoked-key.md): A repeated key creation made a revoked key valid again
- [replaced-station-misses-removal](replaced-station-misses-removal.md): An unconfirmed removal was neither delivered nor reported after the station's directory was renamed
- [reused-name-undoes-removal](reused-name-undoes-removal.md): A backup undid a removal after a new station had taken the name
- [revocation-undone-by-older-record](revocation-undone-by-older-record.md): A copy of the registry with a clock ahead undid a revocation
- [revoke-misses-turkish-case](revoke-misses-turkish-case.md): `key revoke` missed a name in Turkish capitals
- [second-removal-forgets-first](second-removal-forgets-first.md): After two stations of one name were removed, a backup made the first a member again
- [second-successor-goes-unreported](second-successor-goes-unreported.md): Of two successors of a removed station, the loser was not reported
- [slow-source-sends-registry-to-every-peer](slow-source-sends-registry-to-every-peer.md): A station on a slow link sends its new records to every peer
- [stale-enroll-undoes-removal](stale-enroll-undoes-removal.md): A stale copy of the directory undid a station's removal
- [stale-import-reissues-revoked-member](stale-import-reissues-revoked-member.md): An import from a restored backup gave a revoked member a new key
- [stale-marker-hides-second-removal](stale-marker-hides-second-removal.md): The confirmation of a station's first removal hid its second removal
- [successor-elsewhere-stops-removal](successor-elsewhere-stops-removal.md): A successor from another copy of the directory stopped the delivery of a removal
- [successor-erases-pending-removal](successor-erases-pending-removal.md): `init` of a successor erased a pending removal from version 0.3.0
- [sync-confirms-stale-station](sync-confirms-stale-station.md): `cooperative sync` confirmed a station that lacked a revocation which the command had just fetched
- [undone-removal-cannot-finish](undone-removal-cannot-finish.md): An update that undid the interrupted removal of a coordinator could not finish
- [unlisted-station-misses-revocations](unlisted-station-misses-revocations.md): `cooperative sync` succeeded while a station that had lost its name accepted revoked keys
- [member-list-alters-names](member-list-alters-names.md): `key import` took a part of a name, or a row's number, without a question

## Store recovery permitted forks and stale disks, and then detected them

- [accept-loss-hides-member-revocation](accept-loss-hides-member-revocation.md): The advice of `store accept-loss` missed the revocations of member keys
- [accept-loss-leaves-stale-mirrors](accept-loss-leaves-stale-mirrors.md): After `accept-loss`, two coordinators kept serving the former history
- [accept-loss-reports-revision-zero](accept-loss-reports-revision-zero.md): `accept-loss` reported that every revision was lost, although it kept a disk
- [accept-loss-waits-for-impaired-coordinator](accept-loss-waits-for-impaired-coordinator.md): `store accept-loss` waited for five minutes and failed if a coordinator was impaired or lacked the model
- [accept-loss-waits-for-model](accept-loss-waits-for-model.md): After a restore whose model had been deleted, `store accept-loss` failed and the status promised a copy that could not come
- [address-change-copies-damaged-database](address-change-copies-damaged-database.md): A change of addresses copied one voter's damaged database over two intact ones
- [address-change-drops-outcomes](address-change-drops-outcomes.md): A change of addresses dropped streamed tokens and outcomes, without any fault
- [address-change-forks-store](address-change-forks-store.md): A power cut during a change of addresses later discarded acknowledged writes
- [compaction-hides-reported-damage](compaction-hides-reported-damage.md): A restart after a compaction let a damaged only copy serve again
- [compaction-skips-content-check](compaction-skips-content-check.md): A compaction during the comparison of a member's content let a damaged member pass unchecked
- [compaction-strands-mirror](compaction-strands-mirror.md): A watch that resumed at the compacted revision missed that revision's deletions
- [damage-before-first-checksum](damage-before-first-checksum.md): A database that was damaged before an upgrade served, and its damage became its checksum
- [damaged-database-stops-station](damaged-database-stops-station.md): One flipped bit in one voter's database stopped all three
- [damaged-leader-blocks-rejoin](damaged-leader-blocks-rejoin.md): An empty voter copied the leader's damaged database again and again
- [damaged-marker-reports-total-loss](damaged-marker-reports-total-loss.md): A damaged marker makes a single voter report its intact store as lost
- [delayed-state-confirms-lost-write](delayed-state-confirms-lost-write.md): A voter's outdated state could confirm a write that it had lost
- [diverged-voter-is-never-detected](diverged-voter-is-never-detected.md): A voter whose revision had jumped ahead served its own history unnoticed
- [false-loss-after-late-devices](false-loss-after-late-devices.md): A partition of 1 s made an intact station report lost revisions
- [foreign-disk-overwrites-store](foreign-disk-overwrites-store.md): A replacement host that had served another station overwrote the store of a running one
- [foreign-disk-replaces-store](foreign-disk-replaces-store.md): One card from another station replaced the whole store
- [fork-and-empty-disk-stop-store](fork-and-empty-disk-stop-store.md): A forked log and an empty disk stopped the store for good
- [forked-log-with-later-term](forked-log-with-later-term.md): A returning voter whose lost history had a later term never served again
- [forked-voter-acknowledges-lost-write](forked-voter-acknowledges-lost-write.md): A coordinator acknowledged a write that only its forked log had
- [forked-voter-keeps-stale-mirror](forked-voter-keeps-stale-mirror.md): A coordinator kept the lost history's mirror after its forked member was replaced
- [forked-voter-records-false-loss](forked-voter-records-false-loss.md): A forked coordinator recorded its lost revision on the devices
- [full-disk-blocks-other-voter](full-disk-blocks-other-voter.md): One voter's full disk kept another from rejoining after a reboot
- [full-store-restarts-slowly](full-store-restarts-slowly.md): A station with many retained requests needed minutes to restart, and blamed its coordinators
- [import-hides-attention-loss](import-hides-attention-loss.md): An import could be far from the float model without a warning
- [lagging-marker-reports-false-loss](lagging-marker-reports-false-loss.md): A sole survivor whose marker lagged its log reported a loss that had not occurred
- [lagging-voters-deadlock-store](lagging-voters-deadlock-store.md): After one rollback and a power cut, the store stopped for good although all nodes ran
- [late-check-ends-at-half-the-devices](late-check-ends-at-half-the-devices.md): Seven silent witnesses of fourteen hid a restored backup
- [late-elections-hide-forked-log](late-elections-hide-forked-log.md): A forked log whose elections came late stopped the store
- [late-low-record-erases-intact-voter](late-low-record-erases-intact-voter.md): A late record of a lower revision made an intact voter count as forked
- [late-waiter-confirms-lost-write](late-waiter-confirms-lost-write.md): A write of a lost history was confirmed if its wait began after the fork
- [marker-after-election-hides-fork](marker-after-election-hides-fork.md): A marker that was written just after an election hid a fork
- [mirror-reload-keeps-failing](mirror-reload-keeps-failing.md): A mirror's reload could keep losing its watch, so its replica broke streams or missed a deleted answer.
- [moved-data-fork-report-stays](moved-data-fork-report-stays.md): An empty store that ran for minutes left three intact disks stopped with a loss
- [new-voter-writes-epoch-zero](new-voter-writes-epoch-zero.md): A new voter discarded its fresh copy, and a recovery started again
- [no-acknowledgement-with-peer](no-acknowledgement-with-peer.md): With one voter and most devices down, no request is acknowledged, although a peer station could run it
- [non-voter-waits-for-silent-voter](non-voter-waits-for-silent-voter.md): A silent voter stopped the streams of a non-voter for 7 s
- [old-etcd-cannot-start-epoch](old-etcd-cannot-start-epoch.md): The package accepted releases of etcd on which a recovery never starts
- [outcome-and-tokens-vanish](outcome-and-tokens-vanish.md): A refused request ran again after a rollback, and a resume got a final 400
- [outdated-voter-ends-suspension](outdated-voter-ends-suspension.md): One voter that had missed a removal ended the removed coordinator's saved suspension
- [partial-address-change-stops-store](partial-address-change-stops-store.md): After two voters moved while the third was empty, the store never started
- [paused-coordinator-removes-member](paused-coordinator-removes-member.md): A coordinator that woke from a pause of 60 s had its healthy member removed
- [raised-marker-keeps-old-term](raised-marker-keeps-old-term.md): A marker that was raised from the log kept its old term
- [recovery-drops-completed-answer](recovery-drops-completed-answer.md): The recovery from two broken coordinators dropped the end of a delivered answer
- [recovery-reports-stopped-store-as-running](recovery-reports-stopped-store-as-running.md): A recovery with spares of version 0.2.0 reported a stopped store as running
- [removal-without-quorum](removal-without-quorum.md): With one voter down, two exits of another's etcd stopped the store for good
- [replaced-pair-blocks-station](replaced-pair-blocks-station.md): Replaced coordinators that booted first kept their successors from their addresses
- [reported-loss-ends-at-restart](reported-loss-ends-at-restart.md): A restart ended the stop for lost revisions
- [restart-forgets-divergence](restart-forgets-divergence.md): A restart let a member serve again whose mirror had differed from both others
- [restored-backup-serves-without-devices](restored-backup-serves-without-devices.md): Three restored voters serve their old content until a device answers
- [revoked-key-runs-after-store-outage](revoked-key-runs-after-store-outage.md): A revoked key started and cancelled requests at a coordinator whose store had stalled
- [same-term-fork-accepts-revoked-key](same-term-fork-accepts-revoked-key.md): A voter whose log had forked within one term served without an acknowledged write
- [saved-check-reports-false-loss](saved-check-reports-false-loss.md): A saved start without devices later became a false, permanent loss
- [second-rollback-selects-lost-history](second-rollback-selects-lost-history.md): A second rollback of one disk made a lost history win
- [skipped-term-misjudges-fork](skipped-term-misjudges-fork.md): A gap in a marker's list of terms hid a fork, or showed a false one
- [slow-learner-never-rejoins](slow-learner-never-rejoins.md): A voter whose copy of the store took over 60 s never rejoined
- [slow-name-lookup-stops-store](slow-name-lookup-stops-store.md): Slow lookups of a dead coordinator's name stopped the other two
- [stale-non-voter-blocks-recovery](stale-non-voter-blocks-recovery.md): A non-voter that had missed a move of the store blocked the update from a backup
- [stale-survivor-evicts-current-voters](stale-survivor-evicts-current-voters.md): The survivor of an interrupted recovery later evicted the two voters that had served without it
- [starting-learner-blocks-lagging-voter](starting-learner-blocks-lagging-voter.md): A starting learner kept a lagging voter from running
- [swapped-addresses-lose-redundancy](swapped-addresses-lose-redundancy.md): After two voters swapped addresses, the store did not start or had no spare voter
- [term-starts-miss-fork](term-starts-miss-fork.md): Two gaps in the list of term starts could hide a forked log
- [text-marker-ends-turn](text-marker-ends-turn.md): A user could end a turn by writing a marker that is not a token
- [truncated-log-stops-station](truncated-log-stops-station.md): A log that had lost its tail elected a leader without confirmed writes
- [two-damaged-voters](two-damaged-voters.md): With the logs of two voters damaged, the intact third waited for ever
- [two-lagging-voters-elect-each-other](two-lagging-voters-elect-each-other.md): Two lagging voters elected each other, and the store stayed down
- [two-replaced-coordinators-drop-streamed-tokens](two-replaced-coordinators-drop-streamed-tokens.md): A running survivor lost streamed tokens when the other two voters came back empty
- [read-only-devices-keep-clients-retrying](read-only-devices-keep-clients-retrying.md): With read-only devices, a restart of a coordinator counted as safe, and clients then retried without end
- [unverified-members-hide-fork](unverified-members-hide-fork.md): Two forked members that had never been verified waited for each other, even after a blank card
- [uncommitted-entry-reports-false-fork](uncommitted-entry-reports-false-fork.md): A record with the checksum of an uncommitted entry made an intact voter count as forked
- [unprotected-revocation-is-confirmed](unprotected-revocation-is-confirmed.md): `key revoke` confirmed a revocation that a rollback could lose
- [vanished-peer-state-crashes-coordinator](vanished-peer-state-crashes-coordinator.md): A peer's contact that timed out between two lines crashed the coordinator

## Drains and model changes had separate rules for each state

- [cancelled-model-change-refuses-requests](cancelled-model-change-refuses-requests.md): Cancelling a model change refused the requests that waited for it
- [command-ends-operator-drain](command-ends-operator-drain.md): `upgrade` and `station update` silently ended the operator's drain of a coordinator
- [drain-allows-two-coordinators](drain-allows-two-coordinators.md): `drain` called two paused coordinators safe to restart at once
- [drain-awaits-request-that-no-peer-takes](drain-awaits-request-that-no-peer-takes.md): Beside a peer of 0.2.0, `codedlm upgrade` waited until the structured requests were refused
- [drain-ignores-full-disk](drain-ignores-full-disk.md): `drain` called a restart safe after which the station refused every request
- [drain-ignores-slow-reader](drain-ignores-slow-reader.md): A coordinator's drain succeeded while a client still read a finished answer
- [drained-coordinator-counts-as-successor](drained-coordinator-counts-as-successor.md): A drain counted a drained coordinator of the former version as a successor
- [drained-station-starts-request](drained-station-starts-request.md): An answer started after `drain --station` had succeeded
- [failed-fetch-ends-drain](failed-fetch-ends-drain.md): The drain of a coordinator that is down succeeded if it could not ask for the answers that wait for it
- [failed-install-switches-later](failed-install-switches-later.md): A failed `model install` changed the model later by itself
- [former-model-stops-coordinator](former-model-stops-coordinator.md): A former model in `model_directory` stopped a replacement coordinator
- [held-request-ends-coordinator-drain](held-request-ends-coordinator-drain.md): In a partly upgraded station, a coordinator's drain succeeded while a client still streamed from it
- [idempotent-repeat-after-model-change](idempotent-repeat-after-model-change.md): A repeated `Idempotency-Key` got 400 after a model change
- [install-cannot-repair-damaged-model](install-cannot-repair-damaged-model.md): `model install` could not replace the damaged file of the running model
- [install-waits-on-drained-station](install-waits-on-drained-station.md): `model install` on a drained station waited until its timeout
- [missed-code-change-overwrites-shards](missed-code-change-overwrites-shards.md): A coordinator that had missed a change of k made restarted devices overwrite their shards
- [model-install-refuses-with-peer](model-install-refuses-with-peer.md): A peer station with the new model ended a model switch before any device had its shards
- [other-model-directory-stops-station](other-model-directory-stops-station.md): After a return to the first model, another model in `model_directory` stopped the station
- [peer-ends-model-switch-early](peer-ends-model-switch-early.md): A model switch ended without devices because a busy peer station had the new model
- [pending-install-starves-new-coordinator](pending-install-starves-new-coordinator.md): While an installation was pending, a new coordinator never got the station's model
- [reinstall-deleted-model](reinstall-deleted-model.md): The first model could not be installed again after `model_directory` was deleted
- [repeated-drain-is-not-renewed](repeated-drain-is-not-renewed.md): A repeated `drain` did not renew its 30 minutes
- [replaced-model-file-loses-answers](replaced-model-file-loses-answers.md): Installing a model that had overwritten `model_directory` lost all former answers
- [restore-without-model-accepts-revoked-key](restore-without-model-accepts-revoked-key.md): Restored coordinators without a model ignored their running devices
- [second-import-damages-model](second-import-damages-model.md): Two imports into one directory destroyed its model
- [stale-model-directory-overwrites-shards](stale-model-directory-overwrites-shards.md): A coordinator with a former model made every device overwrite its shards
- [swapped-coordinators-lose-former-answers](swapped-coordinators-lose-former-answers.md): Replacing the coordinators' disks one at a time lost the answers of a former model
- [update-leaves-coordinator-drained](update-leaves-coordinator-drained.md): A rolling `station update` left a coordinator drained, if its board's device had moved to a board of its own
- [update-waits-for-drain-without-store](update-waits-for-drain-without-store.md): `station update --all-at-once` waited for a drain that a station without its store cannot start
- [upload-restarts-from-zero](upload-restarts-from-zero.md): A restart of the receiving coordinator repeated the whole upload of a model
- [stalled-coordinator-restarts-with-clients](stalled-coordinator-restarts-with-clients.md): A rolling update restarted a briefly stalled coordinator while it had clients
- [returning-coordinator-deadlocks-model-undo](returning-coordinator-deadlocks-model-undo.md): A coordinator that returns while a model change is undone pauses the station (open)

## The operator's directory was a second source of truth

- [added-coordinator-shifts-first-boards](added-coordinator-shifts-first-boards.md): An update that added a coordinator forgot an undiscovered first board
- [approval-certifies-other-host](approval-certifies-other-host.md): `board approve --coordinator` certified a host that the station does not use
- [approval-from-backup-reverts-addresses](approval-from-backup-reverts-addresses.md): `board approve` from a backup restored former addresses
- [approval-shares-generation-with-replace](approval-shares-generation-with-replace.md): An approval did not revoke a certificate that `codedlm replace` had just issued for that slot
- [concurrent-key-changes-lose-key](concurrent-key-changes-lose-key.md): Two key changes in one directory lost the new key
- [directory-ahead-keeps-replaced-key](directory-ahead-keeps-replaced-key.md): `station update` refused a key that was later than the store's
- [drained-station-blocks-update](drained-station-blocks-update.md): A rolling `station update` failed on a drained station if a client waited
- [edit-removes-liar-tolerance](edit-removes-liar-tolerance.md): An edit of `station.toml` set f = 0 without a message
- [enroll-blocks-address-change](enroll-blocks-address-change.md): After `enroll`, an update of one coordinator's host was refused
- [enroll-disables-update-rollback](enroll-disables-update-rollback.md): After `codedlm enroll`, a failed `station update` rolled back to the same faulty configuration
- [enroll-from-backup-reverts-addresses](enroll-from-backup-reverts-addresses.md): `enroll` from a backup put a station's former addresses into the registry
- [enroll-refuses-current-directory](enroll-refuses-current-directory.md): `enroll` refused a current directory that lacked the files of coordinator 0
- [enroll-without-ca-file-writes-replaced-key](enroll-without-ca-file-writes-replaced-key.md): `enroll` wrote a replaced key if the backup lacked one CA file
- [enrolled-host-blocks-update](enrolled-host-blocks-update.md): `enroll` of the only coordinator's new host blocked each update
- [excluded-board-becomes-coordinator](excluded-board-becomes-coordinator.md): A board that one station had excluded became a coordinator of another
- [failed-rollback-forgets-moved-store](failed-rollback-forgets-moved-store.md): After a failed rollback of a `data_directory` change, `--all-at-once` returned the voters to their outdated stores
- [former-coordinator-keeps-secrets](former-coordinator-keeps-secrets.md): A replaced coordinator's board kept the secret weight keys and users' requests, also when it became a device
- [incremental-backup-revives-key](incremental-backup-revives-key.md): The record of an earlier update made `station update` reinstall a replaced key
- [interrupted-rollback-loses-edit](interrupted-rollback-loses-edit.md): A kill during a rollback lost the operator's edit of `station.toml`
- [key-change-ignores-api-key-file](key-change-ignores-api-key-file.md): With `api_key_file`, `station update --new-api-key` exited 0 and replaced nothing
- [leftover-update-restores-old-key](leftover-update-restores-old-key.md): The rollback of an unrelated update restored a key that an interrupted update had replaced long before
- [library-backup-replaces-newer-revision](library-backup-replaces-newer-revision.md): A change in a directory from a backup replaced a newer library
- [lost-data-restores-old-certificate](lost-data-restores-old-certificate.md): A coordinator that lost its data directory served its HTTPS certificate from before the last renewal
- [lost-first-board-blocks-updates](lost-first-board-blocks-updates.md): After the loss of the store, every update of a station with a manually installed device failed
- [manual-replacement-leaks-new-key](manual-replacement-leaks-new-key.md): `station update` gave the new key to a board that a manually installed coordinator had replaced
- [manual-station-cannot-replace-key](manual-station-cannot-replace-key.md): `station update --new-api-key` refused a station that has only manually installed hosts
- [missed-board-hides-outdated-backup](missed-board-hides-outdated-backup.md): A board that had missed all later updates hid that a backup was outdated
- [moved-data-directories-empty-store](moved-data-directories-empty-store.md): `station update --all-at-once` with another `data_directory` started the station with an empty store
- [moved-data-restores-old-certificate](moved-data-restores-old-certificate.md): Moving the coordinators' `data_directory` brought their expired HTTPS certificates back
- [one-stale-key-blocks-revocation](one-stale-key-blocks-revocation.md): One coordinator with a replaced administrator's key blocked every revocation
- [outdated-coordinator-suspends-added-one](outdated-coordinator-suspends-added-one.md): A coordinator that missed an update stopped the coordinator that the update added
- [outdated-record-rolls-back-later-update](outdated-record-rolls-back-later-update.md): The record of an earlier update made a rollback undo later updates
- [partial-enroll-blocks-undo](partial-enroll-blocks-undo.md): `enroll` refused to undo an edit that only one coordinator had
- [partial-move-blocks-recovery](partial-move-blocks-recovery.md): After a partial move of the store, the refusals of an update from a backup were circular
- [readded-coordinator-accepts-replaced-key](readded-coordinator-accepts-replaced-key.md): A coordinator that was removed and added again accepted a replaced administrator's key
- [recovery-from-backup-reverts-code](recovery-from-backup-reverts-code.md): The recovery of two coordinators from a backup gave the spares a former n, k and f
- [refused-replacement-changes-key](refused-replacement-changes-key.md): `replace --new-api-key` changed the key before it refused another n, k or f
- [relative-data-directory-erased](relative-data-directory-erased.md): `station update` deleted the data of every node whose `data_directory` was a relative path
- [removal-rollback-fails](removal-rollback-fails.md): The rollback of a coordinator's removal from a shared board failed with "there is no coordinator 3"
- [removed-coordinator-hides-shared-device](removed-coordinator-hides-shared-device.md): After the removal of a shared board's coordinator, `station update` silently skipped that board's device
- [removed-coordinator-keeps-old-key](removed-coordinator-keeps-old-key.md): A coordinator that `station update` had removed kept serving the store to a replaced key
- [removed-coordinator-stops-store](removed-coordinator-stops-store.md): Deleting the third coordinator from `station.toml` left the store dependent on a board that the station no longer listed
- [rename-skips-stopped-coordinator](rename-skips-stopped-coordinator.md): A rename succeeded although a stopped coordinator kept the removed name
- [renamed-station-refuses-repeated-update](renamed-station-refuses-repeated-update.md): An interrupted update of a renamed station could not be repeated
- [repeated-address-change-polls-new-hosts](repeated-address-change-polls-new-hosts.md): A repeated change of addresses waited at the new addresses, and was rolled back
- [repeated-update-loses-all-at-once](repeated-update-loses-all-at-once.md): A repeated update lost `--all-at-once` after an incomplete rollback
- [repeated-update-skips-rollback](repeated-update-skips-rollback.md): A repeated `station update --all-at-once` exited 0 while every device kept exiting
- [replace-from-backup-never-joins](replace-from-backup-never-joins.md): Coordinators that were replaced from a backup never joined
- [replace-installs-unapplied-code](replace-installs-unapplied-code.md): `replace --coordinator` gave the new coordinator an n, k or f that no update had applied
- [replace-issues-refused-coordinator](replace-issues-refused-coordinator.md): `codedlm replace --coordinator` issued a generation that the voters refuse
- [replaced-board-gets-update](replaced-board-gets-update.md): `station update` gave the new administrator's key to a replaced coordinator's board, and left the station drained
- [replacement-inherits-exclusion](replacement-inherits-exclusion.md): A new device was excluded for the wrong share of the device that it replaced
- [restored-authority-passes-key-check](restored-authority-passes-key-check.md): A restored `authority/` makes a replaced key valid again
- [restored-data-overwrites-renewal](restored-data-overwrites-renewal.md): A restored data directory brought back an older HTTPS renewal, which then overwrote the newer one in the store
- [resumed-setup-ignores-named-boards](resumed-setup-ignores-named-boards.md): A repeated `station setup` ignored the boards that it named, and gave the secrets to another
- [returned-coordinator-keeps-old-key](returned-coordinator-keeps-old-key.md): A coordinator that was off during a key change kept the former key, and no repeat of the command ended that
- [reverted-move-restores-stale-stores](reverted-move-restores-stale-stores.md): `station update --all-at-once` after an interrupted move of `data_directory` started three outdated stores
- [rollback-reaches-no-board](rollback-reaches-no-board.md): `station update` reported a rollback that had reached no board, and deleted the only copy of the new key
- [rollback-restores-moved-stores](rollback-restores-moved-stores.md): A rollback started all voters with the store from before a move
- [setup-omits-shared-device](setup-omits-shared-device.md): `station setup` succeeded without the device of a shared board that had lost power between its two installations
- [setup-waits-for-reimaged-board](setup-waits-for-reimaged-board.md): A repeated `station setup` never finished after a planned board had got a new image
- [shared-board-gets-two-installations](shared-board-gets-two-installations.md): `codedlm upgrade` ran two installations at once on a board with a coordinator and a device
- [spare-gets-replaced-key](spare-gets-replaced-key.md): A spare got the replaced administrator's key from an outdated coordinator
- [stale-directory-restores-api-key](stale-directory-restores-api-key.md): `station update` from a restored backup made a replaced administrator's key valid again
- [stale-replacement-erases-store](stale-replacement-erases-store.md): An approval that was not in the store made current coordinators erase their stores
- [stale-update-record-skips-checks](stale-update-record-skips-checks.md): `station update` from a backup with an interrupted update skipped the comparison with the station
- [storeless-approval-restores-api-key](storeless-approval-restores-api-key.md): `board approve --coordinator` from a backup made a replaced administrator's key valid again
- [storeless-approval-revokes-device](storeless-approval-revokes-device.md): The approval of a coordinator without a store revoked a working device and did not say so
- [storeless-update-forgets-missed-board](storeless-update-forgets-missed-board.md): An update that began without the store forgot a running board that it had not discovered
- [undiscovered-coordinator-hides-enrolled-change](undiscovered-coordinator-hides-enrolled-change.md): After `enroll`, an update that discovered no coordinator's board said that the change did not concern them
- [update-forgets-key-of-recovery](update-forgets-key-of-recovery.md): `station update` forgot the key of a coordinator that had missed a recovery's `--new-api-key`
- [update-from-backup-restores-former-store](update-from-backup-restores-former-store.md): `station update --new-api-key --all-at-once` from a backup returned the coordinators to their former stores
- [update-record-passes-key-check](update-record-passes-key-check.md): A backup that was copied over the directory passed the key check, and a spare got the replaced key
- [update-record-restores-replaced-key](update-record-restores-replaced-key.md): `station update` made a replaced key valid again after a backup was copied over the directory
- [update-without-boards-claims-success](update-without-boards-claims-success.md): An update that discovered no board said that all other boards were updated

## Prompts and imports differed from their sources

- [added-tokens-beside-tokenizer-json-ignored](added-tokens-beside-tokenizer-json-ignored.md): The import ignored added tokens that `tokenizer.json` lacked, so turn markers became plain text
- [added-tokens-file-ignored](added-tokens-file-ignored.md): The import ignored `added_tokens.json`, so a chat's turn markers became plain text
- [api-continuation-repeats-replacement-character](api-continuation-repeats-replacement-character.md): A continuation through the API repeated the U+FFFD of a truncated character
- [call-data-in-other-member-dropped](call-data-in-other-member-dropped.md): A call's arguments, a result's text or its id were dropped if they had another name
- [chat-request-aborts-coordinator](chat-request-aborts-coordinator.md): One chat request of 250 bytes ended the coordinator that parsed it
- [continued-reasoning-follows-empty-block](continued-reasoning-follows-empty-block.md): Continue put an empty, closed block of reasoning before the reasoning that was cut off
- [continued-reasoning-is-closed](continued-reasoning-is-closed.md): A reasoning that ended in a truncated character was closed instead of continued
- [empty-continuation-exposes-reasoning](empty-continuation-exposes-reasoning.md): The continuation of an empty message returned its reasoning as content
- [end-token-text-in-answer](end-token-text-in-answer.md): The end token's name was appended to every answer of some models
- [incomplete-character-beside-stop-string](incomplete-character-beside-stop-string.md): An incomplete character escaped a stop string, and put a stop string into the log probabilities
- [message-text-outside-content-dropped](message-text-outside-content-dropped.md): A message whose text was not in `content` reached the model empty
- [object-arguments-altered-in-prompt](object-arguments-altered-in-prompt.md): Arguments that a client sent as an object were sorted and rounded in the prompt
- [pytorch-weights-ignored](pytorch-weights-ignored.md): An import ignored a `pytorch_model.bin` that held another model
- [stop-string-missed-in-leading-whitespace](stop-string-missed-in-leading-whitespace.md): A stop string that began in an answer's leading whitespace was missed
- [surrogate-rounds-schema-numbers](surrogate-rounds-schema-numbers.md): A cut emoji in a prompt rounded the numbers of the schema
- [synonym-of-data-member-dropped](synonym-of-data-member-dropped.md): Text, arguments or an image under a synonym of a refused name were dropped
- [template-case-differs-from-python](template-case-differs-from-python.md): A template's `lower` and `capitalize` differed from Python for some Greek, Georgian and Croatian text
- [template-dotted-attribute-is-empty](template-dotted-attribute-is-empty.md): Some template constructs silently gave other text than Jinja2
- [template-generator-read-twice](template-generator-read-twice.md): A template could read the result of `select` or `map` twice
- [text-before-think-tag-dropped](text-before-think-tag-dropped.md): Text before `</think>` in a message, and a boolean result, did not reach the model
- [tool-result-assigned-to-other-call](tool-result-assigned-to-other-call.md): A tool result stood in the prompt where another call's result belonged
- [unicode-tables-change-tokens](unicode-tables-change-tokens.md): A build with newer Unicode tables gave other tokens and masks
- [document-readers-change-values](document-readers-change-values.md): The readers of DOCX and PDF files changed values

## Clients, the proxy and the pages

- [admin-proxy-forgets-peers](admin-proxy-forgets-peers.md): A coordinator that restarted without its store erased the proxy's peers
- [ask-alters-question](ask-alters-question.md): `ask` changed a question that starts and ends with a bracket
- [ask-ignores-write-error](ask-ignores-write-error.md): `ask` reported a cut output as complete
- [ask-interrupt-leaves-request-running](ask-interrupt-leaves-request-running.md): Ctrl-C before the acknowledgement left the request of `ask` running
- [ask-submits-after-interrupt](ask-submits-after-interrupt.md): After Ctrl-C, `ask` submitted again a question that had only got 429
- [ask-truncates-question-at-read-error](ask-truncates-question-at-read-error.md): `ask` sent half of a question after a read error
- [ask-url-does-not-retry](ask-url-does-not-retry.md): `ask` with one URL gave up at once while that coordinator restarted
- [calculation-notes-freeze-page](calculation-notes-freeze-page.md): A long unit froze the chat page, and two correct equations got a note
- [chat-breaks-after-refusal](chat-breaks-after-refusal.md): One refusal broke an Open WebUI chat for good
- [chat-storage-full](chat-storage-full.md): A full browser storage blocked the sign-in, and a reload discarded unsaved turns
- [chat-table-shifts-columns](chat-table-shifts-columns.md): A number in a table stood under the wrong header
- [continue-breaks-character](continue-breaks-character.md): Continue corrupted a character that the token limit had cut
- [continue-splits-number](continue-splits-number.md): A continued message lost its last space in the prompt, so the client showed a split number
- [cut-row-shifts-table-columns](cut-row-shifts-table-columns.md): A short table row was shifted if only some rows had a leading pipe
- [dark-peer-with-other-model-listed](dark-peer-with-other-model-listed.md): A peer with another model was listed for clients while it was unreachable.
- [delegating-station-keeps-stale-streams](delegating-station-keeps-stale-streams.md): A station that answers through a peer keeps the streams of a stale replica
- [empty-option-takes-question-word](empty-option-takes-question-word.md): `ask --system=` took the question's first word as its value
- [environment-overrides-directory](environment-overrides-directory.md): A variable sent a command to another station than its `--directory`
- [home-404-ends-stream-of-peer](home-404-ends-stream-of-peer.md): The home station's 404 ended a stream that a peer had acknowledged
- [http10-stream-ends-cleanly](http10-stream-ends-cleanly.md): A broken stream looked complete over HTTP/1.0
- [key-output-error-ignored](key-output-error-ignored.md): The key commands succeeded although no key was written
- [library-upload-waits-for-dead-coordinator](library-upload-waits-for-dead-coordinator.md): `library add` waited for a revision that only a dead coordinator had
- [markdown-drops-operator-after-unit](markdown-drops-operator-after-unit.md): The chat page removed a multiplication sign after a unit
- [markdown-drops-signs](markdown-drops-signs.md): The chat page removed signs and operators
- [mixed-pipes-shift-table-columns](mixed-pipes-shift-table-columns.md): A row whose outer pipes differed from the table's was shifted
- [node-id-reinterpreted](node-id-reinterpreted.md): `--device 010` named device 8, and an empty id named device 0
- [paused-home-fails-batch-lines](paused-home-fails-batch-lines.md): A paused station with a busy peer failed a batch's lines for good
- [proxy-descriptor-crash](proxy-descriptor-crash.md): The proxy aborted when it ran out of descriptors
- [proxy-joins-two-answers](proxy-joins-two-answers.md): A repeated POST through the proxy could continue another station's answer
- [proxy-memory-without-key](proxy-memory-without-key.md): Requests without a valid key made the proxy allocate gigabytes
- [proxy-probes-reload-trust-store](proxy-probes-reload-trust-store.md): Over HTTPS, the proxy's own probes cancelled healthy calls
- [proxy-retries-without-end](proxy-retries-without-end.md): The proxy and `ask` never gave up after a power strip failed
- [proxy-retry-time-includes-service](proxy-retry-time-includes-service.md): The proxy counted a call's time in service as retry time
- [proxy-skips-retry-for-token-counts](proxy-skips-retry-for-token-counts.md): The proxy did not retry token counts and the list of models
- [proxy-stays-at-peer](proxy-stays-at-peer.md): The proxy kept sending questions to a peer after its own station had returned.
- [proxy-stuck-on-expired-certificate](proxy-stuck-on-expired-certificate.md): One expired certificate stopped the proxy and the commands
- [proxy-thread-exception-ends-process](proxy-thread-exception-ends-process.md): The proxy exited when a call could not get a thread or memory
- [proxy-trace-crash](proxy-trace-crash.md): One TRACE request ended the proxy
- [proxy-trailing-slash-loses-failover](proxy-trailing-slash-loses-failover.md): A final slash in the path turned off the proxy's failover
- [proxy-upload-times-out](proxy-upload-times-out.md): An upload that took over 5 s never passed the proxy
- [proxy-waits-on-dead-connection](proxy-waits-on-dead-connection.md): The proxy waited for ever on a connection that had died silently
- [renewal-fails-during-election](renewal-fails-during-election.md): `cooperative renew` failed when a coordinator lacked the store for a moment
- [replay-rounds-seed](replay-rounds-seed.md): The manual's replay command gave other tokens for a large seed
- [restarted-peer-refuses-continuation](restarted-peer-refuses-continuation.md): A restarted peer refuses a valid continuation
- [retry-timeout-ignored](retry-timeout-ignored.md): The proxy and `ask` retried for ever when each 503 was slow
- [revoked-key-freezes-peer-list](revoked-key-freezes-peer-list.md): A client whose key was revoked kept its list of peers for ever.
- [stale-tab-overwrites-answer](stale-tab-overwrites-answer.md): A frozen tab overwrote a finished answer with its first characters
- [stop-during-outage-sends-no-cancel](stop-during-outage-sends-no-cancel.md): Stop during an outage never cancelled the request
- [streamed-response-lacks-format](streamed-response-lacks-format.md): LangChain could not parse a streamed Response
- [submission-applies-last-event-id](submission-applies-last-event-id.md): A new submission applied `Last-Event-ID` to its new answer
- [waiting-responses-stream-has-no-events](waiting-responses-stream-has-no-events.md): A waiting Responses or Messages stream got only comments
- [webui-tools-override-setting](webui-tools-override-setting.md): The station switched Open WebUI's built-in tools back on
- [calculation-note-beside-right-result](calculation-note-beside-right-result.md): The chat page put a note beside right calculations
- [flex-message-omits-tier](flex-message-omits-tier.md): A flex answer of `/v1/messages` did not name its tier
- [kept-prompts-hide-continued-tokens](kept-prompts-hide-continued-tokens.md): Tokens of a peer with `keep_prompts_local` were never compared with another copy
- [one-coordinator-down-sends-prompt-to-peer](one-coordinator-down-sends-prompt-to-peer.md): With one `--url` whose coordinator was down, a client sent its prompt to a peer station
- [peer-without-library-drops-passages](peer-without-library-drops-passages.md): `ask` took a peer without a library for a search without results
- [proxy-cancels-former-copy](proxy-cancels-former-copy.md): The proxy cancelled a peer's copy of a request whose stream had returned home
- [deleted-file-breaks-paging](deleted-file-breaks-paging.md): A deleted file broke the paging of its list, and a repeated deletion
- [home-copy-ends-continued-stream](home-copy-ends-continued-stream.md): The home station's shorter copy ended a stream that a peer had continued
- [restarted-coordinator-lists-no-peers](restarted-coordinator-lists-no-peers.md): A restarted or replaced coordinator listed no peers
- [short-table-row-fills-first-columns](short-table-row-fills-first-columns.md): A table's row with too few cells filled the first columns
- [page-drops-question-of-cut-reasoning](page-drops-question-of-cut-reasoning.md): The chat page dropped a question whose answer was cut off in its reasoning
- [page-audit-pinned-to-one-coordinator](page-audit-pinned-to-one-coordinator.md): The page asked only one coordinator of a peer for its audit
- [page-misses-audit-of-quarantined-peer](page-misses-audit-of-quarantined-peer.md): The page cannot ask a peer in quarantine for its audit
- [webui-photo-breaks-chat](webui-photo-breaks-chat.md): One photo in Open WebUI failed every later question of its chat
- [webui-omits-attachment](webui-omits-attachment.md): Without an embedding model, Open WebUI sent a question without its attachment
- [audit-of-other-copy-passes](audit-of-other-copy-passes.md): The page and the proxy reported the audit of another station's copy

## Memory damage and evidence

- [batch-output-precedes-audit](batch-output-precedes-audit.md): A batch's output file kept answers that then failed their audit
- [size-limit-deletes-pending-audit](size-limit-deletes-pending-audit.md): A size limit could delete a request before its audit
- [verify-accepts-shortened-question](verify-accepts-shortened-question.md): `codedlm verify` accepted an export whose question was shortened
- [verify-accepts-reordered-turns](verify-accepts-reordered-turns.md): `codedlm verify` accepted an export whose turns were removed or reordered
- [activation-bit-flip-changes-tokens](activation-bit-flip-changes-tokens.md): One flipped bit in a waiting pass changed the answer, and the wrong block stayed in the cache
- [damaged-evidence-is-downloaded](damaged-evidence-is-downloaded.md): A damaged evidence file was downloaded although two intact copies existed
- [evidence-list-hides-exclusions](evidence-list-hides-exclusions.md): `evidence list` said that nobody was excluded while a liar was
- [evidence-on-one-disk](evidence-on-one-disk.md): An exclusion outlived its only evidence file
- [excluded-share-counts-on-probation](excluded-share-counts-on-probation.md): An excluded device's earlier share counted while others were on probation
- [restarted-job-reads-damaged-prompt](restarted-job-reads-damaged-prompt.md): A job that restarted after an outage read its prompt from unverified memory
- [share-bit-flip-excludes-honest-device](share-bit-flip-excludes-honest-device.md): One flipped bit in a received share got an honest device excluded
- [stalls-hide-memory-damage](stalls-hide-memory-damage.md): A lack of CPU time hid a coordinator's memory damage, and failed three tests
- [evidence-omits-large-layers](evidence-omits-large-layers.md): Evidence omitted the blocks of a layer above 32 MiB
- [restripped-library-stops-coordinators](restripped-library-stops-coordinators.md): A library that was stripped again stopped every coordinator

## Compilers

- [clang-flatten-truncates-vectors](clang-flatten-truncates-vectors.md): Clang's fuzzing build computed wrong attention weights with AVX2 and AVX-512

## Scheduling, memory and the cache

- [actions-of-one-second-misordered](actions-of-one-second-misordered.md): Automatic actions of the same second were listed in the wrong order
- [broken-link-fills-devices](broken-link-fills-devices.md): A broken link between two coordinators made them reserve more memory than the devices have
- [closed-connection-moves-live-owner](closed-connection-moves-live-owner.md): The assigner's own broken link moves a live owner's answers
- [commit-budget-delays-last-token](commit-budget-delays-last-token.md): An exhausted commit budget delayed an answer's last token by seconds.
- [disk-wait-hides-broken-link](disk-wait-hides-broken-link.md): A wait for disks hides the broken link of a new owner
- [fast-answer-outruns-standby](fast-answer-outruns-standby.md): A fast answer replaces its standby's open block before commits count as delayed
- [full-cache-pauses-healthy-station](full-cache-pauses-healthy-station.md): A station without any fault paused once its cache was full
- [headers-fill-body-quota](headers-fill-body-quota.md): Uploads that had sent only headers used up the quota of bodies
- [hold-time-leaves-one-owner](hold-time-leaves-one-owner.md): A long hold time leaves a single owner
- [hosted-batch-blocks-local-user](hosted-batch-blocks-local-user.md): Another station's batch kept a station's own user waiting for memory
- [idle-owner-hides-pause](idle-owner-hides-pause.md): An idle owner hid the station's pause
- [impaired-coordinator-hosts-jobs](impaired-coordinator-hosts-jobs.md): An impaired coordinator lost its own requests, and then took those of other stations
- [interrupted-key-change-locks-out](interrupted-key-change-locks-out.md): An interrupted `station update --new-api-key` could not be repeated, and discarded a key that a coordinator used
- [isolated-background-request-blocks-questions](isolated-background-request-blocks-questions.md): An isolated background request blocks isolated questions
- [large-body-memory](large-body-memory.md): One request of 2 MB raised a coordinator's memory by up to 333 MB
- [large-requests-exceed-memory-plan](large-requests-exceed-memory-plan.md): One user's large requests took every coordinator far beyond its memory plan.
- [late-answers-starve-prompts](late-answers-starve-prompts.md): Late answers paused all prompts until they were refused
- [link-reset-cancels-connected-client](link-reset-cancels-connected-client.md): A connection reset right after a pause cancelled the call of a connected client.
- [long-pass-is-refused](long-pass-is-refused.md): A prompt was refused although its rounds kept finishing, because one pass took longer than the timeout.
- [lower-k-acknowledges-long-request](lower-k-acknowledges-long-request.md): At a lower k, the station acknowledged requests that its cache could not hold, and then refused them.
- [move-past-standby-recomputes](move-past-standby-recomputes.md): A move past the standby recomputes the open block
- [move-precedes-standby-state](move-precedes-standby-state.md): An answer returned to a slow port before its state had arrived
- [moves-cancel-cache-round-timeout](moves-cancel-cache-round-timeout.md): A request whose cache needed a withholding device moved between owners, and could be refused within the fault budget.
- [partitioned-owner-pins-devices](partitioned-owner-pins-devices.md): An owner that was cut off from the other coordinators kept its blocks pinned, and the others paused and refused requests.
- [past-lag-refuses-clients](past-lag-refuses-clients.md): A past lag of the replica refuses clients
- [paused-coordinator-fills-devices](paused-coordinator-fills-devices.md): With one coordinator paused, the finished requests in its cache kept the others from storing blocks
- [paused-coordinator-holds-device-cache](paused-coordinator-holds-device-cache.md): The blocks of a paused coordinator filled the devices, and the others refused admitted requests
- [paused-leader-blocks-audits](paused-leader-blocks-audits.md): A paused leader kept a follower from the store, and a required audit timed out
- [paused-request-stops-balancing](paused-request-stops-balancing.md): A paused background request or a recomputation stops the balancer
- [peer-holds-job](peer-holds-job.md): A peer station with full memory accepted jobs, and computed nothing for them
- [peer-identifies-user](peer-identifies-user.md): A peer station could tell which user had sent a delegated prompt
- [power-cuts-reset-recomputation-limit](power-cuts-reset-recomputation-limit.md): Repeated power cuts kept a request running that never passed its furthest position.
- [quarantine-hides-pause](quarantine-hides-pause.md): A quarantine hides the station's pause
- [queue-limit-ignores-memory](queue-limit-ignores-memory.md): The queue grew far beyond `max_queued_requests` when memory limited the running requests.
- [ready-peer-hides-paused-owner](ready-peer-hides-paused-owner.md): A coordinator without devices reported `ready` because a peer station was ready, and got requests that it could not run
- [recomputations-hide-pause](recomputations-hide-pause.md): Repeated recomputations hide the station's pause
- [repair-waits-for-withheld-share](repair-waits-for-withheld-share.md): A repair waits for a withheld share until its request is refused
- [residency-wait-never-ends](residency-wait-never-ends.md): A prompt waited forever for blocks that evicted each other
- [returning-devices-start-reencoding](returning-devices-start-reencoding.md): Devices that returned one by one after a long outage started a re-encoding.
- [slow-devices-delay-token](slow-devices-delay-token.md): Two slow devices and a liar delayed one token beyond the simulator's limit
- [slow-devices-prolong-demotion](slow-devices-prolong-demotion.md): Devices that are slow for all coordinators prolong a demotion
- [slow-link-shard-download-collapses](slow-link-shard-download-collapses.md): Over a slow link, a device discarded nearly all shard fragments that it received
- [slow-sample-excludes-peer](slow-sample-excludes-peer.md): A peer station that was slow for a moment got no job for an hour
- [stalled-requests-refuse-queue](stalled-requests-refuse-queue.md): Two stalled requests got the whole queue refused
- [standby-cannot-run-request](standby-cannot-run-request.md): A request gets a standby that cannot run it
- [starved-bulk-tasks-exceed-memory](starved-bulk-tasks-exceed-memory.md): A saturated owner exceeded its memory
- [storeless-coordinator-hides-pause](storeless-coordinator-hides-pause.md): A coordinator without the store hides the pause of queued requests
- [takeover-waits-for-prompts](takeover-waits-for-prompts.md): An answer that moved without its open block waited for two passes of prompts
- [tie-blocks-reencoding](tie-blocks-reencoding.md): A coordinator without the store blocked a re-encoding
- [liar-discards-restored-blocks](liar-discards-restored-blocks.md): One liar among the first devices to load their shares discarded the whole disk cache of a session
- [restarting-device-starves-repair](restarting-device-starves-repair.md): A device that kept restarting starved the repair of another
- [slow-round-never-ends](slow-round-never-ends.md): A round that needed over 10 s never ended
- [large-job-drops-peer](large-job-drops-peer.md): One large job on a slow link made the host return all of its station's jobs
- [late-watch-closes-streams](late-watch-closes-streams.md): A late watch closes the streams of a healthy store member
- [obsolete-shards-are-read-whole](obsolete-shards-are-read-whole.md): A device read all its obsolete shards before a re-encoding
- [own-shares-demote-owner](own-shares-demote-owner.md): An owner's own cache shares demoted it on a slow link
- [paused-station-leaves-job-at-busy-peer](paused-station-leaves-job-at-busy-peer.md): A paused station never moved a job between peers
- [recomputations-are-not-balanced](recomputations-are-not-balanced.md): Recomputations are not balanced (open)
- [device-reboots-demote-coordinators](device-reboots-demote-coordinators.md): Rebooting devices demote healthy coordinators
- [partition-counts-as-relapse](partition-counts-as-relapse.md): One partition triples the hold time
- [long-gaps-on-overloaded-host](long-gaps-on-overloaded-host.md): Token gaps above 5 s beside a flapping link or a paused store member (open)
- [partition-triples-hold-time](partition-triples-hold-time.md): One partition can still triple the hold time (open)
- [short-outages-refuse-required-audit](short-outages-refuse-required-audit.md): Separate short outages added up to the refusal of a required audit
- [idle-block-is-recomputed-within-budget](idle-block-is-recomputed-within-budget.md): An unrepaired idle block is recomputed within the fault budget (open)
- [rows-lost-between-heartbeats-delay-pause](rows-lost-between-heartbeats-delay-pause.md): Rows that are lost between two heartbeats delay the station's pause report (open)

## Authority was checked once, against a stale copy

- [accept-loss-hangs-after-key-change](accept-loss-hangs-after-key-change.md): `store accept-loss` hung if the loss included a key change
- [failed-spec-copy-keeps-replaced-key](failed-spec-copy-keeps-replaced-key.md): A coordinator whose card was full during a key change kept the replaced key in its copy
- [footer-gets-key](footer-gets-key.md): A note or signature below a member list got a key
- [install-node-keeps-former-station-files](install-node-keeps-former-station-files.md): `codedlm-install-node` kept a former station's files
- [lagging-replica-commits-replaced-key](lagging-replica-commits-replaced-key.md): A lagging coordinator committed a write of the replaced administrator's key
- [open-call-reaches-removed-peer](open-call-reaches-removed-peer.md): The proxy sent open calls to a peer whose removal it had learned
- [page-sends-new-key-to-removed-station](page-sends-new-key-to-removed-station.md): The chat page sent a member's new key to a removed station
- [replaced-key-accepts-loss](replaced-key-accepts-loss.md): A replaced administrator's key could accept a loss
- [reused-name-lists-removed-station](reused-name-lists-removed-station.md): A station referred its clients to a removed station whose name was reused
- [rollback-revives-key-file](rollback-revives-key-file.md): A rollback made the key of `api_key_file` valid again
- [sign-out-keeps-receipts](sign-out-keeps-receipts.md): Signing out left every question and answer in the browser
- [storeless-coordinator-serves-revoked-key](storeless-coordinator-serves-revoked-key.md): A coordinator without the store served finished answers to revoked keys
- [tampered-device-rolls-back-updates](tampered-device-rolls-back-updates.md): One tampered device could roll back every update
- [unwritten-key-stays-valid](unwritten-key-stays-valid.md): `key create` onto a full disk left a valid key that nobody had
- [replaced-key-commits-submission](replaced-key-commits-submission.md): A write of the replaced administrator's key was stored after the key change
- [revoked-name-spares-idle-batch](revoked-name-spares-idle-batch.md): A revocation by name did not cancel an idle batch
- [accept-loss-on-old-cards-revives-key](accept-loss-on-old-cards-revives-key.md): `store accept-loss` on cards of 0.5.0 admitted a replaced administrator's key, and said nothing

## Members of requests and checkpoints were ignored

- [adapter-end-token-overridden](adapter-end-token-overridden.md): A base model's leftover file overrode an adapter's end token
- [adapter-merged-into-any-base](adapter-merged-into-any-base.md): An adapter was merged into another base, or twice
- [adapter-with-new-tokens-refused](adapter-with-new-tokens-refused.md): An adapter with added tokens and `modules_to_save` was refused
- [added-token-id-overwrites-vocabulary](added-token-id-overwrites-vocabulary.md): Added tokens overwrote ordinary ones
- [added-token-text-corrupted](added-token-text-corrupted.md): Added tokens with Latin letters were corrupted
- [batch-result-spans-lines](batch-result-spans-lines.md): A batch of Messages wrote an output file that was not JSONL
- [config-decoding-settings-ignored](config-decoding-settings-ignored.md): Decoding settings in `config.json` were ignored
- [continued-think-reasoning-becomes-content](continued-think-reasoning-becomes-content.md): The chat page's continuation turned a draft into the answer
- [foreign-call-delivered-as-content](foreign-call-delivered-as-content.md): A call in another family's form was delivered as content
- [inaccurate-weights-only-warn](inaccurate-weights-only-warn.md): An inaccurate 4-bit or 5-bit import only warned
- [ministral-call-delivered-as-content](ministral-call-delivered-as-content.md): Ministral 3's own call format was delivered as content
- [mistral3-with-mistral-text-refused](mistral3-with-mistral-text-refused.md): A `mistral3` checkpoint with a `mistral` text model was refused
- [nested-end-token-ignored](nested-end-token-ignored.md): The end tokens in `text_config` were ignored
- [non-strict-call-breaks-schema](non-strict-call-breaks-schema.md): A call that broke its function's schema was delivered
- [normalized-added-token-shifts-ids](normalized-added-token-shifts-ids.md): Normalized added tokens gave other ids
- [normalized-end-token-becomes-text](normalized-end-token-becomes-text.md): A template's end token became text
- [outline-drops-descriptions](outline-drops-descriptions.md): Descriptions and rules of a schema never reached the model
- [pytorch-copy-compared-by-samples](pytorch-copy-compared-by-samples.md): A `.bin` file was compared on 4 KiB of each matrix
- [quoted-tag-ends-reasoning](quoted-tag-ends-reasoning.md): Ordinary tokens that spelled `</think>` ended the reasoning
- [reasoning-returns-as-user-turn](reasoning-returns-as-user-turn.md): The model's reasoning returned to it as the user's words
- [responses-drops-message-members](responses-drops-message-members.md): Members of a message were dropped without an error
- [rope-scaling-discards-theta](rope-scaling-discards-theta.md): `rope_scaling` replaced `rope_theta` with 10,000
- [split-pattern-dialect-changes-ids](split-pattern-dialect-changes-ids.md): Split patterns were read as PCRE2
- [template-output-differs-from-jinja](template-output-differs-from-jinja.md): Some template constructs silently differed from Jinja2
- [template-token-variable-empty](template-token-variable-empty.md): A template's `eot_token` rendered as nothing
- [think-block-is-content](think-block-is-content.md): Ministral's `[THINK]` block was content
- [thousands-separator-shortens-option](thousands-separator-shortens-option.md): A point as the thousands separator divided an option by 1,000
- [tied-head-only-checkpoint-refused](tied-head-only-checkpoint-refused.md): A tied matrix that was stored as `lm_head.weight` was refused
- [tool-runner-gets-400](tool-runner-gets-400.md): The Anthropic SDK's tool runner could not make its first call
- [unknown-settings-ignored](unknown-settings-ignored.md): An import ignored the keys that it did not know
- [unset-clock-dates-prompt](unset-clock-dates-prompt.md): A template told the model that the year was 1970
- [attn-factor-refused](attn-factor-refused.md): DeepSeek-R1-0528-Qwen3-8B was refused for its `attn_factor`
- [misspelled-keyword-not-validated](misspelled-keyword-not-validated.md): A misspelled schema keyword was not validated
- [metaspace-first-piece-differs](metaspace-first-piece-differs.md): `Metaspace` with the scheme `first` gave other ids after some steps

## An answer that awaited its audit was in no list

- [audit-backlog-refuses-other-user](audit-backlog-refuses-other-user.md): One user's required audits got another user's question refused
- [audit-waits-for-quarantined-auditor](audit-waits-for-quarantined-auditor.md): An audit stayed pending after its last missing auditor was put in quarantine
- [cancelled-batch-keeps-running](cancelled-batch-keeps-running.md): A cancelled batch's requests kept running
- [idle-audit-restarts-without-resident-cache](idle-audit-restarts-without-resident-cache.md): Without a resident cache, each request restarted an idle-time audit
- [model-change-refuses-required-audit](model-change-refuses-required-audit.md): A model change refused the answers that required an audit
- [replay-logits-exceed-memory](replay-logits-exceed-memory.md): The logits of an audit were outside the memory plan
- [replay-reserves-max-tokens](replay-reserves-max-tokens.md): Required audits were refused or delayed for the size of `max_tokens`
- [revocation-spares-withheld-answer](revocation-spares-withheld-answer.md): A revoked key received an answer that was waiting for its audit
- [station-drain-ignores-withheld-answers](station-drain-ignores-withheld-answers.md): A station's drain did not wait for required audits
- [withheld-tokens-hide-outage](withheld-tokens-hide-outage.md): With required audits, a partial outage gave no token and no pause

## One request or one disk had no bound

- [batch-list-stalls-coordinator](batch-list-stalls-coordinator.md): One list of batches stalled the control loop
- [blocks-evict-each-other](blocks-evict-each-other.md): Blocks of one session evicted each other in a circle
- [data-directory-outside-sandbox](data-directory-outside-sandbox.md): An update moved the devices' data to a directory that their unit cannot write
- [full-card-hangs-update](full-card-hangs-update.md): One device with a full card made `station update` run forever
- [late-checks-have-no-bound](late-checks-have-no-bound.md): Checks of late shares had no memory bound
- [library-fills-store-disks](library-fills-store-disks.md): One `library add` filled all coordinators' disks for good
- [padded-upload-blocks-writes](padded-upload-blocks-writes.md): One upload blocked all writes of a coordinator for two minutes
- [read-only-card-stops-board](read-only-card-stops-board.md): A board with a read-only card never started its device again
- [system-prompt-job-blocks-owner](system-prompt-job-blocks-owner.md): The system prompt's job blocked a question and all background work
- [tokenize-pieces-exhausts-memory](tokenize-pieces-exhausts-memory.md): One call of /tokenize took 800 MB
- [upgraded-batch-blocks-all-batches](upgraded-batch-blocks-all-batches.md): A batch that 0.5.0 had accepted stopped all batches after an upgrade
- [upload-churn-refuses-everyone](upload-churn-refuses-everyone.md): One user's uploads and deletions filled the store
- [read-only-voter-blocks-healthy-voter](read-only-voter-blocks-healthy-voter.md): A voter with a read-only card kept a healthy one out of the store
- [read-only-voter-leaves-cluster](read-only-voter-leaves-cluster.md): A voter with a read-only card had its intact member removed
- [read-only-card-stops-unit](read-only-card-stops-unit.md): On Debian 12, the package's units did not start on a read-only card
- [duplicates-use-write-budget](duplicates-use-write-budget.md): Duplicates use the disk cache's write budget (open)

## Changes were confirmed before they were durable

- [batch-mixes-models](batch-mixes-models.md): One batch's output mixed two models
- [upgraded-batch-mixes-models](upgraded-batch-mixes-models.md): A batch that 0.5.0 had started mixed two models
- [blocked-tab-overwrites-turns](blocked-tab-overwrites-turns.md): A blocked window deleted the turns that another had saved
- [board-boot-erases-disk-cache](board-boot-erases-disk-cache.md): Every boot of a board deleted its own disk cache
- [full-disk-blocks-library-changes](full-disk-blocks-library-changes.md): One coordinator's full disk kept a corrected document from its station
- [index-bit-flip-hides-document](index-bit-flip-hides-document.md): One flipped bit in the search index hid a document
- [late-accept-loss-accepts-second-loss](late-accept-loss-accepts-second-loss.md): A late `store accept-loss` accepted a loss that the operator had not seen
- [moved-data-directories-lose-library](moved-data-directories-lose-library.md): A rolling change of `data_directory` did not wait for the library
- [other-files-fail-batch](other-files-fail-batch.md): Other users' files failed an acknowledged batch
- [proxy-counts-as-delivery](proxy-counts-as-delivery.md): An answer that only the proxy had received counted as read
- [removal-on-one-coordinator](removal-on-one-coordinator.md): A confirmed removal from the library was undone by the loss of one coordinator
- [removed-words-stay-on-disk](removed-words-stay-on-disk.md): `library remove` left the document's words in the index file
- [replaced-dose-served-after-add](replaced-dose-served-after-add.md): Two coordinators served a replaced dose after `library add` had succeeded
- [upgrade-deletes-unread-answer](upgrade-deletes-unread-answer.md): An answer from before an upgrade was deleted unread
- [conflicting-revision-serves-removed-dose](conflicting-revision-serves-removed-dose.md): A coordinator with a conflicting library revision served a document whose removal was confirmed
- [excluded-liars-confirm-restored-backup](excluded-liars-confirm-restored-backup.md): Excluded liars could confirm a restored backup
- [deleted-disk-cache-counts-as-saved](deleted-disk-cache-counts-as-saved.md): After `disk-cache/` was deleted, blocks in memory were never saved again
- [upgrade-discards-batch-results](upgrade-discards-batch-results.md): An upgrade replaced a batch's stored answers with errors
- [recovery-serves-replaced-dose](recovery-serves-replaced-dose.md): After a recovery, a station served a replaced library document
- [accept-loss-serves-former-index](accept-loss-serves-former-index.md): After `store accept-loss`, searches returned a replaced dose until the restored library was indexed

## Cache data and verdicts outlived a faulty coordinator

- [busy-station-never-audits](busy-station-never-audits.md): A station that was never idle never audited
- [correction-streams-wrong-answer](correction-streams-wrong-answer.md): The correction of a failed audit streamed a wrong answer
- [default-audit-streams-wrong-tokens](default-audit-streams-wrong-tokens.md): The default audit flags a wrong answer only after it was streamed
- [faulty-peer-fails-corrections](faulty-peer-fails-corrections.md): The corrections of a peer's wrong answer went back to that peer
- [late-audits-purge-repeatedly](late-audits-purge-repeatedly.md): Each late audit purged the correct coordinators again
- [late-delivery-hides-failed-audit](late-delivery-hides-failed-audit.md): Closing a keep-alive connection marked a failed audit as read
- [manual-replacement-blames-new-host](manual-replacement-blames-new-host.md): A manually replaced coordinator was blamed for its predecessor's answer
- [miscomputed-block-evidence-fails](miscomputed-block-evidence-fails.md): Evidence about a miscomputed block failed its offline check
- [owner-crash-skips-audit](owner-crash-skips-audit.md): An answer lost its audit because its owners had crashed
- [partial-frame-excludes-honest-device](partial-frame-excludes-honest-device.md): A bit flip in a partly received frame could exclude an honest device
- [quarantine-leaves-wrong-system-prompt](quarantine-leaves-wrong-system-prompt.md): A wrong system prompt from a quarantine survived the release
- [recomputed-continuation-passes-audit](recomputed-continuation-passes-audit.md): A continued answer passed its audit although the client had other tokens
- [repeated-continuation-passes-audit](repeated-continuation-passes-audit.md): A client resumed at a copy of its answer that had other tokens
- [replaced-board-blocks-blame-successor](replaced-board-blocks-blame-successor.md): A replaced coordinator's wrong blocks got its successor blamed
- [smaller-station-continuation-refused](smaller-station-continuation-refused.md): Only some coordinators accepted a continuation from a smaller station
- [starting-coordinator-trusts-quarantine](starting-coordinator-trusts-quarantine.md): A starting coordinator took cache data from one in quarantine
- [tokenizer-has-no-memory-check](tokenizer-has-no-memory-check.md): The tokenizer and the chat template had no memory check
- [verify-accepts-edited-export](verify-accepts-edited-export.md): `codedlm verify` accepted an export with an edited seed, length or error
- [faulty-peer-keeps-getting-jobs](faulty-peer-keeps-getting-jobs.md): A peer whose answers failed their audits kept getting jobs
- [repaired-peer-keeps-wrong-cache](repaired-peer-keeps-wrong-cache.md): A repaired peer answered wrongly from its faulty coordinator's cache
- [clients-referred-to-quarantined-peer](clients-referred-to-quarantined-peer.md): Clients still went to a peer in quarantine

## Document readers dropped what they did not know

- [docx-deleted-footnote-served](docx-deleted-footnote-served.md): A deleted DOCX footnote reached the model
- [docx-equation-loses-parentheses](docx-equation-loses-parentheses.md): A DOCX equation lost its parentheses
- [docx-form-fields-dropped](docx-form-fields-dropped.md): The choices of a DOCX form were dropped
- [docx-merged-and-nested-cells](docx-merged-and-nested-cells.md): Merged and nested DOCX cells lost or moved values
- [docx-paragraph-gains-minus](docx-paragraph-gains-minus.md): A DOCX paragraph gained a minus sign, and steps lost their numbers
- [docx-scripts-join-numbers](docx-scripts-join-numbers.md): Raised and lowered DOCX text joined its neighbors
- [docx-styles-change-values](docx-styles-change-values.md): Formats from a DOCX style were lost
- [docx-text-box-joins-number](docx-text-box-joins-number.md): A DOCX text box joined the number before its anchor
- [library-collapses-text-table](library-collapses-text-table.md): `library add` collapsed the spaces of a text table
- [library-csv-wrong-header](library-csv-wrong-header.md): Passages of a table had a wrong header, or none
- [library-numeric-header-replaced](library-numeric-header-replaced.md): A passage had the header of the previous table
- [library-passage-loses-strike-mark](library-passage-loses-strike-mark.md): A passage that started inside struck-out text had no mark
- [library-serves-cropped-text](library-serves-cropped-text.md): `library add` served text that was cropped from a page
- [library-sideways-table](library-sideways-table.md): `library add` lost the rows and exponents of sideways text
- [nutrient-letters-not-searched](nutrient-letters-not-searched.md): N, S and the D of 2,4-D were never searched
- [page-pdf-form-values](page-pdf-form-values.md): The chat page gave a form's export value, and dropped typed text
- [page-reads-hidden-layer](page-reads-hidden-layer.md): The chat page read a PDF layer that was switched off
- [pdf-adjacent-cells-merge](pdf-adjacent-cells-merge.md): Two neighboring cells of a PDF became one number
- [pdf-cell-of-several-lines](pdf-cell-of-several-lines.md): A PDF cell of several lines split its row
- [pdf-damaged-page-cut-silently](pdf-damaged-page-cut-silently.md): A damaged PDF page was cut short without a message
- [pdf-empty-cells-shift-unmarked](pdf-empty-cells-shift-unmarked.md): Values of a PDF table moved to other columns without a mark
- [pdf-font-text-dropped](pdf-font-text-dropped.md): Text in a font with a predefined CMap was dropped
- [pdf-footnote-number-joins-value](pdf-footnote-number-joins-value.md): A note's raised mark joined the value after it
- [pdf-layout-changes-meaning](pdf-layout-changes-meaning.md): Some layouts changed a document's meaning without a mark
- [pdf-next-page-gets-wrong-header](pdf-next-page-gets-wrong-header.md): A table's next page got headings that no longer applied
- [pdf-struck-out-text](pdf-struck-out-text.md): Struck-out text and pictures of a PDF had no mark
- [windows-1252-leaders-refused](windows-1252-leaders-refused.md): The chat page refused a Windows-1252 file with a row of ellipses
- [document-colors-dropped](document-colors-dropped.md): Colors that carry a meaning were dropped
- [docx-clipped-text-served](docx-clipped-text-served.md): Text that a DOCX row or text box cuts off arrived without a mark
- [docx-stored-member-unchecked](docx-stored-member-unchecked.md): A bit flip in an uncompressed DOCX file changed its text
- [document-red-row-dropped](document-red-row-dropped.md): A red first or last row of a table lost its color
- [docx-bold-color-dropped](docx-bold-color-dropped.md): A list item in bold red lost its color
- [docx-cell-lines-lose-pairing](docx-cell-lines-lose-pairing.md): A value beside the first of a DOCX cell's two lines applied to both
- [library-drops-title-with-unit](library-drops-title-with-unit.md): A table with three title lines lost its crop and its unit
- [library-keeps-color-codes](library-keeps-color-codes.md): The library kept the digits of a terminal's color codes
- [library-misses-plurals-and-elements](library-misses-plurals-and-elements.md): The search missed some Portuguese plurals, and the elements Al, Na and Se
- [library-passage-loses-group](library-passage-loses-group.md): Rows under an empty group cell lost their group in later passages
- [library-text-rows-become-header](library-text-rows-become-header.md): The first rows of a table of text labeled all later rows
- [pdf-centered-heading-misses-column](pdf-centered-heading-misses-column.md): A short heading over two columns reached only one
- [pdf-justified-prose-becomes-table](pdf-justified-prose-becomes-table.md): Justified prose in a narrow column became table rows
- [pdf-partial-borders-change-rows](pdf-partial-borders-change-rows.md): Tables with partial borders lost rows or columns
- [pdf-side-by-side-headings-misplaced](pdf-side-by-side-headings-misplaced.md): Short columns and tables side by side lost their headings
- [pdf-small-graphics-dropped](pdf-small-graphics-dropped.md): Dots, badges, dotted strikes and bitmap symbols lost their meaning
- [pdf-split-row-loses-header](pdf-split-row-loses-header.md): A row that a page break split left the next page without a header
- [pdf-tex-formula-changes-value](pdf-tex-formula-changes-value.md): A radical, a displayed fraction and a footnote after 10 changed their values
- [pdf-page-break-joins-two-rows](pdf-page-break-joins-two-rows.md): A page break joined two whole rows
- [pdf-neighbor-text-discards-grid](pdf-neighbor-text-discards-grid.md): Text near a table made the reader ignore its borders or its header
- [pdf-radical-changes-value](pdf-radical-changes-value.md): Roots, overlines and underlines changed a formula's value
- [documents-false-marks](documents-false-marks.md): Ordinary documents got marks, color labels and separators
- [documents-exemptions-hide-changes](documents-exemptions-hide-changes.md): Exemptions for ordinary layouts let changed values pass without a mark
- [library-text-row-changes-group](library-text-row-changes-group.md): A passage put a banned product under another crop
- [pdf-joined-tables-lose-context](pdf-joined-tables-lose-context.md): Two joined tables lost a header and changed a crop
- [pdf-date-marked-as-heading](pdf-date-marked-as-heading.md): A date above a table got a needless mark
- [pdf-row-beside-grid-loses-columns](pdf-row-beside-grid-loses-columns.md): A row without borders above or below a grid lost its columns
- [pdf-note-joins-other-table](pdf-note-joins-other-table.md): A note beside one table joined a row of another
- [pdf-fraction-or-overline-unmarked](pdf-fraction-or-overline-unmarked.md): Wide fractions, fractional exponents and overlines changed a formula
- [pdf-text-row-replaces-header](pdf-text-row-replaces-header.md): A page's first row without numbers replaced a plain header
- [pdf-caption-joins-heading](pdf-caption-joins-heading.md): A caption became a part of one heading
- [library-group-rows-do-not-fit](library-group-rows-do-not-fit.md): Long rows of ended groups pushed the current crop out of a passage
- [library-row-loses-subheading](library-row-loses-subheading.md): Later passages repeated a dose without its subheading
- [library-long-row-labeled-by-other-row](library-long-row-labeled-by-other-row.md): A long row got the cells of another row as labels
- [pdf-invoice-and-signature-false-warning](pdf-invoice-and-signature-false-warning.md): An invoice's totals and a signature line got needless marks
- [pdf-table-titles-leave-their-tables](pdf-table-titles-leave-their-tables.md): Titles with a tab left their bordered tables
- [pdf-fraction-of-roots-loses-bar](pdf-fraction-of-roots-loses-bar.md): A fraction of two roots arrived as a product
- [pdf-underlined-heading-becomes-fraction](pdf-underlined-heading-becomes-fraction.md): An underlined heading above its unit became a fraction
- [pdf-mathml-radicand-struck-out](pdf-mathml-radicand-struck-out.md): A letter under a MathML root arrives as struck out (open)
- [library-long-row-loses-headings](library-long-row-loses-headings.md): A long row lost its headings
- [library-title-displaces-header](library-title-displaces-header.md): A title of two cells displaced a table's header
- [library-banned-rows-change-crop](library-banned-rows-change-crop.md): Rows without numbers gave a dose another crop
- [library-second-table-gets-first-header](library-second-table-gets-first-header.md): A second table was served under the first table's header

## The plan differed from the boards

- [drain-allows-restart-without-witnesses](drain-allows-restart-without-witnesses.md): `drain` allowed a restart after which no request was acknowledged
- [limits-ignore-reported-memory](limits-ignore-reported-memory.md): Two limits use the configured memory instead of the boards'
- [lost-cache-file-discards-later-blocks](lost-cache-file-discards-later-blocks.md): One lost metadata file discards the later blocks
- [quarantined-coordinator-counts-as-answering](quarantined-coordinator-counts-as-answering.md): A coordinator in quarantine counted as one that can answer
- [queued-fetch-replies-discard-cache](queued-fetch-replies-discard-cache.md): Congested devices make an owner recompute its cache
- [read-only-coordinator-gets-no-spare](read-only-coordinator-gets-no-spare.md): No spare replaced a coordinator with a read-only card
- [refusals-precede-recovery](refusals-precede-recovery.md): Requests are refused while the station is about to recover by itself
- [restart-refunds-write-budget](restart-refunds-write-budget.md): A restart refunded the writes of evicted cache files
- [scores-reply-exceeds-frame-limit](scores-reply-exceeds-frame-limit.md): An honest reply of scores exceeded the frame limit
- [shard-writes-block-witness](shard-writes-block-witness.md): Witness records waited behind all shard writes
- [small-boards-prevent-reencoding](small-boards-prevent-reencoding.md): Boards too small for their shards prevented a re-encoding
- [code-without-cache-room](code-without-cache-room.md): A lower k could leave the devices no room for the cache
- [first-memory-report-refuses-request](first-memory-report-refuses-request.md): A small board's first report refused an acknowledged request
- [shared-small-board-overcommits-memory](shared-small-board-overcommits-memory.md): Two nodes on a small board planned more memory than it has
- [probation-blocks-store-confirmation](probation-blocks-store-confirmation.md): Devices on probation kept users out after a power cut
- [store-stall-switches-all-engines](store-stall-switches-all-engines.md): A short loss of the store during a re-encoding stops every working engine
- [unloadable-engine-prolongs-reencoding](unloadable-engine-prolongs-reencoding.md): A coordinator that cannot load its engine keeps a re-encoding open
- [key-derivation-stops-heartbeats](key-derivation-stops-heartbeats.md): A coordinator sends no heartbeat while it derives lost weight keys (open)
- [lower-k-fails-batch-lines](lower-k-fails-batch-lines.md): A batch line failed while a lower k shortened the request limit
- [stalled-device-gets-no-spare](stalled-device-gets-no-spare.md): A device that never loaded its shards got no spare

## Background work held what a question needed

- [batch-refuses-own-questions](batch-refuses-own-questions.md): A running batch got all questions of its user refused
- [broken-link-keeps-flex-running](broken-link-keeps-flex-running.md): Background requests did not pause across a broken link
- [continued-flex-runs-in-foreground](continued-flex-runs-in-foreground.md): A flex request ran in the foreground after a continuation
- [hosted-batch-refuses-question](hosted-batch-refuses-question.md): Batch lines at a peer got a paused station's question refused
- [hosted-batch-stops-audits](hosted-batch-stops-audits.md): One station's batch stopped its peer's audits
- [interrupted-upload-blocks-retry](interrupted-upload-blocks-retry.md): An interrupted upload made its own retry fail with 429
- [large-results-stall-batch](large-results-stall-batch.md): A batch with large responses stopped for a day
- [paused-background-blocks-questions](paused-background-blocks-questions.md): The blocks of a paused background request got questions refused
- [repeated-batch-creation-gives-404](repeated-batch-creation-gives-404.md): A repeated batch creation got 404 once its input was deleted
- [short-question-starves-at-paused-station](short-question-starves-at-paused-station.md): Later requests overtook a short question at a paused station
- [overdue-audits-slow-answers](overdue-audits-slow-answers.md): After ten busy minutes, overdue audits take four fifths of the throughput
- [paused-session-paces-answers](paused-session-paces-answers.md): A peer's paused background session paces the answers
- [returned-background-job-delays-questions](returned-background-job-delays-questions.md): A peer that returned background jobs got no questions for up to 10 minutes
- [unread-flex-keeps-its-owner](unread-flex-keeps-its-owner.md): An unread flex request does not yield to a background request that is read

## Commands reported the wrong result, or waited for the wrong thing

- [clock-reset-hides-latest-action](clock-reset-hides-latest-action.md): After a boot in 1970, the newest automatic action was listed as the oldest
- [former-reencoding-overrides-update](former-reencoding-overrides-update.md): An old re-encoding overrode a later change of k
- [lagging-clock-blocks-recovery](lagging-clock-blocks-recovery.md): A lagging clock made a second recovery from two broken coordinators fail
- [long-answer-rolls-back-update](long-answer-rolls-back-update.md): An answer that outlasts the timeout rolls back a valid update
- [drain-ignores-audit-progress](drain-ignores-audit-progress.md): A drain failed without progress while a required audit advanced
- [model-undo-hangs-in-drained-station](model-undo-hangs-in-drained-station.md): In a drained station, a model change cannot be undone while a request waits
- [old-card-keeps-former-address](old-card-keeps-former-address.md): A voter's card from before its address change was never repaired
- [resume-leaves-coordinator-drained](resume-leaves-coordinator-drained.md): `resume` was silent about a coordinator that stayed drained
- [returning-coordinator-keeps-address](returning-coordinator-keeps-address.md): A replaced coordinator's board keeps a static address
- [root-expiry-unreported](root-expiry-unreported.md): `cooperative renew` and the health ignored the expiry of the root
- [storeless-update-has-no-rollout](storeless-update-has-no-rollout.md): An update without the store reaches the store without its rollout
- [stuck-node-fails-model-installation](stuck-node-fails-model-installation.md): `model install` waits for a node that cannot take the model
- [unheard-board-prevents-rollback](unheard-board-prevents-rollback.md): A coordinator that hears no device's board prevents a rollback
- [health-omits-unconfirmed-store](health-omits-unconfirmed-store.md): Health does not report an unconfirmed store
- [accept-loss-fails-at-late-voter](accept-loss-fails-at-late-voter.md): `store accept-loss` failed although all voters ran
- [accept-loss-waits-for-bad-card](accept-loss-waits-for-bad-card.md): With one bad card, `store accept-loss` waited 5 minutes and withheld its advice about keys
- [brief-store-outage-skips-update-checks](brief-store-outage-skips-update-checks.md): A short outage of the store made an update skip its checks and its drain
- [cooperative-commands-exhaust-descriptors](cooperative-commands-exhaust-descriptors.md): A large cooperative's commands ran out of file descriptors
- [drain-leaves-one-auditor](drain-leaves-one-auditor.md): A drain left one auditor in a station that requires audits
- [enroll-writes-revoked-generation](enroll-writes-revoked-generation.md): `enroll` in a backup wrote a revoked generation
- [failed-installation-blocks-upgrade](failed-installation-blocks-upgrade.md): One board that could not install the package stopped the upgrade of all later ones
- [failing-coordinator-rolls-back-updates](failing-coordinator-rolls-back-updates.md): A coordinator that was already exiting rolled back every update
- [late-dhcp-lease-reverts-trial](late-dhcp-lease-reverts-trial.md): A slow DHCP lease after a power cut rolled back a valid update
- [model-install-blames-devices](model-install-blames-devices.md): After a model change, one coordinator without the store made every device `rebuilding`
- [quarantine-blocks-up](quarantine-blocks-up.md): `codedlm up` never reports a station with a quarantine as ready
- [renewal-ahead-of-clock](renewal-ahead-of-clock.md): A renewal from a clock that is ahead installs certificates that are not yet valid
- [repeated-update-omits-manual-device](repeated-update-omits-manual-device.md): A repeated update succeeds although a manually installed device lacks the change
- [rollback-returns-to-former-subnet](rollback-returns-to-former-subnet.md): The rollback of a move without the store cut the station off
- [rollback-names-healthy-board](rollback-names-healthy-board.md): A rolling update that a dead coordinator stopped named only a healthy one
- [approval-accepts-unwritable-board](approval-accepts-unwritable-board.md): `board approve` succeeded for a board that could not store its files
- [local-coordinators-share-enrollment-port](local-coordinators-share-enrollment-port.md): `codedlm up` failed on port 7400 in a cooperative that permits loopback
- [stopped-agent-blocks-spare](stopped-agent-blocks-spare.md): A stopped agent leaves the coordinator's address on its board, so the spare never starts (open)
- [own-certificate-locks-out-commands](own-certificate-locks-out-commands.md): `station update` rolls out an HTTPS certificate that locks out the operator's commands
- [stalled-coordinator-restarts-without-margin](stalled-coordinator-restarts-without-margin.md): A rollout restarted a briefly stalled coordinator while another voter was down
- [library-conflict-leaves-health-ok](library-conflict-leaves-health-ok.md): A library conflict stopped every search while health was `ok`
- [model-install-hides-missing-confirmation](model-install-hides-missing-confirmation.md): `model install` reports socket timeouts while the store cannot confirm a write (open)
- [status-suspects-version-without-store](status-suspects-version-without-store.md): Without the store, `status` advises checking the version of each device (open)

## Tests that were wrong

- [board-tests-wait-for-cpu-time](board-tests-wait-for-cpu-time.md): Tests of boards timed out on a loaded machine, because they waited for starved coordinators to be `ready`
- [certificate-test-misses-restart](certificate-test-misses-restart.md): A test of certificates asked for the status before a restarted station generated
- [interrupted-update-test-misses-key-change](interrupted-update-test-misses-key-change.md): A test of an interrupted `station update` waited for a file that exists for 40 ms, and so sometimes never interrupted the command
- [progress-test-misses-prompt](progress-test-misses-prompt.md): A test waited for the progress of a prompt that had already ended
- [tests-tolerate-demotions](tests-tolerate-demotions.md): Cluster tests tolerated false demotions
- [adoption-test-assumed-placement](adoption-test-assumed-placement.md): The test of an adopted job assumed its placement
- [boot-test-counted-empty-file](boot-test-counted-empty-file.md): The test of a boot counted an unwritten file as saved
- [board-tests-restart-before-nodes-end](board-tests-restart-before-nodes-end.md): Tests of boards continued before a killed board's nodes had ended
- [page-tests-depend-on-fonts](page-tests-depend-on-fonts.md): The tests of printed pages needed a font that no script installed
- [recovery-test-loses-a-write](recovery-test-loses-a-write.md): The test of the library after a recovery failed once in eight runs
