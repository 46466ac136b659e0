#include "model/forward_pass.h"

#include <gmock/gmock.h>

#include <functional>

#include "base/random.h"
#include "kernels/instruction_set.h"
#include "kernels/matrix_multiply.h"
#include "model/default_precision.h"
#include "model/kv_checksum.h"
#include "model/model_fixture.h"
#include "model/presets.h"
#include "sampling/sampler.h"

namespace codedlm::model {
namespace {

using Logits = std::vector<int32_t>;

// One sequence's attention cache, initially filled with `fill_byte`.
struct Cache {
  Cache(const ModelConfig& config, size_t block_count, uint8_t fill_byte = 0)
      : layout(config),
        values(block_count, Buffer<int8_t>(layout.GetBlockValueSize(), fill_byte)),
        scales(block_count, Bytes(layout.GetBlockScaleSize(), fill_byte)) {}

  KvLayerView GetView(size_t block, size_t layer) {
    return layout.GetLayerView(values[block].data(), scales[block].data(), layer);
  }

  KvLayout layout;
  std::vector<Buffer<int8_t>> values;
  std::vector<Bytes> scales;
};

// Drives a pass as a coordinator does, computing remote blocks with plain loops.
class Driver {
 public:
  using ResultEditor = std::function<void(uint32_t matrix_index, std::span<int32_t> result)>;

  Driver(const Model& model, ThreadPool& pool) : model_(model), pass_(model, pool) {
    for (uint32_t index = 0; index < model.GetConfig().GetMatrixCount(); ++index) {
      matrices_.push_back(*model_.MapMatrix(index));
    }
  }

  ForwardPass& GetPass() { return pass_; }
  void SetRemoteBlocks(std::vector<size_t> blocks) { remote_blocks_ = std::move(blocks); }
  void SetResultEditor(ResultEditor editor) { edit_result_ = std::move(editor); }

  void RunPass(const std::vector<Chunk>& chunks, const std::vector<Cache*>& caches) {
    pass_.Start(chunks);
    while (pass_.GetStage() != ForwardPass::Stage::kDone) {
      if (pass_.GetStage() == ForwardPass::Stage::kLinear) {
        RunLinear();
        continue;
      }
      for (size_t index = chunks.size(); index-- > 0;) RunAttention(index, *caches[index]);
      pass_.CompleteAttention();
    }
  }

  // Returns the logits after tokens[begin, end of tokens).
  Logits ComputeLogits(std::span<const TokenId> tokens, uint32_t begin, Cache& cache) {
    RunPass({{tokens.subspan(begin), begin, true}}, {&cache});
    return GetLogits(0);
  }

  Logits GetLogits(size_t chunk_index) const {
    return {pass_.GetLogits(chunk_index).begin(), pass_.GetLogits(chunk_index).end()};
  }

  void RunLinear() {
    const kernels::PackedMatrixView& matrix = matrices_[pass_.GetMatrixIndex()];
    const size_t stride = matrix.GetRowCount() + 3;
    std::vector<int32_t> result(pass_.GetLinearRowCount() * stride);
    kernels::MultiplyMatrix(matrix, pass_.GetLinearInput(), result, stride);
    if (edit_result_) edit_result_(pass_.GetMatrixIndex(), result);
    pass_.CompleteLinear(result, stride);
  }

 private:
  // Calls visit(index of the score or weight, index of the query or sum channel, key, value).
  template <typename Visitor>
  void VisitRemoteEntries(size_t query_count, Cache& cache, const Visitor& visit) const {
    const ModelConfig& config = model_.GetConfig();
    std::vector<int8_t> key(config.head_size);
    std::vector<int8_t> value(config.head_size);
    size_t entry = 0;
    for (size_t query = 0; query < query_count; ++query) {
      const size_t kv_head = query % config.head_count / config.GetHeadsPerKvHead();
      for (const size_t block : remote_blocks_) {
        const int8_t* tiles = cache.GetView(block, pass_.GetLayer()).values;
        for (size_t position = 0; position < kBlockPositions; ++position, ++entry) {
          kernels::LoadKey(tiles + cache.layout.GetKeyTileOffset(kv_head), position, key);
          kernels::LoadValue(tiles + cache.layout.GetValueTileOffset(kv_head), position, value);
          for (size_t i = 0; i < key.size(); ++i) {
            visit(entry, query * key.size() + i, key[i], value[i]);
          }
        }
      }
    }
  }

