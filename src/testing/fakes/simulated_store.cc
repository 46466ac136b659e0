#include "testing/fakes/simulated_store.h"

#include <algorithm>
#include <utility>

namespace codedlm::testing {
namespace {

constexpr Duration kTickPeriod = std::chrono::milliseconds(50);
constexpr Duration kMaxStall = std::chrono::milliseconds(1600);
constexpr size_t kMaxRequestBytes = 1536 << 10;  // As in etcd.

Status MakeCompactionError() { return {StatusCode::kNotFound, "the revision has been compacted"}; }

}  // namespace

class SimulatedStore::Client final : public store::KeyValueStore {
 public:
  Client(SimulatedStore& store, SimulatedLoop& loop) : store_(store), loop_(loop) {
    CODEDLM_CHECK(std::exchange(store_.clients_.at(loop_.GetNode()), this) == nullptr);
  }
  ~Client() override { store_.clients_[loop_.GetNode()] = nullptr; }

  void CommitTransaction(store::Transaction transaction,
                         Callback<store::StorePosition> on_done) override {
    CODEDLM_CHECK(transaction.conditions.size() <= store::kMaxTransactionOperations &&
                  transaction.GetWriteCount() <= store::kMaxTransactionOperations);
    const auto is_too_large = [](const store::Transaction::Put& put) {
      return put.value.size() > kMaxRequestBytes;
    };
    if (std::ranges::any_of(transaction.puts, is_too_large)) {
      return StartCall<store::StorePosition>(
          [] { return Status(StatusCode::kInvalidArgument, "request is too large"); },
          std::move(on_done));
    }
    StartCall<store::StorePosition>(
        [&store = store_, transaction] { return store.ApplyTransaction(transaction); },
        std::move(on_done),
        [&store = store_, transaction] {
          if (store.scheduler_.GetRandom().DrawBelow(4) == 0) {
            store.stranded_transactions_.push_back(transaction);
          }
        });
  }

  void ReadPosition(Callback<store::StorePosition> on_done) override {
    StartCall<store::StorePosition>(
        [&store = store_] {
          return store::StorePosition{store.revision_, store.term_};
        },
        std::move(on_done));
  }

  void ReadRange(std::string first_key, store::Revision revision,
                 Callback<store::RangePage> on_done) override {
    StartCall<store::RangePage>(
        [&store = store_, first_key, revision] { return store.ReadPage(first_key, revision); },
        std::move(on_done));
  }

  void WatchChanges(store::Revision first_revision,
                    Callback<std::vector<store::KeyChange>> on_changes) override {
    watch_guard_.emplace();
    on_changes_ = std::move(on_changes);
    next_watched_revision_ = first_revision;
    is_delivering_ = false;
    ContinueWatch();
  }

  // No member loses its disk, so a committed revision is protected.
  void ProtectRevision(store::Revision /*revision*/, std::function<void(Status)> on_done) override {
    loop_.PostTask(guard_.WrapCallback([on_done = std::move(on_done)] { on_done({}); }));
  }

  void ReportDivergence() override { ++store_.divergence_count_; }
  bool IsLeader() const override { return store_.leader_ == loop_.GetNode(); }
  void TransferLeadership(uint32_t successor_id) override {
    if (!IsLeader() || successor_id >= store::GetVoterCount(store_.options_.coordinator_count) ||
        !store_.HasMajority(successor_id)) {
      return;
    }
    store_.leader_ = successor_id;
    ++store_.term_;
  }
  Status CheckFreeSpace() const override {
    return store_.is_full_ ? Status(StatusCode::kResourceExhausted, "the disk is full") : Status();
  }
  std::string GetWaitReason() const override {
    return store_.HasAccess(loop_.GetNode()) ? "" : "the store has no leader";
  }

  void ContinueWatch() {
    if (!on_changes_ || is_delivering_ || next_watched_revision_ > store_.revision_ ||
        !store_.HasAccess(loop_.GetNode())) {
      return;
    }
    Result<std::vector<store::KeyChange>> changes = MakeCompactionError();
    if (next_watched_revision_ >= store_.compacted_revision_) {
      const auto first = std::partition_point(
          store_.history_.begin(), store_.history_.end(),
          [&](const store::KeyChange& change) { return change.revision < next_watched_revision_; });
      changes = std::vector(first, store_.history_.end());
    }
    next_watched_revision_ = store_.revision_ + 1;
    if (changes.IsOk() && changes->empty()) return;
    is_delivering_ = true;
    loop_.ScheduleTask(store_.DrawDelay(), watch_guard_->WrapCallback([this, changes] {
      const auto on_changes = changes.IsOk() ? on_changes_ : std::exchange(on_changes_, nullptr);
      is_delivering_ = false;
      loop_.PostTask(guard_.WrapCallback([this] { ContinueWatch(); }));
      on_changes(changes);
    }));
  }

 private:
  // `execute` runs even if this client is destroyed first. `on_lost` runs instead if the member has
  // no access.
  template <typename T>
  void StartCall(
      std::function<Result<T>()> execute, Callback<T> on_done, EventLoop::Task on_lost = [] {}) {
    const auto finish = guard_.WrapCallback(
        [callback = std::make_shared<Callback<T>>(std::move(on_done))](Result<T> result) {
          if (*callback) std::exchange(*callback, nullptr)(std::move(result));
        });
    loop_.ScheduleTask(store_.options_.call_timeout, [finish = finish]() mutable {
      finish(Status(StatusCode::kUnavailable, "the store call timed out"));
    });
    auto reply = guard_.WrapCallback([this, finish](Result<T> result) {
      loop_.ScheduleTask(store_.DrawDelay(),
                         [finish = finish, result]() mutable { finish(result); });
    });
    store_.scheduler_.ScheduleEvent(
        store_.DrawDelay(),
        store_.guard_.WrapCallback(
            [&store = store_, node = loop_.GetNode(), execute = std::move(execute),
             on_lost = std::move(on_lost),
             reply]() mutable { store.HasAccess(node) ? reply(execute()) : on_lost(); }));
  }

