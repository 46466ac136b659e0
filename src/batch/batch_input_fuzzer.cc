#include "base/bytes.h"
#include "base/json.h"
#include "base/utf8.h"
#include "batch/batch_input.h"

// No upload crashes a parser, and the stored chunks give the runner the requests that were counted.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text = codedlm::ViewText({data, size});
  static_cast<void>(codedlm::batch::ParseForm("multipart/form-data; boundary=b", text));
  static_cast<void>(codedlm::batch::ParseForm(text, text));
  const auto file = codedlm::batch::ParseInputFile(text);
  if (!file.IsOk()) return 0;
  std::string content;
  uint32_t line_count = 0;
  size_t request_count = 0;
  for (const std::string& chunk : file->chunks) {
    content += chunk;
    const auto lines = codedlm::batch::ParseInputLines(chunk, line_count);
    request_count += lines->size();
    for (const auto& line : *lines) CODEDLM_CHECK(codedlm::ParseJsonObject(line.body).IsOk());
  }
  CODEDLM_CHECK(content == text && request_count == file->request_count);
  return 0;
}
