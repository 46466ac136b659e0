#include "station/spec_record.h"

#include "base/file.h"
#include "station/config_parser.h"
#include "station/cooperative_registry.h"

namespace codedlm::station {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpecContent, station_toml, station_name, api_key_digest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RolloutState, previous_toml, is_all_at_once, owns_station_drain,
                                   draining_board, draining_answer_count, released_boards,
                                   serving_nodes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpecRecord, generation, revision, content, ancestor_revisions,
                                   retired_key_digests, rollback_reason, timeout_seconds, rollout)

namespace {

namespace fs = std::filesystem;

std::string ComputeTextsDigest(std::initializer_list<std::string_view> texts) {
  Hasher hasher;
  for (const std::string_view text : texts) hasher.AddInteger(text.size()).AddText(text);
  return FormatHex(hasher.FinishDigest());
}

std::string ComputeRevision(const SpecRecord& record) {
  const SpecContent& content = record.content;
  const std::string parent =
      record.ancestor_revisions.empty() ? "" : record.ancestor_revisions.back();
  return fmt::format("{}-{:.24}", record.generation,
                     ComputeTextsDigest({parent, content.station_toml, content.station_name,
                                         content.api_key_digest}));
}

Result<std::string> ReadOptionalFile(const fs::path& path) {
  if (!fs::exists(path)) return std::string();
  CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(path));
  return std::string(ViewText(content));
}

// The name ties the copy to the station's CA, because a host can be installed for another station.
Result<fs::path> GetCachedSpecFile(const fs::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string authority,
                           ReadOptionalFile(directory / kCoordinatorCaFileName));
  return GetSpecCacheDirectory(directory) /
         fmt::format("spec-{:.16}.json", ComputeTextsDigest({authority}));
}

}  // namespace

bool SpecRecord::DescendsFrom(const std::string& other_revision) const {
  return revision == other_revision || std::ranges::count(ancestor_revisions, other_revision) > 0;
}

std::string FormatKeyDigest(std::string_view api_key) {
  return FormatHex(ComputeDigest(ViewBytes(api_key)));
}

std::string ComputeConfigDigest(const SpecContent& content) {
  return ComputeTextsDigest({content.station_toml, content.station_name});
}

Result<SpecRecord> MakeNextSpec(const SpecRecord& parent, SpecContent content) {
  if (parent.retired_key_digests.contains(content.api_key_digest)) {
    return MakeError(StatusCode::kConflict,
                     "the administrator's key has been replaced, and cannot become valid again");
  }
  SpecRecord record = parent;
  if (parent.generation > 0) {
    record.ancestor_revisions.push_back(parent.revision);
    if (record.ancestor_revisions.size() > kMaxAncestorCount) {
      record.ancestor_revisions.erase(record.ancestor_revisions.begin());
    }
    if (content.api_key_digest != parent.content.api_key_digest) {
      record.retired_key_digests.insert(parent.content.api_key_digest);
    }
  }
  if (record.rollout.previous_toml.empty() && content.station_toml != parent.content.station_toml) {
    record.rollout.previous_toml = parent.content.station_toml;
  }
  ++record.generation;
  record.content = std::move(content);
  record.rollback_reason.clear();
  record.stalled_boards.clear();
  record.rollout.settled_coordinator_ids.clear();
  record.needs_rollout = false;
  record.revision = ComputeRevision(record);
  return record;
}

SpecRecord MakeRollbackSpec(const SpecRecord& failed, std::string reason) {
  SpecContent content = failed.content;
  content.station_toml = failed.rollout.previous_toml;
  SpecRecord record = *MakeNextSpec(failed, std::move(content));
  record.rollout.previous_toml.clear();
  record.rollback_reason = std::move(reason);
  record.needs_rollout = failed.needs_rollout;
  return record;
}

SpecRecord FastForwardSpec(const SpecRecord& current, const SpecRecord& candidate) {
  if (candidate.revision == current.revision || !candidate.DescendsFrom(current.revision) ||
      current.retired_key_digests.contains(candidate.content.api_key_digest)) {
    return current;
  }
  SpecRecord record = candidate;
  record.retired_key_digests.insert(current.retired_key_digests.begin(),
                                    current.retired_key_digests.end());
  record.rollout = current.rollout;
  if (!record.rollback_reason.empty()) record.rollout.previous_toml.clear();
  return record;
}

