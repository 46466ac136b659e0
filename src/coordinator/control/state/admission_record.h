#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace codedlm::coordinator {

// The decision that one board is one generation of a node.
struct AdmissionRecord {
  enum class Action { kSetup, kApproval, kReinstatement };

  bool operator==(const AdmissionRecord&) const = default;

  bool is_coordinator = false;
  uint32_t node_id = 0;
  uint32_t generation = 0;
  Action action = Action::kApproval;
  std::string board_serial;  // Empty for a board that was installed without the join file.
  std::string reason;        // The administrator's text.
  int64_t created_unix_seconds = 0;
  std::string key_fingerprint;
  // What an approved board collects from any coordinator, as PEM. Only a coordinator has a chain.
  std::string certificate;
  std::string https_chain;
  // The station's own decision: a reinstatement is a probation, and an approval uses up a spare.
  bool is_automatic = false;
};

// The administrator's permission for a blank board to take over one failed node.
struct SpareRecord {
  bool operator==(const SpareRecord&) const = default;

  std::string board_serial;
  std::string key_fingerprint;
  // The admissions that this key had before. A further one uses the spare up.
  uint32_t admission_count = 0;
  bool is_withdrawn = false;
  // For a physically secured spare: an approval for each coordinator, with its certificates,
  // because no coordinator can issue those.
  std::vector<AdmissionRecord> coordinator_approvals;
};

using SharedSpare = std::shared_ptr<const SpareRecord>;

}  // namespace codedlm::coordinator
