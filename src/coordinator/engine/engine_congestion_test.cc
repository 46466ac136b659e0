#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

using EngineCongestionTest = EngineFixture;

TEST_F(EngineCongestionTest, DevicesWithFullSendQueuesKeepTheirShares) {
  resident_block_count_ = 0;
  StartStation();
  StartJob(0, "job", MakePrompt(1, 2 * model::kBlockPositions + 1), 60);
  WaitForTokens("job", 30);
  const auto set_queued_bytes = [&](size_t byte_count) {
    for (auto& [slot, node] : devices_) node->filter.extra_queued_bytes = byte_count;
  };
  bool has_cache_round = false;
  engines_[0]->filter.should_drop = [&](uint32_t /*slot*/, const Frame& frame) {
    proto::CoordinatorMessage message;
    has_cache_round |= message.ParseFromString(frame.header) && message.round().has_cache();
    return false;
  };
  WaitUntil([&] { return has_cache_round; });
  set_queued_bytes(64 << 20);
  scheduler_.RunFor(std::chrono::milliseconds(50));
  set_queued_bytes(0);
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

}  // namespace
}  // namespace codedlm::coordinator
