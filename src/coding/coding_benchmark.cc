// The coordinator's and the device's coding work on the shapes of the presets, on one core. Times
// are per layer unless a benchmark's name says otherwise. CODEDLM_INSTRUCTION_SET selects the code.

#include <benchmark/benchmark.h>

#include <cmath>
#include <map>

#include "base/random.h"
#include "base/temporary_directory.h"
#include "coding/cache_share.h"
#include "coding/cache_sketch.h"
#include "coding/error_locator.h"
#include "coding/freivalds.h"
#include "coding/packed_integers.h"
#include "coding/share_collector.h"
#include "coding/weight_shard.h"
#include "coding/weight_shard_encoder.h"
#include "model/kv_block.h"
#include "model/presets.h"

namespace codedlm::coding {
namespace {

constexpr StationSecret kSecret = {1};
constexpr uint32_t kContextBlockCount = 62;  // 4,000 tokens.

const Code& GetCode() {
  static const Code kCode = *Code::Create(14, 8, 2);
  return kCode;
}

// Returns bell-shaped values with a standard deviation of 37.
Buffer<int8_t> DrawActivations(SplitMix64& random, size_t count) {
  Buffer<int8_t> values(count);
  for (int8_t& value : values) {
    const uint64_t bits = random.DrawBits();
    value =
        static_cast<int8_t>((bits & 63) + (bits >> 8 & 63) - (bits >> 16 & 63) - (bits >> 24 & 63));
  }
  return values;
}

struct Round {
  RoundShape shape;
  Bytes input;
  std::vector<SharedBytes> shares;  // By slot.
  std::unique_ptr<ResultCheck> check;
  bool is_packed = true;
};

struct Replies {
  uint32_t share_count;
  uint32_t digest_count = 0;
  SlotMask excluded_slots = 0;
};

// Times the collection of `rounds`, with replies from other slots each time.
void CollectRounds(benchmark::State& state, std::span<const Round> rounds, Replies replies) {
  ShareCollector collector(GetCode());
  std::vector<uint32_t> slots;
  ForEachSlot(GetCode().GetAllSlots() & ~replies.excluded_slots,
              [&](uint32_t slot) { slots.push_back(slot); });
  const auto get_layout = [](const Round& round) {
    return TileLayout{round.shape, round.shape.segment_length, round.is_packed};
  };
  // By round and slot: the share, and then the digest.
  std::vector<std::vector<std::vector<SharePiece>>> all_pieces;
  for (const Round& round : rounds) {
    all_pieces.emplace_back();
    for (uint32_t slot = 0; slot < round.shares.size(); ++slot) {
      const auto values = *UnpackIntegers(*round.shares[slot], round.shape.GetShareValueCount());
      Bytes payload;
      AppendPiece(get_layout(round), 0, values, {.shares = 1}, payload);
      AppendPiece(get_layout(round), 0, values, {.digests = 1}, payload);
      all_pieces.back().push_back(*ParsePieces(slot, MakeSharedBytes(std::move(payload))));
    }
  }
  SplitMix64 random(1);
  while (state.KeepRunning()) {
    for (size_t index = 0; index < rounds.size(); ++index) {
      std::vector<SharePiece> pieces;
      for (uint32_t i = 0; i < replies.share_count + replies.digest_count; ++i) {
        std::swap(slots[i], slots[i + random.DrawBelow(slots.size() - i)]);
        pieces.push_back(all_pieces[index][slots[i]][i < replies.share_count ? 0 : 1]);
      }
      CheckedResult result;
      CODEDLM_CHECK(collector
                        .CollectPieces(get_layout(rounds[index]), pieces, replies.excluded_slots,
                                       *rounds[index].check, result)
                        .is_accepted);
    }
  }
}

// One layer of a preset, with a minimal LM head.
struct WeightLayer {
  explicit WeightLayer(std::string_view preset)
      : model(CreateModel(preset)), keys(*WeightKeys::Derive(GetCode(), model, kSecret)) {
    for (uint32_t index = 0; index < model::ModelConfig::kMatricesPerLayer; ++index) {
      for (uint32_t slot = 0; slot < GetCode().GetDeviceCount(); ++slot) {
        shards[index].push_back(*EncodeWeightShard(GetCode(), model, index, slot));
      }
    }
  }