SpecRecord MergeSpecCopy(const SpecRecord& stored, const SpecRecord& copy) {
  SpecRecord record = FastForwardSpec(stored, copy);
  if (record.revision == stored.revision) return record;
  record.rollout.settled_coordinator_ids.clear();
  if (!std::exchange(record.needs_rollout, false)) return record;
  record.rollout.is_all_at_once = true;
  if (record.rollout.previous_toml.empty() && record.rollback_reason.empty() &&
      record.content.station_toml != stored.content.station_toml) {
    record.rollout.previous_toml = stored.content.station_toml;
  }
  return record;
}

Json FormatSpecRecord(const SpecRecord& record) {
  Json json = record;
  json["version"] = kSpecRecordVersion;
  if (!record.stalled_boards.empty()) json["stalled_boards"] = record.stalled_boards;
  if (record.needs_rollout) json["needs_rollout"] = true;
  if (const auto& ids = record.rollout.settled_coordinator_ids; !ids.empty())
    json["rollout"]["settled_coordinator_ids"] = ids;
  if (const auto& names = record.rollout.failing_boards; !names.empty())
    json["rollout"]["failing_boards"] = names;
  return json;
}

Result<SpecRecord> ParseSpecRecord(std::string_view text) {
  CODEDLM_ASSIGN_OR_RETURN(const Json json, ParseJsonObject(text));
  if (const Json& version = GetMember(json, "version"); version != kSpecRecordVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the spec has format version {}, and this program reads version {}",
                     AbbreviateJson(version), kSpecRecordVersion);
  }
  try {
    auto record = json.get<SpecRecord>();
    record.stalled_boards = json.value("stalled_boards", record.stalled_boards);
    record.needs_rollout = json.value("needs_rollout", false);
    record.rollout.settled_coordinator_ids =
        json.at("rollout").value("settled_coordinator_ids", std::set<uint32_t>());
    record.rollout.failing_boards =
        json.at("rollout").value("failing_boards", std::set<std::string>());
    if (record.revision == ComputeRevision(record) &&
        !record.retired_key_digests.contains(record.content.api_key_digest)) {
      return record;
    }
    return MakeError(StatusCode::kCorruption, "the spec's content does not match its revision");
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kCorruption, "the spec is malformed: {}", error.what());
  }
}

Result<SpecRecord> ReadSpecRecord(const fs::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes text, ReadFile(path));
  Result<SpecRecord> record = ParseSpecRecord(ViewText(text));
  return record.IsOk() ? record : record.GetStatus().AddContext(path.string());
}

std::string FormatSpecCopy(SpecRecord record) {
  record.rollout = {};
  record.stalled_boards.clear();
  return FormatJson(FormatSpecRecord(record)) + "\n";
}

Result<SpecContent> ReadInstalledContent(const fs::path& directory) {
  SpecContent content;
  CODEDLM_ASSIGN_OR_RETURN(content.station_toml, ReadOptionalFile(directory / kSpecFileName));
  CODEDLM_ASSIGN_OR_RETURN(content.station_name,
                           ReadOptionalFile(directory / kStationNameFileName));
  if (content.station_name.ends_with('\n')) content.station_name.pop_back();
  // The option api_key_file can name another file.
  const Result<std::string> key = ReadSecretFile(directory / kApiKeyFileName);
  if (key.IsOk()) content.api_key_digest = FormatKeyDigest(*key);
  return content;
}

Result<SpecRecord> ReadInstalledSpec(const fs::path& directory) {
  const fs::path path = directory / kSpecRecordFileName;
  if (fs::exists(path)) return ReadSpecRecord(path);
  CODEDLM_ASSIGN_OR_RETURN(SpecContent content, ReadInstalledContent(directory));
  return MakeNextSpec({}, std::move(content));
}

Result<SpecRecord> ReadLocalSpec(const fs::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const SpecRecord installed, ReadInstalledSpec(directory));
  CODEDLM_ASSIGN_OR_RETURN(const fs::path cache_file, GetCachedSpecFile(directory));
  // The store replaces a missing or damaged copy.
  const Result<SpecRecord> cached = ReadSpecRecord(cache_file);
  return cached.IsOk() ? FastForwardSpec(*cached, installed) : installed;
}

Status SaveCachedSpec(const fs::path& directory, const SpecRecord& record) {
  CODEDLM_ASSIGN_OR_RETURN(const fs::path cache_file, GetCachedSpecFile(directory));
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(cache_file.parent_path()));
  return WriteFileAtomically(cache_file, {ViewBytes(FormatSpecCopy(record))}, 0600);
}

fs::path GetSpecCacheDirectory(const fs::path& directory) { return directory / "spec-cache"; }

}  // namespace codedlm::station
