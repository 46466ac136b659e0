#include "coordinator/control/state/store_schema.h"

#include <gtest/gtest.h>

#include "answer/response_options.h"
#include "coordinator/control/state/stored_spec.pb.h"

namespace codedlm::coordinator {
namespace {

// A coordinator of version 1 reads only the field model_digest, and runs a request if it is its
// own.
TEST(StoreSchemaTest, ExtendedParametersHideTheModelFromVersion1) {
  constexpr size_t kHeaderSize = 9;
  for (const uint32_t top_k : {0, 5}) {
    const RequestRecord request{
        .id = "id",
        .spec = {.parameters = {.max_token_count = 1, .sampling = {.top_k = top_k}}},
        .model_digest = {1}};
    const store::Transaction::Put put = EncodeSpec(request);
    proto::SpecValue value;
    ASSERT_TRUE(value.ParseFromString(put.value.substr(kHeaderSize)));
    EXPECT_EQ(ReadDigest(value.model_digest()) == request.model_digest, top_k == 0);
    RequestRecord decoded;
    ASSERT_TRUE(DecodeSpec({.key = put.key, .value = put.value}, decoded).IsOk());
    EXPECT_EQ(decoded.model_digest, request.model_digest);
    EXPECT_EQ(decoded.spec.parameters, request.spec.parameters);
  }
}

// Release 0.3.0 passes each field that its SpecValue lacks to DecodeInferenceParameters.
TEST(StoreSchemaTest, HeldToolCallsAreAnUnknownParameterForAnEarlierVersion) {
  constexpr size_t kHeaderSize = 9;
  for (const bool holds_tool_calls : {false, true}) {
    const RequestRecord request{
        .id = "id",
        .spec = {.parameters = {.max_token_count = 1, .grammar = R"({"json":{}})"},
                 .api_options =
                     answer::EncodeResponseOptions({.holds_tool_calls = holds_tool_calls})},
        .model_digest = {1}};
    const store::Transaction::Put put = EncodeSpec(request);
    proto::SpecValue value;
    ASSERT_TRUE(value.ParseFromString(put.value.substr(kHeaderSize)));
    EXPECT_EQ(value.has_holds_tool_calls(), holds_tool_calls);
    RequestRecord decoded;
    ASSERT_TRUE(DecodeSpec({.key = put.key, .value = put.value}, decoded).IsOk());
    EXPECT_EQ(decoded.model_digest, request.model_digest);
  }
}

// Release 0.3.0 passes the value of each unknown key to DecodeSlot.
TEST(StoreSchemaTest, NodeRecordIsNoDamageForAnEarlierVersion) {
  const NodeKey node{.is_coordinator = true, .id = 2};
  const NodeRecord record{7, 14, 8, "chain", "digest"};
  const store::Transaction::Put put = EncodeNode(node, record);
  const store::KeyChange change{.key = put.key, .value = put.value};
  EXPECT_TRUE(DecodeSlot(change).IsOk());
  EXPECT_EQ(*DecodeNode(change), std::pair(node, record));
}

}  // namespace
}  // namespace codedlm::coordinator
