#include "model/presets.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "base/random.h"
#include "kernels/fixed_point.h"
#include "kernels/packed_matrix.h"
#include "model/default_precision.h"
#include "model/model_directory_lock.h"
#include "model/model_sections.h"
#include "model/weight_distribution.h"

// Floating point appears here only in products, quotients and square roots, which IEEE 754 defines
// exactly, so every machine generates the same bytes.

namespace codedlm::model {
namespace {

// Root mean square of each output for an input of root mean square 1. Attention is sharp and each
// branch is comparable to the embedding; otherwise deep layers average the tokens into one state.
constexpr double kScoreGain = 5.0;  // Base-2 attention logits.
constexpr double kAttentionOutputGain = 0.5;
constexpr double kGateGain = 2.0;
constexpr double kDownGain = 0.75;
constexpr double kLogitGain = 3.0;

// Bounds memory: the matrices of two layers of the 13b preset take 315 MB.
constexpr uint32_t kMaxConcurrentMatrices = 8;

enum class Stream : uint8_t { kParameters, kEmbeddings, kFirstMatrix };

uint64_t DeriveSeed(uint64_t seed, Stream stream, uint32_t offset = 0) {
  return SplitMix64::ComputeOutput(seed, static_cast<uint64_t>(stream) + offset);
}

WeightDistribution GetMatrixDistribution(const ModelConfig& config, uint32_t matrix_index) {
  if (config.weight_bits == 4) return WeightDistribution::MakeTriangularSum();
  // An 8-bit import maps the largest magnitude of a row to 127.
  if (config.weight_bits == 8) return WeightDistribution::MakeNormal(127 / kPeakToDeviationRatio);
  return WeightDistribution::MakeNormal(GetWeightDeviation(config.GetWeightBits(matrix_index)));
}

struct TargetRun {
  size_t length;
  double target;
};

// Returns `length` values within 25% of `target` for each run.
ScaledVector DrawScaledVector(const std::vector<TargetRun>& runs, SplitMix64& random) {
  double largest_target = 0;
  for (const TargetRun& run : runs) largest_target = std::max(largest_target, run.target);
  ScaledVector vector = {.exponent = std::ilogb(largest_target) - 13};
  for (const TargetRun& run : runs) {
    const auto center = static_cast<uint64_t>(std::ldexp(run.target, -vector.exponent));
    for (size_t i = 0; i < run.length; ++i) {
      vector.mantissas.push_back(
          static_cast<int16_t>(center - center / 4 + random.DrawBelow(center / 2 + 1)));
    }
  }
  return vector;
}

double GetQueryGain(const ModelConfig& config) {
  const double rotation_gain = 1 << kernels::GetRotationPassCount(config.head_size);
  return kScoreGain / (rotation_gain * std::sqrt(config.head_size));
}

std::vector<TargetRun> GetRowScaleTargets(const ModelConfig& config, uint32_t matrix_index) {
  const MatrixShape shape = config.GetMatrixShape(matrix_index);
  const uint32_t block_size = config.GetInputBlock(matrix_index, 0).column_count;
  const double rotated_norm =
      std::sqrt(shape.column_count << kernels::GetRotationPassCount(block_size));
  const double unit =
      1 / (GetMatrixDistribution(config, matrix_index).GetDeviation() * rotated_norm);
  switch (config.GetMatrixKind(matrix_index)) {
    case MatrixKind::kQueryKeyValue:
      return {{config.GetQuerySize(), unit * (config.has_qk_norm ? 1 : GetQueryGain(config))},
              {size_t{2} * config.GetKeySize(), unit}};
    case MatrixKind::kAttentionOutput:
      return {{shape.row_count, unit * kAttentionOutputGain}};
    case MatrixKind::kGateUp:
      return {{config.feed_forward_size, unit * kGateGain}, {config.feed_forward_size, unit}};
    case MatrixKind::kDown:
      return {{shape.row_count, unit * kDownGain}};
    case MatrixKind::kLanguageModelHead:
      break;
  }
  return {{shape.row_count, unit * kLogitGain}};
}

// From 1 radian per position down by a factor of 2^16, interpolating linearly between powers of 2.
std::vector<uint64_t> MakeRopeFrequencies(uint32_t head_size) {
  constexpr uint64_t kOneRadian = 0x28be60db9391054a;
  const uint32_t pair_count = head_size / 2;
  std::vector<uint64_t> frequencies(pair_count);
  for (uint32_t pair = 0; pair < pair_count; ++pair) {
    const uint64_t octave_start = kOneRadian >> (16 * pair / pair_count);
    frequencies[pair] = octave_start - octave_start / head_size * (16 * pair % pair_count);
  }
  return frequencies;
}

LayerParameters DrawLayerParameters(const ModelConfig& config, SplitMix64& random) {
  LayerParameters layer;
  layer.attention_norm = DrawScaledVector({{config.hidden_size, 1}}, random);
  layer.feed_forward_norm = DrawScaledVector({{config.hidden_size, 1}}, random);
  if (config.has_qk_norm) {
    layer.query_norm = DrawScaledVector({{config.head_size, GetQueryGain(config)}}, random);
    layer.key_norm = DrawScaledVector({{config.head_size, 1}}, random);
  }
  if (config.has_output_norms) {
    layer.attention_output_norm =
        DrawScaledVector({{config.hidden_size, kAttentionOutputGain}}, random);
    layer.feed_forward_output_norm = DrawScaledVector({{config.hidden_size, kDownGain}}, random);
  }
  if (config.has_qkv_bias) {
    for (uint32_t row = 0; row < config.GetMatrixShape(0).row_count; ++row) {
      const int32_t limit = row < config.GetQuerySize() ? 1 << 8 : 1 << 14;
      layer.qkv_bias.push_back(static_cast<int32_t>(random.DrawBelow(2 * limit + 1)) - limit);
    }
  }
  return layer;
}

// Only layer 0 has one, in a fast and a slow RoPE pair of every second KV head.
std::vector<int32_t> DrawSeparateKeyBias(const ModelConfig& config, uint32_t layer,
                                         SplitMix64& random) {
  constexpr int32_t kLimit = 1 << 18;
  std::vector<int32_t> bias(config.GetKeySize());
  for (size_t first = 0; layer == 0 && first < bias.size(); first += size_t{2} * config.head_size) {
    for (const size_t channel : {1U, config.head_size - 1}) {
      bias[first + channel] = static_cast<int32_t>(random.DrawBelow(2 * kLimit + 1)) - kLimit;
    }
  }
  return bias;
}

ModelParameters DrawParameters(const ModelConfig& config, uint64_t seed) {
  SplitMix64 random(seed);
  ModelParameters parameters;
  parameters.embedding_scales = DrawScaledVector(
      {{config.vocabulary_size, 1 / WeightDistribution::MakeUniform().GetDeviation()}}, random);
  for (uint32_t table = 0; table < config.rope_table_count; ++table) {
    for (const uint64_t frequency : MakeRopeFrequencies(config.head_size)) {
      parameters.rope_frequencies.push_back(table < 2 ? frequency >> (3 * table) : 0);
    }
  }
  for (uint32_t layer = 0; layer < config.layer_count; ++layer) {
    parameters.layers.push_back(DrawLayerParameters(config, random));
    if (config.has_qkv_bias && config.arithmetic_version >= 2) {
      parameters.layers.back().separate_key_bias = DrawSeparateKeyBias(config, layer, random);
    }
    if (const uint32_t count = config.GetQueryScaleCount(layer); count > 0) {
      parameters.layers.back().query_scales = DrawScaledVector({{count, 1}}, random);
    }
  }
  parameters.final_norm = DrawScaledVector({{config.hidden_size, 1}}, random);
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    parameters.row_scales.push_back(DrawScaledVector(GetRowScaleTargets(config, index), random));
  }
  return parameters;
}

// Fills whole rows from `first_row`; each row has its own random stream.
void FillRandomRows(uint64_t seed, const WeightDistribution& distribution, size_t first_row,
                    size_t column_count, std::span<int8_t> values) {
  for (size_t row = 0; row < values.size() / column_count; ++row) {
    distribution.DrawWeights(SplitMix64::ComputeOutput(seed, first_row + row),
                             values.subspan(row * column_count, column_count));
  }
}

Status WriteEmbeddings(const ModelConfig& config, uint64_t seed, ModelFileWriter& writer) {
  Buffer<int8_t> embeddings(size_t{config.vocabulary_size} * config.hidden_size);
  FillRandomRows(seed, WeightDistribution::MakeUniform(), 0, config.hidden_size, embeddings);
  return writer.AddSection(kEmbeddingSection, ViewBytes(embeddings));
}

Bytes GenerateMatrix(MatrixShape shape, int min_value_bits, const WeightDistribution& distribution,
                     uint64_t seed) {
  return kernels::PackMatrix<int8_t>(
      shape.row_count, shape.column_count,
      [&](size_t first_row, size_t /*row_count*/, std::span<int8_t> values) {
        FillRandomRows(seed, distribution, first_row, shape.column_count, values);
      },
      {.min_value_bits = min_value_bits});
}

Status WriteMatrices(const ModelConfig& config, uint64_t seed, ThreadPool& pool,
                     ModelFileWriter& writer) {
  for (uint32_t first = 0; first < config.GetMatrixCount(); first += kMaxConcurrentMatrices) {
    const uint32_t count = std::min(kMaxConcurrentMatrices, config.GetMatrixCount() - first);
    std::vector<Bytes> matrices(count);
    std::vector<Digest> digests(count);
    pool.ParallelFor(count, [&](size_t offset, size_t /*thread_index*/) {
      const uint32_t index = first + static_cast<uint32_t>(offset);
      matrices[offset] = GenerateMatrix(config.GetMatrixShape(index), config.GetMinValueBits(),
                                        GetMatrixDistribution(config, index),
                                        DeriveSeed(seed, Stream::kFirstMatrix, index));
      digests[offset] = ComputeDigest(matrices[offset]);
    });
    for (uint32_t offset = 0; offset < count; ++offset) {
      CODEDLM_RETURN_IF_ERROR(writer.AddSection(GetMatrixSectionName(first + offset),
                                                matrices[offset], digests[offset]));
    }
    // Otherwise each thread's allocator arena keeps the matrices that it has freed.
    matrices.clear();
    malloc_trim(0);
  }
  return {};
}

ModelConfig MakePresetConfig(uint32_t layer_count, uint32_t hidden_size, uint32_t head_count,
                             uint32_t kv_head_count, uint32_t feed_forward_size,
                             uint32_t vocabulary_size,
                             uint32_t block_size = kDefaultFeedForwardBlockSize) {
  return {.layer_count = layer_count,
          .hidden_size = hidden_size,
          .head_count = head_count,
          .kv_head_count = kv_head_count,
          .head_size = hidden_size / head_count,
          .feed_forward_size = feed_forward_size,
          .vocabulary_size = vocabulary_size,
          .context_length = 8192,
          .norm_epsilon = 10995116,  // 1e-5
          .feed_forward_block_size = block_size};
}

Result<ModelConfig> GetPresetShape(std::string_view name) {
  if (name == "tiny") return MakePresetConfig(4, 128, 4, 2, 384, 512, 128);
  if (name == "small") return MakePresetConfig(40, 512, 8, 2, 1536, 4096, 256);
  if (name == "13b") return MakePresetConfig(40, 5120, 40, 8, 16384, 32000);
  if (name == "14b") {  // Qwen2.5-14B.
    ModelConfig config = MakePresetConfig(48, 5120, 40, 8, 13824, 152064);
    config.has_qkv_bias = true;
    return config;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "unknown preset '{}'; the presets are tiny, small, 13b and 14b", name);
}

}  // namespace

