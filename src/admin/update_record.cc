#include "admin/update_record.h"

#include <fmt/ranges.h>

#include "base/file.h"
#include "station/config_parser.h"
#include "station/cooperative_registry.h"

namespace codedlm::admin {
namespace {

namespace fs = std::filesystem;

Status RemoveRecordEntry(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return MakeError(StatusCode::kIoError, "cannot remove {}: {}", path.string(), error.message());
}

Status WriteRecordFile(const fs::path& path, std::string_view text) {
  return WriteFileAtomically(path, {ViewBytes(text)}, 0600);
}

bool HasTemplateFiles(const station::ReportedNode& node, const fs::path& template_directory) {
  const auto files = station::MakeNodeFiles(template_directory, node.name, node.certificates);
  return files.IsOk() && station::ComputeFilesDigest(*files) == node.files_digest;
}

}  // namespace

Result<UpdateRecord> UpdateRecord::Read(const station::StationDirectory& directory) {
  UpdateRecord record(directory);
  CODEDLM_ASSIGN_OR_RETURN(record.api_keys, directory.ReadUpdateKeys());
  if (fs::exists(record.GetProgressFile())) {
    CODEDLM_RETURN_IF_ERROR(record.ReadProgress().AddContext(record.GetProgressFile().string()));
  } else if (record.IsInProgress()) {
    const station::StationDirectory& former = record.former_directory_;
    CODEDLM_ASSIGN_OR_RETURN(
        const std::string key,
        station::ReadSecretFile(former.GetTemplateDirectory() / station::kApiKeyFileName));
    if (record.api_keys.empty()) record.AddApiKey(key);
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, former.ReadSpec());
    for (const station::NodeName& node : spec.ListNodes()) {
      record.changed_nodes.insert(station::FormatNodeName(node));
    }
    record.drained_nodes = record.changed_nodes;
  }
  return record;
}

Status UpdateRecord::ReadProgress() {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes text, ReadFile(GetProgressFile()));
  CODEDLM_ASSIGN_OR_RETURN(const Json progress, ParseJsonObject(ViewText(text)));
  const auto read_names = [&](std::string_view key, std::set<std::string>& names) {
    for (const Json& name : GetMember(progress, key)) {
      if (name.is_string()) names.insert(name.get<std::string>());
    }
  };
  read_names("missed_nodes", missed_nodes);
  if (!IsInProgress()) return {};
  read_names("changed_nodes", changed_nodes);
  read_names("drained_nodes", drained_nodes);
  read_names("found_digests", found_digests);
  former_status = GetMember(progress, "former_status");
  is_all_at_once = GetMember(progress, "is_all_at_once") == true;
  has_moved_store = GetMember(progress, "has_moved_store") == true;
  has_operator_drain = GetMember(progress, "has_operator_drain") == true;
  return {};
}

void UpdateRecord::AddApiKey(const std::string& key) {
  std::erase(api_keys, key);
  api_keys.push_back(key);
}

bool UpdateRecord::HasSentSpec(std::string_view spec_text) const {
  return std::ranges::any_of(ListReadableEntries(GetSentDirectory()), [&](const fs::path& source) {
    const Result<Bytes> content = ReadFile(source / station::kSpecFileName);
    return content.IsOk() && ViewText(*content) == spec_text;
  });
}

bool UpdateRecord::HasRecordedFiles(const station::ReportedNode& node) const {
  if (found_digests.contains(node.files_digest)) return true;
  std::vector<fs::path> sources = ListReadableEntries(GetSentDirectory());
  sources.push_back(former_directory_.GetTemplateDirectory());
  sources.push_back(GetNamedTemplateDirectory());
  // Version 0.3.0 records neither digests nor sent files, and a recovery can install a sent
  // station.toml with a new key. Any other template directory may be that of a later update.
  const Result<Bytes> spec = ReadFile(directory_.GetTemplateDirectory() / station::kSpecFileName);
  if (found_digests.empty() || (spec.IsOk() && HasSentSpec(ViewText(*spec)))) {
    sources.push_back(directory_.GetTemplateDirectory());
  }
  return std::ranges::any_of(
      sources, [&](const fs::path& source) { return HasTemplateFiles(node, source); });
}

