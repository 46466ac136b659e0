#pragma once

#include <array>
#include <chrono>
#include <initializer_list>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/digest.h"

// NOLINTBEGIN(readability-identifier-naming): libgcrypt's opaque types.
struct gcry_cipher_handle;
struct gcry_md_handle;
// NOLINTEND(readability-identifier-naming)

namespace codedlm::net {

// The symmetric primitives of each message. They are libgcrypt's, whose calls allocate nothing and
// cost less than OpenSSL 3.0's (journal/lean-messages.md). No object here is thread-safe.

enum class AeadAlgorithm { kAes128Gcm, kAes128Ocb, kChaCha20Poly1305 };

inline constexpr size_t kAeadTagBytes = 16;
using AeadTag = std::array<uint8_t, kAeadTagBytes>;
using AeadNonce = std::array<uint8_t, 12>;

constexpr size_t GetKeySize(AeadAlgorithm algorithm) {
  return algorithm == AeadAlgorithm::kChaCha20Poly1305 ? 32 : 16;
}

struct GcryptDeleter {
  void operator()(gcry_cipher_handle* handle) const;
  void operator()(gcry_md_handle* handle) const;
};

// Authenticated encryption in place. `message` is the text, followed by kAeadTagBytes.
class AeadCipher {
 public:
  // `key` has GetKeySize(algorithm) bytes.
  AeadCipher(AeadAlgorithm algorithm, ByteView key);

  void SealMessage(const AeadNonce& nonce, ByteView associated_data, std::span<uint8_t> message);
  // Returns false if `message` is not authentic. Its text must then be discarded.
  [[nodiscard]] bool OpenMessage(const AeadNonce& nonce, ByteView associated_data,
                                 std::span<uint8_t> message);
  // GMAC, for kAes128Gcm only: `parts` are the associated data of an empty text.
  AeadTag ComputeTag(const AeadNonce& nonce, std::initializer_list<ByteView> parts);
  [[nodiscard]] bool VerifyTag(const AeadNonce& nonce, std::initializer_list<ByteView> parts,
                               const AeadTag& tag);

 private:
  void StartMessage(const AeadNonce& nonce, std::initializer_list<ByteView> associated_data);

  std::unique_ptr<gcry_cipher_handle, GcryptDeleter> handle_;
};

// AES-128-CTR, for keys that each encrypt one stream.
class CounterCipher {
 public:
  using Key = std::array<uint8_t, 16>;

  CounterCipher();

  // The counter starts at zero.
  void StartStream(const Key& key);
  // Encrypts or decrypts the stream's next bytes. `output` has space for `input`.
  void TransformBytes(ByteView input, void* output);

 private:
  std::unique_ptr<gcry_cipher_handle, GcryptDeleter> handle_;
};

// SHA-256. Unlike Hasher, it can be used for one stream after another.
class StreamHasher {
 public:
  StreamHasher();

  void StartStream();
  void AddBytes(ByteView bytes);
  Digest FinishDigest();

 private:
  std::unique_ptr<gcry_md_handle, GcryptDeleter> handle_;
};

// Returns the shortest time of several calls of `operation`, with which a process chooses among
// the algorithms.
std::chrono::nanoseconds MeasureShortestTime(const auto& operation) {
  constexpr int kRepetitionCount = 16;
  auto shortest_time = std::chrono::nanoseconds::max();
  for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
    const auto start = std::chrono::steady_clock::now();
    operation();
    shortest_time = std::min(shortest_time, std::chrono::steady_clock::now() - start);
  }
  return shortest_time;
}

}  // namespace codedlm::net
