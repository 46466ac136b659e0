#include "client/answer_printer.h"

#include <gmock/gmock.h>

#include <sstream>

namespace codedlm::client {
namespace {

Json MakeChatChunk(const char* member, const char* text, const Json& finish_reason = nullptr) {
  return {{"choices", {{{"delta", {{member, text}}}, {"finish_reason", finish_reason}}}}};
}

TEST(AnswerPrinterTest, KeepsReasoningAndNoticesOutOfTheAnswer) {
  std::ostringstream answer, notices;
  AnswerPrinter printer({answer}, {notices});
  printer.PrintComment(R"(progress {"phase":"queued","queue_position":3})");
  printer.PrintChunk(MakeChatChunk("reasoning_content", "37 x 0.75"));
  printer.PrintComment("paused: 9 devices");
  printer.PrintComment("paused: 9 devices");
  printer.PrintChunk(MakeChatChunk("content", "27.75", "length"));
  printer.FinishLine();
  EXPECT_EQ(answer.str(), "27.75\n");
  EXPECT_THAT(notices.str(),
              ::testing::StartsWith("[reasoning]\n37 x 0.75\n[paused: 9 devices]\n[answer]\n"
                                    "[The answer is cut off"));
}

TEST(AnswerPrinterTest, ReplacesTheProgressLineOnATerminal) {
  std::ostringstream terminal;
  AnswerPrinter printer({terminal, true}, {terminal, true});
  printer.PrintComment(R"(progress {"phase":"queued","queue_position":3})");
  printer.PrintComment(R"(progress {"phase":"prompt","done_tokens":128,"total_tokens":1000})");
  printer.PrintComment(R"(progress {"phase":"unknown"})");
  printer.PrintChunk(MakeChatChunk("content", "Yes", "stop"));
  printer.FinishLine();
  EXPECT_EQ(
      terminal.str(),
      "[position 3 in the queue]\r\x1b[K[reading the prompt: 128 of 1000 tokens]\r\x1b[KYes\n");
}

}  // namespace
}  // namespace codedlm::client
