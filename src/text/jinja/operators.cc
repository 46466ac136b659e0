#include <algorithm>
#include <array>

#include "text/jinja/builtins.h"

namespace codedlm::text::jinja {
namespace {

using Type = Value::Type;

Value ApplyIntegerOperator(std::string_view name, int64_t left, int64_t right) {
  if (name == "<") return Value::MakeBoolean(left < right);
  if (name == "<=") return Value::MakeBoolean(left <= right);
  if (name == ">") return Value::MakeBoolean(left > right);
  if (name == ">=") return Value::MakeBoolean(left >= right);
  if (!std::in_range<int32_t>(left) || !std::in_range<int32_t>(right)) {
    throw TemplateError("an operand of '{}' exceeds 32 bits", name);
  }
  if (name == "+") return Value::MakeInteger(left + right);
  if (name == "-") return Value::MakeInteger(left - right);
  if (name == "*") return Value::MakeInteger(left * right);
  if (name == "/") throw TemplateError("unsupported operator '/'");
  if (right == 0) throw TemplateError("division by zero");
  const int64_t remainder = (left % right + right) % right;  // With the divisor's sign.
  return Value::MakeInteger(name == "%" ? remainder : (left - remainder) / right);
}

bool ContainsElement(const Value& container, const Value& element) {
  if (container.GetType() == Type::kString) {
    return container.GetText().find(element.GetText()) != std::string::npos;
  }
  if (container.GetType() == Type::kMapping) {
    return element.GetType() == Type::kString &&
           container.GetMapping().FindMember(element.GetText()) != nullptr;
  }
  if (container.GetType() == Type::kGenerator) {
    while (const std::optional<Value> candidate = container.ReadNextElement()) {
      if (*candidate == element) return true;
    }
    return false;
  }
  const List elements = container.ListElements();
  return std::find(elements.begin(), elements.end(), element) != elements.end();
}

Value ConcatenateText(MarkedText left, const MarkedText& right) {
  left.AppendText(right);
  return Value::MakeString(std::move(left));
}

// Jinja2 escapes the HTML characters of a plain string that is added to a safe one.
Value AddStrings(const Value& left, const Value& right) {
  const Value sum = ConcatenateText(left.GetString(), right.GetString());
  if (left.GetSubtype() == right.GetSubtype()) return sum.CopyWithSubtype(left.GetSubtype());
  const Value& plain_operand = left.GetSubtype() == Value::Subtype::kPlain ? left : right;
  if (plain_operand.GetText().find_first_of("<>&'\"") != std::string::npos)
    throw TemplateError("unsupported HTML escaping by '+' after the filter 'safe'");
  return sum.CopyWithSubtype(Value::Subtype::kSafeText);
}

// Returns nullopt unless `container` is a mapping and Python's dict has the method `name`. The
// sandbox of `transformers` makes the methods that change a mapping undefined.
std::optional<Value> FindMappingMethod(const Value& container, const std::string& name) {
  constexpr std::array<std::string_view, 6> kReadingNames = {"copy",  "fromkeys", "get",
                                                             "items", "keys",     "values"};
  constexpr std::array<std::string_view, 5> kChangingNames = {"clear", "pop", "popitem",
                                                              "setdefault", "update"};
  if (container.GetType() != Type::kMapping) return std::nullopt;
  if (std::ranges::count(kReadingNames, name) > 0) return Value::MakeFunction();
  return std::ranges::count(kChangingNames, name) > 0 ? std::optional(Value()) : std::nullopt;
}

// Returns the indexes that Python's slice selects from a sequence of `size` elements.
std::vector<size_t> ListSliceIndexes(int64_t size, const Value& start, const Value& stop,
                                     const Value& step) {
  const int64_t stride = step.GetType() == Type::kNone ? 1 : step.GetInteger();
  if (stride == 0) throw TemplateError("a slice step is zero");
  const int64_t lowest = stride > 0 ? 0 : -1;
  const int64_t highest = lowest + size;
  const auto resolve_bound = [&](const Value& bound, int64_t fallback) {
    if (bound.GetType() == Type::kNone) return fallback;
    const int64_t index = bound.GetInteger();
    return std::clamp(index < 0 ? index + size : index, lowest, highest);
  };
  const int64_t end = resolve_bound(stop, stride > 0 ? highest : lowest);
  std::vector<size_t> indexes;
  for (int64_t index = resolve_bound(start, stride > 0 ? lowest : highest);
       stride > 0 ? index < end : index > end; index += stride) {
    indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

Value ApplyOperator(std::string_view name, const Value& left, const Value& right) {
  if (name == "==") return Value::MakeBoolean(left == right);
  if (name == "!=") return Value::MakeBoolean(left != right);
  if (name == "in") return Value::MakeBoolean(ContainsElement(right, left));
  if (name == "~") return ConcatenateText(left.ConvertToText(), right.ConvertToText());
  if (name == "+" && left.GetType() == Type::kString) return AddStrings(left, right);
  if (name == "+" && left.GetType() == Type::kList) {
    List elements = left.GetList();
    elements.insert(elements.end(), right.GetList().begin(), right.GetList().end());
    return Value::MakeList(std::move(elements)).CopyWithSubtype(left.GetSubtype());
  }
  return ApplyIntegerOperator(name, left.GetInteger(), right.GetInteger());
}

Value GetItem(const Value& container, const Value& key) {
  const Type type = container.GetType();
  if (type == Type::kUndefined) throw TemplateError("cannot index an undefined value");
  if ((type == Type::kMapping || type == Type::kNamespace) && key.GetType() == Type::kString) {
    const Value* member = container.GetMapping().FindMember(key.GetText());
    return member == nullptr ? FindMappingMethod(container, key.GetText()).value_or(Value())
                             : *member;
  }
  if ((type != Type::kList && type != Type::kString) || key.GetType() != Type::kInteger) return {};
  const int64_t index = key.GetInteger();
  const Value stop = index == -1 ? Value::MakeNone() : Value::MakeInteger(index + 1);
  const Value slice = SliceSequence(container, key, stop, Value::MakeNone());
  if (!slice.IsTruthy()) return {};
  return type == Type::kList ? slice.GetList().front() : slice;
}

Value GetPythonAttribute(const Value& container, const Value& name) {
  const std::optional<Value> method = FindMappingMethod(container, name.GetText());
  return method ? *method : GetItem(container, name);
}

Value SliceSequence(const Value& sequence, const Value& start, const Value& stop,
                    const Value& step) {
  if (sequence.GetType() == Type::kString) {
    const std::vector<size_t> offsets = sequence.GetString().GetCharacterOffsets();
    MarkedText text;
    for (const size_t index : ListSliceIndexes(std::ssize(offsets) - 1, start, stop, step)) {
      text.AppendText(
          sequence.GetString().GetSubstring(offsets[index], offsets[index + 1] - offsets[index]));
    }
    return Value::MakeString(std::move(text));
  }
  List elements;
  for (const size_t index : ListSliceIndexes(std::ssize(sequence.GetList()), start, stop, step)) {
    elements.push_back(sequence.GetList()[index]);
  }
  return Value::MakeList(std::move(elements)).CopyWithSubtype(sequence.GetSubtype());
}

}  // namespace codedlm::text::jinja
