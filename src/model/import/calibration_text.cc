#include "model/import/calibration_text.h"

#include <fmt/ranges.h>

#include <array>
#include <boost/algorithm/string/replace.hpp>

#include "base/file.h"
#include "base/utf8.h"
#include "sampling/sampler.h"

namespace codedlm::model {
namespace {

constexpr size_t kSampledTokenCount = 64;
// Bounds the work for chat templates with a long default system message.
constexpr size_t kMaxPromptLength = 64;
constexpr size_t kHeldOutInterval = 5;

constexpr size_t kExcerptCount = 20;
constexpr size_t kMaxExcerptLength = 256;
constexpr size_t kMaxExcerptBytes = 8 * kMaxExcerptLength;
constexpr uint64_t kMinFileSize = 4 << 10;
constexpr uint64_t kMaxFileSize = 64 << 20;

constexpr std::array<std::string_view, 24> kDocumentStarts = {
    "The",           "In 1887, the",   "Abstract. We", "Once upon a time",
    "def ",          "Dear customer,", "Ingredients:", "Theorem 2.",
    "La ciudad de",  "Breaking news:", "Q: Why",       "# Installation",
    "She said, \"",  "Die Geschichte", "The patient",  "Article 4.",
    "Table 3 shows", "Farmers who",    "#include <",   "Selon le rapport,",
    "I have been",   "今天",           "Step 1:",      "Prices rose"};

constexpr std::array<std::string_view, 24> kQuestions = {
    "Why is the sky blue?",
    "Write a poem about a river.",
    "How do I fix a leaking tap?",
    "What is 17 times 23? Show your steps.",
    "Write a Python function that merges two lists.",
    "Summarize the causes of the French Revolution.",
    "Which plants grow well in shade?",
    "Translate into French: the train is late.",
    "Plan a weekend in Kyoto.",
    "Compare renting with buying a house.",
    "What are the symptoms of diabetes?",
    "Describe a cat as a JSON object.",
    "Tell me a story about a lighthouse.",
    "How does inflation work?",
    "I feel nervous about my exam. Any advice?",
    "What do cells use mitochondria for?",
    "How much nitrogen does maize need?",
    "¿Cómo se prepara una tortilla?",
    "Make a table of the planets and their moons.",
    "Write a letter that cancels a contract.",
    "Convert 45 miles to kilometres.",
    "What is the difference between TCP and UDP?",
    "Is it ever right to break a promise?",
    "Explain the rules of football."};

// Without a usable chat template, a question is an ordinary prompt.
Result<std::vector<TokenId>> EncodeQuestion(const text::TextCodec& codec,
                                            std::string_view question) {
  const text::ChatMessage message = {.role = "user", .content = std::string(question)};
  Result<std::vector<TokenId>> tokens = codec.EncodeChat({&message, 1});
  return tokens.IsOk() ? tokens : codec.EncodePrompt(message.content);
}

// Keeps the first token, which many models need, and the last ones.
void ShortenPrompt(size_t max_length, std::vector<TokenId>& tokens) {
  if (tokens.empty()) tokens.push_back(0);
  if (tokens.size() <= max_length) return;
  tokens.erase(tokens.begin() + 1, tokens.end() - static_cast<ptrdiff_t>(max_length - 1));
}

Result<TokenSequences> EncodePrompts(const text::TextCodec& codec, size_t max_length) {
  TokenSequences prompts;
  for (size_t index = 0; index < kQuestions.size(); ++index) {
    CODEDLM_ASSIGN_OR_RETURN(prompts.emplace_back(),
                             codec.EncodePrompt(std::string(kDocumentStarts[index])));
    CODEDLM_ASSIGN_OR_RETURN(prompts.emplace_back(), EncodeQuestion(codec, kQuestions[index]));
  }
  for (std::vector<TokenId>& tokens : prompts) ShortenPrompt(max_length, tokens);
  return prompts;
}

CalibrationText SplitSequences(TokenSequences sequences) {
  CalibrationText text;
  for (size_t index = 0; index < sequences.size(); ++index) {
    const bool is_held_out = index % kHeldOutInterval == kHeldOutInterval - 1;
    (is_held_out ? text.held_out : text.calibration).push_back(std::move(sequences[index]));
  }
  return text;
}

Result<std::string> ReadTextFile(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(path));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  if (size < kMinFileSize || size > kMaxFileSize) {
    return MakeError(StatusCode::kInvalidArgument, "it has {} bytes; expected {} to {}", size,
                     kMinFileSize, kMaxFileSize);
  }
  Bytes bytes(size);
  CODEDLM_RETURN_IF_ERROR(file.ReadBytes(0, bytes));
  std::string text(SkipByteOrderMark(ViewText(bytes)));
  if (!IsValidUtf8(text) || text.find('\0') != std::string::npos) {
    return MakeError(StatusCode::kInvalidArgument, "it is not plain text; save it as UTF-8");
  }
  boost::algorithm::replace_all(text, "\r\n", "\n");
  return text;
}

}  // namespace

