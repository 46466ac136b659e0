#include "station/boards/board_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdio>
#include <set>

#include "base/file.h"
#include "station/boards/node_files.h"
#include "station/config_parser.h"
#include "station/cooperative_certificates.h"
#include "station/enrollment.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFilesDigestFileName = ".digest";
constexpr uint64_t kMinInstallationBytes = 1 << 20;

Status RemoveTree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return MakeError(StatusCode::kIoError, "cannot remove {}: {}", path.string(), error.message());
}

Status CheckDirectoryAccess(const fs::path& path) {
  return access(path.c_str(), W_OK) == 0 ? Status() : MakeFileError("write to", path);
}

net::NodeRole GetRole(const proto::NodeFiles& files) {
  return files.is_coordinator() ? net::NodeRole::kCoordinator : net::NodeRole::kDevice;
}

Result<std::string> ReadNodeFile(const fs::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(path));
  return std::string(ViewText(content));
}

// Returns the directory that `key` names in a node's configuration, or an empty path.
fs::path ReadConfiguredDirectory(const fs::path& config_file, std::string_view key) {
  const Result<toml::table> config = ReadTomlFile(config_file);
  const std::string text = config.IsOk() ? (*config)[key].value_or("") : "";
  return text.empty() ? fs::path() : config_file.parent_path() / text;
}

// Whether `name` is an entry that a node of `role` writes into its data directory.
bool IsNodeData(const std::string& name, net::NodeRole role) {
  static const std::set<std::string> kCoordinatorNames = {
      "store", "weight-keys", "weight-keys.tmp", "evidence", "embeddings", "library", "crashes"};
  if (role == net::NodeRole::kDevice) return name == "shards" || name == "witness";
  return kCoordinatorNames.contains(name) || name.starts_with("store-before-version-");
}

// Removes only what a node of `role` writes, because the operator may name any directory. Both
// roles write a disk cache, which stays if `data_directory` is `other_node_directory`.
Status EraseNodeData(const fs::path& data_directory, net::NodeRole role,
                     const fs::path& other_node_directory) {
  std::error_code error;
  if (!fs::is_directory(data_directory, error)) return {};
  std::vector<fs::path> paths = ListReadableEntries(data_directory);
  std::erase_if(paths, [&](const fs::path& path) { return !IsNodeData(path.filename(), role); });
  if (!fs::equivalent(data_directory, other_node_directory, error)) {
    paths.push_back(data_directory / "disk-cache");
  }
  if (role == net::NodeRole::kCoordinator) {
    for (const char* name : {"current", "partial", "text", "weights"}) {
      paths.push_back(data_directory / "models" / name);
    }
  }
  for (const fs::path& path : paths) CODEDLM_RETURN_IF_ERROR(RemoveTree(path));
  return {};
}

Status SyncFileSystem(const fs::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(directory));
  return syncfs(file.GetDescriptor()) == 0 ? Status() : MakeFileError("sync", directory);
}

// A relative data_directory or model_directory lies inside the node's directory. Hard links put
// that data into `staging` too, so it survives a power loss on either side of the exchange.
Status LinkNodeData(const fs::path& config_file, const fs::path& staging) {
  const fs::path directory = config_file.parent_path();
  const auto is_node_directory = [&](std::string_view key) {
    std::error_code error;
    return fs::equivalent(ReadConfiguredDirectory(config_file, key), directory, error);
  };
  const bool has_data_files =
      is_node_directory("data_directory") || is_node_directory("model_directory");
  bool has_links = false;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const fs::path link = staging / entry->path().filename();
    if (fs::exists(link) || (fs::is_regular_file(entry->symlink_status()) && !has_data_files)) {
      continue;
    }
    has_links = true;
    fs::copy(*entry, link,
             fs::copy_options::recursive | fs::copy_options::copy_symlinks |
                 fs::copy_options::create_hard_links,
             error);
    if (error) break;
  }
  if (!error) return has_links ? SyncFileSystem(staging) : Status();
  return MakeError(StatusCode::kIoError, "cannot link the data of {} into {}: {}",
                   directory.string(), staging.string(), error.message());
}

}  // namespace

