#include "coordinator/cache/provenance.h"

namespace codedlm::coordinator {

Provenance Provenance::Decode(std::span<const uint32_t> stamps) {
  if (stamps.empty() || stamps.size() > FailureCounts::kMaxCoordinatorCount)
    return MakeForAllProducers(FailureCounts());
  Provenance provenance;
  provenance.stamps_.assign(stamps.begin(), stamps.end());
  return provenance;
}

Provenance Provenance::MakeForAllProducers(const FailureCounts& failures) {
  Provenance provenance;
  for (uint32_t id = 0; id < FailureCounts::kMaxCoordinatorCount; ++id)
    provenance.AddProducer(id, failures);
  return provenance;
}

void Provenance::AddProducer(uint32_t coordinator_id, const FailureCounts& failures) {
  AddStamp(coordinator_id, failures.GetCount(coordinator_id) + 1);
}

void Provenance::AddSource(const Provenance& source) {
  for (uint32_t id = 0; id < source.stamps_.size(); ++id) AddStamp(id, source.stamps_[id]);
}

bool Provenance::IsRevoked(const FailureCounts& failures) const {
  for (uint32_t id = 0; id < stamps_.size(); ++id) {
    if (stamps_[id] != 0 && stamps_[id] <= failures.GetCount(id)) return true;
  }
  return false;
}

uint32_t Provenance::GetProducerMask() const {
  uint32_t mask = 0;
  for (uint32_t id = 0; id < stamps_.size(); ++id) mask |= stamps_[id] != 0 ? 1U << id : 0;
  return mask;
}

void Provenance::AddStamp(uint32_t coordinator_id, uint32_t stamp) {
  if (stamp == 0) return;
  if (stamps_.size() <= coordinator_id) stamps_.resize(coordinator_id + 1);
  uint32_t& own_stamp = stamps_[coordinator_id];
  if (own_stamp == 0 || stamp < own_stamp) own_stamp = stamp;
}

}  // namespace codedlm::coordinator
