#pragma once

#include <boost/asio/ip/udp.hpp>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "net/asio_event_loop.h"

namespace codedlm::station {

// An announcement is a datagram that says that its sender is an enrollment server. It is only a
// hint: the board then authenticates the server by TLS.

// Announces this machine each second, on the network of `station_host` and to each of the IPv4
// `board_addresses`.
class Announcer {
 public:
  Announcer(net::AsioEventLoop& loop, std::string station_host,
            std::vector<std::string> board_addresses);

 private:
  void SendAnnouncements();

  std::string station_host_;
  std::vector<std::string> board_addresses_;
  boost::asio::ip::udp::socket socket_;
  PeriodicTimer timer_;
};

class AnnouncementReceiver {
 public:
  explicit AnnouncementReceiver(net::AsioEventLoop& loop);

  Status BindPort();
  // Returns the senders' addresses of the announcements that have arrived. Does not block.
  std::set<std::string> ReceiveAnnouncements();

 private:
  boost::asio::ip::udp::socket socket_;
};

}  // namespace codedlm::station
