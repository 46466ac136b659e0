#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "api/json_response.h"
#include "coordinator/control/state/records.h"
#include "coordinator/models/model_catalog.h"

// The signed record of an audited answer. docs/guide/audit.md describes its members.

namespace codedlm::api {

inline constexpr std::string_view kReceiptPurpose = "receipt";
inline constexpr int kReceiptVersion = 1;

struct ReceiptSignature {
  coordinator::AuditSigner signer;
  std::string signature;
};

struct Receipt {
  coordinator::RequestRecord request;  // With the members that ComputeReceiptDigest covers.
  std::vector<ReceiptSignature> signatures;
  std::string authority;  // The station's coordinator CA, as PEM.
};

// Returns why `request` has no receipt, if it has none.
std::optional<ApiError> FindReceiptError(const coordinator::RequestRecord& request);
Receipt MakeReceipt(const coordinator::RequestRecord& request,
                    const std::vector<coordinator::AuditSigner>& signers, std::string authority);
// `receipt` has a signature, and passes CheckReceiptRequest.
Json FormatReceipt(const coordinator::ServedModel& model, const Receipt& receipt);

// Reads the signed members of untrusted JSON.
Result<Receipt> ParseReceipt(const Json& object);
// Returns the signers' ids. Fails unless all signatures are valid, and by two or more coordinators
// of `receipt.authority`.
Result<std::vector<uint32_t>> VerifyReceiptSignatures(const Receipt& receipt);
// Fails unless `model` has the request's digest, and can compute it.
Status CheckReceiptRequest(const coordinator::ServedModel& model,
                           const coordinator::RequestRecord& request);
// Fails unless every member of `object`, from which `receipt` was parsed, is what the signed ones
// give. `receipt` passes CheckReceiptRequest.
Status CheckDerivedMembers(const coordinator::ServedModel& model, const Receipt& receipt,
                           const Json& object);

}  // namespace codedlm::api
