#include "answer/json_extractor.h"

#include <fmt/format.h>

#include <array>

#include "schema/schema_outline.h"
#include "text/text_search.h"

namespace codedlm::answer {
namespace {

constexpr std::string_view kFence = "```";

bool IsWhitespace(char byte) { return text::kAsciiWhitespace.find(byte) != std::string_view::npos; }

}  // namespace

void JsonExtractor::ScanText(std::string_view text, bool is_last) {
  while (stage_ < Stage::kValue) {
    if (!ScanLiteral(text)) return;
  }
  if (stage_ == Stage::kValue) ScanValue(text);
  if (!is_last) return;
  std::string rest(text.substr(scan_offset_));
  std::erase_if(rest, IsWhitespace);
  is_closed_ = !closing_.starts_with('}') || rest.starts_with('}');
  if (!closing_.starts_with(rest)) end_ = text.size();
}

bool JsonExtractor::ScanLiteral(std::string_view text) {
  static const std::string kQuotedName = fmt::format(R"("{}")", schema::kWrapperName);
  const std::array<std::string_view, 5> literals = {kFence, "json", "{", kQuotedName, ":"};
  const std::string_view literal = literals.at(static_cast<size_t>(stage_));
  scan_offset_ = text::SkipWhitespace(text, scan_offset_);
  const std::string_view rest = text.substr(scan_offset_);
  const bool is_match = rest.starts_with(literal);
  if (!is_match && literal.starts_with(rest)) return false;
  if (stage_ == Stage::kBrace) brace_offset_ = scan_offset_;
  if (is_match) scan_offset_ += literal.size();

  if (stage_ == Stage::kFence && is_match) {
    closing_ = kFence;
    stage_ = Stage::kLanguage;
  } else if (stage_ <= Stage::kLanguage) {
    stage_ = is_wrapped_ ? Stage::kBrace : Stage::kValue;
  } else if (is_match) {
    stage_ = static_cast<Stage>(static_cast<int>(stage_) + 1);
    if (stage_ == Stage::kValue) closing_.insert(0, "}");
  } else {  // The model wrote no wrapper.
    scan_offset_ = brace_offset_;
    stage_ = Stage::kValue;
  }
  begin_ = end_ = scan_offset_;
  return true;
}

void JsonExtractor::ScanValue(std::string_view text) {
  if (begin_ == end_) begin_ = end_ = scan_offset_ = text::SkipWhitespace(text, scan_offset_);
  for (; scan_offset_ < text.size(); ++scan_offset_) {
    const char byte = text[scan_offset_];
    const bool is_outside = nesting_.depth == 0 && !nesting_.is_in_string;
    if (is_outside && !closing_.empty() && byte == closing_.front()) {
      stage_ = Stage::kClosing;
      return;
    }
    nesting_.AcceptByte(byte);
    if (!is_outside || !IsWhitespace(byte)) end_ = scan_offset_ + 1;
  }
}

}  // namespace codedlm::answer
