#include "cooperative/registry.h"

#include <algorithm>
#include <charconv>
#include <sstream>

#include "base/base64.h"
#include "base/digest.h"
#include "base/file.h"
#include "base/random.h"
#include "cooperative/registry.pb.h"
#include "cooperative/signature.h"

namespace codedlm::cooperative {
namespace {

constexpr std::string_view kRecordPurpose = "registry record 1";
// The file has this word, the record count, and each signed record in base64, on separate lines.
constexpr std::string_view kRegistryFileFormat = "codedlm-registry-1";
constexpr size_t kRevocationTagBytes = 3;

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
  value.set_first_ca_hash(record.first_ca_hash);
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
      .first_ca_hash = value.first_ca_hash(),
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

// Whether `winner` is of another station than `loser`, and its signer did not know `loser`. A
// record inherits the creation time of the one that it replaces, and has a higher serial. A removed
// station's successor has its own time, and that station's record among the former ones is revoked.
bool IsDisplacedBy(const RegistryRecord& loser, const RegistryRecord& winner) {
  const bool has_other_first_ca = loser.first_ca_hash != 0 && winner.first_ca_hash != 0 &&
                                  loser.first_ca_hash != winner.first_ca_hash;
  return !loser.signed_bytes.empty() && loser.coordinator_ca != winner.coordinator_ca &&
         (loser.created_unix_seconds != winner.created_unix_seconds ||
          loser.serial == winner.serial || has_other_first_ca);
}

uint32_t ParseRevocationTag(const RegistryRecord& record) {
  const std::string_view text = GetKeyId(record.name);
  uint32_t tag = 0;
  std::from_chars(text.begin(), text.end(), tag, 16);
  return tag;
}

bool IsInTagWindow(const RegistryRecord& record, const RevocationHistory& history) {
  return record.serial + kRevocationTagWindow > history.count;
}

}  // namespace

std::string MakeHistoryPrefix(std::string_view name) {
  return fmt::format("{}{}#", kHistoryRecordPrefix, FoldNameLoosely(name));
}

std::array<std::string, 3> ListRevocationNames(std::string_view user) {
  return {fmt::format("{}{}", kKeyRecordPrefix, user),
          fmt::format("{}{}", kIdRecordPrefix, GetKeyId(user)),
          fmt::format("{}{}", kNameRecordPrefix, FoldName(GetMemberName(user)))};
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
    const RegistryRecord& loser = is_outdated ? record : known;
    if (IsDisplacedBy(loser, is_outdated ? known : record)) RememberFormerStation(loser);
  }
  if (is_outdated) return {};
  uint64_t& bucket_hash = summary_[record.bucket_index];
  if (!known.signed_bytes.empty()) bucket_hash ^= HashRegistryBytes(known.signed_bytes);
  bucket_hash ^= HashRegistryBytes(signed_bytes);
  known = std::move(record);
  return {};
}

void Registry::RememberFormerStation(RegistryRecord station) {
  station.name = MakeFormerStationName(station);
  RegistryRecord& known = former_stations_[station.name];
  if (!known.is_revoked) known = std::move(station);
}

bool Registry::HasSeenRemoval(const RegistryRecord& station) const {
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
  record.serial =
      std::max<uint64_t>(unix_seconds, known == records_.end() ? 1 : known->second.serial + 1);
  if (record.is_revoked && (is_former_station || record.name.starts_with(kKeyRecordPrefix) ||
                            record.name.starts_with(kStationRecordPrefix)))
    record.serial = DivideRoundingUp(record.serial, kRevocationSerialStep) * kRevocationSerialStep;
  const bool is_new =
      known == records_.end() ||
      (known->second.is_revoked && known->second.coordinator_ca != record.coordinator_ca);
  record.created_unix_seconds = is_new ? unix_seconds : known->second.created_unix_seconds;
  if (record.name.starts_with(kStationRecordPrefix)) {
    record.first_ca_hash =
        is_new ? HashRegistryBytes(record.coordinator_ca) : known->second.first_ca_hash;
  }
  return MergeRecord(SignMessage(signing_key, kRecordPurpose, EncodeRecord(record)));
}

