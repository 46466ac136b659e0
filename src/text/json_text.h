#pragma once

#include <string_view>
#include <vector>

// Locates values in JSON text, for callers that must keep their spelling. Parsing rounds numbers.

namespace codedlm::text {

// Follows the strings and brackets of a JSON text, byte by byte.
struct JsonNesting {
  // Returns false if no JSON text can have `byte` here. True does not imply valid JSON.
  bool AcceptByte(char byte);

  int depth = 0;
  bool is_in_string = false;
  bool is_escaped = false;
};

// Parsing and rendering take up to 500 bytes of memory for each value of a request.
inline constexpr size_t kMaxRequestValueCount = 100'000;

// Returns the number of scalars, arrays and objects in `text` if it is valid JSON.
size_t CountJsonValues(std::string_view text);

// Returns the elements of an array, or each name and then its value for an object, as parts of
// `text`, which is valid JSON without surrounding whitespace.
std::vector<std::string_view> SplitJsonContainer(std::string_view text);

}  // namespace codedlm::text
