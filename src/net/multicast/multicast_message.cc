#include "net/multicast/multicast_message.h"

#include <bit>
#include <cstring>

#include "base/random.h"
#include "base/status.h"
#include "net/frame_codec.h"

namespace codedlm::net {
namespace {

// One call of the random generator costs as much as sealing six entries.
constexpr size_t kKeysPerDraw = 256;

struct Descriptor {
  Digest digest{};
  uint32_t header_bytes = 0;
  uint32_t payload_bytes = 0;
  uint32_t recipient_mask = 0;
};

// Each device receives the requests of this many owners.
constexpr int kTypicalOwnerCount = 3;

constexpr size_t GetEntryOffset(size_t rank) {
  return sizeof(Descriptor) + rank * RecipientCipher::kSealedBytes;
}

constexpr size_t GetTagOffset(size_t recipient_count, size_t rank) {
  return GetEntryOffset(recipient_count) + rank * kAeadTagBytes;
}

constexpr size_t GetPreambleSize(size_t recipient_count, bool has_tags) {
  return GetTagOffset(recipient_count, has_tags ? recipient_count : 0);
}

// It differs from the nonce of every entry, whose key is the same.
AeadNonce MakeTagNonce(uint64_t message_number) {
  AeadNonce nonce = MakeMessageNonce(message_number);
  nonce.back() = 1;
  return nonce;
}

static_assert(std::has_unique_object_representations_v<DatagramHeader> &&
              std::has_unique_object_representations_v<Descriptor> &&
              std::has_unique_object_representations_v<RecipientCipher::Entry>);
static_assert(GetPreambleSize(kMaxRecipientCount, /*has_tags=*/false) <= kMaxBodyBytes &&
              GetPreambleSize(kMaxTaggedRecipientCount, /*has_tags=*/true) <= kMaxBodyBytes);
static_assert(kMaxMulticastFrameBytes / kMaxBodyBytes + 2 <= UINT16_MAX);

template <typename T>
ByteView ViewObject(const T& object) {
  return ViewBytes(std::span(&object, 1));
}

// Returns datagrams with their headers written, whose bodies have `total_body_bytes`.
Bytes AllocateDatagrams(uint32_t stream_id, uint64_t message_number, size_t total_body_bytes) {
  const size_t count = DivideRoundingUp(total_body_bytes, kMaxBodyBytes);
  Bytes datagrams(total_body_bytes + count * sizeof(DatagramHeader));
  for (size_t index = 0; index < count; ++index) {
    const size_t body_bytes = std::min(kMaxBodyBytes, total_body_bytes - index * kMaxBodyBytes);
    const DatagramHeader header{stream_id, static_cast<uint16_t>(body_bytes),
                                static_cast<uint16_t>(index), message_number};
    std::memcpy(&datagrams[index * kMaxDatagramBytes], &header, sizeof(header));
  }
  return datagrams;
}

}  // namespace

// For each request, an owner computes one digest and a device three, or an owner computes n tags
// and a device three.
uint32_t MeasureTaggedRecipientLimit() {
  const Frame frame{{}, MakeSharedBytes(Bytes(12 << 10, 0))};
  RecipientCipher cipher({});
  StreamHasher hasher;
  const auto tag_time = MeasureShortestTime([&] { cipher.ComputeTag(0, frame); });
  const auto digest_time = MeasureShortestTime([&] {
    hasher.StartStream();
    hasher.AddBytes(*frame.payload);
    hasher.FinishDigest();
  });
  const int64_t tag_count = (1 + kTypicalOwnerCount) * digest_time.count() / (tag_time.count() + 1);
  return std::clamp<int64_t>(tag_count - kTypicalOwnerCount, 0, kMaxTaggedRecipientCount);
}

AeadNonce MakeMessageNonce(uint64_t message_number) {
  AeadNonce nonce{};
  std::memcpy(nonce.data(), &message_number, sizeof(message_number));
  return nonce;
}

std::optional<Datagram> ConsumeDatagram(ByteView& bytes) {
  DatagramHeader header;
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (bytes.size() - sizeof(header) < header.body_bytes) return std::nullopt;
  const ByteView body = bytes.subspan(sizeof(header), header.body_bytes);
  bytes = bytes.subspan(sizeof(header) + body.size());
  return Datagram{header, body};
}

void AppendDatagram(Bytes& bytes, Datagram datagram) {
  datagram.header.body_bytes = datagram.body.size();
  AppendBytes(bytes, ViewObject(datagram.header));
  AppendBytes(bytes, datagram.body);
}

Bytes EncodeProbe(uint32_t stream_id) {
  Bytes datagrams = AllocateDatagrams(stream_id, kProbeMessageNumber, 2 * kMaxBodyBytes);
  for (size_t offset = 0; offset < datagrams.size(); offset += kMaxDatagramBytes) {
    std::memset(&datagrams[offset + sizeof(DatagramHeader)], 0, kMaxBodyBytes);
  }
  return datagrams;
}

void RecipientCipher::SealEntry(uint64_t message_number, ByteView descriptor, const Entry& entry,
                                std::span<uint8_t> sealed) {
  std::memcpy(sealed.data(), &entry, sizeof(entry));
  cipher_.SealMessage(MakeMessageNonce(message_number), descriptor, sealed);
}

std::optional<RecipientCipher::Entry> RecipientCipher::OpenEntry(uint64_t message_number,
                                                                 ByteView descriptor,
                                                                 ByteView sealed) {
  std::array<uint8_t, kSealedBytes> message{};
  std::memcpy(message.data(), sealed.data(), message.size());
  if (!cipher_.OpenMessage(MakeMessageNonce(message_number), descriptor, message)) {
    return std::nullopt;
  }
  Entry entry;
  std::memcpy(&entry, message.data(), sizeof(entry));
  return entry;
}

AeadTag RecipientCipher::ComputeTag(uint64_t message_number, const Frame& frame) {
  return cipher_.ComputeTag(MakeTagNonce(message_number),
                            {ViewPayload(frame), ViewBytes(frame.header)});
}

bool RecipientCipher::VerifyTag(uint64_t message_number, const Frame& frame, const AeadTag& tag) {
  return cipher_.VerifyTag(MakeTagNonce(message_number),
                           {ViewPayload(frame), ViewBytes(frame.header)}, tag);
}

MulticastKey MessageEncoder::DrawMessageKey() {
  if (unused_keys_.empty()) {
    unused_keys_.resize(kKeysPerDraw);
    FillSecureRandom(
        {reinterpret_cast<uint8_t*>(unused_keys_.data()), kKeysPerDraw * sizeof(MulticastKey)});
  }
  const MulticastKey key = unused_keys_.back();
  unused_keys_.pop_back();
  return key;
}

Digest MessageEncoder::EncryptFrame(const Frame& frame, const MulticastKey& key, size_t body_offset,
                                    FrameAuthentication authentication, Bytes& datagrams) {
  const bool has_digest = authentication == FrameAuthentication::kDigest;
  cipher_.StartStream(key);
  if (has_digest) hasher_.StartStream();
  for (ByteView plaintext : {ViewBytes(frame.header), ViewPayload(frame)}) {
    while (!plaintext.empty()) {
      const size_t index = body_offset / kMaxBodyBytes;
      const size_t size = std::min(plaintext.size(), (index + 1) * kMaxBodyBytes - body_offset);
      uint8_t* ciphertext = &datagrams[body_offset + (index + 1) * sizeof(DatagramHeader)];
      cipher_.TransformBytes(plaintext.first(size), ciphertext);
      if (has_digest) hasher_.AddBytes({ciphertext, size});
      plaintext = plaintext.subspan(size);
      body_offset += size;
    }
  }
  return has_digest ? hasher_.FinishDigest() : Digest{};
}

Bytes MessageEncoder::EncodeMessage(uint32_t stream_id, uint64_t message_number, const Frame& frame,
                                    std::span<const Recipient> recipients,
                                    FrameAuthentication authentication) {
  const bool has_tags = authentication == FrameAuthentication::kTags;
  Descriptor descriptor{.header_bytes = static_cast<uint32_t>(frame.header.size()),
                        .payload_bytes = static_cast<uint32_t>(ViewPayload(frame).size())};
  for (const Recipient& recipient : recipients) descriptor.recipient_mask |= 1U << recipient.index;
  const size_t preamble_bytes = GetPreambleSize(recipients.size(), has_tags);
  CODEDLM_CHECK(preamble_bytes <= kMaxBodyBytes);
  Bytes datagrams =
      AllocateDatagrams(stream_id, message_number,
                        preamble_bytes + descriptor.header_bytes + descriptor.payload_bytes);
  const MulticastKey key = DrawMessageKey();
  descriptor.digest = EncryptFrame(frame, key, preamble_bytes, authentication, datagrams);

  const std::span<uint8_t> preamble(&datagrams[sizeof(DatagramHeader)], preamble_bytes);
  std::memcpy(preamble.data(), &descriptor, sizeof(descriptor));
  for (size_t rank = 0; rank < recipients.size(); ++rank) {
    recipients[rank].cipher->SealEntry(
        message_number, ViewObject(descriptor),
        {recipients[rank].sequence, key, recipients[rank].forward_mask},
        preamble.subspan(GetEntryOffset(rank), RecipientCipher::kSealedBytes));
    if (!has_tags) continue;
    std::ranges::copy(recipients[rank].cipher->ComputeTag(message_number, frame),
                      &preamble[GetTagOffset(recipients.size(), rank)]);
  }
  return datagrams;
}

bool MessageAssembler::OpenMessage(const Datagram& first, uint32_t recipient_index,
                                   RecipientCipher& cipher) {
  Descriptor descriptor;
  if (first.body.size() < sizeof(descriptor)) return false;
  std::memcpy(&descriptor, first.body.data(), sizeof(descriptor));
  const uint32_t own_bit = 1U << recipient_index;
  const size_t recipient_count = std::popcount(descriptor.recipient_mask);
  const bool has_tags = descriptor.digest == Digest{};
  const size_t preamble_bytes = GetPreambleSize(recipient_count, has_tags);
  if ((descriptor.recipient_mask & own_bit) == 0 || first.body.size() < preamble_bytes) {
    return false;
  }
  const size_t rank = std::popcount(descriptor.recipient_mask & (own_bit - 1));
  const std::optional<RecipientCipher::Entry> entry =
      cipher.OpenEntry(first.header.message_number, ViewObject(descriptor),
                       first.body.subspan(GetEntryOffset(rank), RecipientCipher::kSealedBytes));
  if (!entry ||
      size_t{descriptor.header_bytes} + descriptor.payload_bytes > kMaxMulticastFrameBytes) {
    return false;
  }
  sequence_ = entry->sequence;
  forward_mask_ = entry->forward_mask;
  message_number_ = first.header.message_number;
  digest_ = descriptor.digest;
  if (has_tags) {
    std::copy_n(&first.body[GetTagOffset(recipient_count, rank)], kAeadTagBytes,
                tag_.emplace().data());
  } else {
    tag_.reset();
    hasher_.StartStream();
  }
  preamble_bytes_ = preamble_bytes;
  total_bytes_ = preamble_bytes + descriptor.header_bytes + descriptor.payload_bytes;
  datagram_count_ = static_cast<uint32_t>(DivideRoundingUp(total_bytes_, kMaxBodyBytes));
  next_index_ = 0;
  early_bodies_.clear();
  cipher_.StartStream(entry->message_key);
  header_.assign(descriptor.header_bytes, '\0');
  payload_ = Bytes(descriptor.payload_bytes);
  plaintext_offset_ = 0;
  return true;
}

size_t MessageAssembler::GetBodySize(uint32_t index) const {
  return index < datagram_count_ ? std::min(kMaxBodyBytes, total_bytes_ - index * kMaxBodyBytes)
                                 : 0;
}

bool MessageAssembler::AddDatagram(const Datagram& datagram) {
  const uint32_t index = datagram.header.index;
  if (index < next_index_ || index >= datagram_count_ ||
      datagram.body.size() != GetBodySize(index)) {
    return false;
  }
  if (index > next_index_) return early_bodies_.emplace(index, CopyBytes(datagram.body)).second;
  ProcessBody(datagram.body);
  while (!early_bodies_.empty() && early_bodies_.begin()->first == next_index_) {
    ProcessBody(early_bodies_.extract(early_bodies_.begin()).mapped());
  }
  return true;
}

void MessageAssembler::ProcessBody(ByteView body) {
  if (next_index_++ == 0) body = body.subspan(preamble_bytes_);
  if (!tag_) hasher_.AddBytes(body);
  if (plaintext_offset_ < header_.size()) {
    const size_t size = std::min(body.size(), header_.size() - plaintext_offset_);
    cipher_.TransformBytes(body.first(size), &header_[plaintext_offset_]);
    plaintext_offset_ += size;
    body = body.subspan(size);
  }
  if (body.empty()) return;
  cipher_.TransformBytes(body, &payload_[plaintext_offset_ - header_.size()]);
  plaintext_offset_ += body.size();
}

std::vector<uint32_t> MessageAssembler::ListMissingIndexes() const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = next_index_; index < datagram_count_; ++index) {
    if (!early_bodies_.contains(index)) indexes.push_back(index);
  }
  return indexes;
}

std::optional<Frame> MessageAssembler::FinishFrame(RecipientCipher& cipher) {
  Frame frame{std::move(header_), MakeSharedBytes(std::move(payload_))};
  const bool is_authentic =
      tag_ ? cipher.VerifyTag(message_number_, frame, *tag_) : hasher_.FinishDigest() == digest_;
  return is_authentic ? std::optional(std::move(frame)) : std::nullopt;
}

}  // namespace codedlm::net
