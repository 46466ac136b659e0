#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "coordinator/cache/coordinator_links.h"
#include "coordinator/engine/pass_pipeline.h"
#include "coordinator/engine/pass_planner.h"

namespace codedlm::coordinator {

// The owner's side of a spread pass: gives slices of a prompt's chunk to the peers that offer rows,
// and relays each layer's keys and values between them. If a peer refuses, fails or is too slow,
// the pass is abandoned, and the next one is planned without that peer.
class PromptSpreader final : private CoordinatorObserver {
 public:
  // `pipeline` runs the owner's prompt passes. `on_abandoned` is called after one was abandoned.
  // A peer gets a slice only if its part of the pending rows is at least `min_slice_row_count`.
  PromptSpreader(const EventLoop& loop, BlockCache& cache, CoordinatorLinks& peers,
                 PassPipeline& pipeline, uint32_t min_slice_row_count,
                 std::function<void()> on_abandoned);

  // As FillPass, but the first chunk can have more rows than the owner's, for peers.
  // Pass the result to StartPass, unless it is empty.
  std::vector<SessionChunk> PlanPass(const std::vector<std::shared_ptr<Session>>& sessions,
                                     const PromptLimits& limits) const;
  void StartPass(std::vector<SessionChunk> chunks);
  // Releases the peers of the last pass, if any. Call it when the pipeline is idle and that pass
  // has been committed or dropped.
  void EndPass();
  void HandleTick();

 private:
  struct CoordinatorRecord {
    double speed = 1;            // Relative to the owner's.
    uint32_t failure_count = 0;  // Consecutive.
    uint64_t retry_tick = 0;
    bool has_lacked_blocks = false;  // In its last reply for the same session.
    Duration busy_time{};            // For its last complete slice.
  };

  struct SpreadPass {
    std::shared_ptr<Session> session;
    std::vector<RemoteSlice> slices;  // Slices 1 and up of the exchange.
    std::shared_ptr<SliceExchange> exchange;
  };

  void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                            const SharedBytes& payload) override;
  void OnCoordinatorDisconnected(uint32_t peer) override;

  // Returns whether `peer` offers rows, and has memory for the blocks of `session`.
  bool IsCoordinatorAvailable(uint32_t peer, const Session& session) const;
  std::vector<RemoteSlice> PlanSlices(const Session& session, uint32_t total_row_count,
                                      const PromptLimits& limits) const;
  // Sends `peer` the next block of `session` that it lacks, with or without its resident values.
  void SendNextBlock(uint32_t peer, Session& session, bool includes_values);
  void SendRequest(uint32_t slice_index, const std::vector<uint32_t>& boundaries);
  // Sends a layer of a slice to every peer of the pass but the one that computed it.
  void SendLayer(uint32_t slice_index, uint32_t layer, const SharedBytes& bytes);
  void SendOpenPositions(uint32_t layer);
  void SendContext();

  // Returns the index of the slice that `peer` has yet to complete.
  std::optional<uint32_t> FindPendingSlice(uint32_t peer) const;
  void HandleLayer(uint32_t peer, const proto::SliceLayer& header, const SharedBytes& bytes);
  void HandleRefusal(uint32_t peer, const proto::SliceRefusal& refusal);
  void UpdateSpeeds();
  void RecordFailure(uint32_t peer);
  void DropCoordinator(uint32_t peer, std::string_view cause);
  void AbandonPass();

  const EventLoop& loop_;
  BlockCache& cache_;
  CoordinatorLinks& peers_;
  PassPipeline& pipeline_;
  uint32_t min_slice_row_count_;
  std::function<void()> on_abandoned_;
  std::vector<CoordinatorRecord> records_;  // By coordinator.
  uint64_t pass_id_ = 0;
  std::optional<SpreadPass> pass_;
  std::weak_ptr<Session> first_session_;  // Of the latest pass, spread or not.
};

}  // namespace codedlm::coordinator
