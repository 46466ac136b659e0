#include "station/transports.h"

#include "base/thread_pool.h"
#include "net/multicast/frame_trailer.h"
#include "net/multicast/multicast_transport.h"

namespace codedlm::station {
namespace {

constexpr const char* kDeviceChannel = "devices";

}  // namespace

Duration GetPollDuration(uint32_t thread_count, uint32_t busy_poll_microseconds) {
  const std::chrono::microseconds configured(busy_poll_microseconds);
  return thread_count > 1 ? std::max(configured, kMinPollDuration) : configured;
}

Result<std::unique_ptr<Transport>> ListenForDevices(net::AsioEventLoop& loop,
                                                    const CoordinatorConfig& config) {
  net::TlsTransportOptions options{
      .channel_name = kDeviceChannel,
      .credentials = config.credentials,
      .peer_role = net::NodeRole::kDevice,
      .peer_count = config.device_count,
      .listen_endpoint = net::Endpoint{config.listen_address, config.GetOwnAddress().device_port}};
  options.limits.max_payload_bytes = kMaxDevicePayloadBytes;
  options.limits.max_header_bytes = 64 << 10;  // The largest valid header has 1,024 block names.
  options.limits.padding_header = net::MakePaddingHeader();
  CODEDLM_ASSIGN_OR_RETURN(auto connections, net::CreateTlsTransport(loop, std::move(options)));
  net::FanOutOptions fan_out{.uses_relays = config.use_relays,
                             .uses_reply_datagrams = config.use_multicast || config.use_relays,
                             .tagged_recipient_limit = net::MeasureTaggedRecipientLimit()};
  if (config.use_multicast)
    fan_out.group = net::DrawMulticastGroup(config.GetOwnAddress().device_port);
  return net::AddMulticastSender(loop, std::move(connections), fan_out);
}

Result<std::unique_ptr<Transport>> ConnectToCoordinators(net::AsioEventLoop& loop,
                                                         const DeviceConfig& config) {
  net::TlsTransportOptions options{.channel_name = kDeviceChannel,
                                   .credentials = config.credentials,
                                   .peer_count = static_cast<uint32_t>(config.coordinators.size())};
  options.limits.padding_header = net::MakePaddingHeader();
  for (uint32_t id = 0; id < options.peer_count; ++id) {
    options.dial_endpoints[id] = config.coordinators[id];
  }
  CODEDLM_ASSIGN_OR_RETURN(auto connections, net::CreateTlsTransport(loop, std::move(options)));
  return net::AddMulticastReceiver(loop, std::move(connections));
}

Result<std::unique_ptr<Transport>> ConnectCoordinatorMesh(net::AsioEventLoop& loop,
                                                          const CoordinatorConfig& config,
                                                          uint16_t CoordinatorAddress::*port) {
  net::TlsTransportOptions options{
      .channel_name = port == &CoordinatorAddress::control_port ? "control" : "cache",
      .credentials = config.credentials,
      .peer_count = static_cast<uint32_t>(config.coordinators.size()),
      .listen_endpoint = net::Endpoint{config.listen_address, config.GetOwnAddress().*port}};
  // Of each pair, the higher id dials the lower one.
  for (uint32_t id = 0; id < config.id; ++id) {
    options.dial_endpoints[id] = {config.coordinators[id].host, config.coordinators[id].*port};
  }
  CODEDLM_ASSIGN_OR_RETURN(auto connections, net::CreateTlsTransport(loop, std::move(options)));
  return std::unique_ptr<Transport>(std::move(connections));
}

}  // namespace codedlm::station
