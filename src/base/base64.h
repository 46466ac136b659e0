#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace codedlm {

// The padded encoding of RFC 4648, section 4.
std::string EncodeBase64(std::string_view bytes);
std::optional<std::string> DecodeBase64(std::string_view text);

}  // namespace codedlm
