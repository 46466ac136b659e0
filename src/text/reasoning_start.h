#pragma once

#include <cstdint>

namespace codedlm::text {

// Where the reasoning of an answer can start. The values are stored.
enum class ReasoningStart : uint8_t {
  kNone = 0,
  kInAnswer = 1,  // The answer may open with kReasoningStartTag.
  kInPrompt = 2,  // The prompt has opened the reasoning.
};

}  // namespace codedlm::text
