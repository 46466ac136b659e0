#include "station/station_directory.h"

#include "base/file.h"
#include "base/random.h"
#include "station/certificates.h"
#include "station/config_parser.h"
#include "station/cooperative_certificates.h"
#include "station/cooperative_registry.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSpecComment =
    "# A codedlm station. After a change, run `codedlm station update`, or for boards without the\n"
    "# join file, run `codedlm enroll` and copy the node directories.\n";
constexpr std::string_view kConfigComment =
    "# Generated from station.toml. `codedlm enroll` and `codedlm up` overwrite this file.\n";

Status WriteRandomSecret(const fs::path& path, std::string_view prefix) {
  Digest secret{};
  FillSecureRandom(secret);
  const std::string text = fmt::format("{}{}\n", prefix, FormatHex(secret));
  return WriteFileAtomically(path, {ViewBytes(text)}, 0600);
}

// Skips the write, and so its two syncs, if `path` has this content.
Status UpdateFile(const fs::path& path, ByteView content, mode_t mode) {
  const Result<Bytes> old_content = ReadFile(path);
  if (old_content.IsOk() && std::ranges::equal(*old_content, content)) return {};
  return WriteFileAtomically(path, {content}, mode);
}

// Returns the keys that station.toml and a coordinator's file share.
toml::table MakeStationTable(const StationSpec& spec) {
  toml::array coordinators;
  for (const CoordinatorAddress& address : spec.coordinators) {
    toml::table entry{{"host", address.host}};
    for (const PortKey& key : kPortKeys) entry.insert(key.name, address.*key.member);
    if (!address.fleet_host.empty()) entry.insert("fleet_host", address.fleet_host);
    if (address.fleet_port != CoordinatorAddress().fleet_port) {
      entry.insert("fleet_port", address.fleet_port);
    }
    coordinators.push_back(std::move(entry));
  }
  return toml::table{{"version", kConfigVersion},
                     {"device_count", spec.device_count},
                     {"data_shard_count", spec.data_shard_count},
                     {"max_faulty_count", spec.max_faulty_count},
                     {"coordinators", std::move(coordinators)}};
}

toml::table MakeSpecTable(const StationSpec& spec) {
  toml::table table = MakeStationTable(spec);
  if (spec.shared_board_count > 0) table.insert("shared_board_count", spec.shared_board_count);
  if (spec.board_memory_bytes) {
    table.insert("board_memory_bytes", static_cast<int64_t>(*spec.board_memory_bytes));
  }
  table.insert("coordinator_options", spec.coordinator_options);
  table.insert("device_options", spec.device_options);
  return table;
}

toml::table MakeDeviceTable(const StationSpec& spec) {
  toml::array coordinators;
  for (const CoordinatorAddress& address : spec.coordinators) {
    coordinators.push_back(
        toml::table{{"host", address.host}, {"device_port", address.device_port}});
  }
  return toml::table{{"version", kConfigVersion}, {"coordinators", std::move(coordinators)}};
}

// Adds the memory keys that differ from their default, unless an option has set them.
void AddMemoryKeys(const MemorySplit& split, net::NodeRole role, toml::table& table) {
  const auto add_key = [&](std::string_view key, uint64_t byte_count) {
    if (byte_count != kDefaultMemoryBytes) table.insert(key, static_cast<int64_t>(byte_count));
  };
  if (role == net::NodeRole::kDevice) return add_key("memory_bytes", split.device_bytes);
  add_key("memory_bytes", split.coordinator_bytes);
  add_key("device_memory_bytes", split.device_bytes);
}

