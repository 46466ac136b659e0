#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "library/library_store.h"
#include "library/passage.h"

namespace codedlm::library {

struct IndexSummary {
  uint64_t revision = 0;
  uint64_t document_count = 0;
  uint64_t page_count = 0;
};

struct SearchResult {
  uint64_t revision = 0;
  std::vector<Passage> passages;  // The best one is first.
};

// A SQLite FTS5 index of a LibraryStore, which a coordinator derives for itself. Each method blocks
// and opens its own connection, so any thread may read during an update, and sees one revision.
// kCorruption means that the index must be deleted and built again.
class PassageIndex {
 public:
  explicit PassageIndex(const std::filesystem::path& directory);

  // Adds and removes the parts in which the installed revision of `store` differs, atomically.
  // Fails with kUnavailable if `store` lacks one, and as CheckDiskSpace. An update needs more
  // space than a new index after DeleteIndex, because it writes each page twice.
  Status UpdateIndex(LibraryStore& store) const;
  void DeleteIndex() const;

  Result<IndexSummary> ReadSummary() const;
  // Any text is a valid `question`. Omits passages that match far worse than the best one.
  Result<SearchResult> SearchPassages(std::string_view question, size_t max_count) const;
  // Returns the first kPromptHeader in `text`, and as many passages of the library as follow it
  // directly. The result is empty without such a passage.
  Result<std::string_view> FindPromptPrefix(std::string_view text) const;

 private:
  std::filesystem::path path_;
};

}  // namespace codedlm::library
