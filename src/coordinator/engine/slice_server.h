#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "coordinator/cache/coordinator_links.h"
#include "coordinator/engine/integrity_monitor.h"
#include "coordinator/engine/pass_pipeline.h"

namespace codedlm::coordinator {

// Computes slices of other owners' prompts, one at a time. See PromptSpreader. It keeps nothing
// between two slices but blocks in the cache.
class SliceServer final : private CoordinatorObserver {
 public:
  // `get_offered_row_count` returns the rows that this coordinator's own work leaves to a slice.
  // The references outlive this object.
  SliceServer(const EventLoop& loop, const LaneServices& services, LaneTuning tuning,
              CoordinatorLinks& peers, IntegrityMonitor& integrity, text::TextCodec codec,
              std::function<uint32_t()> get_offered_row_count);

  // Sets the fields of `load` from which owners plan their slices.
  void DescribeOffer(proto::CoordinatorLoad& load) const;
  void HandleTick();
  // Returns null while there is no slice.
  const Session* GetSession() const { return slice_ ? slice_->session.get() : nullptr; }
  uint32_t GetOpenBlockCount() const;
  // The rows of all slices that were completed.
  uint64_t GetComputedRowCount() const { return computed_row_count_; }

 private:
  struct Slice {
    uint32_t owner = 0;
    proto::SliceRequest request;
    std::shared_ptr<Session> session;
    std::shared_ptr<SliceExchange> exchange;
  };

  void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                            const SharedBytes& payload) override;
  void OnCoordinatorDisconnected(uint32_t peer) override;

  void StartSlice(uint32_t owner, const proto::SliceRequest& request);
  bool HasRequestedDigest() const;
  void SendLayer(uint32_t layer);
  void FinishSlice(std::vector<SessionChunk> chunks);
  void SendRefusal(uint32_t owner, uint64_t pass_id, proto::SliceRefusal::Cause cause,
                   uint32_t resident_block_count = 0);
  void FailSlice();
  void DropSlice();
  void PinContextBlock(CacheBlock& block);
  void ReleaseContext();

  const EventLoop& loop_;
  const model::ModelConfig& config_;
  BlockCache& cache_;
  CoordinatorLinks& peers_;
  IntegrityMonitor& integrity_;
  text::TextCodec codec_;
  std::function<uint32_t()> get_offered_row_count_;
  std::optional<Slice> slice_;  // Until the owner ends its pass, which is after the own rows.
  PassPipeline pipeline_;
  // The blocks that the next slice will probably need. Like a standby's, they are pinned outside
  // this owner's part of the cache, and are the first to be evicted afterwards.
  std::vector<BlockPin> context_;
  uint64_t context_expiry_tick_ = 0;
  uint64_t computed_row_count_ = 0;
};

}  // namespace codedlm::coordinator
