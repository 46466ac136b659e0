#include "coordinator/cache/provenance.h"

namespace codedlm::coordinator {

Provenance Provenance::Decode(std::span<const uint32_t> stamps, std::span<const uint64_t> epochs) {
  Provenance provenance;
  if (stamps.size() <= FailureCounts::kMaxCoordinatorCount &&
      (epochs.empty() || epochs.size() == stamps.size())) {
    for (uint32_t id = 0; id < stamps.size(); ++id)
      provenance.AddStamp(id, stamps[id],
                          epochs.empty() ? FailureCounts::kInitialEpoch : epochs[id]);
  }
  if (provenance.stamps_.empty()) provenance.AddStamp(0, 1, FailureCounts::kNoEpoch);
  return provenance;
}

void Provenance::AddProducer(uint32_t coordinator_id, const FailureCounts& failures) {
  AddStamp(coordinator_id, failures.GetCount(coordinator_id) + 1,
           failures.GetEpoch(coordinator_id));
}

void Provenance::AddSource(const Provenance& source) {
  for (uint32_t id = 0; id < source.stamps_.size(); ++id)
    AddStamp(id, source.stamps_[id], source.epochs_[id]);
}

bool Provenance::IsRevoked(const FailureCounts& failures) const {
  for (uint32_t id = 0; id < stamps_.size(); ++id) {
    if (stamps_[id] == 0) continue;
    if (stamps_[id] <= failures.GetCount(id) || epochs_[id] == FailureCounts::kNoEpoch ||
        epochs_[id] != failures.GetEpoch(id)) {
      return true;
    }
  }
  return false;
}

uint32_t Provenance::GetProducerMask() const {
  uint32_t mask = 0;
  for (uint32_t id = 0; id < stamps_.size(); ++id) mask |= stamps_[id] != 0 ? 1U << id : 0;
  return mask;
}

void Provenance::AddStamp(uint32_t coordinator_id, uint32_t stamp, uint64_t epoch) {
  if (stamp == 0) return;
  if (stamps_.size() <= coordinator_id) {
    stamps_.resize(coordinator_id + 1);
    epochs_.resize(coordinator_id + 1);
  }
  uint32_t& own_stamp = stamps_[coordinator_id];
  uint64_t& own_epoch = epochs_[coordinator_id];
  own_epoch = own_stamp == 0 || own_epoch == epoch ? epoch : FailureCounts::kNoEpoch;
  if (own_stamp == 0 || stamp < own_stamp) own_stamp = stamp;
}

}  // namespace codedlm::coordinator
