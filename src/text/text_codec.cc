#include "text/text_codec.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>

#include "base/parameter_error.h"
#include "text/bpe_tokenizer.h"
#include "text/byte_tokenizer.h"
#include "text/text_bundle.h"

namespace codedlm::text {
namespace {

// Tokenizing takes up to 85 bytes of memory per byte, so a text that cannot fit is refused first.
// Ordinary text has about 4 bytes per token.
constexpr uint64_t kMaxBytesPerContextToken = 32;

constexpr std::string_view kPresetChatTemplate =
    "{% for message in messages %}{{ message.role }}: {{ message.content }}\n{% endfor %}"
    "assistant: ";

Result<ChatFormat> CreateChatFormat(const TextBundle& bundle) {
  if (bundle.chat_template.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the model has no chat template; use /v1/completions or 'ask --raw'");
  }
  Result<ChatFormat> format = ChatFormat::Create(bundle.chat_template, bundle.special_tokens,
                                                 bundle.tool_chat_template, bundle.has_token_rules);
  if (format.IsOk()) return format;
  return MakeError(StatusCode::kInvalidArgument,
                   "the model's chat template is not supported ({}); use /v1/completions or "
                   "'ask --raw'",
                   format.GetStatus().GetMessage());
}

Status CheckMarkerIsMarkup(const MarkedText& prompt, const std::string& marker) {
  const std::string& text = prompt.GetText();
  for (size_t offset = text.find(marker); offset != std::string::npos;
       offset = text.find(marker, offset + 1)) {
    if (prompt.IsMarkup(offset, marker.size())) continue;
    return MakeParameterError(
        "messages", fmt::format("or 'tools' contains {}, which ends a turn in the model's chat "
                                "template and cannot be escaped; change that text",
                                AbbreviateJson(marker)));
  }
  return {};
}

}  // namespace

TextCodec TextCodec::CreateByteLevel(uint32_t vocabulary_size, uint32_t context_length) {
  TextCodec codec(vocabulary_size, context_length);
  codec.tokenizer_ = std::make_shared<ByteTokenizer>(vocabulary_size);
  if (ByteTokenizer::kEndToken < vocabulary_size) codec.end_tokens_ = {ByteTokenizer::kEndToken};
  codec.chat_format_ =
      std::make_shared<Result<ChatFormat>>(ChatFormat::Create(kPresetChatTemplate, {}));
  return codec;
}

Result<TextCodec> TextCodec::Load(ByteView bundle, uint32_t vocabulary_size,
                                  uint32_t context_length) {
  if (bundle.empty()) return CreateByteLevel(vocabulary_size, context_length);
  TextCodec codec(vocabulary_size, context_length);
  try {
    CODEDLM_RETURN_IF_ERROR(codec.LoadBundle(bundle).AddContext("tokenizer"));
    return codec;
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "malformed tokenizer: {}", error.what());
  }
}

Status TextCodec::LoadBundle(ByteView bytes) {
  CODEDLM_ASSIGN_OR_RETURN(const TextBundle bundle, ParseTextBundle(bytes));
  chat_format_ = std::make_shared<Result<ChatFormat>>(CreateChatFormat(bundle));
  sampling_defaults_ = bundle.sampling_defaults;
  const auto is_turn_marker = [&](std::string_view name) {
    return GetChatSupport().IsOk() && GetChatFormat().IsTurnMarker(name);
  };
  CODEDLM_ASSIGN_OR_RETURN(tokenizer_,
                           CreateBpeTokenizer(bundle, vocabulary_size_, is_turn_marker));
  leading_tokens_ = bundle.leading_tokens;
  end_tokens_ = bundle.end_tokens;
  // The model cannot generate an id without an embedding.
  std::erase_if(end_tokens_, [&](TokenId token) { return token >= vocabulary_size_; });
  std::map<TokenId, std::string> special_tokens = tokenizer_->ListSpecialTokens();
  for (const TokenId token : end_tokens_) {
    if (const std::string_view name = tokenizer_->GetTokenBytes(token); !name.empty())
      special_tokens.emplace(token, name);
  }
  special_tokens_ = std::make_shared<std::map<TokenId, std::string>>(std::move(special_tokens));
  has_token_rules_ = bundle.has_token_rules;
  if (has_token_rules_) LoadReasoningTags();
  if (GetChatSupport().IsOk()) LoadTextMarkers();
  return {};
}

std::string_view TextCodec::GetTokenBytes(TokenId token) const {
  return std::ranges::count(end_tokens_, token) > 0 ? std::string_view()
                                                    : tokenizer_->GetTokenBytes(token);
}

// The template decides between the tags, or else the tokenizer does.
void TextCodec::LoadReasoningTags() {
  if (GetChatSupport().IsOk() && GetChatFormat().HasReasoning()) {
    reasoning_tags_ = GetChatFormat().GetReasoningTags();
  } else if (tokenizer_->FindAddedToken(kMistralReasoningTags.end)) {
    reasoning_tags_ = kMistralReasoningTags;
  }
  const std::optional<TokenId> start = tokenizer_->FindAddedToken(reasoning_tags_.start);
  const std::optional<TokenId> end = tokenizer_->FindAddedToken(reasoning_tags_.end);
  if (start && end) reasoning_tokens_ = {*start, *end};
}

