#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "sampling/inference_parameters.h"
#include "sampling/sampled_token.h"

// The messages between a coordinator's auditor and its engine. A *replay* computes a request's
// known tokens again, and samples at every position of its answer. See docs/design/audit.md.

namespace codedlm::coordinator {

// What a request's prompt and parameters were derived from.
struct RequestSource {
  std::string body;
  int64_t unix_seconds = 0;     // For a chat template that writes the date.
  Digest settings_digest{};     // Of the release and the configuration keys that the parser reads.
  uint32_t coordinator_id = 0;  // It has parsed the body.
};

// A body's prompt and parameters. The prompt is empty if the body is invalid.
struct TokenizedRequest {
  bool operator==(const TokenizedRequest&) const = default;

  std::vector<TokenId> prompt;
  sampling::InferenceParameters parameters;
};

struct ReplayProgress {
  // The samples for the answer's tokens from `first_index` on. They replace any earlier ones.
  uint32_t first_index = 0;
  std::vector<sampling::SampledToken> samples;
  // Nullopt if the job has no source, or this coordinator has other settings than the source.
  std::optional<TokenizedRequest> tokenized;
  bool is_impossible = false;  // The replay exceeds the memory, or its prompt is invalid.
};

struct ReplayJob {
  std::string request_id;
  TokenizedRequest request;
  std::string api_options;                      // As in RequestSpec.
  std::shared_ptr<const RequestSource> source;  // May be null.
  std::string user;                             // Users share the passes and the memory.
  bool is_required = false;  // A client waits for it, so it also runs beside answers.
  // Called on the engine's thread, first with `tokenized` alone.
  std::function<void(ReplayProgress)> on_progress;
};

// Its members apply in their order.
struct ReplayUpdate {
  std::vector<std::string> stopped_ids;
  std::vector<ReplayJob> started_jobs;
  // By request id: further tokens of the answer. Each one gets the sample of its successor.
  std::map<std::string, std::vector<TokenId>> appended_tokens;
  // Also set while an audit has waited too long for idle time. Otherwise only required replays run.
  bool is_station_idle = false;
  // With `is_station_idle`: an overdue replay runs although the station has answers.
  bool is_beside_answers = false;
};

}  // namespace codedlm::coordinator
