#pragma once

#include <ostream>
#include <string>
#include <string_view>

#include "base/json.h"

namespace codedlm::client {

struct TextOutput {
  std::ostream& stream;
  bool is_terminal = false;
};

// Writes an answer's text to one output, and its reasoning, progress and notices to another.
class AnswerPrinter {
 public:
  AnswerPrinter(TextOutput answer_output, TextOutput notice_output)
      : answer_output_(answer_output), notice_output_(notice_output) {}

  void PrintChunk(const Json& chunk);
  // Prints a pause once. Progress goes to a terminal only, on one line that later output replaces.
  void PrintComment(std::string_view comment);
  // Prints `notice` in brackets, on a line of its own.
  void PrintNotice(std::string_view notice);
  // Ends the answer's last line.
  void FinishLine();

 private:
  // What the cursor's line holds, if both outputs go to one terminal.
  enum class LineContent { kNone, kAnswer, kReasoning, kProgress };

  void PrintText(LineContent content, std::string_view text);
  void StartNewLine();

  TextOutput answer_output_;
  TextOutput notice_output_;
  LineContent line_content_ = LineContent::kNone;
  bool is_answer_line_open_ = false;
  bool has_reasoning_ = false;
  bool is_answer_announced_ = false;
  std::string last_pause_;
};

}  // namespace codedlm::client
