#include "schema/token_vocabulary.h"

#include <utf8proc.h>

#include <algorithm>
#include <optional>

namespace codedlm::schema {
namespace {

// Returns nullopt unless `bytes` are a plain token.
std::optional<uint32_t> CountPlainCharacters(std::string_view bytes) {
  uint32_t character_count = 0;
  for (; !bytes.empty(); ++character_count) {
    utf8proc_int32_t character = 0;
    const utf8proc_ssize_t size = utf8proc_iterate(reinterpret_cast<const uint8_t*>(bytes.data()),
                                                   std::ssize(bytes), &character);
    if (size < 0 || !IsPlainCharacter(character)) return std::nullopt;
    bytes.remove_prefix(size);
  }
  return character_count;
}

}  // namespace

TokenVocabulary::TokenVocabulary(uint32_t token_count,
                                 const std::function<std::string_view(TokenId)>& get_token_bytes,
                                 std::vector<TokenId> end_tokens)
    : offsets_{0},
      end_tokens_(std::move(end_tokens)),
      length_masks_(kLengthMaskCount + 1, TokenMask((token_count + 63) / 64)) {
  for (TokenId token = 0; token < token_count; ++token) {
    const std::string_view bytes = get_token_bytes(token);
    if (bytes.size() <= kMaxTokenSize && !IsEndToken(token)) {
      bytes_ += bytes;
      if (bytes.size() == 1) {
        single_byte_tokens_.set(static_cast<uint8_t>(bytes[0]));
        byte_tokens_[static_cast<uint8_t>(bytes[0])] = token;
      }
    }
    offsets_.push_back(bytes_.size());
  }
  std::vector<TokenId> short_plain_tokens;
  std::vector<TokenId> long_plain_tokens;
  std::vector<TokenId> other_tokens;
  const auto is_token = [&](uint8_t byte) { return single_byte_tokens_.test(byte); };
  for (TokenId token = 0; token < token_count; ++token) {
    const std::string_view bytes = GetTokenBytes(token);
    if (bytes.empty()) continue;
    const std::optional<uint32_t> character_count = CountPlainCharacters(bytes);
    // A grammar may have lost the edges that follow a byte which is not a token.
    if (!character_count || !std::all_of(bytes.begin(), bytes.end(), is_token)) {
      other_tokens.push_back(token);
      continue;
    }
    (bytes.size() <= kMaxShortTokenSize ? short_plain_tokens : long_plain_tokens).push_back(token);
    if (*character_count >= kLengthMaskCount) long_tokens_.emplace_back(*character_count, token);
    for (uint32_t count = std::min(*character_count, kLengthMaskCount); count <= kLengthMaskCount;
         ++count) {
      AllowToken(length_masks_[count], token);
    }
  }
  std::sort(long_tokens_.begin(), long_tokens_.end());
  short_plain_trie_ = BuildTrie(std::move(short_plain_tokens));
  long_plain_trie_ = BuildTrie(std::move(long_plain_tokens));
  other_trie_ = BuildTrie(std::move(other_tokens));
}

bool TokenVocabulary::IsEndToken(TokenId token) const {
  return std::find(end_tokens_.begin(), end_tokens_.end(), token) != end_tokens_.end();
}

void TokenVocabulary::AllowPlainTokens(uint32_t max_character_count,
                                       std::span<uint64_t> mask) const {
  const bool allows_all = !long_tokens_.empty() && max_character_count >= long_tokens_.back().first;
  const TokenMask& length_mask =
      length_masks_[allows_all ? kLengthMaskCount
                               : std::min(max_character_count, kLengthMaskCount - 1)];
  for (size_t index = 0; index < mask.size(); ++index) mask[index] |= length_mask[index];
  if (allows_all) return;
  for (const auto& [character_count, token] : long_tokens_) {
    if (character_count > max_character_count) break;
    AllowToken(mask, token);
  }
}

TokenTrie TokenVocabulary::BuildTrie(std::vector<TokenId> tokens) const {
  std::sort(tokens.begin(), tokens.end(), [&](TokenId left, TokenId right) {
    return GetTokenBytes(left) < GetTokenBytes(right);
  });
  TokenTrie trie;
  std::vector<uint32_t> path;  // The nodes of `previous`.
  const auto truncate_path = [&](size_t size) {
    for (; path.size() > size; path.pop_back())
      trie.nodes[path.back()].subtree_end = trie.nodes.size();
  };
  std::string_view previous;
  for (const TokenId token : tokens) {
    const std::string_view bytes = GetTokenBytes(token);
    truncate_path(
        std::mismatch(bytes.begin(), bytes.end() - 1, previous.begin(), previous.end()).first -
        bytes.begin());
    while (path.size() < bytes.size()) {
      const auto depth = static_cast<uint16_t>(path.size());
      path.push_back(trie.nodes.size());
      trie.nodes.push_back({.depth = depth, .byte = static_cast<uint8_t>(bytes[depth])});
    }
    trie.nodes.back().token = token;
    previous = bytes;
  }
  truncate_path(0);
  trie.nodes.shrink_to_fit();
  return trie;
}

}  // namespace codedlm::schema
