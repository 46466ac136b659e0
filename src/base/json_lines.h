#pragma once

#include <boost/algorithm/string/replace.hpp>
#include <string>

namespace codedlm {

// Replaces U+0085, U+2028 and U+2029 in serialized JSON with their escapes. JSON allows them in a
// string, but Python's `splitlines` and httpx's `iter_lines` end a line at each.
inline std::string EscapeLineSeparators(std::string json_text) {
  boost::replace_all(json_text, "\xc2\x85", "\\u0085");
  boost::replace_all(json_text, "\xe2\x80\xa8", "\\u2028");
  boost::replace_all(json_text, "\xe2\x80\xa9", "\\u2029");
  return json_text;
}

}  // namespace codedlm
