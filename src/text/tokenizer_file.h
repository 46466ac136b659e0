#pragma once

#include "base/json.h"
#include "base/status.h"

namespace codedlm::text {

// Rewrites the content of a tokenizer.json file so that CreateBpeTokenizer reads it as `tokenizers`
// reads the original: its added tokens get the ids that the library assigns, and its regular
// expressions the syntax of SplitPattern. An unknown member is an error that names it. May throw
// Json::exception.
Status ConvertTokenizerFile(Json& tokenizer);

}  // namespace codedlm::text
