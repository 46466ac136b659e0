// Parses arbitrary bytes as a registry message, as a registry record and as a member key.

#include <openssl/evp.h>

#include "base/bytes.h"
#include "cooperative/member_key.h"
#include "cooperative/registry.h"
#include "cooperative/signature.h"

namespace codedlm::cooperative {
namespace {

void CheckRegistryBytes(const std::shared_ptr<EVP_PKEY>& key, const std::string& bytes) {
  Registry registry(key);
  if (const Result<RegistryUpdate> update = DecodeRegistryUpdate(bytes); update.IsOk()) {
    CODEDLM_CHECK(registry.MergeRecords(update->signed_records).IsOk() ==
                  update->signed_records.empty());
    CODEDLM_CHECK(DecodeRegistryUpdate(EncodeRegistryUpdate(*update))->summary == update->summary);
  }
  const bool is_merged = registry.MergeRecord(SignMessage(*key, "registry record 1", bytes)).IsOk();
  CODEDLM_CHECK(registry.ListBucketRecords(~uint64_t{0}).size() == (is_merged ? 1 : 0));
}

void CheckMemberKeyText(EVP_PKEY& key, const std::string& text) {
  CODEDLM_CHECK(!VerifyMemberKey(key, std::string(kMemberKeyPrefix) + text));
  CODEDLM_CHECK(ParseKeyId(text).revocation_ids.size() <= text.size());
  const std::string member_key = IssueMemberKey(key, text);
  CODEDLM_CHECK(VerifyMemberKey(key, member_key) == text);
  CODEDLM_CHECK(text.empty() || !VerifyMemberKey(key, member_key + text));
}

}  // namespace
}  // namespace codedlm::cooperative

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                             EVP_PKEY_free);
  const std::string bytes(codedlm::ViewText({data, size}));
  codedlm::cooperative::CheckRegistryBytes(key, bytes);
  codedlm::cooperative::CheckMemberKeyText(*key, bytes);
  return 0;
}
