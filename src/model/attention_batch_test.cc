#include "model/attention_batch.h"

#include <gmock/gmock.h>

#include <cmath>
#include <deque>
#include <numeric>

#include "base/random.h"
#include "kernels/instruction_set.h"
#include "model/kv_checksum.h"
#include "model/kv_narrowing.h"

namespace codedlm::model {
namespace {

// One layer of one block in one form, with its checksums.
struct StoredLayer {
  StoredLayer(const KvLayout& block_layout, uint8_t fill_byte)
      : layout(block_layout),
        values(layout.GetLayerValueSize(), static_cast<int8_t>(fill_byte)),
        scales(layout.GetLayerScaleSize(), fill_byte),
        head_checksums(layout.GetKvHeadCount()),
        position_checksums(layout.GetKvHeadCount() * kBlockPositions) {}

  KvLayerView GetOpenView() {
    return {values.data(), scales.data(), nullptr, position_checksums.data(), &is_damaged};
  }
  KvLayerView GetSealedView() {
    return {values.data(), scales.data(), head_checksums.data(), nullptr, &is_damaged};
  }
  NarrowedLayer GetDestination() { return {values.data(), scales.data(), head_checksums.data()}; }

  KvLayout layout;
  Buffer<int8_t> values;
  Bytes scales;
  std::vector<KvHeadChecksums> head_checksums;
  std::vector<uint64_t> position_checksums;
  std::atomic<bool> is_damaged = false;
};

struct ChunkOptions {
  std::vector<size_t> remote_blocks;
  bool splits_kv_heads = false;
};

// The attention of one layer over a fixed sequence of random QKV outputs.
class AttentionSequence {
 public:
  static constexpr size_t kBlockCount = 6;
  static constexpr uint32_t kPositionCount = kBlockCount * kBlockPositions - 20;

  // `key_bias` is added to one channel of every key, whose pair does not rotate.
  explicit AttentionSequence(bool has_narrow_cache, uint8_t fill_byte = 0, int32_t key_bias = 0)
      : config_{.layer_count = 1, .head_count = 6, .kv_head_count = 2, .head_size = 48},
        layout_((config_.has_narrow_cache = has_narrow_cache, config_)),
        key_bias_(key_bias) {
    parameters_.rope_frequencies = frequencies_;
    for (size_t index = 0; index < kBlockCount; ++index) {
      open_.emplace_back(layout_, fill_byte);
      narrow_.emplace_back(layout_.GetSealedLayout(index), fill_byte);
    }
  }

  void SetAttentionWindow(uint32_t window) {
    config_.layer_descriptions = {{.attention_window = window}};
    parameters_.layers.resize(1);
    batch_.BeginLayer(0);
  }

  // Returns the wide outputs of the positions [begin, end).
  std::vector<int64_t> AttendChunk(uint32_t begin, uint32_t end, const ChunkOptions& options = {}) {
    StartChunk(begin, end);
    std::vector<KvLayerView> views;
    for (size_t index = 0; index < kBlockCount; ++index) views.push_back(GetView(index, begin));
    for (const size_t index : options.remote_blocks) views[index].values = nullptr;
    const std::span queries = batch_.GetQueries(0, end - begin);
    std::vector<int32_t> scores(queries.size() / config_.head_size * options.remote_blocks.size() *
                                kBlockPositions);
    VisitRemoteDigits(options, queries.size(), [&](size_t entry, size_t channel, int key, int) {
      scores[entry] += key * queries[channel];
    });
    std::vector<uint16_t> weights(scores.size());
    const AttentionRequest request = {0, end - begin, begin, views, scores, weights};
    if (options.splits_kv_heads) {
      pool_.ParallelFor(config_.kv_head_count,
                        [&](size_t kv_head, size_t) { batch_.AttendKvHead(request, kv_head); });
    } else {
      batch_.StoreKeysAndValues(request);
      batch_.Attend({&request, 1});
    }
    std::vector<int32_t> sums(queries.size());
    VisitRemoteDigits(options, queries.size(), [&](size_t entry, size_t channel, int, int value) {
      sums[channel] += value * weights[entry];
    });
    batch_.AddValueSums(0, sums);
    return FinishChunk(begin, end);
  }

