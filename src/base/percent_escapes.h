#pragma once

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace codedlm {

// A "%" that starts no valid escape stays as it is.
inline std::string DecodePercentEscapes(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool is_escape =
        text.size() >= 3 && text.front() == '%' &&
        std::from_chars(&text[1], text.data() + 3, byte, 16).ptr == text.data() + 3;
    decoded += is_escape ? static_cast<char>(byte) : text.front();
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return decoded;
}

}  // namespace codedlm
