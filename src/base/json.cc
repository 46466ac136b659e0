#include "base/json.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <vector>

#include "base/utf8.h"

namespace codedlm {
namespace {

constexpr size_t kMaxAbbreviationSize = 80;
constexpr size_t kMaxParseErrorSize = 240;
constexpr size_t kEscapeSize = 6;

bool IsNestedTooDeeply(std::string_view text) {
  int depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const char byte = text[index];
    if (byte == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (byte == '\\') ++index;
    } else if (byte == '[' || byte == '{') {
      if (++depth > kMaxJsonDepth) return true;
    } else if (byte == ']' || byte == '}') {
      --depth;
    }
  }
  return false;
}

// Returns the code unit of the escape \uXXXX at `offset`, or 0 if there is none.
uint16_t ReadCodeUnit(std::string_view text, size_t offset) {
  const std::string_view escape = text.substr(std::min(offset, text.size()), kEscapeSize);
  uint16_t unit = 0;
  const bool is_valid =
      escape.size() == kEscapeSize && escape.starts_with("\\u") &&
      std::from_chars(escape.begin() + 2, escape.end(), unit, 16).ptr == escape.end();
  return is_valid ? unit : 0;
}

// The library's own builder searches an ordered object for each new name, and copies all its values
// whenever it grows. This one creates each object once, with its final size.
class OrderedJsonBuilder final : public nlohmann::json_sax<OrderedJson> {
 public:
  Result<OrderedJson> ParseText(const std::string& text) {
    if (OrderedJson::sax_parse(text, this)) return std::move(containers_.front().values.front());
    if (container_count_ > kMaxOrderedContainerCount) {
      return MakeError(StatusCode::kInvalidArgument, "the JSON has more than {} arrays and objects",
                       kMaxOrderedContainerCount);
    }
    return MakeError(StatusCode::kInvalidArgument, "a JSON object has more than {} members",
                     kMaxOrderedMemberCount);
  }

