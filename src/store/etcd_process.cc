#include "store/etcd_process.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <regex>
#include <utility>
#include <vector>

#include "base/child_process.h"
#include "base/file.h"
#include "net/endpoint.h"
#include "store/key_value_store.h"

namespace codedlm::store {
namespace {

constexpr int kSnapshotEntryCount = 2000;
constexpr int kHeartbeatsPerElectionTimeout = 10;

std::string MakeUrl(const std::string& host, uint16_t port) {
  return "https://" + net::FormatEndpoint({host, port});
}

// The caller's environment is not inherited, because etcd reads its options from ETCD_ variables.
std::vector<std::string> BuildEnvironment() {
  return {
      // A second thread costs more in wake-ups than it gains.
      "GOMAXPROCS=1",
      // The CA identifies peers; their source address may differ from the certificate's host. As a
      // variable, this is only a warning for a version of etcd that has renamed the option.
      "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true",
#ifdef __aarch64__
      "ETCD_UNSUPPORTED_ARCH=arm64",  // etcd 3.4 refuses to start without it.
#endif
  };
}

}  // namespace

Result<uint32_t> ReadEtcdMinorVersion(const std::string& executable) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string output,
                           ReadProcessOutput({executable, "--version"}, BuildEnvironment()));
  const std::string line = output.substr(0, output.find('\n'));
  const std::regex supported(R"(etcd Version: 3\.(4\.(2[3-9]|[3-9]\d)|5\.\d+))");
  if (std::regex_match(line, supported)) return line.starts_with("etcd Version: 3.4") ? 4U : 5U;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} reports '{}', but only etcd 3.4 from 3.4.23 and etcd 3.5 are supported; "
                   "install one of them, or set etcd_executable",
                   executable, line);
}

Status CheckEtcdCanJoin(uint32_t minor_version, const std::vector<uint32_t>& member_versions) {
  const uint32_t cluster_version = member_versions.empty() ? 0 : std::ranges::min(member_versions);
  if (minor_version == 0 || minor_version >= cluster_version) return {};
  return MakeError(StatusCode::kConflict,
                   "its etcd 3.{0} cannot join the other voters' etcd 3.{1}; install etcd 3.{1} on "
                   "its board, and reboot that",
                   minor_version, cluster_version);
}

std::string MakeMemberName(uint32_t coordinator_id) {
  return fmt::format("coordinator-{}", coordinator_id);
}

std::string MakePeerUrl(const EtcdAddress& address) {
  return MakeUrl(address.host, address.peer_port);
}

std::string GetLocalHost(const EtcdOptions& options) {
  const std::string& address = options.listen_address;
  return address == "0.0.0.0" || address == "::" ? "127.0.0.1" : address;
}

std::optional<uint32_t> FindMemberOwner(const EtcdOptions& options, const VoterStates& voters,
                                        const std::vector<EtcdMember>& members,
                                        const EtcdMember& member) {
  // The id decides, because a voter can move to another's former URL. The name comes last, because
  // a process that runs on a cloned disk renames the original's member.
  std::optional<uint32_t> addressed_id;
  std::optional<uint32_t> named_id;
  for (uint32_t id = 0; id < voters.size(); ++id) {
    const uint64_t member_id = voters[id] == nullptr ? 0 : voters[id]->member_id();
    if (member_id == member.id) return id;
    if (std::ranges::count(members, member_id, &EtcdMember::id) > 0) continue;
    if (member.peer_url == MakePeerUrl(options.coordinators[id])) addressed_id = id;
    if (member.name == MakeMemberName(id)) named_id = id;
  }
  return addressed_id ? addressed_id : named_id;
}

