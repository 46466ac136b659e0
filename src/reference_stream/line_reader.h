#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "base/status.h"

namespace codedlm::reference_stream {

// Splits the input of a file descriptor into lines, optionally without blocking.
class LineReader {
 public:
  static constexpr size_t kMaxLineSize = 16 << 20;

  // Does not own `descriptor`.
  explicit LineReader(int descriptor) : descriptor_(descriptor) {}

  // Returns the next line without its newline, or nullopt if the input has ended or, unless
  // `may_block`, if no whole line is available. A longer line than kMaxLineSize is returned cut to
  // kMaxLineSize + 1 bytes.
  Result<std::optional<std::string>> ReadLine(bool may_block);

 private:
  // Replaces `buffer_`. Returns false if that would block and `may_block` is false.
  Result<bool> FillBuffer(bool may_block);

  int descriptor_;
  std::string buffer_;
  size_t buffer_offset_ = 0;
  std::string line_;
  bool has_ended_ = false;
};

}  // namespace codedlm::reference_stream
