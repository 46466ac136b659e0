#pragma once

#include <string_view>

#include "text/jinja/value.h"

// The operations of the template language. Each throws TemplateError for a name or an argument that
// is not supported, so a template never renders differently from Jinja without an error.

namespace codedlm::text::jinja {

// Does not handle "and" and "or", which evaluate lazily.
Value ApplyOperator(std::string_view name, const Value& left, const Value& right);
// Returns undefined if `container` has neither an item nor a method named `key`.
Value GetItem(const Value& container, const Value& key);
// As GetItem, but a method has precedence over an item.
Value GetPythonAttribute(const Value& container, const Value& name);
Value SliceSequence(const Value& sequence, const Value& start, const Value& stop,
                    const Value& step);

Value CallFunction(std::string_view name, const List& arguments, const Mapping& keywords);
// In these three, arguments[0] is the operand.
Value CallMethod(std::string_view name, const List& arguments);
Value ApplyFilter(std::string_view name, const List& arguments, const Mapping& keywords);
bool ApplyTest(std::string_view name, const List& arguments);

}  // namespace codedlm::text::jinja
