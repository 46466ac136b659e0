#include "coordinator/control/state/value_tree.h"

#include "coordinator/control/state/store_schema.h"

namespace codedlm::coordinator {

Result<std::string_view> ValueTree::Entry::DecodeContent() const {
  return DecodeBytes(key, *value, revision);
}

Status ValueTree::ApplyChange(const store::KeyChange& change) {
  if (const auto previous = entries_.extract(change.key)) ChangeTotals(previous.mapped(), -1);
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
