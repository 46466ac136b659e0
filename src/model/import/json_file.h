#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/json.h"
#include "base/status.h"
#include "text/settings_file.h"

// Reads the JSON files of a Hugging Face directory. Errors name the key and its value.

namespace codedlm::model {

inline constexpr uint64_t kMaxJsonFileSize = 16 << 20;

// Both refuse a file above kMaxJsonFileSize.
Result<Bytes> ReadJsonText(const std::filesystem::path& path);
Result<Json> ReadJsonFile(const std::filesystem::path& path);

using text::IsSet;

// `expected` completes the sentence "expected ...".
Status MakeUnsupportedError(const Json& object, std::string_view key, std::string_view expected);

// A missing or null value gives `fallback`, or an error without one. Numbers are below 2^32.
Result<double> GetPositiveNumber(const Json& object, std::string_view key,
                                 std::optional<double> fallback = std::nullopt);
Result<uint32_t> GetPositiveInteger(const Json& object, std::string_view key,
                                    std::optional<uint32_t> fallback = std::nullopt);
Result<bool> GetBoolean(const Json& object, std::string_view key, bool fallback);

}  // namespace codedlm::model
