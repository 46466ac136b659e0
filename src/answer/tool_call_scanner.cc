#include "answer/tool_call_scanner.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <map>
#include <utility>

#include "base/utf8.h"
#include "schema/exact_json.h"
#include "text/text_search.h"

namespace codedlm::answer {
namespace {

// A call's arguments are inside its object, and that may be inside an array.
constexpr int kMaxValidatedCallDepth = schema::kMaxAnswerDepth + 2;
// The search continues inside a rejected candidate, so the depth limit bounds how often a byte is
// read. After this number of rejected candidates beyond kMaxJsonDepth, that limit applies again.
constexpr size_t kMaxDeepRejectionCount = 8;
// Of a name, an id and their tags in the format kMinistral.
constexpr size_t kMaxCallHeadSize = 256;

// A validated call may be whatever the validator accepts, such as a number beyond a double. Other
// records keep the limits of version 0.3.0, which may have served them.
bool IsValidJson(const ResponseOptions& response, std::string_view text) {
  return ParseOrderedJson(text).IsOk() ||
         (response.holds_tool_calls && schema::ParseExactJson(text, kMaxValidatedCallDepth));
}

// Returns the text that the JSON string `literal` holds, or else `literal` itself.
std::string UnquoteJsonString(std::string_view literal) {
  return literal.starts_with('"') ? ParseOrderedJson(literal)->get<std::string>()
                                  : std::string(literal);
}

// `json` is valid. An object with a member that a call cannot return is not a call.
std::optional<text::ToolCall> ConvertToToolCall(const ResponseOptions& response,
                                                std::string_view json) {
  if (!json.starts_with('{')) return std::nullopt;
  const std::vector<std::string_view> parts = text::SplitJsonContainer(json);
  std::map<std::string, std::string_view> members;
  for (size_t index = 0; index < parts.size(); index += 2) {
    std::string key = UnquoteJsonString(parts[index]);
    if (key == "parameters" || key == "args") key = "arguments";
    if (!members.emplace(key, parts[index + 1]).second) return std::nullopt;
  }
  const bool is_bare = response.tool_call_format == text::ToolCallFormat::kLlama;
  const bool has_arguments = members.contains("arguments");
  const size_t known_count = has_arguments ? 2 + members.count("type") + members.count("id") : 1;
  if (members.size() != known_count || !members["name"].starts_with('"')) return std::nullopt;

  const std::string_view arguments = has_arguments ? members["arguments"] : "null";
  text::ToolCall call{
      .name = UnquoteJsonString(members["name"]),
      .arguments = arguments == "null" && !is_bare ? "{}" : UnquoteJsonString(arguments)};
  std::string_view object = SkipByteOrderMark(call.arguments);
  if (!response.has_strict_decoding) object = object.substr(0, object.find('\0'));
  if (!IsValidJson(response, object) || object[text::SkipWhitespace(object, 0)] != '{' ||
      std::ranges::count(response.function_names, call.name) == 0) {
    return std::nullopt;
  }
  if (is_bare && response.has_strict_functions && !response.holds_tool_calls) {
    // For a record of version 0.3.0, the schema was checked only after this spelling.
    const std::string_view head = json.substr(0, arguments.data() - json.data());
    if (!head.substr(0, text::FindTrimmedEnd(head, 0, 0))
             .ends_with(FormatCallHead(text::ToolCallFormat::kLlama, call.name))) {
      return std::nullopt;
    }
  }
  return call;
}

// `json` is a valid part of `text`. Returns nothing unless it is a call, an array of calls, or the
// arguments of a permitted function `name`.
std::vector<TextPart> ConvertToCallParts(const ResponseOptions& response, std::string_view text,
                                         std::string_view json,
                                         const std::optional<std::string>& name) {
  if (name) {
    if (!json.starts_with('{') || std::ranges::count(response.function_names, *name) == 0)
      return {};
    const size_t begin = json.data() - text.data();
    return {{begin, begin + json.size(),
             text::ToolCall{.name = *name, .arguments = std::string(json)}}};
  }
  std::vector<TextPart> calls;
  for (const std::string_view element :
       json.starts_with('[') ? text::SplitJsonContainer(json) : std::vector{json}) {
    const size_t begin = element.data() - text.data();
    calls.push_back({begin, begin + element.size(), ConvertToToolCall(response, element)});
    if (!calls.back().call) return {};
  }
  return calls;
}

}  // namespace

std::string_view GetToolCallTag(text::ToolCallFormat format) {
  if (format == text::ToolCallFormat::kTagged) return text::kToolCallStartTag;
  const bool is_mistral =
      format == text::ToolCallFormat::kMistral || format == text::ToolCallFormat::kMinistral;
  return is_mistral ? text::kMistralToolCallTag : "";
}

std::vector<std::string_view> ListToolCallTags(text::ToolCallFormat format) {
  if (format == text::ToolCallFormat::kTagged)
    return {text::kToolCallStartTag, text::kToolCallEndTag};
  if (format == text::ToolCallFormat::kMinistral)
    return {text::kMistralToolCallTag, text::kMistralCallIdTag, text::kMistralArgumentsTag};
  return {GetToolCallTag(format)};
}

std::string FormatCallHead(text::ToolCallFormat format, std::string_view function_name) {
  return fmt::format(R"("name": "{}", "{}":)", function_name,
                     format == text::ToolCallFormat::kLlama ? "parameters" : "arguments");
}

std::vector<TextPart> ToolCallScanner::ScanText(const ResponseOptions& response,
                                                std::string_view text, bool is_last) {
  for (bool has_advanced = true; has_advanced;) {
    if (!candidate_) {
      has_advanced = FindCandidate(response, text, is_last);
    } else if (response.tool_call_format == text::ToolCallFormat::kMinistral && !candidate_->name) {
      has_advanced = ReadCandidateName(text, is_last, *candidate_);
    } else if (candidate_->calls.empty()) {
      has_advanced = ReadCandidateJson(response, text, is_last, *candidate_);
    } else {
      has_advanced = ReadCandidateEnd(response, text, is_last, *candidate_);
    }
  }
  return std::exchange(parts_, {});
}

bool ToolCallScanner::FindCandidate(const ResponseOptions& response, std::string_view text,
                                    bool is_last) {
  const bool is_bare = response.tool_call_format == text::ToolCallFormat::kLlama;
  const std::string_view tag = GetToolCallTag(response.tool_call_format);
  if (tag.empty() && !is_bare) {
    ReleaseText(text, text.size());
    return false;
  }
  size_t start = is_bare ? std::min(text.find_first_of("{[", scan_offset_), text.size())
                         : text::FindTagStart(text, scan_offset_, tag);
  const bool is_found = start < text.size() && text.substr(start).starts_with(tag);
  if (is_last && !is_found) start = text.size();
  ReleaseText(text, text::FindTrimmedEnd(text.substr(0, start), scan_offset_, 0));
  if (is_last && !is_found && !follows_call_) ReleaseText(text, text.size());
  scan_offset_ = is_found ? start + tag.size() : start;
  if (is_found) candidate_ = Candidate{.tag_end = scan_offset_};
  return is_found;
}

bool ToolCallScanner::ReadCandidateName(std::string_view text, bool is_last, Candidate& candidate) {
  const std::string_view head = text.substr(candidate.tag_end, kMaxCallHeadSize);
  const size_t head_size = head.find(text::kMistralArgumentsTag);
  if (head_size == std::string_view::npos) {
    if (!is_last && head.size() < kMaxCallHeadSize) return false;
    RejectCandidate(text, candidate.tag_end);
    return true;
  }
  const std::string_view name =
      head.substr(0, std::min(head_size, head.find(text::kMistralCallIdTag)));
  // Another call has started before the arguments.
  if (head.find(text::kMistralToolCallTag) < head_size) {
    RejectCandidate(text, candidate.tag_end);
    return true;
  }
  candidate.name = boost::algorithm::trim_copy(std::string(name));
  scan_offset_ = candidate.tag_end + head_size + text::kMistralArgumentsTag.size();
  return true;
}

bool ToolCallScanner::ReadCandidateJson(const ResponseOptions& response, std::string_view text,
                                        bool is_last, Candidate& candidate) {
  const bool is_bare = response.tool_call_format == text::ToolCallFormat::kLlama;
  text::JsonNesting& nesting = candidate.nesting;
  if (nesting.depth == 0)
    candidate.json_begin = scan_offset_ = text::SkipWhitespace(text, scan_offset_);
  const int max_depth = response.holds_tool_calls && deep_rejection_count_ < kMaxDeepRejectionCount
                            ? kMaxValidatedCallDepth
                            : kMaxJsonDepth;
  bool is_open = true;
  while (is_open && scan_offset_ < text.size()) {
    is_open =
        nesting.AcceptByte(text[scan_offset_++]) && nesting.depth > 0 && nesting.depth <= max_depth;
    candidate.is_deep |= nesting.depth > kMaxJsonDepth;
  }
  if (is_open && !is_last) return false;
  const std::string_view json = text.substr(0, scan_offset_).substr(candidate.json_begin);
  const bool is_valid = nesting.depth == 0 && json.size() > 1 && IsValidJson(response, json);
  if (is_valid) candidate.calls = ConvertToCallParts(response, text, json, candidate.name);
  if (!candidate.calls.empty()) return true;
  if (!is_valid && candidate.is_deep) ++deep_rejection_count_;
  // An object inside a JSON answer is not a call.
  RejectCandidate(text, is_valid ? scan_offset_ : candidate.tag_end + (is_bare ? 1 : 0));
  return true;
}

bool ToolCallScanner::ReadCandidateEnd(const ResponseOptions& response, std::string_view text,
                                       bool is_last, Candidate& candidate) {
  const bool is_tagged = response.tool_call_format == text::ToolCallFormat::kTagged;
  const std::string_view end_tag = is_tagged ? text::kToolCallEndTag : ";";
  scan_offset_ = text::SkipWhitespace(text, scan_offset_);
  const std::string_view rest = text.substr(scan_offset_);
  if (rest.starts_with(end_tag) || (is_last && end_tag.starts_with(rest))) {
    released_size_ = scan_offset_ += std::min(rest.size(), end_tag.size());
  } else if (!is_tagged || rest.starts_with(text::kToolCallStartTag)) {
    if (rest.empty()) return false;
    released_size_ = text::FindTrimmedEnd(text.substr(0, scan_offset_), candidate.json_begin, 0);
  } else {
    if (!is_last && (end_tag.starts_with(rest) || text::kToolCallStartTag.starts_with(rest)))
      return false;
    RejectCandidate(text, candidate.tag_end);
    return true;
  }
  std::ranges::move(candidate.calls, std::back_inserter(parts_));
  candidate_.reset();
  follows_call_ = true;
  return true;
}

void ToolCallScanner::RejectCandidate(std::string_view text, size_t end) {
  candidate_.reset();
  scan_offset_ = end;
  ReleaseText(text, end);
}

void ToolCallScanner::ReleaseText(std::string_view text, size_t end) {
  if (end <= released_size_) return;
  const size_t begin =
      follows_call_ && !has_text_ ? text::SkipWhitespace(text, released_size_) : released_size_;
  parts_.push_back({begin, end});
  released_size_ = end;
  has_text_ = true;
  follows_call_ = false;
}

}  // namespace codedlm::answer
