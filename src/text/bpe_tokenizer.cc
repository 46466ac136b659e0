#include "text/bpe_tokenizer.h"

#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "text/bpe_model.h"
#include "text/token_id_reader.h"
#include "text/word_splitter.h"

namespace codedlm::text {
namespace {

// A token that is matched in the raw or the normalized text, before the text is split into words.
struct AddedToken {
  std::string content;
  TokenId id = 0;
  bool matches_only_markup = false;
  bool strips_space_before = false;
  bool strips_space_after = false;
};

// A trie of added tokens.
class AddedTokenIndex {
 public:
  void AddToken(AddedToken token) {
    size_t index = 0;
    for (const char byte : token.content) {
      index = nodes_[index].children.try_emplace(byte, nodes_.size()).first->second;
      if (index == nodes_.size()) nodes_.emplace_back();
    }
    nodes_[index].token = std::move(token);
  }

  // Returns the longest token at `offset`, or null.
  const AddedToken* FindToken(const MarkedText& text, size_t offset) const {
    const AddedToken* longest = nullptr;
    const TrieNode* node = nodes_.data();
    const std::string_view bytes = text.GetText();
    for (const char byte : bytes.substr(offset)) {
      const auto child = node->children.find(byte);
      if (child == node->children.end()) break;
      node = &nodes_[child->second];
      const std::optional<AddedToken>& token = node->token;
      if (token && (!token->matches_only_markup || text.IsMarkup(offset, token->content.size()))) {
        longest = &*token;
      }
    }
    return longest;
  }

  bool IsEmpty() const { return nodes_.size() == 1; }

 private:
  struct TrieNode {
    std::map<char, size_t> children;
    std::optional<AddedToken> token;
  };

  std::vector<TrieNode> nodes_{1};
};

// The "decoder" section, as a function of one token's spelling.
class TokenDecoder {
 public:
  Status AddStep(const Json& step) {
    const Json& type = GetMember(step, "type");
    if (type == "Sequence") {
      for (const Json& child : step.at("decoders")) CODEDLM_RETURN_IF_ERROR(AddStep(child));
    } else if (type == "ByteLevel") {
      is_byte_level_ = true;
    } else if (type == "ByteFallback") {
      for (int byte = 0; byte < 256; ++byte) {
        fallback_bytes_[SpellFallbackByte(byte)] = static_cast<char>(byte);
      }
    } else if (type == "Metaspace") {
      replaces_space_symbol_ = true;
      strips_leading_space_ = step.value("prepend_scheme", "always") != "never";
    } else if (type == "Replace" && step.at("pattern").value("String", "") == kSpaceSymbol &&
               step.at("content") == " ") {
      replaces_space_symbol_ = true;
    } else if (type == "Strip" && step.at("content") == " " && step.at("stop") == 0) {
      strips_leading_space_ = step.at("start") != 0;
    } else if (type != "Fuse") {
      return MakeError(StatusCode::kInvalidArgument, "unsupported decoder {}",
                       AbbreviateJson(step));
    }
    return {};
  }

  std::string DecodeSpelling(const std::string& spelling) const {
    if (is_byte_level_) return DecodeByteLevelSpelling(spelling).value_or(spelling);
    if (const auto byte = fallback_bytes_.find(spelling); byte != fallback_bytes_.end()) {
      return {byte->second};
    }
    return replaces_space_symbol_ ? boost::algorithm::replace_all_copy(spelling, kSpaceSymbol, " ")
                                  : spelling;
  }

  bool IsByteLevel() const { return is_byte_level_; }
  bool StripsLeadingSpace() const { return strips_leading_space_; }

 private:
  bool is_byte_level_ = false;
  bool replaces_space_symbol_ = false;
  bool strips_leading_space_ = false;
  std::map<std::string, char> fallback_bytes_;
};

class BpeTokenizer final : public Tokenizer {
 public:
  BpeTokenizer(WordSplitter splitter, BpeModel model, uint32_t vocabulary_size,
               bool has_token_rules)
      : splitter_(std::move(splitter)),
        model_(std::move(model)),
        has_token_rules_(has_token_rules),
        token_bytes_(vocabulary_size) {}

  Status LoadTokens(const Json& description, const TurnMarkerTest& is_turn_marker) {
    CODEDLM_RETURN_IF_ERROR(decoder_.AddStep(GetMember(description, "decoder")));
    for (const auto& [spelling, id] : model_.GetVocabulary()) {
      if (id >= token_bytes_.size()) {
        return MakeError(StatusCode::kInvalidArgument,
                         "the token {} has id {}, but the model has {} embeddings",
                         AbbreviateJson(spelling), id, token_bytes_.size());
      }
      token_bytes_[id] = decoder_.DecodeSpelling(spelling);
    }
    for (const Json& entry : GetMember(description, "added_tokens")) {
      CODEDLM_RETURN_IF_ERROR(LoadAddedToken(entry, is_turn_marker));
    }
    std::ranges::transform(token_bytes_, std::back_inserter(token_hashes_),
                           std::hash<std::string>());
    return {};
  }

  Result<std::vector<TokenId>> EncodeText(const MarkedText& text) const override {
    std::vector<TokenId> tokens;
    CODEDLM_RETURN_IF_ERROR(
        EncodeSegments(text, /*is_normalized=*/false, /*is_first=*/true, tokens));
    return tokens;
  }

  std::string_view GetTokenBytes(TokenId token) const override {
    if (token >= token_bytes_.size()) return {};
    // After a bit flip, a restart reads the tokenizer from the model file again.
    CODEDLM_CHECK(std::hash<std::string>()(token_bytes_[token]) == token_hashes_[token]);
    return token_bytes_[token];
  }

