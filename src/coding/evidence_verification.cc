#include <algorithm>

#include "coding/cache_recomputation.h"
#include "coding/evidence.h"
#include "coding/packed_integers.h"
#include "coding/weight_row_order.h"
#include "coding/weight_shard.h"
#include "coding/weight_shard_encoder.h"
#include "kernels/matrix_multiply.h"
#include "model/kv_block.h"

namespace codedlm::coding {
namespace {

template <typename... Args>
Status MakeInvalidError(fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(StatusCode::kInvalidArgument, format, std::forward<Args>(args)...);
}

// A round as the model defines it.
struct RecomputedRound {
  RoundShape shape;
  Buffer<int32_t> result;  // From the plain weights or cache, without the code.
  Bytes accused_share;     // As an honest device computes it.
  bool has_miscomputed_blocks = false;
};

Status CheckInputSize(const Evidence& evidence, size_t expected_size) {
  if (evidence.input.size() == expected_size) return {};
  return MakeInvalidError("the input has {} bytes; expected {}", evidence.input.size(),
                          expected_size);
}

Result<kernels::RowRange> FindShardRows(const WeightRoundDescription& round,
                                        size_t segment_length) {
  const size_t middle = std::min(
      segment_length, (segment_length / kernels::kPanelRows + 1) / 2 * kernels::kPanelRows);
  kernels::RowRange rows{round.first_row, round.row_count};
  if (round.part == ShardPart::kWhole) rows = {0, segment_length};
  if (round.part == ShardPart::kFirstHalf) rows = {0, middle};
  if (round.part == ShardPart::kSecondHalf) rows = {middle, segment_length - middle};
  if (rows.row_count == 0 || rows.first_row % kernels::kPanelRows != 0 ||
      rows.first_row + rows.row_count > segment_length) {
    return MakeInvalidError("{} rows from row {} are not a part of shards of {} rows",
                            rows.row_count, rows.first_row, segment_length);
  }
  return rows;
}

Result<RecomputedRound> RecomputeRound(const Code& code, const model::Model& model,
                                       const Evidence& evidence,
                                       const WeightRoundDescription& round) {
  const model::ModelConfig& config = model.GetConfig();
  if (round.matrix_index >= config.GetMatrixCount()) {
    return MakeInvalidError("matrix_index is {}, but the model has {} matrices", round.matrix_index,
                            config.GetMatrixCount());
  }
  CODEDLM_RETURN_IF_ERROR(
      CheckInputSize(evidence, config.GetMatrixShape(round.matrix_index).column_count));
  CODEDLM_ASSIGN_OR_RETURN(const kernels::PackedMatrixView matrix,
                           model.MapMatrix(round.matrix_index));
  const std::span<const int8_t> input = ViewElements<int8_t>(evidence.input);
  const size_t segment_length = code.GetSegmentLength(matrix.GetRowCount());
  CODEDLM_ASSIGN_OR_RETURN(const kernels::RowRange rows, FindShardRows(round, segment_length));
  Buffer<int32_t> product(matrix.GetRowCount());
  kernels::MultiplyMatrix(matrix, input, product, product.size());
  RecomputedRound recomputed{GetWeightRoundShape(code, config, round.matrix_index, 1)};
  recomputed.shape.segment_length = rows.row_count;
  recomputed.result.assign(code.GetDataShardCount() * rows.row_count, 0);
  const WeightRowOrder order(code, config, round.matrix_index);
  for (size_t segment = 0; segment < code.GetDataShardCount(); ++segment) {
    order.VisitRuns(segment, rows, [&](size_t row, kernels::RowRange run) {
      std::copy_n(&product[run.first_row], run.row_count,
                  &recomputed.result[segment * rows.row_count + row - rows.first_row]);
    });
  }
  CODEDLM_ASSIGN_OR_RETURN(
      const Bytes shard, EncodeWeightShard(code, model, round.matrix_index, evidence.accused_slot));
  recomputed.accused_share = ComputeWeightShare(*WeightShardView::Parse(shard), input, rows);
  return recomputed;
}

Status ValidateCacheRound(const model::ModelConfig& config, const CacheRoundDescription& round) {
  if (round.layer >= config.layer_count) {
    return MakeInvalidError("layer is {}, but the model has {} layers", round.layer,
                            config.layer_count);
  }
  const size_t block_count = round.tokens.size() / model::kBlockPositions;
  if (round.tokens.size() > config.context_length ||
      round.tokens.size() % model::kBlockPositions != 0) {
    return MakeInvalidError("{} tokens are not whole blocks within the context length {}",
                            round.tokens.size(), config.context_length);
  }
  if (round.block_indexes.empty() || round.block_indexes.size() > block_count ||
      std::ranges::max(round.block_indexes) >= block_count) {
    return MakeInvalidError("the round's blocks are not among the {} that the tokens fill",
                            block_count);
  }
  if (const TokenId token = std::ranges::max(round.tokens); token >= config.vocabulary_size) {
    return MakeInvalidError("token {} is outside the vocabulary of {}", token,
                            config.vocabulary_size);
  }
  return {};
}

// Checks that the accused device was given the correct `block_shares`, if the evidence says.
Status CheckGivenShares(const Evidence& evidence, const CacheRoundDescription& round,
                        std::span<const Bytes> block_shares) {
  const auto given = round.given_checksums.find(evidence.accused_slot);
  if (given == round.given_checksums.end()) return {};
  if (given->second.size() != block_shares.size()) {
    return MakeInvalidError("the round has {} blocks, but {} checksums of their shares",
                            block_shares.size(), given->second.size());
  }
  for (size_t i = 0; i < block_shares.size(); ++i) {
    if (given->second[i] != CacheCodec::ComputeLayerChecksum(block_shares[i], round.layer)) {
      return MakeInvalidError("device {} was given a wrong share of block {}",
                              evidence.accused_slot, round.block_indexes[i]);
    }
  }
  return {};
}

// Checks that the accused device was given the shares of `round.block_layers`.
Status CheckBlockLayers(const CacheCodec& codec, const Evidence& evidence,
                        const CacheRoundDescription& round) {
  const auto given = round.given_checksums.find(evidence.accused_slot);
  const size_t count = round.block_indexes.size();
  if (round.block_layers.size() != count || given == round.given_checksums.end() ||
      given->second.size() != count) {
    return MakeInvalidError("not each of the {} blocks has a layer and a checksum", count);
  }
  for (size_t i = 0; i < count; ++i) {
    const uint32_t index = round.block_indexes[i];
    const Bytes& values = round.block_layers[i];
    if (values.size() != codec.GetLayout().GetBlockLayout(index).GetLayerValueSize() ||
        codec.ComputeLayerChecksums(index, round.layer, values)[evidence.accused_slot] !=
            given->second[i]) {
      return MakeInvalidError("device {} was given a wrong share of block {}",
                              evidence.accused_slot, index);
    }
  }
  return {};
}

Result<RecomputedRound> ComputeCacheRound(const CacheCodec& codec, const RecomputedCache& cache,
                                          const Evidence& evidence,
                                          const CacheRoundDescription& round) {
  std::vector<Bytes> block_shares;
  for (const uint32_t index : round.block_indexes) {
    block_shares.push_back(
        codec.EncodeBlockShare(cache.ListLayers(index), evidence.accused_slot, index));
  }
  RecomputedRound recomputed{
      .shape = codec.GetRoundShape(round.operation, round.layer, 1, block_shares.size()),
      .accused_share = codec.ComputeCacheShare(
          round.operation, round.layer, 1,
          std::vector<ByteView>(block_shares.begin(), block_shares.end()), evidence.input)};
  if (recomputed.accused_share.empty()) {
    return MakeInvalidError("the input has {} bytes, which are not one row of this round's input",
                            evidence.input.size());
  }
  CODEDLM_RETURN_IF_ERROR(CheckGivenShares(evidence, round, block_shares));
  recomputed.result = cache.ComputeResult(codec.GetLayout(), round.operation, round.layer,
                                          round.block_indexes, evidence.input);
  return recomputed;
}

Result<RecomputedRound> RecomputeRound(const Code& code, const model::Model& model,
                                       const Evidence& evidence,
                                       const CacheRoundDescription& round) {
  CODEDLM_RETURN_IF_ERROR(ValidateCacheRound(model.GetConfig(), round));
  const CacheCodec codec(code, model.GetConfig());
  CODEDLM_ASSIGN_OR_RETURN(RecomputedCache cache,
                           RecomputedCache::Compute(model, round.tokens, round.layer));
  bool has_miscomputed_blocks = false;
  if (!round.block_layers.empty())
    CODEDLM_RETURN_IF_ERROR(CheckBlockLayers(codec, evidence, round));
  for (size_t i = 0; i < round.block_layers.size(); ++i) {
    has_miscomputed_blocks |= !std::ranges::equal(
        round.block_layers[i], cache.ListLayers(round.block_indexes[i])[round.layer]);
  }
  if (has_miscomputed_blocks) {
    cache = RecomputedCache::CreateFromLayers(model.GetConfig(), round.layer, round.block_indexes,
                                              round.block_layers);
  }
  CODEDLM_ASSIGN_OR_RETURN(RecomputedRound recomputed,
                           ComputeCacheRound(codec, cache, evidence, round));
  recomputed.has_miscomputed_blocks = has_miscomputed_blocks;
  return recomputed;
}

Status ValidateSlots(const Code& code, const Evidence& evidence) {
  if (!evidence.shares.contains(evidence.accused_slot)) {
    return MakeInvalidError("the share of the accused slot {} is missing", evidence.accused_slot);
  }
  if (const uint32_t slot = evidence.shares.rbegin()->first; slot >= code.GetDeviceCount()) {
    return MakeInvalidError("slot {} does not exist among {} devices", slot, code.GetDeviceCount());
  }
  if (evidence.shares.size() <= code.GetDataShardCount()) {
    return MakeInvalidError("decoding needs {} shares besides the accused one, but there are {}",
                            code.GetDataShardCount(), evidence.shares.size() - 1);
  }
  return {};
}

// Returns the result to which all shares except the accused one decode.
Result<Buffer<int32_t>> DecodeWitnesses(const Code& code, const Evidence& evidence,
                                        const RoundShape& shape) {
  SharesByRole shares;
  RoleMask roles = 0;
  for (const auto& [slot, share] : evidence.shares) {
    CODEDLM_RETURN_IF_ERROR(ValidatePackedIntegers(share, shape.GetShareValueCount())
                                .GetStatus()
                                .AddContext(fmt::format("the share of slot {}", slot)));
    if (slot == evidence.accused_slot) continue;
    const uint32_t role = code.GetRole(slot, shape.rotation);
    shares[role] = {share};
    roles |= MakeSlotMask(role);
  }
  Buffer<int32_t> decoded(code.GetDataShardCount() * shape.GetShareValueCount());
  if (Decoder(code).DecodeResult(shape, shares, roles, decoded) != roles) {
    return MakeInvalidError("the shares besides the accused one contradict each other");
  }
  return decoded;
}

Result<EvidenceVerdict> CompareAccusedShare(const Evidence& evidence,
                                            const RecomputedRound& round) {
  const size_t count = round.shape.GetShareValueCount();
  const Buffer<int64_t> received =
      *UnpackIntegers(evidence.shares.at(evidence.accused_slot), count);
  const Buffer<int64_t> expected = *UnpackIntegers(round.accused_share, count);
  EvidenceVerdict verdict{.witness_count = static_cast<uint32_t>(evidence.shares.size() - 1),
                          .value_count = count,
                          .has_miscomputed_blocks = round.has_miscomputed_blocks};
  for (size_t i = 0; i < count; ++i) {
    if (received[i] == expected[i] || ++verdict.wrong_value_count > 1) continue;
    verdict.first_wrong_index = i;
    verdict.received_value = received[i];
    verdict.expected_value = expected[i];
  }
  if (verdict.wrong_value_count == 0) {
    return MakeInvalidError("the share of the accused slot {} is correct", evidence.accused_slot);
  }
  return verdict;
}

}  // namespace

Status ConfirmEvidence(const Evidence& evidence, const model::ModelConfig& config) {
  CODEDLM_ASSIGN_OR_RETURN(
      const Code code,
      Code::Create(evidence.device_count, evidence.data_shard_count, evidence.max_faulty_count));
  CODEDLM_RETURN_IF_ERROR(ValidateSlots(code, evidence));
  RecomputedRound round;
  if (const auto* cache = std::get_if<CacheRoundDescription>(&evidence.round)) {
    const CacheCodec codec(code, config);
    if (!cache->block_layers.empty())
      CODEDLM_RETURN_IF_ERROR(CheckBlockLayers(codec, evidence, *cache));
    round.shape =
        codec.GetRoundShape(cache->operation, cache->layer, 1, cache->block_indexes.size());
  } else {
    const auto& weights = std::get<WeightRoundDescription>(evidence.round);
    round.shape = GetWeightRoundShape(code, config, weights.matrix_index, 1);
    CODEDLM_ASSIGN_OR_RETURN(const kernels::RowRange rows,
                             FindShardRows(weights, round.shape.segment_length));
    round.shape.segment_length = rows.row_count;
  }
  CODEDLM_ASSIGN_OR_RETURN(round.result, DecodeWitnesses(code, evidence, round.shape));
  round.accused_share = Decoder(code).EncodeShare(
      round.shape, round.result, code.GetRole(evidence.accused_slot, round.shape.rotation));
  return CompareAccusedShare(evidence, round).GetStatus();
}

Result<EvidenceVerdict> VerifyEvidence(const Evidence& evidence, const model::Model& model) {
  if (evidence.model_digest != model.GetDigest()) {
    return MakeInvalidError("the evidence is for the model with digest {}, not {}",
                            FormatHex(evidence.model_digest), FormatHex(model.GetDigest()));
  }
  CODEDLM_ASSIGN_OR_RETURN(
      const Code code,
      Code::Create(evidence.device_count, evidence.data_shard_count, evidence.max_faulty_count));
  CODEDLM_RETURN_IF_ERROR(ValidateSlots(code, evidence));
  const auto recompute = [&](const auto& description) {
    return RecomputeRound(code, model, evidence, description);
  };
  CODEDLM_ASSIGN_OR_RETURN(const RecomputedRound round, std::visit(recompute, evidence.round));
  CODEDLM_ASSIGN_OR_RETURN(const Buffer<int32_t> decoded,
                           DecodeWitnesses(code, evidence, round.shape));
  if (decoded != round.result) {
    return MakeInvalidError("the decoded result differs from the one recomputed from the model");
  }
  return CompareAccusedShare(evidence, round);
}

}  // namespace codedlm::coding
