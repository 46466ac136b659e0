#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace codedlm::station {

inline constexpr size_t kMaxTomlBytes = 64 << 10;

// Fails if `text` is too large or too deep to parse. `path` names it in the error.
Status CheckTomlLimits(std::string_view text, const std::filesystem::path& path);

// `path` only names the text in errors.
Result<toml::table> ParseToml(std::string_view text, const std::filesystem::path& path);
Result<toml::table> ReadTomlFile(const std::filesystem::path& path);
// Refuses a number such as 172.000, which its writer may have meant as 172000. `node` must be the
// result of ParseToml for `path`, or a part of it.
Status CheckThousandsSeparators(const toml::node& node, const std::filesystem::path& path);

std::string FormatToml(const toml::table& table);

enum class Presence { kOptional, kRequired };

// Reads the typed keys of one table. A missing optional key leaves its output unchanged. The reader
// keeps the first error, which names the file, line, key and value; FinishReading returns it.
class TomlReader {
 public:
  // `key_prefix` names a nested table in errors.
  TomlReader(const toml::table& table, std::filesystem::path path, std::string key_prefix = "")
      : table_(table), path_(std::move(path)), key_prefix_(std::move(key_prefix)) {}

  // Also accepts a floating-point value without a fraction, such as 3.5e9.
  std::optional<uint64_t> FindInteger(std::string_view key, uint64_t min, uint64_t max,
                                      Presence presence = Presence::kOptional);
  template <typename Integer>
  void ReadInteger(std::string_view key, Integer& value, uint64_t min, uint64_t max,
                   Presence presence = Presence::kOptional) {
    value = static_cast<Integer>(FindInteger(key, min, max, presence).value_or(value));
  }
  void ReadBoolean(std::string_view key, bool& value);
  void ReadString(std::string_view key, std::string& value,
                  Presence presence = Presence::kOptional);
  void ReadStringArray(std::string_view key, size_t max_count, std::vector<std::string>& values);
  // A relative path is relative to the file's directory.
  void ReadPath(std::string_view key, std::filesystem::path& value,
                Presence presence = Presence::kOptional);
  void ReadTable(std::string_view key, toml::table& value);
  // Calls `read_element` for each table of the required array `key`, which has 1 to `max_count`.
  void ReadTableArray(std::string_view key, size_t max_count,
                      const std::function<void(TomlReader&)>& read_element);

  void IgnoreKey(std::string_view key) { known_keys_.emplace(key); }
  void RejectValue(std::string_view key, std::string_view problem);
  bool HasError() const { return !error_.IsOk(); }
  // Refuses the keys that were not read.
  Status FinishReading();

 private:
  const toml::node* FindNode(std::string_view key, Presence presence);

  const toml::table& table_;
  std::filesystem::path path_;
  std::string key_prefix_;
  std::set<std::string, std::less<>> known_keys_;
  Status error_;
  bool is_error_missing_key_ = false;
};

}  // namespace codedlm::station
