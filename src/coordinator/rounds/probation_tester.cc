#include "coordinator/rounds/probation_tester.h"

#include <spdlog/spdlog.h>

#include "base/backoff.h"
#include "base/random.h"
#include "coding/share_piece.h"
#include "coding/weight_shard.h"
#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

// No other round has this lane, or an id in this range.
constexpr uint32_t kTestLane = 255;
constexpr uint64_t kFirstTestRoundId = uint64_t{1} << 62;
constexpr uint64_t kTestRoundTimeoutTicks = ConvertToTicks(std::chrono::seconds(10));
constexpr uint64_t kMinRetestTicks = ConvertToTicks(std::chrono::seconds(1));
constexpr uint64_t kMaxRetestTicks = ConvertToTicks(std::chrono::seconds(30));

}  // namespace

ProbationTester::ProbationTester(DevicePool& devices, model::ModelConfig config,
                                 coding::WeightKeys keys)
    : devices_(devices),
      config_(std::move(config)),
      keys_(std::move(keys)),
      tests_(devices.GetCode().GetDeviceCount()),
      next_round_id_(kFirstTestRoundId) {
  devices_.AddObserver(*this);
}

void ProbationTester::OnPingsSent() {
  const coding::SlotMask slots = devices_.FindTestableSlots();
  for (uint32_t slot = 0; slot < tests_.size(); ++slot) {
    Test& test = tests_[slot];
    if (!coding::HasSlot(slots, slot)) {
      test = {};
      devices_.SetTestPassed(slot, false);
    } else if (devices_.GetTick() >= test.deadline_tick) {
      test.round_id == 0 ? SendRound(slot, 0) : FinishTest(slot, false);
    }
  }
}

void ProbationTester::OnExcludedDeviceReply(uint32_t slot, uint64_t round_id,
                                            const SharedBytes& payload) {
  const Test& test = tests_[slot];
  if (round_id == 0 || round_id != test.round_id) return;
  if (!IsShareCorrect(slot, payload)) return FinishTest(slot, false);
  if (test.matrix_index + 1 == config_.GetMatrixCount()) return FinishTest(slot, true);
  SendRound(slot, test.matrix_index + 1);
}

void ProbationTester::SendRound(uint32_t slot, uint32_t matrix_index) {
  Test& test = tests_[slot];
  test.round_id = next_round_id_++;
  test.matrix_index = matrix_index;
  test.deadline_tick = devices_.GetTick() + kTestRoundTimeoutTicks;
  test.input.resize(config_.GetMatrixShape(matrix_index).column_count);
  // No value is 0, which would hide a damaged weight.
  SplitMix64 random(test.round_id);
  for (int8_t& value : test.input) {
    const auto magnitude = static_cast<int>(random.DrawBelow(config_.GetInputLimit(matrix_index)));
    value = static_cast<int8_t>(random.DrawBelow(2) == 0 ? magnitude + 1 : -magnitude - 1);
  }

  proto::CoordinatorMessage message;
  proto::RoundRequest& request = *message.mutable_round();
  request.set_round_id(test.round_id);
  request.set_lane(kTestLane);
  request.set_first_open_round_id(test.round_id);
  request.set_is_background(true);
  request.set_input_part_count(1);
  request.mutable_share_tiles()->Resize(static_cast<int>(slot), 0);
  request.add_share_tiles(1);
  proto::WeightRound& work = *request.mutable_weights();
  work.set_matrix_index(matrix_index);
  work.set_row_count(1);
  work.set_tile_length(
      coding::GetWeightRoundShape(devices_.GetCode(), config_, matrix_index, 1).segment_length);
  devices_.SendMessage(coding::MakeSlotMask(slot), message,
                       MakeSharedBytes(coding::EncodeInputRows(test.input, test.input.size())),
                       /*allows_relays=*/false);
}

bool ProbationTester::IsShareCorrect(uint32_t slot, const SharedBytes& payload) const {
  const Test& test = tests_[slot];
  const coding::Code& code = devices_.GetCode();
  const coding::RoundShape shape = coding::GetWeightRoundShape(code, config_, test.matrix_index, 1);
  const auto pieces = coding::ParsePieces(slot, payload);
  std::vector<int64_t> share(shape.segment_length);
  if (!pieces || pieces->size() != 1 || !coding::ReadPieceValues(pieces->front(), share))
    return false;
  // Larger values could be congruent to the correct ones in the fingerprint's field.
  if (std::ranges::any_of(share, [](int64_t value) {
        return value >> (coding::kMaxShareWidth - 1) != value >> 63;
      })) {
    return false;
  }

  const auto check = keys_.MakeCheck(test.matrix_index, test.input);
  // For a weight round, equation j gives the fingerprint of segment j.
  const std::vector<coding::FingerprintEquation> equations = check->ComputeEquations();
  const auto coefficients = code.GetGeneratorRow(code.GetRole(slot, shape.rotation));
  coding::FieldElement expected;
  for (size_t segment = 0; segment < coefficients.size(); ++segment)
    expected += coding::FieldElement::FromSigned(coefficients[segment]) * equations[segment].value;
  return check->ComputeFingerprint(share) == expected;
}

void ProbationTester::FinishTest(uint32_t slot, bool has_passed) {
  Test& test = tests_[slot];
  const uint64_t retry_ticks =
      has_passed ? kMaxRetestTicks
                 : IncreaseBackoff(test.retry_ticks, kMinRetestTicks, kMaxRetestTicks);
  if (retry_ticks != test.retry_ticks) {
    spdlog::info("excluded device {} has {} its known-answer test at matrix {}", slot,
                 has_passed ? "passed" : "failed", test.matrix_index);
  }
  test = {.deadline_tick = devices_.GetTick() + retry_ticks, .retry_ticks = retry_ticks};
  devices_.SetTestPassed(slot, has_passed);
}

}  // namespace codedlm::coordinator
