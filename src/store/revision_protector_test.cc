// RevisionProtector and WitnessClient, with scripted voters and devices in virtual time.

#include "store/revision_protector.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "testing/fakes/simulated_network.h"

namespace codedlm::store {
namespace {

using std::chrono::seconds;

class RevisionProtectorTest : public ::testing::Test {
 protected:
  RevisionProtectorTest() {
    for (uint32_t id = 0; id < 3; ++id) {
      testing::SimulatedLoop& loop = id == 0 ? loop_ : peer_loops_.emplace_back(scheduler_, id);
      transports_.push_back(network_.CreateTransport(loop, {"peers", "peers", {.index = id}}));
      const auto on_state = [this, id] {
        id == 0 ? protector_->ReleaseWaiters() : exchanges_[id].UpdateConfirmedMarkers(0);
      };
      exchanges_.emplace_back(loop, *transports_.back(), id, 3, on_state)
          .GetOwnState()
          .set_is_running(true);
    }
    protector_.emplace(
        loop_, exchanges_[0], witnesses_,
        [this](const KeyValueStore::Callback<StorePosition>& on_done) { on_position_ = on_done; },
        [] {});
    scheduler_.RunFor(seconds(1));
  }

  void ProtectRevision(Revision revision) {
    status_.reset();
    protector_->ProtectRevision(revision, [this](const Status& status) { status_ = status; });
  }

  void SetMarker(uint32_t id, Revision marker) {
    exchanges_[id].GetOwnState().set_marker(marker);
    scheduler_.RunFor(seconds(1));
  }

  // Gives the marker of voter `id` a last term, whose second entry has `checksum`.
  void SetTerm(uint32_t id, uint64_t term, uint32_t checksum = 1) {
    proto::TermStart& start = *exchanges_[id].GetOwnState().add_term_starts();
    start.set_term(term);
    start.set_checksum(checksum);
  }

  // Voters 0 and 1 have the waiting revision 5, until 1 restarts on older data.
  void RollBackSecondVoter() {
    ProtectRevision(5);
    for (const uint32_t id : {0, 1}) SetMarker(id, 5);
    if (witnesses_.GetWrittenMarker() == 0) AnswerPositionRead(StorePosition{5});  // For a term.
    write_request_id_ = request_id_;
    exchanges_[1].GetOwnState().set_incarnation_id(1);
    SetMarker(1, 4);
  }

  // Revision 7 waits through an election. Then only voters 0 and 1 have it, with term 3.
  void ProtectRevisionAcrossElection() {
    on_position_ = nullptr;
    ProtectRevision(7);
    SetTerm(2, 2);
    SetMarker(2, 8);
    for (const uint32_t id : {0, 1}) SetTerm(id, 3);
    for (const uint32_t id : {0, 1}) SetMarker(id, 7);
  }

  void AnswerPositionRead(const Result<StorePosition>& position) {
    ASSERT_TRUE(on_position_);
    std::exchange(on_position_, nullptr)(position);
    scheduler_.RunFor(seconds(1));
  }

  void AnswerDelayedWrite() {
    for (uint32_t slot = 0; slot < 14; ++slot) witnesses_.OnReply(slot, write_request_id_, {});
    ASSERT_EQ(witnesses_.GetConfirmedMarker(), 5);
  }

  // Slots [first_slot, end_slot) answer the last request.
  void AnswerRequest(uint32_t first_slot, uint32_t end_slot,
                     const std::vector<std::string>& records = {}) {
    for (uint32_t slot = first_slot; slot < end_slot; ++slot)
      witnesses_.OnReply(slot, request_id_, records);
    scheduler_.RunFor(std::chrono::milliseconds(1));  // The peers echo the confirmation.
  }

  // Returns the record that a coordinator with `station_secret` writes.
  std::string MakeRecord(Revision revision, const Digest& station_secret) {
    EtcdOptions options = options_;
    options.station_secret = station_secret;
    std::string record;
    WitnessClient(
        options, loop_, [&](uint64_t, std::string sent) { record = sent; }, [] {})
        .WriteMarker(revision);
    return record;
  }