  std::vector<int64_t> AttendChunks(uint32_t chunk_size, const ChunkOptions& options = {}) {
    std::vector<int64_t> outputs;
    for (uint32_t begin = 0; begin < kPositionCount; begin += chunk_size) {
      std::ranges::copy(AttendChunk(begin, std::min(begin + chunk_size, kPositionCount), options),
                        std::back_inserter(outputs));
    }
    return outputs;
  }

  StoredLayer& GetOpenLayer(size_t index) { return open_[index]; }
  StoredLayer& GetSealedLayer(size_t index) {
    return narrow_[index].layout.IsNarrow() ? narrow_[index] : open_[index];
  }
  size_t GetRowSize() const { return config_.GetQuerySize(); }

  // Returns the blocks that are marked as damaged, and clears the marks.
  std::vector<size_t> TakeDamagedBlocks() {
    std::vector<size_t> blocks;
    for (size_t index = 0; index < kBlockCount; ++index) {
      if (open_[index].is_damaged.exchange(false)) blocks.push_back(index);
      if (narrow_[index].is_damaged.exchange(false)) blocks.push_back(index);
    }
    return blocks;
  }

 private:
  void StartChunk(uint32_t begin, uint32_t end) {
    std::vector<uint32_t> positions(end - begin);
    std::iota(positions.begin(), positions.end(), begin);
    batch_.SetPositions(positions);
    for (const uint32_t position : positions) {
      SplitMix64 random(position);
      std::vector<int32_t> qkv(config_.GetQuerySize() + 2 * config_.GetKeySize());
      const auto amplitude = static_cast<int32_t>(6'000 + random.DrawBelow(18'000));
      for (int32_t& value : qkv) {
        value = static_cast<int32_t>(random.DrawBelow(2 * amplitude)) - amplitude;
      }
      for (size_t i = 0; i < config_.GetKeySize(); i += config_.head_size) {
        qkv[config_.GetQuerySize() + i] += key_bias_;
      }
      batch_.QuantizeHeads(position - begin, {}, qkv);
    }
  }

  std::vector<int64_t> FinishChunk(uint32_t begin, uint32_t end) {
    for (size_t index = begin / kBlockPositions; index < end / kBlockPositions; ++index) {
      for (size_t kv_head = 0; kv_head < config_.kv_head_count; ++kv_head) {
        open_[index].head_checksums[kv_head] =
            SumPositionChecksums(open_[index].GetOpenView(), kv_head);
      }
    }
    std::vector<int64_t> outputs((end - begin) * GetRowSize());
    for (size_t row = 0; row < end - begin; ++row) {
      batch_.ComputeOutput(row, {&outputs[row * GetRowSize()], GetRowSize()});
    }
    return outputs;
  }

  KvLayerView GetView(size_t index, uint32_t first_position) {
    if (index < first_position / kBlockPositions) return GetSealedLayer(index).GetSealedView();
    KvLayerView view = open_[index].GetOpenView();
    if (narrow_[index].layout.IsNarrow()) view.narrowed = narrow_[index].GetDestination();
    return view;
  }

  // Calls visit(index of the score or weight, index of the query or sum channel, key, value).
  void VisitRemoteDigits(const ChunkOptions& options, size_t channel_count, const auto& visit) {
    const size_t head_size = config_.head_size;
    std::vector<int8_t> keys(kBlockPositions * head_size);
    std::vector<int8_t> values(keys.size());
    size_t first_entry = 0;
    for (size_t query = 0; query < channel_count / head_size; ++query) {
      const size_t kv_head = query % config_.head_count / config_.GetHeadsPerKvHead();
      for (const size_t index : options.remote_blocks) {
        const StoredLayer& layer = GetSealedLayer(index);
        layer.layout.UnpackKeys(layer.values.data(), kv_head, keys);
        layer.layout.UnpackValues(layer.values.data(), kv_head, values);
        for (size_t i = 0; i < keys.size(); ++i) {
          visit(first_entry + i / head_size, query * head_size + i % head_size, keys[i], values[i]);
        }
        first_entry += kBlockPositions;
      }
    }
  }

  ModelConfig config_;
  KvLayout layout_;
  int32_t key_bias_;
  std::vector<uint64_t> frequencies_ = std::vector<uint64_t>(config_.head_size / 2);
  ModelParameters parameters_;
  ThreadPool pool_{2};
  AttentionBatch batch_{config_, parameters_, pool_};
  std::deque<StoredLayer> open_;
  std::deque<StoredLayer> narrow_;
};

class NarrowCacheTest : public testing::Test {
 protected:
  static constexpr uint32_t kPositionCount = AttentionSequence::kPositionCount;

