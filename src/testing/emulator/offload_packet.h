#pragma once

#include <optional>

#include "base/bytes.h"

namespace codedlm::testing {

// struct virtio_net_hdr, whose Linux header does not compile as C++.
struct OffloadHeader {
  static constexpr uint8_t kTcpV4 = 1;
  static constexpr uint8_t kUdp = 5;

  uint8_t flags = 0;
  uint8_t segmentation_type = 0;
  uint16_t header_bytes = 0;
  uint16_t segment_bytes = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

// An OffloadHeader and an Ethernet packet. With TCP or UDP segmentation offload over IPv4, the
// packet stands for several frames on the wire.
class OffloadPacket {
 public:
  // Returns nullopt if `bytes` is shorter than its headers.
  static std::optional<OffloadPacket> Parse(ByteView bytes);

  ByteView GetBytes() const { return *bytes_; }
  uint64_t GetDestinationAddress() const;
  uint64_t GetSourceAddress() const;
  size_t GetFrameCount() const { return frame_count_; }
  // Includes each frame's headers, preamble, check sequence and inter-frame gap.
  size_t GetWireBytes() const;
  // Returns the packet of frames [first_index, end_index). Its transport checksum stays offloaded.
  OffloadPacket SliceFrames(size_t first_index, size_t end_index) const;

 private:
  SharedBytes bytes_;
  size_t frame_count_ = 1;
  size_t transport_offset_ = 0;
  size_t payload_offset_ = sizeof(OffloadHeader);
};

}  // namespace codedlm::testing
