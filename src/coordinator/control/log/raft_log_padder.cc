#include "coordinator/control/log/raft_log_padder.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// Concurrent entries share a disk write.
constexpr int kMaxPendingPaddingCount = 4;
// No key has this prefix. etcd logs a transaction only if it has a put or a deletion.
constexpr const char* kPaddingPrefix = "padding/";

}  // namespace

void RaftLogPadder::RecordWrites(int64_t revision_count, int64_t value_bytes) {
  // More padding than kRetainedEntryCount entries would release nothing.
  excess_bytes_ =
      std::clamp<int64_t>(excess_bytes_ + value_bytes - revision_count * kMeanEntryBytes, 0,
                          kMaxExcessBytes + kRetainedEntryCount * kMeanEntryBytes);
}

void RaftLogPadder::RunTick(bool is_assigner) {
  // Padding changes no revision, so the other replicas cannot see it.
  if (!is_assigner) excess_bytes_ = std::min(excess_bytes_, kMaxExcessBytes);
  CommitPadding();
}

void RaftLogPadder::CommitPadding() {
  while (excess_bytes_ > kMaxExcessBytes && pending_commit_count_ < kMaxPendingPaddingCount) {
    ++pending_commit_count_;
    store_.CommitTransaction(
        {.deleted_prefixes = {kPaddingPrefix}},
        guard_.WrapCallback([this](const Result<store::StorePosition>& result) {
          --pending_commit_count_;
          if (!result.IsOk()) return;  // The next tick retries.
          RecordWrites(/*revision_count=*/1, /*value_bytes=*/0);
          CommitPadding();
        }));
  }
}

}  // namespace codedlm::coordinator
