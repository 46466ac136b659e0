#include "net/multicast/datagram_parity.h"

#include <bit>

namespace codedlm::net {
namespace {

// Several relays deliver their messages at the same time.
constexpr size_t kMaxGroupCount = 8;
// After a parity datagram.
constexpr uint32_t kCopiedDatagramCount = 1024;

static_assert(kMaxMulticastFrameBytes / kMaxBodyBytes + 2 < kParityFlag);

void XorBytes(ByteView source, uint8_t* destination) {
  for (size_t offset = 0; offset < source.size(); ++offset) destination[offset] ^= source[offset];
}

}  // namespace

Bytes InsertParityDatagrams(ByteView datagrams) {
  Bytes result;
  result.reserve(datagrams.size() + datagrams.size() / kParityGroupSize + kMaxDatagramBytes);
  std::array<uint8_t, kMaxBodyBytes> parity{};
  while (const std::optional<Datagram> datagram = ConsumeDatagram(datagrams)) {
    XorBytes(datagram->body, parity.data());
    if (datagrams.empty() || (datagram->header.index + 1) % kParityGroupSize == 0) {
      DatagramHeader header = datagram->header;
      header.index |= kParityFlag;
      AppendDatagram(result, {header, parity});
      parity = {};
    }
    AppendDatagram(result, *datagram);
  }
  return result;
}

ParityDecoder::Group& ParityDecoder::FindOrAddGroup(const DatagramHeader& header) {
  const uint32_t first_index = GetDataIndex(header) / kParityGroupSize * kParityGroupSize;
  for (Group& group : groups_) {
    if (group.message_number == header.message_number && group.first_index == first_index) {
      return group;
    }
  }
  if (groups_.size() == kMaxGroupCount) groups_.pop_back();
  groups_.push_front({.message_number = header.message_number,
                      .first_index = first_index,
                      .bodies = Bytes((kParityGroupSize + 1) * kMaxBodyBytes)});
  return groups_.front();
}

std::vector<Datagram> ParityDecoder::AddDatagram(const Datagram& datagram) {
  const bool is_parity = IsParity(datagram.header);
  if (is_parity) remaining_copy_count_ = kCopiedDatagramCount;
  if (remaining_copy_count_ == 0 || datagram.body.size() > kMaxBodyBytes) return {};
  --remaining_copy_count_;

  Group& group = FindOrAddGroup(datagram.header);
  const auto get_body = [&](uint32_t rank) {
    return std::span(group.bodies).subspan(rank * kMaxBodyBytes, kMaxBodyBytes);
  };
  const uint32_t data_rank = GetDataIndex(datagram.header) - group.first_index;
  const uint32_t own_rank = is_parity ? kParityGroupSize : data_rank;
  if ((group.received_mask >> own_rank & 1) != 0) return {};
  group.received_mask |= 1U << own_rank;
  std::ranges::copy(datagram.body, get_body(own_rank).data());
  std::ranges::fill(get_body(own_rank).subspan(datagram.body.size()), 0);
  if (is_parity) group.size = data_rank + 1;

  const uint32_t missing_mask = ((1U << group.size) - 1) & ~group.received_mask;
  if (!std::has_single_bit(missing_mask)) return {};
  group.received_mask |= missing_mask;
  uint8_t* recovered = get_body(std::countr_zero(missing_mask)).data();
  std::ranges::copy(get_body(kParityGroupSize), recovered);
  std::vector<Datagram> datagrams;
  const auto append = [&](uint32_t index, ByteView body) {
    datagrams.push_back({datagram.header, body});
    datagrams.back().header.index = index;
  };
  for (uint32_t rank = 0; rank < group.size; ++rank) {
    if (get_body(rank).data() != recovered) XorBytes(get_body(rank), recovered);
    const uint32_t index = group.first_index + rank;
    if (rank + 1 == group.size) append(index | kParityFlag, get_body(kParityGroupSize));
    append(index, get_body(rank));
  }
  return datagrams;
}

}  // namespace codedlm::net
