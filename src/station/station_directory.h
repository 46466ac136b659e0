#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "station/board_layout.h"
#include "station/certificates.h"
#include "station/config.h"
#include "station/spec_record.h"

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
Result<StationSpec> ParseSpecText(std::string_view text,
                                  const std::filesystem::path& path = "station.toml");

// Adds "key=value" assignments to `options`. A value that is not valid TOML is a string.
Status ApplyOptionAssignments(const std::vector<std::string>& assignments, toml::table& options);

// The operator's directory of one station:
//
//   station.toml     an export of the store's StationSpec, which the operator edits
//   spec.json        the SpecRecord from which the other files were last written
//   authority/       the two CA keys, the shared secrets, and each node's latest certificate
//   coordinator-0/   everything that one node needs, and nothing that it must not have
//   device-0/
class StationDirectory {
 public:
  explicit StationDirectory(const std::filesystem::path& path);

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
  // Returns the record from which the nodes' directories were last written, without later edits.
  Result<SpecRecord> ReadRecord() const;
  Result<StationSpec> ReadEnrolledSpec() const;  // That record's station.toml.
  // Returns station.toml and the API key as they are now, and the station's name.
  Result<SpecContent> ReadEditedContent() const;
  // Exists once `codedlm station setup` has finished.
  std::filesystem::path GetFirstBoardsFile() const { return path_ / "first-boards.toml"; }
  // Holds a new key until the store has its digest.
  std::filesystem::path GetPendingApiKeyFile() const { return path_ / "authority/api-key.new"; }
  Result<std::string> WritePendingApiKey() const;  // Returns the digest.
  // Makes the pending key the API key if it has `digest`, and returns whether it has.
  Result<bool> PromotePendingApiKey(const std::string& digest) const;

  // Checks `spec` and the configuration files that it would generate, without writing anything.
  Status ValidateSpec(const StationSpec& spec) const;
  // Validates and saves `spec`. If there is no station yet, creates its CAs and secrets.
  Status WriteSpec(const StationSpec& spec) const;

  // Appends a generation to the directory's record if ReadEditedContent differs from it.
  // Another key is an error unless `accepts_key_edit`, because it may come from a backup.
  Result<SpecRecord> RecordEdits(bool accepts_key_edit = false) const;
  // Saves `record`, and writes every node's directory from it. station.toml is untouched.
  Status ExportRecord(SpecRecord record) const;
  // Writes the node's directory from `record`, and returns the node's generation, which it keeps.
  // It issues a new key only if the present one is missing or unfit. Other files are untouched.
  Result<uint32_t> EnrollNode(const SpecRecord& record, const NodeName& node) const;
  // As EnrollNode, with a new key and a generation above both its own record and
  // `stored_generation`.
  Result<uint32_t> ReplaceNode(const SpecRecord& record, const NodeName& node,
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
  Status SaveRecord(const SpecRecord& record) const;
  // The files that are copied into each coordinator's directory.
  std::vector<std::filesystem::path> ListCoordinatorFiles() const;
  // A `replaced_generation` makes the node a replacement.
  Result<uint32_t> WriteNodeDirectory(const SpecRecord& record, const NodeName& node,
                                      std::optional<uint32_t> replaced_generation) const;
  Status WriteHttpsChain(const NodeName& node, const std::string& host) const;
  Result<uint32_t> WriteNodeKey(const NodeName& node, const std::string& host,
                                std::optional<uint32_t> replaced_generation) const;

  std::filesystem::path path_;  // Absolute.
};

// Returns the contents, by name, of the files that a coordinator's directory has for `record`.
std::map<std::string, std::string> FormatSpecFiles(const SpecRecord& record);

// Fails unless `certificate_file` is a certificate of `node`.
Result<uint32_t> ReadNodeGeneration(const std::filesystem::path& certificate_file,
                                    const NodeName& node);

}  // namespace codedlm::station
