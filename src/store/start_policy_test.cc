#include "store/start_policy.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

namespace codedlm::store {
namespace {

LogSummary MakeLogSummary(const LogTerms& terms, uint64_t commit_index = 0) {
  LogSummary log{.last_term = terms.rbegin()->second.term,
                 .last_index = terms.rbegin()->first + 100,
                 .terms = terms};
  log.hard_state.set_commit_index(commit_index);
  return log;
}

class StartPolicyTest : public ::testing::Test {
 protected:
  // A marker of 0 is an empty disk.
  void SetMarkers(const std::array<Revision, 3>& markers) {
    for (size_t id = 0; id < markers.size(); ++id) {
      states_[id].set_marker(markers[id]);
      states_[id].set_has_data(markers[id] > 0);
    }
  }

  // Gives the marker of voter `id` the starts of `terms`, except for the first.
  void SetTerms(size_t id, const LogTerms& terms, uint64_t log_index) {
    proto::StoredMarker marker;
    marker.set_log_index(log_index);
    AppendTermStarts(MakeLogSummary(terms), marker);
    *states_[id].mutable_term_starts() = marker.term_starts();
    states_[id].mutable_committed_entry()->set_term(terms.rbegin()->second.term);
    states_[id].mutable_committed_entry()->set_index(log_index);
  }

  // Voter 1 has read a record of revision 7 in term 4, which starts at index 40.
  void SetDeviceRecord() {
    states_[1].set_witnessed_marker(7);
    proto::WitnessRecord& record = *states_[1].mutable_witness_record();
    record.set_marker(7);
    record.mutable_term_start()->set_term(4);
    record.mutable_term_start()->set_first_index(40);
    record.mutable_term_start()->set_checksum(7);
  }

