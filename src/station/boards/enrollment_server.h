#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/tls_context.h"
#include "station/boards/board_roster.h"

namespace codedlm::net {
class AsioEventLoop;
}  // namespace codedlm::net

namespace codedlm::station {

struct EnrollmentServerOptions {
  std::string listen_address = "0.0.0.0";
  // Its HTTPS chain and key identify the server, and its CAs check the reported nodes.
  std::filesystem::path coordinator_directory;
  // As for Announcer.
  std::string station_host;
  std::vector<std::string> board_addresses;
  size_t max_report_bytes = 16 << 10;
  std::function<Result<proto::EnrollmentReply>(const ReportingBoard&)> make_reply;
};

// Announces itself to boards and answers their reports. Each coordinator runs one, and so does the
// operator's computer during `codedlm station setup` and `update`.
class EnrollmentServer {
 public:
  static Result<std::unique_ptr<EnrollmentServer>> Start(net::AsioEventLoop& loop,
                                                         EnrollmentServerOptions options);
  virtual ~EnrollmentServer() = default;

  virtual std::vector<ReportingBoard> ListBoards() const = 0;
  std::vector<ReportingBoard> ListBlankBoards() const;
};

}  // namespace codedlm::station
