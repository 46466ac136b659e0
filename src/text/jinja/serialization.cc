#include "text/jinja/serialization.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include "base/bytes.h"
#include "base/unicode_version.h"
#include "base/utf8.h"

namespace codedlm::text::jinja {
namespace {

using Type = Value::Type;

constexpr int64_t kMaxIndent = 16;
constexpr size_t kMaxOutputSize = 16 << 20;

// As Python's repr with the categories of Unicode 15, for a character outside ASCII.
std::string EscapeUnprintableCharacter(std::string_view character) {
  int32_t code_point = 0;
  utf8proc_iterate(ViewBytes(character).data(), std::ssize(character), &code_point);
  const char category = utf8proc_category_string(code_point)[0];
  if (IsAssignedCharacter(code_point, UnicodeVersion::k15) && category != 'C' && category != 'Z')
    return std::string(character);
  if (code_point <= 0xff) return fmt::format("\\x{:02x}", code_point);
  return code_point <= 0xffff ? fmt::format("\\u{:04x}", code_point)
                              : fmt::format("\\U{:08x}", code_point);
}

class Serializer {
 public:
  Serializer(bool is_json, std::optional<int64_t> indent) : is_json_(is_json), indent_(indent) {}

  MarkedText SerializeValue(const Value& value) {
    WriteValue(value, 0);
    return MarkedText::FromContent(std::move(text_));
  }

 private:
  void WriteValue(const Value& value, size_t depth) {
    if (text_.size() > kMaxOutputSize) {
      throw TemplateError("a string exceeds {} bytes", kMaxOutputSize);
    }
    switch (value.GetType()) {
      case Type::kNone:
        text_ += is_json_ ? "null" : "None";
        return;
      case Type::kBoolean:
        text_ += is_json_ ? fmt::to_string(value.IsTruthy()) : value.ConvertToText().GetText();
        return;
      case Type::kInteger:
      case Type::kFloat:
        text_ += value.ConvertToText().GetText();
        return;
      case Type::kString:
        return WriteString(value.GetText());
      case Type::kList:
        return WriteList(value, depth);
      case Type::kMapping:
        return WriteContainer("{}", value.GetMapping(), depth, [&](const Mapping::Member& member) {
          WriteString(member.first);
          text_ += ": ";
          WriteValue(member.second, depth + 1);
        });
      default:
        throw TemplateError("cannot serialize a value of type {}", value.GetTypeName());
    }
  }

  void WriteList(const Value& list, size_t depth) {
    if (list.GetSubtype() == Value::Subtype::kView)
      throw TemplateError(
          "cannot serialize a range or a view of a mapping; apply the filter 'list'");
    const bool is_tuple = !is_json_ && list.GetSubtype() == Value::Subtype::kTuple;
    WriteContainer(is_tuple ? "()" : "[]", list.GetList(), depth, [&](const Value& element) {
      WriteValue(element, depth + 1);
      if (is_tuple && list.GetList().size() == 1) text_ += ',';
    });
  }

  template <typename Container, typename WriteElement>
  void WriteContainer(std::string_view brackets, const Container& container, size_t depth,
                      WriteElement write_element) {
    text_ += brackets.front();
    bool is_first = true;
    for (const auto& element : container) {
      if (!std::exchange(is_first, false)) text_ += indent_ ? "," : ", ";
      WriteLineBreak(depth + 1);
      write_element(element);
    }
    if (!is_first) WriteLineBreak(depth);
    text_ += brackets.back();
  }

  void WriteLineBreak(size_t depth) {
    if (indent_) text_ += '\n' + std::string(*indent_ * depth, ' ');
  }

  void WriteString(std::string_view text) {
    const auto has_byte = [&](char byte) { return text.find(byte) != std::string_view::npos; };
    const char quote = is_json_ || (has_byte('\'') && !has_byte('"')) ? '"' : '\'';
    const std::string_view named_bytes = is_json_ ? "\n\r\t\b\f" : "\n\r\t";
    text_ += quote;
    for (std::string_view rest = text; !rest.empty();) {
      const char byte = rest[0];
      const auto code = static_cast<uint8_t>(byte);
      if (code >= 0x80 && !is_json_) {
        text_ += EscapeUnprintableCharacter(TakeCharacter(rest));
        continue;
      }
      rest.remove_prefix(1);
      if (byte == quote || byte == '\\') {
        text_ += {'\\', byte};
      } else if (const size_t index = named_bytes.find(byte); index != std::string_view::npos) {
        text_ += {'\\', "nrtbf"[index]};
      } else if (code < 0x20 || (code == 0x7f && !is_json_)) {
        text_ += fmt::format("\\{}{:02x}", is_json_ ? "u00" : "x", code);
      } else {
        text_ += byte;
      }
    }
    text_ += quote;
  }

  bool is_json_;
  std::optional<int64_t> indent_;
  std::string text_;
};

}  // namespace

MarkedText SerializeAsJson(const Value& value, std::optional<int64_t> indent) {
  if (indent && (*indent < 0 || *indent > kMaxIndent)) {
    throw TemplateError("indent must be from 0 to {}, got {}", kMaxIndent, *indent);
  }
  return Serializer(/*is_json=*/true, indent).SerializeValue(value);
}

MarkedText SerializeAsPython(const Value& value) {
  return Serializer(/*is_json=*/false, std::nullopt).SerializeValue(value);
}

}  // namespace codedlm::text::jinja
