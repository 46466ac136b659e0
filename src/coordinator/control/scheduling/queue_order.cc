#include "coordinator/control/scheduling/queue_order.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>

namespace codedlm::coordinator {
namespace {

struct QueueRank {
  bool is_background = false;
  bool is_unread = false;
  bool is_new = false;
  uint32_t preceding_count = 0;  // The user's requests that run, or precede this one in the queue.
  store::Revision user_start_revision = 0;
  size_t index = 0;

  bool operator<(const QueueRank& other) const {
    return std::tie(is_background, is_unread, is_new, preceding_count, user_start_revision, index) <
           std::tie(other.is_background, other.is_unread, other.is_new, other.preceding_count,
                    other.user_start_revision, other.index);
  }
};

}  // namespace

std::vector<PlannedAssignment> ListAssignments(const StationState& state) {
  std::vector<PlannedAssignment> plans;
  plans.reserve(state.GetUnfinishedRequests().size());
  for (const auto& [order, entry] : state.GetUnfinishedRequests()) {
    plans.push_back({entry, entry->assignment});
  }
  return plans;
}

std::vector<size_t> OrderQueue(std::span<const PlannedAssignment> plans, const StationState& state,
                               const ReaderTracker& readers) {
  std::map<std::pair<std::string_view, bool>, uint32_t> counts_by_user;  // And by is_background.
  std::vector<QueueRank> ranks;
  for (size_t index = 0; index < plans.size(); ++index) {
    const RequestRecord& request = plans[index].GetRequest();
    if (plans[index].assignment.owner_id) {
      ++counts_by_user[{request.spec.user, request.spec.is_background}];
      continue;
    }
    ranks.push_back({.is_background = request.spec.is_background,
                     .is_unread = readers.IsUnread(request.id),
                     .is_new = request.answer.empty(),
                     .index = index});
  }
  std::sort(ranks.begin(), ranks.end());
  for (QueueRank& rank : ranks) {
    const std::string& user = plans[rank.index].GetRequest().spec.user;
    rank.preceding_count = counts_by_user[{user, rank.is_background}]++;
    rank.user_start_revision = state.GetLastStartRevision(user);
  }
  std::sort(ranks.begin(), ranks.end());
  std::vector<size_t> indexes(ranks.size());
  std::ranges::transform(ranks, indexes.begin(), &QueueRank::index);
  return indexes;
}

}  // namespace codedlm::coordinator
