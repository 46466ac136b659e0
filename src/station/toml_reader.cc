#include "station/toml_reader.h"

#include <cmath>
#include <sstream>

#include "base/file.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;

// toml++ limits the nesting of brackets, but recurses once for each dot of a dotted key.
constexpr ptrdiff_t kMaxDotCount = 2048;
constexpr size_t kMaxPrintedValueLength = 200;

Status CheckSize(uint64_t size, const fs::path& path) {
  if (size <= kMaxTomlBytes) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} has {} bytes; the limit is {}", path.string(),
                   size, kMaxTomlBytes);
}

std::string FormatValue(const toml::node& node) {
  if (node.is_table()) return "{...}";
  if (node.is_array()) return node.as_array()->empty() ? "[]" : "[...]";
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return stream.str().substr(0, kMaxPrintedValueLength);
}

std::optional<uint64_t> ConvertToUnsigned(const toml::node& node) {
  if (const auto* integer = node.as_integer(); integer != nullptr && integer->get() >= 0) {
    return integer->get();
  }
  if (const auto* number = node.as_floating_point()) {
    const double value = number->get();
    if (value >= 0 && value < 0x1p63 && std::floor(value) == value) {
      return static_cast<uint64_t>(value);
    }
  }
  return std::nullopt;
}

}  // namespace

Status CheckTomlLimits(std::string_view text, const fs::path& path) {
  CODEDLM_RETURN_IF_ERROR(CheckSize(text.size(), path));
  if (std::ranges::count(text, '.') <= kMaxDotCount) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} has more than {} dots, the nesting limit",
                   path.string(), kMaxDotCount);
}

Result<toml::table> ParseToml(std::string_view text, const fs::path& path) {
  CODEDLM_RETURN_IF_ERROR(CheckTomlLimits(text, path));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "{}:{}:{}: invalid TOML: {}", path.string(),
                     error.source().begin.line, error.source().begin.column, error.description());
  }
}

Result<toml::table> ReadTomlFile(const fs::path& path) {
  std::error_code error;
  const uint64_t size = fs::file_size(path, error);
  if (!error) CODEDLM_RETURN_IF_ERROR(CheckSize(size, path));
  CODEDLM_ASSIGN_OR_RETURN(const Bytes text, ReadFile(path));
  return ParseToml(ViewText(text), path);
}

Status CheckThousandsSeparators(const toml::node& node, const fs::path& path) {
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table)
      CODEDLM_RETURN_IF_ERROR(CheckThousandsSeparators(value, path));
  }
  const uint64_t value = node.is_floating_point() ? ConvertToUnsigned(node).value_or(0) : 0;
  const toml::source_region& source = node.source();
  const std::string text = fmt::format("{}.000", value);
  if (value == 0 || value >= 1000 || source.end.column - source.begin.column != text.size())
    return {};
  return MakeError(StatusCode::kInvalidArgument, "{0}:{1}: {2} is ambiguous; write {3} or {3}000",
                   path.string(), source.begin.line, text, value);
}

std::string FormatToml(const toml::table& table) {
  std::ostringstream stream;
  stream << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return stream.str();
}

const toml::node* TomlReader::FindNode(std::string_view key, Presence presence) {
  known_keys_.emplace(key);
  const toml::node* node = table_.get(key);
  if (node == nullptr && presence == Presence::kRequired && !HasError()) {
    RejectValue(key, "the key is required");
    is_error_missing_key_ = true;
  }
  return node;
}

std::optional<uint64_t> TomlReader::FindInteger(std::string_view key, uint64_t min, uint64_t max,
                                                Presence presence) {
  const toml::node* node = FindNode(key, presence);
  if (node == nullptr) return std::nullopt;
  const std::optional<uint64_t> value = ConvertToUnsigned(*node);
  if (value && *value >= min && *value <= max) return value;
  RejectValue(key, min == max ? fmt::format("expected the integer {}", min)
                              : fmt::format("expected an integer from {} to {}", min, max));
  return std::nullopt;
}

void TomlReader::ReadBoolean(std::string_view key, bool& value) {
  const toml::node* node = FindNode(key, Presence::kOptional);
  if (node == nullptr) return;
  if (!node->is_boolean()) return RejectValue(key, "expected true or false");
  value = node->as_boolean()->get();
}

void TomlReader::ReadString(std::string_view key, std::string& value, Presence presence) {
  const toml::node* node = FindNode(key, presence);
  if (node == nullptr) return;
  const std::string text = node->value_exact<std::string>().value_or("");
  if (text.empty() || text.find('\0') != std::string::npos) {
    return RejectValue(key, "expected a non-empty string without NUL characters");
  }
  value = text;
}

void TomlReader::ReadStringArray(std::string_view key, size_t max_count,
                                 std::vector<std::string>& values) {
  const toml::node* node = FindNode(key, Presence::kOptional);
  if (node == nullptr) return;
  const toml::array* array = node->as_array();
  const auto get_text = [](const toml::node& element) {
    return element.value_exact<std::string>().value_or("");
  };
  if (array == nullptr || array->size() > max_count ||
      std::ranges::any_of(*array, &std::string::empty, get_text)) {
    return RejectValue(key,
                       fmt::format("expected an array of up to {} non-empty strings", max_count));
  }
  std::ranges::transform(*array, std::back_inserter(values), get_text);
}

void TomlReader::ReadPath(std::string_view key, fs::path& value, Presence presence) {
  std::string text;
  ReadString(key, text, presence);
  if (!text.empty()) value = fs::absolute(path_).parent_path() / text;
}

void TomlReader::ReadTable(std::string_view key, toml::table& value) {
  const toml::node* node = FindNode(key, Presence::kOptional);
  if (node == nullptr) return;
  if (!node->is_table()) return RejectValue(key, "expected a table");
  value = *node->as_table();
}

void TomlReader::ReadTableArray(std::string_view key, size_t max_count,
                                const std::function<void(TomlReader&)>& read_element) {
  const toml::node* node = FindNode(key, Presence::kRequired);
  if (node == nullptr) return;
  if (!node->is_array_of_tables() || node->as_array()->size() > max_count) {
    return RejectValue(key, fmt::format("expected 1 to {} [[{}]] tables", max_count, key));
  }
  size_t index = 0;
  for (const toml::node& element : *node->as_array()) {
    TomlReader reader(*element.as_table(), path_,
                      fmt::format("{}{}[{}].", key_prefix_, key, index++));
    read_element(reader);
    const Status status = reader.FinishReading();
    // A top-level key that is written below a table header belongs to that table, and is then
    // both unknown there and missing here. The first fact locates the mistake.
    if (!status.IsOk() && (!HasError() || is_error_missing_key_)) {
      error_ = status;
      is_error_missing_key_ = false;
    }
  }
}

void TomlReader::RejectValue(std::string_view key, std::string_view problem) {
  if (HasError()) return;
  const toml::node* node = table_.get(key);
  const uint32_t line = node != nullptr ? node->source().begin.line : 0;
  error_ = MakeError(StatusCode::kInvalidArgument, "{}{}: {}{}{}: {}", path_.string(),
                     line != 0 ? fmt::format(":{}", line) : "", key_prefix_, key,
                     node != nullptr ? " = " + FormatValue(*node) : "", problem);
}

Status TomlReader::FinishReading() {
  for (const auto& [key, node] : table_) {
    if (known_keys_.contains(key.str())) continue;
    // A misspelled key explains a missing one.
    if (std::exchange(is_error_missing_key_, false)) error_ = {};
    RejectValue(key.str(), "unknown key");
  }
  return error_;
}

}  // namespace codedlm::station