Result<CalibrationText> SampleCalibrationText(const text::TextCodec& codec, BatchRunner& runner,
                                              ProgressReporter& progress) {
  const size_t context_length = runner.GetConfig().context_length;
  const size_t step_count = std::min(kSampledTokenCount, context_length / 2);
  CODEDLM_ASSIGN_OR_RETURN(
      TokenSequences sequences,
      EncodePrompts(codec, std::min(kMaxPromptLength, context_length - step_count)));
  sampling::Sampler sampler;
  for (size_t step = 0; step < step_count; ++step) {
    std::vector<Chunk> chunks;
    for (const std::vector<TokenId>& tokens : sequences) {
      const size_t first_position = step == 0 ? 0 : tokens.size() - 1;
      chunks.push_back({.tokens = std::span(tokens).subspan(first_position),
                        .first_position = static_cast<uint32_t>(first_position),
                        .needs_logits = true});
    }
    CODEDLM_RETURN_IF_ERROR(runner.RunChunks(chunks));
    for (size_t index = 0; index < sequences.size(); ++index) {
      const auto position = static_cast<uint32_t>(sequences[index].size());
      sequences[index].push_back(
          sampler.SampleToken(runner.GetLogits(index), {.seed = index}, position));
    }
    progress.ReportProgress(static_cast<double>(step + 1) / static_cast<double>(step_count));
  }
  return SplitSequences(std::move(sequences));
}

Result<std::vector<TokenId>> EncodeComparisonText(const text::TextCodec& codec,
                                                  size_t context_length) {
  CODEDLM_ASSIGN_OR_RETURN(std::vector<TokenId> tokens,
                           codec.EncodePrompt(fmt::to_string(fmt::join(kQuestions, "\n"))));
  tokens.resize(std::max<size_t>(std::min({tokens.size(), kMaxExcerptLength, context_length}), 2));
  return tokens;
}

Result<CalibrationText> ReadCalibrationText(const std::filesystem::path& path,
                                            const text::TextCodec& codec, size_t context_length) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  std::string_view rest = text;
  TokenSequences excerpts;
  for (size_t count = kExcerptCount; count > 0; --count) {
    const std::string_view part = TruncateUtf8(rest, rest.size() / count);
    rest.remove_prefix(part.size());
    CODEDLM_ASSIGN_OR_RETURN(std::vector<TokenId> tokens,
                             codec.EncodePrompt(std::string(TruncateUtf8(part, kMaxExcerptBytes))));
    if (tokens.size() < 2) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the {} bytes from offset {} have fewer than 2 tokens", part.size(),
                       part.data() - text.data());
    }
    tokens.resize(std::min({tokens.size(), kMaxExcerptLength, context_length}));
    excerpts.push_back(std::move(tokens));
  }
  return SplitSequences(std::move(excerpts));
}

}  // namespace codedlm::model
