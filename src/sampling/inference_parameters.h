#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "answer/stop_options.h"
#include "base/status.h"
#include "sampling/sampling_parameters.h"
#include "text/reasoning_start.h"

namespace codedlm::sampling {

// Everything except the model and the prompt that determines an answer. The request parser, the
// request log, peer stations, the engine and the reference all hold this one type.
struct InferenceParameters {
  static constexpr uint32_t kMaxTopLogprobCount = 20;
  // Releases 0.2.0, 0.3.0 and 0.4.0 apply token masks of the versions 1, 2 and 3. This one stands
  // for no masks.
  static constexpr uint32_t kMaskVersion = 4;

  // Whether version 0.4.0 or earlier accepted the request with a grammar. This program delivers
  // such an answer, but cannot generate a token of it.
  bool IsMasked() const { return !grammar.empty(); }
  // Whether the answer is validated at its end.
  bool IsValidated() const { return !answer_format.empty(); }
  answer::StopOptions GetStopOptions() const {
    return {stop_token_ids, stop_strings, spells_special_tokens, reasoning_start,
            searches_leading_whitespace};
  }
  // The size of each token's TokenLogprobs.
  size_t GetLogprobCount() const { return top_logprob_count ? *top_logprob_count + 1 : 0; }

  uint32_t max_token_count = 0;  // Of the answer; at least 1.
  // The model's end tokens unless ignore_eos is set, and the request's own stop tokens.
  std::vector<TokenId> stop_token_ids;
  std::vector<std::string> stop_strings;  // Each is non-empty, valid UTF-8.
  SamplingParameters sampling;
  // Whether stop strings are searched in a text that has the names of special tokens.
  bool spells_special_tokens = false;
  // Stop strings do not apply to the reasoning. kNone if there are no stop strings.
  text::ReasoningStart reasoning_start = text::ReasoningStart::kNone;
  // See DecodingOptions. Set only if it can matter, because release 0.3.0 declines such a job.
  bool searches_leading_whitespace = false;
  // If set, each token has its log-probability and those of this many most probable tokens.
  std::optional<uint32_t> top_logprob_count;
  std::string answer_format;             // A result of answer::EncodeAnswerFormat, or empty.
  std::string grammar;                   // See IsMasked. It is opaque to this program.
  uint32_t mask_version = kMaskVersion;  // Differs only with a grammar.

  bool operator==(const InferenceParameters&) const = default;
};

// Returns the serialized proto::InferenceParameters.
std::string EncodeInferenceParameters(const InferenceParameters& parameters);

// Fails if `bytes` has a parameter that this version does not know. The caller must then decline
// the job, because its answer would differ.
Result<InferenceParameters> DecodeInferenceParameters(std::string_view bytes);

}  // namespace codedlm::sampling
