#include "text/jinja/builtins.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>
#include <optional>

#include "base/utf8.h"
#include "text/jinja/serialization.h"
#include "text/jinja/template.h"

namespace codedlm::text::jinja {
namespace {

using Type = Value::Type;

constexpr size_t kMaxElementCount = 100'000;
constexpr size_t kMaxJoinedSize = 16 << 20;
constexpr size_t kMaxTimeSize = 256;

// Matches a call against the supported signatures. The operand counts as an argument.
struct Signature {
  bool IsCallOf(std::string_view other_name, size_t min_count, size_t max_count) const {
    return name == other_name && argument_count >= min_count && argument_count <= max_count;
  }
  bool IsCallOf(std::string_view other_name, size_t count = 1) const {
    return IsCallOf(other_name, count, count);
  }

  std::string_view name;
  size_t argument_count = 0;
};

void CheckElementCount(size_t count) {
  if (count > kMaxElementCount) throw TemplateError("a list exceeds {} elements", kMaxElementCount);
}

Value StripText(const MarkedText& text, bool strips_start, bool strips_end, const List& arguments) {
  std::optional<std::string_view> characters;
  if (arguments.size() > 1) characters = arguments[1].GetText();
  return Value::MakeString(text.StripCharacters(strips_start, strips_end, characters));
}

List SplitText(const MarkedText& text, const std::string& separator, int64_t max_split_count = -1) {
  if (separator.empty()) throw TemplateError("a separator is empty");
  List parts;
  size_t start = 0;
  while (std::ssize(parts) != max_split_count) {
    const size_t end = text.GetText().find(separator, start);
    if (end == std::string::npos) break;
    parts.push_back(Value::MakeString(text.GetSubstring(start, end - start)));
    CheckElementCount(parts.size());
    start = end + separator.size();
  }
  parts.push_back(Value::MakeString(text.GetSubstring(start)));
  return parts;
}

Value JoinElements(const List& elements, const MarkedText& separator) {
  MarkedText text;
  for (size_t index = 0; index < elements.size(); ++index) {
    if (index > 0) text.AppendText(separator);
    text.AppendText(elements[index].ConvertToText());
    if (text.GetText().size() > kMaxJoinedSize) {
      throw TemplateError("a string exceeds {} bytes", kMaxJoinedSize);
    }
  }
  return Value::MakeString(std::move(text));
}

Value CapitalizeText(const MarkedText& text) {
  if (text.GetText().empty()) return Value::MakeString(text);
  const MarkedText first = text.GetSubstring(0, text.GetCharacterOffsets()[1]);
  MarkedText result = first.ConvertToTitleCase();
  // The lower case of a sigma can depend on the first character.
  result.AppendText(
      text.ConvertCase(false).GetSubstring(first.ConvertCase(false).GetText().size()));
  return Value::MakeString(std::move(result));
}

// The operations that are both string methods and filters.
std::optional<Value> TransformText(const Signature& call, const List& arguments) {
  const auto get_text = [&] { return arguments[0].ConvertToText(); };
  if (call.IsCallOf("upper")) return Value::MakeString(get_text().ConvertCase(true));
  if (call.IsCallOf("lower")) return Value::MakeString(get_text().ConvertCase(false));
  if (call.IsCallOf("capitalize")) return CapitalizeText(get_text());
  if (call.IsCallOf("replace", 3)) {
    return JoinElements(SplitText(get_text(), arguments[1].GetText()), arguments[2].GetString());
  }
  return std::nullopt;
}

// `attribute` is an index, or a path such as "function.name" or "calls.0".
Value GetAttribute(Value value, const Value& attribute) {
  if (attribute.GetType() != Type::kString) return GetItem(value, attribute);
  for (const Value& part : SplitText(attribute.GetString(), ".")) {
    const std::string_view text = part.GetText();
    uint32_t index = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
    const bool is_index = error == std::errc() && end == text.end();
    value = GetItem(value, is_index ? Value::MakeInteger(index) : part);
  }
  return value;
}

// The arguments are the sequence, with `has_attribute` an attribute, and optionally a test's name
// and argument.
Value SelectElements(const List& arguments, bool has_attribute, bool expected_result) {
  return Value::MakeGenerator(arguments, [=](const Value& element, const List& operands) {
    const size_t name_index = has_attribute ? 2 : 1;
    List test_arguments;
    test_arguments.reserve(2);
    test_arguments.push_back(has_attribute ? GetAttribute(element, operands[1]) : element);
    if (operands.size() > name_index + 1) test_arguments.push_back(operands.back());
    const bool result = operands.size() == name_index
                            ? test_arguments[0].IsTruthy()
                            : ApplyTest(operands[name_index].GetText(), test_arguments);
    return result == expected_result ? std::optional(element) : std::nullopt;
  });
}

template <typename Convert>
Value ConvertElements(const Value& sequence, Convert convert) {
  List elements = sequence.ListElements();
  for (Value& element : elements) element = convert(element);
  return Value::MakeList(std::move(elements));
}

Value ListItems(const Value& mapping) {
  if (mapping.GetType() != Type::kUndefined) mapping.GetMapping();  // Checks the type.
  return ConvertElements(mapping, [&](const Value& key) {
    return Value::MakeList({key, GetItem(mapping, key)}).CopyWithSubtype(Value::Subtype::kTuple);
  });
}

std::optional<Value> ViewMapping(const Signature& call, const Value& object) {
  if (object.GetType() != Type::kMapping) return std::nullopt;
  if (call.IsCallOf("items")) return ListItems(object);
  if (call.IsCallOf("keys")) return Value::MakeList(object.ListElements());
  if (!call.IsCallOf("values")) return std::nullopt;
  return ConvertElements(object, [&](const Value& key) { return GetItem(object, key); });
}

Value ConvertToJson(const Value& operand, const Mapping& keywords) {
  std::optional<int64_t> indent;
  for (const auto& [name, value] : keywords) {
    if (name == "indent" && value.GetType() != Type::kNone) {
      indent = value.GetInteger();
    } else if (value.IsTruthy()) {
      throw TemplateError("unsupported argument '{}' of the filter 'tojson'", name);
    }
  }
  return Value::MakeString(SerializeAsJson(operand, indent));
}

std::optional<Value> ConvertToString(const Signature& call, const Value& operand) {
  if (call.IsCallOf("string")) return Value::MakeString(operand.ConvertToText());
  if (!call.IsCallOf("safe")) return std::nullopt;
  return Value::MakeString(operand.ConvertToText()).CopyWithSubtype(Value::Subtype::kSafeText);
}

int64_t GetLength(const Value& value) {
  switch (value.GetType()) {
    case Type::kUndefined:
      return 0;
    case Type::kString:
      return std::ssize(value.GetString().GetCharacterOffsets()) - 1;
    case Type::kMapping:
      return std::ssize(value.GetMapping());
    default:
      return std::ssize(value.GetList());
  }
}

Value MakeRange(const List& arguments) {
  const int64_t start = arguments.size() > 1 ? arguments[0].GetInteger() : 0;
  const int64_t stop = arguments[arguments.size() > 1 ? 1 : 0].GetInteger();
  const int64_t step = arguments.size() > 2 ? arguments[2].GetInteger() : 1;
  if (step == 0) throw TemplateError("a range step is zero");
  List elements;
  for (int64_t value = start; step > 0 ? value < stop : value > stop; value += step) {
    elements.push_back(Value::MakeInteger(value));
    CheckElementCount(elements.size());
  }
  return Value::MakeList(std::move(elements));
}

// In UTC and the C locale, so that every coordinator and the reference write the same text.
Value FormatTime(const MarkedText& format, std::time_t time) {
  // Python replaces these itself, or reads the machine's time zone for them.
  for (const char* directive : {"%f", "%s", "%z", "%Z", "%:z"}) {
    if (format.GetText().find(directive) != std::string::npos)
      throw TemplateError("unsupported directive {} of 'strftime_now'", directive);
  }
  if (time == kUnknownTime)
    throw TemplateError("it writes the date, and the coordinator's clock is not set");
  std::tm fields{};
  std::array<char, kMaxTimeSize> buffer{};
  const size_t size =
      gmtime_r(&time, &fields) == nullptr
          ? 0
          : std::strftime(buffer.data(), buffer.size(), format.GetText().c_str(), &fields);
  const std::string text(buffer.data(), size);
  if (text.empty() || !IsValidUtf8(text))
    throw TemplateError("unsupported format of 'strftime_now'");
  return Value::MakeString(MarkedText::FromContent(text));
}

}  // namespace

Value CallFunction(std::string_view name, const List& arguments, const Mapping& keywords) {
  const Signature call{name, arguments.size()};
  if (call.IsCallOf("raise_exception")) throw TemplateError("{:.300}", arguments[0].GetText());
  if (call.IsCallOf("strftime_now", 2))
    return FormatTime(arguments[0].GetString(), arguments[1].GetInteger());
  if (call.IsCallOf("range", 1, 3) && keywords.empty())
    return MakeRange(arguments).CopyWithSubtype(Value::Subtype::kView);
  if (!call.IsCallOf("namespace", 0)) throw TemplateError("unsupported call of '{}'", name);
  Value result = Value::MakeNamespace();
  for (const auto& [key, value] : keywords) result.SetNamespaceMember(key, value);
  return result;
}

Value CallMethod(std::string_view name, const List& arguments) {
  const Signature call{name, arguments.size()};
  const Value& object = arguments[0];
  if (call.IsCallOf("get", 2, 3)) {
    if (object.GetMapping().FindMember(arguments[1].GetText()) != nullptr)
      return GetItem(object, arguments[1]);
    return arguments.size() > 2 ? arguments[2] : Value::MakeNone();
  }
  if (const std::optional<Value> view = ViewMapping(call, object))
    return view->CopyWithSubtype(Value::Subtype::kView);
  if (call.IsCallOf("strip", 1, 2)) return StripText(object.GetString(), true, true, arguments);
  if (call.IsCallOf("lstrip", 1, 2)) return StripText(object.GetString(), true, false, arguments);
  if (call.IsCallOf("rstrip", 1, 2)) return StripText(object.GetString(), false, true, arguments);
  if (call.IsCallOf("startswith", 2)) {
    return Value::MakeBoolean(object.GetText().starts_with(arguments[1].GetText()));
  }
  if (call.IsCallOf("endswith", 2)) {
    return Value::MakeBoolean(object.GetText().ends_with(arguments[1].GetText()));
  }
  if (call.IsCallOf("split", 2, 3)) {
    const int64_t max_split_count = arguments.size() > 2 ? arguments[2].GetInteger() : -1;
    return Value::MakeList(SplitText(object.GetString(), arguments[1].GetText(), max_split_count));
  }
  if (std::optional<Value> text = TransformText(call, arguments)) return *text;
  throw TemplateError("unsupported use of the method '{}'", name);
}

Value ApplyFilter(std::string_view name, const List& arguments, const Mapping& keywords) {
  const Signature call{name, arguments.size()};
  const Value& operand = arguments[0];
  if (call.IsCallOf("tojson")) return ConvertToJson(operand, keywords);
  const Value* attribute = keywords.FindMember("attribute");
  if (call.IsCallOf("map") && attribute != nullptr && keywords.size() == 1) {
    return Value::MakeGenerator({operand, *attribute}, [](const Value& item, const List& operands) {
      return GetAttribute(item, operands[1]);
    });
  }
  if (!keywords.empty()) throw TemplateError("unsupported keyword argument of '{}'", name);
  if (call.IsCallOf("items")) {
    return Value::MakeGenerator({ListItems(operand)},
                                [](const Value& item, const List& /*operands*/) { return item; });
  }
  if (call.IsCallOf("select", 1, 3) || call.IsCallOf("reject", 1, 3))
    return SelectElements(arguments, /*has_attribute=*/false, name == "select");
  if (call.IsCallOf("trim", 1, 2)) return StripText(operand.ConvertToText(), true, true, arguments);
  if (std::optional<Value> text = ConvertToString(call, operand)) return *text;
  if (call.IsCallOf("length") || call.IsCallOf("count")) {
    return Value::MakeInteger(GetLength(operand));
  }
  if (call.IsCallOf("list")) return Value::MakeList(operand.ListElements());
  if (call.IsCallOf("first") || call.IsCallOf("last")) {
    if (operand.GetType() == Type::kGenerator) {
      if (name == "last") throw TemplateError("the filter 'last' cannot read a generator");
      return operand.ReadNextElement().value_or(Value());
    }
    const Value sequence =
        operand.GetType() == Type::kString ? operand : Value::MakeList(operand.ListElements());
    return GetItem(sequence, Value::MakeInteger(name == "first" ? 0 : -1));
  }
  if (call.IsCallOf("join", 1, 2)) {
    return JoinElements(operand.ListElements(),
                        arguments.size() > 1 ? arguments[1].GetString() : MarkedText());
  }
  if (call.IsCallOf("selectattr", 2, 4) || call.IsCallOf("rejectattr", 2, 4))
    return SelectElements(arguments, /*has_attribute=*/true, name == "selectattr");
  if (call.IsCallOf("default", 2, 3)) {
    const bool replaces_false = arguments.size() > 2 && arguments[2].IsTruthy();
    const bool is_kept =
        replaces_false ? operand.IsTruthy() : operand.GetType() != Type::kUndefined;
    return is_kept ? operand : arguments[1];
  }
  if (std::optional<Value> text = TransformText(call, arguments)) return *text;
  throw TemplateError("unsupported use of the filter '{}'", name);
}

bool ApplyTest(std::string_view name, const List& arguments) {
  const Signature call{name, arguments.size()};
  const Value& operand = arguments[0];
  const Type type = operand.GetType();
  for (const char* type_name :
       {"undefined", "none", "boolean", "integer", "float", "string", "mapping"}) {
    if (call.IsCallOf(type_name)) return operand.GetTypeName() == name;
  }
  if (call.IsCallOf("defined")) return type != Type::kUndefined;
  if (call.IsCallOf("true")) return type == Type::kBoolean && operand.IsTruthy();
  if (call.IsCallOf("false")) return type == Type::kBoolean && !operand.IsTruthy();
  if (call.IsCallOf("number"))
    return type == Type::kBoolean || type == Type::kInteger || type == Type::kFloat;
  if (call.IsCallOf("iterable") || call.IsCallOf("sequence")) {
    return type == Type::kUndefined || type == Type::kString || type == Type::kList ||
           type == Type::kMapping || (type == Type::kGenerator && name == "iterable");
  }
  if (call.IsCallOf("equalto", 2) || call.IsCallOf("eq", 2)) return operand == arguments[1];
  if (call.IsCallOf("in", 2)) return ApplyOperator(name, operand, arguments[1]).IsTruthy();
  throw TemplateError("unsupported use of the test '{}'", name);
}

}  // namespace codedlm::text::jinja
