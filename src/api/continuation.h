#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/json.h"
#include "coordinator/control/state/records.h"
#include "station/certificates.h"

// A continuation is a request and the start of its answer, signed by a coordinator that has
// committed both. A client carries it to another station, and cannot change a token of it.

namespace codedlm::api {

// A stream whose request has this header carries its continuation in comments.
inline constexpr const char* kContinuationHeader = "x-continuation";

struct ContinuationSigner {
  std::string station_name;
  station::CertifiedKey key;  // The coordinator's own.
};

// Produces the updates of one stream's continuation. The first has the member "ticket". In each
// later one, "token_ids" extends the former value, and the other members replace theirs.
class ContinuationWriter {
 public:
  explicit ContinuationWriter(std::shared_ptr<const ContinuationSigner> signer)
      : signer_(std::move(signer)) {}

  // Returns nullopt if the earlier updates cover `request`. Its answer must be a whole revision's.
  std::optional<Json> TakeUpdate(const coordinator::RequestRecord& request);
  // Merges the result of TakeUpdate into `unsent_update`.
  void AddUpdate(const coordinator::RequestRecord& request, std::optional<Json>& unsent_update);

 private:
  std::shared_ptr<const ContinuationSigner> signer_;
  std::optional<Digest> ticket_digest_;
  size_t token_count_ = 0;
};

// What a client has sent. Nothing in it is authentic before VerifyContinuation.
struct Continuation {
  std::string station_name;
  std::string certificate;
  std::string signature;
  Digest signed_digest{};
  // Has continued_answer and prompt_model_digest, and neither a user nor a body digest.
  coordinator::RequestSpec spec;
};

// Returns the body digest of each request that `user` submits as a continuation.
Digest ComputeContinuationDigest(const std::string& user);

// Parses the JSON object that results from a stream's updates.
Result<Continuation> ParseContinuation(std::string_view body);

// Succeeds if a coordinator that `coordinator_ca`, as PEM, has certified signed `continuation`.
Status VerifyContinuation(const Continuation& continuation, std::string_view coordinator_ca);

}  // namespace codedlm::api
