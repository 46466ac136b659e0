#include "coding/cache_sketch.h"

#include <algorithm>

#include "coding/field_vector.h"
#include "kernels/attention.h"
#include "kernels/checksum.h"
#include "model/kv_block.h"

// The secret vectors are outer products of k *segment factors* with a *projection* of one segment's
// length, as for the weights. One layer of a sketch holds these field elements:
//
//   [KV head][head_size]  The key rows, combined. Each block index has its own projection, so the
//                         sum of the sketches of any blocks checks all their scores at once.
//   [KV head][64]         Each value row, projected.
//   [k]                   Each whole segment, projected, for fetches.

namespace codedlm::coding {

struct CacheKeys::State {
  State(const Code& code, const model::ModelConfig& config, const StationSecret& secret)
      : layout(code, config),
        segment_factors(
            DeriveSecretElements(secret, "cache segment factors", layout.segment_count)),
        row_factor(DeriveSecretElements(secret, "cache row factor", 1)[0]),
        key_projection(
            DeriveSecretElements(secret, "cache key projection",
                                 DivideRoundingUp(config.context_length, model::kBlockPositions) *
                                     layout.key_positions)),
        value_projection(
            DeriveSecretElements(secret, "cache value projection", layout.value_channels)),
        fetch_projection(
            DeriveSecretElements(secret, "cache fetch projection", layout.GetSegmentLength())),
        narrow_channel_factors(ExpandProjection(value_projection)),
        wide_channel_factors(ExpandProjection(value_projection)),
        narrow_fetch_projection(fetch_projection),
        wide_fetch_projection(fetch_projection) {
    for (uint32_t index = 0; index * layout.key_positions < key_projection.size(); ++index) {
      position_factors.push_back(ExpandProjection(GetKeyProjection(index)));
    }
  }

  // Returns the outer product of the segment factors with `projection`.
  std::vector<FieldElement> ExpandProjection(std::span<const FieldElement> projection) const {
    std::vector<FieldElement> factors;
    for (const FieldElement segment_factor : segment_factors) {
      for (const FieldElement element : projection) factors.push_back(segment_factor * element);
    }
    return factors;
  }

  std::span<const FieldElement> GetKeyProjection(uint32_t block_index) const {
    CODEDLM_CHECK(block_index * layout.key_positions < key_projection.size());
    return {&key_projection[block_index * layout.key_positions], layout.key_positions};
  }

  std::vector<ByteView> ListMemory() const {
    std::vector<ByteView> ranges = {
        ViewBytes(segment_factors),       ViewBytes(std::span(&row_factor, 1)),
        ViewBytes(key_projection),        ViewBytes(value_projection),
        ViewBytes(fetch_projection),      narrow_channel_factors.ViewLimbs(),
        wide_channel_factors.ViewLimbs(), narrow_fetch_projection.ViewLimbs(),
        wide_fetch_projection.ViewLimbs()};
    for (const auto& factors : position_factors) ranges.push_back(ViewBytes(factors));
    return ranges;
  }

  CacheSegmentLayout layout;
  std::vector<FieldElement> segment_factors;
  FieldElement row_factor;  // A fingerprint weights each query or block by a power of it.
  std::vector<FieldElement> key_projection;  // [block index][key_positions]
  std::vector<FieldElement> value_projection;
  std::vector<FieldElement> fetch_projection;
  std::vector<std::vector<FieldElement>> position_factors;  // [block index][k * key_positions]
  NarrowFieldVector narrow_channel_factors;
  WideFieldVector wide_channel_factors;
  NarrowFieldVector narrow_fetch_projection;
  WideFieldVector wide_fetch_projection;
};

namespace {

// Offsets within one layer of a sketch, in elements.
struct SketchLayout {
  explicit SketchLayout(const CacheSegmentLayout& layout)
      : value_offset(layout.config.GetKeySize()),
        fetch_offset(value_offset + layout.config.kv_head_count * model::kBlockPositions),
        layer_length(fetch_offset + layout.segment_count) {}

  size_t value_offset;
  size_t fetch_offset;
  size_t layer_length;
};

struct SketchedRound {
  const CacheKeys::State& keys;
  uint32_t layer;
  size_t query_count;  // Rows times heads.
  std::vector<SketchedBlock> blocks;
  ByteView input;

