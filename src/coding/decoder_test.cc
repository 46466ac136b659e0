#include "coding/decoder.h"

#include "coding/decoding_matrix.h"
#include "coding/test_support.h"
#include "kernels/instruction_set_fixture.h"

namespace codedlm::coding {
namespace {

using DecoderTest = kernels::InstructionSetTest;
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(DecoderTest);

// A random result and its shares.
struct EncodedRound {
  EncodedRound(SplitMix64& random, const Code& code, RoundShape round_shape, uint32_t width)
      : shape(round_shape),
        result(DrawIntegers<int32_t>(random, shape.GetShareValueCount() * code.GetDataShardCount(),
                                     width)) {
    for (uint32_t role = 0; role < code.GetDeviceCount(); ++role) {
      shares.push_back(PackIntegers(EncodeNaively(code, shape, result, role)));
    }
  }

  SharesByRole ListShares() const {
    SharesByRole views;
    for (size_t role = 0; role < shares.size(); ++role) views[role] = {shares[role]};
    return views;
  }

  ::testing::AssertionResult CheckDecoding(Decoder& decoder, RoleMask roles,
                                           RoleMask wrong_roles = 0) const {
    std::vector<int32_t> decoded(result.size());
    const RoleMask consistent_roles = decoder.DecodeResult(shape, ListShares(), roles, decoded);
    if (consistent_roles == (roles & ~wrong_roles) && decoded == result) {
      return ::testing::AssertionSuccess();
    }
    return ::testing::AssertionFailure()
           << fmt::format("roles {:#b} gave consistent roles {:#b}", roles, consistent_roles);
  }

