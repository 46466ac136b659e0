#include "disk_cache/cache_file.h"

#include <array>
#include <cstring>

#include "base/random.h"
#include "net/ciphers.h"

namespace codedlm::disk_cache {
namespace {

constexpr net::AeadAlgorithm kAlgorithm = net::AeadAlgorithm::kChaCha20Poly1305;

struct CacheFileHeader {
  std::array<char, 8> magic{'C', 'D', 'L', 'M', 'C', 'A', 'C', 'H'};
  uint32_t format_version = kCacheFileFormat;
  net::AeadNonce nonce{};
};
constexpr size_t kHeaderBytes = sizeof(CacheFileHeader);
static_assert(kHeaderBytes + net::kAeadTagBytes == kCacheFileOverheadBytes);

}  // namespace

Bytes EncryptCacheFile(const Digest& key, ByteView content) {
  CacheFileHeader header;
  FillSecureRandom(header.nonce);
  Bytes file(content.size() + kCacheFileOverheadBytes);
  std::memcpy(file.data(), &header, kHeaderBytes);
  std::ranges::copy(content, file.data() + kHeaderBytes);
  net::AeadCipher(kAlgorithm, key)
      .SealMessage(header.nonce, ByteView(file).first(kHeaderBytes),
                   std::span(file).subspan(kHeaderBytes));
  return file;
}

Result<Bytes> DecryptCacheFile(const Digest& key, Bytes file) {
  CacheFileHeader header;
  if (file.size() < kCacheFileOverheadBytes)
    return MakeError(StatusCode::kCorruption, "the file has only {} bytes", file.size());
  std::memcpy(&header, file.data(), kHeaderBytes);
  if (header.magic != CacheFileHeader().magic)
    return Status(StatusCode::kCorruption, "the file does not start with CDLMCACH");
  if (header.format_version != kCacheFileFormat) {
    return MakeError(StatusCode::kCorruption,
                     "the file has format version {}, and this program reads version {}",
                     header.format_version, kCacheFileFormat);
  }
  const std::span message = std::span(file).subspan(kHeaderBytes);
  if (!net::AeadCipher(kAlgorithm, key)
           .OpenMessage(header.nonce, ByteView(file).first(kHeaderBytes), message)) {
    return Status(StatusCode::kCorruption, "the file is damaged, or has another key");
  }
  return CopyBytes(message.first(message.size() - net::kAeadTagBytes));
}

}  // namespace codedlm::disk_cache
