#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <optional>

namespace codedlm {

// Returns nullopt if the attribute is absent, unreadable or no integer.
inline std::optional<int64_t> ReadSysfsInteger(const std::filesystem::path& path) {
  int64_t value = 0;
  return std::ifstream(path) >> value ? std::optional(value) : std::nullopt;
}

}  // namespace codedlm
