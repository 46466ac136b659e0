#pragma once

#include <string>
#include <string_view>

#include "coordinator/control/state/records.h"

// The keys of audits, which store_schema.h lists, and what clients see of an audited request.

namespace codedlm::coordinator {

inline constexpr const char* kAuditLedgerKey = "audit_ledger";

std::string MakeSourceKey(std::string_view id);
std::string MakeAuditKey(std::string_view id);

store::Transaction::Put EncodeSource(std::string_view id, const RequestSource& source);
store::Transaction::Put EncodeAudit(std::string_view id, const AuditRecord& audit);
store::Transaction::Put EncodeAuditLedger(const AuditLedger& ledger);
std::string SerializeAudit(const AuditRecord& audit);  // Without the envelope.

// These fail as the functions of store_schema.h do.
Result<RequestSource> DecodeSource(const store::KeyChange& change);
Result<AuditRecord> DecodeAudit(const store::KeyChange& change);
Result<AuditLedger> DecodeAuditLedger(const store::KeyChange& change);

// Sets `released` to the part of `request` that clients may get, if its audit is required. The
// result's answer never shrinks, and does not change once it has an outcome.
void UpdateReleasedRecord(const RequestRecord& request, RequestRecord& released);

// Returns what an auditor signs: the request, its complete answer, and where and when it was asked.
Digest ComputeReceiptDigest(const RequestRecord& request, std::string_view station_name);

}  // namespace codedlm::coordinator
