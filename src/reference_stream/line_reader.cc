#include "reference_stream/line_reader.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/file.h"

namespace codedlm::reference_stream {

Result<std::optional<std::string>> LineReader::ReadLine(bool may_block) {
  while (!has_ended_) {
    const size_t end = std::min(buffer_.find('\n', buffer_offset_), buffer_.size());
    line_.append(buffer_, buffer_offset_,
                 std::min(end - buffer_offset_, kMaxLineSize + 1 - line_.size()));
    buffer_offset_ = std::min(end + 1, buffer_.size());
    if (end < buffer_.size()) return std::optional(std::exchange(line_, {}));
    CODEDLM_ASSIGN_OR_RETURN(const bool is_filled, FillBuffer(may_block));
    if (!is_filled) return std::optional<std::string>();
  }
  if (line_.empty()) return std::optional<std::string>();
  return std::optional(std::exchange(line_, {}));
}

Result<bool> LineReader::FillBuffer(bool may_block) {
  std::array<char, 1 << 16> bytes;
  while (true) {
    pollfd request = {.fd = descriptor_, .events = POLLIN};
    const int ready_count = poll(&request, 1, may_block ? -1 : 0);
    if (ready_count == 0) return false;
    const ssize_t size = ready_count < 0 ? -1 : read(descriptor_, bytes.data(), bytes.size());
    if (size >= 0) {
      buffer_.assign(bytes.data(), static_cast<size_t>(size));
      buffer_offset_ = 0;
      has_ended_ = size == 0;
      return true;
    }
    if (errno != EINTR && errno != EAGAIN) return MakeFileError("read", "the input");
  }
}

}  // namespace codedlm::reference_stream
