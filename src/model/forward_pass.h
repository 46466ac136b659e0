#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "base/token_id.h"
#include "model/kv_block.h"
#include "model/model.h"

namespace codedlm::model {

// Bounds the magnitude of every element of W x, K q and V^T p, over any set of positions.
inline constexpr int32_t kMaxLinearResult = 1 << 30;

// Consecutive tokens of one sequence. Each token is one row of the pass.
struct Chunk {
  std::span<const TokenId> tokens;  // Not empty, and each below vocabulary_size.
  uint32_t first_position = 0;      // first_position + tokens.size() <= context_length.
  bool needs_logits = false;        // For the last token.
  bool needs_all_logits = false;    // For every token; implies needs_logits.
};

// One layer of a chunk's sequence: a view for each block from position 0 through the block of the
// chunk's last token. The blocks that hold the chunk's own positions are resident and have 8 bits.
// One whose sealed form is narrow needs `narrowed` if the chunk continues after it. The other
// blocks are in their sealed form. They may be remote (null `values`), and "remote block r" is the
// r-th such view.
using KvSequenceView = std::span<const KvLayerView>;

// The transformer graph of docs/reference/arithmetic.md for a batch of chunks, as a state machine
// that stops wherever it needs a linear map. A token's results do not depend on the batch, the
// chunking, the thread count or which blocks are remote.
//
// Not thread-safe. Returned spans are valid until the next Complete call or Start.
class ForwardPass {
 public:
  enum class Stage { kLinear, kAttention, kDone };

  // `pool` must outlive the pass. It is used only during calls, so passes can share it.
  ForwardPass(Model model, ThreadPool& pool);
  ForwardPass(ForwardPass&&) noexcept;
  ForwardPass& operator=(ForwardPass&&) noexcept;
  ~ForwardPass();

  // Abandons any pass in progress, keeping its memory. `chunks` is not empty, and neither it nor
  // its tokens are used after the call. The results are valid only if Model::VerifyParameters
  // succeeds afterwards.
  void Start(std::span<const Chunk> chunks);

  Stage GetStage() const;

  // Stage kLinear.
  //
  // Matrices come in index order. After the last layer's attention only the rows that need logits
  // continue, and without such rows the pass is then done.
  uint32_t GetMatrixIndex() const;
  size_t GetLinearRowCount() const;
  // [row][matrix column], in [-127, 127].
  std::span<const int8_t> GetLinearInput() const;
  // `result` is [row][row_stride], and each row starts with the matrix's product with that input
  // row. The last row needs no padding.
  void CompleteLinear(std::span<const int32_t> result, size_t row_stride);

  // Stage kLinear of a gate-and-up matrix: an alternative to CompleteLinear that yields the down
  // matrix's input block by block (ModelConfig::GetInputBlock).
  //
  // `gate` and `up` are the products for the block's columns, and may be any int32 values. A row's
  // blocks come in ascending order, and may start again at 0. Returns false if a value of this or
  // an earlier block exceeds 127; if the products are right, only CompleteLinear can then continue.
  // Changes neither the stage nor GetLinearInput, and only block 0 changes the content of
  // ListStageMemory. Calls for different rows may run concurrently.
  bool AddGateUpBlock(size_t row, uint32_t block_index, std::span<const int32_t> gate,
                      std::span<const int32_t> up);
  // For a block for which AddGateUpBlock has returned true. The blocks of all rows are views of one
  // array [row][feed_forward_size], which is the next stage's GetLinearInput.
  std::span<const int8_t> GetDownInputBlock(size_t row, uint32_t block_index) const;
  // Requires that AddGateUpBlock has returned true for the last block of every row.
  void CompleteGateUpBlocks();

  // Stage kAttention.
  //
  // For each chunk, in any order or interleaving of chunks: StoreKeysAndValues, then Attend, then
  // AddRemoteValueSums if it has remote blocks. Then CompleteAttention. A row here is a token of
  // the chunk.
  uint32_t GetLayer() const;
  void StoreKeysAndValues(size_t chunk_index, KvSequenceView blocks);
  // [row][head][head_size], in [-127, 127].
  std::span<const int8_t> GetQueries(size_t chunk_index) const;
  // Runs the softmax over the whole context and sums the resident values. `remote_scores` holds
  // K q and `remote_weights` receives p, both [row][head][remote block][kBlockPositions]. For one
  // row and head, the weights of all blocks sum to at most 2^23.
  void Attend(size_t chunk_index, KvSequenceView blocks,
              std::span<const int32_t> remote_scores = {}, std::span<uint16_t> remote_weights = {});
  // StoreKeysAndValues and Attend for one KV head, on the calling thread, with the arguments of the
  // whole chunk. Calls for distinct chunks or KV heads may run concurrently.
  void AttendKvHead(size_t chunk_index, size_t kv_head, KvSequenceView blocks,
                    std::span<const int32_t> remote_scores = {},
                    std::span<uint16_t> remote_weights = {});
  // `sums` is [row][head][head_size]: V^T p over the remote blocks. May be called once for each
  // part of a partition of them.
  void AddRemoteValueSums(size_t chunk_index, std::span<const int32_t> sums);
  // StoreKeysAndValues and Attend for every chunk, in one parallel loop. `blocks_by_chunk` has no
  // remote blocks.
  void AttendResident(std::span<const KvSequenceView> blocks_by_chunk);
  void CompleteAttention();

  // Stage kDone, for a chunk that needs logits.
  //
  // [vocabulary_size], or [token][vocabulary_size] with needs_all_logits, in units of 2^-16 nats.
  std::span<const int32_t> GetLogits(size_t chunk_index) const;

  // The activations that later calls read, for a caller that checks them across its waits.
  //
  // Only Start, and CompleteLinear while UpdatesResidual, use or change the residual stream.
  ByteView ViewResidual() const;
  bool UpdatesResidual() const;
  // Appends those of the current stage, without GetLinearInput and the value sums.
  void ListStageMemory(std::vector<ByteView>& ranges) const;
  // Appends what Attend leaves for AddRemoteValueSums and CompleteAttention.
  void ListValueSumMemory(std::vector<ByteView>& ranges) const;

 private:
  class Graph;
  std::unique_ptr<Graph> graph_;
};

}  // namespace codedlm::model