// Returns the validated content of the node's configuration file. Errors name `spec_file`.
Result<toml::table> MakeNodeTable(const StationSpec& spec, const NodeName& node,
                                  const fs::path& spec_file) {
  const bool is_device = node.role == net::NodeRole::kDevice;
  const std::string source =
      fmt::format("{} [{}_options]", spec_file.string(), net::GetRoleName(node.role));
  toml::table table = is_device ? MakeDeviceTable(spec) : MakeStationTable(spec);
  table.insert("id", node.id);
  for (const auto& [key, value] : is_device ? spec.device_options : spec.coordinator_options) {
    if (!table.insert(key, value).second) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}: {} follows from the station's layout and is not an option", source,
                       key.str());
    }
  }
  MemorySplit split = spec.SplitMemory();
  if (spec.board_memory_bytes) {
    split.device_bytes = spec.device_options["memory_bytes"].value_or(split.device_bytes);
  }
  AddMemoryKeys(split, node.role, table);
  CODEDLM_RETURN_IF_ERROR(
      is_device ? ParseDeviceConfig(table, source, FileAccess::kNone).GetStatus()
                : ParseCoordinatorConfig(table, source, FileAccess::kNone).GetStatus());
  return table;
}

Result<StationSpec> ParseSpec(const toml::table& table, const fs::path& path) {
  TomlReader reader(table, path);
  StationSpec spec;
  ReadVersion(reader);
  ReadCodeParameters(reader, spec.device_count, spec.data_shard_count, spec.max_faulty_count);
  spec.coordinators = ReadCoordinatorAddresses(reader);
  reader.ReadInteger("shared_board_count", spec.shared_board_count, 0,
                     std::min<size_t>(spec.coordinators.size(), spec.device_count));
  spec.board_memory_bytes =
      reader.FindInteger("board_memory_bytes", kMinBoardMemoryBytes, kMaxBoardMemoryBytes);
  reader.ReadTable("coordinator_options", spec.coordinator_options);
  reader.ReadTable("device_options", spec.device_options);
  CODEDLM_RETURN_IF_ERROR(reader.FinishReading());
  for (const net::NodeRole role : {net::NodeRole::kCoordinator, net::NodeRole::kDevice}) {
    CODEDLM_RETURN_IF_ERROR(MakeNodeTable(spec, {role, 0}, path).GetStatus());
  }
  return spec;
}

}  // namespace

std::string FormatNodeName(const NodeName& node) {
  return fmt::format("{}-{}", net::GetRoleName(node.role), node.id);
}

std::vector<NodeName> StationSpec::ListNodes() const {
  std::vector<NodeName> nodes;
  for (uint32_t id = 0; id < coordinators.size(); ++id) {
    nodes.push_back({net::NodeRole::kCoordinator, id});
  }
  for (uint32_t id = 0; id < device_count; ++id) nodes.push_back({net::NodeRole::kDevice, id});
  return nodes;
}

NodeName StationSpec::GetBoard(const NodeName& node) const {
  return node.id < shared_board_count ? NodeName{net::NodeRole::kCoordinator, node.id} : node;
}

std::vector<NodeName> StationSpec::ListBoards() const {
  std::vector<NodeName> boards = ListNodes();
  std::erase_if(boards, [&](const NodeName& node) { return GetBoard(node).role != node.role; });
  return boards;
}

Result<StationSpec> ParseSpecText(std::string_view text, const fs::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, ParseToml(text, path));
  return ParseSpec(table, path);
}

Status ApplyOptionAssignments(const std::vector<std::string>& assignments, toml::table& options) {
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    if (separator == std::string::npos || separator == 0) {
      return MakeError(StatusCode::kInvalidArgument, "option \"{}\" is not of the form key=value",
                       assignment);
    }
    const std::string key = assignment.substr(0, separator);
    const std::string value = assignment.substr(separator + 1);
    const std::string line = "value = " + value;
    // Beyond these limits, any value would be taken for a string.
    CODEDLM_RETURN_IF_ERROR(CheckTomlLimits(line, fmt::format("the option \"{}\"", key)));
    const Result<toml::table> parsed = ParseToml(line, "");
    if (parsed.IsOk() && parsed->size() == 1) {
      options.insert_or_assign(key, parsed->at("value"));
    } else {
      options.insert_or_assign(key, value);
    }
  }
  return {};
}

StationDirectory::StationDirectory(const fs::path& path)
    : path_((fs::weakly_canonical(fs::absolute(path)) / "").parent_path()) {}

