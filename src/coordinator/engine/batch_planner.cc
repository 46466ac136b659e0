#include "coordinator/engine/batch_planner.h"

#include <algorithm>
#include <tuple>

namespace codedlm::coordinator {
namespace {

std::tuple<int, uint64_t> GetPriority(const Session& session) {
  if (session.IsDecoding()) return {0, session.last_pass_number};
  if (session.IsRecovering()) return {1, session.sequence->GetPendingCount()};
  const uint32_t length = session.awaited_tick_count > 0 ? 0 : session.sequence->GetPendingCount();
  return {2, session.admission_prefill_count + length};
}

}  // namespace

std::vector<SessionChunk> PlanBatch(std::vector<std::shared_ptr<Session>> sessions,
                                    const BatchLimits& limits) {
  std::stable_sort(sessions.begin(), sessions.end(), [](const auto& left, const auto& right) {
    return GetPriority(*left) < GetPriority(*right);
  });
  std::vector<SessionChunk> chunks;
  uint32_t free_row_count = limits.max_row_count;
  for (std::shared_ptr<Session>& session : sessions) {
    const CachedSequence& sequence = *session->sequence;
    uint32_t row_count = std::min(sequence.GetPendingCount(), free_row_count);
    if (!limits.can_seal) {
      row_count = std::min(row_count, model::kBlockPositions - 1 - sequence.GetOpenCount());
    }
    if (row_count == 0) continue;
    free_row_count -= row_count;
    chunks.push_back({std::move(session), row_count});
  }
  return chunks;
}

}  // namespace codedlm::coordinator