  void RunAttention(size_t chunk_index, Cache& cache) {
    std::vector<KvLayerView> views;
    for (size_t block = 0; block < cache.values.size(); ++block) {
      views.push_back(cache.GetView(block, pass_.GetLayer()));
    }
    for (const size_t block : remote_blocks_) views[block].values = nullptr;
    pass_.StoreKeysAndValues(chunk_index, views);
    const std::span queries = pass_.GetQueries(chunk_index);
    const size_t query_count = queries.size() / model_.GetConfig().head_size;
    std::vector<int32_t> scores(query_count * remote_blocks_.size() * kBlockPositions);
    VisitRemoteEntries(query_count, cache, [&](size_t entry, size_t channel, int key, int) {
      scores[entry] += key * queries[channel];
    });
    std::vector<uint16_t> weights(scores.size());
    pass_.Attend(chunk_index, views, scores, weights);
    std::vector<int32_t> sums(queries.size());
    VisitRemoteEntries(query_count, cache, [&](size_t entry, size_t channel, int, int value) {
      sums[channel] += value * weights[entry];
    });
    pass_.AddRemoteValueSums(chunk_index, sums);
  }

  Model model_;
  ForwardPass pass_;
  std::vector<kernels::PackedMatrixView> matrices_;
  std::vector<size_t> remote_blocks_;
  ResultEditor edit_result_;
};

class ForwardPassTest : public ModelFixture {
 protected:
  static constexpr size_t kBlockCount = 4;

  Cache MakeCache(uint8_t fill_byte = 0) const {
    return {kIrregularConfig, kBlockCount, fill_byte};
  }

  // Has 8-bit blocks only, as Cache does. Layer 0 has the attention window `window`.
  static ModelConfig MakeWindowedConfig(uint32_t window) {
    ModelConfig config = kIrregularConfig;
    SetArithmeticVersion(3, config, 32);
    SetPresetLayerDescriptions(config);
    config.has_narrow_cache = false;
    config.layer_descriptions[0].attention_window = window;
    return config;
  }

