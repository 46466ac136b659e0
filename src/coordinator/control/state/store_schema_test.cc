#include "coordinator/control/state/store_schema.h"

#include <gtest/gtest.h>

namespace codedlm::coordinator {
namespace {

TEST(StoreSchemaTest, SpecKeepsItsModelAndParameters) {
  const RequestRecord request{
      .id = "id",
      .spec = {.parameters = {.max_token_count = 1, .sampling = {.top_k = 5}}},
      .model_digest = {1}};
  const store::Transaction::Put put = EncodeSpec(request);
  RequestRecord decoded;
  ASSERT_TRUE(DecodeSpec({.key = put.key, .value = put.value}, decoded).IsOk());
  EXPECT_EQ(decoded.model_digest, request.model_digest);
  EXPECT_EQ(decoded.spec.parameters, request.spec.parameters);
}

// Release 0.4.0 passes the value of each unknown key to DecodeSlot.
TEST(StoreSchemaTest, NodeRecordIsNoDamageForAnEarlierVersion) {
  const NodeKey node{.is_coordinator = true, .id = 2};
  const NodeRecord record{7, 14, 8, "chain", "digest"};
  const store::Transaction::Put put = EncodeNode(node, record);
  const store::KeyChange change{.key = put.key, .value = put.value};
  EXPECT_TRUE(DecodeSlot(change).IsOk());
  EXPECT_EQ(*DecodeNode(change), std::pair(node, record));
}

TEST(StoreSchemaTest, TokenRecordOfAnEarlierVersionNamesNoPeerForItsTokens) {
  const uint32_t size = kTokensPerRecord;
  const std::vector<TokenId> answer(3 * size);
  RequestRecord request{.id = "id"};
  const auto apply_record = [&](uint32_t token_index, const PeerRanges& ranges) {
    const auto put = EncodeTokenRecord(request, answer, {}, token_index, 0, {}, {}, ranges);
    EXPECT_TRUE(DecodeTokenRecord({.key = put.key, .value = put.value}, request).IsOk());
  };
  const PeerRanges ranges = {{1, "north"}, {size + 1, ""}, {size + 2, "south"}};
  for (const uint32_t index : {0U, size, 2 * size}) apply_record(index, ranges);
  EXPECT_EQ(request.peer_ranges, ranges);
  apply_record(2 * size, {});
  EXPECT_EQ(FindPeerName(request.peer_ranges, 2 * size - 1), "south");
  EXPECT_EQ(FindPeerName(request.peer_ranges, 2 * size), "");
}

}  // namespace
}  // namespace codedlm::coordinator
