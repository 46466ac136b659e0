#include "testing/tls/test_network.h"

#include "base/random.h"
#include "station/config_parser.h"

namespace codedlm::testing {

TestNetwork::TestNetwork() {
  const std::filesystem::path& path = directory_.GetPath();
  CODEDLM_CHECK(station::WriteCertificate(*coordinator_authority_.certificate,
                                          path / station::kCoordinatorCaFileName)
                    .IsOk());
  CODEDLM_CHECK(
      station::WriteCertificate(*device_authority_.certificate, path / station::kDeviceCaFileName)
          .IsOk());
}

net::TlsCredentials TestNetwork::IssueCredentials(net::NodeRole role,
                                                  const PeerIdentity& identity) {
  const std::filesystem::path& path = directory_.GetPath();
  ++issued_count_;
  net::TlsCredentials credentials{path / fmt::format("certificate-{}.pem", issued_count_),
                                  path / fmt::format("key-{}.pem", issued_count_),
                                  path / station::kCoordinatorCaFileName,
                                  path / station::kDeviceCaFileName};
  const station::CertifiedKey issued = station::IssueCertificate(
      role == net::NodeRole::kDevice ? device_authority_ : coordinator_authority_, role, identity,
      "127.0.0.1");
  CODEDLM_CHECK(
      station::WriteCertifiedKey(issued, credentials.certificate_file, credentials.key_file)
          .IsOk());
  return credentials;
}

net::Endpoint TestNetwork::ReserveEndpoint() { return {"127.0.0.1", *ports_.ReserveFreePort()}; }

net::TlsTransportOptions TestNetwork::MakeCoordinatorOptions() {
  return {.channel_name = "devices",
          .credentials = IssueCredentials(net::NodeRole::kCoordinator, {}),
          .peer_role = net::NodeRole::kDevice,
          .peer_count = kDeviceCount,
          .listen_endpoint = coordinator_endpoint_};
}

net::TlsTransportOptions TestNetwork::MakeDeviceOptions(const PeerIdentity& identity) {
  return {.channel_name = "devices",
          .credentials = IssueCredentials(net::NodeRole::kDevice, identity),
          .peer_count = 1,
          .dial_endpoints = {{0, coordinator_endpoint_}}};
}

bool RunLoopUntil(net::AsioEventLoop& loop, const std::function<bool()>& condition) {
  const TimePoint deadline = loop.GetTime() + std::chrono::minutes(1);
  while (!condition()) {
    if (loop.GetTime() > deadline) return false;
    loop.RunReadyTasks(std::chrono::milliseconds(5));
  }
  return true;
}

void RunLoopFor(net::AsioEventLoop& loop, Duration duration) {
  const TimePoint end = loop.GetTime() + duration;
  CODEDLM_CHECK(RunLoopUntil(loop, [&] { return loop.GetTime() >= end; }));
}

SharedBytes MakeRandomPayload(size_t size, uint64_t seed) {
  SplitMix64 generator(seed);
  Bytes payload(size);
  for (uint8_t& byte : payload) byte = static_cast<uint8_t>(generator.DrawBits());
  return MakeSharedBytes(std::move(payload));
}

}  // namespace codedlm::testing
