#include "text/word_splitter.h"

#include <utf8proc.h>

#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "base/bytes.h"
#include "base/unicode_version.h"
#include "base/utf8.h"
#include "schema/character_set.h"
#include "text/jinja/marked_text.h"
#include "text/split_pattern.h"

namespace codedlm::text {
namespace {

// What the ByteLevel pre-tokenizer's use_regex selects.
constexpr std::string_view kByteLevelPattern =
    R"('s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+)";
// Each kSpaceSymbol starts a word.
constexpr std::string_view kSpaceSymbolPattern = "\u2581[^\u2581]*";

// Each space ends a word.
constexpr std::string_view kTrailingSpacePattern = "[^ ]* |[^ ]+";

// Returns the regular expression for a Split on the string `literal`, or an empty one.
std::string_view FindLiteralSplitPattern(const Json& literal, std::string_view behavior) {
  if (literal == Json(kSpaceSymbol) && behavior == "MergedWithNext") return kSpaceSymbolPattern;
  return literal == " " && behavior == "MergedWithPrevious" ? kTrailingSpacePattern : "";
}

// A byte that is printable in Latin-1 is its own character; the others follow from U+0100.
const std::array<std::string, 256>& GetByteSpellings() {
  static const auto kSpellings = [] {
    std::array<std::string, 256> spellings;
    int32_t next_code_point = 0x100;
    for (int32_t byte = 0; byte < 256; ++byte) {
      const bool is_printable = (byte > 0x20 && byte < 0x7f) || (byte > 0xa0 && byte != 0xad);
      spellings[byte] = EncodeCodePoint(is_printable ? byte : next_code_point++).value();
    }
    return spellings;
  }();
  return kSpellings;
}

// utf8proc orders combining marks in quadratic time. Unicode's stream-safe limit is 30 in a row.
Status CheckCombiningMarks(std::string_view text) {
  constexpr int kMaxMarkCount = 256;
  int mark_count = 0;
  for (ByteView rest = ViewBytes(text); !rest.empty();) {
    int32_t code_point = 0;
    rest = rest.subspan(utf8proc_iterate(rest.data(), std::ssize(rest), &code_point));
    const bool is_mark = IsAssignedCharacter(code_point, UnicodeVersion::k15) &&
                         utf8proc_category_string(code_point)[0] == 'M';
    mark_count = is_mark ? mark_count + 1 : 0;
    if (mark_count > kMaxMarkCount) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the text has more than {} combining marks in a row", kMaxMarkCount);
    }
  }
  return {};
}

Status AppendNfc(std::string_view text, std::string& output) {
  if (text.empty()) return {};
  uint8_t* normalized = nullptr;
  const auto size =
      utf8proc_map(ViewBytes(text).data(), std::ssize(text), &normalized,
                   static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE));
  const std::unique_ptr<uint8_t, void (*)(void*)> owner(normalized, std::free);
  if (size < 0) {
    return MakeError(StatusCode::kInvalidArgument, "cannot normalize the text: {}",
                     utf8proc_errmsg(size));
  }
  output += ViewText({normalized, static_cast<size_t>(size)});
  return {};
}

// Normalizes as Unicode 15 does, where a character of a later version stays and combines with none.
Status AppendStableNfc(std::string_view text, std::string& normalized) {
  CODEDLM_RETURN_IF_ERROR(CheckCombiningMarks(text));
  size_t start = 0;
  for (std::string_view rest = text; !rest.empty();) {
    const size_t offset = text.size() - rest.size();
    if (IsAssignedCharacter(schema::TakeCodePoint(rest), UnicodeVersion::k15)) continue;
    CODEDLM_RETURN_IF_ERROR(AppendNfc(text.substr(start, offset - start), normalized));
    start = text.size() - rest.size();
    normalized += text.substr(offset, start - offset);
  }
  return AppendNfc(text.substr(start), normalized);
}

Result<MarkedText> NormalizeToNfc(const MarkedText& text) {
  MarkedText result;
  const std::string_view bytes = text.GetText();
  for (size_t start = 0, end = 0; start < bytes.size(); start = end) {
    const bool is_markup = text.IsMarkup(start, 1);
    while (end < bytes.size() && text.IsMarkup(end, 1) == is_markup) ++end;
    std::string run;
    CODEDLM_RETURN_IF_ERROR(AppendStableNfc(bytes.substr(start, end - start), run));
    result.AppendText(
        (is_markup ? MarkedText::FromMarkup : MarkedText::FromContent)(std::move(run)));
  }
  return result;
}

