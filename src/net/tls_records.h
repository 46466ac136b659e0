#pragma once

#include <optional>

#include "base/status.h"
#include "net/ciphers.h"

namespace codedlm::net {

// The TLS 1.3 record layer after the handshake (RFC 8446, sections 4.6.3, 5 and 7), in place in
// the caller's buffers. docs/design/network.md describes its one extension, AES-OCB.

inline constexpr size_t kMaxRecordContentBytes = 16 << 10;
inline constexpr size_t kRecordHeaderBytes = 5;
// With the most padding that a peer may add.
inline constexpr size_t kMaxRecordBytes = kRecordHeaderBytes + kMaxRecordContentBytes + 256;

using TrafficSecret = std::array<uint8_t, 32>;

// What the handshake has agreed for one direction.
struct RecordKeys {
  AeadAlgorithm algorithm = AeadAlgorithm::kAes128Gcm;
  TrafficSecret secret{};
  // If set, all records but the first use AES-OCB with this secret. The first may be an alert from
  // a peer that refuses the handshake, which its TLS library writes.
  std::optional<TrafficSecret> ocb_secret;
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
  uint64_t records_per_key = 1 << 23;
};

// The key and the sequence number of one direction. `record` starts with its header.
class RecordCipher {
 public:
  explicit RecordCipher(const RecordKeys& keys);

  uint64_t GetSequence() const { return sequence_; }
  void SealRecord(std::span<uint8_t> record);
  [[nodiscard]] bool OpenRecord(std::span<uint8_t> record);
  void UpdateKey();

 private:
  void InstallKey();
  AeadNonce MakeNonce() const;
  void AdvanceSequence();

  RecordKeys keys_;
  std::optional<AeadCipher> cipher_;
  AeadNonce base_nonce_{};
  uint64_t sequence_ = 0;
};

class RecordWriter {
 public:
  explicit RecordWriter(const RecordKeys& keys)
      : cipher_(keys), records_per_key_(keys.records_per_key) {}

  // Appends to `output` a record of `content_bytes`, at most kMaxRecordContentBytes, which
  // `write_content(std::span<uint8_t>)` supplies.
  void AppendRecord(Bytes& output, size_t content_bytes, const auto& write_content) {
    if (cipher_.GetSequence() >= records_per_key_) AppendKeyUpdate(output);
    write_content(StartRecord(output, content_bytes));
    FinishRecord(output, content_bytes, /*is_key_update=*/false);
  }

 private:
  static std::span<uint8_t> StartRecord(Bytes& output, size_t content_bytes);
  void FinishRecord(Bytes& output, size_t content_bytes, bool is_key_update);
  void AppendKeyUpdate(Bytes& output);

  RecordCipher cipher_;
  uint64_t records_per_key_;
};

// Reads untrusted bytes. It is unusable after an error.
class RecordReader {
 public:
  explicit RecordReader(const RecordKeys& keys)
      : cipher_(keys), records_per_key_(keys.records_per_key) {}

  // Removes the first record from `input`, decrypts it in place, and returns its application data,
  // which may be empty. Returns nullopt if `input` has no whole record.
  Result<std::optional<ByteView>> ConsumeRecord(std::span<uint8_t>& input);

 private:
  Status HandleControlRecord(uint8_t content_type, ByteView content);

  RecordCipher cipher_;
  uint64_t records_per_key_;
  uint64_t record_count_ = 0;
  uint64_t key_update_count_ = 0;
};

}  // namespace codedlm::net
