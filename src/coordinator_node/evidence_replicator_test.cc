#include "coordinator_node/evidence_replicator.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/file.h"
#include "base/temporary_directory.h"
#include "coding/evidence.h"
#include "net/transport_multiplexer.h"
#include "testing/fakes/recording_handler.h"
#include "testing/fakes/simulated_network.h"

namespace codedlm::coordinator_node {
namespace {

using std::chrono::seconds;

class EvidenceReplicatorTest : public ::testing::Test {
 protected:
  static constexpr const char* kName = "device-1.evidence";

  struct Coordinator {
    Coordinator(EvidenceReplicatorTest& test, uint32_t id)
        : loop(test.scheduler_, id),
          transport(test.network_.CreateTransport(loop, {"peers", "peers", {.index = id}})),
          channels(*transport, 2),
          replicator(directory.GetPath(), loop, channels.GetChannel(1), 3,
                     [&test] { return test.committed_names_; }) {
      channels.GetChannel(0).SetHandler(other_channel);
    }

    TemporaryDirectory directory;
    testing::SimulatedLoop loop;
    std::unique_ptr<Transport> transport;
    testing::RecordingHandler other_channel;
    net::TransportMultiplexer channels;
    EvidenceReplicator replicator;
  };

  void SetUp() override {
    for (uint32_t id = 0; id < 3; ++id) coordinators_.emplace_back(*this, id);
    scheduler_.RunFor(seconds(1));
    evidence_.shares[1] = CopyBytes(ViewBytes(std::string_view("share")));
    ASSERT_TRUE(coding::WriteEvidenceFile(GetPath(0), evidence_).IsOk());
  }

  std::filesystem::path GetPath(uint32_t id) const {
    return coordinators_[id].directory.GetPath() / kName;
  }

  bool HasCopy(uint32_t id) const {
    const Result<coding::Evidence> copy = coding::ReadEvidenceFile(GetPath(id));
    return copy.IsOk() && *copy == evidence_;
  }

  bool ReplicateFile() {
    bool is_done = false;
    coordinators_[0].replicator.ReplicateFile(kName, [&] { is_done = true; });
    return scheduler_.RunUntil([&] { return is_done; }, seconds(60));
  }

  testing::Scheduler scheduler_{1};
  testing::SimulatedNetwork network_{scheduler_};
  std::deque<Coordinator> coordinators_;
  std::vector<std::string> committed_names_;
  coding::Evidence evidence_{
      .device_count = 14, .data_shard_count = 8, .max_faulty_count = 2, .accused_slot = 1};
};

TEST_F(EvidenceReplicatorTest, FinishesOnceASecondCoordinatorHasTheFile) {
  coordinators_[1].loop.PauseTasks();
  ASSERT_TRUE(ReplicateFile());
  EXPECT_TRUE(HasCopy(2));
}

TEST_F(EvidenceReplicatorTest, ExclusionWaitsUntilAPeerIsReachableAndHasTheFile) {
  network_.PartitionNodes(0, 1);
  network_.PartitionNodes(0, 2);
  coordinators_[0].replicator.ReplicateFile(kName, [this] { committed_names_ = {kName}; });
  scheduler_.RunFor(seconds(100));
  EXPECT_TRUE(committed_names_.empty());
  network_.HealPartitions();
  scheduler_.RunFor(seconds(5));
  EXPECT_FALSE(committed_names_.empty());
  EXPECT_TRUE(HasCopy(1) && HasCopy(2));
}

TEST_F(EvidenceReplicatorTest, DamagedAndMissingCopiesAreReplacedByTheIntactOne) {
  ASSERT_TRUE(ReplicateFile());
  scheduler_.RunFor(seconds(1));
  std::filesystem::remove(GetPath(0));
  std::filesystem::resize_file(GetPath(1), 20);
  committed_names_ = {kName};
  scheduler_.RunFor(seconds(5));
  EXPECT_TRUE(HasCopy(0) && HasCopy(1) && HasCopy(2));
}

}  // namespace
}  // namespace codedlm::coordinator_node
