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

TEST_F(EngineCongestionTest, WaitForAnIrreplaceableCacheShareIsNoLag) {
  resident_block_count_ = 0;
  StartStation();
  StartJob(0, "first", MakePrompt(1, 200), 1);
  ExpectReferenceAnswers();
  for (const uint32_t slot : {2, 3, 4, 5}) StartDevice(slot);
  WaitUntilReady(kDeviceCount);
  bool has_cache_round = false;
  engines_[0]->filter.should_drop = [&](uint32_t slot, const Frame& frame) {
    proto::CoordinatorMessage message;
    if (slot != 0 || !message.ParseFromString(frame.header)) return false;
    has_cache_round |= message.round().has_cache() && !message.round().is_background();
    return message.round().has_cache();
  };
  StartJob(0, "second", MakePrompt(1, 200), 20);
  WaitUntil([&] { return has_cache_round; });
  const Duration busy_time = engines_[0]->status.round_totals.busy_time;
  scheduler_.RunFor(std::chrono::milliseconds(500));
  ASSERT_TRUE(answers_["second"].empty());
  EXPECT_LT(engines_[0]->status.round_totals.busy_time - busy_time, kTickPeriod);
  engines_[0]->filter.should_drop = [](uint32_t, const Frame&) { return false; };
  ExpectReferenceAnswers();
}

// The configured link rate is 1 Mbit/s.
class EngineShareBurstTest : public EngineFixture {
 protected:
  // Shares occupy the owner's link at `mbit_per_s`, and every other frame waits behind them.
  void RunPrompt(double mbit_per_s) {
    tuning_.rounds.link_mbit_per_s = 1;
    tuning_.spreads_prompts = false;
    StartStation();
    EngineNode& owner = *engines_[0];
    owner.filter.should_drop = [this, &owner, mbit_per_s](uint32_t slot, const Frame& frame) {
      proto::CoordinatorMessage message;
      const bool is_share = message.ParseFromString(frame.header) && message.has_store_block();
      const Duration duration(is_share ? std::lround(frame.payload->size() * 8000 / mbit_per_s)
                                       : 1);
      const TimePoint now = owner.loop.GetTime();
      share_time_ += duration;
      link_idle_time_ = std::max(link_idle_time_, now) + duration;
      owner.loop.ScheduleTask(link_idle_time_ - now,
                              [&owner, slot, frame] { owner.devices->SendFrame(slot, frame); });
      return true;
    };
    const TimePoint start_time = owner.loop.GetTime();
    StartJob(0, "job", MakePrompt(1, 4 * model::kBlockPositions), 3);
    WaitUntil([&] {
      max_ping_delay_ = std::max<Duration>(max_ping_delay_, owner.status.ping_delay);
      return answers_["job"].size() == 3;
    });
    elapsed_time_ = owner.loop.GetTime() - start_time;
    ExpectReferenceAnswers();
  }

  TimePoint link_idle_time_;
  Duration share_time_{};
  Duration elapsed_time_{};
  Duration max_ping_delay_{};
};

TEST_F(EngineShareBurstTest, OwnSharesOnAHealthyLinkAreNoLag) {
  RunPrompt(1);
  EXPECT_LE(max_ping_delay_, kTickPeriod);
  EXPECT_LE(engines_[0]->status.round_totals.busy_time, elapsed_time_ - share_time_);
}

TEST_F(EngineShareBurstTest, SharesOnALinkBelowItsConfiguredRateAreLag) {
  RunPrompt(0.3);
  EXPECT_GT(max_ping_delay_, 2 * kTickPeriod);
}

}  // namespace
}  // namespace codedlm::coordinator
