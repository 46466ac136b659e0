#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/digest.h"
#include "base/transport.h"
#include "net/ciphers.h"

namespace codedlm::net {

// One frame for several recipients, as datagrams. The datagrams' bodies concatenate to:
//
//   descriptor   the sizes, the recipient mask, and the SHA-256 of the ciphertext or zeros
//   entries      per recipient: its sequence, the message key and its forward mask, sealed by
//                AES-GCM with the recipient's key, with the descriptor as associated data
//   tags         only if the digest is zero, per recipient: the GMAC of the frame by its key
//   ciphertext   the frame's header and payload, by AES-CTR with the message key
//
// Recipients share the message key, so it gives only secrecy. Integrity comes from a recipient's
// tag, or from the digest that its entry authenticates: no recipient can forge a frame for another.

// Fills an Ethernet frame of MTU 1,500.
inline constexpr size_t kMaxDatagramBytes = 1472;
inline constexpr size_t kMaxMulticastFrameBytes = 16 << 20;
inline constexpr uint32_t kMaxRecipientCount = 32;
// The first datagram has space for the entries and tags of this many.
inline constexpr uint32_t kMaxTaggedRecipientCount = 23;
inline constexpr uint64_t kProbeMessageNumber = 0;

enum class FrameAuthentication { kDigest, kTags };

// Returns up to how many recipients kTags costs a station less time than kDigest, if its nodes have
// this processor. A tag is cheaper than a digest, but the sender computes one for each recipient.
uint32_t MeasureTaggedRecipientLimit();

using MulticastKey = CounterCipher::Key;

struct DatagramHeader {
  uint32_t stream_id = 0;  // Random, to tell senders apart.
  uint16_t body_bytes = 0;
  uint16_t index = 0;           // Within the message.
  uint64_t message_number = 0;  // Never repeats within a stream; it is the AES-GCM nonce.
};

inline constexpr size_t kMaxBodyBytes = kMaxDatagramBytes - sizeof(DatagramHeader);

struct Datagram {
  DatagramHeader header;
  ByteView body;
};

// Removes the first datagram from `bytes`. Returns nullopt if `bytes` does not start with one.
std::optional<Datagram> ConsumeDatagram(ByteView& bytes);
// Writes the size of `datagram.body` as body_bytes.
void AppendDatagram(Bytes& bytes, Datagram datagram);

AeadNonce MakeMessageNonce(uint64_t message_number);

// Returns datagrams that are as hard to deliver as a message's, and carry nothing.
Bytes EncodeProbe(uint32_t stream_id);

// The key that a sender shares with one recipient.
class RecipientCipher {
 public:
  struct [[gnu::packed]] Entry {
    uint64_t sequence = 0;
    MulticastKey message_key{};
    uint32_t forward_mask = 0;
  };
  static constexpr size_t kSealedBytes = sizeof(Entry) + kAeadTagBytes;

  explicit RecipientCipher(const MulticastKey& key) : cipher_(AeadAlgorithm::kAes128Gcm, key) {}

  // `sealed` has kSealedBytes.
  void SealEntry(uint64_t message_number, ByteView descriptor, const Entry& entry,
                 std::span<uint8_t> sealed);
  std::optional<Entry> OpenEntry(uint64_t message_number, ByteView descriptor, ByteView sealed);
  // A tag does not cover the size of the frame's header. The entry of the same message does.
  AeadTag ComputeTag(uint64_t message_number, const Frame& frame);
  [[nodiscard]] bool VerifyTag(uint64_t message_number, const Frame& frame, const AeadTag& tag);

 private:
  AeadCipher cipher_;
};

struct Recipient {
  uint32_t index = 0;
  uint64_t sequence = 0;
  RecipientCipher* cipher = nullptr;
  uint32_t forward_mask = 0;  // The recipients to which this one relays the datagrams.
};

class MessageEncoder {
 public:
  // Returns the concatenated datagrams. `recipients` ascend by index, and `frame` has at most
  // kMaxMulticastFrameBytes. kTags allows at most kMaxTaggedRecipientCount recipients.
  Bytes EncodeMessage(uint32_t stream_id, uint64_t message_number, const Frame& frame,
                      std::span<const Recipient> recipients, FrameAuthentication authentication);

 private:
  MulticastKey DrawMessageKey();
  // Writes the ciphertext into the bodies from `body_offset` on, and returns the descriptor's
  // digest.
  Digest EncryptFrame(const Frame& frame, const MulticastKey& key, size_t body_offset,
                      FrameAuthentication authentication, Bytes& datagrams);

  std::vector<MulticastKey> unused_keys_;
  CounterCipher cipher_;
  StreamHasher hasher_;
};

// Rebuilds one frame from untrusted datagrams, decrypting them as they arrive.
class MessageAssembler {
 public:
  // Discards any earlier message. Returns false unless `first`, a datagram of index 0, has an
  // authentic entry for the recipient. The other methods require success, after which the caller
  // passes `first` to AddDatagram too.
  [[nodiscard]] bool OpenMessage(const Datagram& first, uint32_t recipient_index,
                                 RecipientCipher& cipher);

  uint64_t GetSequence() const { return sequence_; }
  uint32_t GetDatagramCount() const { return datagram_count_; }
  uint32_t GetForwardMask() const { return forward_mask_; }
  // Returns zero for an index past the end.
  size_t GetBodySize(uint32_t index) const;
  // Returns false for a duplicate, and for a datagram whose index or size does not fit the message.
  bool AddDatagram(const Datagram& datagram);
  bool IsComplete() const { return next_index_ == datagram_count_; }
  std::vector<uint32_t> ListMissingIndexes() const;
  // Call once, when complete, with the key of OpenMessage. Returns nullopt if any datagram was not
  // authentic.
  std::optional<Frame> FinishFrame(RecipientCipher& cipher);

 private:
  void ProcessBody(ByteView body);

  uint64_t sequence_ = 0;
  uint32_t forward_mask_ = 0;
  uint64_t message_number_ = 0;
  Digest digest_{};
  std::optional<AeadTag> tag_;  // Replaces the digest.
  size_t preamble_bytes_ = 0;   // What precedes the ciphertext.
  size_t total_bytes_ = 0;
  uint32_t datagram_count_ = 0;
  uint32_t next_index_ = 0;                 // All lower indexes are processed.
  std::map<uint32_t, Bytes> early_bodies_;  // By index.
  StreamHasher hasher_;
  CounterCipher cipher_;
  std::string header_;
  Bytes payload_;
  size_t plaintext_offset_ = 0;
};

}  // namespace codedlm::net