  const Model model_ = CreateModel(kIrregularConfig);
  const std::vector<TokenId> tokens_ = DrawTokens(200);
  Driver driver_{model_, GetPool()};
  Cache cache_ = MakeCache();
  const Logits expected_ = driver_.ComputeLogits(tokens_, 0, cache_);
};

TEST_F(ForwardPassTest, ChunkingAndUnusedCacheBytesHaveNoEffect) {
  for (const uint32_t chunk_size : {1, 7, 64, 99}) {
    Cache cache = MakeCache(0xff);
    uint32_t begin = 0;
    for (; begin + chunk_size < tokens_.size(); begin += chunk_size) {
      driver_.RunPass({{std::span(tokens_).subspan(begin, chunk_size), begin}}, {&cache});
    }
    EXPECT_EQ(driver_.ComputeLogits(tokens_, begin, cache), expected_) << chunk_size;
    EXPECT_EQ(cache.values[2], cache_.values[2]);
    EXPECT_EQ(cache.scales[2], cache_.scales[2]);
  }
}

TEST_F(ForwardPassTest, OtherChunksOfTheBatchHaveNoEffect) {
  const std::vector<TokenId> other_tokens = DrawTokens(9);
  std::vector<Cache> caches(3, MakeCache());
  driver_.RunPass({{other_tokens, 0, false}, {other_tokens, 0, false, true}, {tokens_, 0, true}},
                  {caches.data(), &caches[1], &caches[2]});
  EXPECT_EQ(driver_.GetLogits(2), expected_);

  const Logits all_logits = driver_.GetLogits(1);
  ASSERT_EQ(all_logits.size(), 9 * expected_.size());
  EXPECT_EQ(Logits(&all_logits[4 * expected_.size()], &all_logits[5 * expected_.size()]),
            driver_.ComputeLogits(std::span(other_tokens).first(5), 0, caches[0]));
}

TEST_F(ForwardPassTest, RemoteBlocksHaveNoEffect) {
  for (const std::vector<size_t>& blocks : {std::vector<size_t>{0}, {1}, {0, 2}, {0, 1, 2}}) {
    driver_.SetRemoteBlocks(blocks);
    EXPECT_EQ(driver_.ComputeLogits(tokens_, 192, cache_), expected_);
    EXPECT_EQ(driver_.ComputeLogits(tokens_, 199, cache_), expected_);
  }
}

TEST_F(ForwardPassTest, InstructionSetAndThreadCountHaveNoEffect) {
  const kernels::InstructionSet initial_instruction_set = kernels::GetInstructionSet();
  ThreadPool pool(1);
  for (const kernels::InstructionSet instruction_set : kernels::GetSupportedInstructionSets()) {
    kernels::SelectInstructionSet(instruction_set);
    EXPECT_EQ(Driver(model_, pool).ComputeLogits(tokens_, 0, cache_), expected_);
  }
  kernels::SelectInstructionSet(initial_instruction_set);
}

TEST_F(ForwardPassTest, SeparateKeyBiasDoesNotDependOnChunksOrRemoteBlocks) {
  ModelConfig config = kIrregularConfig;
  config.arithmetic_version = 2;
  config.feed_forward_block_size = 32;
  Driver driver(CreateModel(config), GetPool());
  const Logits expected = driver.ComputeLogits(tokens_, 0, cache_);
  for (const std::vector<size_t>& blocks : {std::vector<size_t>{}, {1}, {0, 2}}) {
    driver.SetRemoteBlocks(blocks);
    EXPECT_EQ(driver.ComputeLogits(tokens_, 195, cache_), expected);
  }
}

TEST_F(ForwardPassTest, AttentionWindowsDoNotDependOnChunksOrRemoteBlocks) {
  SplitMix64 random(3);
  for (int trial = 0; trial < 12; ++trial) {
    ModelConfig config = MakeWindowedConfig(static_cast<uint32_t>(1 + random.DrawBelow(210)));
    config.layer_descriptions[1].attention_window = static_cast<uint32_t>(1 + random.DrawBelow(70));
    Driver driver(CreateModel(config), GetPool());
    const Logits expected = driver.ComputeLogits(tokens_, 0, cache_);
    std::vector<size_t> blocks;
    for (size_t block = 0; block < 3; ++block) {
      if (random.DrawBelow(3) != 0) blocks.push_back(block);
    }
    driver.SetRemoteBlocks(blocks);
    const auto begin = static_cast<uint32_t>(192 + random.DrawBelow(8));
    EXPECT_EQ(driver.ComputeLogits(tokens_, begin, cache_), expected) << trial;
  }
}

TEST_F(ForwardPassTest, ExactlyTheTokensInTheAttentionWindowsHaveAnEffect) {
  for (const uint32_t window : {2, 9, 64, 65, 137}) {
    // Layer 1 attends only to its own position.
    ModelConfig config = MakeWindowedConfig(window);
    config.layer_descriptions[1].attention_window = 1;
    Driver driver(CreateModel(config), GetPool());
    const Logits expected = driver.ComputeLogits(tokens_, 0, cache_);
    std::vector<TokenId> tokens = tokens_;
    const size_t start = tokens.size() - window;
    std::fill_n(tokens.begin(), start, 0);
    EXPECT_EQ(driver.ComputeLogits(tokens, 0, cache_), expected) << window;
    bool has_effect = false;
    for (tokens[start] = 0; tokens[start] < 20 && !has_effect; ++tokens[start]) {
      has_effect = driver.ComputeLogits(tokens, 0, cache_) != expected;
    }
    EXPECT_TRUE(has_effect) << window;
  }
}

TEST_F(ForwardPassTest, StageMemoryCoversTheQueriesOfASeparateKeyBias) {
  const auto count_stage_bytes = [&](uint32_t version) {
    ModelConfig config = kIrregularConfig;
    SetArithmeticVersion(version, config);
    Driver driver(CreateModel(config), GetPool());
    driver.GetPass().Start(std::vector<Chunk>{{std::span(tokens_).first(1), 0}});
    driver.RunLinear();
    std::vector<ByteView> ranges;
    driver.GetPass().ListStageMemory(ranges);
    size_t byte_count = 0;
    for (const ByteView range : ranges) byte_count += range.size();
    return byte_count;
  };
  EXPECT_EQ(count_stage_bytes(2) - count_stage_bytes(1),
            kIrregularConfig.GetQuerySize() * sizeof(int32_t));
}

TEST_F(ForwardPassTest, AttentionMarksOnlyTheDamagedResidentBlock) {
  const KvLayout& layout = cache_.layout;
  std::vector<uint64_t> checksums(kBlockCount * layout.GetKvHeadCount() * kBlockPositions);
  std::array<std::atomic<bool>, kBlockCount> is_damaged;
  std::vector<KvLayerView> views;
  for (size_t block = 0; block < kBlockCount; ++block) {
    views.push_back(cache_.GetView(block, 0));
    views[block].position_checksums = &checksums[block * checksums.size() / kBlockCount];
    views[block].is_damaged = &is_damaged[block];
  }
  ForwardPass& pass = driver_.GetPass();
  const auto store_rows = [&](uint32_t begin) {
    pass.Start(std::vector<Chunk>{{std::span(tokens_).subspan(begin), begin}});
    driver_.RunLinear();
    pass.StoreKeysAndValues(0, views);
  };
  store_rows(0);
  std::vector<KvHeadChecksums> remote_checksums;
  for (size_t kv_head = 0; kv_head < layout.GetKvHeadCount(); ++kv_head) {
    remote_checksums.push_back(SumPositionChecksums(views[1], kv_head));
  }
  views[1] = {nullptr, views[1].scales, remote_checksums.data(), nullptr, &is_damaged[1]};
  store_rows(199);
  const std::vector<int32_t> scores(size_t{kIrregularConfig.head_count} * kBlockPositions);
  std::vector<uint16_t> weights(scores.size());
  for (const size_t block : {0, 2, 3}) {
    for (const size_t offset :
         {layout.GetKeyTileOffset(0), layout.GetValueTileOffset(layout.GetKvHeadCount() - 1)}) {
      views[block].values[offset] ^= 1;
      pass.Attend(0, views, scores, weights);
      views[block].values[offset] ^= 1;
      for (size_t i = 0; i < kBlockCount; ++i) EXPECT_EQ(is_damaged[i].exchange(false), i == block);
    }
  }
}

TEST_F(ForwardPassTest, AbandonedPassHasNoEffect) {
  const std::vector<TokenId> other_tokens = DrawTokens(30);
  driver_.RunPass({{other_tokens, 190}}, {&cache_});
  driver_.GetPass().Start(std::vector<Chunk>{{other_tokens, 0, true}});
  driver_.RunLinear();
  EXPECT_EQ(driver_.ComputeLogits(tokens_, 190, cache_), expected_);
}

TEST_F(ForwardPassTest, SerializedPositionsRestoreTheCache) {
  Cache copy = MakeCache(0x55);
  for (size_t block = 0; block < kBlockCount; ++block) {
    for (const auto& [begin, end] : {std::pair(5, 64), std::pair(0, 5)}) {
      const Bytes bytes = cache_.layout.SerializePositions(cache_.values[block].data(),
                                                           cache_.scales[block].data(), begin, end);
      copy.layout.DeserializePositions(bytes, begin, end, copy.values[block].data(),
                                       copy.scales[block].data());
    }
  }
  EXPECT_EQ(copy.values, cache_.values);
  EXPECT_EQ(copy.scales, cache_.scales);
}

TEST_F(ForwardPassTest, ResultsAtTheirBoundGiveNarrowLogits) {
  driver_.SetResultEditor([](uint32_t /*matrix_index*/, std::span<int32_t> result) {
    for (int32_t& value : result) value = value < 0 ? -kMaxLinearResult : kMaxLinearResult;
  });
  const Logits logits = driver_.ComputeLogits(tokens_, 190, cache_);
  EXPECT_GE(std::ranges::min(logits), -(1 << 30));
  EXPECT_LE(std::ranges::max(logits), 1 << 30);
}

class UncorrectedLieTest : public ModelFixture {};

// Adding 1 to one value of each round is the smallest lie of a device that always lies.
TEST_F(UncorrectedLieTest, ChangesTheAnswerOfTheTinyPreset) {
  const Model model = CreateModel(*GetPresetConfig("tiny"));
  Driver driver(model, GetPool());
  const auto generate_answer = [&](std::vector<TokenId> tokens) {
    Cache cache(model.GetConfig(), 1);
    for (uint32_t begin = 0; tokens.size() < 60; begin = tokens.size() - 1) {
      driver.ComputeLogits(tokens, begin, cache);
      tokens.push_back(sampling::Sampler().SampleToken(
          driver.GetPass().GetLogits(0).last(model.GetConfig().vocabulary_size),
          {.seed = 3, .temperature = 45875}, tokens.size()));
    }
    return tokens;
  };
  for (int attempt = 0; attempt < 5; ++attempt) {
    const std::vector<TokenId> prompt = DrawTokens(10);
    driver.SetResultEditor(nullptr);
    const std::vector<TokenId> honest_answer = generate_answer(prompt);
    ASSERT_EQ(generate_answer(prompt), honest_answer);
    driver.SetResultEditor(
        [](uint32_t /*matrix_index*/, std::span<int32_t> result) { ++result[5]; });
    EXPECT_NE(generate_answer(prompt), honest_answer);
  }
}

}  // namespace
}  // namespace codedlm::model
