#include "text/jinja/serialization.h"

#include <fmt/format.h>

namespace codedlm::text::jinja {
namespace {

using Type = Value::Type;

constexpr int64_t kMaxIndent = 16;
constexpr size_t kMaxOutputSize = 16 << 20;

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
        return WriteContainer("[]", value.GetList(), depth,
                              [&](const Value& element) { WriteValue(element, depth + 1); });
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
    for (const char byte : text) {
      const auto code = static_cast<uint8_t>(byte);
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
