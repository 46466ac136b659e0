// Tokens and masks are the same with every version of PCRE2 and utf8proc. Each digest covers all
// characters, and was recorded with PCRE2 10.42 and utf8proc 2.8, unchanged. If a later library
// fails, extend FindStableCharacter; a new digest would mean other tokens for released models.

#include <gtest/gtest.h>

#include <functional>

#include "base/digest.h"
#include "schema/character_set.h"
#include "text/jinja/marked_text.h"
#include "text/split_pattern.h"
#include "text/word_splitter.h"

namespace codedlm::text {
namespace {

std::string FormatShortDigest(std::string_view text) {
  return FormatHex(ComputeDigest(ViewBytes(text))).substr(0, 16);
}

std::string DigestAllCharacters(const std::function<std::string(const std::string&)>& convert) {
  std::string results;
  for (int32_t code_point = 0; code_point <= int32_t{schema::kMaxCodePoint}; ++code_point) {
    if (const std::optional<std::string> character = EncodeCodePoint(code_point))
      results += convert(*character);
  }
  return FormatShortDigest(results);
}

TEST(UnicodeStabilityTest, SplitPatternsHaveTheClassesOfUnicode14) {
  const SplitPattern pattern =
      *SplitPattern::Compile(R"(\p{Ll}a|\p{L}a1|\p{N}a1-|\p{M}a1-b|\sa1-b2|[\p{P}\p{S}]a1-b2-)");
  EXPECT_EQ(DigestAllCharacters([&](const std::string& character) {
              std::vector<std::string> pieces;
              EXPECT_TRUE(pattern.SplitText(character + "a1-b2-c", pieces).IsOk());
              return pieces.front();
            }),
            "7ddbb40d09f97ef5");
}

TEST(UnicodeStabilityTest, LiteralRangeMatchesALaterCharacter) {
  std::vector<std::string> pieces;
  ASSERT_TRUE(SplitPattern::Compile("[\u1c80-\u1c8f]")->SplitText("a\u1c89b", pieces).IsOk());
  EXPECT_EQ(pieces, (std::vector<std::string>{"a", "\u1c89", "b"}));
}

TEST(UnicodeStabilityTest, NfcIsThatOfUnicode15) {
  const WordSplitter splitter = *WordSplitter::Create(
      Json::parse(R"({"normalizer": {"type": "NFC"}, "model": {"type": "BPE"}})"));
  EXPECT_EQ(DigestAllCharacters([&](const std::string& character) {
              return splitter.SplitText("e" + character + "\u0323\u0307", true)->front();
            }),
            "8935dca8ab168bdd");
}

// Python's upper, lower and strip give this digest too.
TEST(UnicodeStabilityTest, CaseAndWhitespaceAreThoseOfUnicode15) {
  EXPECT_EQ(DigestAllCharacters([](const std::string& character) {
              const MarkedText text = MarkedText::FromContent(character + "\u03a3");
              return text.ConvertCase(true).GetText() + text.ConvertCase(false).GetText() +
                     text.StripCharacters(true, true).GetText();
            }),
            "e9b63cf127ff71ac");
}

TEST(UnicodeStabilityTest, SchemaPatternsHaveTheCategoriesOfUnicode15) {
  std::string boundaries;
  for (const char* name : {"L", "Ll", "Lu", "Lo", "M", "Mn", "N", "Nd", "P", "S", "Z", "Cn"}) {
    const schema::CharacterSet category = schema::CharacterSet::FindCategory(name).value();
    for (const uint32_t boundary : category.GetBoundaries())
      boundaries += fmt::format("{},", boundary);
  }
  EXPECT_EQ(FormatShortDigest(boundaries), "98904ca611fcccf2");
}

}  // namespace
}  // namespace codedlm::text
