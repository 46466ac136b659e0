#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "store/key_value_store.h"

namespace codedlm::coordinator {

// A mirror's values that stay encoded, so that each read verifies their checksums. A directory is
// a prefix of a key that ends with a slash.
class ValueTree {
 public:
  // The estimated memory of a key beyond its value. It also bounds the number of keys.
  static constexpr uint64_t kKeyOverheadBytes = 384;

  // A copy is cheap, and any thread may decode it.
  struct Entry {
    // The result lives as long as any copy of this entry.
    Result<std::string_view> DecodeContent() const;

    std::string key;
    store::Revision revision = 0;
    std::shared_ptr<const std::string> value;
  };
  struct Totals {
    uint64_t key_count = 0;
    uint64_t charged_bytes = 0;  // With kKeyOverheadBytes for each key.
  };

  Status ApplyChange(const store::KeyChange& change);

  const Entry* FindEntry(const std::string& key) const;
  // Returns the condition that `key` is as this tree has it.
  store::Transaction::Condition MakeCondition(const std::string& key) const;
  // Both include the subdirectories. Entries are in key order.
  Totals GetTotals(const std::string& directory) const;
  std::vector<Entry> ListEntries(const std::string& directory) const;
  // Requires that `directory` has only subdirectories.
  std::vector<std::string> ListSubdirectories(const std::string& directory) const;

 private:
  void ChangeTotals(const Entry& entry, int sign);

  std::map<std::string, Entry> entries_;  // By key.
  std::map<std::string, Totals> totals_;  // By directory; none is empty.
};

}  // namespace codedlm::coordinator
