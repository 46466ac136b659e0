#include "text/bpe_model.h"

#include <algorithm>
#include <numeric>
#include <queue>

#include "base/bytes.h"
#include "base/utf8.h"
#include "text/token_id_reader.h"

namespace codedlm::text {
namespace {

constexpr TokenId kRemovedToken = ~TokenId{0};

uint64_t PackPair(uint32_t high, uint32_t low) { return uint64_t{high} << 32 | low; }

}  // namespace

std::string SpellFallbackByte(uint8_t byte) { return fmt::format("<0x{:02X}>", byte); }

Result<BpeModel> BpeModel::Create(const Json& model) {
  // Old files omit the type.
  if (model.value("type", "BPE") != "BPE") {
    return MakeError(StatusCode::kInvalidArgument, "unsupported model type {}, expected BPE",
                     AbbreviateJson(model["type"]));
  }
  for (const char* key : {"dropout", "continuing_subword_prefix", "end_of_word_suffix"}) {
    const Json& value = GetMember(model, key);
    if (!value.is_null() && value != 0 && value != Json("")) {
      return MakeError(StatusCode::kInvalidArgument, "unsupported model option {} = {}", key,
                       AbbreviateJson(value));
    }
  }
  BpeModel result;
  for (const auto& [spelling, id] : model.at("vocab").get_ref<const Json::object_t&>()) {
    result.vocabulary_[spelling] = ReadTokenId(id);
  }
  uint32_t rank = 0;
  for (const Json& merge : model.at("merges")) {
    CODEDLM_RETURN_IF_ERROR(result.AddMerge(merge, rank++));
  }
  for (size_t byte = 0; byte < 256 && model.value("byte_fallback", false); ++byte) {
    result.fallback_tokens_[byte] = result.FindToken(SpellFallbackByte(byte));
  }
  if (const Json& unknown = GetMember(model, "unk_token"); !unknown.is_null()) {
    result.unknown_token_ = result.FindToken(unknown.get<std::string>());
  }
  result.fuses_unknown_tokens_ = model.value("fuse_unk", false);
  result.prefers_whole_words_ = model.value("ignore_merges", false);
  return result;
}

// A merge is ["left", "right"], or "left right" in older files.
Status BpeModel::AddMerge(const Json& merge, uint32_t rank) {
  std::pair<std::string, std::string> parts;
  if (merge.is_string()) {
    const auto& text = merge.get_ref<const std::string&>();
    parts = {text.substr(0, text.find(' ')), text.substr(text.find(' ') + 1)};
  } else {
    merge.get_to(parts);
  }
  const auto left = FindToken(parts.first);
  const auto right = FindToken(parts.second);
  const auto merged = FindToken(parts.first + parts.second);
  if (!left || !right || !merged) {
    return MakeError(StatusCode::kInvalidArgument, "the merge {} is outside the vocabulary",
                     AbbreviateJson(merge));
  }
  merges_[PackPair(*left, *right)] = {rank, *merged};
  return {};
}

std::optional<TokenId> BpeModel::FindToken(const std::string& spelling) const {
  const auto entry = vocabulary_.find(spelling);
  return entry == vocabulary_.end() ? std::nullopt : std::optional(entry->second);
}

const BpeModel::Merge* BpeModel::FindMerge(TokenId left, TokenId right) const {
  const auto entry = merges_.find(PackPair(left, right));
  return entry == merges_.end() ? nullptr : &entry->second;
}

bool BpeModel::IsMergeResult(TokenId token) const {
  return std::ranges::any_of(merges_,
                             [&](const auto& entry) { return entry.second.token == token; });
}

void BpeModel::EncodeWord(const std::string& word, std::vector<TokenId>& tokens) const {
  if (const auto token = prefers_whole_words_ ? FindToken(word) : std::nullopt) {
    return tokens.push_back(*token);
  }
  std::vector<TokenId> word_tokens = EncodeCharacters(word);
  ApplyMerges(word_tokens);
  tokens.insert(tokens.end(), word_tokens.begin(), word_tokens.end());
}

// Without an unknown token, Hugging Face skips a character that the vocabulary lacks.
std::vector<TokenId> BpeModel::EncodeCharacters(std::string_view word) const {
  std::vector<TokenId> tokens;
  while (!word.empty()) {
    const std::string character(TakeCharacter(word));
    if (const auto token = FindToken(character)) {
      tokens.push_back(*token);
    } else if (!AppendFallbackBytes(character, tokens) && unknown_token_) {
      const bool is_fused =
          fuses_unknown_tokens_ && !tokens.empty() && tokens.back() == unknown_token_;
      if (!is_fused) tokens.push_back(*unknown_token_);
    }
  }
  return tokens;
}

bool BpeModel::AppendFallbackBytes(std::string_view character, std::vector<TokenId>& tokens) const {
  const ByteView bytes = ViewBytes(character);
  if (!std::ranges::all_of(bytes,
                           [&](uint8_t byte) { return fallback_tokens_[byte].has_value(); })) {
    return false;
  }
  for (const uint8_t byte : bytes) tokens.push_back(*fallback_tokens_[byte]);
  return true;
}

// Repeatedly merges the adjacent pair of the lowest rank, the leftmost one first.
void BpeModel::ApplyMerges(std::vector<TokenId>& tokens) const {
  const auto count = static_cast<uint32_t>(tokens.size());
  // A linked list over `tokens`, in which an index of `count` or more means no neighbour.
  std::vector<uint32_t> next(count);
  std::vector<uint32_t> previous(count);
  std::iota(next.begin(), next.end(), 1U);
  std::iota(previous.begin(), previous.end(), ~0U);
  const auto find_merge_at = [&](uint32_t index) {
    const bool has_pair = index < count && next[index] < count;
    return has_pair ? FindMerge(tokens[index], tokens[next[index]]) : nullptr;
  };
  std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>> candidates;
  const auto add_candidate = [&](uint32_t index) {
    if (const Merge* merge = find_merge_at(index)) candidates.push(PackPair(merge->rank, index));
  };
  for (uint32_t index = 0; index < count; ++index) add_candidate(index);
  while (!candidates.empty()) {
    const uint64_t candidate = candidates.top();
    candidates.pop();
    const auto index = static_cast<uint32_t>(candidate);
    const Merge* merge = find_merge_at(index);
    if (merge == nullptr || PackPair(merge->rank, index) != candidate) continue;
    tokens[index] = merge->token;
    tokens[next[index]] = kRemovedToken;
    next[index] = next[next[index]];
    if (next[index] < count) previous[next[index]] = index;
    add_candidate(previous[index]);
    add_candidate(index);
  }
  std::erase(tokens, kRemovedToken);
}

}  // namespace codedlm::text
