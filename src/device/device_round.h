#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/transport.h"
#include "coding/weight_share_computation.h"
#include "device/share_service.h"
#include "protocol/device.pb.h"

namespace codedlm::device {

// Returns what `request` asks of `slot`.
coding::TileSelection GetRequestedTiles(const proto::RoundRequest& request, uint32_t slot);

// Describes the next `byte_count` bytes of the payload of `reply`.
void AddReplyPiece(proto::RoundReply& reply, uint32_t row, coding::TileSelection tiles,
                   size_t byte_count);

// One request on a device, from its first input row to its last reply frame. A *cell* is one tile
// of one input row.
class DeviceRound {
 public:
  enum class State { kReceivingInput, kComputing, kSending, kDone };

  // Returns nullopt if the request is invalid or its shard is missing. `service` must outlive the
  // round.
  static std::optional<DeviceRound> Create(ShareService& service,
                                           const proto::RoundRequest& request, uint32_t slot);

  State GetState() const;
  const proto::RoundRequest& GetRequest() const { return request_; }
  size_t GetMemoryBytes() const { return memory_bytes_; }

  // State kReceivingInput. Returns false unless `frame` has the next rows.
  bool AddInput(const proto::RoundRequest& frame, const SharedBytes& payload);

  // State kComputing. Computes the next tiles, for about 0.1 ms on each thread of `pool`, and
  // returns their part of the reply time. Returns nullopt if a cache block is missing.
  std::optional<Duration> ComputeStep(ThreadPool* pool);

  // Returns whether enough cells are computed for a frame. Frames of incomplete rows keep the link
  // busy while the other tiles are computed.
  bool HasFrame() const;
  struct Reply {
    Frame frame;
    Duration link_time;  // The frame's part of the request's reply time.
  };
  // Takes the computed cells of the lowest rows, so that the coordinator can start on those rows.
  Reply TakeFrame();

 private:
  DeviceRound(ShareService& service, const proto::RoundRequest& request,
              coding::TileSelection tiles, uint32_t row_count);

  uint32_t GetCellCount() const { return unsent_tiles_.size() * tiles_.CountTiles(); }
  Duration GetLinkTime(uint32_t cell_count) const;

  ShareService* service_;
  proto::RoundRequest request_;
  coding::TileSelection tiles_;
  coding::TileMask computed_tiles_ = 0;
  std::vector<coding::TileMask> unsent_tiles_;  // By row.
  uint32_t sent_cell_count_ = 0;
  size_t memory_bytes_ = 0;

  std::optional<coding::WeightShareComputation> weights_;
  uint64_t tile_cost_ = 0;
  SharedBytes cache_input_;
  SharedBytes cache_share_;
};

}  // namespace codedlm::device
