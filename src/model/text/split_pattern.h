#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

struct pcre2_real_code_8;

namespace codedlm::model {

// A pre-tokenizer's regular expression. Immutable; copies are cheap.
class SplitPattern {
 public:
  static Result<SplitPattern> Compile(std::string_view pattern, bool keeps_gaps = true);

  // Appends to `pieces` each match in valid UTF-8 `text`, and with `keeps_gaps` each non-empty text
  // between matches.
  Status SplitText(std::string_view text, std::vector<std::string>& pieces) const;

 private:
  SplitPattern(std::shared_ptr<pcre2_real_code_8> code, bool keeps_gaps)
      : code_(std::move(code)), keeps_gaps_(keeps_gaps) {}

  std::shared_ptr<pcre2_real_code_8> code_;
  bool keeps_gaps_;
};

}  // namespace codedlm::model
