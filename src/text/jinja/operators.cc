#include <algorithm>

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
  if (name == "+" && left.GetType() == Type::kString) {
    return ConcatenateText(left.GetString(), right.GetString());
  }
  if (name == "+" && left.GetType() == Type::kList) {
    List elements = left.GetList();
    elements.insert(elements.end(), right.GetList().begin(), right.GetList().end());
    return Value::MakeList(std::move(elements));
  }
  return ApplyIntegerOperator(name, left.GetInteger(), right.GetInteger());
}

Value GetItem(const Value& container, const Value& key) {
  const Type type = container.GetType();
  if (type == Type::kUndefined) throw TemplateError("cannot index an undefined value");
  if ((type == Type::kMapping || type == Type::kNamespace) && key.GetType() == Type::kString) {
    const Value* member = container.GetMapping().FindMember(key.GetText());
    return member == nullptr ? Value() : *member;
  }
  if ((type != Type::kList && type != Type::kString) || key.GetType() != Type::kInteger) return {};
  const int64_t index = key.GetInteger();
  const Value stop = index == -1 ? Value::MakeNone() : Value::MakeInteger(index + 1);
  const Value slice = SliceSequence(container, key, stop, Value::MakeNone());
  if (!slice.IsTruthy()) return {};
  return type == Type::kList ? slice.GetList().front() : slice;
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
  return Value::MakeList(std::move(elements));
}

}  // namespace codedlm::text::jinja