  const EtcdOptions options_{.device_count = 14, .data_shard_count = 8, .max_faulty_count = 2};
  testing::Scheduler scheduler_{1};
  testing::SimulatedNetwork network_{scheduler_};
  testing::SimulatedLoop loop_{scheduler_, 0};
  std::deque<testing::SimulatedLoop> peer_loops_;
  std::vector<std::unique_ptr<Transport>> transports_;
  std::deque<MemberExchange> exchanges_;
  uint64_t request_id_ = 0;
  uint64_t write_request_id_ = 0;  // The last one before RollBackSecondVoter's rollback.
  std::string record_;
  WitnessClient witnesses_{options_, loop_,
                           [this](uint64_t request_id, std::string record) {
                             request_id_ = request_id;
                             record_ = std::move(record);
                           },
                           [this] { protector_->ReleaseWaiters(); }};
  std::optional<RevisionProtector> protector_;
  KeyValueStore::Callback<StorePosition> on_position_;
  std::optional<Status> status_;
};

TEST_F(RevisionProtectorTest, AllMarkersSufficeWithoutDevices) {
  for (uint32_t id = 0; id < 3; ++id) SetMarker(id, 5);
  ProtectRevision(5);
  scheduler_.RunFor(seconds(1));
  ASSERT_TRUE(status_);
  EXPECT_TRUE(status_->IsOk());
  // The devices learn it afterwards, to expose a rollback of all three disks.
  EXPECT_EQ(record_, MakeRecord(5, options_.station_secret));
}

TEST_F(RevisionProtectorTest, DevicesLearnARevisionWithinASecondOfThePreviousRecord) {
  for (uint32_t id = 0; id < 3; ++id) SetMarker(id, 6);
  ProtectRevision(5);
  ASSERT_TRUE(scheduler_.RunUntil([&] { return !record_.empty(); }, seconds(1)));
  ProtectRevision(6);
  scheduler_.RunFor(std::chrono::milliseconds(1050));  // Includes one period of the timer.
  EXPECT_EQ(record_, MakeRecord(6, options_.station_secret));
}

TEST_F(RevisionProtectorTest, RecordThatNamesATermIncludesAllRevisionsOfEarlierTerms) {
  ProtectRevisionAcrossElection();
  ASSERT_EQ(record_, "");
  AnswerPositionRead(Status(StatusCode::kUnavailable, "no leader"));
  AnswerPositionRead(StorePosition{8});
  EXPECT_EQ(record_, "");
  EXPECT_EQ(protector_->GetRequestedMarker(), 8);
  for (const uint32_t id : {0, 1}) SetMarker(id, 8);
  AnswerRequest(0, 14, {record_});
  EXPECT_EQ(witnesses_.GetHighestRecord().marker(), 8);
  EXPECT_EQ(witnesses_.GetHighestRecord().term_start().term(), 3);
  EXPECT_FALSE(witnesses_.GetHighestRecord().has_short_form());
  ASSERT_TRUE(status_);
  EXPECT_TRUE(status_->IsOk());
  // A later write of the same term needs no read.
  ProtectRevision(9);
  for (const uint32_t id : {0, 1}) SetMarker(id, 9);
  EXPECT_EQ(witnesses_.GetWrittenMarker(), 9);
  EXPECT_FALSE(on_position_);
}

TEST_F(RevisionProtectorTest, RequestsTheRevisionsOfEarlierTermsAgainAfterATimeout) {
  ProtectRevisionAcrossElection();
  AnswerPositionRead(StorePosition{8});
  scheduler_.RunFor(seconds(10));
  ASSERT_EQ(protector_->GetRequestedMarker(), 0);
  ProtectRevision(7);
  scheduler_.RunFor(seconds(1));
  AnswerPositionRead(StorePosition{8});
  EXPECT_EQ(protector_->GetRequestedMarker(), 8);
  EXPECT_EQ(record_, "");
}

TEST_F(RevisionProtectorTest, IgnoresTheMarkerOfAForkedVoter) {
  exchanges_[2].GetOwnState().set_is_forked(true);
  for (uint32_t id = 0; id < 3; ++id) SetMarker(id, 5);
  ProtectRevision(5);
  scheduler_.RunFor(seconds(1));
  EXPECT_FALSE(status_);
}

TEST_F(RevisionProtectorTest, LateRecordConfirmsNoWriteUntilASecondVoterHasItAgain) {
  RollBackSecondVoter();
  AnswerDelayedWrite();
  EXPECT_FALSE(status_);
  SetMarker(1, 5);
  ASSERT_TRUE(status_);
  EXPECT_TRUE(status_->IsOk());
}

// Voter 1 may have been rolled back since it sent the state that keeps it in contact.
TEST_F(RevisionProtectorTest, StateThatPrecedesTheDevicesReplyConfirmsNoWrite) {
  ProtectRevision(5);
  for (const uint32_t id : {0, 1}) SetMarker(id, 5);
  network_.PartitionNodes(0, 1);
  AnswerRequest(0, 14);
  ASSERT_NE(exchanges_[0].GetVoterStates()[1], nullptr);
  scheduler_.RunFor(seconds(1));
  EXPECT_FALSE(status_);
  network_.HealPartitions();
  scheduler_.RunFor(seconds(3));
  ASSERT_TRUE(status_);
  EXPECT_TRUE(status_->IsOk());
}

TEST_F(RevisionProtectorTest, RepeatsARecordOnlyWhileTwoVotersHaveItsRevision) {
  RollBackSecondVoter();
  EXPECT_EQ(record_, "");
  AnswerRequest(0, 14);
  EXPECT_EQ(witnesses_.GetConfirmedMarker(), 0);
  scheduler_.RunFor(seconds(10));
  SetMarker(1, 5);
  EXPECT_EQ(record_, MakeRecord(5, options_.station_secret));
}

TEST_F(RevisionProtectorTest, VotersThatWereOutOfContactAtTheWriteConfirmIt) {
  for (const uint32_t id : {1, 2}) exchanges_[id].GetOwnState().set_incarnation_id(id);
  scheduler_.RunFor(seconds(1));
  for (const uint32_t id : {1, 2}) network_.PartitionNodes(0, id);
  scheduler_.RunFor(seconds(1));
  ProtectRevision(5);
  network_.HealPartitions();
  for (const uint32_t id : {1, 2}) SetMarker(id, 5);
  scheduler_.RunFor(seconds(3));
  AnswerRequest(0, 14);
  ASSERT_TRUE(status_);
  EXPECT_TRUE(status_->IsOk());
}

TEST_F(RevisionProtectorTest, FailsAtOnceWhenNoVoterCanProveTheHistory) {
  RollBackSecondVoter();
  exchanges_[0].GetOwnState().set_incarnation_id(1);
  scheduler_.RunFor(seconds(1));
  ASSERT_TRUE(status_);
  EXPECT_EQ(status_->GetCode(), StatusCode::kUnavailable);
}

TEST_F(RevisionProtectorTest, MarkersOfALaterTermConfirmNoWriteUntilTheOwnMarkerHasIt) {
  SetTerm(0, 2);
  RollBackSecondVoter();
  for (const uint32_t id : {1, 2}) SetTerm(id, 3);
  for (const uint32_t id : {1, 2}) SetMarker(id, 5);
  AnswerDelayedWrite();
  EXPECT_FALSE(status_);
  SetTerm(0, 3);
  scheduler_.RunFor(seconds(1));
  ASSERT_TRUE(status_);
  EXPECT_TRUE(status_->IsOk());
}

TEST_F(RevisionProtectorTest, MarkersOfAnotherHistoryConfirmNoWrite) {
  SetTerm(0, 2);
  RollBackSecondVoter();
  for (const uint32_t id : {1, 2}) SetTerm(id, 2, /*checksum=*/7);
  for (const uint32_t id : {1, 2}) SetMarker(id, 5);
  AnswerDelayedWrite();
  EXPECT_FALSE(status_);
  // The own member is replaced by a copy of that history.
  proto::MemberState& own = exchanges_[0].GetOwnState();
  own.set_incarnation_id(1);
  own.clear_term_starts();
  SetTerm(0, 2, /*checksum=*/7);
  scheduler_.RunFor(seconds(10));
  ASSERT_TRUE(status_);
  EXPECT_EQ(status_->GetCode(), StatusCode::kUnavailable);
}

TEST_F(RevisionProtectorTest, ForkedVoterFailsItsWaitersAndEndsItsDeviceWrites) {
  RollBackSecondVoter();
  exchanges_[0].GetOwnState().set_is_forked(true);
  scheduler_.RunFor(seconds(1));
  ASSERT_TRUE(status_);
  EXPECT_EQ(status_->GetCode(), StatusCode::kUnavailable);
  EXPECT_EQ(record_, "");
}

TEST_F(RevisionProtectorTest, KeepsTheRecordsWhileAVoterHasNotReadThem) {
  exchanges_[1].GetOwnState().set_unchecked_marker(0);
  for (uint32_t id = 0; id < 3; ++id) SetMarker(id, 5);
  ProtectRevision(5);
  scheduler_.RunFor(seconds(2));
  EXPECT_EQ(record_, "");
  exchanges_[1].GetOwnState().clear_unchecked_marker();
  scheduler_.RunFor(seconds(1));
  EXPECT_EQ(record_, MakeRecord(5, options_.station_secret));
}

TEST_F(RevisionProtectorTest, KeepsTheRecordsWhileAVoterThatHasNotReadThemIsOutOfContact) {
  for (const uint32_t id : {1, 2}) exchanges_[id].GetOwnState().set_unchecked_marker(2);
  for (uint32_t id = 0; id < 3; ++id) SetMarker(id, 5);
  ProtectRevision(5);
  scheduler_.RunFor(seconds(1));
  ASSERT_TRUE(status_ && status_->IsOk());
  while (exchanges_.size() > 1) {
    exchanges_.pop_back();
    transports_.pop_back();
  }
  scheduler_.RunFor(seconds(5));
  EXPECT_EQ(record_, "");
}

TEST_F(RevisionProtectorTest, DeviceWithARecordOfALaterEpochConfirmsNoWrite) {
  ProtectRevision(5);
  for (const uint32_t id : {0, 1}) SetMarker(id, 5);
  AnswerRequest(0, 8, {MakeRecord(MakeMarker(1, 3), options_.station_secret)});
  AnswerRequest(8, 14);
  EXPECT_FALSE(status_);
  AnswerRequest(0, 1, {MakeRecord(MakeMarker(1, 3), {1})});  // Forged.
  ASSERT_TRUE(status_);
  EXPECT_TRUE(status_->IsOk());
}

TEST_F(RevisionProtectorTest, NewEpochDoesNotConfirmARevisionOfTheEarlierOne) {
  ProtectRevision(5);
  for (uint32_t id = 0; id < 3; ++id) SetMarker(id, MakeMarker(1, 5));
  ASSERT_TRUE(status_);
  EXPECT_EQ(status_->GetCode(), StatusCode::kUnavailable);
}

TEST_F(RevisionProtectorTest, WitnessesLearnARevisionOnlyAfterAMajorityOfMarkers) {
  ProtectRevision(5);
  SetMarker(0, 5);
  SetMarker(1, 4);
  EXPECT_EQ(record_, "");
  AnswerRequest(0, 14);  // Replies to a read confirm no write.
  SetMarker(1, 5);
  EXPECT_EQ(record_, MakeRecord(5, options_.station_secret));
  AnswerRequest(0, 6);
  AnswerRequest(0, 6);
  AnswerRequest(14, 20);
  EXPECT_FALSE(status_);
  AnswerRequest(6, 7);
  ASSERT_TRUE(status_);
  EXPECT_TRUE(status_->IsOk());
}

TEST_F(RevisionProtectorTest, TimesOutWithoutTheThirdVoterAndTheDevices) {
  ProtectRevision(5);
  SetMarker(0, 5);
  SetMarker(1, 5);
  scheduler_.RunFor(seconds(10));
  ASSERT_TRUE(status_);
  EXPECT_EQ(status_->GetCode(), StatusCode::kUnavailable);
}

// A peer station could run the request, but a write on two disks leaves no trace if one of them is
// rolled back and the other fails.
TEST_F(RevisionProtectorTest, LimitNoAcknowledgementWithoutAVoterAndMostDevices) {
  ProtectRevision(5);
  for (const uint32_t id : {0, 1}) SetMarker(id, 5);
  AnswerRequest(0, 6);
  scheduler_.RunFor(seconds(10));
  ASSERT_TRUE(status_);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status_->IsOk()), "IsOk");
}

