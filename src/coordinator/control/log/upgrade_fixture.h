#pragma once

#include "coordinator/control/heartbeats/heartbeat.pb.h"
#include "coordinator/control/log/log_fixture.h"
#include "coordinator/control/state/store_schema.h"

namespace codedlm::coordinator {

// Stands for a coordinator of an earlier release. It votes and sends `heartbeat`, and runs no
// request.
class LegacyCoordinator final : public TransportHandler {
 public:
  LegacyCoordinator(EventLoop& loop, std::unique_ptr<Transport> transport,
                    std::unique_ptr<store::KeyValueStore> store_client)
      : store(std::move(store_client)),
        transport_(std::move(transport)),
        timer_(loop, std::chrono::milliseconds(100), [this] { SendHeartbeats(); }) {
    transport_->SetHandler(*this);
  }

  void OnConnected(const PeerIdentity&) override {}
  void OnFrame(uint32_t, Frame) override {}
  void OnDisconnected(uint32_t) override {}

  std::unique_ptr<store::KeyValueStore> store;
  proto::Heartbeat heartbeat;
  bool is_silent = false;

 private:
  void SendHeartbeats() {
    for (uint32_t id = 0; id < 3 && !is_silent; ++id) {
      if (id != heartbeat.coordinator_id())
        transport_->SendFrame(id, {.header = heartbeat.SerializeAsString()});
    }
  }

  std::unique_ptr<Transport> transport_;
  PeriodicTimer timer_;
};

// Starts with three legacy coordinators, and a store of their `cluster_version`.
class UpgradeFixture : public RequestLogTest {
 protected:
  explicit UpgradeFixture(uint32_t cluster_version = kClusterVersion5)
      : legacy_version_(cluster_version) {
    options_.save_snapshot = [this](const std::string& content) {
      if (snapshot_status_.IsOk()) snapshots_.push_back(content);
      return snapshot_status_;
    };
    store_.emplace(scheduler_, network_, store_options_);
    replicas_.resize(3);
    for (uint32_t id = 0; id < 3; ++id) loops_.emplace_back(scheduler_, id);
    for (uint32_t id = 0; id < 3; ++id) StartLegacyCoordinator(id);
    RunFor(3);
    CommitPuts({EncodeSlot(/*slot=*/0, /*generation=*/0)});
    if (cluster_version > kClusterVersion4)
      CommitPuts({EncodeClusterVersion({cluster_version, cluster_version})});
  }

  void StartLegacyCoordinator(uint32_t id) {
    LegacyCoordinator& legacy = legacy_[id].emplace(
        loops_[id], network_.CreateTransport(loops_[id], {"peers", "peers", {.index = id}}),
        store_->CreateClient(loops_[id]));
    proto::Heartbeat& heartbeat = legacy.heartbeat;
    heartbeat.set_coordinator_id(id);
    heartbeat.set_heard_mask(7);
    heartbeat.set_model_digest(std::string(ViewText(options_.model_digest)));
    heartbeat.set_can_assign(true);
    if (legacy_version_ > kClusterVersion4) heartbeat.set_max_cluster_version(legacy_version_);
    heartbeat.mutable_readers();
    heartbeat.mutable_capacity()->set_block_count(UINT32_MAX);
    heartbeat.mutable_capacity()->set_session_count(UINT32_MAX);
    heartbeat.mutable_capacity()->set_max_request_token_count(UINT32_MAX);
  }

  void StopLegacyCoordinator(uint32_t id) {
    loops_[id].DropTasks();
    legacy_[id].reset();
  }

  void UpgradeCoordinators(const std::vector<uint32_t>& ids) {
    for (const uint32_t id : ids) {
      StopLegacyCoordinator(id);
      StartReplica(id);
      RunFor(3);
    }
  }

  // Commits through coordinator 0, without conditions.
  void CommitPuts(const std::vector<store::Transaction::Put>& puts) {
    store::KeyValueStore& store = legacy_[0] ? *legacy_[0]->store : GetStore(0);
    const auto position = AwaitResult<Result<store::StorePosition>>(
        [&](auto on_done) { store.CommitTransaction({.puts = puts}, on_done); });
    ASSERT_TRUE(position.IsOk());
  }

  const uint32_t legacy_version_;
  std::array<std::optional<LegacyCoordinator>, 3> legacy_;
  Status snapshot_status_;
  std::vector<std::string> snapshots_;
};

}  // namespace codedlm::coordinator
