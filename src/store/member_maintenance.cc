#include "store/member_maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/start_policy.h"

namespace codedlm::store {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr Duration kDefragmentationInterval = std::chrono::minutes(1);
// An alarm has stopped all writes, so a pause costs nothing.
constexpr Duration kAlarmDefragmentationInterval = std::chrono::seconds(5);

}  // namespace

MemberMaintenance::MemberMaintenance(const MemberContext& context)
    : MemberContext(context),
      free_bytes_(directory_->GetFreeBytes()),
      defragmentation_time_(loop_.GetTime()),
      timer_(loop_, kCheckInterval, [this] {
        CheckDisk();
        CompactHistory();
      }) {
  PublishSpace();
}

void MemberMaintenance::CheckDisk() {
  if (std::exchange(is_checking_disk_, true)) return;
  const auto measure = [](const MemberDirectory& disk) {
    disk.RotateLogFile();
    return disk.GetFreeBytes();
  };
  RunOnDisk(measure, guard_, [this](uint64_t free_bytes) {
    is_checking_disk_ = false;
    free_bytes_ = free_bytes;
    PublishSpace();
    if (!state_.is_running()) return;
    client_.GetMemberStatus(guard_.WrapCallback([this](const Result<EtcdMemberStatus>& status) {
      if (status.IsOk()) CheckDatabase(*status);
    }));
  });
}

// etcd's own periodic compaction could remove the revision of the only checksum, before a
// ContentCheck has finished. Here, the first voter that has passed that check compacts for all.
void MemberMaintenance::CompactHistory() {
  if (!IsServing(state_)) {
    sampled_revision_ = compacted_revision_ = 0;
    return;
  }
  const TimePoint time = loop_.GetTime();
  if (sampled_revision_ != 0 && time - sample_time_ < options_.history_retention) return;
  const Revision revision = std::exchange(sampled_revision_, 0);
  const VoterStates voters = exchange_.GetVoterStates();
  const bool is_first =
      std::none_of(voters.begin(), voters.begin() + own_id_, [](const auto* state) {
        return state != nullptr && IsServing(*state) && state->voting_member_id() != 0;
      });
  if (is_first && revision > compacted_revision_) {
    client_.CompactHistory(revision, guard_.WrapCallback([this, revision](const Status& status) {
      if (status.IsOk()) compacted_revision_ = revision;
    }));
  }
  client_.ReadPosition(guard_.WrapCallback([this](const Result<StorePosition>& position) {
    if (!position.IsOk()) return;
    sampled_revision_ = position->revision;
    sample_time_ = loop_.GetTime();
  }));
}

void MemberMaintenance::CheckDatabase(const EtcdMemberStatus& status) {
  const uint64_t quota_bytes = options_.database_quota_bytes;
  bool has_space_alarm = false;
  // An alarm outlasts its member, so only one that a running peer can clear is left to that peer.
  // A member whose database is still full raises its alarm again with the next write.
  for (const uint64_t member_id : status.space_alarm_member_ids) {
    const bool is_own = member_id == status.member_id;
    const bool is_running = CountVoters(exchange_.GetVoterStates(), [&](const auto& state) {
                              return state.voting_member_id() == member_id;
                            }) > 0;
    has_space_alarm |= is_own;
    if (is_own ? status.database_bytes <= quota_bytes / 2 : !is_running)
      client_.ClearSpaceAlarm(member_id, [](const Status&) {});
  }
  is_database_full_ = has_space_alarm || status.used_database_bytes > quota_bytes / 2;
  PublishSpace();
  if (has_space_alarm && status.database_bytes <= quota_bytes / 2) return;
  // etcd reuses free pages, so only a file that is far larger than its content is worth the pause.
  const bool is_fragmented =
      status.database_bytes > 2 * status.used_database_bytes + quota_bytes / 8;
  // The used size falls only after later writes, so that of a full database may be out of date.
  const Duration interval =
      has_space_alarm ? kAlarmDefragmentationInterval : kDefragmentationInterval;
  if (!(is_fragmented || is_database_full_) || free_bytes_ < 2 * status.used_database_bytes ||
      loop_.GetTime() - defragmentation_time_ < interval) {
    return;
  }
  defragmentation_time_ = loop_.GetTime();
  spdlog::info("defragmenting the store: {} of {} bytes are in use", status.used_database_bytes,
               status.database_bytes);
  client_.DefragmentDatabase([](const Status&) {});  // The next check sees the result.
}

void MemberMaintenance::PublishSpace() {
  const bool lacks_space = is_database_full_ || free_bytes_ < options_.reserved_disk_bytes;
  if (lacks_space && !state_.lacks_space()) {
    spdlog::warn("the store in {} lacks space: {} bytes are free on its disk",
                 options_.directory.string(), free_bytes_);
  }
  state_.set_lacks_space(lacks_space);
}

}  // namespace codedlm::store
