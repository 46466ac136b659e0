#include "launcher/local_station.h"

#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/cpu_cores.h"
#include "base/file.h"
#include "base/thread_pool.h"
#include "launcher/core_list.h"
#include "launcher/local_spec.h"
#include "launcher/namespace_network.h"
#include "launcher/readiness.h"
#include "launcher/tcp_relay.h"
#include "model/model.h"
#include "station/node_supervisor.h"

namespace codedlm::launcher {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr uint32_t kClusterFileVersion = 1;
constexpr auto kPollInterval = std::chrono::milliseconds(50);
constexpr auto kLogRotationInterval = std::chrono::seconds(1);
constexpr auto kProgressInterval = std::chrono::seconds(3);
constexpr size_t kMaxModelCheckThreads = 8;

// Checks every digest of the model.
Status CheckModel(const fs::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const model::Model model, model::Model::Open(directory));
  CODEDLM_RETURN_IF_ERROR(model.ReadTextBundle().GetStatus());
  std::vector<Status> results(model.GetConfig().GetMatrixCount());
  ThreadPool(std::min(GetAvailableCpuCount(), kMaxModelCheckThreads))
      .ParallelFor(results.size(), [&](size_t index, size_t /*thread_index*/) {
        results[index] = model.OpenMatrix(static_cast<uint32_t>(index)).GetStatus();
      });
  for (const Status& result : results) CODEDLM_RETURN_IF_ERROR(result);
  return {};
}

Result<File> LockDirectory(const fs::path& path) {
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(path));
  CODEDLM_ASSIGN_OR_RETURN(File directory, File::OpenForReading(path));
  if (flock(directory.GetDescriptor(), LOCK_EX | LOCK_NB) != 0) {
    return MakeError(StatusCode::kConflict, "another `codedlm up` is running in {}", path.string());
  }
  return directory;
}

class LocalStation {
 public:
  explicit LocalStation(const LocalStationOptions& options)
      : options_(options), directory_(options.directory) {}

  ~LocalStation() {
    loop_.JoinBackgroundThread();
    std::error_code ignored;
    if (is_ready_) fs::remove(GetClusterFile(), ignored);
  }

  Status RunUntilStopped() {
    CODEDLM_RETURN_IF_ERROR(PrepareDirectory());
    // From here on, there is something to clean up.
    loop_.StopOnTerminationSignals();
    // nohup sets SIG_IGN, and then the station must outlive the terminal.
    if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {
      loop_.HandleSignal(SIGHUP, [this] { loop_.StopLoop(); });
    }
    if (options_.uses_namespaces) CODEDLM_RETURN_IF_ERROR(CreateNetwork());
    CODEDLM_RETURN_IF_ERROR(StartNodes());
    const PeriodicTimer node_timer(loop_, kPollInterval, [this] { StopOnError(SuperviseNodes()); });
    const PeriodicTimer log_timer(loop_, kLogRotationInterval,
                                  [this] { supervisor_->RotateLogs(); });
    next_progress_time_ = loop_.GetTime() + kProgressInterval;
    PollReadiness();
    loop_.RunLoop();
    spdlog::info("stopping the station");
    return result_;
  }

 private:
  fs::path GetClusterFile() const { return directory_.GetPath() / "cluster.json"; }
  fs::path GetCaFile() const { return directory_.GetCaFile(net::NodeRole::kCoordinator); }

  Status PrepareDirectory() {
    if (options_.core_list) {
      CODEDLM_ASSIGN_OR_RETURN(cores_, ParseCoreList(*options_.core_list, ListAllowedCores()));
    }
    CODEDLM_ASSIGN_OR_RETURN(lock_, LockDirectory(directory_.GetPath()));
    std::error_code ignored;
    fs::remove(GetClusterFile(), ignored);
    CODEDLM_ASSIGN_OR_RETURN(spec_, PlanLocalStation(options_, cores_, directory_, ports_));
    CODEDLM_RETURN_IF_ERROR(CheckModel(options_.model_directory));
    CODEDLM_RETURN_IF_ERROR(directory_.WriteSpec(spec_));
    nodes_ = spec_.ListNodes();
    // `station update --new-api-key` refuses a local station.
    CODEDLM_ASSIGN_OR_RETURN(const station::SpecRecord record,
                             directory_.RecordEdits(/*accepts_key_edit=*/true));
    for (const station::NodeName& node : nodes_) CODEDLM_RETURN_IF_ERROR(PrepareNode(record, node));
    return {};
  }