Status Registry::SignNameRevocation(EVP_PKEY& signing_key, std::string_view name,
                                    int64_t unix_seconds) {
  CODEDLM_RETURN_IF_ERROR(SignRecord(
      signing_key, {.name = std::string(kNameRecordPrefix) + FoldName(name), .is_revoked = true},
      unix_seconds));
  const std::string prefix = MakeHistoryPrefix(name);
  RegistryRecord record{.serial = ListRecords(prefix).size() + 1,
                        .is_revoked = true,
                        .created_unix_seconds = unix_seconds};
  while (record.name.empty() || records_.contains(record.name)) {
    std::array<uint8_t, kRevocationTagBytes> tag{};
    FillSecureRandom(tag);
    record.name = prefix + FormatHex(tag);
  }
  return MergeRecord(SignMessage(signing_key, kRecordPurpose, EncodeRecord(record)));
}

std::string Registry::DrawUser(std::string_view name) const {
  const std::vector<RegistryRecord> records = ListRecords(MakeHistoryPrefix(name));
  const RegistryRecord* revocation = FindRecord(kNameRecordPrefix, FoldName(name));
  // The serial is not the time, so every revocation of the name covers a first key.
  if (revocation == nullptr && records.empty()) return DrawMemberUser(name, 0);
  RevocationHistory history{static_cast<uint32_t>(records.size())};
  for (const RegistryRecord& record : records) {
    if (IsInTagWindow(record, history)) history.tags.push_back(ParseRevocationTag(record));
  }
  return DrawMemberUser(name, revocation != nullptr ? revocation->serial + 1 : 0, history);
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

bool Registry::HasMissedRevocation(std::string_view user) const {
  const std::vector<RegistryRecord> records = ListRecords(MakeHistoryPrefix(GetMemberName(user)));
  const std::optional<RevocationHistory> history = ParseRevocationHistory(user);
  // The count also finds a revocation that precedes the window of the tags.
  if (history && records.size() > history->count) return true;
  return std::ranges::any_of(records, [&](const RegistryRecord& record) {
    // The serial of a first key is 0, and that of a key of version 0.3.0 is a time.
    if (!history) return GetKeySerial(user) <= record.created_unix_seconds;
    return IsInTagWindow(record, *history) &&
           std::ranges::count(history->tags, ParseRevocationTag(record)) == 0;
  });
}

bool Registry::IsKeyRevoked(std::string_view user) const {
  if (HasMissedRevocation(user)) return true;
  return std::ranges::any_of(ListRevocationNames(user), [&](const std::string& name) {
    const auto record = records_.find(name);
    return record != records_.end() && record->second.is_revoked &&
           (!name.starts_with(kNameRecordPrefix) || GetKeySerial(user) <= record->second.serial);
  });
}

std::vector<std::string> Registry::ListBucketRecords(size_t bucket_index) const {
  std::vector<std::string> signed_records;
  for (const auto& [name, record] : records_) {
    if (record.bucket_index == bucket_index) signed_records.push_back(record.signed_bytes);
  }
  return signed_records;
}

std::vector<std::vector<std::string>> Registry::ListDifferingBuckets(
    const RegistrySummary& other) const {
  if (other == summary_) return {};
  std::vector<std::vector<std::string>> buckets(summary_.size());
  for (const auto& [name, record] : records_) {
    const size_t index = record.bucket_index;
    if (summary_[index] != other[index]) buckets[index].push_back(record.signed_bytes);
  }
  std::erase_if(buckets, [](const auto& bucket) { return bucket.empty(); });
  return buckets;
}

std::string EncodeRegistryUpdate(const RegistryUpdate& update) {
  proto::RegistryMessage message;
  if (update.summary) {
    message.mutable_bucket_hashes()->Add(update.summary->begin(), update.summary->end());
  }
  for (const std::string& record : update.signed_records) message.add_signed_records(record);
  if (update.requested_buckets) message.set_requested_buckets(*update.requested_buckets);
  message.set_is_bucket_reply(update.is_bucket_reply);
  return message.SerializeAsString();
}

Result<RegistryUpdate> DecodeRegistryUpdate(const std::string& bytes) {
  proto::RegistryMessage message;
  RegistrySummary summary{};
  if (!message.ParseFromString(bytes) ||
      (!message.bucket_hashes().empty() && message.bucket_hashes_size() != std::ssize(summary))) {
    return MakeError(StatusCode::kInvalidArgument, "{} bytes are not a registry message",
                     bytes.size());
  }
  std::ranges::copy(message.bucket_hashes(), summary.begin());
  return RegistryUpdate{
      message.bucket_hashes().empty() ? std::nullopt : std::optional(summary),
      {message.signed_records().begin(), message.signed_records().end()},
      message.has_requested_buckets() ? std::optional(message.requested_buckets()) : std::nullopt,
      message.is_bucket_reply()};
}

}  // namespace codedlm::cooperative
