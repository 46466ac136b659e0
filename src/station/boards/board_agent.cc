#include "station/boards/board_agent.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <future>
#include <map>

#include "base/file.h"
#include "net/http/http_client.h"
#include "station/boards/announcements.h"
#include "station/boards/board_directory.h"
#include "station/boards/config_trial.h"
#include "station/boards/enrollment_protocol.h"
#include "station/boards/host_addresses.h"
#include "station/boards/join_file.h"
#include "station/config_parser.h"
#include "station/node_supervisor.h"
#include "station/spec_record.h"
#include "store/etcd_process.h"

namespace codedlm::station {
namespace {

constexpr Duration kAgentTickPeriod = std::chrono::milliseconds(200);
constexpr Duration kReportPeriod = std::chrono::seconds(1);
constexpr Duration kSettledReportPeriod = std::chrono::seconds(10);
constexpr Duration kReportTimeout = std::chrono::seconds(5);
constexpr Duration kAnnouncementLifetime = std::chrono::seconds(5);
constexpr Duration kAddressCheckPeriod = std::chrono::seconds(2);
// A coordinator restarts if no server has reported its replacement for this long.
constexpr Duration kSuspensionTimeout = std::chrono::seconds(15);
// After this time, no reply can rest on a heartbeat or a vote of a stopped coordinator.
constexpr Duration kErasureDelay = 2 * kReportTimeout;
// A replaced coordinator keeps a static address this much longer. It may be the board's only one,
// over which the reply for the erasure must arrive.
constexpr Duration kStaticAddressDelay = kReportTimeout;
// Limits how often a write that keeps failing restarts the nodes.
constexpr Duration kWriteRetryDelay = std::chrono::seconds(30);
constexpr size_t kMaxAnnouncedServerCount = 64;
constexpr size_t kMaxReplyBytes = 8 << 20;

Result<std::string> ReadBoardSerial() {
  for (const char* path : {"/sys/firmware/devicetree/base/serial-number", "/etc/machine-id"}) {
    const Result<std::string> text = ReadSecretFile(path);
    const std::string serial = text.IsOk() ? text->substr(0, text->find('\0')) : "";
    if (IsValidSerial(serial)) return serial;
  }
  return MakeError(StatusCode::kNotFound,
                   "this machine has neither a serial number nor a machine id; give --serial");
}

Result<proto::EnrollmentReply> SendReport(const std::string& host,
                                          const net::TlsCredentials& credentials,
                                          const proto::BoardReport& report) {
  net::HttpClientOptions options{.timeout = kReportTimeout};
  CODEDLM_ASSIGN_OR_RETURN(options.tls_context, net::CreateMutualTlsContext(
                                                    credentials, credentials.coordinator_ca_file));
  SSL_CTX_set_verify_depth(options.tls_context.get(), 1);
  const net::HttpRequest request{"POST", kEnrollmentPath, {}, report.SerializeAsString()};
  CODEDLM_ASSIGN_OR_RETURN(const auto call,
                           net::HttpCall::Start({true, {host, kEnrollmentPort}}, request, options));
  CODEDLM_ASSIGN_OR_RETURN(const std::string body, call->ReadBody(kMaxReplyBytes));
  proto::EnrollmentReply reply;
  if (call->GetResponse().status == 200 && reply.ParseFromString(body)) return reply;
  return MakeError(StatusCode::kUnavailable, "HTTP {}: {:.300}", call->GetResponse().status, body);
}

// Logs `message` on one line, unless it equals `last_message`.
void LogChange(std::string_view subject, std::string message, std::string& last_message) {
  std::ranges::replace_if(
      message, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, ' ');
  if (message != last_message && !message.empty()) spdlog::info("{}: {}", subject, message);
  last_message = std::move(message);
}

class BoardAgent {
 public:
  BoardAgent(net::AsioEventLoop& loop, BoardDirectory directory,
             std::vector<std::string> join_addresses)
      : loop_(loop),
        directory_(std::move(directory)),
        trial_(directory_, loop.GetTime()),
        join_addresses_(std::move(join_addresses)),
        announcements_(loop) {}

