#pragma once

#include <map>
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
  // The remaining members are as in BoardReport. The error and the reason are printable ASCII.
  std::string error;
  bool is_coordinator_replaced = false;
  std::string coordinator_data_directory;
  std::string coordinator_config_digest;
  std::string spec_record;
  bool is_starting = false;
  std::string rejected_revision;
  std::string rejection_reason;
  bool has_write_error = false;
  uint32_t etcd_minor_version = 0;
  bool is_on_trial = false;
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
// Fails unless exactly one of `boards` has `name`, or if that one reports an error.
Result<ReportingBoard> FindBoard(const std::vector<ReportingBoard>& boards, std::string_view name);

// Returns the board with the latest generation of each node of `spec`, in the order of the nodes.
// The board of a replaced coordinator counts as absent. `coordinator_generations` has the store's
// generations by id, as far as they are known. The returned boards omit nodes that `spec` lacks.
std::vector<ReportingBoard> SelectMemberBoards(
    const StationSpec& spec, const std::map<uint32_t, uint32_t>& coordinator_generations,
    std::vector<ReportingBoard> boards);

// Fails if `board`, as coordinator `id`, would have an older etcd than all other voters in
// `boards`. etcd refuses such a member.
Status CheckBoardCanJoinStore(const ReportingBoard& board, uint32_t id, size_t coordinator_count,
                              const std::vector<ReportingBoard>& boards);

// Whether `node` of `board` has the configuration of `record`.
// `coordinator_directory` is as for MakeNodeFiles.
bool HasSpecFiles(const std::filesystem::path& coordinator_directory, const SpecRecord& record,
                  const ReportingBoard& board, const ReportedNode& node);

}  // namespace codedlm::station