Result<BoardDirectory> BoardDirectory::Open(const fs::path& path, const std::string& serial,
                                            const X509& root) {
  const BoardDirectory directory(fs::absolute(path), serial);
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(directory.path_));
  Status status = directory.EraseRemovedNodes();
  const auto stored_root = ReadCertificate(directory.GetRootCaFile());
  if (status.IsOk() && (!stored_root.IsOk() || X509_cmp(stored_root->get(), &root) != 0)) {
    status = WriteCertificate(root, directory.GetRootCaFile());
  }
  if (!directory.ListRoles().empty()) {
    // The installed nodes need neither write, and must also start on a full or read-only disk.
    if (!status.IsOk()) spdlog::warn("{}", status.GetMessage());
    return directory;
  }
  CODEDLM_RETURN_IF_ERROR(status);
  const net::TlsCredentials credentials = directory.GetCredentials();
  const auto key = ReadCertifiedKey(credentials.certificate_file, credentials.key_file);
  // With another serial number, the key is from the board on which the image was made.
  if (!key.IsOk() || GetSubjectAttribute(*key->certificate, NID_serialNumber) != serial) {
    CODEDLM_RETURN_IF_ERROR(directory.CreateKey());
  }
  return directory;
}

Status BoardDirectory::CreateKey() const {
  CertifiedKey key{.key = GenerateKey()};
  key.certificate = CreateCertificate({.common_name = "codedlm board", .board_serial = serial_},
                                      *key.key, nullptr);
  return WriteCertifiedKey(key, path_ / kCertificateFileName, path_ / kKeyFileName);
}

std::vector<net::NodeRole> BoardDirectory::ListRoles() const {
  std::vector<net::NodeRole> roles = {net::NodeRole::kCoordinator, net::NodeRole::kDevice};
  std::erase_if(roles, [&](net::NodeRole role) { return !fs::exists(GetConfigFile(role)); });
  return roles;
}

fs::path BoardDirectory::GetConfigFile(net::NodeRole role) const {
  return GetNodeDirectory(role) / fmt::format("{}.toml", net::GetRoleName(role));
}

net::TlsCredentials BoardDirectory::GetCredentials() const {
  const std::vector<net::NodeRole> roles = ListRoles();
  return {path_ / kCertificateFileName, path_ / kKeyFileName,
          roles.empty() ? GetRootCaFile() : GetNodeDirectory(roles[0]) / kCoordinatorCaFileName};
}

Result<proto::BoardReport> BoardDirectory::MakeReport() const {
  proto::BoardReport report;
  report.set_serial(serial_);
  for (const net::NodeRole role : ListRoles()) {
    const fs::path directory = GetNodeDirectory(role);
    proto::BoardReport::InstalledNode& node = *report.add_nodes();
    CODEDLM_ASSIGN_OR_RETURN(*node.mutable_certificate(),
                             ReadNodeFile(directory / kCertificateFileName));
    CODEDLM_ASSIGN_OR_RETURN(*node.mutable_files_digest(),
                             ReadNodeFile(directory / kFilesDigestFileName));
    if (role == net::NodeRole::kDevice) continue;
    CODEDLM_ASSIGN_OR_RETURN(*node.mutable_https_chain(),
                             ReadNodeFile(directory / kHttpsChainFileName));
    CODEDLM_ASSIGN_OR_RETURN(const SpecContent content, ReadInstalledContent(directory));
    report.set_coordinator_config_digest(ComputeConfigDigest(content));
    // RelocateConfig changes the value in the node's own configuration.
    if (const Result<toml::table> spec = ReadTomlFile(directory / kSpecFileName); spec.IsOk()) {
      report.set_coordinator_data_directory(
          (*spec)["coordinator_options"]["data_directory"].value_or(""));
    }
  }
  return report;
}

Status BoardDirectory::CheckNodeFiles(const proto::NodeFiles& files) const {
  std::string https_chain;
  for (const proto::NodeFiles::File& file : files.files()) {
    const std::string& name = file.name();
    if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a node's file name is empty, starts with '.' or contains '/'");
    }
    if (name == kHttpsChainFileName) https_chain = file.content();
  }
  if (!files.is_coordinator()) return {};
  // A coordinator's configuration names a program to run. Only the operator can issue this chain,
  // so a stolen coordinator cannot run programs on the cooperative's spare boards.
  CODEDLM_ASSIGN_OR_RETURN(const auto root, ReadCertificate(GetRootCaFile()));
  CODEDLM_ASSIGN_OR_RETURN(const auto certificate, ReadCertificate(path_ / kCertificateFileName));
  return VerifyHttpsChain(https_chain, *certificate, *root).GetStatus();
}