  Status StartAgent() {
    CODEDLM_RETURN_IF_ERROR(announcements_.BindPort());
    HandleWriteResult(trial_.FinishRevert());
    if (const Result<Bytes> host = ReadFile(directory_.GetReleasedAddressFile()); host.IsOk())
      released_host_ = ViewText(*host);
    return LoadNodes();
  }

  Status RunTick() {
    const TimePoint now = loop_.GetTime();
    UpdateServers(now);
    for (auto& [host, server] : servers_) CODEDLM_RETURN_IF_ERROR(PollServer(host, server, now));
    CODEDLM_RETURN_IF_ERROR(UpdateSupervisor(now));
    ReleaseStaticAddresses(now);
    for (const NodeSupervisor::NodeExit& exit : supervisor_->CollectExits(now)) {
      spdlog::warn("{}", exit.description);
      if (++exit_count_ > 1) exit_error_ = exit.description + " repeatedly; see the board's log";
    }
    // Before the first DHCP lease of a boot, no error is caused by the files on trial.
    if (!address_error_.empty() && ListBroadcastAddresses("").empty()) {
      trial_.RestartTimeout(now);
      address_check_time_ = {};
      exit_error_.clear();
      exit_count_ = 0;
    }
    report_.set_is_coordinator_replaced(now < suspension_end_time_);
    std::string error = address_error_.empty() ? exit_error_ : address_error_;
    if (report_.nodes().empty()) error = directory_.CheckWritableSpace().GetMessage();
    if (error != report_.error()) {
      report_.set_error(error);
      for (auto& [host, server] : servers_) server.report_time = {};
    }
    const std::string failure = trial_.FindFailure(report_.error(), now);
    if (!failure.empty()) return RevertFiles(failure);
    if (trial_.IsReverting() && now >= write_retry_time_) {
      HandleWriteResult(trial_.FinishRevert());
      if (!trial_.IsReverting()) {
        supervisor_.reset();
        return LoadNodes();
      }
    }
    trial_.UpdateReport(now, report_);
    return supervisor_->StartDueNodes(now).GetStatus();
  }

 private:
  struct Server {
    TimePoint expiry_time;
    TimePoint report_time;
    std::future<Result<proto::EnrollmentReply>> reply;
    bool is_reply_stale = false;  // The board's nodes have changed since the report.
    bool needs_spec = false;
    std::string last_message;
  };

  // No failed write ends the agent, because the nodes can run with the files that they have.
  void HandleWriteResult(const Status& status) {
    LogChange("disk", status.GetMessage(), write_error_);
    write_retry_time_ = status.IsOk() ? TimePoint() : loop_.GetTime() + kWriteRetryDelay;
  }

  Status RevertFiles(const std::string& reason) {
    spdlog::warn("reverting to the previous configuration: {}", reason);
    supervisor_.reset();
    HandleWriteResult(trial_.RevertFiles(reason));
    return LoadNodes();
  }

  proto::BoardReport MakeReport(const Server& server) const {
    proto::BoardReport report = report_;
    if (!server.needs_spec || coordinator_host_.empty()) return report;
    const Result<SpecRecord> record =
        ReadLocalSpec(directory_.GetConfigFile(net::NodeRole::kCoordinator).parent_path());
    if (record.IsOk()) report.set_spec_record(FormatSpecCopy(*record));
    return report;
  }

  Status LoadNodes() {
    CODEDLM_ASSIGN_OR_RETURN(report_, directory_.MakeReport());
    trial_.UpdateReport(loop_.GetTime(), report_);
    fixed_hosts_ = {join_addresses_.begin(), join_addresses_.end()};
    const std::string former_host = std::exchange(coordinator_host_, "");
    address_check_time_ = {};
    has_address_conflict_ = false;
    address_error_.clear();
    exit_error_.clear();
    exit_count_ = 0;
    for (const net::NodeRole role : directory_.ListRoles()) {
      CODEDLM_RETURN_IF_ERROR(ReadStationHosts(role));
    }
    if (former_host != coordinator_host_) {
      CODEDLM_RETURN_IF_ERROR(RemoveHostAddress(former_host));
      suspended_address_.reset();
    }
    // A coordinator with an outdated report would plan to restart this board again.
    for (auto& [host, server] : servers_) {
      server.is_reply_stale = true;
      server.report_time = {};
    }
    if (report_.nodes().empty()) {
      report_.set_error(directory_.CheckWritableSpace().GetMessage());
      ReportEtcdVersion();
      spdlog::info("board {} is blank, and searches for a station", report_.serial());
    }
    return {};
  }

