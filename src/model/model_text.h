#pragma once

#include "model/model.h"
#include "text/text_codec.h"

namespace codedlm::model {

// Parses the model's tokenizer. This is slow, whereas copies of the result are cheap.
inline Result<text::TextCodec> LoadTextCodec(const Model& model) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bundle, model.ReadTextBundle());
  return text::TextCodec::Load(bundle, model.GetConfig().vocabulary_size,
                               model.GetConfig().context_length);
}

}  // namespace codedlm::model
