#include "reference_stream/reference_stream.h"

#include <fmt/format.h>

#include <cmath>
#include <deque>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/file.h"
#include "base/json.h"
#include "kernels/fixed_point_softmax.h"
#include "reference_stream/line_reader.h"
#include "request/completion_request.h"

namespace codedlm::reference_stream {
namespace {

// How far reading may run ahead of writing.
constexpr size_t kMaxPendingLines = 1024;
constexpr size_t kMaxPrintedLogits = size_t{1} << 26;

struct PendingLine {
  request::CompletionRequest request;
  std::string logit_rows;
  Json logprobs;  // For each token of the answer, the [token, logprob] pairs of its TokenLogprobs.
  std::vector<double> log_probabilities;  // Of the prompt's tokens after the first.
  Status error;
  std::string output;  // Empty until the line is answered.
};

std::string FormatLineError(const PendingLine& line) {
  return FormatJson({{"message", line.error.GetMessage()}});
}

// A diagnostic in floating point; no token depends on it.
double ComputeLogProbability(std::span<const int32_t> logits, TokenId token) {
  constexpr double kUnit = 1.0 / (1 << kernels::kNarrowFractionBits);
  const double maximum = kernels::FindMaximum(logits);
  double sum = 0;
  for (const int32_t logit : logits) sum += std::exp((logit - maximum) * kUnit);
  return (logits[token] - maximum) * kUnit - std::log(sum);
}

// Removes the tab and the answer from the end of `text`, and returns the answer's tokens.
Result<std::vector<TokenId>> TakeExpectedAnswer(std::string_view& text, size_t vocabulary_size) {
  const size_t tab_index = text.rfind('\t');
  const Result<Json> answer =
      ParseJsonObject(tab_index == std::string_view::npos ? "" : text.substr(tab_index + 1));
  if (!answer.IsOk() || !GetMember(*answer, "token_ids").is_array()) {
    return Status(StatusCode::kInvalidArgument,
                  R"(--verify needs a tab and {"token_ids": [...]} after the request)");
  }
  std::vector<TokenId> tokens;
  for (const Json& token : answer->at("token_ids")) {
    if (!token.is_number_unsigned()) {
      return MakeError(StatusCode::kInvalidArgument, "'token_ids' has {}, which is no token",
                       AbbreviateJson(token));
    }
    // The answer then continues token by token, and so differs from this one.
    if (token.get<uint64_t>() >= vocabulary_size) break;
    tokens.push_back(token.get<TokenId>());
  }
  text = text.substr(0, tab_index);
  return tokens;
}

class ReferenceStream {
 public:
  ReferenceStream(const ReferenceStreamOptions& options, model::ReferenceGenerator generator,
                  int input_descriptor, std::FILE* output)
      : options_(options),
        generator_(std::move(generator)),
        reader_(input_descriptor),
        output_(output) {}

  Status AnswerLines() {
    while (true) {
      CODEDLM_RETURN_IF_ERROR(ReadAvailableLines());
      if (pending_.empty()) break;
      if (generator_.GetUnfinishedJobCount() > 0) CODEDLM_RETURN_IF_ERROR(generator_.RunStep());
      CODEDLM_RETURN_IF_ERROR(WriteAnsweredLines());
    }
    return first_error_.AddContext(fmt::format("invalid requests: {}; the first", error_count_));
  }

 private:
  // Blocks only while there is nothing else to do.
  Status ReadAvailableLines() {
    while (pending_.size() < kMaxPendingLines) {
      CODEDLM_ASSIGN_OR_RETURN(const auto text, reader_.ReadLine(/*may_block=*/pending_.empty()));
      if (!text) break;
      ++line_number_;
      if (text->find_first_not_of(" \t\r") == std::string::npos) continue;
      PendingLine& line = pending_.emplace_back();
      line.error = StartJob(*text, line).AddContext(fmt::format("line {}", line_number_));
      if (!line.error.IsOk())
        line.output = fmt::format("{{\"error\":{}}}\n", FormatLineError(line));
    }
    return {};
  }