  static model::Model CreateModel(std::string_view preset) {
    model::ModelConfig config = *model::GetPresetConfig(preset);
    config.layer_count = 1;
    config.vocabulary_size = 512;
    // The model keeps its file open after the directory is removed.
    const TemporaryDirectory directory;
    ThreadPool pool(1);
    CODEDLM_CHECK(model::GenerateModel(preset, config, 1, directory.GetPath(), pool).IsOk());
    return *model::Model::Open(directory.GetPath());
  }

  std::vector<Round> MakeRounds(uint32_t row_count) const {
    SplitMix64 random(1);
    std::vector<Round> rounds(shards.size());
    for (uint32_t index = 0; index < rounds.size(); ++index) {
      Round& round = rounds[index];
      const size_t column_count = model.GetConfig().GetMatrixShape(index).column_count;
      round.shape = GetWeightRoundShape(GetCode(), model.GetConfig(), index, row_count);
      round.input = CopyBytes(ViewBytes(DrawActivations(random, row_count * column_count)));
      const std::span<const int8_t> input = ViewElements<int8_t>(round.input);
      round.check = keys.MakeCheck(index, input);
      round.is_packed = false;
      for (const Bytes& shard : shards[index]) {
        round.shares.push_back(
            MakeSharedBytes(ComputeWeightShare(*WeightShardView::Parse(shard), input)));
      }
    }
    return rounds;
  }