  // The coordinator does not run while it is suspended or another machine has its address, because
  // the voters would take it for the coordinator that runs there.
  Status UpdateSupervisor(TimePoint now) {
    const bool is_suspended = now < suspension_end_time_ || is_unconfigured_;
    if (!is_suspended && !coordinator_host_.empty() && now >= address_check_time_) {
      address_check_time_ = now + kAddressCheckPeriod;
      const Status status = suspended_address_ ? RestoreStaticAddress(*suspended_address_)
                                               : AddHostAddress(coordinator_host_);
      if (status.IsOk()) suspended_address_.reset();
      has_address_conflict_ = status.GetCode() == StatusCode::kConflict;
      LogChange("coordinator", status.GetMessage(), address_error_);
    }
    const bool was_enabled =
        std::exchange(is_coordinator_enabled_, !is_suspended && !has_address_conflict_);
    if (is_coordinator_enabled_) erasure_time_ = TimePoint::max();
    if (supervisor_ && was_enabled == is_coordinator_enabled_) return {};
    supervisor_.reset();
    if (!is_coordinator_enabled_) {
      erasure_time_ = std::min(erasure_time_, loop_.GetTime() + kErasureDelay);
      address_check_time_ = now + kAddressCheckPeriod;
      CODEDLM_RETURN_IF_ERROR(RemoveHostAddress(coordinator_host_));
    }
    std::vector<NodeProcess> processes;
    for (const net::NodeRole role : directory_.ListRoles()) {
      if (role == net::NodeRole::kCoordinator && !is_coordinator_enabled_) continue;
      const std::string name(net::GetRoleName(role));
      processes.push_back({name, {executable_, name, "--config", directory_.GetConfigFile(role)}});
    }
    supervisor_.emplace(std::move(processes));
    return {};
  }

  // The operating system adds a static address again at each boot, and may do so at any time.
  void ReleaseStaticAddresses(TimePoint now) {
    const auto release_address = [this](const std::string& host) {
      std::optional<StaticAddress> address = FindStaticAddress(host);
      if (!address) return address;
      const Status status = RemoveStaticAddress(*address);
      LogChange("address",
                status.IsOk() ? fmt::format("{} belongs to the coordinator's successor; give this "
                                            "board another address",
                                            host)
                              : status.GetMessage(),
                release_message_);
      return address;
    };
    if (!released_host_.empty() && released_host_ != coordinator_host_)
      release_address(released_host_);
    // The successor cannot serve, and so no erasure follows, while this board answers for it.
    if (!is_coordinator_enabled_ && now - kStaticAddressDelay >= erasure_time_ &&
        (now < suspension_end_time_ || suspended_address_)) {
      if (auto address = release_address(coordinator_host_))
        suspended_address_ = std::move(address);
    }
  }

  // A full disk must not prevent the erasure, which frees it.
  void SaveReleasedHost() {
    if (!suspended_address_ && !FindStaticAddress(coordinator_host_)) return;
    released_host_ = coordinator_host_;
    LogChange("address",
              WriteFileAtomically(directory_.GetReleasedAddressFile(), {ViewBytes(released_host_)})
                  .GetMessage(),
              release_message_);
  }

  // A coordinator reports a missing or unsupported etcd itself.
  void ReportEtcdVersion() {
    const Result<uint32_t> version = store::ReadEtcdMinorVersion(store::EtcdOptions().executable);
    report_.set_etcd_minor_version(version.IsOk() ? *version : 0);
  }