fs::path StationDirectory::GetSpecFile() const { return path_ / kSpecFileName; }

fs::path StationDirectory::GetApiKeyFile() const {
  return GetAuthorityDirectory() / kApiKeyFileName;
}

fs::path StationDirectory::GetCaFile(net::NodeRole role) const {
  return GetAuthorityDirectory() /
         (role == net::NodeRole::kDevice ? kDeviceCaFileName : kCoordinatorCaFileName);
}

fs::path StationDirectory::GetCaKeyFile(net::NodeRole role) const {
  return GetAuthorityDirectory() / fmt::format("{}-ca-key.pem", net::GetRoleName(role));
}

fs::path StationDirectory::GetIssuedCertificateFile(const NodeName& node) const {
  return GetAuthorityDirectory() / (FormatNodeName(node) + ".pem");
}

fs::path StationDirectory::GetNodeDirectory(const NodeName& node) const {
  return path_ / FormatNodeName(node);
}

fs::path StationDirectory::GetConfigFile(const NodeName& node) const {
  return GetNodeDirectory(node) / fmt::format("{}.toml", net::GetRoleName(node.role));
}

Result<StationSpec> StationDirectory::ReadSpec() const {
  if (!HasStation()) {
    return MakeError(StatusCode::kNotFound,
                     "{} does not exist: expected a directory made by codedlm init or codedlm up",
                     GetSpecFile().string());
  }
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, ReadTomlFile(GetSpecFile()));
  CODEDLM_RETURN_IF_ERROR(CheckThousandsSeparators(table, GetSpecFile()));
  return ParseSpec(table, GetSpecFile());
}

Status StationDirectory::ValidateSpec(const StationSpec& spec) const {
  CODEDLM_RETURN_IF_ERROR(ParseSpec(MakeSpecTable(spec), GetSpecFile()).GetStatus());
  const auto cooperative = CooperativeDirectory::FindForStation(*this);
  if (!cooperative) return {};
  for (const CoordinatorAddress& address : spec.coordinators) {
    if (net::IsLoopbackHost(address.host)) continue;
    CODEDLM_RETURN_IF_ERROR(cooperative->CheckHostPermitted(address.host));
  }
  return CheckHostsUnused(*cooperative, *this, spec);
}

Status StationDirectory::WriteSpec(const StationSpec& spec) const {
  CODEDLM_RETURN_IF_ERROR(ValidateSpec(spec));
  // The API key is the last file of a new authority. A complete one is never overwritten.
  if (!HasStation() && !fs::exists(GetApiKeyFile())) {
    CODEDLM_RETURN_IF_ERROR(CreateAuthorityDirectory());
  }
  return UpdateFile(GetSpecFile(),
                    ViewBytes(std::string(kSpecComment) + FormatToml(MakeSpecTable(spec))), 0644);
}

Status StationDirectory::CreateAuthorityDirectory() const {
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(GetAuthorityDirectory()));
  for (const net::NodeRole role : {net::NodeRole::kCoordinator, net::NodeRole::kDevice}) {
    CODEDLM_RETURN_IF_ERROR(
        WriteCertifiedKey(CreateAuthority(role), GetCaFile(role), GetCaKeyFile(role)));
  }
  CODEDLM_RETURN_IF_ERROR(WriteRandomSecret(GetAuthorityDirectory() / kStationSecretFileName, ""));
  return WriteRandomSecret(GetApiKeyFile(), "sk-");
}

Result<std::string> StationDirectory::WritePendingApiKey() const {
  CODEDLM_RETURN_IF_ERROR(WriteRandomSecret(GetPendingApiKeyFile(), "sk-"));
  CODEDLM_ASSIGN_OR_RETURN(const std::string key, ReadSecretFile(GetPendingApiKeyFile()));
  return FormatKeyDigest(key);
}

