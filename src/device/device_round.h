#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "coding/weight_share_computation.h"
#include "device/round_format.h"
#include "device/share_service.h"

namespace codedlm::device {

// One request on a device, from the first part of its input to its last reply. It computes its
// shares first, and then its digests, for which no round waits.
class DeviceRound {
 public:
  enum class State { kReceivingInput, kComputing, kSending, kDone };

  // Returns nullopt if the request is invalid or its shard is missing. `service` must outlive the
  // round.
  static std::optional<DeviceRound> Create(ShareService& service,
                                           const proto::RoundRequest& request, uint32_t slot);

  State GetState() const;
  const proto::RoundRequest& GetRequest() const { return request_; }
  // Returns the weights that the lane's next round will probably read first.
  ByteView PredictNextWeights() const;
  bool IsParityRound(uint32_t slot) const;
  // Returns how many times longer the owner expects this round to take than with a plain shard.
  double GetRoleCost(uint32_t slot) const;
  size_t GetMemoryBytes() const { return memory_bytes_; }

  // State kReceivingInput. Returns false unless `frame` has the next parts.
  bool AddInput(const proto::RoundRequest& frame, const SharedBytes& payload);

  // Returns whether a weight round has only digests left to compute.
  bool HasComputedShares() const;
  // Returns how long after the start of its replies the next step is due.
  Duration GetStepDelay() const;
  // Returns null for a cache round. A ShareMultiplier advances the others, also in kReceivingInput.
  coding::WeightShareComputation* GetWeights() { return weights_ ? &*weights_ : nullptr; }
  const coding::WeightShareComputation* GetWeights() const {
    return weights_ ? &*weights_ : nullptr;
  }
  // State kComputing, of a cache round. Returns false if a block is missing.
  bool ComputeCacheShare();

  // Returns whether enough is computed for a reply.
  bool HasReply() const;

  struct Reply {
    Bytes payload;
    Duration link_time{};  // Its part of the request's reply time.
  };
  // Takes the computed tiles of the lowest groups, or of a streamed round the lowest tiles, so that
  // the coordinator can start on those.
  Reply TakeReply();

 private:
  DeviceRound(ShareService& service, const proto::RoundRequest& request,
              coding::TileSelection tiles, std::vector<InputGroup> groups);

  coding::TileMask GetComputedTiles() const;
  // Returns the computed share tiles, and the digest tiles once all are computed.
  coding::TileMask GetSendableTiles() const;
  // Appends a piece with the unsent ones of `tiles`. Returns its value count.
  size_t AppendPiece(uint32_t group_index, coding::TileMask tiles, Bytes& payload);
  // Returns the values that all groups have in `tiles`.
  size_t CountValues(coding::TileMask tiles) const;
  Duration GetLinkTime(size_t value_count) const;

  ShareService* service_;
  proto::RoundRequest request_;
  coding::TileSelection tiles_;
  std::vector<InputGroup> groups_;
  std::vector<coding::TileMask> unsent_tiles_;  // By group.
  size_t sent_value_count_ = 0;                 // Of the shares.
  size_t min_reply_value_count_ = 0;
  size_t memory_bytes_ = 0;

  std::optional<coding::WeightShareComputation> weights_;
  SharedBytes cache_input_;
  SharedBytes cache_share_;
};

}  // namespace codedlm::device
