// Reads an altered certificate as the enrollment server reads the one in a board's report.

#include <fuzzer/FuzzedDataProvider.h>

#include "net/tls_context.h"
#include "station/certificates.h"

namespace codedlm::station {
namespace {

void CheckAlteredCertificate(FuzzedDataProvider& provider) {
  static const CertifiedKey authority = CreateAuthority(net::NodeRole::kDevice);
  static const net::OpenSslPointer<X509> original =
      CertifyNodeKey(authority, *GenerateKey(), net::NodeRole::kDevice, {3, 1}, "", "serial");
  std::string text = FormatCertificate(*original);
  while (provider.remaining_bytes() > 0) {
    const auto offset = provider.ConsumeIntegralInRange<size_t>(0, text.size());
    const auto erased_count = provider.ConsumeIntegral<uint8_t>();
    text.replace(offset, erased_count, provider.ConsumeRandomLengthString());
  }
  const Result<CertificateChain> chain = ParseCertificates(text);
  if (!chain.IsOk()) return;
  X509& certificate = *chain->front();
  const std::optional<PeerIdentity> identity =
      net::ReadPeerIdentity(certificate, net::NodeRole::kDevice);
  const std::string fingerprint = GetKeyFingerprint(certificate);
  const std::string serial = GetSubjectAttribute(certificate, NID_serialNumber);
  if (!IsSignedBy(certificate, *authority.certificate)) return;
  CODEDLM_CHECK(identity && identity->index == 3 && identity->generation == 1);
  CODEDLM_CHECK(fingerprint == GetKeyFingerprint(*original) && serial == "serial");
}

}  // namespace
}  // namespace codedlm::station

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  codedlm::station::CheckAlteredCertificate(provider);
  return 0;
}