  std::map<TokenId, std::string> ListSpecialTokens() const override { return special_tokens_; }

  std::optional<TokenId> FindAddedToken(std::string_view name) const override {
    const auto entry = added_token_ids_.find(name);
    return entry == added_token_ids_.end() ? std::nullopt : std::optional(entry->second);
  }

  bool AddsLeadingSpace() const override { return decoder_.StripsLeadingSpace(); }

 private:
  Status LoadAddedToken(const Json& entry, const TurnMarkerTest& is_turn_marker) {
    const bool is_special = entry.value("special", false);
    AddedToken token{entry.at("content"), ReadTokenId(entry.at("id")), is_special,
                     entry.value("lstrip", false), entry.value("rstrip", false)};
    if (entry.value("single_word", false)) {
      return MakeError(StatusCode::kInvalidArgument, "unsupported single_word in the token {}",
                       AbbreviateJson(token.content));
    }
    // Fine-tuned models often add a padding token that has no embedding. Its name stays text.
    if (token.id >= token_bytes_.size()) return {};
    if (is_special && !token.content.empty()) special_tokens_[token.id] = token.content;
    added_token_ids_[token.content] = token.id;
    token.matches_only_markup = is_special || is_turn_marker(token.content);
    const bool is_normalized = has_token_rules_ && entry.value("normalized", false);
    // The token then includes what the normalizer has put before it, such as the symbol of a space.
    if (is_normalized) {
      CODEDLM_ASSIGN_OR_RETURN(const MarkedText content,
                               splitter_.NormalizeText(MarkedText::FromMarkup(token.content)));
      token.content = content.GetText();
    }
    token_bytes_[token.id].clear();
    if (!is_special) {
      CODEDLM_ASSIGN_OR_RETURN(token_bytes_[token.id], DecodeAddedToken(token));
    }
    (is_normalized ? normalized_tokens_ : raw_tokens_).AddToken(std::move(token));
    return {};
  }

  // An added token is text, whereas a byte-level vocabulary has one character for each byte.
  Result<std::string> DecodeAddedToken(const AddedToken& token) const {
    std::string bytes = decoder_.DecodeSpelling(token.content);
    if (!has_token_rules_ || !decoder_.IsByteLevel() || bytes == token.content) return bytes;
    if (model_.GetVocabulary().contains(token.content) &&
        (bytes.size() == 1 || model_.IsMergeResult(token.id))) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the added token {} has the id {}, which the byte-level vocabulary uses for "
                       "other text",
                       AbbreviateJson(token.content), token.id);
    }
    return token.content;
  }

  // Splits `text` at the added tokens of one kind, and encodes the segments between them.
  Status EncodeSegments(const MarkedText& text, bool is_normalized, bool is_first,
                        std::vector<TokenId>& tokens) const {
    const AddedTokenIndex& index = is_normalized ? normalized_tokens_ : raw_tokens_;
    const AddedToken* previous = nullptr;
    for (size_t start = 0;; is_first = false) {
      size_t end = start;
      const AddedToken* next = nullptr;
      while (end < text.GetText().size() && !(next = index.FindToken(text, end))) ++end;
      const MarkedText segment =
          text.GetSubstring(start, end - start)
              .StripCharacters(previous != nullptr && previous->strips_space_after,
                               next != nullptr && next->strips_space_before);
      CODEDLM_RETURN_IF_ERROR(EncodeSegment(segment, is_normalized, is_first, tokens));
      if (next == nullptr) return {};
      tokens.push_back(next->id);
      start = end + next->content.size();
      previous = next;
    }
  }

  Status EncodeSegment(const MarkedText& text, bool is_normalized, bool is_first,
                       std::vector<TokenId>& tokens) const {
    if (!is_normalized && !normalized_tokens_.IsEmpty()) {
      CODEDLM_ASSIGN_OR_RETURN(const MarkedText normalized_text, splitter_.NormalizeText(text));
      return EncodeSegments(normalized_text, /*is_normalized=*/true, is_first, tokens);
    }
    CODEDLM_ASSIGN_OR_RETURN(const std::vector<std::string> words,
                             is_normalized ? splitter_.SplitNormalizedText(text.GetText(), is_first)
                                           : splitter_.SplitText(text.GetText(), is_first));
    for (const std::string& word : words) model_.EncodeWord(word, tokens);
    return {};
  }

  WordSplitter splitter_;
  BpeModel model_;
  bool has_token_rules_;  // See TextBundle.
  TokenDecoder decoder_;
  AddedTokenIndex raw_tokens_;
  AddedTokenIndex normalized_tokens_;
  std::map<std::string, TokenId, std::less<>> added_token_ids_;
  std::vector<std::string> token_bytes_;
  std::vector<size_t> token_hashes_;  // Of token_bytes_.
  std::map<TokenId, std::string> special_tokens_;
};

}  // namespace

Result<std::shared_ptr<const Tokenizer>> CreateBpeTokenizer(const TextBundle& bundle,
                                                            uint32_t vocabulary_size,
                                                            const TurnMarkerTest& is_turn_marker) {
  const Json& description = bundle.tokenizer;
  CODEDLM_ASSIGN_OR_RETURN(BpeModel model, BpeModel::Create(description.at("model")));
  CODEDLM_ASSIGN_OR_RETURN(WordSplitter splitter, WordSplitter::Create(description));
  auto tokenizer = std::make_shared<BpeTokenizer>(std::move(splitter), std::move(model),
                                                  vocabulary_size, bundle.has_token_rules);
  CODEDLM_RETURN_IF_ERROR(tokenizer->LoadTokens(description, is_turn_marker));
  return std::shared_ptr<const Tokenizer>(std::move(tokenizer));
}

}  // namespace codedlm::text