  Status ReadStationHosts(net::NodeRole role) {
    CODEDLM_ASSIGN_OR_RETURN(const toml::table config,
                             ReadTomlFile(directory_.GetConfigFile(role)));
    if (role == net::NodeRole::kCoordinator && !config.contains("etcd_executable"))
      ReportEtcdVersion();
    // The node's own parser is not used: a board whose node refuses its configuration must still
    // be able to receive a corrected one.
    for (size_t id = 0; config["coordinators"][id]; ++id) {
      const std::string host = config["coordinators"][id]["host"].value_or("");
      fixed_hosts_.insert(host);
      if (role == net::NodeRole::kCoordinator && config["id"].value<size_t>() == id) {
        coordinator_host_ = host;
      }
    }
    return {};
  }

  void UpdateServers(TimePoint now) {
    for (const std::string& host : fixed_hosts_) servers_[host].expiry_time = now;
    for (const std::string& host : announcements_.ReceiveAnnouncements()) {
      if (servers_.contains(host) ||
          servers_.size() < fixed_hosts_.size() + kMaxAnnouncedServerCount) {
        servers_[host].expiry_time = now + kAnnouncementLifetime;
      }
    }
    std::erase_if(servers_, [&](const auto& entry) {
      return entry.second.expiry_time < now && !entry.second.reply.valid();
    });
  }

  Status PollServer(const std::string& host, Server& server, TimePoint now) {
    if (!server.reply.valid()) {
      if (now < server.report_time) return {};
      server.reply = std::async(std::launch::async, SendReport, host, directory_.GetCredentials(),
                                MakeReport(server));
      server.is_reply_stale = false;
    }
    if (server.reply.wait_for(Duration()) != std::future_status::ready) return {};
    const Result<proto::EnrollmentReply> reply = server.reply.get();
    if (server.is_reply_stale) return {};
    const bool is_settled =
        reply.IsOk() ? reply->is_settled() && !reply->is_coordinator_replaced() && !is_unconfigured_
                     : reply.GetStatus().GetCode() == StatusCode::kPermissionDenied;
    server.report_time = now + (is_settled ? kSettledReportPeriod : kReportPeriod);
    server.needs_spec = reply.IsOk() && reply->needs_spec();
    const Status status = reply.IsOk() ? CheckReply(*reply) : reply.GetStatus();
    LogChange(host, status.IsOk() ? reply->message() : status.GetMessage(), server.last_message);
    return status.IsOk() ? ApplyReply(*reply, now) : Status();
  }

  Status CheckReply(const proto::EnrollmentReply& reply) const {
    for (const proto::NodeFiles& files : reply.nodes_to_install()) {
      CODEDLM_RETURN_IF_ERROR(directory_.CheckNodeFiles(files));
    }
    return {};
  }

  // A failed write is repeated at the next reply, so that a full disk stops no device.
  void SetUnconfigured(bool is_unconfigured) {
    is_unconfigured_ = is_unconfigured;
    LogChange("coordinator", directory_.SetUnconfiguredMarker(is_unconfigured).GetMessage(),
              marker_error_);
  }

  // A coordinator's data may be the only copy until the station serves without it.
  Status ApplyReply(const proto::EnrollmentReply& reply, TimePoint now) {
    if (reply.is_coordinator_replaced()) suspension_end_time_ = now + kSuspensionTimeout;
    if (reply.has_is_coordinator_in_spec()) SetUnconfigured(!reply.is_coordinator_in_spec());
    if (reply.is_confirmed()) trial_.ConfirmFiles();
    const bool removes_coordinator =
        reply.is_coordinator_replaced() && reply.is_successor_serving() && now >= erasure_time_;
    if (reply.nodes_to_install().empty() && !reply.is_device_replaced() && !removes_coordinator) {
      return {};
    }
    return TryChangeNodes(reply, removes_coordinator, now);
  }