  SimulatedStore& store_;
  SimulatedLoop& loop_;
  Callback<std::vector<store::KeyChange>> on_changes_;  // Empty without a watch.
  store::Revision next_watched_revision_ = 0;
  bool is_delivering_ = false;
  std::optional<CallbackGuard> watch_guard_;
  CallbackGuard guard_;
};

SimulatedStore::SimulatedStore(Scheduler& scheduler, const SimulatedNetwork& network,
                               SimulatedStoreOptions options)
    : scheduler_(scheduler),
      network_(network),
      options_(options),
      clients_(options.coordinator_count) {
  scheduler_.ScheduleEvent(Duration::zero(), guard_.WrapCallback([this] { HandleTick(); }));
}

std::unique_ptr<store::KeyValueStore> SimulatedStore::CreateClient(SimulatedLoop& loop) {
  return std::make_unique<Client>(*this, loop);
}

bool SimulatedStore::AreConnected(NodeId first, NodeId second) const {
  return clients_[first] != nullptr && clients_[second] != nullptr && !is_member_paused_[first] &&
         !is_member_paused_[second] &&
         (first == second ||
          (!network_.IsLinkBlocked(first, second) && !network_.IsLinkBlocked(second, first)));
}

bool SimulatedStore::HasMajority(NodeId node) const {
  const uint32_t voter_count = store::GetVoterCount(options_.coordinator_count);
  uint32_t connected_count = 0;
  for (NodeId voter = 0; voter < voter_count; ++voter)
    connected_count += AreConnected(node, voter) ? 1 : 0;
  return 2 * connected_count > voter_count;
}

bool SimulatedStore::HasAccess(NodeId node) const {
  return leader_ && HasMajority(*leader_) && AreConnected(node, *leader_);
}

void SimulatedStore::HandleTick() {
  scheduler_.ScheduleEvent(kTickPeriod, guard_.WrapCallback([this] { HandleTick(); }));
  SplitMix64& random = scheduler_.GetRandom();
  if (leader_ && !HasMajority(*leader_)) {
    leader_.reset();
    election_time_ = scheduler_.GetTime() + scheduler_.DrawDuration(options_.election_delay);
  }
  if (!leader_ && scheduler_.GetTime() >= election_time_) {
    const auto candidate =
        static_cast<NodeId>(random.DrawBelow(store::GetVoterCount(options_.coordinator_count)));
    if (HasMajority(candidate)) {
      leader_ = candidate;
      ++term_;
    }
  }
  if (leader_ && !stranded_transactions_.empty() && random.DrawBelow(20) == 0) {
    const store::Transaction transaction = std::move(stranded_transactions_.back());
    stranded_transactions_.pop_back();
    ApplyTransaction(transaction);
  }
  for (Client* client : clients_) {
    if (client != nullptr) client->ContinueWatch();
  }
}

Duration SimulatedStore::DrawDelay() {
  const bool is_stall = scheduler_.GetRandom().DrawFraction() < options_.stall_fraction;
  return scheduler_.DrawDuration(is_stall ? DurationRange{options_.delay.max, kMaxStall}
                                          : options_.delay);
}

store::StorePosition SimulatedStore::ApplyTransaction(const store::Transaction& transaction) {
  for (const store::Transaction::Condition& condition : transaction.conditions) {
    const auto entry = entries_.find(condition.key);
    if ((entry == entries_.end() ? 0 : entry->second.revision) != condition.revision) {
      return {revision_, term_};
    }
  }
  const store::Revision revision = revision_ + 1;
  for (const store::Transaction::Put& put : transaction.puts) {
    CODEDLM_CHECK(entries_[put.key].revision != revision);
    history_.push_back(entries_[put.key] = {put.key, put.value, revision});
  }
  for (const std::string& prefix : transaction.deleted_prefixes) {
    for (auto entry = entries_.lower_bound(prefix);
         entry != entries_.end() && entry->first.starts_with(prefix);
         entry = entries_.erase(entry)) {
      CODEDLM_CHECK(entry->second.revision != revision);
      history_.push_back({entry->first, std::nullopt, revision});
    }
  }
  if (!history_.empty()) revision_ = history_.back().revision;
  if (scheduler_.GetRandom().DrawFraction() < options_.compaction_fraction) {
    compacted_revision_ = revision_;
  }
  for (Client* client : clients_) {
    if (client != nullptr) client->ContinueWatch();
  }
  return {revision_, term_};
}

Result<store::RangePage> SimulatedStore::ReadPage(const std::string& first_key,
                                                  store::Revision revision) const {
  store::RangePage page{.revision = revision == 0 ? revision_ : revision};
  if (page.revision < compacted_revision_) return MakeCompactionError();
  std::map<std::string_view, const store::KeyChange*> latest_changes;
  for (const store::KeyChange& change : history_) {
    if (change.revision <= page.revision && change.key >= first_key)
      latest_changes[change.key] = &change;
  }
  for (const auto& [key, change] : latest_changes) {
    if (!change->value) continue;
    page.has_more = page.entries.size() == options_.page_entry_count;
    if (page.has_more) break;
    page.entries.push_back(*change);
  }
  return page;
}

}  // namespace codedlm::testing
