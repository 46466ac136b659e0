#include "cooperative/registry.h"

#include <algorithm>
#include <charconv>
#include <sstream>

#include "base/base64.h"
#include "base/digest.h"
#include "base/file.h"
#include "base/random.h"
#include "cooperative/legacy_revocations.h"
#include "cooperative/registry.pb.h"
#include "cooperative/signature.h"

namespace codedlm::cooperative {
namespace {

constexpr std::string_view kRecordPurpose = "registry record 1";
// The file has this word, the record count, and each signed record in base64, on separate lines.
constexpr std::string_view kRegistryFileFormat = "codedlm-registry-1";

uint64_t HashRegistryBytes(std::string_view bytes) {
  return DigestHash()(ComputeDigest(ViewBytes(bytes)));
}

std::string EncodeRecord(const RegistryRecord& record) {
  proto::RegistryRecordValue value;
  value.set_name(record.name);
  value.set_serial(record.serial);
  value.set_is_revoked(record.is_revoked);
  value.set_created_unix_seconds(record.created_unix_seconds);
  value.set_coordinator_ca(record.coordinator_ca);
  for (const net::Endpoint& endpoint : record.coordinators) {
    proto::RegistryRecordValue::Address& address = *value.add_coordinators();
    address.set_host(endpoint.host);
    address.set_port(endpoint.port);
  }
  return value.SerializeAsString();
}

Result<RegistryRecord> VerifyRecord(EVP_PKEY& public_key, std::string_view signed_bytes) {
  const auto bytes = VerifyMessage(public_key, kRecordPurpose, signed_bytes);
  proto::RegistryRecordValue value;
  if (!bytes || !value.ParseFromArray(bytes->data(), bytes->size())) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a registry record lacks the signature of this cooperative");
  }
  RegistryRecord record{
      .name = value.name(),
      .serial = value.serial(),
      .is_revoked = value.is_revoked(),
      .created_unix_seconds = value.created_unix_seconds(),
      .coordinator_ca = value.coordinator_ca(),
      .signed_bytes = std::string(signed_bytes),
      .bucket_index = HashRegistryBytes(value.name()) % std::tuple_size_v<RegistrySummary>};
  for (const proto::RegistryRecordValue::Address& address : value.coordinators()) {
    record.coordinators.push_back({address.host(), static_cast<uint16_t>(address.port())});
  }
  return record;
}

std::string MakeFormerStationName(const RegistryRecord& station) {
  return fmt::format("{}{}#{:016x}", kFormerStationRecordPrefix, station.GetSubject(),
                     HashRegistryBytes(station.coordinator_ca));
}

std::optional<RegistrySummary> ConvertToSummary(
    const google::protobuf::RepeatedField<uint64_t>& hashes) {
  RegistrySummary summary{};
  if (hashes.size() != std::ssize(summary)) return std::nullopt;
  std::ranges::copy(hashes, summary.begin());
  return summary;
}

}  // namespace

std::string MakeMemberRevocationPrefix(std::string_view member_id) {
  return fmt::format("{}{}#", kMemberRevocationPrefix, member_id);
}

uint32_t ParseRevocationId(const RegistryRecord& member_revocation) {
  const std::string_view text = GetKeyId(member_revocation.name);
  uint32_t id = 0;
  std::from_chars(text.begin(), text.end(), id, 16);
  return id;
}

Status Registry::MergeRecord(std::string_view signed_bytes) {
  const Digest digest = ComputeDigest(ViewBytes(signed_bytes));
  if (merged_digests_.contains(digest)) return {};
  CODEDLM_ASSIGN_OR_RETURN(RegistryRecord record, VerifyRecord(*public_key_, signed_bytes));
  merged_digests_.insert(digest);
  RegistryRecord& known = records_[record.name];
  // The order is total, so that two records with one serial have the same winner everywhere.
  const bool is_outdated = std::tie(record.serial, record.is_revoked, record.signed_bytes) <
                           std::tie(known.serial, known.is_revoked, known.signed_bytes);
  if (record.name.starts_with(kStationRecordPrefix)) {
    if (record.is_revoked) RememberFormerStation(record);
    if (!known.signed_bytes.empty() && known.coordinator_ca != record.coordinator_ca)
      RememberFormerStation(is_outdated ? record : known);
  }
  if (is_outdated) return {};
  if (!known.signed_bytes.empty()) ToggleRecordHash(known);
  ToggleRecordHash(record);
  known = std::move(record);
  return {};
}

