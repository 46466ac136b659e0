#include "request/api_dialect.h"

#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "base/parameter_error.h"
#include "request/body_converter.h"

namespace codedlm::request {
namespace {

// No letter of EncodeResponseOptions equals one of these.
constexpr char kResponsesLetter = 'R';
constexpr char kMessagesLetter = 'A';

// Replaces the name of a chat completion's parameter in `error` with that of its source.
Status RenameParameter(ApiDialect dialect, const Status& error) {
  static const Json kResponsesNames = {{"messages", "input"},
                                       {"max_completion_tokens", "max_output_tokens"},
                                       {"reasoning_effort", "reasoning.effort"},
                                       {"response_format", "text.format"}};
  static const Json kMessagesNames = {{"messages", "messages"},
                                      {"stop", "stop_sequences"},
                                      {"reasoning_effort", "output_config.effort"},
                                      {"response_format", "output_config.format"}};
  const std::optional<std::string> name = GetParameterName(error);
  if (!name) return error;
  const bool is_responses = dialect == ApiDialect::kResponses;
  std::string source_name = boost::algorithm::replace_first_copy(*name, "].function.", "].");
  if (!is_responses) boost::algorithm::replace_first(source_name, "].parameters", "].input_schema");
  // The indexes of converted messages differ from those of the source, so they are omitted.
  const std::string root_name = name->substr(0, name->find_first_of(".["));
  source_name = (is_responses ? kResponsesNames : kMessagesNames).value(root_name, source_name);
  if (root_name == "response_format")
    source_name +=
        boost::algorithm::erase_first_copy(name->substr(root_name.size()), ".json_schema");
  return {error.GetCode(), "'" + source_name + error.GetMessage().substr(1 + name->size())};
}

}  // namespace

std::string EncodeDialect(ApiDialect dialect) {
  if (dialect == ApiDialect::kCompletions) return "";
  return {dialect == ApiDialect::kResponses ? kResponsesLetter : kMessagesLetter};
}

ApiDialect DecodeDialect(std::string_view api_options) {
  if (api_options.ends_with(kResponsesLetter)) return ApiDialect::kResponses;
  return api_options.ends_with(kMessagesLetter) ? ApiDialect::kMessages : ApiDialect::kCompletions;
}

Result<CompletionRequest> ParseDialectRequest(ApiDialect dialect, std::string_view body,
                                              const text::TextCodec& codec,
                                              const RequestParserOptions& options) {
  if (dialect == ApiDialect::kCompletions) return ParseCompletionRequest(body, codec, options);
  CODEDLM_RETURN_IF_ERROR(CheckValueCount(body, codec, RequestKind::kChat));
  CODEDLM_RETURN_IF_ERROR(ParseJsonObject(body).GetStatus());
  schema::MemberInfo members;
  const std::optional<Json> root =
      schema::ParseExactJson(ReplaceUnpairedSurrogates(std::string(body)), kMaxJsonDepth, &members);
  if (!root) return MakeError(StatusCode::kInvalidArgument, "the body is nested too deeply");
  const SourceValue source(*root, members);
  CODEDLM_ASSIGN_OR_RETURN(const Json chat, dialect == ApiDialect::kResponses
                                                ? ConvertResponsesBody(source)
                                                : ConvertMessagesBody(source));
  Result<CompletionRequest> request =
      ParseCompletionRequest(schema::FormatExactJson(chat), codec, options);
  if (!request.IsOk()) return RenameParameter(dialect, request.GetStatus());
  return request;
}

}  // namespace codedlm::request
