#include "coordinator/rounds/whole_share_verifier.h"

#include <gmock/gmock.h>

#include "coding/packed_integers.h"

namespace codedlm::coordinator {
namespace {

// Accepts only the result of all zeros.
class ZeroCheck final : public coding::ResultCheck {
 public:
  bool IsResultCorrect(std::span<const int32_t> result) const override {
    return std::ranges::count(result, 0) == std::ssize(result);
  }
  coding::FieldElement ComputeFingerprint(std::span<const int64_t> /*share*/) const override {
    return {};
  }
  std::vector<coding::FingerprintEquation> ComputeEquations() const override { return {}; }
};

// The loop makes the evidence while the worker uses its scratch memory for another round.
TEST(WholeShareVerifierTest, EvidenceDoesNotUseTheScratchMemoryOfTheVerification) {
  const coding::Code code = *coding::Code::Create(5, 2, 1);
  const auto verifier =
      MakeWholeShareVerifier({.shape = {1, 16},
                              .check = std::make_unique<ZeroCheck>(),
                              .row_count = 1,
                              .describe_round = [] { return coding::WeightRoundDescription(); },
                              .consume = [](RoundResult) {}});
  GroupPieces group{.row_count = 1, .input = MakeSharedBytes({})};
  for (uint32_t slot = 0; slot < 5; ++slot) {
    const SharedBytes share =
        MakeSharedBytes(coding::PackIntegers(std::vector<int32_t>(16, slot == 4)));
    group.pieces.push_back({slot, 0, {.shares = 1}, *share, share});
  }
  std::optional<VerifierScratch> scratch(code);
  const GroupVerdict verdict = verifier->VerifyGroup(group, *scratch);
  scratch.emplace(*coding::Code::Create(6, 2, 1));
  ASSERT_EQ(verdict.wrong_shares.size(), 1);
  EXPECT_EQ(verdict.wrong_shares[0].make_evidence({4, 0}).device_count, 5);
}

}  // namespace
}  // namespace codedlm::coordinator
