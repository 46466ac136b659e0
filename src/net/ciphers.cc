#include "net/ciphers.h"

#include <gcrypt.h>

#include "base/status.h"

namespace codedlm::net {
namespace {

void InitializeGcrypt() {
  static const bool kIsInitialized = gcry_check_version(nullptr) != nullptr;
  CODEDLM_CHECK(kIsInitialized);
}

gcry_cipher_hd_t OpenCipher(int cipher, int mode) {
  InitializeGcrypt();
  gcry_cipher_hd_t handle = nullptr;
  CODEDLM_CHECK(gcry_cipher_open(&handle, cipher, mode, 0) == 0);
  return handle;
}

gcry_cipher_hd_t OpenAead(AeadAlgorithm algorithm) {
  if (algorithm == AeadAlgorithm::kChaCha20Poly1305) {
    return OpenCipher(GCRY_CIPHER_CHACHA20, GCRY_CIPHER_MODE_POLY1305);
  }
  return OpenCipher(GCRY_CIPHER_AES128, algorithm == AeadAlgorithm::kAes128Ocb
                                            ? GCRY_CIPHER_MODE_OCB
                                            : GCRY_CIPHER_MODE_GCM);
}

}  // namespace

void GcryptDeleter::operator()(gcry_cipher_handle* handle) const { gcry_cipher_close(handle); }

void GcryptDeleter::operator()(gcry_md_handle* handle) const { gcry_md_close(handle); }

AeadCipher::AeadCipher(AeadAlgorithm algorithm, ByteView key) : handle_(OpenAead(algorithm)) {
  CODEDLM_CHECK(key.size() == GetKeySize(algorithm) &&
                gcry_cipher_setkey(handle_.get(), key.data(), key.size()) == 0);
}

// OCB must know that the next call has all of the text.
void AeadCipher::StartMessage(const AeadNonce& nonce,
                              std::initializer_list<ByteView> associated_data) {
  CODEDLM_CHECK(gcry_cipher_setiv(handle_.get(), nonce.data(), nonce.size()) == 0);
  for (const ByteView part : associated_data)
    CODEDLM_CHECK(gcry_cipher_authenticate(handle_.get(), part.data(), part.size()) == 0);
  CODEDLM_CHECK(gcry_cipher_final(handle_.get()) == 0);
}

void AeadCipher::SealMessage(const AeadNonce& nonce, ByteView associated_data,
                             std::span<uint8_t> message) {
  CODEDLM_CHECK(message.size() >= kAeadTagBytes);
  StartMessage(nonce, {associated_data});
  const size_t text_bytes = message.size() - kAeadTagBytes;
  CODEDLM_CHECK(gcry_cipher_encrypt(handle_.get(), message.data(), text_bytes, nullptr, 0) == 0 &&
                gcry_cipher_gettag(handle_.get(), &message[text_bytes], kAeadTagBytes) == 0);
}

bool AeadCipher::OpenMessage(const AeadNonce& nonce, ByteView associated_data,
                             std::span<uint8_t> message) {
  if (message.size() < kAeadTagBytes) return false;
  StartMessage(nonce, {associated_data});
  const size_t text_bytes = message.size() - kAeadTagBytes;
  return gcry_cipher_decrypt(handle_.get(), message.data(), text_bytes, nullptr, 0) == 0 &&
         gcry_cipher_checktag(handle_.get(), &message[text_bytes], kAeadTagBytes) == 0;
}

AeadTag AeadCipher::ComputeTag(const AeadNonce& nonce, std::initializer_list<ByteView> parts) {
  StartMessage(nonce, parts);
  AeadTag tag;
  CODEDLM_CHECK(gcry_cipher_gettag(handle_.get(), tag.data(), tag.size()) == 0);
  return tag;
}

bool AeadCipher::VerifyTag(const AeadNonce& nonce, std::initializer_list<ByteView> parts,
                           const AeadTag& tag) {
  StartMessage(nonce, parts);
  return gcry_cipher_checktag(handle_.get(), tag.data(), tag.size()) == 0;
}

CounterCipher::CounterCipher() : handle_(OpenCipher(GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_CTR)) {}

void CounterCipher::StartStream(const Key& key) {
  constexpr std::array<uint8_t, 16> kCounter{};
  CODEDLM_CHECK(gcry_cipher_setkey(handle_.get(), key.data(), key.size()) == 0 &&
                gcry_cipher_setctr(handle_.get(), kCounter.data(), kCounter.size()) == 0);
}

void CounterCipher::TransformBytes(ByteView input, void* output) {
  CODEDLM_CHECK(input.empty() || gcry_cipher_encrypt(handle_.get(), output, input.size(),
                                                     input.data(), input.size()) == 0);
}

StreamHasher::StreamHasher() {
  InitializeGcrypt();
  gcry_md_hd_t handle = nullptr;
  CODEDLM_CHECK(gcry_md_open(&handle, GCRY_MD_SHA256, 0) == 0);
  handle_.reset(handle);
}

void StreamHasher::StartStream() { gcry_md_reset(handle_.get()); }

void StreamHasher::AddBytes(ByteView bytes) {
  gcry_md_write(handle_.get(), bytes.data(), bytes.size());
}

Digest StreamHasher::FinishDigest() {
  Digest digest;
  std::copy_n(gcry_md_read(handle_.get(), GCRY_MD_SHA256), digest.size(), digest.data());
  return digest;
}

}  // namespace codedlm::net
