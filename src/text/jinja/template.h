#pragma once

#include <ctime>
#include <memory>
#include <string_view>

#include "base/status.h"
#include "text/jinja/value.h"

namespace codedlm::text::jinja {

struct SyntaxNode;

// The variable of this name holds the Unix time that the function of this name formats.
inline constexpr const char* kTimeFunctionName = "strftime_now";
// A value of that variable for which the function fails.
inline constexpr std::time_t kUnknownTime = -1;

// The subset of Jinja that chat templates use (docs/reference/text.md). The output keeps the mark
// of each byte, so that a user's content can be told from the template's markup. Immutable; copies
// are cheap.
class Template {
 public:
  static constexpr size_t kMaxSourceBytes = 256 << 10;

  // `source` must be valid UTF-8. Unsupported syntax is an error that names it.
  static Result<Template> Parse(std::string_view source);

  // Fails if the template raises an exception, reaches an unsupported operation, or exceeds a fixed
  // budget that bounds both time and memory.
  Result<MarkedText> RenderText(Mapping variables) const;

 private:
  explicit Template(std::shared_ptr<const SyntaxNode> root) : root_(std::move(root)) {}

  std::shared_ptr<const SyntaxNode> root_;
};

}  // namespace codedlm::text::jinja
