#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "station/station_directory.h"

namespace codedlm::launcher {

// One network namespace per node, each with a veth link of MTU 1,500 to a bridge in a further
// namespace, the switch. It changes nothing in the caller's namespace. Needs root and iproute2.
class NamespaceNetwork {
 public:
  // The name of each node's interface, inside its namespace.
  static constexpr const char* kNodeInterface = "eth0";

  static std::string GetAddress(const station::NodeName& node);
  // Returns the name of the other end of the node's link, inside the switch's namespace.
  static std::string GetSwitchInterface(const station::NodeName& node);

  // The names of the namespaces derive from `station_path`; those left by a killed run of the same
  // station are replaced. `link_mbit_per_s` caps each link in each direction.
  static Result<std::unique_ptr<NamespaceNetwork>> Create(
      const std::filesystem::path& station_path, const std::vector<station::NodeName>& nodes,
      std::optional<uint32_t> link_mbit_per_s);

  explicit NamespaceNetwork(const std::filesystem::path& station_path);
  NamespaceNetwork(const NamespaceNetwork&) = delete;
  NamespaceNetwork& operator=(const NamespaceNetwork&) = delete;
  // Deletes the namespaces.
  ~NamespaceNetwork();

  std::string GetNamespace(const station::NodeName& node) const {
    return prefix_ + station::FormatNodeName(node);
  }
  std::string GetSwitchNamespace() const { return prefix_ + "switch"; }

  // Returns a new TCP socket of the switch's namespace, which reaches every node.
  Result<int> OpenSwitchSocket() const;

 private:
  Status AddNamespace(const std::string& name);
  Status AddSwitch();
  Status AddNode(const station::NodeName& node, std::optional<uint32_t> link_mbit_per_s);

  std::string prefix_;
  std::vector<std::string> namespaces_;
};

}  // namespace codedlm::launcher
