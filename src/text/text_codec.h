#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/token_id.h"
#include "text/chat_format.h"
#include "text/tokenizer.h"

namespace codedlm::text {

struct ReasoningTokens {
  TokenId start = 0;
  TokenId end = 0;
};

// A model's tokenizer, chat format and token limits. Immutable, so any thread may call it.
class TextCodec {
 public:
  // `bundle` is the result of ImportTextBundle, or empty for CreateByteLevel.
  static Result<TextCodec> Load(ByteView bundle, uint32_t vocabulary_size, uint32_t context_length);

  // The byte-level tokenizer of presets.
  static TextCodec CreateByteLevel(uint32_t vocabulary_size, uint32_t context_length);

  // `copy` is a separate load of the same bundle. Both then encode each text, and a difference,
  // which means damaged memory, ends the process. Call it before any other thread has the codec.
  void SetRedundantCopy(TextCodec copy) {
    redundant_copy_ = std::make_shared<const TextCodec>(std::move(copy));
  }

  uint32_t GetVocabularySize() const { return vocabulary_size_; }
  uint32_t GetContextLength() const { return context_length_; }
  // The tokens that end an answer unless a request sets ignore_eos. Each is in the vocabulary.
  const std::vector<TokenId>& GetEndTokens() const { return end_tokens_; }
  // A special token has no bytes. Every end token is special, whatever the tokenizer says.
  std::string_view GetTokenBytes(TokenId token) const;
  // As GetTokenBytes, but a special token gives its name.
  std::string_view GetTokenSpelling(TokenId token) const;
  // The names of the special tokens, by id.
  const std::map<TokenId, std::string>& GetSpecialTokens() const { return *special_tokens_; }
  const ReasoningTags& GetReasoningTags() const { return reasoning_tags_; }
  // The ids of those tags, if each is an added token and the bundle has its token rules.
  const std::optional<ReasoningTokens>& GetReasoningTokens() const { return reasoning_tokens_; }
  bool HasTokenRules() const { return has_token_rules_; }  // See TextBundle.
  bool AddsLeadingSpace() const { return tokenizer_->AddsLeadingSpace(); }

  // Encodes a completion prompt: the model's leading tokens, unless `text` starts with them, then
  // `text`. The caller writes the whole prompt, so names of special tokens in it become those
  // tokens.
  Result<std::vector<TokenId>> EncodePrompt(std::string text) const;
  // Encodes `text` as the start of an answer, which follows a prompt's tokens. Names of special
  // tokens in it become those tokens.
  Result<std::vector<TokenId>> EncodeAnswerStart(std::string text) const;
  // Encodes `messages` as the model's chat template writes them. Message content stays text, and
  // with `checks_separators` is refused if it has a separator of turns that is only text too.
  Result<std::vector<TokenId>> EncodeChat(std::span<const ChatMessage> messages,
                                          const ChatOptions& options = {},
                                          bool checks_separators = true) const;
  // Replaces each separator in `text` that EncodeChat could refuse. Returns whether it had one.
  bool MaskSeparators(std::string& text) const;
  // Returns the error that EncodeChat gives if the model's chat template is absent or unknown.
  const Status& GetChatSupport() const { return chat_format_->GetStatus(); }
  // GetChatSupport must be OK.
  const ChatFormat& GetChatFormat() const { return **chat_format_; }

  // The request parameters that the model's generation_config.json recommends, or null.
  const Json& GetSamplingDefaults() const { return sampling_defaults_; }

 private:
  TextCodec(uint32_t vocabulary_size, uint32_t context_length)
      : vocabulary_size_(vocabulary_size), context_length_(context_length) {}
  Status LoadBundle(ByteView bytes);
  void LoadReasoningTags();
  void LoadTextMarkers();
  // Returns the result of `encode` for this codec, after comparing it with the redundant copy's.
  Result<std::vector<TokenId>> EncodeRedundantly(
      const std::function<Result<std::vector<TokenId>>(const TextCodec&)>& encode) const;
  Result<std::vector<TokenId>> EncodeMessages(std::span<const ChatMessage> messages,
                                              const ChatOptions& options,
                                              bool checks_separators) const;
  Result<std::vector<TokenId>> EncodeText(const MarkedText& text,
                                          std::span<const TokenId> leading_tokens) const;

  uint32_t vocabulary_size_ = 0;
  uint32_t context_length_ = 0;
  std::shared_ptr<const Tokenizer> tokenizer_;
  std::shared_ptr<const std::map<TokenId, std::string>> special_tokens_ =
      std::make_shared<std::map<TokenId, std::string>>();
  std::vector<TokenId> leading_tokens_;
  std::vector<TokenId> end_tokens_;
  std::shared_ptr<const Result<ChatFormat>> chat_format_;
  // The separators of turns that have no token which only the template can write.
  std::vector<std::string> text_markers_;
  ReasoningTags reasoning_tags_;
  std::optional<ReasoningTokens> reasoning_tokens_;
  bool has_token_rules_ = false;
  Json sampling_defaults_;
  std::shared_ptr<const TextCodec> redundant_copy_;  // May be null.
};

// Packs the tokenizer, end tokens and chat template of a Hugging Face model directory into one
// versioned byte string. TextCodec::Load checks that the tokenizer is supported.
Result<Bytes> ImportTextBundle(const std::filesystem::path& source_directory);

}  // namespace codedlm::text
