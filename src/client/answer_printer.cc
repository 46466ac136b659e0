#include "client/answer_printer.h"

#include <fmt/format.h>

#include "client/station_client.h"
#include "client/terminal_text.h"

namespace codedlm::client {
namespace {

constexpr std::string_view kProgressPrefix = "progress ";
constexpr std::string_view kEraseLine = "\r\x1b[K";

// Returns an empty string for a phase that this version does not know.
std::string DescribeProgress(std::string_view json_text) {
  const Result<Json> progress = ParseJsonObject(json_text);
  if (!progress.IsOk()) return "";
  const auto format_member = [&](std::string_view key) {
    return FormatJson(GetMember(*progress, key));
  };
  const std::string phase = GetText(*progress, "phase");
  if (phase == "queued") return "position " + format_member("queue_position") + " in the queue";
  if (phase != "prompt" && phase != "recomputing") return "";
  return fmt::format("{}: {} of {} tokens",
                     phase == "prompt" ? "reading the prompt" : "recovering the answer",
                     format_member("done_tokens"), format_member("total_tokens"));
}

}  // namespace

void AnswerPrinter::PrintChunk(const Json& chunk) {
  last_pause_.clear();
  for (const Json& choice : GetMember(chunk, "choices")) {
    const Json& delta = GetMember(choice, "delta");
    const std::string reasoning = GetText(delta, "reasoning_content");
    if (!reasoning.empty() && !std::exchange(has_reasoning_, true)) PrintNotice("reasoning");
    PrintText(LineContent::kReasoning, reasoning);
    const std::string text = GetText(delta, "content") + GetText(choice, "text");
    if (has_reasoning_ && !text.empty() && !std::exchange(is_answer_announced_, true)) {
      PrintNotice("answer");
    }
    PrintText(LineContent::kAnswer, text);
    if (GetMember(choice, "finish_reason") == "length") {
      FinishLine();
      PrintNotice("The answer is cut off: it reached --max-tokens or the end of the context.");
    }
  }
  std::vector<std::string> station_names;
  for (const Json& name : GetMember(chunk, "computed_at")) {
    if (name.is_string()) station_names.push_back(name);
  }
  if (station_names.empty()) return;
  FinishLine();
  PrintNotice(fmt::format("Computed at {}.", fmt::join(station_names, ", ")));
}

void AnswerPrinter::PrintComment(std::string_view comment) {
  if (comment.starts_with(kProgressPrefix)) {
    const std::string description = DescribeProgress(comment.substr(kProgressPrefix.size()));
    if (description.empty() || !notice_output_.is_terminal) return;
    StartNewLine();
    notice_output_.stream << '[' << ReplaceControlCharacters(description) << ']' << std::flush;
    line_content_ = LineContent::kProgress;
    return;
  }
  const bool is_pause = comment.starts_with("paused");
  if (is_pause && comment != last_pause_) PrintNotice(comment);
  last_pause_ = is_pause ? comment : "";
}

void AnswerPrinter::PrintNotice(std::string_view notice) {
  StartNewLine();
  notice_output_.stream << '[' << ReplaceControlCharacters(notice) << ']' << std::endl;
}

void AnswerPrinter::FinishLine() {
  if (line_content_ != LineContent::kAnswer) StartNewLine();
  if (is_answer_line_open_) PrintText(LineContent::kAnswer, "\n");
}

void AnswerPrinter::PrintText(LineContent content, std::string_view text) {
  if (text.empty()) return;
  if (line_content_ != content) StartNewLine();
  const TextOutput& output = content == LineContent::kAnswer ? answer_output_ : notice_output_;
  output.stream << (output.is_terminal ? ReplaceControlCharacters(text) : text) << std::flush;
  line_content_ = text.ends_with('\n') ? LineContent::kNone : content;
  if (content == LineContent::kAnswer) is_answer_line_open_ = !text.ends_with('\n');
}

void AnswerPrinter::StartNewLine() {
  const LineContent content = std::exchange(line_content_, LineContent::kNone);
  if (content == LineContent::kNone) return;
  notice_output_.stream << (content == LineContent::kProgress ? kEraseLine : "\n") << std::flush;
}

}  // namespace codedlm::client
