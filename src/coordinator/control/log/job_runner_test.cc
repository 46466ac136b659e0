// The jobs of an owner that is cut off from the other coordinators.

#include <gmock/gmock.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

class CutOffOwnerTest : public RequestLogTest {
 protected:
  void SetUp() override {
    StartStation();
    request_id_ = SubmitRequest(0, spec_);
    RunFor(1);
    const std::vector<size_t> job_counts = CountJobs();
    owner_id_ = std::ranges::find(job_counts, 1) - job_counts.begin();
    ASSERT_LT(owner_id_, 3);
  }

  const RequestSpec spec_ = MakeSpec(3000);
  std::string request_id_;
  uint32_t owner_id_ = 0;
};

// A running job pins its blocks on the devices.
TEST_F(CutOffOwnerTest, StopsItsJobBeforeTheOthersUseItsDeviceMemory) {
  GetGenerator(owner_id_).status.pause_reason = "too few devices";
  GetGenerator(owner_id_).status.devices[0].state = DeviceState::kUnavailable;
  IsolateReplica(owner_id_);
  RunFor(5);
  EXPECT_EQ(CountJobs()[owner_id_], 0);
  ExpectFullAnswer(OpenStream((owner_id_ + 1) % 3, request_id_), spec_);
}

TEST_F(CutOffOwnerTest, RestartsItsJobWhenTheStoreReturns) {
  // A commit in flight could apply after the outage, and would restart the job once more.
  GetGenerator(owner_id_).blocked_request_ids = {request_id_};
  RunFor(2);
  KillReplica((owner_id_ + 1) % 3);
  KillReplica((owner_id_ + 2) % 3);
  RunFor(6);
  EXPECT_EQ(CountJobs()[owner_id_], 0);
  GetGenerator(owner_id_).blocked_request_ids.clear();
  StartReplica((owner_id_ + 1) % 3);
  RunFor(5);
  EXPECT_THAT(GetGenerator(owner_id_).started_ids,
              ::testing::ElementsAre(request_id_, request_id_));
  ExpectFullAnswer(OpenStream(owner_id_, request_id_), spec_);
}

TEST_F(CutOffOwnerTest, RestartsNoJobFromAPromptThatWasDamagedDuringTheOutage) {
  GetGenerator(owner_id_).blocked_request_ids = {request_id_};
  RunFor(2);
  const SharedRequest request = *GetRequest(owner_id_, request_id_);
  KillReplica((owner_id_ + 1) % 3);
  KillReplica((owner_id_ + 2) % 3);
  RunFor(6);
  ASSERT_EQ(CountJobs()[owner_id_], 0);
  const_cast<TokenId&>(request->spec.prompt[0]) ^= 4;
  StartReplica((owner_id_ + 1) % 3);
  RunFor(5);
  EXPECT_EQ(GetGenerator(owner_id_).jobs.at(request_id_).tokens[0], spec_.prompt[0]);
  GetGenerator(owner_id_).blocked_request_ids.clear();
  ExpectFullAnswer(OpenStream(owner_id_, request_id_), spec_);
}

// A commit that timed out can apply after the outage, which causes a third start.
TEST_F(CutOffOwnerTest, RestartsItsJobAfterAnOutageWithACommitInFlight) {
  KillReplica((owner_id_ + 1) % 3);
  KillReplica((owner_id_ + 2) % 3);
  RunFor(6);
  EXPECT_EQ(CountJobs()[owner_id_], 0);
  StartReplica((owner_id_ + 1) % 3);
  RunFor(5);
  EXPECT_THAT(GetGenerator(owner_id_).started_ids, ::testing::SizeIs(::testing::AnyOf(2, 3)));
  EXPECT_THAT(GetGenerator(owner_id_).started_ids, ::testing::Each(request_id_));
  ExpectFullAnswer(OpenStream(owner_id_, request_id_), spec_);
}

TEST_F(CutOffOwnerTest, KeepsItsJobWhileItReachesNoDevice) {
  for (auto& device : GetGenerator(owner_id_).status.devices)
    device.state = DeviceState::kUnavailable;
  IsolateReplica(owner_id_);
  RunFor(10);
  EXPECT_EQ(CountJobs()[owner_id_], 1);
}

}  // namespace
}  // namespace codedlm::coordinator
