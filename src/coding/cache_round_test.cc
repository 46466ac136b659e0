#include <functional>

#include "coding/cache_share.h"
#include "coding/cache_sketch.h"
#include "coding/test_support.h"
#include "kernels/instruction_set_fixture.h"
#include "model/kv_block.h"

namespace codedlm::coding {
namespace {

using CacheRoundTest = kernels::InstructionSetTest;
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(CacheRoundTest);

constexpr uint32_t kRowCount = 2;
constexpr uint32_t kLayer = 1;
constexpr std::array<uint32_t, 3> kBlockIndexes = {0, 2, 127};

model::ModelConfig MakeCacheConfig(uint32_t head_size, bool has_narrow_cache = false) {
  model::ModelConfig config = *model::GetPresetConfig("tiny");
  config.layer_count = 2;
  config.head_count = 6;
  config.head_size = head_size;
  config.has_narrow_cache = has_narrow_cache;
  return config;
}

struct PlainCacheRound {
  CacheOperation operation;
  Bytes input;
  std::vector<int32_t> result;
};

// Random blocks with their shares and sketches, and plain rounds over layer kLayer of them.
class CodedBlocks {
 public:
  CodedBlocks(const Code& code, const model::ModelConfig& config)
      : config_(config), layout_(config), codec_(code, config), keys_(code, config, kTestSecret) {
    for (const uint32_t block_index : kBlockIndexes) {
      blocks_.push_back(DrawBlock(block_index));
      const ByteView bytes = ViewBytes(blocks_.back());
      const std::array layers = {bytes.first(bytes.size() / 2), bytes.last(bytes.size() / 2)};
      shares_.push_back(codec_.EncodeBlockShares(layers, code.GetAllSlots(), block_index));
      EXPECT_EQ(codec_.EncodeBlockShare(layers, 0, block_index), shares_.back()[0]);
      sketches_.push_back(keys_.ComputeBlockSketch(layers, block_index));
      EXPECT_EQ(sketches_.back().size(), CacheKeys::GetSketchSize(code, config));
    }
  }

  const CacheCodec& GetCodec() const { return codec_; }
  const Bytes& GetBlockShare(size_t block, uint32_t slot) const { return shares_[block][slot]; }
  ByteView GetLayer(size_t block) const {
    return ViewBytes(blocks_[block]).last(blocks_[block].size() / 2);
  }

  RoundShape GetShape(CacheOperation operation) const {
    return codec_.GetRoundShape(operation, kLayer, kRowCount, blocks_.size());
  }

  Bytes ComputeShare(const PlainCacheRound& round, uint32_t slot) const {
    std::vector<ByteView> block_shares;
    for (const auto& shares : shares_) block_shares.emplace_back(shares[slot]);
    return codec_.ComputeCacheShare(round.operation, kLayer, kRowCount, block_shares, round.input);
  }

  std::unique_ptr<ResultCheck> MakeCheck(const PlainCacheRound& round) const {
    std::vector<SketchedBlock> blocks;
    for (size_t i = 0; i < blocks_.size(); ++i) blocks.push_back({kBlockIndexes[i], sketches_[i]});
    return keys_.MakeCheck(round.operation, kLayer, kRowCount, blocks, round.input);
  }

  PlainCacheRound MakeScoreRound() {
    const auto queries = DrawIntegers<int8_t>(random_, kRowCount * config_.GetQuerySize(), 8);
    PlainCacheRound round = MakeRound(CacheOperation::kScores, ViewBytes(queries));
    const size_t stride = round.result.size() / GetShape(round.operation).vector_count;
    ForEachPosition(&model::KvLayout::UnpackKeys,
                    [&](size_t query, size_t vector, size_t position, std::span<const int8_t> key) {
                      round.result[vector * stride + position] = std::inner_product(
                          key.begin(), key.end(), &queries[query * key.size()], 0);
                    });
    return round;
  }

  // The first head's weights sum to almost 2^23, and each later head's are 8 times smaller.
  PlainCacheRound MakeValueRound() {
    const size_t position_count = blocks_.size() * model::kBlockPositions;
    std::vector<uint16_t> weights(kRowCount * config_.head_count * position_count);
    for (size_t i = 0; i < weights.size(); ++i) {
      const uint16_t weight = i % position_count < 2 * model::kBlockPositions
                                  ? static_cast<uint16_t>(random_.DrawBelow(1 << 15))
                                  : UINT16_MAX;
      weights[i] = weight >> (i / position_count % config_.head_count * 3);
    }
    PlainCacheRound round =
        MakeRound(CacheOperation::kValues, codec_.GetLayout().EncodeWeights(weights, kRowCount));
    const size_t stride = round.result.size() / GetShape(round.operation).vector_count;
    ForEachPosition(
        &model::KvLayout::UnpackValues,
        [&](size_t query, size_t vector, size_t position, std::span<const int8_t> value) {
          for (size_t i = 0; i < value.size(); ++i) {
            round.result[query * stride + i] +=
                weights[vector * model::kBlockPositions + position] * value[i];
          }
        });
    return round;
  }

