#include "launcher/namespace_network.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <sstream>

#include "base/child_process.h"
#include "base/file.h"

namespace codedlm::launcher {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNamespaceDirectory = "/var/run/netns";
// From the range that RFC 2544 reserves for benchmarks.
constexpr std::string_view kSubnet = "198.18.0";
constexpr uint32_t kFirstCoordinatorHost = 10;
constexpr uint32_t kFirstDeviceHost = 100;
// The bucket holds one 64 KB segmentation-offload packet, so that tbf need not split it, and the
// tokens that accrue while a late timer waits.
constexpr uint32_t kBurstBytes = 128 << 10;
// A node's egress queue stands for its network card's, which applies back-pressure and does not
// drop. A switch port drops past its buffer; small gigabit switches share 0.1 to 1.5 MB.
constexpr uint32_t kNodeQueueBytes = 16 << 20;
constexpr uint32_t kSwitchQueueBytes = 1 << 20;

// Runs a command whose arguments contain no spaces.
template <typename... Args>
Status RunCommand(fmt::format_string<Args...> format, Args&&... args) {
  std::istringstream words(fmt::format(format, std::forward<Args>(args)...));
  return RunProcess({std::istream_iterator<std::string>(words), {}});
}

Status CapEgress(const std::string& name_space, const std::string& interface, uint32_t mbit_per_s,
                 uint32_t queue_bytes) {
  return RunCommand("tc -n {} qdisc add dev {} root tbf rate {}mbit burst {} limit {}", name_space,
                    interface, mbit_per_s, kBurstBytes, queue_bytes);
}

}  // namespace

std::string NamespaceNetwork::GetAddress(const station::NodeName& node) {
  const bool is_device = node.role == net::NodeRole::kDevice;
  return fmt::format("{}.{}", kSubnet,
                     node.id + (is_device ? kFirstDeviceHost : kFirstCoordinatorHost));
}

std::string NamespaceNetwork::GetSwitchInterface(const station::NodeName& node) {
  return station::FormatNodeName(node);
}

Result<std::unique_ptr<NamespaceNetwork>> NamespaceNetwork::Create(
    const fs::path& station_path, const std::vector<station::NodeName>& nodes,
    std::optional<uint32_t> link_mbit_per_s) {
  auto network = std::make_unique<NamespaceNetwork>(station_path);
  CODEDLM_RETURN_IF_ERROR(
      network->AddSwitch().AddContext("network namespaces need root and the iproute2 package"));
  for (const station::NodeName& node : nodes) {
    CODEDLM_RETURN_IF_ERROR(network->AddNode(node, link_mbit_per_s));
  }
  return network;
}

NamespaceNetwork::NamespaceNetwork(const fs::path& station_path)
    : prefix_(fmt::format("codedlm-{:.8}-",
                          FormatHex(ComputeDigest(ViewBytes(station_path.native()))))) {}

NamespaceNetwork::~NamespaceNetwork() {
  for (const std::string& name : namespaces_) {
    const Status status = RunCommand("ip netns delete {}", name);
    if (!status.IsOk()) spdlog::warn("{}", status.GetMessage());
  }
}

Status NamespaceNetwork::AddNamespace(const std::string& name) {
  if (fs::exists(fs::path(kNamespaceDirectory) / name)) {
    CODEDLM_RETURN_IF_ERROR(RunCommand("ip netns delete {}", name));
  }
  CODEDLM_RETURN_IF_ERROR(RunCommand("ip netns add {}", name));
  namespaces_.push_back(name);
  return RunCommand("ip -n {} link set lo up", name);
}

Status NamespaceNetwork::AddSwitch() {
  const std::string name = GetSwitchNamespace();
  CODEDLM_RETURN_IF_ERROR(AddNamespace(name));
  // With IGMP snooping and a querier, multicast reaches only the ports that have joined its group.
  // The bridge floods for one query response interval, here 0.5 s, after it starts.
  CODEDLM_RETURN_IF_ERROR(RunCommand(
      "ip -n {} link add br0 type bridge mcast_snooping 1 mcast_query_response_interval 50", name));
  CODEDLM_RETURN_IF_ERROR(RunCommand("ip -n {} link set br0 up type bridge mcast_querier 1", name));
  return RunCommand("ip -n {} address add {}.1/24 dev br0", name, kSubnet);
}

Status NamespaceNetwork::AddNode(const station::NodeName& node,
                                 std::optional<uint32_t> link_mbit_per_s) {
  const std::string name = GetNamespace(node);
  const std::string port = GetSwitchInterface(node);
  CODEDLM_RETURN_IF_ERROR(AddNamespace(name));
  CODEDLM_RETURN_IF_ERROR(
      RunCommand("ip -n {} link add name {} up mtu 1500 master br0 type veth "
                 "peer name {} mtu 1500 netns {}",
                 GetSwitchNamespace(), port, kNodeInterface, name));
  CODEDLM_RETURN_IF_ERROR(
      RunCommand("ip -n {} address add {}/24 dev {}", name, GetAddress(node), kNodeInterface));
  CODEDLM_RETURN_IF_ERROR(RunCommand("ip -n {} link set {} up", name, kNodeInterface));
  if (!link_mbit_per_s) return {};
  CODEDLM_RETURN_IF_ERROR(CapEgress(name, kNodeInterface, *link_mbit_per_s, kNodeQueueBytes));
  return CapEgress(GetSwitchNamespace(), port, *link_mbit_per_s, kSwitchQueueBytes);
}

Result<int> NamespaceNetwork::OpenSwitchSocket() const {
  CODEDLM_ASSIGN_OR_RETURN(const File original, File::OpenForReading("/proc/thread-self/ns/net"));
  CODEDLM_ASSIGN_OR_RETURN(const File target, File::OpenForReading(fs::path(kNamespaceDirectory) /
                                                                   GetSwitchNamespace()));
  if (setns(target.GetDescriptor(), CLONE_NEWNET) != 0) {
    return MakeFileError("enter", target.GetPath());
  }
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  CODEDLM_CHECK(setns(original.GetDescriptor(), CLONE_NEWNET) == 0);
  if (descriptor < 0) return MakeFileError("open a socket in", target.GetPath());
  return descriptor;
}

}  // namespace codedlm::launcher
