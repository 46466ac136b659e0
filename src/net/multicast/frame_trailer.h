#pragma once

#include <cstring>
#include <optional>
#include <string>

#include "base/transport.h"

namespace codedlm::net {

// Ends the header of each frame on the connection between a MulticastSender and its receiver.
struct FrameTrailer {
  // From the sender: a data frame's index among all data frames of this connection, multicast or
  // not. From the receiver: the number of data frames that it has delivered.
  uint64_t sequence = 0;
  bool is_control = false;  // Whether the header is a MulticastControl.
};

inline Frame AppendTrailer(Frame frame, FrameTrailer trailer) {
  const uint64_t word = trailer.sequence << 1 | (trailer.is_control ? 1 : 0);
  frame.header += ViewText(ViewBytes(std::span(&word, 1)));
  return frame;
}

// Returns the header of a control frame that has no effect on either end.
inline std::string MakePaddingHeader() { return AppendTrailer({}, {.is_control = true}).header; }

// Returns nullopt if the header is too short.
inline std::optional<FrameTrailer> RemoveTrailer(Frame& frame) {
  uint64_t word = 0;
  if (frame.header.size() < sizeof(word)) return std::nullopt;
  const size_t offset = frame.header.size() - sizeof(word);
  std::memcpy(&word, frame.header.data() + offset, sizeof(word));
  frame.header.resize(offset);
  return FrameTrailer{word >> 1, (word & 1) != 0};
}

}  // namespace codedlm::net
