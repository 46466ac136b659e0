#include "testing/store_simulator/history_checker.h"

#include <fmt/format.h>

#include <algorithm>

namespace codedlm::testing {
namespace {

// By revision, from 2 upwards. A missing key is empty.
std::vector<std::string> ListKeys(const store::RangePage& page) {
  std::vector<std::string> keys(page.revision - 1);
  for (const store::KeyChange& entry : page.entries) keys[entry.revision - 2] = entry.key;
  return keys;
}

// Returns the first revision with two different keys, or 0. Without one, it extends `history`.
store::Revision MergeHistory(const std::vector<std::string>& keys,
                             std::vector<std::string>& history) {
  const auto [key, known_key] = std::ranges::mismatch(keys, history);
  if (key != keys.end() && known_key != history.end()) return 2 + (key - keys.begin());
  history.insert(history.end(), key, keys.end());
  return 0;
}

}  // namespace

void HistoryChecker::CheckPosition(store::Revision revision, store::Revision required_revision) {
  if (revision >= std::min(required_revision, GetAcknowledgedRevision())) return;
  ReportViolation(fmt::format("lost write: a read returned revision {}, but {} was acknowledged",
                              revision, required_revision));
}

void HistoryChecker::CheckContent(const store::RangePage& page, store::Revision required_revision) {
  CheckPosition(page.revision, required_revision);
  const std::vector<std::string> keys = ListKeys(page);
  const store::Revision end =
      std::min({page.revision, required_revision, GetAcknowledgedRevision()});
  for (store::Revision revision = 2; revision <= end; ++revision) {
    if (keys[revision - 2] != acknowledged_keys_[revision - 2])
      ReportViolation(
          fmt::format("lost write: a read lacks the acknowledged key of revision {}", revision));
  }
  if (std::ranges::count(keys, "") > 0)
    ReportViolation("damage: a read lacks the key of a revision");
  if (allows_unacknowledged_loss_) return;
  if (const store::Revision revision = MergeHistory(keys, served_keys_))
    ReportViolation(fmt::format("two histories: reads differ at revision {}", revision));
}

void HistoryChecker::RecordAcknowledgement(const store::RangePage& page) {
  if (const store::Revision revision = MergeHistory(ListKeys(page), acknowledged_keys_))
    ReportViolation(
        fmt::format("two histories: two writes were acknowledged as revision {}", revision));
}

void HistoryChecker::AcceptLoss(store::Revision kept_revision) {
  acknowledged_keys_.resize(
      std::clamp<store::Revision>(kept_revision, 1, GetAcknowledgedRevision()) - 1);
}

void HistoryChecker::ReportViolation(const std::string& violation) {
  if (violation_.empty()) violation_ = violation;
}

}  // namespace codedlm::testing