  // A failed write is no error of this function. The report then has it as a rejection.
  Status TryChangeNodes(const proto::EnrollmentReply& reply, bool removes_coordinator,
                        TimePoint now) {
    const std::string& revision = reply.spec_revision();
    if (revision.empty() ? now < write_retry_time_ : revision == report_.rejected_revision()) {
      return {};
    }
    Status status = directory_.CheckWriteAccess(reply.nodes_to_install());
    if (status.IsOk()) status = trial_.BeginTrial(reply, now);
    const bool has_stopped_nodes = status.IsOk();
    if (has_stopped_nodes) {
      supervisor_.reset();
      trial_.RestartTimeout(loop_.GetTime());
      status = ChangeNodes(reply, removes_coordinator);
      // One of the board's two nodes may have its new files. RunTick repeats a failed revert.
      if (!status.IsOk()) HandleWriteResult(trial_.RevertFiles(status.GetMessage()));
    }
    HandleWriteResult(status);
    if (!status.IsOk()) trial_.RecordWriteError(revision, status);
    trial_.UpdateReport(now, report_);
    return has_stopped_nodes ? LoadNodes() : Status();
  }

  Status ChangeNodes(const proto::EnrollmentReply& reply, bool removes_coordinator) {
    if (reply.is_device_replaced()) {
      CODEDLM_RETURN_IF_ERROR(directory_.RemoveNode(net::NodeRole::kDevice));
    }
    if (removes_coordinator) {
      SaveReleasedHost();
      CODEDLM_RETURN_IF_ERROR(directory_.RemoveNode(net::NodeRole::kCoordinator));
      suspension_end_time_ = {};
      SetUnconfigured(false);
    }
    for (const proto::NodeFiles& files : reply.nodes_to_install()) {
      CODEDLM_RETURN_IF_ERROR(directory_.InstallNode(files));
    }
    return {};
  }

  net::AsioEventLoop& loop_;
  const std::string executable_ = std::filesystem::read_symlink("/proc/self/exe");
  BoardDirectory directory_;
  ConfigTrial trial_;
  std::vector<std::string> join_addresses_;
  AnnouncementReceiver announcements_;
  proto::BoardReport report_;
  std::set<std::string> fixed_hosts_;      // The servers that need no announcement.
  std::map<std::string, Server> servers_;  // By host.
  std::string coordinator_host_;           // Empty unless this board is a coordinator.
  TimePoint address_check_time_;
  std::string address_error_;
  std::optional<StaticAddress> suspended_address_;  // Of the coordinator, while it is removed.
  std::string released_host_;                       // As in GetReleasedAddressFile.
  std::string release_message_;
  bool has_address_conflict_ = false;
  bool is_coordinator_enabled_ = true;
  TimePoint suspension_end_time_;
  bool is_unconfigured_ = directory_.HasUnconfiguredMarker();  // The spec lacks the coordinator.
  std::string marker_error_;
  std::string write_error_;
  TimePoint write_retry_time_;
  TimePoint erasure_time_;   // The earliest at which the coordinator may be removed.
  uint32_t exit_count_ = 0;  // Of the nodes, since their files last changed.
  std::string exit_error_;
  std::optional<NodeSupervisor> supervisor_;
};

}  // namespace

Status RunBoardAgent(const BoardAgentOptions& options) {
  // This process keeps CAP_NET_ADMIN, but the nodes do not inherit it.
  prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0);
  CODEDLM_ASSIGN_OR_RETURN(const JoinFile join_file, ReadJoinFile(options.join_file));
  CODEDLM_ASSIGN_OR_RETURN(const std::string serial,
                           options.serial.empty() ? ReadBoardSerial() : options.serial);
  CODEDLM_ASSIGN_OR_RETURN(BoardDirectory directory,
                           BoardDirectory::Open(options.state_directory, serial, *join_file.root));
  net::AsioEventLoop loop;
  loop.StopOnTerminationSignals();
  BoardAgent agent(loop, std::move(directory), join_file.addresses);
  CODEDLM_RETURN_IF_ERROR(agent.StartAgent());
  Status status;
  const PeriodicTimer timer(loop, kAgentTickPeriod, [&] {
    status = agent.RunTick();
    if (!status.IsOk()) loop.StopLoop();
  });
  loop.RunLoop();
  return status;
}

}  // namespace codedlm::station