Result<std::string> BoardDirectory::RelocateConfig(const proto::NodeFiles::File& file) const {
  CODEDLM_ASSIGN_OR_RETURN(toml::table table, ParseToml(file.content(), file.name()));
  for (const char* key : {"data_directory", "model_directory"}) {
    const fs::path directory =
        (fs::path(table[key].value_or("")) / "").lexically_normal().parent_path();
    if (directory.parent_path() == kPackagedStateDirectory) {
      table.insert_or_assign(key, (path_ / "data" / directory.filename()).string());
    }
  }
  return FormatToml(table);
}

fs::path BoardDirectory::ReadOtherNodeDataDirectory(net::NodeRole role) const {
  const net::NodeRole other_role =
      role == net::NodeRole::kDevice ? net::NodeRole::kCoordinator : net::NodeRole::kDevice;
  return ReadConfiguredDirectory(GetConfigFile(other_role), "data_directory");
}

Status BoardDirectory::CheckWriteAccess(
    const google::protobuf::RepeatedPtrField<proto::NodeFiles>& nodes) const {
  CODEDLM_RETURN_IF_ERROR(CheckDirectoryAccess(path_));
  for (const proto::NodeFiles& files : nodes) CODEDLM_RETURN_IF_ERROR(CheckNewDataDirectory(files));
  return {};
}

Status BoardDirectory::CheckWritableSpace() const {
  // Unlike access(), this also fails once ext4 has stopped all writes after an error.
  CODEDLM_RETURN_IF_ERROR(File::OpenForUpdate(GetRootCaFile()).GetStatus());
  std::error_code error;
  if (fs::space(path_, error).available >= kMinInstallationBytes) return {};
  return MakeError(StatusCode::kResourceExhausted, "{} has fewer than {} free bytes",
                   path_.string(), kMinInstallationBytes);
}

// A device would serve from memory there, and the update would succeed without any witness.
Status BoardDirectory::CheckNewDataDirectory(const proto::NodeFiles& files) const {
  const fs::path config_file = GetConfigFile(GetRole(files));
  const auto file = std::ranges::find(files.files(), config_file.filename().string(),
                                      &proto::NodeFiles::File::name);
  if (file == files.files().end() || !fs::exists(config_file)) return {};
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, RelocateConfig(*file));
  CODEDLM_ASSIGN_OR_RETURN(const toml::table config, ParseToml(text, config_file));
  const fs::path directory = config["data_directory"].value_or("");
  if (directory.is_relative() ||
      directory == ReadConfiguredDirectory(config_file, "data_directory")) {
    return {};
  }
  const Status status = CreateDirectories(directory);
  return (status.IsOk() ? CheckDirectoryAccess(directory) : status)
      .AddContext("data_directory needs write access, and ReadWritePaths in codedlm-board.service");
}

Status BoardDirectory::InstallNode(const proto::NodeFiles& files) const {
  CODEDLM_RETURN_IF_ERROR(CheckNodeFiles(files));
  const Status status = InstallFromStaging(files);
  const Status removal = RemoveTree(GetStagingDirectory());
  return status.IsOk() ? removal : status;
}

Status BoardDirectory::InstallFromStaging(const proto::NodeFiles& files) const {
  const net::NodeRole role = GetRole(files);
  const fs::path staging = GetStagingDirectory();
  CODEDLM_RETURN_IF_ERROR(RemoveTree(staging));
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(staging));
  const auto write_file = [&](const std::string& name, const std::string& content) {
    return WriteFileAtomically(staging / name, {ViewBytes(content)}, 0600);
  };
  for (const proto::NodeFiles::File& file : files.files()) {
    const bool is_config = file.name() == GetConfigFile(role).filename();
    CODEDLM_ASSIGN_OR_RETURN(const std::string content,
                             is_config ? RelocateConfig(file) : file.content());
    CODEDLM_RETURN_IF_ERROR(write_file(file.name(), content));
  }
  CODEDLM_ASSIGN_OR_RETURN(const std::string key, ReadNodeFile(path_ / kKeyFileName));
  CODEDLM_RETURN_IF_ERROR(write_file(kKeyFileName, key));
  CODEDLM_RETURN_IF_ERROR(write_file(kFilesDigestFileName, ComputeFilesDigest(files)));

  const fs::path directory = GetNodeDirectory(role);
  if (!fs::exists(directory)) {
    CODEDLM_RETURN_IF_ERROR(EraseNodeData(
        ReadConfiguredDirectory(staging / GetConfigFile(role).filename(), "data_directory"), role,
        ReadOtherNodeDataDirectory(role)));
    CODEDLM_RETURN_IF_ERROR(RemoveTree(path_ / "data" / net::GetRoleName(role)));
    return RenameDurably(staging, directory);
  }
  CODEDLM_RETURN_IF_ERROR(LinkNodeData(GetConfigFile(role), staging));
  if (renameat2(AT_FDCWD, staging.c_str(), AT_FDCWD, directory.c_str(), RENAME_EXCHANGE) != 0) {
    return MakeFileError("replace", directory);
  }
  CODEDLM_ASSIGN_OR_RETURN(const File parent, File::OpenForReading(path_));
  return parent.SyncToDisk();
}

