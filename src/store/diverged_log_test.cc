// Two voters continue without unprotected writes that the third still has. These use real etcd.

#include "store/recovery_fixture.h"

namespace codedlm::store {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;

class DivergedLogTest : public RecoveryTest {
 protected:
  // Leaves coordinator 0 stopped, with the highest marker and a history that the others have lost.
  // They run, and have acknowledged "new" instead.
  void ForkHistory(int lost_election_count = 0) {
    StartCluster(3);
    for (Coordinator& node : coordinators_) node.options.stuck_timeout = std::chrono::seconds(15);
    SaveKey(0, "old");
    WaitForAllMarkers();
    StopCoordinator(1);
    SaveDisk(1);
    StartCoordinator(1);
    ASSERT_TRUE(WaitForAccess(1));
    ASSERT_TRUE(RetryUntilSuccess([&] {
      GetStore(FindLeaderId()).TransferLeadership(0);
      return GetStore(0).IsLeader() && ReadPosition(GetStore(2)).IsOk();
    }));
    WaitForAllMarkers();
    const uint32_t device_count = std::exchange(online_device_count_, 0);
    StopCoordinator(2);
    for (int index = 0; index < lost_election_count; ++index) {
      const uint32_t successor_id = 1 - FindLeaderId();
      ASSERT_TRUE(RetryUntilSuccess([&] {
        GetStore(1 - successor_id).TransferLeadership(successor_id);
        return GetStore(successor_id).IsLeader() && !GetStore(1 - successor_id).IsLeader();
      }));
    }
    Revision revision = 0;
    for (int index = 0; index < 5; ++index)
      revision = CommitTransaction(GetStore(0), {.puts = {{"unprotected", ""}}});
    ASSERT_TRUE(RetryUntilSuccess([&] {
      GetStore(0).ProtectRevision(revision, [](const Status&) {});
      return MemberDirectory(GetDisk(0)).ReadMarker() >= revision;
    }));
    StopAll();
    RestoreDisk(1);
    online_device_count_ = device_count;
    for (const uint32_t id : {1, 2}) StartCoordinator(id);
    SaveKey(1, "new");
  }

  // Appends log entries that change no revision.
  void ExtendLog() {
    for (int index = 0; index < 30; ++index)
      CommitTransaction(GetStore(1), {.deleted_prefixes = {"absent"}});
  }

  // The other two see coordinator 0's marker before they hear from the devices.
  void RestartAfterDivergedVoter() {
    StopAll();
    const uint32_t device_count = std::exchange(online_device_count_, 0);
    for (Coordinator& node : coordinators_) node.options.witness_timeout = std::chrono::hours(1);
    StartAll();
    testing::RunLoopFor(loop_, std::chrono::seconds(1));
    online_device_count_ = device_count;
  }

  void ExpectAcknowledgedHistory() {
    for (const uint32_t id : {1, 2, 0})
      ASSERT_TRUE(WaitForAccess(id)) << id << GetStore(id).GetWaitReason();
    ExpectContents(ElementsAre(Key("new"), Key("old")));
  }
};

TEST_F(DivergedLogTest, RestartOfAllVotersWithAShorterLogKeepsTheAcknowledgedHistory) {
  ForkHistory();
  ExtendLog();
  RestartAfterDivergedVoter();
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, ReturningVoterWithALaterTermIsReplaced) {
  ForkHistory(/*lost_election_count=*/4);
  StartCoordinator(0);
  ExpectAcknowledgedHistory();
}

TEST_F(DivergedLogTest, RestartOfAllVotersWithALaterTermKeepsTheAcknowledgedHistory) {
  ForkHistory(/*lost_election_count=*/4);
  RestartAfterDivergedVoter();
  ExpectAcknowledgedHistory();
}

}  // namespace
}  // namespace codedlm::store
