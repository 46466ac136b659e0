#pragma once

#include "base/bytes.h"
#include "base/json.h"
#include "base/status.h"

namespace codedlm::text {

// Converts the content of a SentencePiece tokenizer.model file to that of a tokenizer.json file, as
// `transformers` does for Llama and Mistral. `config` is tokenizer_config.json, or null. Only BPE
// models without normalization are supported. May throw Json::exception.
Result<Json> ConvertSentencePieceModel(ByteView file, const Json& config);

}  // namespace codedlm::text