Result<ModelConfig> GetPresetConfig(std::string_view name, uint32_t weight_bits,
                                    uint32_t arithmetic_version) {
  CODEDLM_ASSIGN_OR_RETURN(ModelConfig config, GetPresetShape(name));
  SetArithmeticVersion(arithmetic_version, config, config.feed_forward_block_size);
  SetDefaultPrecision(weight_bits, config);
  SetPresetLayerDescriptions(config);
  return config;
}

void SetPresetLayerDescriptions(ModelConfig& config) {
  if (config.arithmetic_version != 3) return;
  constexpr std::array<LayerDescription, 4> kPattern = {
      {{.attention_window = 100},
       {.rope_table = 1, .query_scale_period = 50},
       {.rope_table = 2, .attention_window = 300},
       {.attention_window = 20}}};
  config.rope_table_count = 3;
  config.has_gelu = config.has_output_norms = true;
  config.has_qkv_bias = false;
  config.layer_descriptions.clear();
  for (uint32_t layer = 0; layer < config.layer_count; ++layer) {
    config.layer_descriptions.push_back(kPattern[layer % kPattern.size()]);
  }
}

Status GenerateModel(std::string_view name, const ModelConfig& config, uint64_t seed,
                     const std::filesystem::path& directory, ThreadPool& pool) {
  CODEDLM_ASSIGN_OR_RETURN(const File lock, LockModelDirectory(directory));
  CODEDLM_ASSIGN_OR_RETURN(const auto writer, ModelFileWriter::Create(directory, name, config));
  CODEDLM_RETURN_IF_ERROR(writer->AddSection(kTextBundleSection, {}));
  CODEDLM_RETURN_IF_ERROR(WriteModelParameters(
      config, DrawParameters(config, DeriveSeed(seed, Stream::kParameters)), *writer));
  CODEDLM_RETURN_IF_ERROR(WriteEmbeddings(config, DeriveSeed(seed, Stream::kEmbeddings), *writer));
  CODEDLM_RETURN_IF_ERROR(WriteMatrices(config, seed, pool, *writer));
  return writer->Commit();
}

}  // namespace codedlm::model
