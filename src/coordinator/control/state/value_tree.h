#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {

// A mirror's values that stay encoded, so that each read verifies their checksums. A directory is
// a prefix of a key that ends with a slash.
class ValueTree {
 public:
  // The estimated memory of a key beyond its value. It also bounds the number of keys.
  static constexpr uint64_t kKeyOverheadBytes = 384;
  // The store keeps a deleted or overwritten value for up to this long, until a compaction.
  static constexpr Duration kHistoryPeriod = std::chrono::seconds(120);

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

  Status ApplyChange(const store::KeyChange& change, TimePoint time);

  const Entry* FindEntry(const std::string& key) const;
  // Returns the condition that `key` is as this tree has it.
  store::Transaction::Condition MakeCondition(const std::string& key) const;
  // Both include the subdirectories. Entries are in key order.
  Totals GetTotals(const std::string& directory) const;
  std::vector<Entry> ListEntries(const std::string& directory) const;
  // Requires that `directory` has only subdirectories.
  std::vector<std::string> ListSubdirectories(const std::string& directory) const;
  // Returns the charged bytes that `directory` has lost in the kHistoryPeriod before `time`.
  uint64_t GetHistoryBytes(const std::string& directory, TimePoint time) const;

 private:
  struct HistoryInterval {
    TimePoint start_time;
    std::map<std::string, uint64_t> bytes_by_directory;
  };

  void AddToHistory(const Entry& entry, TimePoint time);
  void ChangeTotals(const Entry& entry, int sign);

  std::map<std::string, Entry> entries_;  // By key.
  std::map<std::string, Totals> totals_;  // By directory; none is empty.
  std::deque<HistoryInterval> history_;   // Oldest first.
};

}  // namespace codedlm::coordinator
