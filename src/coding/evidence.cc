#include "coding/evidence.h"

#include <algorithm>
#include <array>

#include "coding/checksummed_file.h"
#include "coding/evidence.pb.h"
#include "coding/packed_integers.h"
#include "model/kv_block.h"

namespace codedlm::coding {
namespace {

constexpr ChecksummedFileFormat kEvidenceFileFormat = {"CDLMEVID", "an evidence file", 2, 1};

proto::EvidenceContent ConvertToMessage(const Evidence& evidence) {
  proto::EvidenceContent message;
  message.set_code_version(kCodeVersion);
  message.set_model_digest(std::string(ViewText(evidence.model_digest)));
  message.set_device_count(evidence.device_count);
  message.set_data_shard_count(evidence.data_shard_count);
  message.set_max_faulty_count(evidence.max_faulty_count);
  message.set_accused_slot(evidence.accused_slot);
  message.set_accused_generation(evidence.accused_generation);
  if (const auto* round = std::get_if<CacheRoundDescription>(&evidence.round)) {
    auto& cache_round = *message.mutable_cache_round();
    cache_round.set_operation(static_cast<uint32_t>(round->operation));
    cache_round.set_layer(round->layer);
    cache_round.mutable_block_indexes()->Add(round->block_indexes.begin(),
                                             round->block_indexes.end());
    cache_round.mutable_tokens()->Add(round->tokens.begin(), round->tokens.end());
    for (const auto& [slot, checksums] : round->given_checksums) {
      cache_round.mutable_given_checksums()->Add(checksums.begin(), checksums.end());
    }
    for (const Bytes& values : round->block_layers)
      cache_round.add_block_layers(std::string(ViewText(values)));
  } else {
    const auto& weight_round = std::get<WeightRoundDescription>(evidence.round);
    message.set_matrix_index(weight_round.matrix_index);
    message.set_shard_part(static_cast<uint32_t>(weight_round.part));
    message.set_first_row(weight_round.first_row);
    message.set_row_count(weight_round.row_count);
  }
  message.set_input(std::string(ViewText(evidence.input)));
  for (const auto& [slot, packed_values] : evidence.shares) {
    auto& share = *message.add_shares();
    share.set_slot(slot);
    share.set_packed_values(std::string(ViewText(packed_values)));
  }
  return message;
}

Result<RoundDescription> ReadRoundDescription(const proto::EvidenceContent& message) {
  if (message.has_matrix_index() &&
      message.shard_part() <= static_cast<uint32_t>(ShardPart::kTile)) {
    return RoundDescription(WeightRoundDescription{message.matrix_index(),
                                                   static_cast<ShardPart>(message.shard_part()),
                                                   message.first_row(), message.row_count()});
  }
  const auto& round = message.cache_round();
  if (!message.has_cache_round() ||
      round.operation() > static_cast<uint32_t>(CacheOperation::kFetch)) {
    return MakeError(StatusCode::kCorruption, "the kind of round is unknown");
  }
  CacheRoundDescription description{static_cast<CacheOperation>(round.operation()),
                                    round.layer(),
                                    {round.block_indexes().begin(), round.block_indexes().end()},
                                    {round.tokens().begin(), round.tokens().end()}};
  for (const uint64_t checksum : round.given_checksums()) {
    description.given_checksums[message.accused_slot()].push_back(checksum);
  }
  for (const std::string& values : round.block_layers())
    description.block_layers.push_back(CopyBytes(ViewBytes(values)));
  return RoundDescription(std::move(description));
}

Result<Evidence> ParseEvidence(ByteView content) {
  proto::EvidenceContent message;
  const bool is_parsed = message.ParseFromArray(content.data(), static_cast<int>(content.size()));
  const std::optional<Digest> model_digest = ReadDigest(message.model_digest());
  if (!is_parsed || !model_digest) {
    return MakeError(StatusCode::kCorruption, "the content is malformed");
  }
  if (message.code_version() != kCodeVersion) {
    return MakeError(StatusCode::kCorruption, "the code version is {}; this program implements {}",
                     message.code_version(), kCodeVersion);
  }
  Evidence evidence{.model_digest = *model_digest,
                    .device_count = message.device_count(),
                    .data_shard_count = message.data_shard_count(),
                    .max_faulty_count = message.max_faulty_count(),
                    .accused_slot = message.accused_slot(),
                    .accused_generation = message.accused_generation(),
                    .input = CopyBytes(ViewBytes(message.input()))};
  CODEDLM_ASSIGN_OR_RETURN(evidence.round, ReadRoundDescription(message));
  for (const auto& share : message.shares()) {
    if (!evidence.shares.emplace(share.slot(), CopyBytes(ViewBytes(share.packed_values())))
             .second) {
      return MakeError(StatusCode::kCorruption, "slot {} has two shares", share.slot());
    }
  }
  return evidence;
}

}  // namespace

Evidence MakeEvidence(const Code& code, const Digest& model_digest, RoundDescription round,
                      uint32_t row_count, ByteView input, const WrongTile& tile,
                      uint32_t generation) {
  auto* cache_round = std::get_if<CacheRoundDescription>(&round);
  const bool is_fetch = cache_round != nullptr && cache_round->operation == CacheOperation::kFetch;
  if (is_fetch) row_count = cache_round->block_indexes.size();
  const size_t row_length = tile.value_count / row_count;
  const size_t row = tile.first_wrong_index / row_length;
  if (is_fetch) cache_round->block_indexes = {cache_round->block_indexes.at(row)};
  if (cache_round != nullptr) {
    const size_t token_count =
        (std::ranges::max(cache_round->block_indexes) + 1) * model::kBlockPositions;
    CODEDLM_CHECK(token_count <= cache_round->tokens.size());
    cache_round->tokens.resize(token_count);
    std::erase_if(cache_round->given_checksums,
                  [&](const auto& entry) { return entry.first != tile.slot; });
    for (auto& [slot, checksums] : cache_round->given_checksums) {
      if (is_fetch) checksums = {checksums.at(row)};
    }
  } else {
    round = WeightRoundDescription{std::get<WeightRoundDescription>(round).matrix_index,
                                   ShardPart::kTile, static_cast<uint32_t>(tile.rows.first_row),
                                   static_cast<uint32_t>(tile.rows.row_count)};
  }

  const size_t input_row_size = input.size() / row_count;
  Evidence evidence{.model_digest = model_digest,
                    .device_count = code.GetDeviceCount(),
                    .data_shard_count = code.GetDataShardCount(),
                    .max_faulty_count = code.GetMaxFaultyCount(),
                    .accused_slot = tile.slot,
                    .accused_generation = generation,
                    .round = std::move(round),
                    .input = CopyBytes(input.subspan(row * input_row_size, input_row_size))};
  for (const auto& [slot, share] : tile.shares) {
    const Buffer<int64_t> values = *UnpackIntegers(share, tile.value_count);
    evidence.shares[slot] = PackIntegers(std::span(values).subspan(row * row_length, row_length));
  }
  return evidence;
}

std::string SummarizeEvidence(const Evidence& evidence) {
  std::string round_name;
  if (const auto* round = std::get_if<CacheRoundDescription>(&evidence.round)) {
    constexpr std::array kOperationNames = {"attention scores", "attention values", "cache fetch"};
    round_name =
        fmt::format("the {} of layer {}", kOperationNames.at(static_cast<size_t>(round->operation)),
                    round->layer);
  } else {
    round_name = fmt::format("weight matrix {}",
                             std::get<WeightRoundDescription>(evidence.round).matrix_index);
  }
  return fmt::format("device {} (generation {}) sent a wrong share for {}", evidence.accused_slot,
                     evidence.accused_generation, round_name);
}

Status WriteEvidenceFile(const std::filesystem::path& path, const Evidence& evidence) {
  const std::string content = ConvertToMessage(evidence).SerializeAsString();
  if (content.size() > kMaxEvidenceFileBytes) {
    return MakeError(StatusCode::kResourceExhausted, "evidence has {} bytes; the limit is {}",
                     content.size(), kMaxEvidenceFileBytes);
  }
  return WriteChecksummedFile(path, kEvidenceFileFormat, ViewBytes(content));
}

Result<Evidence> ReadEvidenceFile(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes content,
                           ReadChecksummedFile(path, kEvidenceFileFormat, kMaxEvidenceFileBytes));
  Result<Evidence> evidence = ParseEvidence(content);
  if (!evidence.IsOk()) return evidence.GetStatus().AddContext(path.string());
  return evidence;
}

}  // namespace codedlm::coding
