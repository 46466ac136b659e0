#include "coordinator/control/state/value_tree.h"

#include "coordinator/control/state/store_schema.h"

namespace codedlm::coordinator {

Result<std::string_view> ValueTree::Entry::DecodeContent() const {
  return DecodeBytes(key, *value, revision);
}

Status ValueTree::ApplyChange(const store::KeyChange& change, TimePoint time) {
  if (const auto previous = entries_.extract(change.key)) {
    ChangeTotals(previous.mapped(), -1);
    AddToHistory(previous.mapped(), time);
  }
  if (!change.value) return {};
  const Entry entry{change.key, change.revision, std::make_shared<std::string>(*change.value)};
  CODEDLM_RETURN_IF_ERROR(entry.DecodeContent().GetStatus());
  ChangeTotals(entries_[change.key] = entry, 1);
  return {};
}

void ValueTree::ChangeTotals(const Entry& entry, int sign) {
  for (size_t end = 0; (end = entry.key.find('/', end)) != std::string::npos;) {
    const auto position = totals_.try_emplace(entry.key.substr(0, ++end)).first;
    position->second.key_count += sign;
    position->second.charged_bytes += sign * (entry.value->size() + kKeyOverheadBytes);
    if (position->second.key_count == 0) totals_.erase(position);
  }
}

void ValueTree::AddToHistory(const Entry& entry, TimePoint time) {
  while (!history_.empty() && time - history_.front().start_time >= kHistoryPeriod)
    history_.pop_front();
  if (history_.empty() || time - history_.back().start_time >= kHistoryPeriod / 12)
    history_.push_back({time});
  for (size_t end = 0; (end = entry.key.find('/', end)) != std::string::npos;) {
    history_.back().bytes_by_directory[entry.key.substr(0, ++end)] +=
        entry.value->size() + kKeyOverheadBytes;
  }
}

uint64_t ValueTree::GetHistoryBytes(const std::string& directory, TimePoint time) const {
  uint64_t bytes = 0;
  for (const auto& [start_time, bytes_by_directory] : history_) {
    const auto position = bytes_by_directory.find(directory);
    if (time - start_time < kHistoryPeriod && position != bytes_by_directory.end())
      bytes += position->second;
  }
  return bytes;
}

const ValueTree::Entry* ValueTree::FindEntry(const std::string& key) const {
  const auto position = entries_.find(key);
  return position == entries_.end() ? nullptr : &position->second;
}

store::Transaction::Condition ValueTree::MakeCondition(const std::string& key) const {
  const Entry* entry = FindEntry(key);
  return {key, entry == nullptr ? 0 : entry->revision};
}

ValueTree::Totals ValueTree::GetTotals(const std::string& directory) const {
  const auto position = totals_.find(directory);
  return position == totals_.end() ? Totals() : position->second;
}

std::vector<ValueTree::Entry> ValueTree::ListEntries(const std::string& directory) const {
  std::vector<Entry> entries;
  for (auto position = entries_.lower_bound(directory);
       position != entries_.end() && position->first.starts_with(directory); ++position) {
    entries.push_back(position->second);
  }
  return entries;
}

std::vector<std::string> ValueTree::ListSubdirectories(const std::string& directory) const {
  std::vector<std::string> directories;
  for (auto position = totals_.upper_bound(directory);
       position != totals_.end() && position->first.starts_with(directory);
       position = totals_.lower_bound(directories.back() + '\xff')) {
    directories.push_back(position->first);
  }
  return directories;
}

}  // namespace codedlm::coordinator
