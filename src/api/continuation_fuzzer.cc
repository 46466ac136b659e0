#include "api/continuation.h"

// No input may pass without the key of a coordinator of the CA, which nothing has certified.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::string kAuthority = codedlm::station::FormatCertificate(
      *codedlm::station::CreateAuthority(codedlm::net::NodeRole::kCoordinator).certificate);
  const auto continuation =
      codedlm::api::ParseContinuation({reinterpret_cast<const char*>(data), size});
  CODEDLM_CHECK(!continuation.IsOk() || !VerifyContinuation(*continuation, kAuthority).IsOk());
  return 0;
}