  RoundShape shape;
  std::vector<int32_t> result;
  std::vector<Bytes> shares;
};

TEST_P(DecoderTest, DecodesFromEverySubsetOfTheDefaultCode) {
  SplitMix64 random(1);
  const Code code = *Code::Create(14, 8, 2);
  Decoder decoder(code);
  // The middle width fits 32-bit lanes for some subsets and wraps around for others.
  for (const uint32_t width : {12, 26, 32}) {
    const EncodedRound round(random, code, {2, 19}, width);
    for (RoleMask roles = 0; roles <= code.GetAllSlots(); ++roles) {
      if (CountSlots(roles) != 8) continue;
      ASSERT_TRUE(round.CheckDecoding(decoder, roles));
    }
  }
}

// Shares as values take the TileDecoder, and packed ones never do. A share's error is a multiple of
// a power of two, which arithmetic modulo 2^32 could miss.
TEST_P(DecoderTest, TreatsValuesLikePackedShares) {
  SplitMix64 random(8);
  size_t decoded_count = 0;
  for (int trial = 0; trial < 6000; ++trial) {
    const Code code = trial % 4 == 0 ? *Code::Create(5, 2, 1) : *Code::Create(14, 8, 2);
    Decoder decoder(code);
    const RoundShape shape = {static_cast<uint32_t>(1 + random.DrawBelow(2)),
                              static_cast<uint32_t>(16 * (1 + random.DrawBelow(6)))};
    EncodedRound round(random, code, shape, 1 + random.DrawBelow(32));
    const std::vector<uint32_t> order = ShuffleSlots(random, code);
    const RoleMask roles =
        CollectSlots(std::span(order).first(code.GetDataShardCount() + trial % 3));
    std::vector<std::vector<int32_t>> values;
    SharesByRole shares;
    for (uint32_t role = 0; role < code.GetDeviceCount(); ++role) {
      // Truncation makes the shares of the widest results wrong.
      const auto exact = EncodeNaively(code, shape, round.result, role);
      std::vector<int32_t>& share = values.emplace_back(exact.begin(), exact.end());
      if (random.DrawBelow(16) == 0)
        share[random.DrawBelow(share.size())] ^= 1 << random.DrawBelow(32);
      round.shares[role] = PackIntegers(std::span<const int32_t>(share));
      shares[role].values = share.data();
    }
    std::vector<int32_t> expected(round.result.size());
    std::vector<int32_t> actual(expected.size());
    const RoleMask expected_roles =
        decoder.DecodeResult(shape, round.ListShares(), roles, expected);
    ASSERT_EQ(decoder.DecodeResult(shape, shares, roles, actual), expected_roles) << trial;
    ASSERT_TRUE(expected_roles == 0 || actual == expected) << trial;
    decoded_count += expected_roles != 0 ? 1 : 0;
    ASSERT_EQ(decoder.FindConsistentRoles(shape, shares, roles, round.result),
              decoder.FindConsistentRoles(shape, round.ListShares(), roles, round.result))
        << trial;
  }
  EXPECT_GT(decoded_count, 2000);
}

TEST(DecoderCodeTest, DecodesFromRandomSubsetsOfEveryCode) {
  SplitMix64 random(2);
  for (uint32_t n = 1; n <= kMaxDeviceCount; ++n) {
    for (uint32_t k = 1; k <= n; ++k) {
      const Code code = *Code::Create(n, k, 0);
      Decoder decoder(code);
      for (const uint32_t width : {10, 32}) {
        const EncodedRound round(random, code, {1, 5}, width);
        const std::vector<uint32_t> roles = ShuffleSlots(random, code);
        for (const size_t count : {k, std::min(k + 2, n)}) {
          ASSERT_TRUE(round.CheckDecoding(decoder, CollectSlots(std::span(roles).last(count))))
              << "n = " << n << ", k = " << k;
        }
      }
    }
  }
}

TEST_P(DecoderTest, DecodesFromABasisWithTheLargestShift) {
  SplitMix64 random(7);
  const Code code = *Code::Create(31, 13, 0);
  constexpr RoleMask kBasis = 0x66c2d130;
  ASSERT_EQ(ComputeDecodingMatrix(code, kBasis).shift, kMaxDecodingShift);
  Decoder decoder(code);
  for (const uint32_t width : {2, 32}) {
    EXPECT_TRUE(EncodedRound(random, code, {1, 100}, width).CheckDecoding(decoder, kBasis));
  }
}

TEST(DecoderCodeTest, DecodesAfterItsMatrixCacheOverflows) {
  SplitMix64 random(3);
  const Code code = *Code::Create(32, 20, 4);
  Decoder decoder(code);
  const EncodedRound round(random, code, {1, 3}, 20);
  for (int i = 0; i < 2500; ++i) {
    const std::vector<uint32_t> roles = ShuffleSlots(random, code);
    ASSERT_TRUE(round.CheckDecoding(decoder, CollectSlots(std::span(roles).first(20))));
  }
}

TEST_P(DecoderTest, FindsOneWrongValueAtAnyShapeAndWidth) {
  SplitMix64 random(4);
  const Code code = *Code::Create(14, 8, 2);
  Decoder decoder(code);
  for (const RoundShape shape : {RoundShape{1, 1}, {150, 8}, {37, 15}, {3, 512}, {2, 700}}) {
    for (const uint32_t width : {1, 17, 27, 28, 32}) {
      for (const int64_t difference : {int64_t{1}, int64_t{1} << 32, int64_t{1} << 62}) {
        EncodedRound round(random, code, shape, width);
        const RoleMask all_roles = code.GetAllSlots();
        const uint32_t role = random.DrawBelow(14);
        ASSERT_EQ(decoder.EncodeShare(shape, round.result, role), round.shares[role]);
        round.shares[role] = AlterShare(round.shares[role], shape,
                                        random.DrawBelow(shape.GetShareValueCount()), difference);
        EXPECT_EQ(decoder.FindConsistentRoles(shape, round.ListShares(), all_roles, round.result),
                  all_roles & ~MakeSlotMask(role));
        if (role < 10) continue;
        EXPECT_TRUE(round.CheckDecoding(decoder, all_roles & ~0b11, MakeSlotMask(role)));
      }
    }
  }
}

TEST_P(DecoderTest, RejectsSharesWithoutAnInt32Solution) {
  SplitMix64 random(5);
  const Code code = *Code::Create(14, 8, 2);
  Decoder decoder(code);
  // The first parity role has the coefficient -4 for the missing segment 0.
  constexpr RoleMask kRoles = 0b1'1111'1110;
  const std::vector<std::pair<uint32_t, int64_t>> alterations = {
      {8, 1}, {8, int64_t{4} << 32}, {8, INT64_MIN / 2}, {1, int64_t{2} << 32}};
  for (const auto& [role, difference] : alterations) {
    EncodedRound round(random, code, {1, 40}, 12);
    round.shares[role] = AlterShare(round.shares[role], round.shape, 39, difference);
    EXPECT_EQ(decoder.DecodeResult(round.shape, round.ListShares(), kRoles, round.result), 0);
  }
}

TEST_P(DecoderTest, NeverReturnsAResultThatDiffersFromItsBasis) {
  SplitMix64 random(8);
  const Code code = *Code::Create(14, 8, 2);
  Decoder decoder(code);
  int decoded_count = 0;
  for (int i = 0; i < 4000; ++i) {
    EncodedRound round(random, code, {1, 2}, 1 + random.DrawBelow(32));
    const std::vector<uint32_t> roles = ShuffleSlots(random, code);
    // Multiples of large powers of two are the errors that wrapping lanes could lose.
    const auto difference = static_cast<int64_t>((random.DrawBelow(9) - 4) << random.DrawBelow(61));
    round.shares[roles[0]] = AlterShare(round.shares[roles[0]], round.shape, 1, difference);
    const RoleMask basis = CollectSlots(std::span(roles).first(8));
    if (decoder.DecodeResult(round.shape, round.ListShares(), basis, round.result) == 0) continue;
    ++decoded_count;
    ForEachSlot(basis, [&](uint32_t role) {
      ASSERT_EQ(PackIntegers(EncodeNaively(code, round.shape, round.result, role)),
                round.shares[role]);
    });
  }
  EXPECT_GT(decoded_count, 400);
}

TEST_P(DecoderTest, ComparesValuesAndNotBytes) {
  SplitMix64 random(6);
  const Code code = *Code::Create(14, 8, 2);
  Decoder decoder(code);
  for (const uint32_t role : {0, 3, 8, 13}) {
    EncodedRound round(random, code, {1, 15}, 12);
    // The 16th value lands in the padding, and makes the group wider than its values require.
    ShareValues values = EncodeNaively(code, round.shape, round.result, role);
    values.push_back(int64_t{1} << 50);
    round.shares[role] = PackIntegers(values);
    EXPECT_TRUE(round.CheckDecoding(decoder, code.GetAllSlots() & ~0b110));
  }
}

}  // namespace
}  // namespace codedlm::coding