Result<bool> StationDirectory::PromotePendingApiKey(const std::string& digest) const {
  const Result<std::string> key = ReadSecretFile(GetPendingApiKeyFile());
  if (!key.IsOk() || FormatKeyDigest(*key) != digest) return false;
  CODEDLM_RETURN_IF_ERROR(RenameDurably(GetPendingApiKeyFile(), GetApiKeyFile()));
  return true;
}

Result<SpecRecord> StationDirectory::ReadRecord() const {
  if (fs::exists(path_ / kSpecRecordFileName)) return ReadSpecRecord(path_ / kSpecRecordFileName);
  // A directory of version 0.4.0 or earlier gets the same generation 1 as its coordinators.
  if (fs::exists(GetTemplateDirectory() / kSpecFileName)) {
    return ReadInstalledSpec(GetTemplateDirectory());
  }
  CODEDLM_ASSIGN_OR_RETURN(SpecContent content, ReadEditedContent());
  return MakeNextSpec({}, std::move(content));
}

Result<StationSpec> StationDirectory::ReadEnrolledSpec() const {
  CODEDLM_ASSIGN_OR_RETURN(const SpecRecord record, ReadRecord());
  return ParseSpecText(record.content.station_toml);
}

Result<SpecContent> StationDirectory::ReadEditedContent() const {
  CODEDLM_RETURN_IF_ERROR(ReadSpec().GetStatus());
  CODEDLM_ASSIGN_OR_RETURN(const Bytes text, ReadFile(GetSpecFile()));
  CODEDLM_ASSIGN_OR_RETURN(const bool is_renamed, HasFormerName(*this));
  CODEDLM_ASSIGN_OR_RETURN(const std::string key, ReadSecretFile(GetApiKeyFile()));
  return SpecContent{std::string(ViewText(text)), is_renamed ? path_.filename().string() : "",
                     FormatKeyDigest(key)};
}

Result<SpecRecord> StationDirectory::RecordEdits(bool accepts_key_edit) const {
  CODEDLM_ASSIGN_OR_RETURN(SpecRecord record, ReadRecord());
  CODEDLM_RETURN_IF_ERROR(PromotePendingApiKey(record.content.api_key_digest).GetStatus());
  CODEDLM_ASSIGN_OR_RETURN(const SpecContent content, ReadEditedContent());
  if (content.api_key_digest != record.content.api_key_digest &&
      (!accepts_key_edit || CheckCooperativeMembership().IsOk() ||
       record.retired_key_digests.contains(content.api_key_digest))) {
    return MakeError(StatusCode::kConflict,
                     "{} is not the station's present key. Restore that file from the current "
                     "copy of this directory, or run `codedlm station update --new-api-key`",
                     GetApiKeyFile().string());
  }
  if (content != record.content) {
    CODEDLM_ASSIGN_OR_RETURN(record, MakeNextSpec(record, content));
  }
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, ReadSpec());
  CODEDLM_RETURN_IF_ERROR(UpdateStationRecord(*this, spec));
  CODEDLM_RETURN_IF_ERROR(SaveRecord(record));
  return record;
}

Status StationDirectory::SaveRecord(const SpecRecord& record) const {
  return UpdateFile(path_ / kSpecRecordFileName, ViewBytes(FormatSpecCopy(record)), 0600);
}

Status StationDirectory::ExportRecord(SpecRecord record) const {
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, ParseSpecText(record.content.station_toml));
  // The station cannot know a key that was replaced before its first generation.
  CODEDLM_ASSIGN_OR_RETURN(const std::string key, ReadSecretFile(GetApiKeyFile()));
  if (FormatKeyDigest(key) != record.content.api_key_digest) {
    record.retired_key_digests.insert(FormatKeyDigest(key));
  }
  CODEDLM_RETURN_IF_ERROR(SaveRecord(record));
  CODEDLM_RETURN_IF_ERROR(PromotePendingApiKey(record.content.api_key_digest).GetStatus());
  CODEDLM_RETURN_IF_ERROR(UpdateStationRecord(*this, spec));
  for (const NodeName& node : spec.ListNodes()) {
    CODEDLM_RETURN_IF_ERROR(EnrollNode(record, node).GetStatus());
  }
  return {};
}

