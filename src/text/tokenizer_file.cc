#include "text/tokenizer_file.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "text/oniguruma_pattern.h"
#include "text/settings_file.h"
#include "text/token_id_reader.h"

namespace codedlm::text {
namespace {

// Padding and truncation apply to batches for training.
constexpr std::string_view kTokenizerMembers =
    "version added_tokens normalizer piece_normalizer pre_tokenizer model post_processor decoder "
    "role_to_token padding truncation";
constexpr std::string_view kAddedTokenMembers =
    "id content special control normalized lstrip rstrip single_word";

// The members of each supported type of step. Loading the tokenizer refuses the other types.
constexpr auto kStepMembers = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"BPE",
     "vocab merges byte_fallback byte_level continuing_subword_prefix dropout end_of_word_suffix "
     "fuse_unk ignore_merges unk_token"},
    {"ByteFallback", ""},
    {"ByteLevel", "add_prefix_space trim_offsets use_regex"},
    {"Digits", "individual_digits"},
    {"Fuse", ""},
    {"Metaspace",
     "add_prefix_space prepend prepend_scheme replacement split str_rep whitespace_match"},
    {"NFC", ""},
    {"PrefixSpace", ""},
    {"Prepend", "prepend"},
    {"Replace", "content pattern"},
    {"Sequence", "decoders normalizers pretokenizers processors"},
    {"Split", "behavior invert pattern"},
    {"Strip", "content start stop"},
    {"TemplateProcessing", "pair single special_tokens"},
});

Status ConvertSplitPattern(Json& regex) {
  Json& pattern = regex.is_object() ? regex.at("pattern") : regex;
  CODEDLM_ASSIGN_OR_RETURN(const std::string translation,
                           TranslateOnigurumaPattern(pattern.get<std::string>()));
  // Format 2.0 has a second syntax, which agrees with both others on an unchanged pattern.
  const Json& syntax = GetMember(regex, "syntax");
  if (!syntax.is_null() && syntax != "oniguruma" &&
      (syntax != "fancy_regex" || pattern != translation)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unsupported regular expression {} in the syntax {}", AbbreviateJson(pattern),
                     AbbreviateJson(syntax));
  }
  pattern = translation;
  return {};
}

Status ConvertStep(Json& step) {
  if (!step.is_object()) return {};
  // Old files omit the model's type.
  const std::string type = step.value("type", "BPE");
  const auto* const entry =
      std::ranges::find(kStepMembers, type, &std::pair<std::string_view, std::string_view>::first);
  if (entry == kStepMembers.end()) return {};
  CODEDLM_RETURN_IF_ERROR(
      RefuseUnknownMembers(step, fmt::format("type {}", entry->second)).AddContext(type));
  if (type == "Split" && step.at("pattern").contains("Regex"))
    return ConvertSplitPattern(step["pattern"]["Regex"]);
  if (type != "Sequence") return {};
  for (Json& children : step) {
    for (Json& child : children) CODEDLM_RETURN_IF_ERROR(ConvertStep(child));
  }
  return {};
}

// In `tokenizers`, the first piece is each one that starts at the original text's first byte. That
// is the first in order only if the earlier steps have neither added nor removed text.
Status CheckFirstPiece(const Json& step, bool& has_splitter, bool& has_changed_text) {
  for (const Json& child : GetMember(step, "pretokenizers"))
    CODEDLM_RETURN_IF_ERROR(CheckFirstPiece(child, has_splitter, has_changed_text));
  const Json& type = GetMember(step, "type");
  if (GetMember(step, "prepend_scheme") == "first" && has_splitter && has_changed_text) {
    return MakeError(StatusCode::kInvalidArgument,
                     "unsupported Metaspace with prepend_scheme \"first\" after steps that both "
                     "split and change the text");
  }
  has_splitter |= type != "Sequence";
  has_changed_text |=
      type == "ByteLevel" || type == "Metaspace" || GetMember(step, "behavior") == "Removed";
  return {};
}

// `tokenizers` ignores the stored id. A token has its id in the vocabulary, or else the next one
// after the vocabulary's size. If the vocabulary has gaps, that may be another token's id, so the
// stored one counts.
Status AssignAddedTokenIds(const Json& vocabulary, Json& added_tokens) {
  std::set<TokenId> used_ids;
  for (const Json& id : vocabulary) used_ids.insert(ReadTokenId(id));
  const bool has_gaps = !used_ids.empty() && *used_ids.rbegin() + size_t{1} != used_ids.size();
  std::map<std::string, TokenId> added_ids;
  for (Json& token : added_tokens) {
    CODEDLM_RETURN_IF_ERROR(
        RefuseUnknownMembers(token, kAddedTokenMembers).AddContext("added_tokens"));
    const std::string name = token.at("content");
    if (vocabulary.contains(name)) added_ids[name] = ReadTokenId(vocabulary[name]);
    if (!added_ids.contains(name)) {
      const auto id =
          has_gaps ? ReadTokenId(token.at("id")) : static_cast<TokenId>(used_ids.size());
      if (!used_ids.insert(id).second) {
        return MakeError(StatusCode::kInvalidArgument,
                         "added_tokens gives {} the id {}, which another token has",
                         AbbreviateJson(name), id);
      }
      added_ids[name] = id;
    }
    token["id"] = added_ids[name];
  }
  return {};
}

}  // namespace

Status ConvertTokenizerFile(Json& tokenizer) {
  if (const Json& format = GetMember(tokenizer, "version");
      !format.is_null() && format != "1.0" && format != "2.0") {
    return MakeError(StatusCode::kInvalidArgument,
                     "tokenizer.json has version {}, expected 1.0 or 2.0", AbbreviateJson(format));
  }
  CODEDLM_RETURN_IF_ERROR(RefuseUnknownMembers(tokenizer, kTokenizerMembers));
  for (const char* name :
       {"normalizer", "piece_normalizer", "pre_tokenizer", "model", "post_processor", "decoder"}) {
    if (tokenizer.contains(name))
      CODEDLM_RETURN_IF_ERROR(ConvertStep(tokenizer[name]).AddContext(name));
  }
  bool has_splitter = false;
  bool has_changed_text = !GetMember(tokenizer, "normalizer").is_null();
  CODEDLM_RETURN_IF_ERROR(
      CheckFirstPiece(GetMember(tokenizer, "pre_tokenizer"), has_splitter, has_changed_text));
  const Json& vocabulary = GetMember(GetMember(tokenizer, "model"), "vocab");
  // Loading the tokenizer reports a model of another type.
  if (!vocabulary.is_object() || !IsSet(GetMember(tokenizer, "added_tokens"))) return {};
  auto& added_tokens = tokenizer["added_tokens"].get_ref<Json::array_t&>();
  std::erase_if(added_tokens, [](const Json& token) { return !IsSet(token.at("content")); });
  return AssignAddedTokenIds(vocabulary, tokenizer["added_tokens"]);
}

}  // namespace codedlm::text
