#include "request/tokenize_request.h"

#include "base/utf8.h"
#include "request/completion_request.h"
#include "request/parameter_reader.h"

namespace codedlm::request {
namespace {

Json FormatPiece(TokenId token, const text::TextCodec& codec) {
  const std::string_view bytes = codec.GetTokenSpelling(token);
  return {{"id", token}, {"piece", IsValidUtf8(bytes) ? Json(bytes) : Json(ViewBytes(bytes))}};
}

// A tree of all tokens would take 15 times the memory of its text.
std::string FormatTokens(const std::vector<TokenId>& tokens, bool has_pieces,
                         const text::TextCodec& codec) {
  std::string text = R"({"tokens":[)";
  for (const TokenId& token : tokens) {
    if (&token != tokens.data()) text += ',';
    text += has_pieces ? FormatJson(FormatPiece(token, codec)) : std::to_string(token);
  }
  text += "]}";
  return text;
}

}  // namespace

Result<std::string> TokenizeContent(std::string_view body, const text::TextCodec& codec) {
  CODEDLM_RETURN_IF_ERROR(CheckValueCount(body, codec, RequestKind::kChat));
  CODEDLM_ASSIGN_OR_RETURN(const Json root, ParseJsonObject(body));
  ParameterReader reader(root);
  reader.ReadValue("model");
  const Json& content = reader.ReadValue("content");
  if (!content.is_string()) return MakeParameterError("content", "a string", content);
  CODEDLM_ASSIGN_OR_RETURN(const bool adds_leading_tokens, reader.ReadFlag("add_special"));
  CODEDLM_ASSIGN_OR_RETURN(const bool has_pieces, reader.ReadFlag("with_pieces"));
  CODEDLM_ASSIGN_OR_RETURN(const bool parses_names, reader.ReadFlag("parse_special", true));
  if (!parses_names)
    return MakeParameterError("parse_special", "is not implemented: omit it or set it to true");
  CODEDLM_RETURN_IF_ERROR(reader.CheckUnreadParameters());
  const auto& text = content.get_ref<const std::string&>();
  CODEDLM_ASSIGN_OR_RETURN(const std::vector<TokenId> tokens, adds_leading_tokens
                                                                  ? codec.EncodePrompt(text)
                                                                  : codec.EncodeAnswerStart(text));
  return FormatTokens(tokens, has_pieces, codec);
}

}  // namespace codedlm::request
