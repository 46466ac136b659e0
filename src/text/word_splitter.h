#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/status.h"
#include "text/jinja/marked_text.h"

namespace codedlm::text {

// What SentencePiece vocabularies have in place of a space: U+2581.
inline constexpr std::string_view kSpaceSymbol = "\xe2\x96\x81";

// Returns the bytes for which a byte-level vocabulary has `spelling`, or nullopt if a character of
// it stands for no byte.
std::optional<std::string> DecodeByteLevelSpelling(std::string_view spelling);

// The normalizer and the pre-tokenizer of a tokenizer.json file. They turn text into words, spelled
// as in the vocabulary, that are then encoded separately. Immutable.
class WordSplitter {
 public:
  // `description` is the whole file. Refuses an unsupported step by name. May throw
  // Json::exception.
  static Result<WordSplitter> Create(const Json& description);

  // Applies the normalizer. Text that it inserts is markup, and NFC never joins markup with
  // content.
  Result<MarkedText> NormalizeText(MarkedText text) const;
  // `text` is valid UTF-8, and `is_first` tells whether it starts the prompt.
  Result<std::vector<std::string>> SplitText(std::string text, bool is_first) const;
  // As SplitText, for a result of NormalizeText or a part of one.
  Result<std::vector<std::string>> SplitNormalizedText(std::string text, bool is_first) const;

 private:
  // Appends to `output` what one non-empty `piece` becomes.
  using Step =
      std::function<Status(std::string piece, bool is_first, std::vector<std::string>& output)>;

  WordSplitter() = default;
  Status AddNormalizer(const Json& normalizer);
  Status AddPieceNormalizer(const Json& normalizer);
  Status AddPreTokenizer(const Json& pre_tokenizer);
  Status AddByteLevelSteps(const Json& pre_tokenizer);
  Status AddMetaspaceSteps(const Json& pre_tokenizer);
  void AddSpaceSymbolStep(const std::string& scheme);
  Status AddSplitStep(std::string_view pattern, bool keeps_gaps = true);
  void AddRewriteStep(std::function<void(std::string& piece, bool is_first)> rewrite);

  std::vector<std::function<Result<MarkedText>(const MarkedText&)>> normalizers_;
  std::vector<Step> steps_;
};

}  // namespace codedlm::text