void Registry::ToggleRecordHash(const RegistryRecord& record) {
  const uint64_t hash = HashRegistryBytes(record.signed_bytes);
  summary_[record.bucket_index] ^= hash;
  if (record.HasPriority()) priority_summary_[record.bucket_index] ^= hash;
}

void Registry::RememberFormerStation(RegistryRecord station) {
  station.name = MakeFormerStationName(station);
  RegistryRecord& known = former_stations_[station.name];
  if (!known.is_revoked) known = std::move(station);
}

bool Registry::IsStationRemoved(const RegistryRecord& station) const {
  return std::ranges::any_of(std::array{&former_stations_, &records_}, [&](const auto* records) {
    const auto record = records->find(MakeFormerStationName(station));
    return record != records->end() && record->second.is_revoked;
  });
}

std::vector<RegistryRecord> Registry::ListUnsignedFormerStations() const {
  std::vector<RegistryRecord> stations;
  for (const auto& [name, station] : former_stations_) {
    const auto known = records_.find(name);
    if (known == records_.end() || (station.is_revoked && !known->second.is_revoked))
      stations.push_back(station);
  }
  return stations;
}

Status Registry::SignFormerStations(EVP_PKEY& signing_key, int64_t unix_seconds) {
  for (const RegistryRecord& station : ListUnsignedFormerStations())
    CODEDLM_RETURN_IF_ERROR(SignRecord(signing_key, station, unix_seconds));
  return {};
}

Status Registry::MergeRecords(const std::vector<std::string>& signed_records) {
  for (const std::string& record : signed_records) CODEDLM_RETURN_IF_ERROR(MergeRecord(record));
  return {};
}

Status Registry::SignRecord(EVP_PKEY& signing_key, RegistryRecord record, int64_t unix_seconds) {
  const auto known = records_.find(record.name);
  const bool is_former_station = record.name.starts_with(kFormerStationRecordPrefix);
  if (known == records_.end() && !record.is_revoked && !is_former_station &&
      records_.size() >= kMaxRegistryRecordCount) {
    return MakeError(StatusCode::kResourceExhausted,
                     "a cooperative has at most {} keys and stations", kMaxRegistryRecordCount);
  }
  const uint64_t min_serial = known == records_.end() ? 1 : known->second.serial + 1;
  record.serial = record.is_revoked
                      ? DivideRoundingUp(min_serial, kRevocationSerialStep) * kRevocationSerialStep
                      : std::max<uint64_t>(unix_seconds, min_serial);
  const bool is_update =
      known != records_.end() && known->second.coordinator_ca == record.coordinator_ca;
  record.created_unix_seconds = is_update ? known->second.created_unix_seconds : unix_seconds;
  return MergeRecord(SignMessage(signing_key, kRecordPurpose, EncodeRecord(record)));
}

Result<std::string> Registry::SignMemberKey(EVP_PKEY& signing_key, std::string_view name,
                                            int64_t unix_seconds) {
  std::vector<uint32_t> revocation_ids;
  for (const RegistryRecord& record : ListRecords(MakeMemberRevocationPrefix(GetMemberId(name))))
    revocation_ids.push_back(ParseRevocationId(record));
  if (revocation_ids.size() > kMaxMemberRevocationCount) {
    return MakeError(StatusCode::kResourceExhausted,
                     "the name \"{}\" was revoked more than {} times; use another form of it", name,
                     kMaxMemberRevocationCount);
  }
  std::string user = GenerateMemberUser(name, GetNextLegacySerial(*this, name), revocation_ids);
  CODEDLM_RETURN_IF_ERROR(
      SignRecord(signing_key, {.name = std::string(kKeyRecordPrefix) + user}, unix_seconds));
  return user;
}

// With a serial and a time beyond those of all keys, the rules of version 0.4.0 give the same
// result for this record as IsKeyRevoked.
Status Registry::SignMemberRevocation(EVP_PKEY& signing_key, std::string_view member_id) {
  std::array<uint8_t, sizeof(uint32_t)> id{};
  FillSecureRandom(id);
  return SignRecord(
      signing_key,
      {.name = MakeMemberRevocationPrefix(member_id) + FormatHex(id), .is_revoked = true},
      kRevocationSerialStep);
}

