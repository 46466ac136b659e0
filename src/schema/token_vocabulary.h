#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/token_id.h"

namespace codedlm::schema {

// Token t is allowed if bit t % 64 of word t / 64 is set.
using TokenMask = std::vector<uint64_t>;

inline bool IsTokenAllowed(std::span<const uint64_t> mask, TokenId token) {
  return ((mask[token / 64] >> (token % 64)) & 1) != 0;
}

inline void AllowToken(std::span<uint64_t> mask, TokenId token) {
  mask[token / 64] |= uint64_t{1} << (token % 64);
}

// Whether a JSON string holds this character, or this byte of a character, without an escape.
inline bool IsPlainCharacter(int character) {
  return character >= ' ' && character != '"' && character != '\\';
}

// The tokens' bytes as a trie in depth-first order.
struct TokenTrie {
  static constexpr TokenId kNoToken = ~TokenId{0};

  struct Node {
    uint32_t subtree_end = 0;  // The index of the first node that does not descend from this one.
    TokenId token = kNoToken;  // A second token with the same bytes gets a sibling node.
    uint16_t depth = 0;        // The number of bytes before `byte`.
    uint8_t byte = 0;
  };

  std::vector<Node> nodes;
};

// A model's tokens, indexed for masks. Immutable, so any thread may call it. Build one per model.
class TokenVocabulary {
 public:
  // A longer token is never allowed.
  static constexpr size_t kMaxTokenSize = 1024;
  static constexpr size_t kMaxShortTokenSize = 16;

  // `get_token_bytes` returns no bytes for a special token. `end_tokens` end a complete answer.
  TokenVocabulary(uint32_t token_count,
                  const std::function<std::string_view(TokenId)>& get_token_bytes,
                  std::vector<TokenId> end_tokens);

  uint32_t GetTokenCount() const { return static_cast<uint32_t>(offsets_.size() - 1); }
  // Returns no bytes for a special token, an end token or one that is too long.
  std::string_view GetTokenBytes(TokenId token) const {
    return {bytes_.data() + offsets_[token], offsets_[token + 1] - offsets_[token]};
  }
  const std::vector<TokenId>& GetEndTokens() const { return end_tokens_; }
  bool IsEndToken(TokenId token) const;
  // The bytes that are a token by themselves.
  const std::bitset<256>& GetSingleByteTokens() const { return single_byte_tokens_; }
  // `byte` is one of those.
  TokenId GetByteToken(uint8_t byte) const { return byte_tokens_[byte]; }

  // A *plain* token is whole UTF-8 characters that a JSON string holds without escapes.
  const TokenTrie& GetShortPlainTrie() const { return short_plain_trie_; }
  const TokenTrie& GetLongPlainTrie() const { return long_plain_trie_; }
  const TokenTrie& GetOtherTrie() const { return other_trie_; }
  void AllowPlainTokens(uint32_t max_character_count, std::span<uint64_t> mask) const;

 private:
  static constexpr uint32_t kLengthMaskCount = 16;

  TokenTrie BuildTrie(std::vector<TokenId> tokens) const;

  std::string bytes_;
  std::vector<uint32_t> offsets_;  // Into bytes_, by token, and then its size.
  std::vector<TokenId> end_tokens_;
  std::bitset<256> single_byte_tokens_;
  std::array<TokenId, 256> byte_tokens_{};
  TokenTrie short_plain_trie_;  // Tokens of up to kMaxShortTokenSize bytes.
  TokenTrie long_plain_trie_;
  TokenTrie other_trie_;
  // Mask n has the plain tokens of at most n characters, but the last mask has them all.
  std::vector<TokenMask> length_masks_;
  // The character counts and ids of the plain tokens that only the last mask has, in order.
  std::vector<std::pair<uint32_t, TokenId>> long_tokens_;
};

}  // namespace codedlm::schema
