#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace codedlm::client {

// The data of the last event of a complete answer.
inline constexpr std::string_view kDoneEventData = "[DONE]";

struct StreamEvent {
  bool is_comment = false;
  std::string id;        // The stream's last id; empty for a comment.
  std::string data;      // Or the comment's text.
  std::string type;      // The field "event", if there is one.
  bool is_last = false;  // Set by FailoverCall.
  bool operator==(const StreamEvent&) const = default;
};

// Parses server-sent events whose lines end in LF or CRLF.
class EventStreamParser {
 public:
  // One event can release a whole answer that was held back, with its log probabilities.
  static constexpr size_t kMaxEventBytes = 64 << 20;

  // Returns the events and comments that `bytes` completes.
  Result<std::vector<StreamEvent>> ParseBytes(std::string_view bytes);

 private:
  void ParseLine(std::string_view line, std::vector<StreamEvent>& events);

  std::string line_;
  std::string id_;
  std::string type_;
  std::string data_;  // Each line is followed by LF.
};

}  // namespace codedlm::client
