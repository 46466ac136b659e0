#include "api/admission_policy.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

namespace codedlm {

NodeName GetAdmittedNode(const AdmissionRecord& admission) {
  return {admission.is_coordinator ? NodeRole::kCoordinator : NodeRole::kDevice, admission.node_id};
}

bool AdmissionPolicy::HasNode(const NodeName& node) const {
  return node.id <
         (node.role == NodeRole::kDevice ? status.slots.size() : status.coordinators.size());
}

uint32_t AdmissionPolicy::GetGeneration(const NodeName& node) const {
  if (node.role == NodeRole::kDevice) return status.slots[node.id].generation;
  uint32_t generation = 0;
  for (const AdmissionRecord& admission : admissions) {
    if (GetAdmittedNode(admission) == node) generation = std::max(generation, admission.generation);
  }
  return generation;
}

bool AdmissionPolicy::IsReplaced(const NodeName& node, uint32_t certificate_generation) const {
  const uint32_t generation = node.role == NodeRole::kDevice
                                  ? status.slots[node.id].ResolveGeneration(certificate_generation)
                                  : certificate_generation;
  return generation < GetGeneration(node);
}

const AdmissionRecord* AdmissionPolicy::FindAdmission(const NodeName& node,
                                                      uint32_t generation) const {
  for (const AdmissionRecord& admission : admissions) {
    if (GetAdmittedNode(admission) == node && admission.generation == generation) return &admission;
  }
  return nullptr;
}

std::string AdmissionPolicy::GetSerial(const NodeName& node) const {
  const AdmissionRecord* admission = FindAdmission(node, GetGeneration(node));
  return admission != nullptr ? admission->board_serial : "";
}

std::vector<AdmissionRecord> AdmissionPolicy::ListApprovals(
    const std::string& key_fingerprint) const {
  std::vector<AdmissionRecord> approvals;
  for (const AdmissionRecord& admission : admissions) {
    const NodeName node = GetAdmittedNode(admission);
    if (admission.action == AdmissionRecord::Action::kApproval &&
        admission.key_fingerprint == key_fingerprint && HasNode(node) &&
        !IsReplaced(node, admission.generation)) {
      approvals.push_back(admission);
    }
  }
  return approvals;
}

std::optional<uint32_t> AdmissionPolicy::FindExcludedSlot(const std::string& serial) const {
  std::optional<uint32_t> slot;
  for (const ExclusionRecord& exclusion : status.exclusions) {
    const AdmissionRecord* admission = FindAdmission({NodeRole::kDevice, exclusion.accusation.slot},
                                                     exclusion.accusation.generation);
    if (admission != nullptr && boost::iequals(admission->board_serial, serial)) {
      slot = admission->node_id;
    }
  }
  return slot;
}

Result<uint32_t> AdmissionPolicy::ChooseSlot(const std::string& serial) const {
  std::vector<uint32_t> excluded_slots;
  std::vector<uint32_t> unavailable_slots;
  for (uint32_t slot = 0; slot < status.devices.size(); ++slot) {
    const DeviceState state = status.devices[slot].state;
    if (state != DeviceState::kExcluded && state != DeviceState::kUnavailable) continue;
    if (GetSerial({NodeRole::kDevice, slot}) == serial) return slot;
    (state == DeviceState::kExcluded ? excluded_slots : unavailable_slots).push_back(slot);
  }
  if (!excluded_slots.empty()) return excluded_slots[0];
  if (unavailable_slots.size() == 1) return unavailable_slots[0];
  return MakeError(StatusCode::kConflict, "{}, so name the device or the coordinator to replace",
                   unavailable_slots.empty() ? "no device is excluded or unavailable"
                                             : fmt::format("devices {} are all unavailable",
                                                           fmt::join(unavailable_slots, ", ")));
}

Result<AdmissionRecord> AdmissionPolicy::PlanReinstatement(uint32_t slot,
                                                           const std::string& reason) const {
  if (reason.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "a reinstatement needs a reason for the record");
  }
  if (!status.slots[slot].is_excluded) {
    return MakeError(StatusCode::kConflict, "device {} is not excluded", slot);
  }
  return AdmissionRecord{.node_id = slot,
                         .generation = status.slots[slot].generation + 1,
                         .action = AdmissionRecord::Action::kReinstatement,
                         .board_serial = GetSerial({NodeRole::kDevice, slot}),
                         .reason = reason};
}

Result<AdmissionRecord> AdmissionPolicy::PlanApproval(const NodeName& node,
                                                      const std::string& serial,
                                                      const std::string& key_fingerprint,
                                                      const std::string& reason) const {
  const bool is_coordinator = node.role == NodeRole::kCoordinator;
  if (const auto approvals = ListApprovals(key_fingerprint); !approvals.empty()) {
    return MakeError(StatusCode::kConflict, "board {} is already approved as {}", serial,
                     FormatNodeName(GetAdmittedNode(approvals[0])));
  }
  if (const std::optional<uint32_t> slot = FindExcludedSlot(serial);
      slot && (is_coordinator || reason.empty())) {
    return MakeError(StatusCode::kConflict, "board {} was excluded from slot {}, so {}", serial,
                     *slot,
                     is_coordinator ? "it cannot become a coordinator"
                                    : "its approval needs a reason for the record");
  }
  if (is_coordinator && status.coordinators[node.id].state != CoordinatorState::kUnavailable) {
    return MakeError(StatusCode::kConflict,
                     "coordinator {} is running; switch it off, because the new board takes its "
                     "address",
                     node.id);
  }
  return AdmissionRecord{.is_coordinator = is_coordinator,
                         .node_id = node.id,
                         .generation = GetGeneration(node) + 1,
                         .board_serial = serial,
                         .reason = reason,
                         .key_fingerprint = key_fingerprint};
}

}  // namespace codedlm
