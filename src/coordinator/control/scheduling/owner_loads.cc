#include "coordinator/control/scheduling/owner_loads.h"

#include <algorithm>

#include "coordinator/cache/memory_plan.h"

namespace codedlm::coordinator {

OwnerLoads::Load& OwnerLoads::Load::operator+=(const Load& other) {
  job_count += other.job_count;
  session_count += other.session_count;
  block_count += other.block_count;
  return *this;
}

bool OwnerLoads::Load::IsWithin(const Load& limit, const Load& earlier) const {
  return job_count <= std::max(limit.job_count, earlier.job_count) &&
         session_count <= std::max(limit.session_count, earlier.session_count) &&
         block_count <= std::max(limit.block_count, earlier.block_count);
}

OwnerLoads::OwnerLoads(std::span<const CoordinatorView> views, const RequestLogOptions& options)
    : views_(views),
      max_job_count_(options.max_jobs_per_owner),
      loads_(views.size()),
      job_counts_(views.size()) {}

void OwnerLoads::AddRequest(uint32_t owner_id, const RequestRecord& request) {
  ChangeLoad(owner_id, request, 1);
}

void OwnerLoads::RemoveRequest(uint32_t owner_id, const RequestRecord& request) {
  ChangeLoad(owner_id, request, -1);
}

void OwnerLoads::ChangeLoad(uint32_t owner_id, const RequestRecord& request, int64_t sign) {
  if (owner_id >= loads_.size()) return;
  job_counts_[owner_id] += sign;
  Load change{.job_count = IsLimited(owner_id, request) ? sign : 0};
  if (!views_[owner_id].report.generator.delegated_request_ids.contains(request.id)) {
    change.session_count = sign;
    change.block_count = sign * CountReservedBlocks(request.GetMaxTotalTokenCount());
  }
  loads_[owner_id] += change;
  total_ += change;
}

bool OwnerLoads::IsLimited(uint32_t owner_id, const RequestRecord& request) const {
  const CoordinatorView& owner = views_[owner_id];
  return owner.IsPaused() || !owner.report.generator.delegated_request_ids.contains(request.id);
}

// A job that waits on a paused owner approaches its refusal. Beyond max_jobs_per_owner, that owner
// therefore gets only the jobs that its peer stations have room for.
int64_t OwnerLoads::GetJobLimit(const CoordinatorView& owner) const {
  if (!owner.IsPaused()) return max_job_count_;
  const GeneratorStatus& generator = owner.report.generator;
  const int64_t free_count =
      std::min<int64_t>(max_job_count_, generator.free_delegation_slot_count);
  return std::max<int64_t>(max_job_count_,
                           std::ssize(generator.delegated_request_ids) + free_count);
}

bool OwnerLoads::HasRoom(uint32_t owner_id, const RequestRecord& request) const {
  OwnerLoads extended = *this;
  extended.AddRequest(owner_id, request);
  return extended.IsWithinLimits(owner_id, *this);
}

// The memory limits are those of the engine's admission, so that no job waits on its owner, where
// the order of the queue does not apply.
bool OwnerLoads::IsWithinLimits(uint32_t owner_id, const OwnerLoads& earlier) const {
  const CacheCapacity& capacity = views_[owner_id].capacity;
  const int64_t owner_count =
      std::max<int64_t>(1, std::ranges::count_if(views_, &CoordinatorView::IsAlive));
  Load owner_limit{GetJobLimit(views_[owner_id]), capacity.session_count / owner_count,
                   capacity.block_count / owner_count};
  // Only a request that was acknowledged at a higher capacity exceeds one owner's part by itself.
  if (loads_[owner_id].session_count == 1) owner_limit.block_count = capacity.block_count;
  Load station_limit{0, capacity.session_count, capacity.block_count};
  for (const CoordinatorView& view : views_) station_limit.job_count += GetJobLimit(view);
  return loads_[owner_id].IsWithin(owner_limit, earlier.loads_[owner_id]) &&
         total_.IsWithin(station_limit, earlier.total_);
}

}  // namespace codedlm::coordinator
