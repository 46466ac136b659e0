#include "coding/share_multiplier.h"

#include <gmock/gmock.h>

#include <deque>

#include "coding/rice_code.h"
#include "coding/test_support.h"

namespace codedlm::coding {
namespace {

// One coordinator's round, whose input arrives in parts.
struct Member {
  Member(SplitMix64& random, const kernels::PackedMatrixView& shard, InputLayout input_layout,
         uint32_t tile_length, TileSelection selection)
      : parts(input_layout),
        layout{{parts.row_count, static_cast<uint32_t>(shard.GetRowCount())}, tile_length},
        tiles(selection),
        input(DrawIntegers<int8_t>(random, size_t{parts.row_count} * parts.column_count, 8)),
        computation(shard, parts, layout, tiles) {}

  void AddParts(uint32_t count) {
    Bytes bytes;
    for (uint32_t part = part_count; part < part_count + count; ++part)
      AppendRiceCode(parts.GetPart(std::span<const int8_t>(input), part), bytes);
    ASSERT_TRUE(computation.AddInput(bytes, std::exchange(part_count, part_count + count), count));
  }

  bool IsDone() const { return computation.GetComputedTiles() == tiles.GetTiles(); }

  void ExpectExactShare(const kernels::PackedMatrixView& shard) const {
    std::vector<int64_t> share(layout.shape.GetShareValueCount());
    kernels::MultiplyMatrix(shard, input, share, shard.GetRowCount());
    Bytes expected;
    AppendPiece(layout, 0, share, tiles, expected);
    Bytes actual;
    computation.AppendPiece(layout, 0, 0, tiles, actual);
    ASSERT_EQ(actual, expected);
  }

  InputLayout parts;
  TileLayout layout;
  TileSelection tiles;
  std::vector<int8_t> input;
  WeightShareComputation computation;
  uint32_t part_count = 0;
};

class ShareMultiplierTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kColumnCount = 4 * 1024 + 70;

  kernels::PackedMatrixView MakeShard(uint32_t row_count, uint32_t value_bits) {
    const auto values =
        DrawIntegers<int16_t>(random_, size_t{row_count} * kColumnCount, value_bits);
    bytes_ = kernels::PackMatrix<int16_t>(row_count, kColumnCount, std::span(values),
                                          {.min_value_bits = 5});
    return *kernels::PackedMatrixView::Parse(bytes_);
  }

  // Returns how many rows of other members have joined the step.
  size_t RunStep(ShareMultiplier& multiplier, Member& first, uint32_t end_block) {
    std::vector<WeightShareComputation*> others;
    for (Member& member : members_) {
      if (&member != &first) others.push_back(&member.computation);
    }
    return multiplier.RunStep(first.computation, end_block, others).input_row_count -
           first.parts.row_count;
  }

  SplitMix64 random_{1};
  Bytes bytes_;
  std::deque<Member> members_;
};

// A wrong share would get an honest device excluded.
TEST_F(ShareMultiplierTest, AnyOrderOfArrivalsAndStepsGivesExactShares) {
  ThreadPool pool(3);
  size_t joined_count = 0;
  for (int iteration = 0; iteration < 60; ++iteration) {
    const kernels::PackedMatrixView shard =
        MakeShard(3 * 320 + 41, std::array{5, 8, 16}[iteration % 3]);
    ShareMultiplier multiplier(iteration % 4 == 0 ? &pool : nullptr);
    members_.clear();
    for (int index = 0; index < 3; ++index) {
      const auto row_count = static_cast<uint32_t>(1 + random_.DrawBelow(16));
      const auto tiles = static_cast<TileMask>(1 + random_.DrawBelow(15));
      const auto shares = static_cast<TileMask>(tiles & random_.DrawBits());
      const uint32_t block_count = random_.DrawBelow(8) == 0 ? 1 : 4;
      members_.emplace_back(random_, shard, InputLayout{row_count, kColumnCount, block_count, 1024},
                            320, TileSelection{shares, tiles & ~shares});
    }
    while (!std::ranges::all_of(members_, &Member::IsDone)) {
      Member& member = members_[random_.DrawBelow(members_.size())];
      const uint32_t done_count = member.computation.CountMultipliedBlocks();
      const uint32_t ready_count = member.computation.CountInputBlocks();
      if (!member.computation.HasAllInput() && random_.DrawBelow(3) > 0) {
        member.AddParts(1 + random_.DrawBelow(member.parts.GetPartCount() - member.part_count));
      } else if (done_count < ready_count) {
        joined_count += RunStep(multiplier, member,
                                done_count + 1 + random_.DrawBelow(ready_count - done_count));
      }
    }
    for (const Member& member : members_) member.ExpectExactShare(shard);
  }
  EXPECT_GT(joined_count, 50);
}

TEST_F(ShareMultiplierTest, RoundsWithTheSameTilesShareEveryStep) {
  const kernels::PackedMatrixView shard = MakeShard(4 * 320, 5);
  ShareMultiplier multiplier(nullptr);
  for (const uint32_t row_count : {4, 5, 4}) {
    members_
        .emplace_back(random_, shard, InputLayout{row_count, kColumnCount}, 320,
                      TileSelection{0b1011})
        .AddParts(row_count);
  }
  for (size_t step = 0; !members_[0].IsDone(); ++step)
    EXPECT_EQ(RunStep(multiplier, members_[step % 3], 1), step % 3 == 1 ? 8 : 9);
  for (const Member& member : members_) member.ExpectExactShare(shard);
}

}  // namespace
}  // namespace codedlm::coding
