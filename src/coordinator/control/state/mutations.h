#pragma once

#include <string>

#include "coordinator/control/state/maintenance_control.h"
#include "coordinator/control/state/records.h"
#include "coordinator/control/state/registry_entry.h"
#include "coordinator/control/state/spec_update.h"
#include "coordinator/control/state/write_queue.h"

namespace codedlm::coordinator {

inline constexpr const char* kRevocationReason = "its API key was revoked";

// Each function returns a mutation without a deadline or a callback.

// Fails with kConflict unless `request`, which StationState::FindSubmission(submission_id) has
// returned, has the body of `submission`.
Status CheckRepeatedBody(const RequestRecord& request, const std::string& submission_id,
                         const RequestSpec& submission);
// Sets RequestSpec::expected_answer if MakeSubmission cannot store all continued tokens.
void SetExpectedAnswer(RequestSpec& spec);
// Succeeds once StationState::FindSubmission(submission_id) has the body digest of `request`.
// `submission_id` is the digest of the idempotency key, or without one the id of `request`.
Mutation MakeSubmission(const RequestRecord& request, const std::string& submission_id);
// Ends a request that has its last token and is withheld. `outcome` is kCancelled or kRefused.
void PlanWithheldOutcome(const RequestEntry& entry, RequestState outcome, const std::string& reason,
                         store::Transaction& transaction);
// Succeeds once the request is no longer active.
Mutation MakeCancellation(const std::string& id, const std::string& reason);
// Succeeds once the request, if it is finished, no longer awaits its delivery. Without
// `covers_failed_audit`, a request that has failed its audit stays undelivered.
Mutation MakeDelivery(const std::string& id, bool covers_failed_audit);
// Succeeds once the device has an exclusion, with any coordinator's evidence.
Mutation MakeExclusion(const ExclusionRecord& exclusion);
// Succeeds once the slot belongs to the device with this certificate, or to a later one.
Mutation MakeReplacement(uint32_t slot, uint32_t certificate_generation);
// Succeeds once these records exist. One transaction has them all, and a device's new generation.
// `checked_admissions` are the stored records against which the caller has checked `admissions`.
// An approval fails with kConflict if any other stored record has its key_fingerprint.
Mutation MakeAdmissions(const std::vector<AdmissionRecord>& admissions,
                        const std::vector<AdmissionRecord>& checked_admissions);
Mutation MakeNodeUpdate(const NodeKey& node, NodeRecordUpdate update);
// `derive_digest` maps a creation time to the digest of the new key. Succeeds without a write if it
// yields the active key of `user`, and fails with kConflict if `user` has another active key.
Mutation MakeApiKeyAddition(const std::string& user, int64_t unix_seconds,
                            std::function<Digest(int64_t)> derive_digest);
Mutation MakeApiKeyRevocation(const std::string& user);
// Succeeds once the entry of this name has at least this serial.
Mutation MakeRegistryUpdate(const RegistryEntry& entry);

Status MakeUnknownRequestError(const std::string& id);
Mutation MakeMaintenanceUpdate(MaintenanceControl::RecordUpdate update);
// For CommitCommand, because it is not idempotent.
Mutation MakeModelInstallation(const Digest& digest);
Mutation MakeSpecUpdate(SpecUpdate update);

}  // namespace codedlm::coordinator
