#pragma once

#include <string>
#include <string_view>

#include "text/json_text.h"

namespace codedlm::answer {

// Locates the JSON value in a growing content. It leaves out only white space, one enclosing code
// fence, and the object that wraps a value. Any other text stays in the range, which is then not
// JSON. Each byte is read a bounded number of times.
class JsonExtractor {
 public:
  // With `is_wrapped`, the value may be the only member of an object; see schema::SchemaOutline.
  explicit JsonExtractor(bool is_wrapped) : is_wrapped_(is_wrapped) {}

  // `text` extends that of the previous call. The range only grows, and only at its end.
  void ScanText(std::string_view text, bool is_last);
  size_t GetBegin() const { return begin_; }
  size_t GetEnd() const { return end_; }
  // After the last call: false if a wrapper is still open. A fence may stay open.
  bool IsClosed() const { return is_closed_; }

 private:
  // What may come next. The stages before kValue each expect one literal.
  enum class Stage { kFence, kLanguage, kBrace, kName, kColon, kValue, kClosing };

  // Returns false if it needs more text.
  bool ScanLiteral(std::string_view text);
  void ScanValue(std::string_view text);

  bool is_wrapped_;
  Stage stage_ = Stage::kFence;
  size_t scan_offset_ = 0;
  size_t brace_offset_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  text::JsonNesting nesting_;
  std::string closing_;  // What may follow the value, without white space.
  bool is_closed_ = false;
};

}  // namespace codedlm::answer
