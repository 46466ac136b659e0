#include "text/jinja/value.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "text/jinja/serialization.h"

namespace codedlm::text::jinja {
namespace {

constexpr std::array<std::string_view, 11> kTypeNames = {
    "undefined", "none",      "boolean", "integer",   "string",  "list",
    "mapping",   "namespace", "float",   "generator", "function"};

}  // namespace

struct Value::Generator {
  List arguments;  // The first one is the source, a list or a generator.
  ElementConverter convert;
  size_t next_index = 0;  // In a source that is a list.
  bool is_locked = false;
};

Value Value::MakeFloat(double value) {
  const std::string text = fmt::to_string(value);
  return Value(std::make_shared<const std::string>(
      text.find_first_of(".e") == std::string::npos ? text + ".0" : text));
}

Mapping::Mapping(std::initializer_list<Member> members) {
  for (const auto& [name, value] : members) (*this)[name] = value;
}

const Value* Mapping::FindMember(std::string_view name) const {
  const auto entry = index_by_name_.find(name);
  return entry == index_by_name_.end() ? nullptr : &members_[entry->second].second;
}

Value& Mapping::operator[](const std::string& name) {
  const auto [entry, is_new] = index_by_name_.try_emplace(name, members_.size());
  if (is_new) members_.emplace_back(name, Value());
  return members_[entry->second].second;
}

bool Mapping::operator==(const Mapping& other) const {
  return size() == other.size() && std::ranges::all_of(members_, [&](const Member& member) {
           const Value* value = other.FindMember(member.first);
           return value != nullptr && *value == member.second;
         });
}

template <Value::Type kType>
const auto& Value::GetAlternative() const {
  constexpr auto kIndex = static_cast<size_t>(kType);
  if (GetType() != kType) {
    throw TemplateError("expected {}, got {}", kTypeNames[kIndex], GetTypeName());
  }
  return std::get<kIndex>(data_);
}

Value Value::MakeString(MarkedText text) {
  Value value;
  value.size_ += text.GetText().size();
  value.data_ = std::make_shared<const MarkedText>(std::move(text));
  return value;
}

Value Value::MakeMarkup(std::string text) {
  return MakeString(MarkedText::FromMarkup(std::move(text)));
}

Value Value::MakeList(List elements) {
  Value value;
  for (const Value& element : elements) value.CountElement(element);
  value.data_ = std::make_shared<const List>(std::move(elements));
  return value;
}

Value Value::MakeGenerator(List arguments, ElementConverter convert) {
  Value& source = arguments.front();
  const bool is_chained = source.GetType() == Type::kGenerator;
  if (!is_chained) source = MakeList(source.ListElements());
  Value value;
  for (const Value& argument : arguments) value.CountElement(argument);
  // Only the selected elements are traversed, and their sizes count in the reader's result.
  value.size_ = is_chained ? source.size_ : kScalarSize * (source.GetList().size() + 1);
  value.data_ = std::make_shared<Generator>(Generator{std::move(arguments), std::move(convert)});
  return value;
}

Value Value::MakeMapping(Mapping members) {
  Value value;
  for (const auto& [name, member] : members) {
    value.CountElement(member);
    value.size_ += name.size();
  }
  value.data_ = std::make_shared<const Mapping>(std::move(members));
  return value;
}

Value Value::MakeNamespace() { return Value(std::make_shared<Mapping>()); }

Value Value::CopyWithSubtype(Subtype subtype) const {
  Value copy = *this;
  copy.subtype_ = subtype;
  return copy;
}

void Value::CountElement(const Value& element) {
  if (element.GetType() == Type::kNamespace) throw TemplateError("cannot nest a namespace");
  if (element.depth_ == kMaxDepth) throw TemplateError("values nest deeper than {}", kMaxDepth);
  depth_ = std::max(depth_, element.depth_ + 1);
  size_ += element.size_;
}

std::string_view Value::GetTypeName() const { return kTypeNames[data_.index()]; }

bool Value::IsTruthy() const {
  switch (GetType()) {
    case Type::kBoolean:
    case Type::kInteger:
      return GetInteger() != 0;
    case Type::kString:
      return !GetText().empty();
    case Type::kList:
      return !GetList().empty();
    case Type::kMapping:
      return !GetMapping().empty();
    case Type::kFloat:
      return GetAlternative<Type::kFloat>()->find_first_not_of("-0.") != std::string::npos;
    default:
      return GetType() != Type::kUndefined && GetType() != Type::kNone;
  }
}

bool Value::operator==(const Value& other) const {
  const auto is_number = [](Type type) { return type == Type::kBoolean || type == Type::kInteger; };
  if (is_number(GetType()) && is_number(other.GetType())) return GetInteger() == other.GetInteger();
  if (GetType() == Type::kFloat && is_number(other.GetType())) {
    const std::string& text = *GetAlternative<Type::kFloat>();
    const std::string digits = std::to_string(other.GetInteger());
    return text == digits + ".0" || (text == "-0.0" && digits == "0");
  }
  if (is_number(GetType()) && other.GetType() == Type::kFloat) return other.operator==(*this);
  if (GetType() != other.GetType()) return false;
  if (GetType() == Type::kString) return GetText() == other.GetText();
  if (GetType() == Type::kList)
    return std::tie(subtype_, GetList()) == std::tie(other.subtype_, other.GetList());
  if (GetType() == Type::kMapping) return GetMapping() == other.GetMapping();
  if (GetType() == Type::kFloat)
    return ConvertToText().GetText() == other.ConvertToText().GetText();
  return data_ == other.data_;
}

int64_t Value::GetInteger() const {
  return GetType() == Type::kBoolean ? std::get<bool>(data_) : GetAlternative<Type::kInteger>();
}

const MarkedText& Value::GetString() const { return *GetAlternative<Type::kString>(); }

const List& Value::GetList() const { return *GetAlternative<Type::kList>(); }

const Mapping& Value::GetMapping() const {
  if (GetType() == Type::kNamespace) return *GetAlternative<Type::kNamespace>();
  return *GetAlternative<Type::kMapping>();
}

void Value::SetNamespaceMember(const std::string& name, Value value) const {
  if (value.GetType() == Type::kNamespace) throw TemplateError("cannot nest a namespace");
  (*GetAlternative<Type::kNamespace>())[name] = std::move(value);
}

MarkedText Value::ConvertToText() const {
  switch (GetType()) {
    case Type::kUndefined:
      return {};
    case Type::kNone:
      return MarkedText::FromMarkup("None");
    case Type::kBoolean:
      return MarkedText::FromMarkup(IsTruthy() ? "True" : "False");
    case Type::kInteger:
      return MarkedText::FromMarkup(std::to_string(GetInteger()));
    case Type::kFloat:
      return MarkedText::FromMarkup(*GetAlternative<Type::kFloat>());
    case Type::kString:
      return GetString();
    default:
      return SerializeAsPython(*this);
  }
}

List Value::ListElements() const {
  List elements;
  if (GetType() == Type::kString) {
    const std::vector<size_t> offsets = GetString().GetCharacterOffsets();
    for (size_t index = 1; index < offsets.size(); ++index) {
      const size_t offset = offsets[index - 1];
      elements.push_back(MakeString(GetString().GetSubstring(offset, offsets[index] - offset)));
    }
  } else if (GetType() == Type::kMapping) {
    // A key has no marks, and may be a user's.
    for (const auto& [name, member] : GetMapping()) {
      elements.push_back(MakeString(MarkedText::FromContent(name)));
    }
  } else if (GetType() == Type::kGenerator) {
    while (std::optional<Value> element = ReadNextElement())
      elements.push_back(*std::move(element));
  } else if (GetType() != Type::kUndefined) {
    elements = GetList();
  }
  return elements;
}

std::optional<Value> Value::ReadNextElement() const {
  Generator& generator = *GetAlternative<Type::kGenerator>();
  if (generator.is_locked)
    throw TemplateError("unsupported read of a generator inside its loop or after its 'break'");
  const Value& source = generator.arguments.front();
  const auto read_source = [&]() -> std::optional<Value> {
    if (source.GetType() == Type::kGenerator) return source.ReadNextElement();
    if (generator.next_index == source.GetList().size()) return std::nullopt;
    return source.GetList()[generator.next_index++];
  };
  while (const std::optional<Value> element = read_source()) {
    if (auto result = generator.convert(*element, generator.arguments)) return result;
  }
  return std::nullopt;
}

void Value::SetGeneratorLock(bool is_locked) const {
  if (GetType() != Type::kGenerator) return;
  Generator& generator = *GetAlternative<Type::kGenerator>();
  generator.is_locked = is_locked;
  generator.arguments.front().SetGeneratorLock(is_locked);
}

}  // namespace codedlm::text::jinja
