#pragma once

#include <array>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/json.h"
#include "base/status.h"
#include "base/token_id.h"

namespace codedlm::text {

// Returns how a vocabulary with byte fallback spells `byte`, such as "<0x0A>".
std::string SpellFallbackByte(uint8_t byte);

// The "model" section of a tokenizer.json file: a vocabulary and ranked merges. Immutable.
class BpeModel {
 public:
  using Vocabulary = std::unordered_map<std::string, TokenId>;

  // May throw Json::exception.
  static Result<BpeModel> Create(const Json& model);

  const Vocabulary& GetVocabulary() const { return vocabulary_; }
  // Returns whether a merge results in `token`, in linear time.
  bool IsMergeResult(TokenId token) const;
  // Appends the tokens of valid UTF-8 `word`, in O(n log n) time.
  void EncodeWord(const std::string& word, std::vector<TokenId>& tokens) const;

 private:
  struct Merge {
    uint32_t rank = 0;
    TokenId token = 0;
  };

  BpeModel() = default;
  std::optional<TokenId> FindToken(const std::string& spelling) const;
  const Merge* FindMerge(TokenId left, TokenId right) const;
  Status AddMerge(const Json& merge, uint32_t rank);
  std::vector<TokenId> EncodeCharacters(std::string_view word) const;
  bool AppendFallbackBytes(std::string_view character, std::vector<TokenId>& tokens) const;
  void ApplyMerges(std::vector<TokenId>& tokens) const;

  Vocabulary vocabulary_;
  std::unordered_map<uint64_t, Merge> merges_;  // By the pair of ids.
  std::array<std::optional<TokenId>, 256> fallback_tokens_;
  std::optional<TokenId> unknown_token_;
  bool fuses_unknown_tokens_ = false;
  bool prefers_whole_words_ = false;
};

}  // namespace codedlm::text