  bool null() override { return AddValue(nullptr); }
  bool boolean(bool value) override { return AddValue(value); }
  bool number_integer(int64_t value) override { return AddValue(value); }
  bool number_unsigned(uint64_t value) override { return AddValue(value); }
  bool number_float(double value, const std::string& text) override {
    if (text.find_first_not_of("-0123456789") != std::string::npos) return AddValue(value);
    return AddValue(OrderedJson::binary({text.begin(), text.end()}));
  }
  bool string(std::string& value) override { return AddValue(std::move(value)); }
  bool binary(binary_t& value) override { return AddValue(std::move(value)); }
  bool start_array(size_t /*size*/) override { return OpenContainer(); }
  bool end_array() override { return AddValue(CloseContainer().values); }
  bool start_object(size_t /*size*/) override { return OpenContainer(); }
  bool key(std::string& name) override {
    containers_.back().names.push_back(std::move(name));
    return containers_.back().names.size() <= kMaxOrderedMemberCount;
  }
  // A repeated name keeps its first position and its last value.
  bool end_object() override {
    Container container = CloseContainer();
    OrderedJson::object_t members;
    members.reserve(container.names.size());
    std::map<std::string_view, OrderedJson*> values;
    for (size_t index = 0; index < container.names.size(); ++index) {
      OrderedJson*& value = values[container.names[index]];
      if (value == nullptr) value = &members.emplace_back(container.names[index], nullptr).second;
      *value = std::move(container.values[index]);
    }
    return AddValue(std::move(members));
  }
  bool parse_error(size_t /*offset*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    throw error;
  }

 private:
  struct Container {
    std::vector<std::string> names;
    OrderedJson::array_t values;
  };

  bool AddValue(OrderedJson value) {
    containers_.back().values.push_back(std::move(value));
    return true;
  }
  bool OpenContainer() {
    containers_.emplace_back();
    return ++container_count_ <= kMaxOrderedContainerCount;
  }
  Container CloseContainer() {
    Container container = std::move(containers_.back());
    containers_.pop_back();
    return container;
  }

  std::vector<Container> containers_{1};  // The first one gets the result.
  size_t container_count_ = 0;
};

template <typename Value, typename Parser>
Result<Value> ParseValue(std::string_view text, const Parser& parse) {
  // The library would take a NUL byte for the end of `text`, and ignore the rest.
  if (const size_t offset = text.find('\0'); offset != std::string_view::npos) {
    return MakeError(StatusCode::kInvalidArgument, "invalid JSON: a NUL byte at offset {}", offset);
  }
  if (IsNestedTooDeeply(text)) {
    return MakeError(StatusCode::kInvalidArgument, "invalid JSON: nested more than {} levels deep",
                     kMaxJsonDepth);
  }
  try {
    return parse(ReplaceUnpairedSurrogates(std::string(text)));
  } catch (const Json::exception& error) {
    // The library's message starts with "[json.exception.NAME] " and quotes raw input bytes.
    const std::string_view message = error.what();
    const std::string reason = Utf8Decoder().DecodeBytes(message.substr(message.find(' ') + 1));
    return MakeError(StatusCode::kInvalidArgument, "invalid JSON: {}",
                     TruncateUtf8(reason, kMaxParseErrorSize));
  }
}

}  // namespace

// JavaScript writes half of a surrogate pair when a string was cut inside an emoji.
std::string ReplaceUnpairedSurrogates(std::string text) {
  for (size_t offset = text.find('\\'); offset != std::string::npos;
       offset = text.find('\\', offset + 2)) {
    const uint16_t unit = ReadCodeUnit(text, offset);
    if (unit < 0xd800 || unit > 0xdfff) continue;
    if (unit < 0xdc00 && (ReadCodeUnit(text, offset + kEscapeSize) & 0xfc00) == 0xdc00) {
      offset += kEscapeSize;
    } else {
      text.replace(offset, kEscapeSize, "\\ufffd");
    }
  }
  return text;
}

Result<Json> ParseJsonObject(std::string_view text) {
  if (text.starts_with("\x1f\x8b")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "invalid JSON: the text is compressed with gzip");
  }
  CODEDLM_ASSIGN_OR_RETURN(Json value, ParseValue<Json>(text, [](const std::string& json) {
                             return Result<Json>(Json::parse(json));
                           }));
  if (value.is_object()) return value;
  return MakeError(StatusCode::kInvalidArgument, "expected a JSON object, got {}",
                   AbbreviateJson(value));
}

bool HasTrueMember(std::string_view text, std::string_view key) {
  const auto should_keep = [key](int depth, Json::parse_event_t event, const Json& value) {
    if (depth != 1) return depth == 0;
    return event == Json::parse_event_t::key ? value == key : value.is_boolean();
  };
  const Result<Json> object = ParseValue<Json>(
      text, [&](const std::string& json) { return Result<Json>(Json::parse(json, should_keep)); });
  return object.IsOk() && GetMember(*object, key) == true;
}

Result<OrderedJson> ParseOrderedJson(std::string_view text) {
  return ParseValue<OrderedJson>(
      text, [](const std::string& json) { return OrderedJsonBuilder().ParseText(json); });
}

std::optional<int64_t> ConvertToInteger(const Json& value) {
  if (value.is_number_unsigned()) return std::min<uint64_t>(value.get<uint64_t>(), INT64_MAX);
  if (value.is_number_integer()) return value.get<int64_t>();
  if (!value.is_number_float()) return std::nullopt;
  // Above 2^53, the digits that the client wrote are lost.
  const auto number = value.get<double>();
  if (number != std::trunc(number) || std::abs(number) > 0x1p53) return std::nullopt;
  return static_cast<int64_t>(number);
}

std::string FormatJson(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string AbbreviateJson(const Json& value) {
  std::string text = FormatJson(value);
  if (text.size() <= kMaxAbbreviationSize) return text;
  return fmt::format("{}...", TruncateUtf8(text, kMaxAbbreviationSize));
}

const Json& GetMember(const Json& value, std::string_view key) {
  static const Json kNull;
  const auto member = value.find(key);
  return member == value.end() ? kNull : *member;
}

}  // namespace codedlm
