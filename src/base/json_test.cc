#include "base/json.h"

#include <gmock/gmock.h>

namespace codedlm {
namespace {

using ::testing::HasSubstr;

TEST(JsonTest, HasTrueMemberAgreesWithTheWholeParser) {
  for (const char* text :
       {R"({"a":[[1],{"b":2}],"key":true,"c":"\ud83d"})", R"({"a":{"key":true}})",
        R"({"key":[true]})", R"({"key":1})", R"({"key":true,"key":false})", R"([true])",
        R"({"key":true,"key":null})", R"({"key":true,)", "true"}) {
    const Result<Json> object = ParseJsonObject(text);
    EXPECT_EQ(HasTrueMember(text, "key"), object.IsOk() && GetMember(*object, "key") == true)
        << text;
  }
}

TEST(OrderedJsonTest, EqualsTheResultOfTheLibrary) {
  for (const std::string text :
       {R"({"b":1,"a":{"z":[],"y":{}},"b":[2,-3,0.5,18446744073709551615],"":null})",
        R"([[["a",true]],{"k":"\u00e9"}])", "\xef\xbb\xbf 7", R"("text")"}) {
    EXPECT_EQ(ParseOrderedJson(text)->dump(), OrderedJson::parse(text).dump());
  }
  for (const char* text : {"", "{", "[1,]", "1 2", "1e999"}) {
    EXPECT_THAT(ParseOrderedJson(text).GetStatus().GetMessage(), HasSubstr("invalid JSON: "));
  }
}

TEST(OrderedJsonTest, MemberLimitAlsoAppliesToAValueThatARepeatedNameReplaces) {
  Json object;
  while (object.size() < kMaxOrderedMemberCount) object[std::to_string(object.size())] = 0;
  const auto parse_document = [&] {
    return ParseOrderedJson(fmt::format(R"({{"a":{},"a":1}})", object.dump())).GetStatus();
  };
  EXPECT_TRUE(parse_document().IsOk());
  object["last"] = 0;
  EXPECT_THAT(parse_document().GetMessage(), HasSubstr("more than 1024 members"));
}

TEST(OrderedJsonTest, LimitsTheNumberOfContainers) {
  Json array(kMaxOrderedContainerCount - 1, Json::object());
  EXPECT_TRUE(ParseOrderedJson(array.dump()).IsOk());
  array.push_back(Json::array());
  EXPECT_THAT(ParseOrderedJson(array.dump()).GetStatus().GetMessage(),
              HasSubstr("more than 65536 arrays and objects"));
}

}  // namespace
}  // namespace codedlm