EtcdProcess::~EtcdProcess() {
  if (!IsStarted()) return;
  kill(pid_, SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

std::vector<std::string> EtcdProcess::BuildArguments(const EtcdLaunch& launch) const {
  const EtcdAddress& address = options_.coordinators[options_.coordinator_id];
  std::string voters;
  for (uint32_t id = 0; id < GetVoterCount(options_.coordinators.size()); ++id) {
    voters +=
        (id == 0 ? "" : ",") + MakeMemberName(id) + "=" + MakePeerUrl(options_.coordinators[id]);
  }
  const int64_t election_milliseconds = options_.election_timeout.count();
  std::vector<std::string> arguments = {
      options_.executable,
      "--name=" + MakeMemberName(options_.coordinator_id),
      "--data-dir=" + directory_.GetDataDirectory().string(),
      "--listen-client-urls=" + MakeUrl(options_.listen_address, address.client_port),
      "--advertise-client-urls=" + MakeUrl(address.host, address.client_port),
      "--listen-peer-urls=" + MakeUrl(options_.listen_address, address.peer_port),
      "--initial-advertise-peer-urls=" + MakePeerUrl(address),
      "--initial-cluster=" + (launch.members.empty() ? voters : launch.members),
      "--initial-cluster-token=codedlm",
      fmt::format("--initial-cluster-state={}", launch.creates_cluster ? "new" : "existing"),
      fmt::format("--force-new-cluster={}", launch.forces_new_cluster),
      fmt::format("--election-timeout={}", election_milliseconds),
      fmt::format("--heartbeat-interval={}", election_milliseconds / kHeartbeatsPerElectionTimeout),
      "--pre-vote=true",
      // The check delays each change by 5 s, and MemberAdmitter only removes stopped members.
      "--strict-reconfig-check=false",
      fmt::format("--max-txn-ops={}", kMaxTransactionOperations),
      fmt::format("--quota-backend-bytes={}", options_.database_quota_bytes),
      // The write-ahead log gives durability; the database may lag, which spares the SD card.
      "--backend-batch-interval=10s",
      fmt::format("--snapshot-count={}", launch.forces_new_cluster ? 1 : kSnapshotEntryCount),
      "--max-snapshots=2",
      "--max-wals=2",
      "--logger=zap",
      "--log-level=warn",
  };
  const net::TlsCredentials& credentials = options_.credentials;
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "cert-file=" + credentials.certificate_file.string());
    arguments.push_back(prefix + "key-file=" + credentials.key_file.string());
    arguments.push_back(prefix + "trusted-ca-file=" + credentials.coordinator_ca_file.string());
    arguments.push_back(prefix + "client-cert-auth=true");
  }
  if (launch.only_peer) {
    arguments.push_back("--peer-cert-allowed-cn=" +
                        net::FormatCommonName(net::NodeRole::kCoordinator, *launch.only_peer));
  }
  return arguments;
}

Status EtcdProcess::StartProcess(const EtcdLaunch& launch) {
  CODEDLM_CHECK(!IsStarted());
  is_suspended_ = false;
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(options_.directory));
  CODEDLM_ASSIGN_OR_RETURN(
      pid_,
      codedlm::StartProcess(BuildArguments(launch), directory_.GetLogFile(), BuildEnvironment()));
  return {};
}

void EtcdProcess::StopProcess() {
  if (IsStarted() && !std::exchange(is_stopping_, true)) kill(pid_, SIGKILL);
}

void EtcdProcess::SetSuspended(bool is_suspended) {
  if (IsStarted() && std::exchange(is_suspended_, is_suspended) != is_suspended) {
    kill(pid_, is_suspended ? SIGSTOP : SIGCONT);
  }
}

std::optional<std::string> EtcdProcess::PollExit() {
  int wait_status = 0;
  if (!IsStarted() || waitpid(pid_, &wait_status, WNOHANG) == 0) return std::nullopt;
  pid_ = 0;
  if (std::exchange(is_stopping_, false)) return std::nullopt;
  return fmt::format("etcd {}; see {}", DescribeExit(wait_status),
                     directory_.GetLogFile().string());
}

EventLoop::Task EtcdProcess::MakeExtentInitializer() const {
  return [extents = extents_, pid = pid_] { extents->InitializeNextExtent(pid); };
}

std::function<uint64_t()> EtcdProcess::MakeProgressReader() const {
  return std::bind_front(MeasureDiskProgress, pid_,
                         directory_.GetDataDirectory() / "member" / "snap");
}

std::function<std::vector<EtcdMember>()> EtcdProcess::MakeMemberReader() const {
  return [options = options_] {
    const uint16_t port = options.coordinators[options.coordinator_id].peer_port;
    const auto members = FetchStoredMembers(options.credentials, {GetLocalHost(options), port});
    return members.IsOk() ? *members : std::vector<EtcdMember>();
  };
}

}  // namespace codedlm::store
