#include "net/multicast/multicast_message.h"

#include <bit>

#include "base/random.h"
#include "base/status.h"
#include "net/frame_codec.h"

namespace codedlm::net {
namespace {

struct Descriptor {
  Digest digest{};
  uint32_t header_bytes = 0;
  uint32_t payload_bytes = 0;
  uint32_t recipient_mask = 0;
};

constexpr size_t GetPreambleSize(size_t recipient_count) {
  return sizeof(Descriptor) + recipient_count * RecipientCipher::kSealedBytes;
}

static_assert(std::has_unique_object_representations_v<DatagramHeader> &&
              std::has_unique_object_representations_v<Descriptor> &&
              std::has_unique_object_representations_v<RecipientCipher::Entry>);
static_assert(GetPreambleSize(kMaxRecipientCount) <= kMaxBodyBytes);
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

// Each key encrypts one message, so the counter starts at zero.
OpenSslPointer<EVP_CIPHER_CTX> CreateMessageCipher(const MulticastKey& key) {
  static const EVP_CIPHER* const kCipher = EVP_CIPHER_fetch(nullptr, "AES-128-CTR", nullptr);
  constexpr std::array<uint8_t, 16> kCounter{};
  OpenSslPointer<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new());
  CODEDLM_CHECK(EVP_EncryptInit_ex2(context.get(), kCipher, key.data(), kCounter.data(), nullptr) ==
                1);
  return context;
}

// With AES-GCM, a null `output` makes `input` associated data.
void ApplyCipher(EVP_CIPHER_CTX& context, ByteView input, void* output) {
  int size = 0;
  CODEDLM_CHECK(input.empty() ||
                EVP_CipherUpdate(&context, static_cast<uint8_t*>(output), &size, input.data(),
                                 static_cast<int>(input.size())) == 1);
}

// Writes the ciphertext into the bodies from `body_offset` on, and returns its digest.
Digest EncryptFrame(const Frame& frame, const MulticastKey& key, size_t body_offset,
                    Bytes& datagrams) {
  const OpenSslPointer<EVP_CIPHER_CTX> cipher = CreateMessageCipher(key);
  Hasher hasher;
  for (ByteView plaintext : {ViewBytes(frame.header), ViewPayload(frame)}) {
    while (!plaintext.empty()) {
      const size_t index = body_offset / kMaxBodyBytes;
      const size_t size = std::min(plaintext.size(), (index + 1) * kMaxBodyBytes - body_offset);
      uint8_t* ciphertext = &datagrams[body_offset + (index + 1) * sizeof(DatagramHeader)];
      ApplyCipher(*cipher, plaintext.first(size), ciphertext);
      hasher.AddBytes({ciphertext, size});
      plaintext = plaintext.subspan(size);
      body_offset += size;
    }
  }
  return hasher.FinishDigest();
}

}  // namespace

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

RecipientCipher::RecipientCipher(const MulticastKey& key) : context_(EVP_CIPHER_CTX_new()) {
  CODEDLM_CHECK(EVP_EncryptInit(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr) == 1);
}

void RecipientCipher::StartOperation(uint64_t message_number, ByteView descriptor,
                                     bool is_sealing) {
  std::array<uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &message_number, sizeof(message_number));
  CODEDLM_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(),
                                   is_sealing ? 1 : 0, nullptr) == 1);
  ApplyCipher(*context_, descriptor, nullptr);
}