  // Decodes the result from the last k slots.
  PlainCacheRound MakeFetchRound() const {
    PlainCacheRound round = MakeRound(CacheOperation::kFetch, {});
    const Code& code = codec_.GetCode();
    const RoundShape shape = GetShape(round.operation);
    std::vector<Bytes> shares(code.GetDataShardCount());
    SharesByRole views;
    RoleMask roles = 0;
    for (uint32_t i = 0; i < shares.size(); ++i) {
      const uint32_t slot = code.GetDeviceCount() - 1 - i;
      shares[i] = ComputeShare(round, slot);
      views[code.GetRole(slot, shape.rotation)] = {shares[i]};
      roles |= code.GetRoles(MakeSlotMask(slot), shape.rotation);
    }
    EXPECT_EQ(Decoder(code).DecodeResult(shape, views, roles, round.result), roles);
    return round;
  }

 private:
  PlainCacheRound MakeRound(CacheOperation operation, ByteView input) const {
    const size_t size =
        GetShape(operation).GetShareValueCount() * codec_.GetCode().GetDataShardCount();
    return {operation, CopyBytes(input), std::vector<int32_t>(size)};
  }

  // The last block has the lowest digit everywhere, which gives the largest sums.
  std::vector<int8_t> DrawBlock(uint32_t block_index) {
    const model::KvLayout layout = layout_.GetSealedLayout(block_index);
    std::vector<int8_t> block = DrawIntegers<int8_t>(random_, layout.GetBlockValueSize(), 8);
    if (block_index != kBlockIndexes.back()) return block;
    const size_t size = model::kBlockPositions * config_.head_size;
    const std::vector<int8_t> keys(size, -(1 << (layout.GetKeyBits() - 1)));
    const std::vector<int8_t> values(size, -(1 << (layout.GetValueBits() - 1)));
    for (size_t offset = 0; offset < block.size(); offset += layout.GetLayerValueSize()) {
      for (size_t kv_head = 0; kv_head < config_.kv_head_count; ++kv_head) {
        layout.PackKeys(keys, kv_head, &block[offset]);
        layout.PackValues(values, kv_head, &block[offset]);
      }
    }
    return block;
  }

  template <typename Unpack, typename Visitor>
  void ForEachPosition(Unpack unpack, Visitor visit) const {
    const size_t head_size = config_.head_size;
    std::vector<int8_t> tile(model::kBlockPositions * head_size);
    for (size_t query = 0; query < kRowCount * config_.head_count; ++query) {
      const size_t kv_head = query % config_.head_count / config_.GetHeadsPerKvHead();
      for (size_t block = 0; block < blocks_.size(); ++block) {
        std::invoke(unpack, layout_.GetSealedLayout(kBlockIndexes[block]),
                    ViewElements<int8_t>(GetLayer(block)).data(), kv_head, tile);
        for (size_t position = 0; position < model::kBlockPositions; ++position) {
          visit(query, query * blocks_.size() + block, position,
                std::span(tile).subspan(position * head_size, head_size));
        }
      }
    }
  }

