#include "store/content_check.h"

#include <utility>

#include "store/content_hash.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

constexpr Duration kPageRetryDelay = std::chrono::milliseconds(100);

}  // namespace

ContentCheck::ContentCheck(EventLoop& loop, EtcdClient& client, const VoterStates& voters,
                           uint32_t own_id, ResultHandler on_done)
    : loop_(loop), client_(client), on_done_(std::move(on_done)) {
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (voters[id] == nullptr || !voters[id]->has_content_digest()) continue;
    if (id == own_id) {
      references_.push_front({voters[id]->content_digest(), /*is_own=*/true});
    } else if (!voters[own_id]->has_legacy_marker() && HasIntactData(*voters[id]) &&
               FindMemberEpoch(voters, id) == FindMemberEpoch(voters, own_id)) {
      // After an upgrade, a peer's first checksum describes data that nothing has verified.
      references_.push_back({voters[id]->content_digest()});
    }
  }
  loop_.PostTask(guard_.WrapCallback([this] { StartComparison(); }));
}

void ContentCheck::StartComparison() {
  checksum_ = 0;
  references_.empty() ? on_done_(status_) : ReadPage("");
}

void ContentCheck::ReadPage(const std::string& first_key) {
  auto on_page = [this, first_key](const Result<RangePage>& page) {
    if (page.IsOk()) return HandlePage(*page);
    if (page.GetStatus().GetCode() == StatusCode::kNotFound) {
      references_.pop_front();
      return StartComparison();
    }
    loop_.ScheduleTask(kPageRetryDelay,
                       guard_.WrapCallback([this, first_key] { ReadPage(first_key); }));
  };
  client_.ReadRange(first_key, references_.front().digest.revision(), guard_.WrapCallback(on_page));
}

void ContentCheck::HandlePage(const RangePage& page) {
  for (const KeyChange& entry : page.entries) checksum_ += HashEntry(HashKey(entry.key), entry);
  if (page.has_more) return ReadPage(page.entries.back().key + '\0');
  const Reference reference = references_.front();
  references_.pop_front();
  if (checksum_ == reference.digest.checksum()) return on_done_({});
  status_ =
      MakeError(StatusCode::kCorruption, "its content at revision {} differs from {} checksum",
                reference.digest.revision(), reference.is_own ? "its own" : "a peer's");
  if (reference.is_own) references_.clear();
  StartComparison();
}

}  // namespace codedlm::store
