#include "coordinator/registry/registry_replica.h"

#include <openssl/evp.h>

#include "cooperative/member_key.h"
#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

// Counts the records that are sent to each peer.
class RecordCounter final : public Transport {
 public:
  void SetHandler(TransportHandler& new_handler) override { handler = &new_handler; }
  void SendFrame(uint32_t peer_index, Frame frame) override {
    record_counts.at(peer_index) +=
        cooperative::DecodeRegistryUpdate(frame.header)->signed_records.size();
  }
  size_t GetQueuedBytes(uint32_t /*peer_index*/) const override { return 0; }
  void CloseConnection(uint32_t /*peer_index*/) override {}

  TransportHandler* handler = nullptr;
  std::array<size_t, 2> record_counts{};
};

// The three coordinators of a station without reachable peers.
class RegistryReplicaTest : public RequestLogTest {
 protected:
  static constexpr const char* kUser = "José García#01";

  RegistryReplicaTest() {
    StartStation();
    for (uint32_t id = 0; id < registries_.size(); ++id) StartRegistry(id);
  }

  void StartRegistry(uint32_t id) {
    transports_[id] = network_.CreateTransport(loops_[id], {"station", "others", {.index = id}});
    registries_[id] = std::make_unique<RegistryReplica>(
        cooperative::Registry(signing_key_), "north", loops_[id], *transports_[id], peer_names_,
        GetLog(id), [this](const cooperative::Registry& registry) {
          reported_registries_.push_back(registry);
        });
  }

  Status RevokeKey(uint32_t id, const std::string& name = "key/José García#01") {
    cooperative::Registry registry(signing_key_);
    EXPECT_TRUE(registry.SignRecord(*signing_key_, {.name = name, .is_revoked = true}, 1).IsOk());
    const cooperative::RegistryUpdate update{{}, {registry.GetRecords().at(name).signed_bytes}};
    return AwaitResult<Result<cooperative::RegistryUpdate>>(
               [&](auto on_done) { registries_[id]->ExchangeRecords(update, on_done); })
        .GetStatus();
  }

  std::shared_ptr<EVP_PKEY> signing_key_{EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"),
                                         EVP_PKEY_free};
  std::string key_ = cooperative::IssueMemberKey(*signing_key_, kUser);
  std::vector<std::string> peer_names_ = {"south", "foreign"};
  std::vector<cooperative::Registry> reported_registries_;
  std::array<std::unique_ptr<Transport>, 3> transports_;
  std::array<std::unique_ptr<RegistryReplica>, 3> registries_;
};

TEST_F(RegistryReplicaTest, ARevocationCancelsOnlyTheRequestsOfItsKey) {
  const RequestSpec other_spec = MakeSpec(300, "José García#02");
  const Stream& other_stream = OpenStream(1, SubmitRequest(1, other_spec));
  const Stream& stream = OpenStream(1, SubmitRequest(1, MakeSpec(300, kUser)));
  ASSERT_TRUE(RevokeKey(0).IsOk());
  ExpectFullAnswer(other_stream, other_spec);
  EXPECT_EQ(stream.outcome, RequestState::kCancelled);
}

TEST_F(RegistryReplicaTest, ARevokedNameCancelsTheRequestsOfAKeyWithoutARecord) {
  const RequestSpec later_spec = MakeSpec(300, cooperative::DrawMemberUser("José García", 2));
  const Stream& later_stream = OpenStream(1, SubmitRequest(1, later_spec));
  const Stream& stream = OpenStream(1, SubmitRequest(1, MakeSpec(300, kUser)));
  ASSERT_TRUE(RevokeKey(0, "name/josé garcía").IsOk());
  ExpectFullAnswer(later_stream, later_spec);
  EXPECT_EQ(stream.outcome, RequestState::kCancelled);
  EXPECT_FALSE(registries_[2]->FindUser(key_));
}

