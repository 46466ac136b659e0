#include <iostream>

#include "base/json.h"
#include "base/json_lines.h"
#include "base/program.h"
#include "cli/command.h"
#include "model/model.h"
#include "request/completion_request.h"
#include "text/answer_decoder.h"

namespace codedlm::cli {
namespace {

struct TokenizeOptions {
  std::filesystem::path model_directory;
  std::filesystem::path source_directory;
};

// No context limit applies: the command exists to measure prompts.
constexpr uint32_t kUnlimitedContextLength = std::numeric_limits<uint32_t>::max();
constexpr uint32_t kMaxSourceVocabularySize = 1 << 20;

Result<text::TextCodec> LoadCodec(const TokenizeOptions& options) {
  if (!options.source_directory.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(const Bytes bundle, text::ImportTextBundle(options.source_directory));
    return text::TextCodec::Load(bundle, kMaxSourceVocabularySize, kUnlimitedContextLength);
  }
  CODEDLM_ASSIGN_OR_RETURN(const model::Model model, model::Model::Open(options.model_directory));
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bundle, model.ReadTextBundle());
  return text::TextCodec::Load(bundle, model.GetConfig().vocabulary_size, kUnlimitedContextLength);
}

Json DescribePrompt(const text::TextCodec& codec, const request::CompletionRequest& request) {
  const std::vector<TokenId>& tokens = request.prompt_tokens;
  text::AnswerDecoder decoder(codec, {});
  for (const TokenId& token : tokens) decoder.DecodeToken(token, &token == &tokens.back());
  return {{"token_ids", tokens},
          {"text", decoder.GetContent()},
          {"stop_token_ids", request.parameters.stop_token_ids}};
}

Status TokenizeRequests(const TokenizeOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const text::TextCodec codec, LoadCodec(options));
  Status first_error;
  size_t line_number = 0;
  for (std::string line; std::getline(std::cin, line);) {
    ++line_number;
    if (line.empty() || line == "\r") continue;
    const Result<request::CompletionRequest> request = request::ParseCompletionRequest(line, codec);
    const Status& status = request.GetStatus();
    const Json output = status.IsOk() ? DescribePrompt(codec, *request)
                                      : Json{{"error", {{"message", status.GetMessage()}}}};
    std::cout << EscapeLineSeparators(FormatJson(output)) << std::endl;
    if (first_error.IsOk()) first_error = status.AddContext(fmt::format("line {}", line_number));
  }
  CODEDLM_RETURN_IF_ERROR(CheckStandardInput());
  return first_error;
}

CommandRegistration::Action DefineTokenize(CLI::App& command) {
  const auto options = std::make_shared<TokenizeOptions>();
  CLI::Option_group& group = *command.add_option_group("Tokenizer");
  group.add_option("--model", options->model_directory, "Model directory");
  group.add_option("--source", options->source_directory,
                   "Hugging Face directory, of which only the tokenizer files are read");
  group.require_option(1);
  return [options] { return TokenizeRequests(*options); };
}

const CommandRegistration kModelTokenizeCommand(
    "model tokenize", "Print the prompt tokens of one JSON completion request per stdin line",
    DefineTokenize);

}  // namespace
}  // namespace codedlm::cli
