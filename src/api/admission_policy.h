#pragma once

#include <optional>
#include <string>
#include <vector>

#include "coordinator/log/admission_record.h"
#include "coordinator/log/records.h"
#include "station/station_directory.h"

namespace codedlm {

NodeName GetAdmittedNode(const AdmissionRecord& admission);

// What follows from a station's admissions and the states of its nodes. Every `node` and `slot`
// must exist in `status`.
struct AdmissionPolicy {
  bool HasNode(const NodeName& node) const;
  uint32_t GetGeneration(const NodeName& node) const;
  // Whether a later board has taken the place of the one with this certificate.
  bool IsReplaced(const NodeName& node, uint32_t certificate_generation) const;
  const AdmissionRecord* FindAdmission(const NodeName& node, uint32_t generation) const;
  // Returns the serial number of the node's present board, or an empty string if it is unknown.
  std::string GetSerial(const NodeName& node) const;
  // Returns the approvals of this key that no later board has ended.
  std::vector<AdmissionRecord> ListApprovals(const std::string& key_fingerprint) const;
  // Returns the slot from which a board with `serial` was last excluded.
  std::optional<uint32_t> FindExcludedSlot(const std::string& serial) const;
  // Returns the slot for a spare: the vacant one that had this serial number, or else the first
  // excluded one, or else the only unavailable one.
  Result<uint32_t> ChooseSlot(const std::string& serial) const;

  Result<AdmissionRecord> PlanReinstatement(uint32_t slot, const std::string& reason) const;
  // The result lacks the certificates.
  Result<AdmissionRecord> PlanApproval(const NodeName& node, const std::string& serial,
                                       const std::string& key_fingerprint,
                                       const std::string& reason) const;

  StationStatus status;
  std::vector<AdmissionRecord> admissions;
};

}  // namespace codedlm
