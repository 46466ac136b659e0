#include "api/admission_policy.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

namespace codedlm::api {

station::NodeName GetAdmittedNode(const coordinator::AdmissionRecord& admission) {
  return {admission.is_coordinator ? net::NodeRole::kCoordinator : net::NodeRole::kDevice,
          admission.node_id};
}

bool AdmissionPolicy::HasNode(const station::NodeName& node) const {
  return node.id <
         (node.role == net::NodeRole::kDevice ? status.slots.size() : status.coordinators.size());
}

uint32_t AdmissionPolicy::GetGeneration(const station::NodeName& node) const {
  return node.role == net::NodeRole::kDevice ? status.slots[node.id].generation
                                             : status.coordinators[node.id].generation;
}

bool AdmissionPolicy::IsReplaced(const station::NodeName& node,
                                 uint32_t certificate_generation) const {
  const uint32_t generation = node.role == net::NodeRole::kDevice
                                  ? status.slots[node.id].ResolveGeneration(certificate_generation)
                                  : certificate_generation;
  return generation < GetGeneration(node);
}

const coordinator::AdmissionRecord* AdmissionPolicy::FindAdmission(const station::NodeName& node,
                                                                   uint32_t generation) const {
  for (const coordinator::AdmissionRecord& admission : admissions) {
    if (GetAdmittedNode(admission) == node && admission.generation == generation) return &admission;
  }
  return nullptr;
}

std::string AdmissionPolicy::GetSerial(const station::NodeName& node) const {
  const coordinator::AdmissionRecord* admission = FindAdmission(node, GetGeneration(node));
  return admission != nullptr ? admission->board_serial : "";
}

bool AdmissionPolicy::HasSeparateBoard(uint32_t slot) const {
  const std::string device_serial = GetSerial({net::NodeRole::kDevice, slot});
  const std::string coordinator_serial = GetSerial({net::NodeRole::kCoordinator, slot});
  return !device_serial.empty() && !coordinator_serial.empty() &&
         device_serial != coordinator_serial;
}

std::vector<coordinator::AdmissionRecord> AdmissionPolicy::ListApprovals(
    const std::string& key_fingerprint) const {
  std::vector<coordinator::AdmissionRecord> approvals;
  for (const coordinator::AdmissionRecord& admission : admissions) {
    const station::NodeName node = GetAdmittedNode(admission);
    if (admission.action == coordinator::AdmissionRecord::Action::kApproval &&
        admission.key_fingerprint == key_fingerprint && HasNode(node) &&
        !IsReplaced(node, admission.generation)) {
      approvals.push_back(admission);
    }
  }
  return approvals;
}

Status AdmissionPolicy::CheckUnapproved(const std::string& serial,
                                        const std::string& key_fingerprint) const {
  const std::vector<coordinator::AdmissionRecord> approvals = ListApprovals(key_fingerprint);
  if (approvals.empty()) return {};
  return MakeError(StatusCode::kConflict, "board {} is already approved as {}", serial,
                   station::FormatNodeName(GetAdmittedNode(approvals[0])));
}

bool AdmissionPolicy::WasExcluded(const coordinator::AdmissionRecord& admission) const {
  return !admission.is_coordinator &&
         std::ranges::any_of(status.exclusions, [&](const auto& exclusion) {
           return exclusion.accusation.slot == admission.node_id &&
                  exclusion.accusation.generation == admission.generation;
         });
}

std::optional<uint32_t> AdmissionPolicy::FindExcludedSlot(const std::string& serial) const {
  std::optional<uint32_t> slot;
  for (const coordinator::AdmissionRecord& admission : admissions) {
    if (boost::iequals(admission.board_serial, serial) && WasExcluded(admission))
      slot = admission.node_id;
  }
  return slot;
}

Result<uint32_t> AdmissionPolicy::ChooseSlot(const std::string& serial) const {
  std::vector<uint32_t> excluded_slots;
  std::vector<uint32_t> unavailable_slots;
  for (uint32_t slot = 0; slot < status.devices.size(); ++slot) {
    const coordinator::DeviceState state = status.devices[slot].state;
    if (state != coordinator::DeviceState::kExcluded &&
        state != coordinator::DeviceState::kUnavailable)
      continue;
    if (GetSerial({net::NodeRole::kDevice, slot}) == serial) return slot;
    (state == coordinator::DeviceState::kExcluded ? excluded_slots : unavailable_slots)
        .push_back(slot);
  }
  if (!excluded_slots.empty()) return excluded_slots[0];
  if (unavailable_slots.size() == 1) return unavailable_slots[0];
  return MakeError(StatusCode::kConflict, "{}, so name the device or the coordinator to replace",
                   unavailable_slots.empty() ? "no device is excluded or unavailable"
                                             : fmt::format("devices {} are all unavailable",
                                                           fmt::join(unavailable_slots, ", ")));
}

Result<coordinator::AdmissionRecord> AdmissionPolicy::PlanReinstatement(
    uint32_t slot, const std::string& reason) const {
  if (reason.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "a reinstatement needs a reason for the record");
  }
  if (!status.slots[slot].is_excluded && !status.slots[slot].is_on_probation) {
    // The client may not have received the response to an earlier request with this `reason`.
    const coordinator::AdmissionRecord* latest =
        FindAdmission({net::NodeRole::kDevice, slot}, status.slots[slot].generation);
    if (latest != nullptr && latest->reason == reason &&
        latest->action == coordinator::AdmissionRecord::Action::kReinstatement) {
      return *latest;
    }
    return MakeError(StatusCode::kConflict, "device {} is not excluded", slot);
  }
  return coordinator::AdmissionRecord{
      .node_id = slot,
      .generation = status.slots[slot].generation + 1,
      .action = coordinator::AdmissionRecord::Action::kReinstatement,
      .board_serial = GetSerial({net::NodeRole::kDevice, slot}),
      .reason = reason};
}

Result<coordinator::AdmissionRecord> AdmissionPolicy::PlanApproval(
    const station::NodeName& node, uint32_t issued_generation, const std::string& serial,
    const std::string& key_fingerprint, const std::string& reason) const {
  const bool is_coordinator = node.role == net::NodeRole::kCoordinator;
  CODEDLM_RETURN_IF_ERROR(CheckUnapproved(serial, key_fingerprint));
  if (const std::optional<uint32_t> slot = FindExcludedSlot(serial);
      slot && (is_coordinator || reason.empty())) {
    return MakeError(StatusCode::kConflict, "board {} was excluded from slot {}, so {}", serial,
                     *slot,
                     is_coordinator ? "it cannot become a coordinator"
                                    : "its approval needs a reason for the record");
  }
  if (is_coordinator &&
      status.coordinators[node.id].state != coordinator::CoordinatorState::kUnavailable) {
    return MakeError(StatusCode::kConflict,
                     "coordinator {} is running; switch it off, because the new board takes its "
                     "address",
                     node.id);
  }
  return coordinator::AdmissionRecord{.is_coordinator = is_coordinator,
                                      .node_id = node.id,
                                      .generation = issued_generation + 1,
                                      .board_serial = serial,
                                      .reason = reason,
                                      .key_fingerprint = key_fingerprint};
}

}  // namespace codedlm::api