TEST_F(RegistryReplicaTest, OnlyItsOwnRemovalMakesAStationRefuseAllMembers) {
  ASSERT_TRUE(RevokeKey(0, "station/south").IsOk());
  EXPECT_TRUE(registries_[0]->FindUser(key_));
  ASSERT_TRUE(RevokeKey(0, "station/north").IsOk());
  ASSERT_TRUE(RunUntil([&] { return GetLog(1).GetRegistryEntries().size() == 2; }));
  EXPECT_FALSE(registries_[1]->FindUser(key_));
}

TEST_F(RegistryReplicaTest, ARestartedCoordinatorNeverAcceptsARevokedKey) {
  ASSERT_EQ(registries_[2]->FindUser(key_), kUser);
  ASSERT_TRUE(RevokeKey(2).IsOk());
  registries_[2].reset();
  transports_[2].reset();
  KillReplica(2);
  StartReplica(2);
  StartRegistry(2);
  for (int step = 0; step < 3000; ++step) {
    ASSERT_FALSE(registries_[2]->FindUser(key_)) << step;
    RunFor(0.001);
  }
  EXPECT_TRUE(registries_[2]->FindUser(cooperative::IssueMemberKey(*signing_key_, "Ana#01")));
}

TEST_F(RegistryReplicaTest, ARestartedCoordinatorReportsItsPeersOnlyAfterReadingTheStore) {
  IsolateReplica(2);
  registries_[2].reset();
  transports_[2].reset();
  KillReplica(2);
  StartReplica(2);
  StartRegistry(2);
  RunFor(5);
  EXPECT_EQ(reported_registries_.size(), 2);
  ASSERT_TRUE(RevokeKey(0, "station/south").IsOk());
  RunFor(5);
  reported_registries_.clear();
  network_.HealPartitions();
  ASSERT_TRUE(RunUntil([&] { return !GetLog(2).GetRegistryEntries().empty(); }));
  EXPECT_TRUE(registries_[2]->IsStationRemoved("south"));
  RunFor(5);
  ASSERT_EQ(reported_registries_.size(), 1);
  EXPECT_TRUE(reported_registries_[0].GetRecords().at("station/south").is_revoked);
}

TEST_F(RegistryReplicaTest, OnlyAStationOfTheCooperativeGetsRecordsAndGetsThemOnce) {
  cooperative::Registry registry(signing_key_);
  for (const char* name : {"station/south", "key/Ana#01", "key/Li#02"})
    ASSERT_TRUE(registry.SignRecord(*signing_key_, {name}, 1).IsOk());
  RecordCounter counter;
  const RegistryReplica replica(registry, "north", loops_[0], counter, peer_names_, GetLog(0),
                                [](const cooperative::Registry&) {});
  for (uint32_t index = 0; index < 2; ++index) counter.handler->OnConnected({.index = index});
  // Behind a slow link, a peer sends new summaries while the records are still on their way.
  for (uint64_t hash = 0; hash < 5; ++hash) {
    for (uint32_t index = 0; index < 2; ++index)
      counter.handler->OnFrame(index, {cooperative::EncodeRegistryUpdate({{{hash}}})});
    RunFor(1);
  }
  EXPECT_EQ(counter.record_counts, (std::array<size_t, 2>{3, 0}));
  ASSERT_TRUE(RevokeKey(1, "key/Li#02").IsOk());
  RunFor(2);
  EXPECT_EQ(counter.record_counts, (std::array<size_t, 2>{4, 0}));
}

TEST_F(RegistryReplicaTest, ACoordinatorWithoutTheStoreConfirmsNothingAndCommitsLater) {
  IsolateReplica(0);
  EXPECT_EQ(RevokeKey(0).GetCode(), StatusCode::kUnavailable);
  EXPECT_TRUE(registries_[1]->FindUser(key_));
  network_.HealPartitions();
  EXPECT_TRUE(RunUntil([&] { return !GetLog(1).GetRegistryEntries().empty(); }));
  EXPECT_FALSE(registries_[1]->FindUser(key_));
}

}  // namespace
}  // namespace codedlm::coordinator
