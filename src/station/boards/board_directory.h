#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/tls_context.h"
#include "station/boards/enrollment.pb.h"

namespace codedlm::station {

// The state of a board that runs `codedlm board run`:
//
//   key.pem, certificate.pem   the board's key, self-signed with its serial number
//   root-ca.pem                from the join file
//   coordinator/, device/      the directories of the nodes that a station has given it
//   removed-ROLE/              the directory of a removed node, until its data is erased
//   unconfigured               present while the station's spec lacks the coordinator
//   released-address           the static address of a removed coordinator
//   trial                      a ConfigTrial, from a change of files until their confirmation
//   data/                      what a node's configuration has under /var/lib/codedlm
class BoardDirectory {
 public:
  // Creates the directory and the key if they are missing, and erases the data of removed nodes.
  // A failed write is an error only for a blank board.
  static Result<BoardDirectory> Open(const std::filesystem::path& path, const std::string& serial,
                                     const X509& root);

  std::vector<net::NodeRole> ListRoles() const;  // Empty for a blank board.
  std::filesystem::path GetConfigFile(net::NodeRole role) const;
  // The CA is the cooperative's root while the board is blank, and afterwards its own station's.
  net::TlsCredentials GetCredentials() const;
  Result<proto::BoardReport> MakeReport() const;

  // Refuses files that no station of the cooperative can have made for this board.
  Status CheckNodeFiles(const proto::NodeFiles& files) const;
  // Fails if the board's directory is read-only, or if one of `nodes` would get another data
  // directory that it cannot write. Creates such a directory.
  Status CheckWriteAccess(const google::protobuf::RepeatedPtrField<proto::NodeFiles>& nodes) const;
  // Fails if a blank board could not store a node's files. Writes nothing, so it causes no wear.
  Status CheckWritableSpace() const;
  // Each of these takes full effect or none, also after a power loss. The node must not be running.
  // A node that is new on this board starts with an empty data directory, and any other keeps its
  // data. A removed node's data is erased, because a coordinator's has secrets and users' requests.
  Status InstallNode(const proto::NodeFiles& files) const;
  Status RemoveNode(net::NodeRole role) const;

  // Returns the files of the installed nodes that a spec determines, which include no key.
  Result<std::vector<proto::NodeFiles>> ReadConfigFiles() const;
  // Writes such files back. Repeat it after a power loss, and then restart the node.
  Status RestoreConfigFiles(const proto::NodeFiles& files) const;
  std::filesystem::path GetTrialFile() const { return path_ / "trial"; }
  std::filesystem::path GetReleasedAddressFile() const { return path_ / "released-address"; }

  bool HasUnconfiguredMarker() const;
  Status SetUnconfiguredMarker(bool is_present) const;

 private:
  BoardDirectory(std::filesystem::path path, std::string serial)
      : path_(std::move(path)), serial_(std::move(serial)) {}

  std::filesystem::path GetNodeDirectory(net::NodeRole role) const {
    return path_ / net::GetRoleName(role);
  }
  std::filesystem::path GetRootCaFile() const { return path_ / "root-ca.pem"; }
  std::filesystem::path GetUnconfiguredMarkerFile() const { return path_ / "unconfigured"; }
  std::filesystem::path GetStagingDirectory() const { return path_ / "staging"; }
  std::filesystem::path GetRemovedDirectory(net::NodeRole role) const {
    return path_ / ("removed-" + std::string(net::GetRoleName(role)));
  }
  Status CreateKey() const;
  Status EraseRemovedNodes() const;
  Status CheckNewDataDirectory(const proto::NodeFiles& files) const;
  Status InstallFromStaging(const proto::NodeFiles& files) const;
  // Returns an empty path unless the board has a node of the role other than `role`.
  std::filesystem::path ReadOtherNodeDataDirectory(net::NodeRole role) const;
  Result<std::string> RelocateConfig(const proto::NodeFiles::File& file) const;

  std::filesystem::path path_;  // Absolute.
  std::string serial_;
};

}  // namespace codedlm::station