  Status PrepareNode(const station::SpecRecord& record, const station::NodeName& node) {
    CODEDLM_RETURN_IF_ERROR(directory_.EnrollNode(record, node).GetStatus());
    const fs::path config_file = directory_.GetConfigFile(node);
    if (node.role == net::NodeRole::kDevice) {
      CODEDLM_ASSIGN_OR_RETURN(const station::DeviceConfig config,
                               station::LoadDeviceConfig(config_file));
      return CreateDirectories(data_directories_.emplace_back(config.data_directory));
    }
    CODEDLM_ASSIGN_OR_RETURN(const station::CoordinatorConfig config,
                             station::LoadCoordinatorConfig(config_file));
    CODEDLM_RETURN_IF_ERROR(FindExecutable(config.etcd_executable)
                                .GetStatus()
                                .AddContext("coordinators need the etcd-server package"));
    api_key_ = config.api_key;
    urls_.push_back({config.use_https, {kLoopbackAddress, config.GetOwnAddress().api_port}});
    return CreateDirectories(data_directories_.emplace_back(config.data_directory));
  }

  Status CreateNetwork() {
    CODEDLM_ASSIGN_OR_RETURN(network_,
                             NamespaceNetwork::Create(directory_.GetPath(), spec_.ListBoards(),
                                                      options_.link_mbit_per_s));
    for (size_t id = 0; id < urls_.size(); ++id) {
      const net::Endpoint target{spec_.coordinators[id].host, spec_.coordinators[id].api_port};
      CODEDLM_ASSIGN_OR_RETURN(relays_.emplace_back(),
                               StartTcpRelay(loop_, urls_[id].endpoint, target,
                                             [this] { return network_->OpenSwitchSocket(); }));
    }
    return {};
  }

  // `ip netns exec` and `taskset` replace themselves with the node, so the pid is the node's.
  Result<std::vector<std::string>> MakeCommand(size_t node_index) const {
    const station::NodeName& node = nodes_[node_index];
    std::vector<std::string> command;
    const auto append = [&](const fs::path& program, std::vector<std::string> words) -> Status {
      CODEDLM_ASSIGN_OR_RETURN(command.emplace_back(), FindExecutable(program));
      command.insert(command.end(), words.begin(), words.end());
      return {};
    };
    if (network_) {
      CODEDLM_RETURN_IF_ERROR(
          append("ip", {"netns", "exec", network_->GetNamespace(spec_.GetBoard(node))}));
    }
    if (!cores_.empty()) {
      const uint32_t core = cores_[node_index % cores_.size()];
      CODEDLM_RETURN_IF_ERROR(append("taskset", {"--cpu-list", std::to_string(core)}));
    }
    CODEDLM_RETURN_IF_ERROR(
        node.role == net::NodeRole::kDevice && options_.uses_faulty_devices
            ? append(options_.executable.parent_path() / "codedlm-faulty-device", {})
            : append(options_.executable, {std::string(net::GetRoleName(node.role))}));
    command.insert(command.end(), {"--config", directory_.GetConfigFile(node).string()});
    return command;
  }

