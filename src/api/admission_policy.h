#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/control/state/admission_record.h"
#include "coordinator/control/state/records.h"
#include "station/station_directory.h"

namespace codedlm::api {

station::NodeName GetAdmittedNode(const coordinator::AdmissionRecord& admission);

// What follows from a station's admissions and the states of its nodes. Every `node` and `slot`
// must exist in `status`.
struct AdmissionPolicy {
  bool HasNode(const station::NodeName& node) const;
  uint32_t GetGeneration(const station::NodeName& node) const;
  // Whether a later board has taken the place of the one with this certificate.
  bool IsReplaced(const station::NodeName& node, uint32_t certificate_generation) const;
  const coordinator::AdmissionRecord* FindAdmission(const station::NodeName& node,
                                                    uint32_t generation) const;
  // Returns the serial number of the node's present board, or an empty string if it is unknown.
  std::string GetSerial(const station::NodeName& node) const;
  // Whether the device is known to be on another board than the coordinator with the same id.
  bool HasSeparateBoard(uint32_t slot) const;
  // Returns the approvals of this key that no later board has ended.
  std::vector<coordinator::AdmissionRecord> ListApprovals(const std::string& key_fingerprint) const;
  // Fails with kConflict if the key has such an approval.
  Status CheckUnapproved(const std::string& serial, const std::string& key_fingerprint) const;
  bool WasExcluded(const coordinator::AdmissionRecord& admission) const;
  // Returns a slot from which a board with `serial` was excluded.
  std::optional<uint32_t> FindExcludedSlot(const std::string& serial) const;
  // Returns the slot for a spare: the vacant one that had this serial number, or else the first
  // excluded one, or else the only unavailable one.
  Result<uint32_t> ChooseSlot(const std::string& serial) const;

  Result<coordinator::AdmissionRecord> PlanReinstatement(uint32_t slot,
                                                         const std::string& reason) const;
  // The result has the generation after `issued_generation`, and lacks the certificates.
  Result<coordinator::AdmissionRecord> PlanApproval(const station::NodeName& node,
                                                    uint32_t issued_generation,
                                                    const std::string& serial,
                                                    const std::string& key_fingerprint,
                                                    const std::string& reason) const;

  coordinator::StationStatus status;
  std::vector<coordinator::AdmissionRecord> admissions;
};

}  // namespace codedlm::api
