#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/event_loop.h"
#include "coding/evidence.h"
#include "coding/share_piece.h"
#include "coding/tile_collector.h"
#include "protocol/device.pb.h"

namespace codedlm::coordinator {

// A verified result, int32[vector_count][stride]. Valid only during the callback that receives it.
struct RoundResult {
  std::span<const int32_t> values;
  size_t stride = 0;
};

// The scratch memory of one thread that verifies rounds.
struct VerifierScratch {
  explicit VerifierScratch(const coding::Code& code) : decoder(code) {}

  coding::Decoder decoder;
  coding::TileCollector collector{decoder};
  Buffer<int32_t> result;
};

// The consecutive input rows of a round that are verified and consumed together, with the pieces
// that have arrived for them.
struct GroupPieces {
  size_t group_index = 0;
  uint32_t first_row = 0;
  uint32_t row_count = 0;
  SharedBytes input;  // What RoundRunner::AddInput received as `values`.
  std::vector<coding::SharePiece> pieces;
  coding::SlotMask excluded_slots = 0;
  // If true, an earlier call accepted the group, and only its late pieces are to be judged.
  bool is_accepted = false;
};

struct GroupVerdict {
  struct WrongShare {
    uint32_t slot = 0;
    std::function<coding::Evidence(coding::AccusedDevice)> make_evidence;  // Runs on the loop.
  };

  bool is_accepted = false;
  coding::SlotMask malformed_slots = 0;
  // These two are set only for an accepted group.
  coding::SlotMask wrong_digest_slots = 0;
  std::vector<WrongShare> wrong_shares;
};

// The arithmetic of one kind of round.
class RoundVerifier {
 public:
  virtual ~RoundVerifier() = default;

  // Applies both acceptance rules, and passes a newly accepted result to its consumer. Runs on any
  // thread, concurrently for different groups.
  virtual GroupVerdict VerifyGroup(const GroupPieces& group, VerifierScratch& scratch) = 0;
};

struct RoundSpec {
  // The lane, the stage, the flags and the work. The runner sets the rest.
  proto::RoundRequest request;
  // A cache round is one group of one row, and has one tile of all its share's values.
  coding::TileLayout tiles;
  std::vector<uint32_t> group_row_counts;
  uint32_t rotation = 0;
  // The devices that store the round's data.
  coding::SlotMask candidate_slots = ~coding::SlotMask{0};

  // Estimates, which affect speed only: the bytes of k plain shares, the time that a device needs
  // for a whole plain share, and how many times longer a parity share takes.
  uint64_t reply_bytes = 0;
  Duration share_time{};
  double parity_cost = 1;

  std::shared_ptr<RoundVerifier> verifier;
  // Called on the loop before an accusation, and while results are rejected. Returns whether the
  // memory behind the check and the evidence is intact.
  std::function<bool()> verify_sources = [] { return true; };
  // Called on the loop, once for each group, after the verifier has consumed its result.
  std::function<void(size_t group_index)> on_accepted;
  // Cache rounds only: the candidates cannot form a quorum, and `failed_slots` sent no usable
  // reply. A weight round is repeated until it is accepted.
  std::function<void(coding::SlotMask failed_slots)> on_failed;
};

}  // namespace codedlm::coordinator