TEST_F(RevisionProtectorTest, LeaderProtectsAVisibleRevisionOnlyWhileAVoterIsMissing) {
  for (uint32_t id = 0; id < 3; ++id) exchanges_[id].GetOwnState().set_voting_member_id(id + 1);
  exchanges_[0].GetOwnState().set_is_leader(true);
  scheduler_.RunFor(seconds(1));
  protector_->RecordVisibleRevision(5);
  scheduler_.RunFor(seconds(1));
  EXPECT_EQ(protector_->GetRequestedMarker(), 0);
  exchanges_[2].GetOwnState().clear_voting_member_id();
  scheduler_.RunFor(seconds(1));
  EXPECT_EQ(protector_->GetRequestedMarker(), 5);
  for (const uint32_t id : {0, 1}) SetMarker(id, 5);
  EXPECT_EQ(record_, MakeRecord(5, options_.station_secret));
  AnswerRequest(0, 7);
  scheduler_.RunFor(seconds(1));
  EXPECT_EQ(protector_->GetRequestedMarker(), 0);
}

TEST_F(RevisionProtectorTest, ProtectsVisibleRevisionsOnceASecondAfterABurst) {
  exchanges_[0].GetOwnState().set_is_leader(true);
  for (const uint32_t id : {0, 1}) SetMarker(id, 10'000);
  scheduler_.RunFor(seconds(30));
  std::set<std::string> records;
  for (Revision revision = 1; revision <= 1000; ++revision) {
    protector_->RecordVisibleRevision(revision);
    scheduler_.RunFor(std::chrono::milliseconds(99));
    AnswerRequest(0, 14);
    records.insert(record_);
    const Revision max_lag = revision <= 30 ? 0 : 10;
    ASSERT_GE(witnesses_.GetConfirmedMarker(), revision - max_lag);
  }
  EXPECT_LE(records.size(), 30 + 100 + 1);
}

TEST_F(RevisionProtectorTest, ReadIgnoresForgedRecordsAndFindsTheOneHonestWitness) {
  std::string altered = MakeRecord(5, options_.station_secret);
  altered[9] ^= 1;
  AnswerRequest(0, 1, {altered, MakeRecord(900, {1}), "", "short"});
  AnswerRequest(1, 9, {MakeRecord(3, options_.station_secret)});
  EXPECT_FALSE(witnesses_.HasReadQuorum());
  AnswerRequest(9, 10,
                {MakeRecord(3, options_.station_secret), MakeRecord(7, options_.station_secret)});
  EXPECT_TRUE(witnesses_.HasReadQuorum());
  EXPECT_EQ(witnesses_.FindHighestRecord(0, 0), 7);
  EXPECT_TRUE(witnesses_.GetHighestRecord().has_short_form());
}

TEST_F(RevisionProtectorTest, RecordFollowsAStoreThatLostItsHistory) {
  for (const Revision revision : {50, 2}) {
    for (uint32_t id = 0; id < 3; ++id) SetMarker(id, revision);
    std::exchange(on_position_, nullptr)(StorePosition{revision});
    scheduler_.RunFor(seconds(1));
    EXPECT_EQ(record_, MakeRecord(revision, options_.station_secret));
    AnswerRequest(0, 14);
    EXPECT_EQ(witnesses_.GetConfirmedMarker(), revision);
    ASSERT_TRUE(scheduler_.RunUntil([&] { return on_position_ != nullptr; }, seconds(60)));
  }
}

}  // namespace
}  // namespace codedlm::store