MarkedText ReplaceLiteral(const MarkedText& text, const std::string& literal,
                          const MarkedText& replacement) {
  MarkedText result;
  size_t start = 0;
  for (size_t end = 0;
       !literal.empty() && (end = text.GetText().find(literal, start)) != std::string::npos;
       start = end + literal.size()) {
    result.AppendText(text.GetSubstring(start, end - start));
    result.AppendText(replacement);
  }
  result.AppendText(text.GetSubstring(start));
  return result;
}

void AddPrefixSpace(std::string& piece, bool /*is_first*/) {
  if (!piece.starts_with(' ')) piece.insert(0, " ");
}

void SpellBytes(std::string& piece, bool /*is_first*/) {
  std::string spelling;
  for (const uint8_t byte : ViewBytes(piece)) spelling += GetByteSpellings()[byte];
  piece = std::move(spelling);
}

Status MakeUnsupportedError(std::string_view section, const Json& step) {
  return MakeError(StatusCode::kInvalidArgument, "unsupported {} {}: {}", section,
                   AbbreviateJson(GetMember(step, "type")), AbbreviateJson(step));
}

}  // namespace

std::optional<std::string> DecodeByteLevelSpelling(std::string_view spelling) {
  static const auto kBytes = [] {
    std::map<std::string_view, char> bytes;
    for (size_t byte = 0; byte < 256; ++byte)
      bytes[GetByteSpellings()[byte]] = static_cast<char>(byte);
    return bytes;
  }();
  std::string bytes;
  while (!spelling.empty()) {
    const auto entry = kBytes.find(TakeCharacter(spelling));
    if (entry == kBytes.end()) return std::nullopt;
    bytes += entry->second;
  }
  return bytes;
}

Result<WordSplitter> WordSplitter::Create(const Json& description) {
  WordSplitter splitter;
  CODEDLM_RETURN_IF_ERROR(splitter.AddNormalizer(GetMember(description, "normalizer")));
  CODEDLM_RETURN_IF_ERROR(splitter.AddPieceNormalizer(GetMember(description, "piece_normalizer")));
  CODEDLM_RETURN_IF_ERROR(splitter.AddPreTokenizer(GetMember(description, "pre_tokenizer")));
  if (GetMember(description.at("model"), "byte_level") == true) splitter.AddRewriteStep(SpellBytes);
  return splitter;
}

Result<MarkedText> WordSplitter::NormalizeText(MarkedText text) const {
  for (const auto& normalize : normalizers_) {
    if (text.GetText().empty()) break;
    CODEDLM_ASSIGN_OR_RETURN(text, normalize(text));
  }
  return text;
}

Result<std::vector<std::string>> WordSplitter::SplitText(std::string text, bool is_first) const {
  CODEDLM_ASSIGN_OR_RETURN(const MarkedText normalized_text,
                           NormalizeText(MarkedText::FromMarkup(std::move(text))));
  return SplitNormalizedText(normalized_text.GetText(), is_first);
}

Result<std::vector<std::string>> WordSplitter::SplitNormalizedText(std::string text,
                                                                   bool is_first) const {
  std::vector<std::string> pieces;
  pieces.push_back(std::move(text));
  for (const Step& step : steps_) {
    std::vector<std::string> output;
    for (std::string& piece : pieces) {
      if (piece.empty()) continue;
      CODEDLM_RETURN_IF_ERROR(step(std::move(piece), is_first && output.empty(), output));
    }
    pieces = std::move(output);
  }
  return pieces;
}

Status WordSplitter::AddNormalizer(const Json& normalizer) {
  const Json& type = GetMember(normalizer, "type");
  const Json& literal_pattern = GetMember(GetMember(normalizer, "pattern"), "String");
  if (type == "Sequence") {
    for (const Json& step : normalizer.at("normalizers")) {
      CODEDLM_RETURN_IF_ERROR(AddNormalizer(step));
    }
  } else if (type == "NFC") {
    normalizers_.emplace_back(NormalizeToNfc);
  } else if (type == "Prepend") {
    normalizers_.emplace_back(
        [prefix = normalizer.at("prepend").get<std::string>()](const MarkedText& text) {
          MarkedText result = MarkedText::FromMarkup(prefix);
          result.AppendText(text);
          return result;
        });
  } else if (type == "Replace" && literal_pattern.is_string()) {
    normalizers_.emplace_back(
        [literal = literal_pattern.get<std::string>(),
         replacement = MarkedText::FromMarkup(normalizer.at("content"))](const MarkedText& text) {
          return ReplaceLiteral(text, literal, replacement);
        });
  } else if (!normalizer.is_null()) {
    return MakeUnsupportedError("normalizer", normalizer);
  }
  return {};
}