Status Registry::MergeFile(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(path));
  std::istringstream words{std::string(ViewText(content))};
  std::string word;
  size_t record_count = 0;
  if (!(words >> word >> record_count) || word != kRegistryFileFormat) {
    return MakeError(StatusCode::kCorruption, "{} does not have the format {}", path.string(),
                     kRegistryFileFormat);
  }
  for (size_t index = 0; index < record_count; ++index) {
    if (!(words >> word)) {
      return MakeError(StatusCode::kCorruption, "{} ends after {} of {} records", path.string(),
                       index, record_count);
    }
    CODEDLM_RETURN_IF_ERROR(MergeRecord(DecodeBase64(word).value_or("")).AddContext(path.string()));
  }
  return {};
}

Status Registry::WriteFile(const std::filesystem::path& path) const {
  std::string text = fmt::format("{}\n{}\n", kRegistryFileFormat, records_.size());
  for (const auto& [name, record] : records_) text += EncodeBase64(record.signed_bytes) + '\n';
  return WriteFileAtomically(path, {ViewBytes(text)}, 0600);
}

const RegistryRecord* Registry::FindRecord(std::string_view prefix,
                                           std::string_view subject) const {
  const auto position = records_.find(fmt::format("{}{}", prefix, subject));
  return position == records_.end() ? nullptr : &position->second;
}

std::vector<RegistryRecord> Registry::ListRecords(std::string_view prefix) const {
  std::vector<RegistryRecord> records;
  for (auto position = records_.lower_bound(std::string(prefix));
       position != records_.end() && position->first.starts_with(prefix); ++position) {
    records.push_back(position->second);
  }
  return records;
}

bool Registry::IsKeyRevoked(std::string_view user) const {
  const auto is_revoked = [](const RegistryRecord* record) {
    return record != nullptr && record->is_revoked;
  };
  const std::vector<uint32_t> known_ids = ParseKeyId(user).revocation_ids;
  const auto covers_key = [&](const RegistryRecord& revocation) {
    return !IsLegacyRecord(revocation) &&
           std::ranges::count(known_ids, ParseRevocationId(revocation)) == 0;
  };
  const std::vector<RegistryRecord> member_revocations =
      ListRecords(MakeMemberRevocationPrefix(GetMemberId(GetMemberName(user))));
  return is_revoked(FindRecord(kKeyRecordPrefix, user)) ||
         is_revoked(FindRecord(kIdRecordPrefix, GetKeyId(user))) ||
         std::ranges::any_of(member_revocations, covers_key) ||
         IsRevokedByLegacyRecords(*this, user, member_revocations);
}

std::vector<std::string> Registry::ListBucketRecords(uint64_t bucket_mask,
                                                     bool requires_priority) const {
  std::vector<std::string> signed_records;
  for (const bool has_priority : {true, false}) {
    for (const auto& [name, record] : records_) {
      if ((bucket_mask >> record.bucket_index & 1) != 0 && record.HasPriority() == has_priority)
        signed_records.push_back(record.signed_bytes);
    }
    if (requires_priority) break;
  }
  return signed_records;
}

uint64_t Registry::CompareSummary(const RegistrySummary& other) const {
  uint64_t bucket_mask = 0;
  for (size_t index = 0; index < other.size(); ++index) {
    if (summary_[index] != other[index]) bucket_mask |= uint64_t{1} << index;
  }
  return bucket_mask;
}

std::string EncodeRegistryUpdate(const RegistryUpdate& update) {
  proto::RegistryMessage message;
  if (update.summary) {
    message.mutable_bucket_hashes()->Add(update.summary->begin(), update.summary->end());
  }
  for (const std::string& record : update.signed_records) message.add_signed_records(record);
  if (const auto& hashes = update.priority_summary)
    message.mutable_priority_bucket_hashes()->Add(hashes->begin(), hashes->end());
  message.set_requested_buckets(update.requested_buckets);
  message.set_requested_priority_buckets(update.requested_priority_buckets);
  message.set_is_bucket_reply(update.is_bucket_reply);
  return message.SerializeAsString();
}

Result<RegistryUpdate> DecodeRegistryUpdate(const std::string& bytes) {
  proto::RegistryMessage message;
  if (!message.ParseFromString(bytes) ||
      (!message.bucket_hashes().empty() && !ConvertToSummary(message.bucket_hashes()))) {
    return MakeError(StatusCode::kInvalidArgument, "{} bytes are not a registry message",
                     bytes.size());
  }
  return RegistryUpdate{ConvertToSummary(message.bucket_hashes()),
                        {message.signed_records().begin(), message.signed_records().end()},
                        message.requested_buckets(),
                        message.is_bucket_reply(),
                        ConvertToSummary(message.priority_bucket_hashes()),
                        message.requested_priority_buckets()};
}

}  // namespace codedlm::cooperative