void TextCodec::LoadTextMarkers() {
  for (const std::string& separator : GetChatFormat().ListTurnSeparators()) {
    const MarkedText markup = MarkedText::FromMarkup(separator);
    const Result<std::vector<TokenId>> markup_tokens = tokenizer_->EncodeText(markup);
    const Result<std::vector<TokenId>> content_tokens =
        tokenizer_->EncodeText(MarkedText::FromContent(separator));
    if (!markup_tokens.IsOk() || !content_tokens.IsOk() || *markup_tokens != *content_tokens)
      continue;
    const std::string marker = markup.StripCharacters(true, true).GetText();
    if (!GetChatFormat().IsTurnMarker(marker)) continue;
    // A marker such as "User:" is ordinary text unless it starts a line.
    const bool starts_line = separator.find('\n') < separator.find(marker);
    const bool is_word = std::isalpha(static_cast<uint8_t>(marker.front())) != 0;
    text_markers_.push_back(starts_line && is_word ? '\n' + marker : marker);
  }
}

std::string_view TextCodec::GetTokenSpelling(TokenId token) const {
  const auto special = special_tokens_->find(token);
  return special == special_tokens_->end() ? GetTokenBytes(token) : special->second;
}

Result<std::vector<TokenId>> TextCodec::EncodeRedundantly(
    const std::function<Result<std::vector<TokenId>>(const TextCodec&)>& encode) const {
  Result<std::vector<TokenId>> tokens = encode(*this);
  if (redundant_copy_ == nullptr) return tokens;
  const Result<std::vector<TokenId>> copy_tokens = encode(*redundant_copy_);
  const bool are_codec_copies_equal =
      tokens.IsOk() == copy_tokens.IsOk() && (!tokens.IsOk() || *tokens == *copy_tokens);
  // After a bit flip, a restart reads the tokenizer and the template from the model file again.
  CODEDLM_CHECK(are_codec_copies_equal);
  return tokens;
}

Result<std::vector<TokenId>> TextCodec::EncodeAnswerStart(std::string text) const {
  const MarkedText markup = MarkedText::FromMarkup(std::move(text));
  return EncodeRedundantly([&](const TextCodec& codec) { return codec.EncodeText(markup, {}); });
}

Result<std::vector<TokenId>> TextCodec::EncodePrompt(std::string text) const {
  const MarkedText markup = MarkedText::FromMarkup(std::move(text));
  return EncodeRedundantly(
      [&](const TextCodec& codec) { return codec.EncodeText(markup, codec.leading_tokens_); });
}

Result<std::vector<TokenId>> TextCodec::EncodeChat(std::span<const ChatMessage> messages,
                                                   const ChatOptions& options,
                                                   bool checks_separators) const {
  return EncodeRedundantly([&](const TextCodec& codec) {
    return codec.EncodeMessages(messages, options, checks_separators);
  });
}

Result<std::vector<TokenId>> TextCodec::EncodeMessages(std::span<const ChatMessage> messages,
                                                       const ChatOptions& options,
                                                       bool checks_separators) const {
  CODEDLM_RETURN_IF_ERROR(GetChatSupport());
  const Result<MarkedText> prompt = GetChatFormat().RenderMessages(messages, options);
  if (!prompt.IsOk()) return MakeTemplateError(prompt.GetStatus());
  if (checks_separators) {
    for (const std::string& marker : text_markers_)
      CODEDLM_RETURN_IF_ERROR(CheckMarkerIsMarkup(*prompt, marker));
  }
  return EncodeText(*prompt, {});
}

bool TextCodec::MaskSeparators(std::string& text) const {
  const std::string original_text = text;
  // The template may write the newline that precedes a marker at the start of `text`.
  for (const std::string_view marker : text_markers_)
    boost::algorithm::replace_all(text, marker.substr(marker.starts_with('\n') ? 1 : 0), "_");
  return text != original_text;
}

Result<std::vector<TokenId>> TextCodec::EncodeText(const MarkedText& text,
                                                   std::span<const TokenId> leading_tokens) const {
  if (text.GetText().size() > kMaxBytesPerContextToken * context_length_) {
    return MakeError(StatusCode::kResourceExhausted,
                     "the prompt has {} bytes, but this model's maximum context length is {} "
                     "tokens, of up to {} bytes each",
                     text.GetText().size(), context_length_, kMaxBytesPerContextToken);
  }
  CODEDLM_ASSIGN_OR_RETURN(std::vector<TokenId> tokens, tokenizer_->EncodeText(text));
  // Clients that apply the chat template themselves write the start token too.
  const auto written_end = std::ranges::mismatch(leading_tokens, tokens).in1;
  tokens.insert(tokens.begin() + (written_end - leading_tokens.begin()), written_end,
                leading_tokens.end());
  for (const TokenId token : tokens) {
    if (token >= vocabulary_size_) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the text needs the token id {}, but the model has {} embeddings", token,
                       vocabulary_size_);
    }
  }
  return tokens;
}

}  // namespace codedlm::text
