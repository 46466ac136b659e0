#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace codedlm::library {

// Returns the words of the UTF-8 `text` by which it is searched, in order. They consist of letters
// and digits, without case and accents. Function words of English, Spanish, Portuguese and French
// are omitted, and the plurals that Porter's stemmer would miss are singular.
std::vector<std::string> ListKeywords(std::string_view text);

// Returns the valid UTF-8 `text` with composed accents, and ligatures as separate letters.
std::string NormalizeText(std::string_view text);

}  // namespace codedlm::library