  model::Model model;
  WeightKeys keys;
  std::array<std::vector<Bytes>, model::ModelConfig::kMatricesPerLayer> shards;
};

const WeightLayer& GetWeightLayer(std::string_view preset) {
  static std::map<std::string_view, WeightLayer> layers;
  return layers.try_emplace(preset, preset).first->second;
}

void CollectWeightRounds(benchmark::State& state, std::string_view preset, Replies replies) {
  CollectRounds(state, GetWeightLayer(preset).MakeRounds(state.range(0)), replies);
}
BENCHMARK_CAPTURE(CollectWeightRounds, 13b_shares_8, "13b", Replies{8, 0, 0b11})->Arg(1)->Arg(8);
BENCHMARK_CAPTURE(CollectWeightRounds, 13b_shares_10, "13b", Replies{10})->Arg(1)->Arg(8);
BENCHMARK_CAPTURE(CollectWeightRounds, 13b_shares_14, "13b", Replies{14})->Arg(1)->Arg(8)->Arg(64);
BENCHMARK_CAPTURE(CollectWeightRounds, 13b_shares_8_digests_2, "13b", Replies{8, 2})->Arg(8);
BENCHMARK_CAPTURE(CollectWeightRounds, small_shares_14, "small", Replies{14})->Arg(1)->Arg(8);

void CollectWeightRoundsWithTwoLiars(benchmark::State& state) {
  std::vector<Round> rounds = GetWeightLayer("13b").MakeRounds(state.range(0));
  for (Round& round : rounds) std::swap(round.shares[0], round.shares[1]);
  CollectRounds(state, rounds, {14});
}
BENCHMARK(CollectWeightRoundsWithTwoLiars)->Arg(8);

void PackWeightShares(benchmark::State& state) {
  std::vector<std::vector<int32_t>> shares;
  size_t value_count = 0;
  size_t byte_count = 0;
  for (const Round& round : GetWeightLayer("13b").MakeRounds(state.range(0))) {
    for (const SharedBytes& share : round.shares) {
      value_count += round.shape.GetShareValueCount();
      byte_count += share->size();
    }
    const auto values = *UnpackIntegers(*round.shares[0], round.shape.GetShareValueCount());
    shares.emplace_back(values.begin(), values.end());
  }
  while (state.KeepRunning()) {
    for (const auto& share : shares) benchmark::DoNotOptimize(PackIntegers(share));
  }
  state.counters["bits_per_value"] = 8.0 * byte_count / value_count;
}
BENCHMARK(PackWeightShares)->Arg(8);

void DeriveWeightKeys(benchmark::State& state) {
  const model::Model& model = GetWeightLayer("13b").model;
  while (state.KeepRunning()) CODEDLM_CHECK(WeightKeys::Derive(GetCode(), model, kSecret).IsOk());
}
BENCHMARK(DeriveWeightKeys)->Unit(benchmark::kMillisecond);

void EncodeWeightShardsForAllSlots(benchmark::State& state) {
  const model::Model& model = GetWeightLayer("13b").model;
  while (state.KeepRunning()) {
    for (uint32_t index = 0; index < model::ModelConfig::kMatricesPerLayer; ++index) {
      const kernels::MatrixReader matrix = *model.OpenMatrix(index);
      ForEachSlot(GetCode().GetAllSlots(), [&](uint32_t slot) {
        benchmark::DoNotOptimize(
            IsWeightShardIntact(*EncodeWeightShard(GetCode(), model, index, matrix, slot)));
      });
    }
  }
}
BENCHMARK(EncodeWeightShardsForAllSlots)->Unit(benchmark::kMillisecond);

// The arguments are n, k, f, the count of wrong shares and the count of equations. All n shares are
// present, and other slots lie each time.
void LocateLiars(benchmark::State& state) {
  const Code code = *Code::Create(state.range(0), state.range(1), state.range(2));
  SplitMix64 random(1);
  double found_count = 0;
  while (state.KeepRunning()) {
    // The correct result is zero.
    std::array<FieldElement, kMaxDeviceCount> fingerprints;
    for (SlotMask liars = 0; CountSlots(liars) < state.range(3);) {
      const uint32_t role = random.DrawBelow(code.GetDeviceCount());
      liars |= MakeSlotMask(role);
      fingerprints[role] = FieldElement::FromUnsigned(random.DrawBits());
    }
    std::vector<FingerprintEquation> equations(state.range(4));
    for (uint32_t segment = 0; segment < code.GetDataShardCount(); ++segment) {
      equations[segment % equations.size()].coefficients[segment] =
          FieldElement::FromUnsigned(random.DrawBits());
    }
    const RoleMask roles = LocateCorrectRoles(code, code.GetAllSlots(), fingerprints, equations,
                                              code.GetQuorumSize(0));
    found_count += roles != 0 ? 1 : 0;
  }
  state.counters["found"] = benchmark::Counter(found_count, benchmark::Counter::kAvgIterations);
}
BENCHMARK(LocateLiars)
    ->Args({14, 8, 2, 2, 8})
    ->Args({14, 8, 2, 2, 1})
    ->Args({14, 8, 2, 14, 1})
    ->Args({32, 20, 4, 8, 20})
    ->Args({32, 20, 4, 4, 1})
    ->Args({32, 20, 4, 8, 1})
    ->Args({32, 20, 4, 32, 1})
    ->Args({32, 16, 8, 8, 1})
    ->Args({32, 20, 0, 12, 1})
    ->Unit(benchmark::kMicrosecond);

// The cache of one session of the 13b preset. It has 7 layers, one for each rotation.
struct Session {
  static constexpr uint32_t kLayerCount = 7;

  Session() {
    SplitMix64 random(1);
    for (uint32_t index = 0; index < kContextBlockCount; ++index) {
      DrawBlock(random, index);
      sketches.push_back(keys.ComputeBlockSketch(ListLayers(), index));
      shares.push_back(codec.EncodeBlockShares(ListLayers(), GetCode().GetAllSlots(), index));
    }
  }