  std::array<proto::MemberState, 3> states_;
  VoterStates voters_ = {&states_[0], &states_[1], &states_[2]};
};

TEST_F(StartPolicyTest, FirstBootNeedsEveryVoterToBeEmpty) {
  EXPECT_TRUE(IsFirstBoot(voters_));
  SetMarkers({0, 0, 1});
  EXPECT_FALSE(IsFirstBoot(voters_));
  voters_[2] = nullptr;
  EXPECT_FALSE(IsFirstBoot(voters_));
}

TEST_F(StartPolicyTest, SoleSurvivorNeedsBothOthersToReportNoData) {
  SetMarkers({5, 0, 0});
  EXPECT_TRUE(IsSoleSurvivor(voters_, 0));
  EXPECT_FALSE(IsSoleSurvivor(voters_, 1));
  states_[1].set_has_data(true);
  EXPECT_FALSE(IsSoleSurvivor(voters_, 0));
  voters_[1] = nullptr;
  EXPECT_FALSE(IsSoleSurvivor(voters_, 0));
}

TEST_F(StartPolicyTest, SoleSurvivorMustHaveWhatTheOthersReadFromTheDevices) {
  SetMarkers({5, 0, 0});
  states_[1].set_awaits_witnesses(true);
  EXPECT_FALSE(IsSoleSurvivor(voters_, 0));
  states_[1].set_awaits_witnesses(false);
  states_[1].set_witnessed_marker(6);
  EXPECT_FALSE(IsSoleSurvivor(voters_, 0));
  states_[1].set_witnessed_marker(5);
  EXPECT_TRUE(IsSoleSurvivor(voters_, 0));
}

TEST_F(StartPolicyTest, RequiredMarkerNeedsTheDevicesOrTwoTrustedVoters) {
  SetMarkers({9, 7, 5});
  EXPECT_EQ(FindRequiredMarker(voters_, 2, false), std::nullopt);
  EXPECT_EQ(FindRequiredMarker(voters_, 2, true), 9);
  states_[0].set_is_trusted(true);
  EXPECT_EQ(FindRequiredMarker(voters_, 2, false), std::nullopt);
  states_[1].set_is_trusted(true);
  EXPECT_EQ(FindRequiredMarker(voters_, 2, false), 9);
  states_[0].set_is_failing(true);
  EXPECT_EQ(FindRequiredMarker(voters_, 2, false), std::nullopt);
  EXPECT_EQ(FindRequiredMarker(voters_, 2, true), 7);
  voters_[0] = nullptr;
  states_[2].set_witnessed_marker(8);
  EXPECT_EQ(FindRequiredMarker(voters_, 2, true), 8);
}

TEST_F(StartPolicyTest, LossNeedsEveryVoterAndEndsWithTheNextEpoch) {
  SetMarkers({7, 0, 7});
  states_[1].set_witnessed_marker(100);
  EXPECT_EQ(FindRequiredMarker(voters_, 0, true), 100);
  ASSERT_TRUE(FindLoss(voters_));
  EXPECT_EQ(FindLoss(voters_)->kept_marker(), 7);
  EXPECT_EQ(FindLoss(voters_)->lost_marker(), 100);
  EXPECT_FALSE(FindLoss({&states_[0], &states_[1], nullptr}));
  EXPECT_FALSE(IsRecoverySource(voters_, 0));
  states_[1].set_accepted_epoch(1);
  EXPECT_TRUE(FindLoss(voters_));  // Only the administrator's epoch ends a loss.
  states_[1].set_loss_epoch(1);
  EXPECT_FALSE(FindLoss(voters_));
  states_[0].mutable_epoch_vote()->set_epoch(1);
  EXPECT_FALSE(IsRecoverySource(voters_, 0));  // After a restart, 0 and 2 could form a quorum.
  states_[2].set_saved_epoch(1);
  states_[2].mutable_epoch_vote()->set_epoch(1);
  EXPECT_TRUE(IsRecoverySource(voters_, 0));
  EXPECT_FALSE(IsRecoverySource(voters_, 2));
  states_[1].set_accepted_epoch(0);
  states_[0].set_marker(MakeMarker(1, 7));
  EXPECT_FALSE(FindLoss(voters_));
  EXPECT_FALSE(IsRecoverySource(voters_, 0));
}

TEST_F(StartPolicyTest, SurvivorIsTheIntactDiskWithTheMostUpToDateLog) {
  SetMarkers({7, 7, 5});
  const std::array<std::pair<uint64_t, uint64_t>, 3> log_ends = {{{2, 90}, {3, 40}, {3, 41}}};
  for (size_t id = 0; id < 3; ++id) {
    states_[id].set_saved_epoch(1);
    states_[id].mutable_epoch_vote()->set_epoch(1);
    states_[id].mutable_epoch_vote()->set_log_term(log_ends[id].first);
    states_[id].mutable_epoch_vote()->set_log_index(log_ends[id].second);
  }
  for (uint32_t id = 0; id < 3; ++id) EXPECT_EQ(IsRecoverySource(voters_, id), id == 2);
  states_[2].set_is_failing(true);
  for (uint32_t id = 0; id < 3; ++id) EXPECT_EQ(IsRecoverySource(voters_, id), id == 1);
  // A revision that only the failing disk has may have been confirmed.
  states_[2].set_marker(8);
  for (uint32_t id = 0; id < 3; ++id) EXPECT_FALSE(IsRecoverySource(voters_, id));
  EXPECT_EQ(FindPossibleLoss(voters_)->lost_marker(), 8);
}

TEST_F(StartPolicyTest, UnwritableDiskIsNotChosenAmongEqualOnes) {
  SetMarkers({7, 7, 7});
  for (proto::MemberState& state : states_) {
    state.set_accepted_epoch(1);
    state.set_loss_epoch(1);
    state.mutable_epoch_vote()->set_epoch(1);
    state.set_etcd_minor_version(4);
  }
  states_[0].set_lacks_space(true);
  EXPECT_FALSE(IsRecoverySource(voters_, 0));
  EXPECT_TRUE(IsRecoverySource(voters_, 1));
  states_[1].clear_etcd_minor_version();
  EXPECT_TRUE(IsRecoverySource(voters_, 0)) << "a voter of 0.5.0 waits for this one";
  states_[1].set_etcd_minor_version(4);
  states_[0].mutable_epoch_vote()->set_log_index(1);
  EXPECT_TRUE(IsRecoverySource(voters_, 0)) << "it has the longest log";
}

TEST_F(StartPolicyTest, FailingVotersAreAbandonedOnlyWithFreeSpaceAndNoHigherMarker) {
  SetMarkers({7, 7, 6});
  for (const size_t id : {1, 2}) states_[id].set_is_failing(true);
  EXPECT_TRUE(MayAbandonFailingVoters(voters_));
  states_[2].set_lacks_space(true);
  EXPECT_FALSE(MayAbandonFailingVoters(voters_));
  states_[2].set_lacks_space(false);
  states_[2].set_marker(8);
  EXPECT_FALSE(MayAbandonFailingVoters(voters_));
}

TEST_F(StartPolicyTest, LaggingMemberReachesOnlyPeersWithTheRequiredRevision) {
  SetMarkers({9, 7, 5});
  states_[0].set_is_trusted(true);
  EXPECT_FALSE(PlanCatchUp(voters_, 2, 9)) << "the current member does not run";
  states_[0].set_is_running(true);
  // No state of the other lagging voter matters, and neither does its silence.
  for (uint32_t flags = 0; flags < 32; ++flags) {
    states_[1].set_is_running(flags & 1);
    states_[1].set_is_trusted(flags & 2);
    states_[1].set_is_failing(flags & 4);
    states_[1].set_is_leader(flags & 8);
    voters_[1] = (flags & 16) != 0 ? nullptr : &states_[1];
    EXPECT_EQ(PlanCatchUp(voters_, 2, 9).value_or(CatchUpPlan()).only_peer_id, 0) << flags;
  }
  voters_[1] = &states_[1];
  states_[1].set_marker(9);
  EXPECT_EQ(PlanCatchUp(voters_, 2, 9).value_or(CatchUpPlan{0}).only_peer_id, std::nullopt);
}

TEST_F(StartPolicyTest, LogWithALaterTermMustHaveEachCommittedEntry) {
  SetMarkers({9, 7, 7});
  for (const size_t id : {1, 2}) {
    states_[id].mutable_committed_entry()->set_term(3);
    states_[id].mutable_committed_entry()->set_index(50);
  }
  EXPECT_FALSE(IsLogForked(voters_, 0, MakeLogSummary({{1, {2}}})));
  EXPECT_FALSE(IsLogForked(voters_, 0, MakeLogSummary({{1, {2}}, {40, {3}}, {51, {4}}})));
  EXPECT_FALSE(IsLogForked(voters_, 0, MakeLogSummary({{60, {4}}})));
  EXPECT_TRUE(IsLogForked(voters_, 0, MakeLogSummary({{1, {2}}, {60, {4}}})));
  const LogSummary forked_log = MakeLogSummary({{1, {2}}, {50, {4}}});
  EXPECT_TRUE(IsLogForked(voters_, 0, forked_log));
  states_[2].mutable_committed_entry()->set_term(4);
  EXPECT_FALSE(IsLogForked(voters_, 0, forked_log)) << "voter 1 is the one that has forked";
  voters_[2] = nullptr;
  EXPECT_TRUE(IsLogForked(voters_, 0, forked_log));
  states_[0].set_marker(MakeMarker(1, 9));
  EXPECT_FALSE(IsLogForked(voters_, 0, forked_log));
}

TEST_F(StartPolicyTest, LogMustAgreeWithEachCommittedTermStart) {
  SetMarkers({9, 7, 7});
  proto::StoredMarker marker;
  marker.set_log_index(70);
  AppendTermStarts(MakeLogSummary({{1, {2}}, {40, {3, 7}}, {60, {5, 8}}, {71, {6}}}), marker);
  ASSERT_EQ(marker.term_starts_size(), 2);
  for (const size_t id : {1, 2}) *states_[id].mutable_term_starts() = marker.term_starts();
  const auto is_forked = [&](const LogTerms& terms, uint64_t commit_index) {
    return IsLogForked(voters_, 0, MakeLogSummary(terms, commit_index));
  };
  EXPECT_FALSE(is_forked({{1, {2}}, {40, {3, 7}}}, 59));
  EXPECT_FALSE(is_forked({{1, {2}}, {40, {3}}}, 40)) << "the term has no second entry";
  EXPECT_FALSE(is_forked({{45, {3, 9}}}, 59)) << "the scan begins within the term";
  EXPECT_FALSE(is_forked({{1, {2}}, {40, {4, 9}}}, 39)) << "Raft replaces uncommitted entries";
  EXPECT_TRUE(is_forked({{1, {2}}, {40, {3, 9}}}, 39));
  EXPECT_TRUE(is_forked({{1, {2}}, {41, {3}}}, 39));
  EXPECT_TRUE(is_forked({{1, {2}}}, 40));
}

TEST_F(StartPolicyTest, TermStartGetsItsChecksumOnceTheTermHasASecondEntry) {
  SetMarkers({9, 7, 7});
  proto::StoredMarker marker;
  marker.set_log_index(40);
  AppendTermStarts(MakeLogSummary({{1, {2}}, {40, {3}}}), marker);
  marker.set_log_index(70);
  AppendTermStarts(MakeLogSummary({{1, {2}}, {40, {3, 7}}, {60, {5, 8}}}), marker);
  for (const size_t id : {1, 2}) *states_[id].mutable_term_starts() = marker.term_starts();
  EXPECT_TRUE(IsLogForked(voters_, 0, MakeLogSummary({{1, {2}}, {40, {3, 9}}}, 59)));
  EXPECT_FALSE(IsLogForked(voters_, 0, MakeLogSummary({{1, {2}}, {40, {3, 7}}}, 59)));
}

TEST_F(StartPolicyTest, OwnMarkerShowsAForkThatPrecedesTheScannedLog) {
  SetMarkers({9, 7, 7});
  const auto set_term_start = [&](size_t id, uint64_t first_index, uint32_t checksum) {
    proto::StoredMarker marker;
    marker.set_log_index(70);
    AppendTermStarts(MakeLogSummary({{1, {2}}, {first_index, {3, checksum}}}), marker);
    *states_[id].mutable_term_starts() = marker.term_starts();
  };
  const LogSummary log = MakeLogSummary({{45, {3}}}, 59);
  for (const size_t id : {0, 1, 2}) set_term_start(id, 40, 7);
  EXPECT_FALSE(IsLogForked(voters_, 0, log));
  set_term_start(0, 40, 0);
  EXPECT_FALSE(IsLogForked(voters_, 0, log));
  set_term_start(0, 40, 9);
  EXPECT_TRUE(IsLogForked(voters_, 0, log));
  set_term_start(0, 41, 7);
  EXPECT_TRUE(IsLogForked(voters_, 0, log));
}

TEST_F(StartPolicyTest, CommittedTermThatThePeersSkippedIsAFork) {
  SetMarkers({9, 7, 7});
  const LogTerms own_terms = {{1, {1}}, {4, {2}}, {30, {3}}};
  SetTerms(0, own_terms, 35);
  for (const size_t id : {1, 2}) SetTerms(id, {{1, {1}}, {4, {2}}, {40, {4}}}, 60);
  EXPECT_EQ(CountContradictedPeers(voters_, 0, MakeLogSummary(own_terms, 35)), 2);
  for (const size_t id : {1, 2}) SetTerms(id, {{38, {3}}, {40, {4}}}, 60);
  EXPECT_EQ(CountContradictedPeers(voters_, 0, MakeLogSummary(own_terms, 35)), 0);
}

TEST_F(StartPolicyTest, SnapshotThatReplacedTheRecordedTermStartIsNoFork) {
  SetDeviceRecord();
  SetMarkers({7, 7, 7});
  proto::StoredMarker marker;
  marker.set_log_index(9000);
  AppendTermStarts(MakeLogSummary({{1, {1}}, {4, {2}}}), marker);
  AppendTermStarts(MakeLogSummary({{8000, {4}}, {8010, {5}}}), marker);
  *states_[0].mutable_term_starts() = marker.term_starts();
  EXPECT_FALSE(ContradictsDeviceRecord(voters_, 0));
}

TEST_F(StartPolicyTest, MarkerMustBeOfTheHistoryThatTheDevicesName) {
  SetDeviceRecord();
  const auto is_contradicted = [&](Revision marker, const LogTerms& terms, uint64_t log_index) {
    SetMarkers({marker, 5, 0});
    SetTerms(0, terms, log_index);
    return ContradictsDeviceRecord(voters_, 0);
  };
  EXPECT_FALSE(is_contradicted(9, {{1, {1}}, {4, {2}}, {40, {4}}, {50, {5}}}, 60));
  EXPECT_FALSE(is_contradicted(9, {{45, {4}}, {50, {5}}}, 60)) << "the list begins later";
  EXPECT_FALSE(is_contradicted(6, {{1, {1}}, {4, {2}}}, 39)) << "the voter lags";
  EXPECT_TRUE(is_contradicted(9, {{1, {1}}, {4, {2}}, {41, {4}}}, 60));
  EXPECT_TRUE(is_contradicted(9, {{1, {1}}, {4, {2}}, {50, {5}}}, 60));
  EXPECT_TRUE(is_contradicted(9, {{1, {1}}, {4, {2}}, {40, {4}}, {41, {5}}}, 60));
  EXPECT_TRUE(is_contradicted(7, {{1, {1}}, {4, {2}}}, 40));
  EXPECT_TRUE(is_contradicted(9, {{1, {1}}, {4, {2}}}, 39));
  EXPECT_EQ(FindRequiredMarker(voters_, 1, /*has_read_quorum=*/true), 7);
  states_[1].set_unchecked_marker(6);
  EXPECT_FALSE(ContradictsDeviceRecord(voters_, 0)) << "the pending check reports that record";
  states_[1].set_unchecked_marker(9);
  states_[0].set_is_running(true);
  states_[0].set_is_trusted(true);
  EXPECT_FALSE(PlanCatchUp(voters_, 1, 7));
  states_[1].set_is_running(true);
  EXPECT_FALSE(ContradictsDeviceRecord(voters_, 0)) << "a late record stops no running majority";
}

// A voter that had revision 7 of the recorded history, and missed a later election, looks the same.
TEST_F(StartPolicyTest, ShortForkAtExactlyTheRecordedRevisionCountsAsLagging) {
  SetDeviceRecord();
  SetMarkers({7, 5, 0});
  SetTerms(0, {{1, {1}}, {4, {2}}}, 39);
  EXPECT_EQ(FindLogMarker(voters_, states_[0]), 6);
  EXPECT_TRUE(FindLoss(voters_));
  // It has run in a partition since before the fork.
  states_[0].set_is_running(true);
  states_[0].set_is_trusted(true);
  states_[0].set_applied_marker(8);
  states_[0].set_raft_term(2);
  EXPECT_FALSE(PlanCatchUp(voters_, 1, 7));
  SetMarkers({7, 0, 0});
  EXPECT_FALSE(IsSoleSurvivor(voters_, 0));
  EXPECT_FALSE(MayAbandonFailingVoters(voters_));
  states_[1].mutable_witness_record()->set_has_short_form(true);
  EXPECT_TRUE(IsSoleSurvivor(voters_, 0)) << "all three voters had revision 7";
}

// Its revision 7 is the recorded one, but the disk of a short fork looks the same.
TEST_F(StartPolicyTest, LimitSoleSurvivorThatMissedAnElectionReportsALoss) {
  SetDeviceRecord();
  SetMarkers({7, 0, 0});
  SetTerms(0, {{1, {1}}, {4, {2}}}, 39);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(FindLoss(voters_)), "FindLoss");
}

TEST_F(StartPolicyTest, ForkIsUndecidedUntilTheThirdDiskOrTheDevicesRefuteOneHistory) {
  SetMarkers({9, 7, 5});
  SetTerms(0, {{1, {1}}, {4, {2}}}, 39);
  SetTerms(1, {{1, {1}}, {4, {2}}, {40, {4}}}, 60);
  SetTerms(2, {{1, {1}}, {4, {2}}}, 30);
  EXPECT_FALSE(HasUndecidedFork(voters_)) << "two voters lag";
  SetTerms(0, {{1, {1}}, {4, {2}}}, 40);
  EXPECT_TRUE(HasUndecidedFork(voters_));
  EXPECT_FALSE(HasUndecidedFork({voters_[0], voters_[1], voters_[1]}));
  EXPECT_FALSE(HasUnreportedFork(voters_));
  SetDeviceRecord();
  EXPECT_TRUE(HasUnreportedFork(voters_));
  states_[0].set_is_failing(true);
  EXPECT_FALSE(HasUndecidedFork(voters_) || HasUnreportedFork(voters_));
}

TEST_F(StartPolicyTest, RecordHolderIsOutvotedUnlessTheRecordRefutesBothOthers) {
  SetDeviceRecord();
  for (const size_t id : {0, 1}) SetTerms(id, {{1, {1}}, {4, {2}}}, 45);
  SetTerms(2, {{1, {1}}, {4, {2}}, {40, {4}}}, 60);
  SetMarkers({9, 6, 7});
  EXPECT_EQ(FindOutvotedRecordHolder(voters_), std::optional<uint32_t>(2));
  SetMarkers({9, 9, 7});
  EXPECT_FALSE(FindOutvotedRecordHolder(voters_));
}

TEST_F(StartPolicyTest, LaggingForkYieldsToTheRecordedHistoryUnlessTwoVotersHaveIt) {
  SetDeviceRecord();
  SetMarkers({6, 7, 5});
  SetTerms(1, {{1, {1}}, {4, {2}}, {40, {4}}}, 60);
  for (const size_t id : {0, 2}) SetTerms(id, {{1, {1}}, {4, {2}}}, 39);
  EXPECT_FALSE(ContradictsCurrentPeer(voters_, 0));
  SetTerms(0, {{1, {1}}, {4, {2}}}, 40);
  for (uint32_t id = 0; id < 3; ++id) EXPECT_EQ(ContradictsCurrentPeer(voters_, id), id == 0);
  SetTerms(2, {{1, {1}}, {4, {2}}}, 40);
  EXPECT_FALSE(ContradictsCurrentPeer(voters_, 0));
}

TEST_F(StartPolicyTest, RecordedTermDecidesBetweenTwoForksBelowTheRecordedRevision) {
  SetDeviceRecord();
  SetMarkers({5, 6, 0});
  SetTerms(0, {{1, {1}}, {4, {2}}}, 45);
  SetTerms(1, {{1, {1}}, {4, {2}}, {40, {4}}}, 60);
  states_[0].set_is_forked(true);
  for (const uint32_t id : {0, 1}) EXPECT_EQ(IsForkRefutedByDevices(voters_, id), id == 0);
}

TEST_F(StartPolicyTest, RecordNamesATermOnlyIfAVoterLacksIt) {
  for (size_t id = 0; id < 3; ++id) {
    SetTerms(id, {{1, {1}}, {4, {2}}}, 39);
  }
  const VoterStates holders = {voters_[0], voters_[1]};
  EXPECT_EQ(FindRecordedTermStart(voters_, holders).value_or(proto::TermStart()).term(), 2);
  EXPECT_FALSE(FindRecordedTermStart(voters_, voters_));
}

TEST_F(StartPolicyTest, ElectionThatDropsAnUncommittedSecondEntryContradictsNoRecord) {
  SetDeviceRecord();
  SetMarkers({7, 7, 5});
  for (const uint64_t commit_index : {40, 41}) {
    for (size_t id = 0; id < 3; ++id) {
      SetTerms(id, {{1, {2}}, {40, {4, 7}}}, commit_index);
    }
    *states_[1].mutable_witness_record()->mutable_term_start() =
        FindRecordedTermStart(voters_, {voters_[0], voters_[1]}).value_or(proto::TermStart());
    SetTerms(1, {{1, {2}}, {40, {4}}, {41, {5, 8}}}, 60);
    EXPECT_EQ(ContradictsDeviceRecord(voters_, 1), commit_index == 41) << commit_index;
  }
}

}  // namespace
}  // namespace codedlm::store
