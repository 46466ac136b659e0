#include "base/utf8.h"

#include <gtest/gtest.h>

namespace codedlm {
namespace {

// Writes each U+FFFD as "?".
std::string DecodeByteByByte(std::string_view bytes) {
  Utf8Decoder decoder;
  std::string text;
  for (const char byte : bytes) text += decoder.DecodeBytes({&byte, 1});
  text += decoder.FinishStream();
  for (size_t offset = 0; (offset = text.find("\ufffd")) != std::string::npos;) {
    text.replace(offset, 3, "?");
  }
  return text;
}

TEST(Utf8Test, KeepsTheBoundariesOfEachLength) {
  const std::string text = "\x7f\u0080\u07ff\u0800\ud7ff\ue000\U00010000\U0010ffff";
  EXPECT_EQ(DecodeByteByByte(text), text);
  EXPECT_TRUE(IsValidUtf8(text));
}

TEST(Utf8Test, ReplacesEachMaximalIllFormedSubsequence) {
  EXPECT_EQ(DecodeByteByByte("\xc0\xaf"), "??");
  EXPECT_EQ(DecodeByteByByte("\xe0\x9f\x80"), "???");
  EXPECT_EQ(DecodeByteByByte("\xed\xa0\x80"), "???");
  EXPECT_EQ(DecodeByteByByte("\xf0\x8f\x80\x80"), "????");
  EXPECT_EQ(DecodeByteByByte("\xf4\x90\x80\x80"), "????");
  EXPECT_EQ(DecodeByteByByte("\xf0\x9f\x8cx\xe2\x82"), "?x?");
  EXPECT_FALSE(IsValidUtf8("\xe2\x82"));
}

TEST(Utf8Test, TruncatesBetweenCharacters) {
  EXPECT_EQ(TruncateUtf8("a\u20acb", 3), "a");
  EXPECT_EQ(TruncateUtf8("a\u20acb", 4), "a\u20ac");
}

}  // namespace
}  // namespace codedlm
