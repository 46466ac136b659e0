#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "store/key_value_store.h"

namespace codedlm::testing {

// Checks what clients read against what was acknowledged. Each revision from 2 upwards adds one
// unique key, so a read shows its whole history.
class HistoryChecker {
 public:
  // Call it when a read starts, and pass the result to the check of that read.
  store::Revision GetAcknowledgedRevision() const { return 1 + std::ssize(acknowledged_keys_); }
  void CheckPosition(store::Revision revision, store::Revision required_revision);
  void CheckContent(const store::RangePage& page, store::Revision required_revision);
  // The store has protected the revision of `page`, and thus its whole history.
  void RecordAcknowledgement(const store::RangePage& page);

  // From now on, a write that was read but not acknowledged may vanish.
  void AllowUnacknowledgedLoss() { allows_unacknowledged_loss_ = true; }
  // The administrator has accepted that the revisions above `kept_revision` are lost.
  void AcceptLoss(store::Revision kept_revision);

  // Keeps the first one.
  void ReportViolation(const std::string& violation);
  const std::string& GetViolation() const { return violation_; }

 private:
  std::vector<std::string> acknowledged_keys_;
  std::vector<std::string> served_keys_;
  bool allows_unacknowledged_loss_ = false;
  std::string violation_;
};

}  // namespace codedlm::testing
