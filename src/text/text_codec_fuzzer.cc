#include "text/sentencepiece_import.h"
#include "text/text_codec.h"

// Treats the input as a text bundle, and as a SentencePiece model.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr uint32_t kVocabularySize = 300;
  static_cast<void>(codedlm::text::ConvertSentencePieceModel({data, size}, nullptr));
  const auto codec = codedlm::text::TextCodec::Load({data, size}, kVocabularySize, 256);
  if (!codec.IsOk()) return 0;
  const auto tokens = codec->EncodePrompt("<s> ab  abab 12\ne\u0301 \U0001f33e</s>");
  if (!tokens.IsOk()) return 0;
  for (const codedlm::TokenId token : *tokens) CODEDLM_CHECK(token < kVocabularySize);
  return 0;
}