  std::span<const FieldElement> GetSketch(const SketchedBlock& block, size_t offset,
                                          size_t count) const {
    return ViewElements<FieldElement>(block.sketch)
        .subspan(layer * SketchLayout(keys.layout).layer_length + offset, count);
  }
};

// Checks one equation for each query: factors . (the query's result) == its expected sum.
class AttentionCheck : public ResultCheck {
 public:
  explicit AttentionCheck(SketchedRound round) : round_(std::move(round)) {}

  FieldElement ComputeFingerprint(std::span<const int64_t> share) const final {
    const std::vector<FieldElement> projection = ListProjection();
    return FoldRows(round_.keys.row_factor, round_.query_count, [&](size_t query) {
      return ComputeDotProduct(projection,
                               share.subspan(query * projection.size(), projection.size()));
    });
  }

  std::vector<FingerprintEquation> ComputeEquations() const final {
    const std::vector<FieldElement> sums = ComputeExpectedSums();
    FingerprintEquation equation;
    std::ranges::copy(round_.keys.segment_factors, equation.coefficients.begin());
    equation.value =
        FoldRows(round_.keys.row_factor, sums.size(), [&](size_t query) { return sums[query]; });
    return {equation};
  }

 protected:
  // Returns the projection of one query's part of a share.
  virtual std::vector<FieldElement> ListProjection() const = 0;
  // Returns one sum for each query.
  virtual std::vector<FieldElement> ComputeExpectedSums() const = 0;

  const SketchedRound& GetRound() const { return round_; }

  bool DoSumsMatch(const WideFieldVector& factors, std::span<const int32_t> result) const {
    CODEDLM_CHECK(result.size() == round_.query_count * factors.GetSize());
    bool is_correct = true;
    for (const FieldElement expected_sum : ComputeExpectedSums()) {
      is_correct &= factors.ComputeDotProduct(result.first(factors.GetSize())) == expected_sum;
      result = result.subspan(factors.GetSize());
    }
    return is_correct;
  }

  // Calls `visit(query)` for each query that uses `kv_head`.
  template <typename Visitor>
  void ForEachQuery(size_t kv_head, Visitor visit) const {
    const model::ModelConfig& config = round_.keys.layout.config;
    const size_t group_size = config.GetHeadsPerKvHead();
    for (size_t first = kv_head * group_size; first < round_.query_count;
         first += config.head_count) {
      for (size_t query = first; query < first + group_size; ++query) visit(query);
    }
  }

 private:
  SketchedRound round_;
};

class ScoreCheck final : public AttentionCheck {
 public:
  using AttentionCheck::AttentionCheck;

  bool IsResultCorrect(std::span<const int32_t> result) const override {
    std::vector<FieldElement> factors;
    for (const SketchedBlock& block : GetRound().blocks) {
      const auto& block_factors = GetRound().keys.position_factors.at(block.block_index);
      factors.insert(factors.end(), block_factors.begin(), block_factors.end());
    }
    return DoSumsMatch(WideFieldVector(factors), result);
  }

 private:
  std::vector<FieldElement> ListProjection() const override {
    std::vector<FieldElement> projection;
    for (const SketchedBlock& block : GetRound().blocks) {
      const auto block_projection = GetRound().keys.GetKeyProjection(block.block_index);
      projection.insert(projection.end(), block_projection.begin(), block_projection.end());
    }
    return projection;
  }

  std::vector<FieldElement> ComputeExpectedSums() const override {
    const SketchedRound& round = GetRound();
    const model::ModelConfig& config = round.keys.layout.config;
    const size_t head_size = config.head_size;
    std::vector<FieldElement> combined_keys(config.GetKeySize());
    for (const SketchedBlock& block : round.blocks) {
      AddElements(round.GetSketch(block, 0, combined_keys.size()), combined_keys);
    }
    const std::span<const int8_t> queries = ViewElements<int8_t>(round.input);
    std::vector<FieldElement> sums(round.query_count);
    NarrowFieldVector key;
    for (size_t kv_head = 0; kv_head < config.kv_head_count; ++kv_head) {
      key.Assign(std::span(combined_keys).subspan(kv_head * head_size, head_size));
      ForEachQuery(kv_head, [&](size_t query) {
        sums[query] = key.ComputeDotProduct(queries.subspan(query * head_size, head_size));
      });
    }
    return sums;
  }
};

class ValueCheck final : public AttentionCheck {
 public:
  using AttentionCheck::AttentionCheck;

