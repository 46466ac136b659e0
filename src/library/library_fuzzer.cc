#include "base/utf8.h"
#include "library/keywords.h"
#include "library/library_fixture.h"
#include "library/passage_index.h"

namespace codedlm {
namespace {

// Takes the input as a peer's message, a question, a prompt and a page.
void CheckLibraryInput(const std::string& bytes) {
  static library::LibraryFixture fixture;
  static const library::PassageIndex kIndex(fixture.directory.GetPath());
  if (fixture.store.GetManifest().version.empty()) {
    fixture.SignDocuments({{"a.txt", {"rust"}}});
    CODEDLM_CHECK(kIndex.UpdateIndex(fixture.store).IsOk());
  }
  if (proto::LibraryMessage message; message.ParseFromString(bytes))
    static_cast<void>(fixture.store.ExchangeMessage(message));
  CODEDLM_CHECK(fixture.store.GetManifest().content.revision() == 1);
  CODEDLM_CHECK(kIndex.SearchPassages(bytes, 3).IsOk());
  CODEDLM_CHECK(kIndex.FindPromptPrefix(std::string(library::kPromptHeader) + bytes).IsOk());
  const std::string page = library::NormalizeText(Utf8Decoder().DecodeBytes(bytes));
  for (const std::string& passage : library::SplitPage(page))
    CODEDLM_CHECK(IsValidUtf8(passage) && passage.size() <= library::kMaxPassageBytes);
  for (const std::string& text : library::SplitTable(page)) CODEDLM_CHECK(IsValidUtf8(text));
}

}  // namespace
}  // namespace codedlm

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  codedlm::CheckLibraryInput(std::string(codedlm::ViewText({data, size})));
  return 0;
}
