#include "coordinator/control/state/content_checksum.h"

#include "store/content_hash.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kMaxHistoryLength = 1024;

}  // namespace

void ContentChecksum::ApplyChange(const store::KeyChange& change) {
  const uint64_t key_hash = store::HashKey(change.key);
  uint64_t& term = terms_[key_hash];
  sum_ -= term;
  if (!change.value) {
    terms_.erase(key_hash);
    return;
  }
  term = store::HashEntry(key_hash, change);
  sum_ += term;
}

void ContentChecksum::RecordRevision(store::Revision revision) {
  history_.emplace_back(revision, sum_);
  if (history_.size() > kMaxHistoryLength) history_.pop_front();
}

std::optional<uint64_t> ContentChecksum::FindChecksum(store::Revision revision) const {
  for (auto record = history_.rbegin(); record != history_.rend(); ++record) {
    if (record->first == revision) return record->second;
  }
  return std::nullopt;
}

}  // namespace codedlm::coordinator