  bool IsResultCorrect(std::span<const int32_t> result) const override {
    return DoSumsMatch(GetRound().keys.wide_channel_factors, result);
  }

 private:
  std::vector<FieldElement> ListProjection() const override {
    return GetRound().keys.value_projection;
  }

  std::vector<FieldElement> ComputeExpectedSums() const override {
    const SketchedRound& round = GetRound();
    const size_t value_offset = SketchLayout(round.keys.layout).value_offset;
    const CacheSegmentLayout& layout = round.keys.layout;
    const auto weights = layout.DecodeWeights(
        round.input, round.query_count / layout.config.head_count, round.blocks.size());
    // If the input is damaged, no result matches these sums.
    std::vector<FieldElement> sums(round.query_count, round.keys.row_factor);
    if (!weights) return sums;
    std::vector<FieldElement> projected_values(round.blocks.size() * model::kBlockPositions);
    WideFieldVector values;
    for (size_t kv_head = 0; kv_head < round.keys.layout.config.kv_head_count; ++kv_head) {
      auto output = projected_values.begin();
      for (const SketchedBlock& block : round.blocks) {
        const size_t offset = value_offset + kv_head * model::kBlockPositions;
        output =
            std::ranges::copy(round.GetSketch(block, offset, model::kBlockPositions), output).out;
      }
      values.Assign(projected_values);
      ForEachQuery(kv_head, [&](size_t query) {
        sums[query] =
            values.ComputeDotProduct(weights->subspan(query * values.GetSize(), values.GetSize()));
      });
    }
    return sums;
  }
};

class FetchCheck final : public ResultCheck {
 public:
  explicit FetchCheck(SketchedRound round)
      : round_(std::move(round)), layout_(round_.keys.layout) {}

  bool IsResultCorrect(std::span<const int32_t> result) const override {
    const size_t length = layout_.GetSegmentLength();
    CODEDLM_CHECK(result.size() == round_.blocks.size() * layout_.segment_count * length);
    bool is_correct = true;
    for (size_t block = 0; block < round_.blocks.size(); ++block) {
      for (const FieldElement expected_sum : GetSegmentSums(block)) {
        is_correct &= round_.keys.wide_fetch_projection.ComputeDotProduct(result.first(length)) ==
                      expected_sum;
        result = result.subspan(length);
      }
    }
    return is_correct;
  }

  FieldElement ComputeFingerprint(std::span<const int64_t> share) const override {
    const size_t length = layout_.GetSegmentLength();
    return FoldRows(round_.keys.row_factor, round_.blocks.size(), [&](size_t block) {
      return ComputeDotProduct(round_.keys.fetch_projection, share.subspan(block * length, length));
    });
  }

  std::vector<FingerprintEquation> ComputeEquations() const override {
    std::vector<FingerprintEquation> equations(layout_.segment_count);
    for (size_t segment = 0; segment < equations.size(); ++segment) {
      equations[segment].coefficients[segment] = FieldElement::FromUnsigned(1);
      equations[segment].value =
          FoldRows(round_.keys.row_factor, round_.blocks.size(),
                   [&](size_t block) { return GetSegmentSums(block)[segment]; });
    }
    return equations;
  }

 private:
  std::span<const FieldElement> GetSegmentSums(size_t block) const {
    return round_.GetSketch(round_.blocks[block], SketchLayout(layout_).fetch_offset,
                            layout_.segment_count);
  }