  Status StartNodes() {
    std::vector<station::NodeProcess> processes;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      CODEDLM_ASSIGN_OR_RETURN(auto command, MakeCommand(index));
      processes.push_back({station::FormatNodeName(nodes_[index]), std::move(command),
                           directory_.GetNodeDirectory(nodes_[index]) / "node.log"});
    }
    spdlog::info("starting {} coordinators and {} devices (k = {}, f = {}) in {}", urls_.size(),
                 spec_.device_count, spec_.data_shard_count, spec_.max_faulty_count,
                 directory_.GetPath().string());
    return supervisor_.emplace(std::move(processes)).StartDueNodes(loop_.GetTime()).GetStatus();
  }

  void StopOnError(Status status) {
    if (status.IsOk()) return;
    result_ = std::move(status);
    loop_.StopLoop();
  }

  Status SuperviseNodes() {
    for (const station::NodeSupervisor::NodeExit& exit :
         supervisor_->CollectExits(loop_.GetTime())) {
      const std::string log_file = supervisor_->GetNode(exit.node_index).log_file.string();
      if (!is_ready_) {
        return MakeError(StatusCode::kUnavailable,
                         "{} before the station was ready. The end of {}:\n{}", exit.description,
                         log_file, supervisor_->ReadLogTail(exit.node_index));
      }
      spdlog::warn("{}; see {}", exit.description, log_file);
    }
    if (!options_.restarts_nodes) return {};
    // A full disk or process table must not stop the nodes that still run.
    const Result<size_t> started_count = supervisor_->StartDueNodes(loop_.GetTime());
    Status status = started_count.GetStatus();
    if (status.IsOk() && *started_count > 0) status = WriteClusterFile();
    if (!status.IsOk()) spdlog::warn("{}", status.GetMessage());
    return {};
  }

  void PollReadiness() {
    const auto missing = std::make_shared<std::string>();
    loop_.RunInBackground(
        [this, missing] { *missing = DescribeMissingReadiness(urls_, api_key_, GetCaFile()); },
        [this, missing] {
          if (missing->empty()) return StopOnError(AnnounceReadiness());
          if (loop_.GetTime() >= next_progress_time_) {
            next_progress_time_ = loop_.GetTime() + kProgressInterval;
            spdlog::info("waiting: {}", *missing);
          }
          loop_.ScheduleTask(kPollInterval, [this] { PollReadiness(); });
        });
  }

  Status AnnounceReadiness() {
    CODEDLM_RETURN_IF_ERROR(WriteClusterFile());
    is_ready_ = true;
    spdlog::info("the station is ready at {}; its API key and nodes are in {}",
                 net::FormatServerUrl(urls_[0]), GetClusterFile().string());
    return {};
  }

  Json DescribeNode(size_t node_index) const {
    const station::NodeName& node = nodes_[node_index];
    Json entry = {{"id", node.id}};
    if (node.role == net::NodeRole::kCoordinator)
      entry["url"] = net::FormatServerUrl(urls_[node.id]);
    entry["pid"] = supervisor_->GetPid(node_index);
    entry["command"] = supervisor_->GetNode(node_index).command;
    entry["data_directory"] = data_directories_[node_index].string();
    entry["config_file"] = directory_.GetConfigFile(node).string();
    entry["log_file"] = supervisor_->GetNode(node_index).log_file.string();
    const station::NodeName board = spec_.GetBoard(node);
    entry["board"] = station::FormatNodeName(board);
    if (network_) {
      entry["namespace"] = network_->GetNamespace(board);
      entry["address"] = NamespaceNetwork::GetAddress(board);
      entry["interface"] = NamespaceNetwork::kNodeInterface;
      entry["switch_interface"] = NamespaceNetwork::GetSwitchInterface(board);
    }
    return entry;
  }

  Status WriteClusterFile() const {
    Json cluster = {{"version", kClusterFileVersion},
                    {"api_key", api_key_},
                    {"model_directory", fs::absolute(options_.model_directory).string()}};
    if (urls_[0].is_https) cluster["ca_file"] = GetCaFile().string();
    if (network_) cluster["switch_namespace"] = network_->GetSwitchNamespace();
    if (options_.link_mbit_per_s) cluster["link_mbit_per_s"] = *options_.link_mbit_per_s;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      cluster[fmt::format("{}s", net::GetRoleName(nodes_[index].role))].push_back(
          DescribeNode(index));
    }
    return WriteFileAtomically(GetClusterFile(), {ViewBytes(cluster.dump(2) + "\n")}, 0600);
  }

  const LocalStationOptions& options_;
  const station::StationDirectory directory_;
  std::optional<File> lock_;
  PortReservation ports_;
  station::StationSpec spec_;
  std::vector<uint32_t> cores_;
  std::vector<station::NodeName> nodes_;
  std::vector<fs::path> data_directories_;  // By node index.
  std::vector<net::ServerUrl> urls_;        // By coordinator id.
  std::string api_key_;

  // Destroyed in reverse: the nodes stop, then their network goes, with signals still handled.
  net::AsioEventLoop loop_;
  std::unique_ptr<NamespaceNetwork> network_;
  std::vector<std::unique_ptr<net::TcpListener>> relays_;
  std::optional<station::NodeSupervisor> supervisor_;
  TimePoint next_progress_time_;
  bool is_ready_ = false;
  Status result_;
};

}  // namespace

Status RunLocalStation(const LocalStationOptions& options) {
  return LocalStation(options).RunUntilStopped();
}

}  // namespace codedlm::launcher
