#pragma once

#include <cstdint>
#include <string>

namespace codedlm::coordinator {

// The administrator's decision that one board is one generation of a node.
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
};

}  // namespace codedlm::coordinator
