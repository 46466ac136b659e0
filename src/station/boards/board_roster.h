#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "station/boards/node_files.h"

namespace codedlm::station {

// A node whose certificate this station's CA has issued for the reporting board's key.
struct ReportedNode {
  NodeName name;
  uint32_t generation = 0;
  std::string approved_serial;  // From the certificate.
  NodeCertificates certificates;
  std::string files_digest;
};

struct ReportingBoard {
  // The start of the key's fingerprint, which tells apart boards that claim one serial number.
  // No serial number has an underscore, so no board can claim another's id.
  std::string GetId() const { return "key_" + key_fingerprint.substr(0, 20); }

  std::string serial;  // As the board claims it. Satisfies IsValidSerial.
  std::string address;
  std::shared_ptr<X509> certificate;  // Self-signed. The board has proved that it holds the key.
  std::string key_fingerprint;
  std::vector<ReportedNode> nodes;  // Empty for a blank board.
  TimePoint report_time;
  std::string error;                        // As in BoardReport. Printable ASCII.
  bool keeps_relative_directories = false;  // As in BoardReport.
  bool is_coordinator_replaced = false;     // As in BoardReport.
  std::string coordinator_data_directory;   // As in BoardReport.
};

// The boards that have recently reported to one enrollment server.
class BoardRoster {
 public:
  static constexpr size_t kMaxBoardCount = 256;
  static constexpr Duration kReportLifetime = std::chrono::seconds(15);

  // Replaces the entries with the same key or address, so one address cannot fill the roster.
  Status AddBoard(const ReportingBoard& board);
  std::vector<ReportingBoard> ListBoards(TimePoint now) const;  // By serial number.

 private:
  std::vector<ReportingBoard> boards_;
};

// Whether `name` is the board's serial number or its id, in either case.
bool HasBoardName(const ReportingBoard& board, std::string_view name);
// Fails unless exactly one of `boards` has `name`.
Result<ReportingBoard> FindBoard(const std::vector<ReportingBoard>& boards, std::string_view name);

}  // namespace codedlm::station
