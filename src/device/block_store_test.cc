#include "device/block_store.h"

#include <gtest/gtest.h>

namespace codedlm::device {
namespace {

constexpr size_t kShareBytes = 1000;
constexpr size_t kChargedBytes = kShareBytes + protocol::kDeviceBlockOverheadBytes;

class BlockStoreTest : public ::testing::Test {
 protected:
  BlockStoreTest() { store_.SetBudget(2 * kChargedBytes); }

  bool StoreBlock(uint8_t name) {
    return store_.StoreBlock({name}, MakeSharedBytes(Bytes(kShareBytes)));
  }
  bool HasBlock(uint8_t name) const { return store_.FindShare({name}) != nullptr; }

  BlockStore store_;
};

TEST_F(BlockStoreTest, EvictsLeastRecentlyReleasedBlock) {
  for (const uint8_t name : {1, 2}) {
    store_.RetainBlock({name}, 0);
    ASSERT_TRUE(StoreBlock(name));
  }
  store_.ReleaseBlock({2}, 0);
  store_.ReleaseBlock({1}, 0);
  ASSERT_TRUE(StoreBlock(3));
  EXPECT_TRUE(HasBlock(1));
  EXPECT_FALSE(HasBlock(2));
  EXPECT_EQ(store_.GetUsedBytes(), 2 * kChargedBytes);
}

TEST_F(BlockStoreTest, RefusesBlockUntilLastHolderReleasesAnother) {
  for (const uint8_t name : {1, 2}) {
    ASSERT_TRUE(StoreBlock(name));
    store_.RetainBlock({name}, 0);
    store_.RetainBlock({name}, 1);
  }
  store_.ReleaseAllBlocks(0);
  EXPECT_FALSE(StoreBlock(3));
  store_.ReleaseBlock({2}, 1);
  EXPECT_TRUE(StoreBlock(3));
  EXPECT_TRUE(HasBlock(1));
}

TEST_F(BlockStoreTest, EvictsReleasedBlocksBeforeUnpinnedOnesAndReportsThose) {
  std::vector<std::pair<uint8_t, uint32_t>> evictions;
  store_.SetEvictionHandler(
      [&](const Digest& name, uint32_t holders) { evictions.emplace_back(name[0], holders); });
  for (const uint8_t name : {1, 2, 3, 4}) store_.RetainBlock({name}, 2);
  for (const uint8_t name : {1, 2}) ASSERT_TRUE(StoreBlock(name));
  store_.SetPinned({1}, 2, false);
  store_.ReleaseBlock({2}, 2);
  ASSERT_TRUE(StoreBlock(3));
  EXPECT_TRUE(HasBlock(1));
  ASSERT_TRUE(StoreBlock(4));
  EXPECT_FALSE(HasBlock(1));
  EXPECT_EQ(evictions, (decltype(evictions){{1, 0b100}}));
  EXPECT_EQ(store_.GetHolders({1}), 0b100);
  EXPECT_FALSE(StoreBlock(1));
}

TEST_F(BlockStoreTest, PinsOfAHolderDoNotCountWhileItIsSilent) {
  for (const uint8_t name : {1, 2}) {
    store_.RetainBlock({name}, 0);
    ASSERT_TRUE(StoreBlock(name));
  }
  store_.RetainBlock({1}, 1);
  store_.RetainBlock({3}, 1);
  store_.SetSilentHolders(0b01);
  store_.SetSilentHolders(0);
  EXPECT_FALSE(StoreBlock(3));
  store_.SetSilentHolders(0b01);
  EXPECT_TRUE(StoreBlock(3));
  EXPECT_TRUE(HasBlock(1));
  EXPECT_FALSE(HasBlock(2));
}

TEST_F(BlockStoreTest, RewriteNeedsNoExtraRoom) {
  store_.RetainBlock({1}, 0);
  for (const uint8_t name : {1, 2, 1, 2}) EXPECT_TRUE(StoreBlock(name));
  EXPECT_TRUE(HasBlock(1));
  EXPECT_EQ(store_.GetUsedBytes(), 2 * kChargedBytes);
}

TEST_F(BlockStoreTest, SmallerBudgetKeepsHeldBlocks) {
  store_.RetainBlock({1}, 0);
  for (const uint8_t name : {1, 2}) ASSERT_TRUE(StoreBlock(name));
  store_.SetBudget(0);
  EXPECT_TRUE(HasBlock(1));
  EXPECT_FALSE(HasBlock(2));
}

TEST_F(BlockStoreTest, LimitsHeldNames) {
  Digest name{};
  for (size_t index = 0; index < BlockStore::kMaxHeldBlockCount; ++index) {
    std::memcpy(name.data(), &index, sizeof(index));
    ASSERT_TRUE(store_.RetainBlock(name, 0));
  }
  EXPECT_TRUE(store_.RetainBlock(name, 1));
  name.back() = 1;
  EXPECT_FALSE(store_.RetainBlock(name, 0));
  store_.ReleaseAllBlocks(0);
  EXPECT_TRUE(store_.RetainBlock(name, 0));
}

}  // namespace
}  // namespace codedlm::device
