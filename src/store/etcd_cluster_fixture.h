#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/temporary_directory.h"
#include "net/http/pooled_https_client.h"
#include "store/etcd_client.h"
#include "store/etcd_process.h"
#include "store/etcd_store.h"
#include "testing/tls/test_network.h"

namespace codedlm::store {

// Coordinators' stores with real etcd processes and TLS, on one loop. The devices are in memory.
class EtcdClusterTest : public ::testing::Test {
 protected:
  using Contents = std::map<std::string, std::string>;

  struct Coordinator {
    EtcdOptions options;
    net::Endpoint control_endpoint;
    // If set, each start replaces the control transport by its result.
    std::function<std::unique_ptr<Transport>(std::unique_ptr<Transport>)> wrap_transport;
    // If set, the store uses it for its files, and `options.executable` must be a path.
    std::shared_ptr<const MemberDirectory> directory;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<EtcdStore> store;
    std::optional<CallbackGuard> guard;
  };

  void ConfigureCluster(uint32_t coordinator_count) {
    std::vector<EtcdAddress> addresses;
    for (uint32_t id = 0; id < coordinator_count; ++id) {
      addresses.push_back(
          {"127.0.0.1", network_.ReserveEndpoint().port, network_.ReserveEndpoint().port});
    }
    for (uint32_t id = 0; id < coordinator_count; ++id) {
      Coordinator& coordinator = coordinators_.emplace_back();
      coordinator.control_endpoint = network_.ReserveEndpoint();
      coordinator.options = {
          .coordinator_id = id,
          .coordinators = addresses,
          .listen_address = "127.0.0.1",
          .credentials = network_.IssueCredentials(net::NodeRole::kCoordinator, {.index = id}),
          .directory = directory_.GetPath() / std::to_string(id),
          .witness_timeout = std::chrono::seconds(3),
          // Tests read and watch past revisions, however slow the machine is.
          .history_retention = std::chrono::hours(24),
          .reserved_disk_bytes = 0,
          .device_count = testing::TestNetwork::kDeviceCount,
          .data_shard_count = 8,
          .max_faulty_count = 2};
    }
  }

  void StartCluster(uint32_t coordinator_count) {
    ConfigureCluster(coordinator_count);
    for (uint32_t id = 0; id < coordinator_count; ++id) StartCoordinator(id);
    for (uint32_t id = 0; id < coordinator_count; ++id) ASSERT_TRUE(WaitForAccess(id));
  }

  void StartCoordinator(uint32_t id) {
    Coordinator& coordinator = coordinators_[id];
    net::TlsTransportOptions options{.channel_name = "control",
                                     .credentials = coordinator.options.credentials,
                                     .peer_count = static_cast<uint32_t>(coordinators_.size()),
                                     .listen_endpoint = coordinator.control_endpoint};
    for (uint32_t peer = 0; peer < id; ++peer) {
      options.dial_endpoints[peer] = coordinators_[peer].control_endpoint;
    }
    coordinator.guard.emplace();
    coordinator.transport = *net::CreateTlsTransport(loop_, options);
    if (coordinator.wrap_transport)
      coordinator.transport = coordinator.wrap_transport(std::move(coordinator.transport));
    auto send_request = [this, id](uint64_t request_id, std::string record) {
      loop_.PostTask(coordinators_[id].guard->WrapCallback(
          [=, this] { AnswerWitnessRequest(id, request_id, record); }));
    };
    if (!coordinator.directory) {
      coordinator.store =
          *EtcdStore::Create(coordinator.options, loop_, *coordinator.transport, send_request);
      return;
    }
    std::vector<std::unique_ptr<EtcdClient>> clients(coordinators_.size());
    for (uint32_t peer = 0; peer < clients.size(); ++peer) clients[peer] = ConnectMember(peer);
    coordinator.store = EtcdStore::Create(
        coordinator.options, loop_, std::move(clients), coordinator.directory,
        std::make_unique<EtcdProcess>(coordinator.options), *coordinator.transport, send_request);
  }

  // Kills the member, as the death of its coordinator does.
  void StopCoordinator(uint32_t id) {
    coordinators_[id].guard.reset();
    coordinators_[id].transport.reset();
    coordinators_[id].store.reset();
    bool is_idle = false;
    loop_.RunInBackground([] {}, [&] { is_idle = true; });
    ASSERT_TRUE(testing::RunLoopUntil(loop_, [&] { return is_idle; }));
  }

  EtcdStore& GetStore(uint32_t id) { return *coordinators_[id].store; }
  const std::filesystem::path& GetDisk(uint32_t id) { return coordinators_[id].options.directory; }

  // These three require a stopped coordinator.
  void WipeDisk(uint32_t id) { std::filesystem::remove_all(GetDisk(id)); }
  void SaveDisk(uint32_t id) {
    std::filesystem::copy(GetDisk(id), GetDisk(id).string() + ".old",
                          std::filesystem::copy_options::recursive);
  }
  void RestoreDisk(uint32_t id) {
    WipeDisk(id);
    std::filesystem::rename(GetDisk(id).string() + ".old", GetDisk(id));
  }

  // Runs the loop until the callback that `start` is given has been called.
  template <typename T, typename Starter>
  T AwaitResult(Starter start) {
    std::optional<T> result;
    start([&](T value) { result.emplace(std::move(value)); });
    CODEDLM_CHECK(testing::RunLoopUntil(loop_, [&] { return result.has_value(); }));
    return std::move(*result);
  }