Status UpdateRecord::CopyTemplateDirectory(const fs::path& copy) const {
  CODEDLM_RETURN_IF_ERROR(RemoveRecordEntry(copy));
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(copy));
  for (const auto& entry : fs::directory_iterator(directory_.GetTemplateDirectory())) {
    if (!entry.is_regular_file()) continue;
    CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(entry));
    CODEDLM_RETURN_IF_ERROR(WriteRecordFile(copy / entry.path().filename(), ViewText(content)));
  }
  return {};
}

Status UpdateRecord::RecordSentFiles() const {
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(GetSentDirectory()));
  return CopyTemplateDirectory(GetSentDirectory() /
                               std::to_string(ListReadableEntries(GetSentDirectory()).size()));
}

Status UpdateRecord::BeginUpdate(const std::string& former_spec_text,
                                 const std::vector<station::ReportingBoard>& coordinators,
                                 bool has_missing_coordinator_board) {
  const fs::path copy = former_directory_.GetTemplateDirectory();
  CODEDLM_RETURN_IF_ERROR(SaveProgress());
  CODEDLM_RETURN_IF_ERROR(RemoveRecordEntry(GetSentDirectory()));
  CODEDLM_RETURN_IF_ERROR(RemoveRecordEntry(GetNamedTemplateDirectory()));
  const auto copy_former_template = [&](const fs::path& target) -> Status {
    CODEDLM_RETURN_IF_ERROR(CopyTemplateDirectory(target));
    return WriteRecordFile(target / station::kSpecFileName, former_spec_text);
  };
  CODEDLM_RETURN_IF_ERROR(copy_former_template(copy));
  if (coordinators.empty() && has_missing_coordinator_board)
    CODEDLM_RETURN_IF_ERROR(copy_former_template(GetNamedTemplateDirectory()));
  // After `codedlm enroll`, the template directory can have a name that the boards lack.
  if ((!coordinators.empty() || has_missing_coordinator_board) &&
      std::ranges::none_of(coordinators, [&](const station::ReportingBoard& board) {
        return HasTemplateFiles(board.nodes[0], copy);
      })) {
    CODEDLM_RETURN_IF_ERROR(RemoveRecordEntry(copy / station::kStationNameFileName));
  }
  return WriteRecordFile(former_directory_.GetSpecFile(), former_spec_text);
}

Status UpdateRecord::SaveProgress() const {
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(former_directory_.GetPath()));
  CODEDLM_RETURN_IF_ERROR(WriteRecordFile(directory_.GetUpdateKeysFile(),
                                          fmt::format("{}\n", fmt::join(api_keys, "\n"))));
  return WriteRecordFile(GetProgressFile(),
                         FormatJson({{"missed_nodes", missed_nodes},
                                     {"changed_nodes", changed_nodes},
                                     {"drained_nodes", drained_nodes},
                                     {"found_digests", found_digests},
                                     {"former_status", former_status},
                                     {"is_all_at_once", is_all_at_once},
                                     {"has_moved_store", has_moved_store},
                                     {"has_operator_drain", has_operator_drain}}));
}

Status UpdateRecord::EndUpdate() {
  CODEDLM_RETURN_IF_ERROR(SaveProgress());
  CODEDLM_RETURN_IF_ERROR(RenameDurably(former_directory_.GetSpecFile(),
                                        former_directory_.GetPath() / "former-station.toml"));
  changed_nodes.clear();
  drained_nodes.clear();
  found_digests.clear();
  former_status = {};
  is_all_at_once = false;
  has_moved_store = false;
  return missed_nodes.empty() ? RemoveRecordEntry(former_directory_.GetPath()) : Status();
}

}  // namespace codedlm::admin