  SketchedRound round_;
  const CacheSegmentLayout& layout_;
};

// Writes the key and value elements of one layer's sketch.
void SketchTiles(const CacheKeys::State& keys, ByteView layer_values, uint32_t block_index,
                 std::span<FieldElement> sketch) {
  const model::ModelConfig& config = keys.layout.config;
  const size_t head_size = config.head_size;
  const model::KvLayout kv_layout = keys.layout.GetBlockLayout(block_index);
  const int8_t* tiles = ViewElements<int8_t>(layer_values).data();
  const auto factors =
      std::span(keys.position_factors.at(block_index)).first(model::kBlockPositions);
  FieldElement* projected_value = &sketch[SketchLayout(keys.layout).value_offset];
  Buffer<int8_t> tile(kernels::GetTileSize(head_size));
  RowCombiner combiner(head_size);
  for (size_t kv_head = 0; kv_head < config.kv_head_count; ++kv_head) {
    kv_layout.UnpackKeys(tiles, kv_head, tile);
    combiner.AddRows(factors, tile);
    combiner.TakeSums(sketch.subspan(kv_head * head_size, head_size));
    kv_layout.UnpackValues(tiles, kv_head, tile);
    for (size_t begin = 0; begin < tile.size(); begin += head_size) {
      *projected_value++ = keys.narrow_channel_factors.ComputeDotProduct({&tile[begin], head_size});
    }
  }
}

size_t ComputeSketchSize(const CacheSegmentLayout& layout) {
  return layout.config.layer_count * SketchLayout(layout).layer_length * sizeof(FieldElement);
}

}  // namespace

CacheKeys::CacheKeys(const Code& code, const model::ModelConfig& config,
                     const StationSecret& secret)
    : state_(std::make_shared<const State>(code, config, secret)) {}

size_t CacheKeys::GetSketchSize(const Code& code, const model::ModelConfig& config) {
  return ComputeSketchSize(CacheSegmentLayout(code, config));
}

Bytes CacheKeys::ComputeBlockSketch(std::span<const ByteView> layer_values,
                                    uint32_t block_index) const {
  CODEDLM_CHECK(layer_values.size() == state_->layout.config.layer_count);
  Bytes sketch(ComputeSketchSize(state_->layout));
  const size_t size = sketch.size() / layer_values.size();
  for (size_t layer = 0; layer < layer_values.size(); ++layer) {
    ComputeLayerSketch(layer_values[layer], block_index,
                       std::span(sketch).subspan(layer * size, size));
  }
  return sketch;
}

void CacheKeys::ComputeLayerSketch(ByteView layer_values, uint32_t block_index,
                                   std::span<uint8_t> layer_sketch) const {
  const CacheSegmentLayout& layout = state_->layout;
  const SketchLayout sketch_layout(layout);
  CODEDLM_CHECK(layer_sketch.size() == sketch_layout.layer_length * sizeof(FieldElement));
  const size_t length = layout.GetSegmentLength();
  const std::span<const int8_t> segments = layout.SplitLayer(block_index, layer_values);
  std::vector<FieldElement> elements(sketch_layout.layer_length);
  for (size_t segment = 0; segment < layout.segment_count; ++segment) {
    elements[sketch_layout.fetch_offset + segment] =
        state_->narrow_fetch_projection.ComputeDotProduct(
            segments.subspan(segment * length, length));
  }
  SketchTiles(*state_, layer_values, block_index, elements);
  std::ranges::copy(ViewBytes(elements), layer_sketch.begin());
}

std::vector<ByteView> CacheKeys::ListMemory() const { return state_->ListMemory(); }

uint64_t CacheKeys::ComputeMemoryChecksum() const {
  uint64_t checksum = 0;
  for (const ByteView range : ListMemory()) checksum = kernels::ComputeChecksum(range, checksum);
  return checksum;
}

std::unique_ptr<ResultCheck> CacheKeys::MakeCheck(CacheOperation operation, uint32_t layer,
                                                  uint32_t row_count,
                                                  std::vector<SketchedBlock> blocks,
                                                  ByteView input) const {
  const CacheSegmentLayout& layout = state_->layout;
  CODEDLM_CHECK(layer < layout.config.layer_count);
  for (const SketchedBlock& block : blocks) {
    CODEDLM_CHECK(block.sketch.size() == ComputeSketchSize(layout));
  }
  SketchedRound round{*state_, layer, size_t{row_count} * layout.config.head_count,
                      std::move(blocks), input};
  switch (operation) {
    case CacheOperation::kScores:
      CODEDLM_CHECK(input.size() == round.query_count * layout.config.head_size);
      return std::make_unique<ScoreCheck>(std::move(round));
    case CacheOperation::kValues:
      return std::make_unique<ValueCheck>(std::move(round));
    case CacheOperation::kFetch:
      break;
  }
  return std::make_unique<FetchCheck>(std::move(round));
}

}  // namespace codedlm::coding