Status WordSplitter::AddPieceNormalizer(const Json& normalizer) {
  const Json& type = GetMember(normalizer, "type");
  if (type == "PrefixSpace") {
    AddRewriteStep(AddPrefixSpace);
  } else if (type == "Metaspace" && normalizer.at("replacement") == Json(kSpaceSymbol) &&
             normalizer.at("whitespace_match") == "only_space") {
    AddSpaceSymbolStep(normalizer.at("prepend"));
  } else if (!normalizer.is_null()) {
    return MakeUnsupportedError("piece_normalizer", normalizer);
  }
  return {};
}

Status WordSplitter::AddPreTokenizer(const Json& pre_tokenizer) {
  const Json& type = GetMember(pre_tokenizer, "type");
  if (pre_tokenizer.is_null()) return {};
  if (type == "ByteLevel") return AddByteLevelSteps(pre_tokenizer);
  if (type == "Metaspace") return AddMetaspaceSteps(pre_tokenizer);
  if (type == "Digits") {
    return AddSplitStep(pre_tokenizer.value("individual_digits", false) ? "\\p{N}" : "\\p{N}+");
  }
  if (type == "Split") {
    const Json& regex = GetMember(pre_tokenizer.at("pattern"), "Regex");
    const Json& pattern = regex.is_object() ? regex.at("pattern") : regex;
    const std::string behavior = pre_tokenizer.value("behavior", "Isolated");
    const bool is_inverted = pre_tokenizer.value("invert", false);
    if (pattern.is_string() && (behavior == "Isolated" || (behavior == "Removed" && is_inverted)))
      return AddSplitStep(pattern.get<std::string>(), /*keeps_gaps=*/behavior == "Isolated");
    const std::string_view literal_pattern =
        FindLiteralSplitPattern(GetMember(pre_tokenizer["pattern"], "String"), behavior);
    if (!literal_pattern.empty() && !is_inverted) return AddSplitStep(literal_pattern);
  }
  if (type != "Sequence") return MakeUnsupportedError("pre_tokenizer", pre_tokenizer);
  for (const Json& step : pre_tokenizer.at("pretokenizers")) {
    CODEDLM_RETURN_IF_ERROR(AddPreTokenizer(step));
  }
  return {};
}

Status WordSplitter::AddByteLevelSteps(const Json& pre_tokenizer) {
  if (pre_tokenizer.value("add_prefix_space", true)) AddRewriteStep(AddPrefixSpace);
  if (pre_tokenizer.value("use_regex", true)) {
    CODEDLM_RETURN_IF_ERROR(AddSplitStep(kByteLevelPattern));
  }
  AddRewriteStep(SpellBytes);
  return {};
}

Status WordSplitter::AddMetaspaceSteps(const Json& pre_tokenizer) {
  if (pre_tokenizer.at("replacement").get<std::string>() != kSpaceSymbol) {
    return MakeUnsupportedError("pre_tokenizer", pre_tokenizer);
  }
  AddSpaceSymbolStep(pre_tokenizer.value("add_prefix_space", true)
                         ? pre_tokenizer.value("prepend_scheme", "always")
                         : "never");
  return pre_tokenizer.value("split", true) ? AddSplitStep(kSpaceSymbolPattern) : Status();
}

void WordSplitter::AddSpaceSymbolStep(const std::string& scheme) {
  AddRewriteStep([scheme](std::string& piece, bool is_first) {
    piece = boost::algorithm::replace_all_copy(piece, " ", kSpaceSymbol);
    const bool prepends = scheme == "always" || (scheme == "first" && is_first);
    if (prepends && !piece.starts_with(kSpaceSymbol)) piece.insert(0, kSpaceSymbol);
  });
}

Status WordSplitter::AddSplitStep(std::string_view pattern, bool keeps_gaps) {
  CODEDLM_ASSIGN_OR_RETURN(const SplitPattern compiled_pattern,
                           SplitPattern::Compile(pattern, keeps_gaps));
  steps_.emplace_back([compiled_pattern](const std::string& piece, bool /*is_first*/,
                                         std::vector<std::string>& output) {
    return compiled_pattern.SplitText(piece, output);
  });
  return {};
}

void WordSplitter::AddRewriteStep(std::function<void(std::string& piece, bool is_first)> rewrite) {
  steps_.emplace_back([rewrite = std::move(rewrite)](std::string piece, bool is_first,
                                                     std::vector<std::string>& output) {
    rewrite(piece, is_first);
    output.push_back(std::move(piece));
    return Status();
  });
}

}  // namespace codedlm::text
