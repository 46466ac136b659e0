#include "net/multicast/reply_message.h"

#include <cstring>

#include "net/frame_codec.h"
#include "net/multicast/frame_trailer.h"

namespace codedlm::net {
namespace {

constexpr size_t kFrameOverheadBytes = 256;
constexpr size_t kReplySuffixBytes = sizeof(uint32_t) + kAeadTagBytes;
constexpr size_t kMaxReplyDatagramCount =
    DivideRoundingUp(kMaxReplyFrameBytes + kReplySuffixBytes, kMaxBodyBytes);

const std::string& GetReplyControlTrailer() {
  static const std::string kTrailer = AppendTrailer({}, {UINT64_MAX, /*is_control=*/true}).header;
  return kTrailer;
}

}  // namespace

size_t GetStoredSize(const Frame& frame) {
  return frame.header.size() + ViewPayload(frame).size() + kFrameOverheadBytes;
}

Bytes ReplyCipher::EncodeFrame(uint32_t stream_id, uint64_t sequence, const Frame& frame) {
  const auto header_bytes = static_cast<uint32_t>(frame.header.size());
  message_.clear();
  AppendBytes(message_, ViewPayload(frame));
  AppendBytes(message_, ViewBytes(frame.header));
  AppendBytes(message_, ViewBytes(std::span(&header_bytes, 1)));
  message_.resize(message_.size() + kAeadTagBytes);
  cipher_.SealMessage(MakeMessageNonce(sequence + 1), {}, message_);

  auto remaining_count = static_cast<uint16_t>(DivideRoundingUp(message_.size(), kMaxBodyBytes));
  Bytes datagrams;
  datagrams.reserve(message_.size() + remaining_count * sizeof(DatagramHeader));
  for (ByteView rest = message_; !rest.empty();) {
    const ByteView body = rest.first(std::min(rest.size(), kMaxBodyBytes));
    rest = rest.subspan(body.size());
    AppendDatagram(
        datagrams,
        {{.stream_id = stream_id, .index = --remaining_count, .message_number = sequence + 1},
         body});
  }
  return datagrams;
}

std::optional<Frame> ReplyCipher::AddDatagram(const Datagram& datagram) {
  const DatagramHeader& header = datagram.header;
  if (header.index >= kMaxReplyDatagramCount || datagram.body.size() > kMaxBodyBytes)
    return std::nullopt;
  if (std::exchange(message_number_, header.message_number) != header.message_number ||
      message_.size() + datagram.body.size() > message_.capacity()) {
    message_ = Bytes();
    message_.reserve(header.index * kMaxBodyBytes + datagram.body.size());
  }
  AppendBytes(message_, datagram.body);
  if (header.index > 0) return std::nullopt;

  Bytes message = std::exchange(message_, {});
  if (message.size() < kReplySuffixBytes ||
      !cipher_.OpenMessage(MakeMessageNonce(header.message_number), {}, message)) {
    return std::nullopt;
  }
  // Otherwise a tampered sender could make a short frame hold a long allocation.
  if (message.capacity() - message.size() > kMaxBodyBytes) return std::nullopt;
  const size_t frame_bytes = message.size() - kReplySuffixBytes;
  uint32_t header_bytes = 0;
  std::memcpy(&header_bytes, &message[frame_bytes], sizeof(header_bytes));
  if (header_bytes > frame_bytes) return std::nullopt;
  std::string frame_header(ViewText(ByteView(message).first(frame_bytes).last(header_bytes)));
  message.resize(frame_bytes - header_bytes);
  return Frame{std::move(frame_header), MakeSharedBytes(std::move(message))};
}

Frame EncodeReplyControl(const proto::ReplyControl& control) {
  return {control.SerializeAsString() + GetReplyControlTrailer(), nullptr};
}

std::optional<proto::ReplyControl> DecodeReplyControl(const Frame& frame) {
  const std::string& trailer = GetReplyControlTrailer();
  if (!frame.header.ends_with(trailer)) return std::nullopt;
  proto::ReplyControl control;
  if (!control.ParseFromArray(frame.header.data(),
                              static_cast<int>(frame.header.size() - trailer.size()))) {
    control.Clear();
  }
  return control;
}

}  // namespace codedlm::net
