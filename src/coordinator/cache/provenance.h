#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/failure_counts.h"

namespace codedlm::coordinator {

// The coordinators that produced some cache data or anything that it was computed from, each with
// its count of failed self-checks at that time. The data is revoked once one of them has failed
// again. Every copy carries its provenance, so the order of messages does not matter.
class Provenance {
 public:
  // `stamps` is a result of GetStamps. Version 0.4.0 sends none, and then any coordinator may have
  // been a producer, at any time.
  static Provenance Decode(std::span<const uint32_t> stamps);
  // Has every coordinator as a producer, with its count in `failures`.
  static Provenance MakeForAllProducers(const FailureCounts& failures);

  void AddProducer(uint32_t coordinator_id, const FailureCounts& failures);
  void AddSource(const Provenance& source);
  bool IsRevoked(const FailureCounts& failures) const;
  uint32_t GetProducerMask() const;  // Bit i stands for coordinator i.

  // By coordinator id: 1 plus the lowest failure count with which it was a producer, or else 0.
  const std::vector<uint32_t>& GetStamps() const { return stamps_; }

 private:
  void AddStamp(uint32_t coordinator_id, uint32_t stamp);

  std::vector<uint32_t> stamps_;
};

// These two access the field `producer_stamps` of a protobuf message.
template <typename Message>
Provenance ReadProvenance(const Message& message) {
  return Provenance::Decode(
      {message.producer_stamps().data(), static_cast<size_t>(message.producer_stamps_size())});
}

template <typename Message>
void WriteProvenance(const Provenance& provenance, Message& message) {
  message.mutable_producer_stamps()->Assign(provenance.GetStamps().begin(),
                                            provenance.GetStamps().end());
}

}  // namespace codedlm::coordinator