  SplitMix64 random_{1};
  model::ModelConfig config_;
  model::KvLayout layout_;
  CacheCodec codec_;
  CacheKeys keys_;
  std::vector<std::vector<int8_t>> blocks_;
  std::vector<std::vector<Bytes>> shares_;
  std::vector<Bytes> sketches_;
};

// The parameters are n, k, f, the head size and whether the cache is narrow.
constexpr std::array<std::array<uint32_t, 5>, 9> kCases = {{{14, 8, 2, 128, 0},
                                                            {14, 9, 2, 32, 0},
                                                            {3, 1, 1, 48, 0},
                                                            {7, 3, 2, 80, 0},
                                                            {32, 28, 2, 16, 0},
                                                            {14, 8, 2, 128, 1},
                                                            {11, 6, 2, 64, 1},
                                                            {3, 1, 1, 48, 1},
                                                            {32, 28, 2, 16, 1}}};

TEST_P(CacheRoundTest, SharesEncodeThePlainResultAndLiarsAreLocated) {
  SplitMix64 random(2);
  for (const auto& [n, k, f, head_size, is_narrow] : kCases) {
    SCOPED_TRACE(fmt::format("n = {}, k = {}", n, k));
    const Code code = *Code::Create(n, k, f);
    CodedBlocks blocks(code, MakeCacheConfig(head_size, is_narrow != 0));
    for (const PlainCacheRound& round :
         {blocks.MakeScoreRound(), blocks.MakeValueRound(), blocks.MakeFetchRound()}) {
      const RoundShape shape = blocks.GetShape(round.operation);
      for (uint32_t slot = 0; slot < n; ++slot) {
        ASSERT_EQ(blocks.ComputeShare(round, slot), PackSlotShare(code, shape, round.result, slot));
      }
      for (const uint32_t liar_count : {n - k - f, n}) {
        ExpectLiarsToBeOutvoted(random, code, shape, round.result, *blocks.MakeCheck(round),
                                liar_count);
      }
    }
  }
}

TEST_P(CacheRoundTest, FetchRestoresThePlainBytes) {
  for (const auto& [n, k, f, head_size, is_narrow] : kCases) {
    const CodedBlocks blocks(*Code::Create(n, k, f), MakeCacheConfig(head_size, is_narrow != 0));
    const PlainCacheRound round = blocks.MakeFetchRound();
    for (size_t block = 0; block < kBlockIndexes.size(); ++block) {
      Bytes restored(blocks.GetLayer(block).size());
      blocks.GetCodec().RestoreLayer(round.result, block, kBlockIndexes[block], restored);
      EXPECT_TRUE(std::ranges::equal(restored, blocks.GetLayer(block))) << "k = " << k;
    }
  }
}

TEST(CacheSketchTest, RejectsAlteredValuesAndCancellingAlterations) {
  CodedBlocks blocks(*Code::Create(14, 9, 2), MakeCacheConfig(16, true));
  for (const PlainCacheRound& round :
       {blocks.MakeScoreRound(), blocks.MakeValueRound(), blocks.MakeFetchRound()}) {
    const auto check = blocks.MakeCheck(round);
    EXPECT_TRUE(check->IsResultCorrect(round.result));
    const size_t length = blocks.GetShape(round.operation).segment_length;
    for (size_t i = 0; i < round.result.size(); i += 1 + round.result.size() / 100) {
      std::vector<int32_t> altered = round.result;
      altered[i] += 1;
      ASSERT_FALSE(check->IsResultCorrect(altered)) << i;
      // In the next position, segment, block and head.
      for (const size_t distance : {size_t{1}, length, 9 * length, 27 * length}) {
        std::vector<int32_t> cancelling = altered;
        cancelling[(i + distance) % altered.size()] -= 1;
        ASSERT_EQ(check->IsResultCorrect(cancelling), cancelling == round.result) << i;
      }
    }
  }
}

TEST(CacheInputTest, MalformedInputGivesNoShareAndPassesNoCheck) {
  for (const bool is_narrow : {false, true}) {
    CodedBlocks blocks(*Code::Create(14, 8, 2), MakeCacheConfig(16, is_narrow));
    for (PlainCacheRound round :
         {blocks.MakeScoreRound(), blocks.MakeValueRound(), blocks.MakeFetchRound()}) {
      round.input.push_back(0);
      EXPECT_TRUE(blocks.ComputeShare(round, 0).empty());
    }
  }
  CodedBlocks blocks(*Code::Create(14, 8, 2), MakeCacheConfig(16, true));
  PlainCacheRound round = blocks.MakeValueRound();
  round.input[0] = 0xf0;
  EXPECT_FALSE(blocks.MakeCheck(round)->IsResultCorrect(round.result));
  EXPECT_FALSE(blocks.MakeCheck(round)->IsResultCorrect(std::vector<int32_t>(round.result.size())));
}

TEST(BlockShareTest, IsValidOnlyForItsSlotAndWithinTheSizeBound) {
  for (const auto& [n, k, f, head_size, is_narrow] : kCases) {
    const CodedBlocks blocks(*Code::Create(n, k, f), MakeCacheConfig(head_size, is_narrow != 0));
    const CacheCodec& codec = blocks.GetCodec();
    for (size_t block = 0; block < kBlockIndexes.size(); ++block) {
      for (uint32_t slot = 0; slot < n; ++slot) {
        const Bytes& share = blocks.GetBlockShare(block, slot);
        EXPECT_LE(share.size(), codec.GetBlockShareSizeBound(kBlockIndexes[block]));
        EXPECT_TRUE(codec.ValidateBlockShare(share, slot).IsOk());
        EXPECT_FALSE(codec.ValidateBlockShare(share, (slot + 1) % n).IsOk());
      }
    }
  }
}

TEST(BlockShareTest, RejectsTruncationAndDamagedStructure) {
  const CodedBlocks blocks(*Code::Create(14, 8, 2), MakeCacheConfig(16));
  const Bytes& share = blocks.GetBlockShare(0, 3);
  for (size_t size = 0; size < share.size(); ++size) {
    ASSERT_FALSE(blocks.GetCodec().ValidateBlockShare(ByteView(share).first(size), 3).IsOk());
  }
  // The header, the table of 5 offsets, and the first width.
  for (size_t i = 0; i < 28 + 20 + 1; ++i) {
    for (const uint8_t bit : {1, 128}) {
      Bytes damaged = share;
      damaged[i] ^= bit;
      EXPECT_EQ(blocks.GetCodec().ValidateBlockShare(damaged, 3).GetCode(),
                StatusCode::kCorruption);
    }
  }
}

}  // namespace
}  // namespace codedlm::coding