  // Each digit is an activation, shifted to the block's width.
  void DrawBlock(SplitMix64& random, uint32_t index) {
    const model::KvLayout layout = codec.GetLayout().GetBlockLayout(index);
    const auto draw_tile = [&](int bits) {
      Buffer<int8_t> tile = DrawActivations(random, model::kBlockPositions * config.head_size);
      for (int8_t& digit : tile) digit = static_cast<int8_t>(digit >> (8 - bits));
      return tile;
    };
    last_block.resize(layout.GetBlockValueSize());
    for (size_t offset = 0; offset < last_block.size(); offset += layout.GetLayerValueSize()) {
      for (size_t kv_head = 0; kv_head < config.kv_head_count; ++kv_head) {
        layout.PackKeys(draw_tile(layout.GetKeyBits()), kv_head, &last_block[offset]);
        layout.PackValues(draw_tile(layout.GetValueBits()), kv_head, &last_block[offset]);
      }
    }
  }

  static model::ModelConfig MakeConfig() {
    model::ModelConfig preset = *model::GetPresetConfig("13b");
    preset.layer_count = kLayerCount;
    preset.has_narrow_cache = true;
    return preset;
  }

  std::vector<ByteView> ListLayers() const {
    std::vector<ByteView> layers(kLayerCount);
    const size_t size = last_block.size() / kLayerCount;
    for (size_t i = 0; i < kLayerCount; ++i)
      layers[i] = ViewBytes(last_block).subspan(i * size, size);
    return layers;
  }

  Bytes ComputeShare(CacheOperation operation, uint32_t layer, uint32_t block_count, uint32_t slot,
                     ByteView input) const {
    std::vector<ByteView> block_shares(block_count);
    for (uint32_t i = 0; i < block_count; ++i) block_shares[i] = shares[i][slot];
    return codec.ComputeCacheShare(operation, layer, 1, block_shares, input);
  }

  // Base-2 logits with the presets' standard deviation of 5, and 8 significant bits in each block.
  std::vector<uint16_t> DrawWeights(uint32_t block_count) const {
    SplitMix64 random(3);
    std::vector<uint16_t> weights;
    for (size_t group = 0; group < config.head_count * block_count; ++group) {
      uint16_t bits = 0;
      for (const int8_t logit : DrawActivations(random, model::kBlockPositions))
        bits |= weights.emplace_back(65535 * std::exp2((logit - 127) / 7.0));
      const int shift = std::max<int>(std::bit_width(bits), 8) - 8;
      for (uint16_t& weight : std::span(weights).last(model::kBlockPositions))
        weight = weight >> shift << shift;
    }
    return weights;
  }

  Round MakeRound(CacheOperation operation, uint32_t block_count) const {
    SplitMix64 random(2);
    const TileLayout layout = codec.GetReplyLayout(operation, 0, 1, block_count);
    Round round{.shape = layout.shape, .is_packed = layout.is_packed};
    if (operation == CacheOperation::kScores)
      round.input = CopyBytes(ViewBytes(DrawActivations(random, config.GetQuerySize())));
    if (operation == CacheOperation::kValues)
      round.input = codec.GetLayout().EncodeWeights(DrawWeights(block_count), 1);
    ForEachSlot(GetCode().GetAllSlots(), [&](uint32_t slot) {
      round.shares.push_back(
          MakeSharedBytes(ComputeShare(operation, 0, block_count, slot, round.input)));
    });
    std::vector<SketchedBlock> blocks(block_count);
    for (uint32_t i = 0; i < block_count; ++i) blocks[i] = {i, sketches[i]};
    round.check = keys.MakeCheck(operation, 0, 1, blocks, round.input);
    return round;
  }

