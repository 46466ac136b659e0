#include "coding/code.h"

#include <gmock/gmock.h>

#include <functional>

#include "coding/decoding_matrix.h"
#include "coding/minors.h"
#include "coding/test_support.h"

namespace codedlm::coding {
namespace {

using ::testing::HasSubstr;

ParityMatrix ListParityRows(const Code& code) {
  ParityMatrix matrix;
  for (uint32_t role = code.GetDataShardCount(); role < code.GetDeviceCount(); ++role) {
    matrix.emplace_back(code.GetGeneratorRow(role).begin(), code.GetGeneratorRow(role).end());
  }
  return matrix;
}

void ForEachCode(uint32_t max_device_count, const std::function<void(const Code&)>& visit) {
  for (uint32_t device_count = 1; device_count <= max_device_count; ++device_count) {
    for (uint32_t data_shard_count = 1; data_shard_count <= device_count; ++data_shard_count) {
      SCOPED_TRACE(fmt::format("n = {}, k = {}", device_count, data_shard_count));
      visit(*Code::Create(device_count, data_shard_count, 0));
    }
  }
}

TEST(CodeTest, RejectsImpossibleParameters) {
  const auto get_message = [](uint32_t n, uint32_t k, uint32_t f) {
    return Code::Create(n, k, f).GetStatus().GetMessage();
  };
  EXPECT_THAT(get_message(11, 8, 2), HasSubstr("need k + 2f = 12 devices, but n is 11"));
  EXPECT_THAT(get_message(33, 8, 2), HasSubstr("n is 33"));
  EXPECT_THAT(get_message(0, 0, 0), HasSubstr("n is 0"));
  EXPECT_THAT(get_message(14, 0, 2), HasSubstr("k is 0"));
  EXPECT_THAT(get_message(14, 8, 1U << 31), HasSubstr("4294967304 devices"));
  EXPECT_TRUE(Code::Create(12, 8, 2).IsOk());
}

TEST(CodeTest, QuorumShrinksWithExclusionsDownToK) {
  const Code code = *Code::Create(14, 8, 2);
  EXPECT_EQ(code.GetQuorumSize(0), 10);
  EXPECT_EQ(code.GetQuorumSize(0b100), 9);
  EXPECT_EQ(code.GetQuorumSize(0b101), 8);
  EXPECT_EQ(code.GetQuorumSize(0b111), 8);
  EXPECT_EQ(code.GetQuorumSize(MakeSlotMask(14)), 10);
}

TEST(CodeTest, MinorCheckFindsSingularSubmatrix) {
  // Only the whole matrix is singular: the last row is the sum of the others.
  EXPECT_FALSE(AreAllMinorsNonZero({{1, 1, 1}, {1, 2, 3}, {2, 3, 4}}));
  EXPECT_FALSE(AreAllMinorsNonZero({{1, 1, 2}, {2, 3, 4}}));
}

TEST(CodeTest, MinorCheckFindsPowersOfTwo) {
  // The determinants of size 2 are 2, 8 and 2.
  const auto minors = FindMinorsDivisibleByPowerOfTwo({{1, 1, 3}, {1, 3, 11}}, 3);
  ASSERT_EQ(minors.size(), 1);
  EXPECT_EQ(minors[0].rows, 0b11);
  EXPECT_EQ(minors[0].columns, 0b101);
}

// A basis's shift is at most the exponent of 2 in its minor. ComputeDecodingMatrix aborts for a
// singular minor.
void ExpectEveryBasisToBeDecodable(const Code& code) {
  const uint32_t k = code.GetDataShardCount();
  for (const Submatrix& minor :
       FindMinorsDivisibleByPowerOfTwo(ListParityRows(code), kMaxDecodingShift + 1)) {
    const RoleMask basis = minor.rows << k | ((MakeSlotMask(k) - 1) & ~minor.columns);
    EXPECT_LE(ComputeDecodingMatrix(code, basis).shift, kMaxDecodingShift);
  }
}

TEST(CodeTest, SmallCodesAreDecodable) {
  ForEachCode(18, ExpectEveryBasisToBeDecodable);
  ExpectEveryBasisToBeDecodable(*Code::Create(24, 16, 4));
}

// Takes about a minute. Run it, with --gtest_also_run_disabled_tests, whenever a generator changes.
TEST(CodeTest, DISABLED_EveryCodeIsDecodable) {
  ForEachCode(kMaxDeviceCount, ExpectEveryBasisToBeDecodable);
}

TEST(CodeTest, CommonCodesHaveSmallCoefficients) {
  for (const auto& [n, k, limit] :
       {std::array{14, 8, 4}, {14, 9, 4}, {14, 10, 3}, {24, 16, 9}, {32, 20, 13}}) {
    for (const auto& row : ListParityRows(*Code::Create(n, k, 2))) {
      for (const int coefficient : row) EXPECT_LE(std::abs(coefficient), limit) << "k = " << k;
    }
  }
}

TEST(CodeTest, RotationsSpreadParityEvenly) {
  ForEachCode(kMaxDeviceCount, [](const Code& code) {
    std::vector<int> parity_counts(code.GetDeviceCount());
    for (uint32_t layer = 0; layer < 40; ++layer) {
      const uint32_t rotation = code.GetRotation(layer);
      for (uint32_t slot = 0; slot < code.GetDeviceCount(); ++slot) {
        const uint32_t role = code.GetRole(slot, rotation);
        parity_counts[slot] += code.IsParityRole(role) ? 1 : 0;
        ASSERT_EQ(code.GetRoles(MakeSlotMask(slot), rotation), MakeSlotMask(role));
        ASSERT_EQ(code.GetSlots(MakeSlotMask(role), rotation), MakeSlotMask(slot));
      }
    }
    EXPECT_LE(std::ranges::max(parity_counts) - std::ranges::min(parity_counts), 1);
  });
}

// Stored shards and evidence depend on every generator. A change needs a new kCodeVersion, and a
// run of DISABLED_EveryCodeIsDecodable.
TEST(CodeTest, GeneratorsMatchTheCodeVersion) {
  Hasher hasher;
  ForEachCode(kMaxDeviceCount, [&](const Code& code) {
    ForEachSlot(code.GetAllSlots(),
                [&](uint32_t role) { hasher.AddBytes(ViewBytes(code.GetGeneratorRow(role))); });
  });
  EXPECT_EQ(kCodeVersion, 1);
  EXPECT_EQ(FormatHex(hasher.FinishDigest()).substr(0, 16), "522d0493b75b01b5");
}

}  // namespace
}  // namespace codedlm::coding
