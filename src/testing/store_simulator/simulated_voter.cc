#include "testing/store_simulator/simulated_voter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "store/content_hash.h"

namespace codedlm::testing {
namespace {

using std::chrono::milliseconds;

std::string DescribeState(const proto::MemberState& state) {
  std::string text =
      fmt::format("marker {}/{} term {} applied {} witnessed {}/{}",
                  store::GetMarkerEpoch(state.marker()), store::GetMarkerRevision(state.marker()),
                  state.committed_entry().term(), store::GetMarkerRevision(state.applied_marker()),
                  store::GetMarkerEpoch(state.witnessed_marker()),
                  store::GetMarkerRevision(state.witnessed_marker()));
  for (const auto& [is_set, name] : {std::pair(state.has_data(), " data"),
                                     {state.is_running(), " running"},
                                     {state.is_trusted(), " trusted"},
                                     {state.is_unverified(), " unverified"},
                                     {state.is_leader(), " leader"},
                                     {state.voting_member_id() != 0, " voting"},
                                     {state.is_learner(), " learner"},
                                     {state.is_failing(), " failing"},
                                     {state.is_forked(), " forked"},
                                     {state.is_damaged(), " damaged"},
                                     {state.is_obsolete(), " obsolete"},
                                     {state.has_unchecked_marker(), " unchecked"},
                                     {state.has_fork(), " loss"},
                                     {state.join_token() != 0, " joining"}}) {
    if (is_set) text += name;
  }
  return text;
}

// Logs each change of the state that a voter publishes.
class StateTracer final : public Transport {
 public:
  StateTracer(NodeId node, std::unique_ptr<Transport> transport)
      : node_(node), transport_(std::move(transport)) {}

  void SetHandler(TransportHandler& handler) override { transport_->SetHandler(handler); }
  void SendFrame(uint32_t peer_index, Frame frame) override {
    proto::MemberState state;
    if (spdlog::should_log(spdlog::level::debug) && state.ParseFromString(frame.header) &&
        std::exchange(description_, DescribeState(state)) != DescribeState(state)) {
      spdlog::debug("voter {}: {}", node_, description_);
    }
    transport_->SendFrame(peer_index, std::move(frame));
  }
  size_t GetQueuedBytes(uint32_t peer_index) const override {
    return transport_->GetQueuedBytes(peer_index);
  }
  void CloseConnection(uint32_t peer_index) override { transport_->CloseConnection(peer_index); }

 private:
  NodeId node_;
  std::unique_ptr<Transport> transport_;
  std::string description_;
};

// Memoized, because every poll reads every key.
uint64_t ComputeChecksum(const store::RangePage& page) {
  thread_local std::map<std::pair<store::Revision, std::string>, uint64_t> hashes;
  uint64_t checksum = 0;
  for (const store::KeyChange& entry : page.entries) {
    const auto [position, is_new] = hashes.try_emplace({entry.revision, entry.key});
    if (is_new) position->second = store::HashEntry(store::HashKey(entry.key), entry);
    checksum += position->second;
  }
  return checksum;
}

}  // namespace

SimulatedVoter::SimulatedVoter(StoreWorld& world, SimulatedLoop& loop)
    : world_(world), loop_(loop) {
  const NodeId node = loop.GetNode();
  store::EtcdOptions options{.coordinator_id = node,
                             .device_count = static_cast<uint32_t>(world.witnesses.size()),
                             .data_shard_count = 2,
                             .max_faulty_count = 1};
  for (NodeId id = 0; id < world.etcd.hosts.size(); ++id)
    options.coordinators.push_back({std::to_string(id)});
  transport_ = std::make_unique<StateTracer>(
      node, world.network.CreateTransport(loop, {"voters", "voters", {node}}));
  store_ = store::EtcdStore::Create(options, loop, world.etcd.CreateClients(loop, options),
                                    world.etcd.CreateDirectory(node),
                                    world.etcd.CreateProcess(node), *transport_,
                                    std::bind_front(&SimulatedVoter::SendWitnessRequest, this));
  loop.PostTask([this] { PollStore(); });
}

SimulatedVoter::~SimulatedVoter() {
  transport_.reset();
  store_.reset();
  loop_.DropTasks();
}

void SimulatedVoter::SendWitnessRequest(uint64_t request_id, const std::string& record) {
  for (uint32_t slot = 0; slot < world_.witnesses.size(); ++slot) {
    SimulatedWitness& witness = world_.witnesses[slot];
    if (!witness.is_online) continue;
    auto deliver_reply =
        guard_.WrapCallback([this, slot, request_id](const std::vector<std::string>& records) {
          loop_.PostTask([=, this] { store_->OnWitnessReply(slot, request_id, records); });
        });
    // The request can arrive after its sender has crashed.
    world_.scheduler.ScheduleEvent(witness.delay, [&world = world_, &witness,
                                                   node = loop_.GetNode(), record,
                                                   deliver_reply]() mutable {
      if (!record.empty() && (!witness.is_faulty || world.scheduler.GetRandom().DrawBelow(4) == 0))
        witness.records[node] = record;
      std::vector<std::string> records;
      for (const auto& [id, stored] : witness.records) records.push_back(stored);
      deliver_reply(records);
    });
  }
}

void SimulatedVoter::ReadPosition() {
  store_->ReadPosition(
      [this, required = world_.checker.GetAcknowledgedRevision()](const auto& position) {
        if (position.IsOk()) world_.checker.CheckPosition(position->revision, required);
      });
}

void SimulatedVoter::PollStore() {
  Scheduler& scheduler = world_.scheduler;
  loop_.ScheduleTask(scheduler.DrawDuration({milliseconds(50), milliseconds(700)}),
                     [this] { PollStore(); });
  if (!watch_guard_) {
    watch_guard_.emplace();
    store_->WatchChanges(2, [this](const auto&) { watch_guard_.reset(); });
  }
  ReadPosition();
  if (scheduler.GetRandom().DrawFraction() >= world_.write_fraction) return ReadContent(0);
  const uint32_t key = ++world_.etcd.request_count;
  // Nobody waits for the protection of a token.
  const bool is_token = scheduler.GetRandom().DrawBelow(4) == 0;
  store_->CommitTransaction({.puts = {{std::to_string(key), ""}}},
                            [this, key, is_token](const auto& position) {
                              if (position.IsOk()) ReadContent(is_token ? 0 : key);
                            });
}

void SimulatedVoter::ReadContent(uint32_t key) {
  if (!watch_guard_) return;
  auto on_page = [this, key, required = world_.checker.GetAcknowledgedRevision()](
                     const Result<store::RangePage>& page) {
    if (!page.IsOk()) return;
    world_.checker.CheckContent(*page, required);
    store_->RecordChecksum(page->revision, ComputeChecksum(*page));
    if (std::ranges::count(page->entries, std::to_string(key), &store::KeyChange::key) == 0) return;
    store_->ProtectRevision(page->revision, [this, key, page = *page](const Status& status) {
      if (!status.IsOk()) return;
      spdlog::debug("voter {} acknowledges revision {}", loop_.GetNode(), page.revision);
      ++world_.etcd.event_counts["acknowledged writes"];
      world_.checker.RecordAcknowledgement(page);
      acknowledged_key_ = std::max(acknowledged_key_, key);
    });
  };
  store_->ReadRange("", 0, watch_guard_->WrapCallback(on_page));
}

}  // namespace codedlm::testing
