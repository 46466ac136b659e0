#include "store/etcd_log.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <charconv>
#include <fstream>
#include <string>
#include <vector>

#include "base/file.h"

namespace codedlm::store {
namespace {

// Each record follows an 8-byte size field, and is padded to a multiple of 8 bytes. The field's
// highest byte is kPaddingFlag plus the padding's size, or 0 without padding.
constexpr uint64_t kSizeFieldBytes = 8;
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr uint64_t kMaxLogRecordBytes = 10 << 20;  // etcd's own limit.
constexpr size_t kScannedFileCount = 2;            // The last file may have no entry yet.

// Returns the CRC-32C of the bytes that gave `crc`, followed by `data`.
uint32_t ExtendCrc(uint32_t crc, const std::string& data) {
  // Boost takes the initial remainder with its bits in reverse order.
  uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder = (remainder << 1) | ((~crc >> bit) & 1);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> computer(remainder);
  computer.process_bytes(data.data(), data.size());
  return computer.checksum();
}

// Returns 0 unless `entry` is from EtcdClient::CommitEmptyWrite.
Marker ParseProvenMarker(const proto::EtcdEntry& entry) {
  proto::EtcdRequest request;
  if (!request.ParseFromString(entry.data()) || request.transaction().operations_size() != 1)
    return 0;
  const std::string& key = request.transaction().operations(0).deletion().key();
  Marker marker = 0;
  if (key.starts_with(kEmptyWritePrefix))
    std::from_chars(key.data() + kEmptyWritePrefix.size(), key.data() + key.size(), marker);
  return marker;
}

// Returns false if the record's data is malformed.
bool ApplyLogRecord(const proto::EtcdLogRecord& record, LogSummary& summary) {
  switch (record.type()) {
    case proto::EtcdLogRecord::METADATA: {
      proto::EtcdIdentity identity;
      if (!identity.ParseFromString(record.data())) return false;
      summary.member_id = identity.member_id();
      summary.cluster_id = identity.cluster_id();
      return true;
    }
    case proto::EtcdLogRecord::ENTRY: {
      // An entry replaces those with the same or a higher index.
      proto::EtcdEntry entry;
      if (!entry.ParseFromString(record.data())) return false;
      LogTerms& terms = summary.terms;
      terms.erase(terms.lower_bound(entry.index()), terms.end());
      // A gap follows a snapshot from the leader, which replaces all earlier entries.
      if (entry.index() > summary.last_index + 1) terms.clear();
      if (terms.empty() || terms.rbegin()->second.term != entry.term()) {
        terms[entry.index()] = {.term = entry.term()};
      } else if (terms.rbegin()->first + 1 == entry.index()) {
        terms.rbegin()->second.checksum = ExtendCrc(0, entry.data());
      }
      summary.proven_marker = std::max(summary.proven_marker, ParseProvenMarker(entry));
      summary.last_term = entry.term();
      summary.last_index = entry.index();
      return true;
    }
    case proto::EtcdLogRecord::HARD_STATE:
      return summary.hard_state.ParseFromString(record.data());
    case proto::EtcdLogRecord::SNAPSHOT:
      return summary.snapshot.ParseFromString(record.data());
    default:
      return record.type() == proto::EtcdLogRecord::CRC;
  }
}

std::vector<std::filesystem::path> ListLogFiles(const std::filesystem::path& log_directory) {
  std::vector<std::filesystem::path> paths = ListReadableEntries(log_directory);
  std::erase_if(paths, [](const auto& path) { return path.extension() != ".wal"; });
  std::ranges::sort(paths);  // A name starts with a sequence number of fixed width.
  return paths;
}

Bytes EncodeLogRecord(const proto::EtcdLogRecord& record) {
  std::string data = record.SerializeAsString();
  uint64_t size_field = data.size();
  if (const uint64_t padding_bytes = RoundUp(size_field, kSizeFieldBytes) - size_field) {
    size_field |= (kPaddingFlag | padding_bytes) << kPaddingShift;
    data.append(padding_bytes, '\0');
  }
  Bytes bytes = CopyBytes(ViewBytes(std::span(&size_field, 1)));
  AppendBytes(bytes, ViewBytes(data));
  return bytes;
}

}  // namespace

std::optional<proto::EtcdLogRecord> ReadLogRecord(std::istream& file) {
  uint64_t size_field = 0;
  if (!file.read(reinterpret_cast<char*>(&size_field), kSizeFieldBytes)) return std::nullopt;
  const uint64_t record_bytes = size_field & ((uint64_t{1} << kPaddingShift) - 1);
  if (record_bytes == 0 || record_bytes > kMaxLogRecordBytes) return std::nullopt;
  std::string data(RoundUp(record_bytes, kSizeFieldBytes), '\0');
  proto::EtcdLogRecord record;
  if (!file.read(data.data(), std::ssize(data)) ||
      !record.ParseFromArray(data.data(), static_cast<int>(record_bytes))) {
    return std::nullopt;
  }
  return record;
}

void ScanLogFile(std::istream& file, LogSummary& summary) {
  while (const std::optional<proto::EtcdLogRecord> record = ReadLogRecord(file)) {
    // A file starts with a record that has no data, and the CRC of the preceding files.
    const bool is_first = record->type() == proto::EtcdLogRecord::CRC && summary.crc == 0;
    if (!is_first && record->crc() != ExtendCrc(summary.crc, record->data())) return;
    if (!ApplyLogRecord(*record, summary)) return;
    summary.crc = record->crc();
    summary.end_offset = file.tellg();
    // A snapshot from the leader replaces a log that lacks its entry.
    const proto::EtcdSnapshot& snapshot = summary.snapshot;
    if (snapshot.index() <= summary.hard_state.commit_index() &&
        (snapshot.index() > summary.last_index || snapshot.term() > summary.last_term)) {
      summary.terms = {{snapshot.index(), {.term = snapshot.term()}}};
      summary.last_term = snapshot.term();
      summary.last_index = snapshot.index();
    }
  }
}

LogSummary ScanLog(const std::filesystem::path& log_directory, LogSummary summary) {
  const std::vector<std::filesystem::path> paths = ListLogFiles(log_directory);
  size_t file_count = paths.end() - std::ranges::find(paths, summary.end_file);
  if (file_count == 0) {
    summary = {};
    file_count = std::min(paths.size(), kScannedFileCount);
  }
  for (const auto& path : std::span(paths).last(file_count)) {
    if (path != summary.end_file) summary.end_offset = 0;
    summary.end_file = path;
    std::ifstream file(path, std::ios::binary);
    file.seekg(static_cast<std::streamoff>(summary.end_offset));
    ScanLogFile(file, summary);
    if (summary.end_offset == 0) break;
  }
  return summary;
}

Status CommitLogTail(const std::filesystem::path& log_directory) {
  LogSummary summary = ScanLog(log_directory);
  if (summary.end_offset == 0 || summary.last_index == 0) {
    return MakeError(StatusCode::kCorruption, "the write-ahead log in {} is damaged",
                     log_directory.string());
  }
  summary.hard_state.set_term(std::max(summary.hard_state.term(), summary.last_term));
  summary.hard_state.set_commit_index(summary.last_index);
  proto::EtcdLogRecord record;
  record.set_type(proto::EtcdLogRecord::HARD_STATE);
  record.set_data(summary.hard_state.SerializeAsString());
  record.set_crc(ExtendCrc(summary.crc, record.data()));
  Bytes bytes = EncodeLogRecord(record);
  // A size field of 0 ends the log, so that etcd erases a torn record that follows.
  bytes.resize(bytes.size() + kSizeFieldBytes, 0);
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForUpdate(summary.end_file));
  CODEDLM_RETURN_IF_ERROR(file.WriteBytes(summary.end_offset, bytes));
  return file.SyncToDisk();
}

}  // namespace codedlm::store