  std::vector<int64_t> SelectRows(const std::vector<int64_t>& outputs, size_t begin, size_t end) {
    const size_t row_size = sequence_.GetRowSize();
    return {outputs.data() + begin * row_size, outputs.data() + end * row_size};
  }

  // Returns the relative root mean square error of the last block's outputs against 8 bits.
  double MeasureNarrowingError(int32_t key_bias) {
    const auto compute_outputs = [&](bool has_narrow_cache) {
      return SelectRows(AttentionSequence(has_narrow_cache, 0, key_bias).AttendChunks(500),
                        5 * kBlockPositions, kPositionCount);
    };
    const std::vector narrow = compute_outputs(true);
    const std::vector exact = compute_outputs(false);
    double error = 0;
    double power = 0;
    for (size_t i = 0; i < exact.size(); ++i) {
      error += std::pow(narrow[i] - exact[i], 2);
      power += std::pow(exact[i], 2);
    }
    return std::sqrt(error / power);
  }

  AttentionSequence sequence_{true};
  const std::vector<int64_t> expected_ = sequence_.AttendChunk(0, kPositionCount);
};

TEST_F(NarrowCacheTest, FirstTwoBlocksOfQueriesHaveTheResultsOfTheByteCache) {
  const std::vector outputs = AttentionSequence(false).AttendChunk(0, kPositionCount);
  EXPECT_EQ(SelectRows(outputs, 0, 128), SelectRows(expected_, 0, 128));
  EXPECT_NE(SelectRows(outputs, 128, 129), SelectRows(expected_, 128, 129));
}

// Rounding uniform values to 16 levels has a relative error of 6%. The keys' error of 5% in logits
// of about 2 nats adds 10% to it in quadrature.
TEST_F(NarrowCacheTest, ErrorIsThatOfTheDigitsWithAndWithoutAKeyBias) {
  EXPECT_LT(MeasureNarrowingError(0), 0.13);
  EXPECT_LT(MeasureNarrowingError(1 << 20), 0.13);
}

TEST_F(NarrowCacheTest, ChunkingAndUnusedBytesHaveNoEffect) {
  for (const uint32_t chunk_size : {1, 7, 64, 99, 200}) {
    AttentionSequence sequence(true, 0xff);
    EXPECT_EQ(sequence.AttendChunks(chunk_size), expected_) << chunk_size;
    EXPECT_EQ(sequence.GetSealedLayer(3).values, sequence_.GetSealedLayer(3).values);
    EXPECT_EQ(sequence.GetSealedLayer(3).scales, sequence_.GetSealedLayer(3).scales);
    EXPECT_THAT(sequence.TakeDamagedBlocks(), testing::IsEmpty());
  }
}

TEST_F(NarrowCacheTest, InstructionSetHasNoEffect) {
  const kernels::InstructionSet initial_instruction_set = kernels::GetInstructionSet();
  for (const kernels::InstructionSet instruction_set : kernels::GetSupportedInstructionSets()) {
    kernels::SelectInstructionSet(instruction_set);
    EXPECT_EQ(AttentionSequence(true).AttendChunks(150), expected_);
    sequence_.AttendChunk(340, 341);
    EXPECT_THAT(sequence_.TakeDamagedBlocks(), testing::IsEmpty());
  }
  kernels::SelectInstructionSet(initial_instruction_set);
}

TEST_F(NarrowCacheTest, RemoteBlocksHaveNoEffect) {
  for (const std::vector<size_t>& blocks : {std::vector<size_t>{0}, {2}, {0, 1, 3}, {0, 1, 2, 3}}) {
    for (const bool splits_kv_heads : {false, true}) {
      EXPECT_EQ(sequence_.AttendChunk(315, 325, {blocks, splits_kv_heads}),
                SelectRows(expected_, 315, 325));
      EXPECT_THAT(sequence_.TakeDamagedBlocks(), testing::IsEmpty());
    }
  }
}

TEST_F(NarrowCacheTest, WindowDoesNotDependOnChunksRemoteBlocksOrTheInstructionSet) {
  const kernels::InstructionSet initial_instruction_set = kernels::GetInstructionSet();
  const std::vector instruction_sets = kernels::GetSupportedInstructionSets();
  SplitMix64 random(5);
  for (size_t trial = 0; trial < 24; ++trial) {
    const auto window = static_cast<uint32_t>(1 + random.DrawBelow(330));
    SCOPED_TRACE(window);
    sequence_.SetAttentionWindow(window);
    const std::vector expected = sequence_.AttendChunks(1);
    EXPECT_EQ(SelectRows(expected, 0, window), SelectRows(expected_, 0, window));
    EXPECT_NE(expected, expected_);

    kernels::SelectInstructionSet(instruction_sets[trial % instruction_sets.size()]);
    AttentionSequence sequence(true, 0xff);
    sequence.SetAttentionWindow(window);
    EXPECT_EQ(sequence.AttendChunks(static_cast<uint32_t>(2 + random.DrawBelow(200))), expected);
    ChunkOptions options = {.splits_kv_heads = trial % 2 == 0};
    for (size_t block = 0; block < 4; ++block) {
      if (random.DrawBelow(3) != 0) options.remote_blocks.push_back(block);
    }
    EXPECT_EQ(sequence.AttendChunk(260, 330, options), SelectRows(expected, 260, 330));
    EXPECT_THAT(sequence.TakeDamagedBlocks(), testing::IsEmpty());
  }
  kernels::SelectInstructionSet(initial_instruction_set);
}

TEST_F(NarrowCacheTest, WindowReadsAndVerifiesOnlyItsOwnBlocks) {
  sequence_.SetAttentionWindow(150);  // That of position 330 starts in block 2.
  const std::vector expected = sequence_.AttendChunk(330, 331);
  for (const size_t block : {0, 1}) {
    std::ranges::fill(sequence_.GetSealedLayer(block).values, -128);
    std::ranges::fill(sequence_.GetSealedLayer(block).scales, 255);
  }
  EXPECT_EQ(sequence_.AttendChunk(330, 331), expected);
  EXPECT_THAT(sequence_.TakeDamagedBlocks(), testing::IsEmpty());
  sequence_.GetSealedLayer(2).values[0] ^= 1;
  sequence_.AttendChunk(330, 331);
  EXPECT_THAT(sequence_.TakeDamagedBlocks(), testing::ElementsAre(2));
}

TEST_F(NarrowCacheTest, SplittingByKvHeadsHasNoEffectInEitherForm) {
  EXPECT_EQ(AttentionSequence(true).AttendChunks(99, {.splits_kv_heads = true}), expected_);
  EXPECT_EQ(AttentionSequence(false).AttendChunks(99, {.splits_kv_heads = true}),
            AttentionSequence(false).AttendChunks(99));
}

TEST_F(NarrowCacheTest, AttentionDetectsDamageOfEveryByteOfANarrowBlock) {
  StoredLayer& layer = sequence_.GetSealedLayer(2);
  const auto expect_detection = [&](auto& byte, const ChunkOptions& options) {
    byte ^= 0x80;
    sequence_.AttendChunk(330, 331, options);
    EXPECT_FALSE(IsLayerIntact(layer.layout, layer.GetSealedView(), kBlockPositions));
    byte ^= 0x80;
    EXPECT_THAT(sequence_.TakeDamagedBlocks(), testing::ElementsAre(2));
  };
  for (uint8_t& byte : layer.scales) expect_detection(byte, {});
  for (size_t i = 0; i < layer.values.size(); i += 13) expect_detection(layer.values[i], {});
  expect_detection(layer.scales.back(), {.remote_blocks = {2}});
  EXPECT_TRUE(IsLayerIntact(layer.layout, layer.GetSealedView(), kBlockPositions));
}

TEST_F(NarrowCacheTest, NarrowLayerGivesTheSameBytesAndDetectsADamagedSource) {
  StoredLayer& source = sequence_.GetOpenLayer(2);
  StoredLayer copy(sequence_.GetSealedLayer(2).layout, 0x55);
  KvLayerView view = source.GetOpenView();
  view.narrowed = copy.GetDestination();
  EXPECT_TRUE(NarrowLayer(source.layout, view));
  EXPECT_EQ(copy.values, sequence_.GetSealedLayer(2).values);
  EXPECT_EQ(copy.scales, sequence_.GetSealedLayer(2).scales);

  source.values[5] ^= 1;
  EXPECT_FALSE(NarrowLayer(source.layout, view));
  std::ranges::fill(source.values, -128);
  std::ranges::fill(source.scales, 255);
  EXPECT_FALSE(NarrowLayer(source.layout, view));
}

}  // namespace
}  // namespace codedlm::model
