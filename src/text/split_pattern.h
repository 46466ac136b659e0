#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

struct pcre2_real_code_8;

namespace codedlm::text {

// A pre-tokenizer's regular expression, with the character classes of Unicode 14. Immutable; copies
// are cheap.
class SplitPattern {
 public:
  static Result<SplitPattern> Compile(std::string_view pattern, bool keeps_gaps = true);

  // Appends to `pieces` each match in valid UTF-8 `text`, and with `keeps_gaps` each non-empty text
  // between matches.
  Status SplitText(std::string_view text, std::vector<std::string>& pieces) const;

 private:
  SplitPattern(std::shared_ptr<pcre2_real_code_8> code, bool keeps_gaps, bool uses_categories)
      : code_(std::move(code)), keeps_gaps_(keeps_gaps), uses_categories_(uses_categories) {}

  std::shared_ptr<pcre2_real_code_8> code_;
  bool keeps_gaps_;
  bool uses_categories_;
};

}  // namespace codedlm::text
