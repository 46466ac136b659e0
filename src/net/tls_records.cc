#include "net/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <string>

namespace codedlm::net {
namespace {

// A handshake message of one byte, which asks for no update in return.
constexpr std::array<uint8_t, 5> kKeyUpdateMessage = {SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                      SSL_KEY_UPDATE_NOT_REQUESTED};
// The header, the content type and the tag.
constexpr size_t kRecordOverheadBytes = kRecordHeaderBytes + 1 + kAeadTagBytes;

// HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context. Both suites use SHA-256.
void ExpandLabel(TrafficSecret secret, std::string label, std::span<uint8_t> output) {
  static EVP_KDF* const kFunction = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(
      EVP_KDF_CTX_new(kFunction), EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  CODEDLM_CHECK(context != nullptr && EVP_KDF_derive(context.get(), output.data(), output.size(),
                                                     parameters.data()) == 1);
}

Status MakeRecordError(std::string_view reason) {
  return MakeError(StatusCode::kUnavailable, "TLS error: {}", reason);
}

}  // namespace

RecordCipher::RecordCipher(const RecordKeys& keys) : keys_(keys) { InstallKey(); }

void RecordCipher::InstallKey() {
  std::array<uint8_t, 32> key_storage{};
  const std::span<uint8_t> key = std::span(key_storage).first(GetKeySize(keys_.algorithm));
  ExpandLabel(keys_.secret, "key", key);
  ExpandLabel(keys_.secret, "iv", base_nonce_);
  cipher_.emplace(keys_.algorithm, key);
  sequence_ = 0;
}

void RecordCipher::UpdateKey() {
  ExpandLabel(keys_.secret, "traffic upd", keys_.secret);
  InstallKey();
}

AeadNonce RecordCipher::MakeNonce() const {
  AeadNonce nonce = base_nonce_;
  for (size_t index = 0; index < sizeof(sequence_); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(sequence_ >> (8 * index));
  }
  return nonce;
}

void RecordCipher::AdvanceSequence() {
  ++sequence_;
  if (!keys_.ocb_secret) return;
  keys_.algorithm = AeadAlgorithm::kAes128Ocb;
  keys_.secret = *keys_.ocb_secret;
  keys_.ocb_secret.reset();
  InstallKey();
}

void RecordCipher::SealRecord(std::span<uint8_t> record) {
  cipher_->SealMessage(MakeNonce(), record.first(kRecordHeaderBytes),
                       record.subspan(kRecordHeaderBytes));
  AdvanceSequence();
}

bool RecordCipher::OpenRecord(std::span<uint8_t> record) {
  const bool is_authentic = cipher_->OpenMessage(MakeNonce(), record.first(kRecordHeaderBytes),
                                                 record.subspan(kRecordHeaderBytes));
  if (is_authentic) AdvanceSequence();
  return is_authentic;
}

std::span<uint8_t> RecordWriter::StartRecord(Bytes& output, size_t content_bytes) {
  CODEDLM_CHECK(content_bytes <= kMaxRecordContentBytes);
  const size_t offset = output.size();
  output.resize(offset + kRecordOverheadBytes + content_bytes);
  return std::span(output).subspan(offset + kRecordHeaderBytes, content_bytes);
}

void RecordWriter::FinishRecord(Bytes& output, size_t content_bytes, bool is_key_update) {
  const std::span<uint8_t> record = std::span(output).last(kRecordOverheadBytes + content_bytes);
  const size_t body_bytes = record.size() - kRecordHeaderBytes;
  const std::array<uint8_t, kRecordHeaderBytes> header = {
      SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR, TLS1_2_VERSION_MINOR,
      static_cast<uint8_t>(body_bytes >> 8), static_cast<uint8_t>(body_bytes)};
  std::ranges::copy(header, record.data());
  record[kRecordHeaderBytes + content_bytes] =
      is_key_update ? SSL3_RT_HANDSHAKE : SSL3_RT_APPLICATION_DATA;
  cipher_.SealRecord(record);
}

void RecordWriter::AppendKeyUpdate(Bytes& output) {
  std::ranges::copy(kKeyUpdateMessage, StartRecord(output, kKeyUpdateMessage.size()).data());
  FinishRecord(output, kKeyUpdateMessage.size(), /*is_key_update=*/true);
  cipher_.UpdateKey();
}

Result<std::optional<ByteView>> RecordReader::ConsumeRecord(std::span<uint8_t>& input) {
  if (input.size() < kRecordHeaderBytes) return std::optional<ByteView>();
  const size_t record_bytes = kRecordHeaderBytes + input[3] * size_t{256} + input[4];
  if (input[0] != SSL3_RT_APPLICATION_DATA || record_bytes > kMaxRecordBytes) {
    return MakeRecordError(
        fmt::format("a record has type {} and {} bytes; expected type {} and at most {}", input[0],
                    record_bytes, SSL3_RT_APPLICATION_DATA, kMaxRecordBytes));
  }
  if (input.size() < record_bytes) return std::optional<ByteView>();
  const std::span<uint8_t> record = input.first(record_bytes);
  input = input.subspan(record_bytes);
  if (!cipher_.OpenRecord(record)) return MakeRecordError("a record fails its authentication");
  ++record_count_;

  // The content is followed by its type, and by any number of zeros.
  ByteView content = record.first(record_bytes - kAeadTagBytes).subspan(kRecordHeaderBytes);
  while (!content.empty() && content.back() == 0) content = content.first(content.size() - 1);
  if (content.empty()) return MakeRecordError("a record has no content type");
  const uint8_t content_type = content.back();
  content = content.first(content.size() - 1);
  if (content_type == SSL3_RT_APPLICATION_DATA) return std::optional(content);
  CODEDLM_RETURN_IF_ERROR(HandleControlRecord(content_type, content));
  return std::optional(ByteView());
}

Status RecordReader::HandleControlRecord(uint8_t content_type, ByteView content) {
  if (content_type == SSL3_RT_ALERT && content.size() == 2) {
    return MakeRecordError(
        fmt::format("the peer ended the session ({})", SSL_alert_desc_string_long(content[1])));
  }
  if (content_type != SSL3_RT_HANDSHAKE || !std::ranges::equal(content, kKeyUpdateMessage)) {
    return MakeRecordError(fmt::format("unexpected record of content type {} and {} bytes",
                                       content_type, content.size()));
  }
  if (++key_update_count_ > 1 + record_count_ / records_per_key_) {
    return MakeRecordError("the peer sent too many key updates");
  }
  cipher_.UpdateKey();
  return {};
}

}  // namespace codedlm::net