Status BoardDirectory::RemoveNode(net::NodeRole role) const {
  CODEDLM_RETURN_IF_ERROR(RenameDurably(GetNodeDirectory(role), GetRemovedDirectory(role)));
  CODEDLM_RETURN_IF_ERROR(EraseRemovedNodes());
  return ListRoles().empty() ? CreateKey() : Status();
}

Result<std::vector<proto::NodeFiles>> BoardDirectory::ReadConfigFiles() const {
  std::vector<proto::NodeFiles> nodes;
  for (const net::NodeRole role : ListRoles()) {
    proto::NodeFiles& files = nodes.emplace_back();
    files.set_is_coordinator(role == net::NodeRole::kCoordinator);
    std::vector<std::string> names = {GetConfigFile(role).filename(), kFilesDigestFileName};
    if (files.is_coordinator()) {
      names.insert(names.end(), {kSpecFileName, kCertificateFileName, kHttpsChainFileName});
    }
    for (const std::string& name : names) {
      proto::NodeFiles::File& file = *files.add_files();
      file.set_name(name);
      CODEDLM_ASSIGN_OR_RETURN(*file.mutable_content(),
                               ReadNodeFile(GetNodeDirectory(role) / name));
    }
  }
  return nodes;
}

Status BoardDirectory::RestoreConfigFiles(const proto::NodeFiles& files) const {
  const fs::path directory = GetNodeDirectory(GetRole(files));
  if (!fs::exists(directory)) return {};  // The node has been replaced.
  for (const proto::NodeFiles::File& file : files.files()) {
    // A failed installation is thus reverted without a write.
    const Result<std::string> content = ReadNodeFile(directory / file.name());
    if (content.IsOk() && *content == file.content()) continue;
    CODEDLM_RETURN_IF_ERROR(
        WriteFileAtomically(directory / file.name(), {ViewBytes(file.content())}, 0600));
  }
  return {};
}

bool BoardDirectory::HasUnconfiguredMarker() const {
  return fs::exists(GetUnconfiguredMarkerFile());
}

Status BoardDirectory::SetUnconfiguredMarker(bool is_present) const {
  if (is_present == HasUnconfiguredMarker()) return {};
  return is_present ? WriteFileAtomically(GetUnconfiguredMarkerFile(), {}, 0600)
                    : RemoveTree(GetUnconfiguredMarkerFile());
}

Status BoardDirectory::EraseRemovedNodes() const {
  CODEDLM_RETURN_IF_ERROR(RemoveTree(GetStagingDirectory()));
  for (const net::NodeRole role : {net::NodeRole::kCoordinator, net::NodeRole::kDevice}) {
    if (fs::exists(GetNodeDirectory(role))) continue;
    const fs::path config_file = GetRemovedDirectory(role) / GetConfigFile(role).filename();
    CODEDLM_RETURN_IF_ERROR(EraseNodeData(ReadConfiguredDirectory(config_file, "data_directory"),
                                          role, /*other_node_directory=*/{}));
    // The node may have had other data directories, and versions up to 0.3.0 erased none.
    for (const fs::path& data_directory : ListReadableEntries(path_ / "data")) {
      CODEDLM_RETURN_IF_ERROR(
          EraseNodeData(data_directory, role, ReadOtherNodeDataDirectory(role)));
    }
    CODEDLM_RETURN_IF_ERROR(RemoveTree(GetRemovedDirectory(role)));
  }
  return {};
}

}  // namespace codedlm::station
