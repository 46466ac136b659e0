#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/status.h"
#include "base/token_id.h"
#include "coding/cache_share.h"
#include "coding/share_collector.h"
#include "model/model.h"

// The proof that a device sent a wrong share. docs/guide/evidence.md specifies the file.

namespace codedlm::coding {

inline constexpr size_t kMaxEvidenceFileBytes = size_t{64} << 20;

// The rows of every shard that the shares cover. Only files of format version 1 name halves.
enum class ShardPart : uint8_t { kWhole, kFirstHalf, kSecondHalf, kTile };

struct WeightRoundDescription {
  uint32_t matrix_index = 0;
  ShardPart part = ShardPart::kWhole;
  // For kTile.
  uint32_t first_row = 0;
  uint32_t row_count = 0;

  bool operator==(const WeightRoundDescription&) const = default;
};

struct CacheRoundDescription {
  CacheOperation operation = CacheOperation::kScores;
  uint32_t layer = 0;
  // The round's blocks, in its order: each one's first position divided by 64.
  std::vector<uint32_t> block_indexes;
  // The session's tokens, at least to the end of the last of those blocks.
  std::vector<TokenId> tokens;
  // By slot, for each block: CacheCodec::ComputeLayerChecksum of the share that the slot's device
  // was given. Evidence keeps the accused slot's only; the first release wrote none.
  std::map<uint32_t, std::vector<uint64_t>> given_checksums;
  // For each block, or for none: the `values` bytes of this layer as the other devices store it.
  // They replace the model's blocks if a coordinator has miscomputed those.
  std::vector<Bytes> block_layers;

  bool operator==(const CacheRoundDescription&) const = default;
};

using RoundDescription = std::variant<WeightRoundDescription, CacheRoundDescription>;

// One input row of a round (for kFetch, one block), which keeps evidence small.
struct Evidence {
  Digest model_digest{};
  uint32_t device_count = 0;
  uint32_t data_shard_count = 0;
  uint32_t max_faulty_count = 0;
  uint32_t accused_slot = 0;
  uint32_t accused_generation = 0;
  RoundDescription round;
  Bytes input;
  // Packed shares by slot: the accused one, and k or more that equal the accepted result.
  std::map<uint32_t, Bytes> shares;

  bool operator==(const Evidence&) const = default;
};

struct AccusedDevice {
  uint32_t slot = 0;
  uint32_t generation = 0;
};

// Extracts the first of the `row_count` rows of `input` for which `tile` is wrong. For kFetch,
// `row_count` is ignored. `generation` is that of the device that sent the tile.
Evidence MakeEvidence(const Code& code, const Digest& model_digest, RoundDescription round,
                      uint32_t row_count, ByteView input, const WrongTile& tile,
                      uint32_t generation);

// Returns one line that names the accused device and the round.
std::string SummarizeEvidence(const Evidence& evidence);

// Writes atomically and durably, readable by the owner only, because evidence can hold a prompt.
Status WriteEvidenceFile(const std::filesystem::path& path, const Evidence& evidence);
Result<Evidence> ReadEvidenceFile(const std::filesystem::path& path);

// How the accused share differs from the one recomputed from the model.
struct EvidenceVerdict {
  uint32_t witness_count = 0;  // Other shares, all of which are correct.
  size_t value_count = 0;
  size_t wrong_value_count = 0;
  size_t first_wrong_index = 0;
  int64_t received_value = 0;
  int64_t expected_value = 0;
  bool has_miscomputed_blocks = false;  // The result was recomputed from `block_layers`.
};

// Checks, with a newly created code and without the weights, that the other shares decode to one
// result and that the accused share differs from it, and that any `block_layers` have the given
// checksums. `evidence` comes from MakeEvidence.
Status ConfirmEvidence(const Evidence& evidence, const model::ModelConfig& config);

// Decodes the other shares and recomputes the round from `model`. Succeeds only if both give the
// same result and the accused share differs from it. For a cache round this runs the reference over
// the tokens. Needs no secret.
Result<EvidenceVerdict> VerifyEvidence(const Evidence& evidence, const model::Model& model);

}  // namespace codedlm::coding
