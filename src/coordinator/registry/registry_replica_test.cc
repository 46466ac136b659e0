#include "coordinator/registry/registry_replica.h"

#include <openssl/evp.h>

#include <deque>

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

// Records the messages that are sent, with their peer indices.
class RegistryMessageRecorder final : public Transport {
 public:
  void SetHandler(TransportHandler& new_handler) override { handler = &new_handler; }
  void SendFrame(uint32_t peer_index, Frame frame) override {
    messages.emplace_back(peer_index, std::move(frame));
  }
  size_t GetQueuedBytes(uint32_t /*peer_index*/) const override { return 0; }
  void CloseConnection(uint32_t /*peer_index*/) override {}

  TransportHandler* handler = nullptr;
  std::deque<std::pair<uint32_t, Frame>> messages;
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
  const RequestSpec later_spec =
      MakeSpec(300, cooperative::GenerateMemberUser("José García", 0, {0xab}));
  const Stream& later_stream = OpenStream(1, SubmitRequest(1, later_spec));
  const Stream& stream = OpenStream(1, SubmitRequest(1, MakeSpec(300, kUser)));
  ASSERT_TRUE(RevokeKey(0, "name-revocation/josé garcía#ab").IsOk());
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
  EXPECT_EQ(registries_[2]->CheckPeersKnown().GetCode(), StatusCode::kUnavailable);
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

// Until the peers are reported, a call with a valid key and a peer's continuation gets status 403.
TEST_F(RegistryReplicaTest, ARestartedCoordinatorReportsItsPeersBeforeItAcceptsKeys) {
  RunFor(5);
  registries_[2].reset();
  transports_[2].reset();
  KillReplica(2);
  reported_registries_.clear();
  StartReplica(2);
  StartRegistry(2);
  for (int step = 0; step < 10'000 && !registries_[2]->FindUser(key_); ++step) RunFor(0.001);
  ASSERT_EQ(registries_[2]->FindUser(key_), kUser);
  EXPECT_EQ(reported_registries_.size(), 1);
  RunFor(0.5);
  EXPECT_EQ(reported_registries_.size(), 1);
}

TEST_F(RegistryReplicaTest, OnlyAStationOfTheCooperativeGetsRecordsAndGetsThemOnce) {
  cooperative::Registry registry(signing_key_);
  for (const char* name : {"station/south", "key/Ana#01", "key/Li#02"})
    ASSERT_TRUE(registry.SignRecord(*signing_key_, {name}, 1).IsOk());
  RecordCounter counter;
  const RegistryReplica replica(registry, "north", loops_[0], counter, peer_names_, GetLog(0),
                                [](const cooperative::Registry&) {});
  for (uint32_t index = 0; index < 2; ++index) counter.handler->OnConnected({.index = index});
  const auto request_all_buckets = [&] {
    for (uint32_t index = 0; index < 2; ++index) {
      counter.handler->OnFrame(
          index, {cooperative::EncodeRegistryUpdate({.requested_buckets = ~uint64_t{0}})});
    }
    RunFor(1);
  };
  for (int repetition = 0; repetition < 5; ++repetition) request_all_buckets();
  EXPECT_EQ(counter.record_counts, (std::array<size_t, 2>{3, 0}));
  ASSERT_TRUE(RevokeKey(1, "key/Li#02").IsOk());
  RunFor(2);
  request_all_buckets();
  EXPECT_EQ(counter.record_counts, (std::array<size_t, 2>{4, 0}));
}

TEST_F(RegistryReplicaTest, ACoordinatorWithoutTheStoreConfirmsNothingAndCommitsLater) {
  IsolateReplica(0);
  EXPECT_EQ(RevokeKey(0).GetCode(), StatusCode::kUnavailable);
  // The store may still apply a transaction that has timed out.
  EXPECT_EQ(registries_[1]->FindUser(key_).has_value(), GetLog(1).GetRegistryEntries().empty());
  network_.HealPartitions();
  EXPECT_TRUE(RunUntil([&] { return !GetLog(1).GetRegistryEntries().empty(); }));
  EXPECT_FALSE(registries_[1]->FindUser(key_));
}

// A station that has missed an import and a revocation, and connects to all its peers at once.
class RegistryCatchUpTest : public RegistryReplicaTest {
 protected:
  static constexpr uint32_t kPeerCount = 12;
  static constexpr size_t kMemberCount = 100;

  RegistryCatchUpTest() {
    IsolateReplica(0);  // The replicas share this log, which must not carry their records.
    RunFor(5);
    SignRecord({"station/north"});
    for (uint32_t index = 0; index < kPeerCount; ++index) {
      station_names_.push_back(fmt::format("peer{}", index));
      SignRecord({"station/" + station_names_.back()});
    }
    replica_ = CreateReplica(current_registry_, "north", transport_, station_names_);
    for (size_t index = 0; index < kMemberCount; ++index)
      SignRecord({fmt::format("key/Member {}#01", index)});
    outdated_registry_ = current_registry_;
    SignRecord({.name = fmt::format("key/{}", kUser), .is_revoked = true});
  }

  void SignRecord(const cooperative::RegistryRecord& record) {
    EXPECT_TRUE(current_registry_.SignRecord(*signing_key_, record, 1).IsOk());
  }

  std::unique_ptr<RegistryReplica> CreateReplica(const cooperative::Registry& registry,
                                                 const std::string& name, Transport& transport,
                                                 const std::vector<std::string>& peer_names) {
    return std::make_unique<RegistryReplica>(registry, name, loops_[0], transport, peer_names,
                                             GetLog(0), [](const cooperative::Registry&) {});
  }

  // The first `outdated_count` peers lack the revocation.
  void ConnectPeers(uint32_t outdated_count = 0) {
    for (uint32_t index = 0; index < kPeerCount; ++index) {
      peers_[index] = CreateReplica(index < outdated_count ? outdated_registry_ : current_registry_,
                                    station_names_[index], peer_transports_[index], north_name_);
      peer_transports_[index].handler->OnConnected({.index = 0});
      transport_.handler->OnConnected({.index = index});
    }
  }

  // A peer of version 0.4.0 neither sends nor reads `priority_summary`.
  Frame ConvertFrame(uint32_t peer_index, const Frame& frame) const {
    cooperative::RegistryUpdate update = *cooperative::DecodeRegistryUpdate(frame.header);
    if (peer_index < legacy_peer_count_) update.priority_summary.reset();
    return {cooperative::EncodeRegistryUpdate(update)};
  }

  // The first `stalled_count` peers deliver nothing after their summaries.
  void ExchangeFrames(int seconds, uint32_t stalled_count = 0) {
    for (int step = 0; step < 10 * seconds; ++step) {
      RunFor(0.1);
      for (const auto& [index, frame] : std::exchange(transport_.messages, {})) {
        const auto update = cooperative::DecodeRegistryUpdate(frame.header);
        summary_ = update->summary.value_or(summary_);
        peer_transports_[index].handler->OnFrame(0, ConvertFrame(index, frame));
      }
      for (uint32_t index = 0; index < kPeerCount; ++index) {
        for (auto& messages = peer_transports_[index].messages; !messages.empty();
             messages.pop_front()) {
          const Frame& frame = messages.front().second;
          const auto update = cooperative::DecodeRegistryUpdate(frame.header);
          if (index < stalled_count && !update->summary) break;
          peer_summaries_[index] = update->summary.value_or(peer_summaries_[index]);
          received_record_count_ += update->signed_records.size();
          transport_.handler->OnFrame(index, ConvertFrame(index, frame));
        }
      }
    }
  }

  void ExpectConvergence() const {
    EXPECT_EQ(summary_, current_registry_.GetSummary());
    for (const auto& summary : peer_summaries_) EXPECT_EQ(summary, current_registry_.GetSummary());
  }

  cooperative::Registry current_registry_{signing_key_};
  cooperative::Registry outdated_registry_{signing_key_};
  const std::vector<std::string> north_name_ = {"north"};
  std::vector<std::string> station_names_;
  uint32_t legacy_peer_count_ = 0;
  RegistryMessageRecorder transport_;
  std::array<RegistryMessageRecorder, kPeerCount> peer_transports_;
  std::unique_ptr<RegistryReplica> replica_;
  std::array<std::unique_ptr<RegistryReplica>, kPeerCount> peers_;
  cooperative::RegistrySummary summary_{};  // These two have the latest summaries that were sent.
  std::array<cooperative::RegistrySummary, kPeerCount> peer_summaries_{};
  size_t received_record_count_ = 0;
};

TEST_F(RegistryCatchUpTest, EachRecordArrivesFromOnlyOnePeer) {
  ConnectPeers();
  ExchangeFrames(6);
  ExpectConvergence();
  EXPECT_GT(received_record_count_, kMemberCount);
  EXPECT_LE(received_record_count_, current_registry_.GetRecords().size());
}

TEST_F(RegistryCatchUpTest, StalledPeersDoNotBlockARevocation) {
  ConnectPeers(/*outdated_count=*/2);
  ExchangeFrames(10, /*stalled_count=*/kPeerCount - 1);
  EXPECT_EQ(summary_, current_registry_.GetSummary());
}

TEST_F(RegistryCatchUpTest, OutdatedPeersGetTheRevocationFromTheOnlyCurrentOne) {
  ConnectPeers(/*outdated_count=*/kPeerCount - 1);
  ExchangeFrames(6);
  ExpectConvergence();
}

TEST_F(RegistryCatchUpTest, RemovedPeerSendsItsRemovalAfterAllOtherRecords) {
  const std::string record_name = "station/" + station_names_[0];
  SignRecord({.name = record_name, .is_revoked = true});
  const std::string& removal = current_registry_.GetRecords().at(record_name).signed_bytes;
  RegistryMessageRecorder& source = peer_transports_[0];
  peers_[0] = CreateReplica(current_registry_, station_names_[0], source, north_name_);
  // A summary, and two requests that precede theirs.
  const std::vector<cooperative::RegistryUpdate> first_messages = {
      {.summary = cooperative::RegistrySummary()},
      {.requested_priority_buckets = ~uint64_t{0}},
      {.requested_buckets = ~uint64_t{0}}};
  for (const cooperative::RegistryUpdate& message : first_messages) {
    source.handler->OnConnected({.index = 0});
    source.handler->OnFrame(0, {cooperative::EncodeRegistryUpdate(message)});
    RunFor(2);
    std::vector<std::string> records;
    for (const auto& [index, frame] : std::exchange(source.messages, {})) {
      const auto update = cooperative::DecodeRegistryUpdate(frame.header);
      records.insert(records.end(), update->signed_records.begin(), update->signed_records.end());
    }
    ASSERT_EQ(records.size(), current_registry_.GetRecords().size());
    EXPECT_TRUE(records.back() == removal);
  }
}

// All stations are connected to each other, and only station 0 has the members and the revocation.
class RegistrySourceTest : public RegistryCatchUpTest {
 protected:
  // The other stations have the records of `current_registry_` that start with `shared_prefixes`.
  void ConnectStations(const std::vector<std::string_view>& shared_prefixes) {
    cooperative::Registry initial_registry{signing_key_};
    for (const std::string_view prefix : shared_prefixes) {
      for (const auto& record : current_registry_.ListRecords(prefix))
        ASSERT_TRUE(initial_registry.MergeRecord(record.signed_bytes).IsOk());
    }
    for (uint32_t index = 0; index < kPeerCount; ++index) {
      peers_[index] = CreateReplica(index == 0 ? current_registry_ : initial_registry,
                                    station_names_[index], peer_transports_[index], station_names_);
      for (uint32_t peer_index = 0; peer_index < kPeerCount; ++peer_index) {
        if (peer_index != index)
          peer_transports_[index].handler->OnConnected({.index = peer_index});
      }
    }
  }

  // Runs for 0.1 s, in which station 0 sends at most `source_bytes` more, in one queue for all
  // peers.
  void RunStep(size_t source_bytes) {
    RunFor(0.1);
    byte_budget_ = peer_transports_[0].messages.empty() ? 0 : byte_budget_ + source_bytes;
    for (uint32_t index = 0; index < kPeerCount; ++index) {
      for (auto& messages = peer_transports_[index].messages; !messages.empty();
           messages.pop_front()) {
        const auto& [peer_index, frame] = messages.front();
        if (index == 0 && frame.header.size() > byte_budget_) break;
        const auto update = cooperative::DecodeRegistryUpdate(frame.header);
        if (index == 0) {
          byte_budget_ -= frame.header.size();
          sent_record_count_ += update->signed_records.size();
        }
        peer_summaries_[index] = update->summary.value_or(peer_summaries_[index]);
        std::ranges::copy(
            update->signed_records,
            std::inserter(received_records_[peer_index], received_records_[peer_index].end()));
        peer_transports_[peer_index].handler->OnFrame(index, frame);
      }
    }
  }

  // Returns the steps on a link of 256 kbit/s until every other station has the record `name`.
  int CountStepsUntilDelivery(const std::string& name) {
    const std::string& record = current_registry_.GetRecords().at(name).signed_bytes;
    const auto has_record = [&](const std::set<std::string>& records) {
      return records.contains(record);
    };
    int step_count = 0;
    for (; step_count < 1000 &&
           !std::all_of(received_records_.begin() + 1, received_records_.end(), has_record);
         ++step_count) {
      RunStep(kSlowLinkBytesPerStep);
    }
    return step_count;
  }

  static constexpr size_t kSlowLinkBytesPerStep = 3200;

  size_t byte_budget_ = 0;
  size_t sent_record_count_ = 0;
  std::array<std::set<std::string>, kPeerCount> received_records_;
};

TEST_F(RegistrySourceTest, SourceDoesNotSendItsRecordsToEveryPeerAtOnce) {
  ConnectStations({cooperative::kStationRecordPrefix});
  for (int step = 0; step < 50; ++step) RunStep(1 << 30);
  EXPECT_LE(sent_record_count_, 2 * kMemberCount);
}

TEST_F(RegistrySourceTest, RevocationsOvertakeALargeImportOnASlowLink) {
  for (size_t index = kMemberCount; index < 1000; ++index)
    SignRecord({fmt::format("key/Member {}#01", index)});
  for (size_t index = 0; index < 300; ++index)
    SignRecord({.name = fmt::format("id/{:08x}", index), .is_revoked = true});
  ConnectStations({cooperative::kStationRecordPrefix, cooperative::kIdRecordPrefix});
  const int first_step_count = CountStepsUntilDelivery(fmt::format("key/{}", kUser));
  EXPECT_LE(first_step_count, 30);

  for (int step = 0; step < 20; ++step) RunStep(kSlowLinkBytesPerStep);
  SignRecord({.name = "id/later", .is_revoked = true});
  peers_[0]->ExchangeRecords({{}, {current_registry_.GetRecords().at("id/later").signed_bytes}},
                             [](const auto&) {});
  const int second_step_count = CountStepsUntilDelivery("id/later");
  EXPECT_LE(second_step_count, 50);

  int step_count = 0;
  for (; step_count < 600 &&
         std::ranges::count(peer_summaries_, current_registry_.GetSummary()) < kPeerCount;
       ++step_count) {
    RunStep(kSlowLinkBytesPerStep);
  }
  EXPECT_LT(step_count, 600) << "the members must arrive too";
}

TEST_F(RegistryCatchUpTest, PeersOfVersion040ExchangeRecordsWithoutPriorities) {
  legacy_peer_count_ = kPeerCount;
  ConnectPeers(/*outdated_count=*/kPeerCount - 1);
  ExchangeFrames(6);
  ExpectConvergence();
}

}  // namespace
}  // namespace codedlm::coordinator
