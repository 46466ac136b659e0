#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "text/jinja/value.h"

namespace codedlm::text::jinja {

// A node of the syntax tree. Each kind's comment lists its children.
struct SyntaxNode {
  enum class Kind {
    kLiteral,      // None; the node has `value`.
    kVariable,     // None.
    kList,         // The elements; `name` is "(" for a tuple.
    kMapping,      // Keys and values in turn.
    kItem,         // The container and the key; `name` is "." for an attribute.
    kSlice,        // The sequence, start, stop and step.
    kOperator,     // Two operands of `name`.
    kNot,          // The operand.
    kConditional,  // The condition, then the values for true and false; also the if statement.
    kFunction,     // The arguments of `name`.
    kMethod,       // The object, then the arguments.
    kFilter,       // As kMethod.
    kTest,         // As kMethod.
    kKeyword,      // The value of the argument `name`.
    kBlock,        // Statements.
    kOutput,       // The value.
    kSet,          // The value, then the namespace if the target `name` is a member.
    kFor,          // A kList of kVariable, the sequence, the filter condition and the body.
    kJump,         // None; `name` is "break" or "continue".
    kCapture,      // A kBlock, whose output is the value.
    kMacro,        // A kKeyword with the default value for each parameter, then a kCapture.
  };

  Kind kind = Kind::kLiteral;
  std::string name;
  std::vector<SyntaxNode> children;
  Value value;
  int height = 1;  // Bounded, so that recursion over a tree cannot overflow the stack.
};

// Returns the template's kBlock. Throws TemplateError for invalid or unsupported syntax.
SyntaxNode ParseTemplate(std::string_view source);

}  // namespace codedlm::text::jinja
