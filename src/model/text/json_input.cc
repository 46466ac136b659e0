#include "model/text/json_input.h"

#include "model/text/utf8.h"

namespace codedlm {
namespace {

constexpr size_t kMaxAbbreviationSize = 80;
constexpr size_t kMaxParseErrorSize = 240;
constexpr int kJsonTypeErrorId = 302;  // The library's id for a value of the wrong type.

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

}  // namespace

Result<Json> ParseJsonObject(std::string_view text) {
  if (IsNestedTooDeeply(text)) {
    return MakeError(StatusCode::kInvalidArgument, "invalid JSON: nested more than {} levels deep",
                     kMaxJsonDepth);
  }
  try {
    Json value = Json::parse(text);
    if (value.is_object()) return value;
    return MakeError(StatusCode::kInvalidArgument, "expected a JSON object, got {}",
                     AbbreviateJson(value));
  } catch (const Json::exception& error) {
    // The library's message starts with "[json.exception.NAME] " and quotes raw input bytes.
    const std::string_view message = error.what();
    const std::string reason = Utf8Decoder().DecodeBytes(message.substr(message.find(' ') + 1));
    return MakeError(StatusCode::kInvalidArgument, "invalid JSON: {}",
                     TruncateUtf8(reason, kMaxParseErrorSize));
  }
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

TokenId ReadTokenId(const Json& value) {
  if (!value.is_number_unsigned()) {
    throw Json::type_error::create(
        kJsonTypeErrorId, "a token id must be an unsigned integer, got " + AbbreviateJson(value),
        nullptr);
  }
  const auto id = value.get<uint64_t>();
  return static_cast<TokenId>(std::min<uint64_t>(id, std::numeric_limits<TokenId>::max()));
}

std::vector<TokenId> ReadTokenIds(const Json& value) {
  std::vector<TokenId> ids;
  for (const Json& id : value) ids.push_back(ReadTokenId(id));
  return ids;
}

}  // namespace codedlm
