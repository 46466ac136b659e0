#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace codedlm::text {

// Returns a pattern for SplitPattern that matches what valid UTF-8 `pattern` matches in Oniguruma,
// the engine of `tokenizers`. It equals `pattern` if both engines read that alike. A construct that
// has no translation, or a pattern that can match the empty string, is an error that names it.
Result<std::string> TranslateOnigurumaPattern(std::string_view pattern);

}  // namespace codedlm::text
