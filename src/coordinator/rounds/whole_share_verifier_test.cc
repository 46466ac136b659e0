#include "coordinator/rounds/whole_share_verifier.h"

#include <gmock/gmock.h>

#include "coding/packed_integers.h"

namespace codedlm {
namespace {

// Accepts only the result of all zeros.
class ZeroCheck final : public ResultCheck {
 public:
  bool IsResultCorrect(std::span<const int32_t> result) const override {
    return std::ranges::count(result, 0) == std::ssize(result);
  }
  FieldElement ComputeFingerprint(std::span<const int64_t> /*share*/) const override { return {}; }
  std::vector<FingerprintEquation> ComputeEquations() const override { return {}; }
};

// The loop makes the evidence while the worker uses its scratch memory for another round.
TEST(WholeShareVerifierTest, EvidenceDoesNotUseTheScratchMemoryOfTheVerification) {
  const Code code = *Code::Create(5, 2, 1);
  const auto verifier =
      MakeWholeShareVerifier({.shape = {1, 16},
                              .check = std::make_unique<ZeroCheck>(),
                              .row_count = 1,
                              .describe_round = [] { return WeightRoundDescription(); },
                              .consume = [](RoundResult) {}});
  GroupPieces group{.row_count = 1, .input = ShareBytes({})};
  for (uint32_t slot = 0; slot < 5; ++slot) {
    const SharedBytes share = ShareBytes(PackIntegers(std::vector<int32_t>(16, slot == 4)));
    group.pieces.push_back({slot, 0, {.shares = 1}, *share, share});
  }
  std::optional<VerifierScratch> scratch(code);
  const GroupVerdict verdict = verifier->VerifyGroup(group, *scratch);
  scratch.emplace(*Code::Create(6, 2, 1));
  ASSERT_EQ(verdict.wrong_shares.size(), 1);
  EXPECT_EQ(verdict.wrong_shares[0].make_evidence({4, 0}).device_count, 5);
}

}  // namespace
}  // namespace codedlm