void RecipientCipher::SealEntry(uint64_t message_number, ByteView descriptor, const Entry& entry,
                                std::span<uint8_t> sealed) {
  StartOperation(message_number, descriptor, /*is_sealing=*/true);
  ApplyCipher(*context_, ViewObject(entry), sealed.data());
  uint8_t* tag = &sealed[sizeof(entry)];
  int size = 0;
  CODEDLM_CHECK(EVP_CipherFinal_ex(context_.get(), tag, &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

std::optional<RecipientCipher::Entry> RecipientCipher::OpenEntry(uint64_t message_number,
                                                                 ByteView descriptor,
                                                                 ByteView sealed) {
  StartOperation(message_number, descriptor, /*is_sealing=*/false);
  Entry entry;
  ApplyCipher(*context_, sealed.first(sizeof(entry)), &entry);
  std::array<uint8_t, kTagBytes> tag{};
  std::memcpy(tag.data(), &sealed[sizeof(entry)], tag.size());
  int size = 0;
  const bool is_authentic =
      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1 &&
      EVP_CipherFinal_ex(context_.get(), tag.data(), &size) == 1;
  return is_authentic ? std::optional(entry) : std::nullopt;
}

Bytes EncodeMessage(uint32_t stream_id, uint64_t message_number, const Frame& frame,
                    std::span<const Recipient> recipients) {
  Descriptor descriptor{.header_bytes = static_cast<uint32_t>(frame.header.size()),
                        .payload_bytes = static_cast<uint32_t>(ViewPayload(frame).size())};
  for (const Recipient& recipient : recipients) descriptor.recipient_mask |= 1U << recipient.index;
  const size_t preamble_bytes = GetPreambleSize(recipients.size());
  Bytes datagrams =
      AllocateDatagrams(stream_id, message_number,
                        preamble_bytes + descriptor.header_bytes + descriptor.payload_bytes);
  MulticastKey key{};
  FillSecureRandom(key);
  descriptor.digest = EncryptFrame(frame, key, preamble_bytes, datagrams);

  const std::span<uint8_t> preamble(&datagrams[sizeof(DatagramHeader)], preamble_bytes);
  std::memcpy(preamble.data(), &descriptor, sizeof(descriptor));
  for (size_t rank = 0; rank < recipients.size(); ++rank) {
    recipients[rank].cipher->SealEntry(
        message_number, ViewObject(descriptor),
        {recipients[rank].sequence, key, recipients[rank].forward_mask},
        preamble.subspan(GetPreambleSize(rank), RecipientCipher::kSealedBytes));
  }
  return datagrams;
}

std::unique_ptr<MessageAssembler> MessageAssembler::OpenMessage(const Datagram& first,
                                                                uint32_t recipient_index,
                                                                RecipientCipher& cipher) {
  Descriptor descriptor;
  if (first.body.size() < sizeof(descriptor)) return nullptr;
  std::memcpy(&descriptor, first.body.data(), sizeof(descriptor));
  const uint32_t own_bit = 1U << recipient_index;
  const size_t preamble_bytes = GetPreambleSize(std::popcount(descriptor.recipient_mask));
  if ((descriptor.recipient_mask & own_bit) == 0 || first.body.size() < preamble_bytes) {
    return nullptr;
  }
  const size_t rank = std::popcount(descriptor.recipient_mask & (own_bit - 1));
  const std::optional<RecipientCipher::Entry> entry =
      cipher.OpenEntry(first.header.message_number, ViewObject(descriptor),
                       first.body.subspan(GetPreambleSize(rank), RecipientCipher::kSealedBytes));
  if (!entry ||
      size_t{descriptor.header_bytes} + descriptor.payload_bytes > kMaxMulticastFrameBytes) {
    return nullptr;
  }
  return std::make_unique<MessageAssembler>(*entry, descriptor.digest, preamble_bytes,
                                            descriptor.header_bytes, descriptor.payload_bytes);
}

MessageAssembler::MessageAssembler(const RecipientCipher::Entry& entry, const Digest& digest,
                                   size_t preamble_bytes, size_t header_bytes, size_t payload_bytes)
    : sequence_(entry.sequence),
      forward_mask_(entry.forward_mask),
      digest_(digest),
      preamble_bytes_(preamble_bytes),
      total_bytes_(preamble_bytes + header_bytes + payload_bytes),
      datagram_count_(static_cast<uint32_t>(DivideRoundingUp(total_bytes_, kMaxBodyBytes))),
      cipher_(CreateMessageCipher(entry.message_key)),
      header_(header_bytes, '\0'),
      payload_(payload_bytes) {}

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
  hasher_.AddBytes(body);
  if (plaintext_offset_ < header_.size()) {
    const size_t size = std::min(body.size(), header_.size() - plaintext_offset_);
    ApplyCipher(*cipher_, body.first(size), &header_[plaintext_offset_]);
    plaintext_offset_ += size;
    body = body.subspan(size);
  }
  if (body.empty()) return;
  ApplyCipher(*cipher_, body, &payload_[plaintext_offset_ - header_.size()]);
  plaintext_offset_ += body.size();
}

std::vector<uint32_t> MessageAssembler::ListMissingIndexes() const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = next_index_; index < datagram_count_; ++index) {
    if (!early_bodies_.contains(index)) indexes.push_back(index);
  }
  return indexes;
}

std::optional<Frame> MessageAssembler::FinishFrame() {
  if (hasher_.FinishDigest() != digest_) return std::nullopt;
  return Frame{std::move(header_), MakeSharedBytes(std::move(payload_))};
}

}  // namespace codedlm::net