  model::ModelConfig config = MakeConfig();
  CacheCodec codec{GetCode(), config};
  CacheKeys keys{GetCode(), config, kSecret};
  Buffer<int8_t> last_block;
  std::vector<std::vector<Bytes>> shares;  // [block][slot]
  std::vector<Bytes> sketches;
};

const Session& GetSession() {
  static const Session kSession;
  return kSession;
}

void CollectCacheRound(benchmark::State& state, CacheOperation operation) {
  const Round round = GetSession().MakeRound(operation, state.range(0));
  CollectRounds(state, {&round, 1}, {10});
  state.counters["input_bytes"] = round.input.size();
  const auto get_reply_size = [&](const SharedBytes& share) {
    Bytes payload;
    AppendPiece({round.shape, round.shape.segment_length, round.is_packed}, 0,
                *UnpackIntegers(*share, round.shape.GetShareValueCount()), {.shares = 1}, payload);
    return payload.size();
  };
  state.counters["plain_reply_bytes"] = get_reply_size(round.shares.front());
  state.counters["parity_reply_bytes"] = get_reply_size(round.shares.back());
}
BENCHMARK_CAPTURE(CollectCacheRound, scores, CacheOperation::kScores)->Arg(kContextBlockCount);
BENCHMARK_CAPTURE(CollectCacheRound, values, CacheOperation::kValues)->Arg(kContextBlockCount);
BENCHMARK_CAPTURE(CollectCacheRound, fetch, CacheOperation::kFetch)->Arg(1)->Arg(8)->Arg(62);

// Goes through all slots and layers, so that the block shares come from memory.
void ComputeCacheShare(benchmark::State& state, CacheOperation operation) {
  const Round round = GetSession().MakeRound(operation, kContextBlockCount);
  for (uint32_t i = 0; state.KeepRunning(); ++i) {
    benchmark::DoNotOptimize(GetSession().ComputeShare(operation, i / 14 % Session::kLayerCount,
                                                       kContextBlockCount, i % 14, round.input));
  }
}
BENCHMARK_CAPTURE(ComputeCacheShare, scores, CacheOperation::kScores);
BENCHMARK_CAPTURE(ComputeCacheShare, values, CacheOperation::kValues);
BENCHMARK_CAPTURE(ComputeCacheShare, fetch, CacheOperation::kFetch);

void EncodeWeightsOfOneRow(benchmark::State& state) {
  const std::vector<uint16_t> weights = GetSession().DrawWeights(kContextBlockCount);
  while (state.KeepRunning())
    benchmark::DoNotOptimize(GetSession().codec.GetLayout().EncodeWeights(weights, 1));
}
BENCHMARK(EncodeWeightsOfOneRow);

void RestoreLayerOfOneBlock(benchmark::State& state) {
  const Session& session = GetSession();
  Bytes values(session.ListLayers()[0].size());
  const Buffer<int32_t> result(model::KvLayout(session.config).GetLayerValueSize(), 1);
  while (state.KeepRunning()) session.codec.RestoreLayer(result, 0, 1, values);
}
BENCHMARK(RestoreLayerOfOneBlock);

void EncodeBlockOfSevenLayers(benchmark::State& state) {
  const Session& session = GetSession();
  size_t size = 0;
  while (state.KeepRunning()) {
    size = 0;
    for (const Bytes& share :
         session.codec.EncodeBlockShares(session.ListLayers(), GetCode().GetAllSlots(), 1)) {
      size += share.size();
    }
  }
  state.counters["mean_share_bytes"] = size / 14.0;
  state.counters["share_bytes_bound"] = session.codec.GetBlockShareSizeBound(1);
}
BENCHMARK(EncodeBlockOfSevenLayers);

void SketchBlockOfSevenLayers(benchmark::State& state) {
  const Session& session = GetSession();
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(session.keys.ComputeBlockSketch(session.ListLayers(), 1));
  }
}
BENCHMARK(SketchBlockOfSevenLayers);

}  // namespace
}  // namespace codedlm::coding