  // Repeats `attempt` until it returns true, for up to two minutes.
  template <typename Attempt>
  bool RetryUntilSuccess(Attempt attempt) {
    const TimePoint deadline = loop_.GetTime() + std::chrono::minutes(2);
    while (!attempt()) {
      if (loop_.GetTime() > deadline) return false;
      testing::RunLoopFor(loop_, std::chrono::milliseconds(50));
    }
    return true;
  }

  // `store` is a KeyValueStore or an EtcdClient.
  template <typename Store>
  Result<StorePosition> ReadPosition(Store& store) {
    return AwaitResult<Result<StorePosition>>([&](auto on_done) { store.ReadPosition(on_done); });
  }

  bool WaitForAccess(uint32_t id) {
    return RetryUntilSuccess([&] { return ReadPosition(GetStore(id)).IsOk(); });
  }

  template <typename Store>
  Revision CommitTransaction(Store& store, const Transaction& transaction) {
    Revision revision = 0;
    EXPECT_TRUE(RetryUntilSuccess([&] {
      // Unlike a write, a read that was sent to a dead leader fails as soon as there is a new one.
      if (!ReadPosition(store).IsOk()) return false;
      const auto position = AwaitResult<Result<StorePosition>>(
          [&](auto on_done) { store.CommitTransaction(transaction, on_done); });
      if (position.IsOk()) revision = position->revision;
      return position.IsOk();
    }));
    return revision;
  }

  // Creates `key` with itself as the value, and returns once the write could be acknowledged.
  void SaveKey(uint32_t id, const std::string& key) {
    const Revision revision =
        CommitTransaction(GetStore(id), {.conditions = {{key, 0}}, .puts = {{key, key}}});
    ASSERT_TRUE(RetryUntilSuccess([&] {
      return AwaitResult<Status>(
                 [&](auto on_done) { GetStore(id).ProtectRevision(revision, on_done); })
          .IsOk();
    }));
  }

  template <typename Store>
  Contents ReadContents(Store& store) {
    Contents contents;
    EXPECT_TRUE(RetryUntilSuccess([&] {
      contents.clear();
      for (RangePage previous{.has_more = true}; previous.has_more;) {
        const std::string first_key = contents.empty() ? "" : contents.rbegin()->first + '\0';
        auto page = AwaitResult<Result<RangePage>>(
            [&](auto on_done) { store.ReadRange(first_key, previous.revision, on_done); });
        if (!page.IsOk()) return false;
        previous = *std::move(page);
        for (const KeyChange& entry : previous.entries) contents[entry.key] = *entry.value;
      }
      return true;
    }));
    return contents;
  }

  // Calls the member of coordinator `id`, whatever its supervisor thinks of it.
  std::unique_ptr<EtcdClient> ConnectMember(uint32_t id) {
    const EtcdOptions& options = coordinators_[id].options;
    return *EtcdClient::Create(loop_, options.credentials,
                               {{"127.0.0.1", options.coordinators[id].client_port}});
  }

  // Calls a method of etcd that EtcdClient does not have.
  Result<net::HttpsReply> CallGateway(uint32_t id, std::string_view path, const std::string& body) {
    const EtcdOptions& options = coordinators_[id].options;
    const auto gateway = net::PooledHttpsClient::Create(
        loop_,
        *net::CreateMutualTlsContext(options.credentials, options.credentials.coordinator_ca_file),
        {"127.0.0.1", options.coordinators[id].client_port});
    return AwaitResult<Result<net::HttpsReply>>(
        [&](auto on_done) { gateway->PostRequest(path, body, std::chrono::minutes(1), on_done); });
  }

  // Does at once what the periodic compaction does within two minutes. With "physical", etcd
  // replies only after it has deleted the compacted revisions from its database.
  void CompactHistory(uint32_t id, Revision revision) {
    ASSERT_TRUE(RetryUntilSuccess([&] {
      const auto reply =
          CallGateway(id, "/v3/kv/compaction",
                      fmt::format(R"({{"revision": {}, "physical": true}})", revision));
      // An attempt that timed out may have succeeded.
      return reply.IsOk() && (reply->status_code == 200 ||
                              reply->body.find("has been compacted") != std::string::npos);
    }));
  }

  bool WaitForReason(uint32_t id, const std::string& text) {
    return testing::RunLoopUntil(
        loop_, [&] { return GetStore(id).GetWaitReason().find(text) != std::string::npos; });
  }

  TemporaryDirectory directory_;
  testing::TestNetwork network_;
  net::AsioEventLoop loop_;
  std::deque<Coordinator> coordinators_;
  uint32_t online_device_count_ = testing::TestNetwork::kDeviceCount;
  std::optional<uint32_t> isolated_coordinator_id_;  // No device receives its requests.
  std::map<uint32_t, std::map<uint32_t, std::string>> device_records_;  // By slot and coordinator.

 private:
  void AnswerWitnessRequest(uint32_t id, uint64_t request_id, const std::string& record) {
    if (id == isolated_coordinator_id_) return;
    for (uint32_t slot = 0; slot < online_device_count_; ++slot) {
      if (!record.empty()) device_records_[slot][id] = record;
      std::vector<std::string> records;
      for (const auto& [sender, stored] : device_records_[slot]) records.push_back(stored);
      GetStore(id).OnWitnessReply(slot, request_id, records);
    }
  }
};

}  // namespace codedlm::store