Result<uint32_t> StationDirectory::EnrollNode(const SpecRecord& record,
                                              const NodeName& node) const {
  return WriteNodeDirectory(record, node, std::nullopt);
}

Result<uint32_t> StationDirectory::ReplaceNode(const SpecRecord& record, const NodeName& node,
                                               uint32_t stored_generation) const {
  return WriteNodeDirectory(record, node, stored_generation);
}

std::map<std::string, std::string> FormatSpecFiles(const SpecRecord& record) {
  return {{kSpecFileName, record.content.station_toml},
          {std::string(kStationNameFileName), record.content.station_name + "\n"},
          {kSpecRecordFileName, FormatSpecCopy(record)}};
}

Result<uint32_t> ReadNodeGeneration(const fs::path& certificate_file, const NodeName& node) {
  CODEDLM_ASSIGN_OR_RETURN(const auto certificate, ReadCertificate(certificate_file));
  const std::optional<PeerIdentity> identity = net::ReadPeerIdentity(*certificate, node.role);
  if (identity && identity->index == node.id) return identity->generation;
  return MakeError(StatusCode::kCorruption, "{} is not a certificate of {}",
                   certificate_file.string(), FormatNodeName(node));
}

Result<uint32_t> StationDirectory::ReadIssuedGeneration(const NodeName& node) const {
  const fs::path record_file = GetIssuedCertificateFile(node);
  if (!fs::exists(record_file)) return 0;
  return ReadNodeGeneration(record_file, node);
}

std::vector<fs::path> StationDirectory::ListCoordinatorFiles() const {
  std::vector<fs::path> files = {GetCaFile(net::NodeRole::kCoordinator),
                                 GetCaFile(net::NodeRole::kDevice),
                                 GetAuthorityDirectory() / kStationSecretFileName, GetApiKeyFile()};
  if (const auto cooperative = CooperativeDirectory::FindForStation(*this)) {
    files.push_back(cooperative->GetPublicKeyFile());
    files.push_back(cooperative->GetRegistryFile());
    // With this key, a coordinator can certify an approved board.
    files.push_back(GetCaKeyFile(net::NodeRole::kDevice));
  }
  return files;
}

Result<uint32_t> StationDirectory::WriteNodeDirectory(
    const SpecRecord& record, const NodeName& node,
    std::optional<uint32_t> replaced_generation) const {
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, ParseSpecText(record.content.station_toml));
  const bool is_device = node.role == net::NodeRole::kDevice;
  CODEDLM_RETURN_IF_ERROR(CheckNodeExists(spec, node));
  CODEDLM_ASSIGN_OR_RETURN(const std::string config, FormatNodeConfig(spec, node));
  const fs::path directory = GetNodeDirectory(node);
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  const std::vector<fs::path> sources =
      is_device ? std::vector{GetCaFile(net::NodeRole::kCoordinator)} : ListCoordinatorFiles();
  for (const fs::path& source : sources) {
    CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(source));
    const mode_t mode = source.string().ends_with("-ca.pem") ? 0644 : 0600;
    CODEDLM_RETURN_IF_ERROR(UpdateFile(directory / source.filename(), content, mode));
  }
  CODEDLM_RETURN_IF_ERROR(UpdateFile(GetConfigFile(node), ViewBytes(config), 0644));
  for (const auto& [name, content] : FormatSpecFiles(record)) {
    if (!is_device) CODEDLM_RETURN_IF_ERROR(UpdateFile(directory / name, ViewBytes(content), 0600));
  }
  const std::string host = is_device ? "" : spec.coordinators[node.id].host;
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t generation,
                           WriteNodeKey(node, host, replaced_generation));
  if (!is_device) CODEDLM_RETURN_IF_ERROR(WriteHttpsChain(node, host));
  return generation;
}

