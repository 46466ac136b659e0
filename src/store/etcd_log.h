#pragma once

#include <filesystem>
#include <istream>
#include <map>
#include <optional>

#include "base/status.h"
#include "store/etcd_formats.pb.h"
#include "store/marker.h"

// Reads and extends the write-ahead log of a stopped etcd member. etcd reports nothing about its
// log until it has had a quorum, and by then the log has already decided an election.

namespace codedlm::store {

struct LogTerm {
  uint64_t term = 0;
  // The CRC-32C of the data of the term's second entry; 0 without one. The first entry is empty,
  // and each later one has a unique request id.
  uint32_t checksum = 0;
};

// The terms of a log's entries, each by the first known index that has it. Only the first term can
// have earlier entries that are unknown.
using LogTerms = std::map<uint64_t, LogTerm>;

// The state of a log after its last valid record.
struct LogSummary {
  uint64_t member_id = 0;
  uint64_t cluster_id = 0;
  uint64_t last_term = 0;
  uint64_t last_index = 0;
  LogTerms terms;
  // The highest that an entry of EtcdClient::CommitEmptyWrite names. That entry need not be
  // committed, because the revision was committed before the entry was proposed.
  Marker proven_marker = 0;
  proto::EtcdHardState hard_state;
  // The latest snapshot record. It counts once hard_state has committed its index.
  proto::EtcdSnapshot snapshot;
  uint32_t crc = 0;
  std::filesystem::path end_file;
  uint64_t end_offset = 0;
};

// Returns nullopt at the end of `file`, and for a malformed record. Does not verify the CRC.
std::optional<proto::EtcdLogRecord> ReadLogRecord(std::istream& file);

// Adds the records of `file` to `summary`, up to the first one that is invalid.
void ScanLogFile(std::istream& file, LogSummary& summary);

// Adds the records that were appended since `summary` was scanned, or else those of the last two
// files in `log_directory`. The member may run. It blocks. An unreadable log has no entries.
LogSummary ScanLog(const std::filesystem::path& log_directory, LogSummary summary = {});

// Raises the stored commit index to the last entry, because --force-new-cluster drops the entries
// above it. etcd syncs that index only with a later entry, so those can include applied ones. The
// log must be at least as up to date as a majority's, as that of an elected leader is. It blocks.
Status CommitLogTail(const std::filesystem::path& log_directory);

}  // namespace codedlm::store
