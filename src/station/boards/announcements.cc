#include "station/boards/announcements.h"

#include "station/boards/enrollment_protocol.h"
#include "station/boards/host_addresses.h"

namespace codedlm::station {
namespace {

using boost::asio::ip::udp;

constexpr std::string_view kAnnouncement = "codedlm enrollment 1";
constexpr int kMaxDatagramsPerCall = 256;

}  // namespace

Announcer::Announcer(net::AsioEventLoop& loop, std::string station_host,
                     std::vector<std::string> board_addresses)
    : station_host_(std::move(station_host)),
      board_addresses_(std::move(board_addresses)),
      socket_(loop.GetIoContext(), udp::v4()),
      timer_(loop, std::chrono::seconds(1), [this] { SendAnnouncements(); }) {
  socket_.set_option(udp::socket::broadcast(true));
  socket_.non_blocking(true);
}

void Announcer::SendAnnouncements() {
  std::set<std::string> destinations = ListBroadcastAddresses(station_host_);
  destinations.insert(board_addresses_.begin(), board_addresses_.end());
  for (const std::string& destination : destinations) {
    boost::system::error_code ignored_error;  // The next period sends it again.
    socket_.send_to(boost::asio::buffer(kAnnouncement),
                    {boost::asio::ip::make_address_v4(destination), kEnrollmentPort}, 0,
                    ignored_error);
  }
}

AnnouncementReceiver::AnnouncementReceiver(net::AsioEventLoop& loop)
    : socket_(loop.GetIoContext(), udp::v4()) {
  socket_.non_blocking(true);
}

Status AnnouncementReceiver::BindPort() {
  boost::system::error_code error;
  socket_.bind({udp::v4(), kEnrollmentPort}, error);
  if (!error) return {};
  return MakeError(StatusCode::kIoError, "cannot listen on UDP port {}: {}", kEnrollmentPort,
                   error.message());
}

std::set<std::string> AnnouncementReceiver::ReceiveAnnouncements() {
  std::set<std::string> senders;
  for (int count = 0; count < kMaxDatagramsPerCall; ++count) {
    std::array<char, 64> datagram{};
    udp::endpoint sender;
    boost::system::error_code error;
    const size_t size = socket_.receive_from(boost::asio::buffer(datagram), sender, 0, error);
    if (error) break;
    if (std::string_view(datagram.data(), size) == kAnnouncement) {
      senders.insert(sender.address().to_string());
    }
  }
  return senders;
}

}  // namespace codedlm::station