Status StationDirectory::WriteHttpsChain(const NodeName& node, const std::string& host) const {
  if (!CheckCooperativeMembership().IsOk()) return {};
  const fs::path directory = GetNodeDirectory(node);
  CODEDLM_ASSIGN_OR_RETURN(const auto key, ReadPrivateKey(directory / kKeyFileName));
  const Result<std::string> chain = CertifyHttpsKey(*key, host);
  // No phone and no board can reach a loopback host, so the root need not permit it.
  if (!chain.IsOk()) return net::IsLoopbackHost(host) ? Status() : chain.GetStatus();
  return WriteFileAtomically(directory / kHttpsChainFileName, {ViewBytes(*chain)});
}

Result<uint32_t> StationDirectory::WriteNodeKey(const NodeName& node, const std::string& host,
                                                std::optional<uint32_t> replaced_generation) const {
  const fs::path certificate_file = GetNodeDirectory(node) / kCertificateFileName;
  const fs::path key_file = GetNodeDirectory(node) / kKeyFileName;
  const fs::path record_file = GetIssuedCertificateFile(node);
  PeerIdentity identity{.index = node.id};
  if (fs::exists(record_file)) {
    CODEDLM_ASSIGN_OR_RETURN(const net::OpenSslPointer<X509> record, ReadCertificate(record_file));
    CODEDLM_ASSIGN_OR_RETURN(identity.generation, ReadNodeGeneration(record_file, node));
    const Result<CertifiedKey> present = ReadCertifiedKey(certificate_file, key_file);
    if (!replaced_generation && present.IsOk() &&
        X509_cmp(present->certificate.get(), record.get()) == 0 &&
        (host.empty() || ListsHost(*record, host))) {
      return identity.generation;
    }
  }
  if (replaced_generation) {
    identity.generation = std::max(identity.generation, *replaced_generation) + 1;
  }
  CODEDLM_ASSIGN_OR_RETURN(const CertifiedKey authority, ReadAuthority(node.role));
  const CertifiedKey issued = IssueCertificate(authority, node.role, identity, host);
  // The record comes first, so that no generation is in use without being recorded.
  CODEDLM_RETURN_IF_ERROR(WriteCertificate(*issued.certificate, record_file));
  CODEDLM_RETURN_IF_ERROR(WriteCertifiedKey(issued, certificate_file, key_file));
  return identity.generation;
}

Status StationDirectory::CheckNodeExists(const StationSpec& spec, const NodeName& node) const {
  const size_t node_count =
      node.role == net::NodeRole::kDevice ? spec.device_count : spec.coordinators.size();
  if (node.id >= node_count) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no {} {}: the ids are 0 to {}",
                     GetSpecFile().string(), net::GetRoleName(node.role), node.id, node_count - 1);
  }
  return {};
}

Result<std::string> StationDirectory::FormatNodeConfig(const StationSpec& spec,
                                                       const NodeName& node) const {
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, MakeNodeTable(spec, node, GetSpecFile()));
  return std::string(kConfigComment) + FormatToml(table);
}

Result<CertifiedKey> StationDirectory::ReadAuthority(net::NodeRole role) const {
  return ReadCertifiedKey(GetCaFile(role), GetCaKeyFile(role));
}

Status StationDirectory::CheckCooperativeMembership() const {
  if (CooperativeDirectory::FindForStation(*this)) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is not in the stations/ directory of `codedlm cooperative init`",
                   path_.string());
}

Result<std::string> StationDirectory::CertifyHttpsKey(EVP_PKEY& key,
                                                      const std::string& host) const {
  const auto cooperative = CooperativeDirectory::FindForStation(*this);
  if (!cooperative) return CheckCooperativeMembership();
  CODEDLM_RETURN_IF_ERROR(CheckStationRegistered(*cooperative, *this));
  CODEDLM_ASSIGN_OR_RETURN(const CertifiedKey root, cooperative->ReadRoot());
  CODEDLM_ASSIGN_OR_RETURN(const CertifiedKey authority,
                           ReadAuthority(net::NodeRole::kCoordinator));
  return IssueHttpsChain(root, authority, key, host);
}

}  // namespace codedlm::station
