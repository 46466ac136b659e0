#include "testing/emulator/offload_packet.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <cstring>

namespace codedlm::testing {
namespace {

constexpr size_t kIpOffset = sizeof(OffloadHeader) + ETHER_HDR_LEN;
constexpr size_t kFramingBytes = 24;

template <typename Header>
Header LoadHeader(ByteView bytes, size_t offset) {
  Header header{};
  if (offset + sizeof(header) <= bytes.size()) std::memcpy(&header, &bytes[offset], sizeof(header));
  return header;
}

template <typename Header, typename Editor>
void EditHeader(Bytes& bytes, size_t offset, Editor edit) {
  auto header = LoadHeader<Header>(bytes, offset);
  edit(header);
  std::memcpy(&bytes[offset], &header, sizeof(header));
}

uint16_t ComputeIpChecksum(ByteView header) {
  uint32_t sum = 0;
  for (size_t offset = 0; offset < header.size(); offset += 2) {
    sum += LoadHeader<uint16_t>(header, offset);
    sum = (sum & 0xffff) + (sum >> 16);
  }
  return static_cast<uint16_t>(~sum);
}

uint64_t LoadEthernetAddress(ByteView bytes, size_t offset) {
  uint64_t address = 0;
  for (const uint8_t byte : bytes.subspan(offset, ETHER_ADDR_LEN)) address = address << 8 | byte;
  return address;
}

}  // namespace

std::optional<OffloadPacket> OffloadPacket::Parse(ByteView bytes) {
  if (bytes.size() < kIpOffset) return std::nullopt;
  OffloadPacket packet;
  const auto offload = LoadHeader<OffloadHeader>(bytes, 0);
  const auto ip = LoadHeader<iphdr>(bytes, kIpOffset);
  if (offload.segment_bytes > 0 && ip.version == IPVERSION) {
    packet.transport_offset_ = kIpOffset + size_t{4} * ip.ihl;
    const size_t tcp_bytes = size_t{4} * LoadHeader<tcphdr>(bytes, packet.transport_offset_).doff;
    packet.payload_offset_ =
        packet.transport_offset_ + (ip.protocol == IPPROTO_TCP ? tcp_bytes : sizeof(udphdr));
    if (bytes.size() <= packet.payload_offset_) return std::nullopt;
    packet.frame_count_ =
        DivideRoundingUp(bytes.size() - packet.payload_offset_, offload.segment_bytes);
  }
  packet.bytes_ = MakeSharedBytes(CopyBytes(bytes));
  return packet;
}

uint64_t OffloadPacket::GetDestinationAddress() const {
  return LoadEthernetAddress(*bytes_, sizeof(OffloadHeader));
}

uint64_t OffloadPacket::GetSourceAddress() const {
  return LoadEthernetAddress(*bytes_, sizeof(OffloadHeader) + ETHER_ADDR_LEN);
}

size_t OffloadPacket::GetWireBytes() const {
  return bytes_->size() - payload_offset_ +
         frame_count_ * (payload_offset_ - sizeof(OffloadHeader) + kFramingBytes);
}

OffloadPacket OffloadPacket::SliceFrames(size_t first_index, size_t end_index) const {
  OffloadPacket slice = *this;
  slice.frame_count_ = end_index - first_index;
  if (slice.frame_count_ == frame_count_) return slice;
  const auto offload = LoadHeader<OffloadHeader>(*bytes_, 0);
  const size_t skipped_bytes = first_index * offload.segment_bytes;
  const ByteView rest = GetBytes().subspan(payload_offset_ + skipped_bytes);
  Bytes bytes = CopyBytes(GetBytes().first(payload_offset_));
  AppendBytes(bytes, rest.first(std::min(rest.size(), slice.frame_count_ * offload.segment_bytes)));

  EditHeader<OffloadHeader>(bytes, 0, [&](OffloadHeader& header) {
    header.header_bytes = payload_offset_ - sizeof(OffloadHeader);
    if (slice.frame_count_ == 1) header.segment_bytes = header.segmentation_type = 0;
  });
  EditHeader<iphdr>(bytes, kIpOffset, [&](iphdr& ip) {
    ip.tot_len = htons(bytes.size() - kIpOffset);
    ip.check = 0;
  });
  EditHeader<iphdr>(bytes, kIpOffset, [&](iphdr& ip) {
    ip.check = ComputeIpChecksum(ByteView(bytes).first(transport_offset_).subspan(kIpOffset));
  });
  if (offload.segmentation_type == OffloadHeader::kUdp) {
    EditHeader<udphdr>(bytes, transport_offset_,
                       [&](udphdr& udp) { udp.len = htons(bytes.size() - transport_offset_); });
  } else {
    EditHeader<tcphdr>(bytes, transport_offset_, [&](tcphdr& tcp) {
      tcp.seq = htonl(ntohl(tcp.seq) + skipped_bytes);
      if (end_index < frame_count_) tcp.psh = tcp.fin = 0;
    });
  }
  slice.bytes_ = MakeSharedBytes(std::move(bytes));
  return slice;
}

}  // namespace codedlm::testing