  Status StartJob(std::string_view text, PendingLine& line) {
    if (text.size() > LineReader::kMaxLineSize) {
      return MakeError(StatusCode::kResourceExhausted, "the line is longer than {} bytes",
                       LineReader::kMaxLineSize);
    }
    model::ReferenceJob job;
    if (options_.verifies_answers) {
      CODEDLM_ASSIGN_OR_RETURN(
          job.expected_answer,
          TakeExpectedAnswer(text, generator_.GetTextCodec().GetVocabularySize()));
    }
    CODEDLM_ASSIGN_OR_RETURN(line.request,
                             request::ParseCompletionRequest(text, generator_.GetTextCodec()));
    const request::CompletionRequest& request = line.request;
    const size_t logit_count =
        DivideRoundingUp(request.prompt_tokens.size() + request.parameters.max_token_count - 1,
                         options_.logit_stride) *
        generator_.GetTextCodec().GetVocabularySize();
    if (options_.prints_logits && logit_count > kMaxPrintedLogits) {
      return MakeError(StatusCode::kResourceExhausted,
                       "--logits would print up to {} values; the limit is {}", logit_count,
                       kMaxPrintedLogits);
    }
    job.prompt = request.prompt_tokens;
    job.parameters = request.parameters;
    if (options_.prints_logits || options_.prints_perplexity) {
      job.on_logits = [this, &line](uint32_t position, std::span<const int32_t> logits) {
        RecordLogits(position, logits, line);
      };
    }
    job.on_token = [&line, number = line_number_](const sampling::SampledToken& sampled) {
      if (sampled.finish_reason == sampling::FinishReason::kError) {
        line.error = MakeError(StatusCode::kInvalidArgument, "line {}: {}", number, sampled.error);
      }
      Json pairs;
      for (const auto& [token, logprob] : sampled.logprobs) {
        pairs.push_back({token, static_cast<double>(logprob) / sampling::SamplingParameters::kOne});
      }
      if (!pairs.is_null()) line.logprobs.push_back(std::move(pairs));
    };
    job.on_answer = [this, &line](const std::vector<TokenId>& answer) {
      line.output = FormatAnswer(line, answer);
    };
    generator_.AddJob(std::move(job));
    return {};
  }

  void RecordLogits(uint32_t position, std::span<const int32_t> logits, PendingLine& line) const {
    if (options_.prints_logits && position % options_.logit_stride == 0) {
      line.logit_rows += fmt::format("{}[{}]", position == 0 ? "" : ",", fmt::join(logits, ","));
    }
    const std::vector<TokenId>& prompt = line.request.prompt_tokens;
    if (options_.prints_perplexity && position + 1 < prompt.size()) {
      line.log_probabilities.push_back(ComputeLogProbability(logits, prompt[position + 1]));
    }
  }

  std::string FormatAnswer(const PendingLine& line, std::span<const TokenId> answer) const {
    std::string text = fmt::format(R"({{"token_ids": [{}])", fmt::join(answer, ", "));
    if (!line.error.IsOk()) text += R"(, "error": )" + FormatLineError(line);
    if (!line.logprobs.is_null()) text += R"(, "logprobs": )" + FormatJson(line.logprobs);
    if (options_.prints_logits) text += fmt::format(R"(, "logits": [{}])", line.logit_rows);
    if (options_.prints_perplexity) {
      const std::vector<double>& scores = line.log_probabilities;
      const double sum = std::accumulate(scores.begin(), scores.end(), 0.0);
      // JSON prints a perplexity that is not finite, as for a prompt of one token, as null.
      const nlohmann::json perplexity = std::exp(-sum / static_cast<double>(scores.size()));
      text += fmt::format(R"(, "perplexity": {}, "prompt_logprobs": [{:.6f}])", perplexity.dump(),
                          fmt::join(scores, ","));
    }
    return text + "}\n";
  }

  Status WriteAnsweredLines() {
    for (; !pending_.empty() && !pending_.front().output.empty(); pending_.pop_front()) {
      const Status& error = pending_.front().error;
      if (!error.IsOk() && error_count_++ == 0) first_error_ = error;
      if (std::fputs(pending_.front().output.c_str(), output_) == EOF ||
          std::fflush(output_) != 0) {
        return MakeFileError("write", "the output");
      }
    }
    return {};
  }

  ReferenceStreamOptions options_;
  model::ReferenceGenerator generator_;
  LineReader reader_;
  std::FILE* output_;
  std::deque<PendingLine> pending_;  // Jobs refer to elements, which a deque never moves.
  size_t line_number_ = 0;
  size_t error_count_ = 0;
  Status first_error_;
};

}  // namespace

Status RunReferenceStream(const model::Model& model, const ReferenceStreamOptions& options,
                          ThreadPool& pool, int input_descriptor, std::FILE* output) {
  CODEDLM_ASSIGN_OR_RETURN(model::ReferenceGenerator generator,
                           model::ReferenceGenerator::Create(model, pool, options.cache_bytes));
  return ReferenceStream(options, std::move(generator), input_descriptor, output).AnswerLines();
}

}  // namespace codedlm::reference_stream
