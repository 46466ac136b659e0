#pragma once

#include <deque>
#include <vector>

#include "net/multicast/multicast_message.h"

namespace codedlm::net {

// Forward error correction for a message's datagrams. Each group of up to kParityGroupSize has a
// parity datagram, the XOR of their zero-padded bodies, which recovers any one of them. Its index
// is kParityFlag plus that of the group's last datagram. It precedes that datagram, because only
// the last datagram of a segmented send may be short.

inline constexpr uint32_t kParityGroupSize = 8;
inline constexpr uint16_t kParityFlag = 0x8000;

inline bool IsParity(const DatagramHeader& header) { return (header.index & kParityFlag) != 0; }
inline uint32_t GetDataIndex(const DatagramHeader& header) { return header.index & ~kParityFlag; }

// `datagrams` is a result of EncodeMessage.
Bytes InsertParityDatagrams(ByteView datagrams);

class ParityDecoder {
 public:
  // Keeps a copy of `datagram` if recent messages had parity. If that recovers a datagram, returns
  // its whole group in the order of sending, so that a recovered first datagram precedes the ones
  // that depend on it. The recovered body is zero-padded. The views last until the next call.
  std::vector<Datagram> AddDatagram(const Datagram& datagram);

 private:
  struct Group {
    uint64_t message_number = 0;
    uint32_t first_index = 0;
    uint32_t size = 0;  // Zero until the parity arrives.
    uint32_t received_mask = 0;
    Bytes bodies;  // The parity's is last.
  };

  Group& FindOrAddGroup(const DatagramHeader& header);

  std::deque<Group> groups_;  // The newest is first.
  uint32_t remaining_copy_count_ = 0;
};

}  // namespace codedlm::net
