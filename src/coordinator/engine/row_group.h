#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/task_runner.h"
#include "coordinator/engine/layer_attention.h"
#include "coordinator/rounds/weight_round.h"

namespace codedlm::coordinator {

// Replaces a weight round's verified products for `chunk`, on any thread. Only the miscomputing
// coordinator of the tests has one.
using ProductFilter =
    std::function<RoundResult(const LaneChunk& chunk, uint32_t matrix_index, RoundResult products)>;

// What all lanes of an engine use. The references outlive them.
struct LaneServices {
  model::Model model;
  TaskRunner& tasks;
  const DevicePool& devices;
  RoundRunner& runner;
  const WeightRoundFactory& weight_rounds;
  BlockCache& cache;
  ProductFilter filter_products;
  std::function<bool()> is_answer_pass_late;
};

// A few consecutive rows of one session, which move through the graph by themselves: each step is a
// task that starts as soon as these rows have their result, whatever the lane's other rows do.
class RowGroup {
 public:
  enum class State {
    kComputing,     // A task or a round will move it on.
    kInputReady,    // For the lane's next weight round.
    kAwaitingTurn,  // To attend, which the preceding rows of its session must do first.
    kDone,
    kDamaged,  // An activation has changed during a wait, so the pass must run again.
  };

  // `on_progress` is called after each change of state, and `on_failed` if a cache round of the
  // session has failed.
  RowGroup(const LaneServices& services, std::function<void()> on_progress,
           std::function<void(Session&)> on_failed);
  RowGroup(const RowGroup&) = delete;
  RowGroup& operator=(const RowGroup&) = delete;

  // `ready_layer_count` counts the layers in which the session's preceding rows of this pass have
  // attended, or is null if there are none.
  // `request` gives the lane and the flags.
  void Start(const LaneChunk& chunk, const uint32_t* ready_layer_count,
             const proto::RoundRequest& request);
  // Releases what an abandoned pass holds. The lane's tasks must have been cancelled.
  void Abandon();

  State GetState() const { return state_; }
  const uint32_t& GetAttendedLayerCount() const { return attended_layer_count_; }
  const LaneChunk& GetChunk() const { return chunk_; }
  // Whether its last row gives a token. No other row does.
  bool NeedsToken() const { return needs_token_; }

  // State kInputReady. Adds the input to the round, whose `consume` and `on_consumed` must then
  // call ConsumeProducts, on any thread, and EndStep.
  void SubmitInput(uint64_t round_id);
  void ConsumeProducts(RoundResult result);
  void EndStep();

  // The wavefront. While the gate-and-up round streams, its `preview` and `on_previewed` call these
  // two, which make the first blocks of the down round's input from unchecked products.
  void PreviewProducts(RoundResult result, size_t shard_row_count);
  void EndPreview();
  // Returns how many blocks of that input exist. They are right only in state kInputReady, so the
  // round must not get its last one before.
  uint32_t CountInputBlocks() const { return blocks_.size(); }
  // Returns, once, whether the checked products have replaced blocks that existed.
  bool TakeReplacement() { return std::exchange(has_replaced_blocks_, false); }
  // Appends the parts of one block.
  void AppendInputBlock(uint32_t block_index, Bytes& encoded_input, Bytes& values) const;
  // Takes the place of SubmitInput once the round has all blocks.
  void EndInputBlocks();

  // Starts the attention if the state is kAwaitingTurn and the turn has come.
  void TryStartAttention();

  // State kDone, with NeedsToken. Returns nullopt if the token has changed since it was sampled.
  std::optional<sampling::SampledToken> TakeToken();

  // Returns the memory that has a checksum between tasks. No task of the group may be running.
  std::vector<ByteView> ListMemory() const;

 private:
  // One block of the input of each row.
  struct InputBlock {
    Bytes values;
    Bytes encoded_values;

    void AppendPart(std::span<const int8_t> part);
  };

  // Runs the gated unit on one block. Returns false if a row needs the step of its whole input.
  bool AddGateUpBlock(RoundResult result, const coding::WeightRowOrder& order);
  void CompleteGateUp(RoundResult result, const coding::WeightRowOrder& order);
  // Prepares what the graph's next stage needs. Runs at the end of each task.
  void PrepareStage();
  // As ListMemory, without the residual stream, which has its own checksum: only two of a layer's
  // five steps need to read it.
  std::vector<ByteView> ListStageMemory() const;
  uint64_t ComputeStageChecksum() const;
  // Runs at the start of each task. Reports damage, after which the task must do nothing.
  bool VerifyActivations();

  const LaneServices& services_;
  std::function<void()> on_progress_;
  ThreadPool calling_thread_{1};
  model::ForwardPass pass_;
  LayerAttention attention_;

  LaneChunk chunk_;
  std::vector<TokenId> tokens_;  // Copied right after the sequence has verified them.
  const uint32_t* ready_layer_count_ = nullptr;
  proto::RoundRequest request_;
  bool needs_token_ = false;
  State state_ = State::kDone;
  uint32_t attended_layer_count_ = 0;

  std::vector<InputBlock> blocks_;
  bool has_replaced_blocks_ = false;

  // Written by tasks.
  std::vector<InputBlock> new_blocks_;  // They follow blocks_, unless they are all blocks.
  uint32_t previewed_block_count_ = 0;
  bool has_preview_overflow_ = false;
  Bytes encoded_input_;
  sampling::SampledToken token_;
  uint64_t stage_checksum_ = 0;
  uint64_t residual_checksum_ = 0;
  bool is_damaged_ = false;
};

}  // namespace codedlm::coordinator
