#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace codedlm::text::jinja {

struct Token {
  enum class Kind {
    kText,  // Outside any tag.
    kName,
    kString,  // With its escapes resolved.
    kInteger,
    kSymbol,  // An operator, a bracket, or one of "{{", "}}", "{%" and "%}".
    kEnd,
  };

  Kind kind = Kind::kEnd;
  std::string text;
};

// Splits a template as Jinja does with trim_blocks and lstrip_blocks, which `transformers` sets.
// The last token is kEnd. Throws TemplateError.
std::vector<Token> SplitTemplate(std::string_view source);

}  // namespace codedlm::text::jinja
