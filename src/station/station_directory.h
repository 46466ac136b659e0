#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>
#include <vector>

#include "station/board_layout.h"
#include "station/certificates.h"
#include "station/config.h"

namespace codedlm::station {

struct NodeName {
  net::NodeRole role = net::NodeRole::kDevice;
  uint32_t id = 0;
  bool operator==(const NodeName&) const = default;
};

// Returns a name such as "device-3".
std::string FormatNodeName(const NodeName& node);

// The content of station.toml, from which the configuration of every node is generated.
struct StationSpec : BoardLayout {
  std::vector<CoordinatorAddress> coordinators;
  // Keys that are copied into the file of every node of the role.
  toml::table coordinator_options;
  toml::table device_options;

  // Returns the coordinators, then the devices.
  std::vector<NodeName> ListNodes() const;
  // A board has the name of its coordinator, if it runs one, and otherwise that of its device.
  NodeName GetBoard(const NodeName& node) const;
  std::vector<NodeName> ListBoards() const;
};

// `text` is the content of a station.toml. Errors name `path`.
Result<StationSpec> ParseSpecText(std::string_view text, const std::filesystem::path& path);

// Adds "key=value" assignments to `options`. A value that is not valid TOML is a string.
Status ApplyOptionAssignments(const std::vector<std::string>& assignments, toml::table& options);

// The operator's directory of one station:
//
//   station.toml     the StationSpec
//   authority/       the two CA keys, the shared secrets, and each node's latest certificate
//   coordinator-0/   everything that one node needs, and nothing that it must not have
//   device-0/
class StationDirectory {
 public:
  explicit StationDirectory(const std::filesystem::path& path);
  // Uses `spec_file`, which must be named station.toml, instead of the directory's own.
  StationDirectory(const std::filesystem::path& path, const std::filesystem::path& spec_file);

  const std::filesystem::path& GetPath() const { return path_; }
  std::filesystem::path GetSpecFile() const;
  std::filesystem::path GetApiKeyFile() const;
  std::filesystem::path GetCaFile(net::NodeRole role) const;
  std::filesystem::path GetNodeDirectory(const NodeName& node) const;
  std::filesystem::path GetConfigFile(const NodeName& node) const;

  bool HasStation() const { return std::filesystem::exists(GetSpecFile()); }
  Result<StationSpec> ReadSpec() const;
  // The directory of coordinator 0, from which the files of any board can be made.
  std::filesystem::path GetTemplateDirectory() const {
    return GetNodeDirectory({net::NodeRole::kCoordinator, 0});
  }
  // Returns the spec from which the nodes' directories were last written, without later edits.
  Result<StationSpec> ReadEnrolledSpec() const {
    return StationDirectory(GetTemplateDirectory()).ReadSpec();
  }
  // Exists once `codedlm station setup` has finished.
  std::filesystem::path GetFirstBoardsFile() const { return path_ / "first-boards.toml"; }
  // Takes effect when the coordinators get their files again.
  Status WriteNewApiKey() const;
  // Lists the keys that coordinators may have until `station update` has reached all of them.
  std::filesystem::path GetUpdateKeysFile() const { return path_ / "unfinished-update/api-keys"; }
  Result<std::vector<std::string>> ReadUpdateKeys() const;  // Empty without that file.

  // Checks `spec` and the configuration files that it would generate, without writing anything.
  Status ValidateSpec(const StationSpec& spec) const;
  // Validates and saves `spec`. If there is no station yet, creates its CAs and secrets.
  Status WriteSpec(const StationSpec& spec) const;

  // Writes the node's directory from `spec`, and returns the node's generation, which it keeps.
  // It issues a new key only if the present one is missing or unfit. Other files are untouched.
  Result<uint32_t> EnrollNode(const StationSpec& spec, const NodeName& node) const;
  // As EnrollNode, with a new key and a generation above both its own record and
  // `stored_generation`.
  Result<uint32_t> ReplaceNode(const StationSpec& spec, const NodeName& node,
                               uint32_t stored_generation = 0) const;
  // Of the node's latest certificate from this directory; 0 if it has issued none.
  Result<uint32_t> ReadIssuedGeneration(const NodeName& node) const;

  Status CheckNodeExists(const StationSpec& spec, const NodeName& node) const;
  Result<std::string> FormatNodeConfig(const StationSpec& spec, const NodeName& node) const;
  Result<CertifiedKey> ReadAuthority(net::NodeRole role) const;
  Status CheckCooperativeMembership() const;
  // As IssueHttpsChain, with the root of this station's cooperative. Fails for a removed station.
  Result<std::string> CertifyHttpsKey(EVP_PKEY& key, const std::string& host) const;

 private:
  std::filesystem::path GetAuthorityDirectory() const { return path_ / "authority"; }
  std::filesystem::path GetCaKeyFile(net::NodeRole role) const;
  std::filesystem::path GetIssuedCertificateFile(const NodeName& node) const;
  Status CreateAuthorityDirectory() const;
  // The files that are copied into each coordinator's directory.
  std::vector<std::filesystem::path> ListCoordinatorFiles() const;
  // A `replaced_generation` makes the node a replacement.
  Result<uint32_t> WriteNodeDirectory(const StationSpec& spec, const NodeName& node,
                                      std::optional<uint32_t> replaced_generation) const;
  Status WriteHttpsChain(const NodeName& node, const std::string& host) const;
  Result<uint32_t> WriteNodeKey(const NodeName& node, const std::string& host,
                                std::optional<uint32_t> replaced_generation) const;

  std::filesystem::path path_;  // Absolute.
  std::filesystem::path spec_file_;
};

// Fails unless `certificate_file` is a certificate of `node`.
Result<uint32_t> ReadNodeGeneration(const std::filesystem::path& certificate_file,
                                    const NodeName& node);

}  // namespace codedlm::station
