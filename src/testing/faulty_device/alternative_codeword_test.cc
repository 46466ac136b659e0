#include "testing/faulty_device/alternative_codeword.h"

#include <gtest/gtest.h>

namespace codedlm::testing {
namespace {

// Checks that `shares` is the codeword of its own systematic shares, and returns its zero slots.
coding::SlotMask CheckCodeword(const coding::Code& code, uint32_t rotation,
                               const std::vector<int64_t>& shares) {
  coding::SlotMask zero_slots = 0;
  for (uint32_t slot = 0; slot < code.GetDeviceCount(); ++slot) {
    int64_t expected = 0;
    for (uint32_t role = 0; role < code.GetDataShardCount(); ++role) {
      expected += code.GetGeneratorRow(code.GetRole(slot, rotation))[role] *
                  shares[code.GetSlot(role, rotation)];
    }
    EXPECT_EQ(shares[slot], expected);
    if (shares[slot] == 0) zero_slots |= coding::MakeSlotMask(slot);
  }
  return zero_slots;
}

TEST(AlternativeCodewordTest, AgreesWithKMinusOneHonestShares) {
  constexpr coding::SlotMask kColluders = 0b100101;
  for (const auto& [device_count, data_shard_count] : {std::pair(14U, 8U), {6U, 2U}, {32U, 20U}}) {
    const coding::Code code = *coding::Code::Create(device_count, data_shard_count, 0);
    for (uint32_t seed = 0; seed < 100; ++seed) {
      const coding::SlotMask zero_slots =
          CheckCodeword(code, seed, ComputeAlternativeCodeword(code, seed, kColluders, seed));
      EXPECT_EQ(coding::CountSlots(zero_slots), data_shard_count - 1);
      EXPECT_EQ(zero_slots & kColluders, 0);
    }
  }
}

TEST(AlternativeCodewordTest, IsWrongWhenEveryDeviceColludes) {
  const coding::Code code = *coding::Code::Create(14, 8, 2);
  const coding::SlotMask zero_slots =
      CheckCodeword(code, 3, ComputeAlternativeCodeword(code, 3, code.GetAllSlots(), 1));
  EXPECT_EQ(coding::CountSlots(zero_slots), 7);
}

}  // namespace
}  // namespace codedlm::testing
