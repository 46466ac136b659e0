#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/failure_counts.h"

namespace codedlm::coordinator {

// The coordinators that produced some cache data or anything that it was computed from, each with
// its count of failed self-checks and its epoch at that time. The data is revoked once one of them
// has failed again, or has another epoch. Every copy carries its provenance, so the order of
// messages does not matter.
class Provenance {
 public:
  // The arguments are results of GetStamps and GetEpochs. Release 0.5.0 has no epochs, so its data
  // has kInitialEpoch. Data without a producer is revoked.
  static Provenance Decode(std::span<const uint32_t> stamps, std::span<const uint64_t> epochs);

  bool operator==(const Provenance&) const = default;

  void AddProducer(uint32_t coordinator_id, const FailureCounts& failures);
  void AddSource(const Provenance& source);
  bool IsRevoked(const FailureCounts& failures) const;
  uint32_t GetProducerMask() const;  // Bit i stands for coordinator i.

  // By coordinator id: 1 plus the lowest failure count with which it was a producer, or else 0.
  const std::vector<uint32_t>& GetStamps() const { return stamps_; }
  // By coordinator id: its epoch as a producer, or kNoEpoch if it had none or several.
  const std::vector<uint64_t>& GetEpochs() const { return epochs_; }

 private:
  void AddStamp(uint32_t coordinator_id, uint32_t stamp, uint64_t epoch);

  std::vector<uint32_t> stamps_;
  std::vector<uint64_t> epochs_;  // Has the size of `stamps_`.
};

// These two access the fields `producer_stamps` and `producer_epochs` of a protobuf message.
template <typename Message>
Provenance ReadProvenance(const Message& message) {
  return Provenance::Decode(
      {message.producer_stamps().data(), static_cast<size_t>(message.producer_stamps_size())},
      {message.producer_epochs().data(), static_cast<size_t>(message.producer_epochs_size())});
}

template <typename Message>
void WriteProvenance(const Provenance& provenance, Message& message) {
  message.mutable_producer_stamps()->Assign(provenance.GetStamps().begin(),
                                            provenance.GetStamps().end());
  message.mutable_producer_epochs()->Assign(provenance.GetEpochs().begin(),
                                            provenance.GetEpochs().end());
}

}  // namespace codedlm::coordinator
