#include "device/round_queue.h"

#include <algorithm>
#include <utility>

namespace codedlm {

bool RoundQueue::PushRound(QueuedRound round) {
  std::erase_if(entries_, [&](const Entry& earlier) {
    return earlier.round.coordinator_id == round.coordinator_id &&
           earlier.round.request.lane() == round.request.lane() &&
           earlier.round.request.stage() < round.request.stage();
  });
  size_t round_count = 0;
  size_t payload_bytes = 0;
  for (const Entry& earlier : entries_) {
    if (earlier.round.coordinator_id != round.coordinator_id) continue;
    ++round_count;
    payload_bytes += earlier.round.payload->size();
  }
  if (round_count >= kMaxRoundCount || payload_bytes > kMaxPayloadBytes) return false;
  const uint64_t deadline = served_cost_ + kMaxWaitFactor * round.cost;
  entries_.push_back({std::move(round), deadline});
  return true;
}

void RoundQueue::PopRounds(uint32_t max_merged_row_count, std::vector<QueuedRound>& rounds) {
  rounds.clear();
  const auto next = std::ranges::min_element(entries_, {}, [](const Entry& entry) {
    return std::pair(entry.round.request.is_background(), entry.deadline);
  });
  if (next == entries_.end()) return;
  served_cost_ += next->round.cost;
  rounds.push_back(std::move(next->round));
  entries_.erase(next);
  if (rounds.front().request.has_weights()) PopMatchingRounds(max_merged_row_count, rounds);
}

void RoundQueue::PopMatchingRounds(uint32_t max_row_count, std::vector<QueuedRound>& rounds) {
  uint64_t row_count = rounds.front().request.weights().row_count();
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const proto::RoundRequest& request = entry->round.request;
    const proto::WeightRound& first = rounds.front().request.weights();
    const proto::WeightRound& other = request.weights();
    if (!request.has_weights() || request.is_background() ||
        other.matrix_index() != first.matrix_index() || other.part() != first.part() ||
        row_count + other.row_count() > max_row_count) {
      ++entry;
      continue;
    }
    row_count += other.row_count();
    rounds.push_back(std::move(entry->round));
    entry = entries_.erase(entry);
  }
}

bool RoundQueue::RequestShare(uint32_t coordinator_id, uint64_t round_id) {
  for (Entry& entry : entries_) {
    QueuedRound& round = entry.round;
    if (round.coordinator_id != coordinator_id || round.request.round_id() != round_id) continue;
    round.form = ReplyForm::kShare;
    return true;
  }
  return false;
}

void RoundQueue::DropRounds(uint32_t coordinator_id) {
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.round.coordinator_id == coordinator_id; });
}

}  // namespace codedlm
