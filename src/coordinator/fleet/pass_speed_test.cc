#include "coordinator/fleet/pass_speed.h"

#include <gmock/gmock.h>

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using ::testing::ElementsAre;

TEST(PassSpeedTest, OnlyADifferenceThatTheLoadCannotExplainIsSlowness) {
  const std::vector<PassSample> samples = {{milliseconds(200), 1},
                                           {milliseconds(240), 1},
                                           {milliseconds(800), 4},
                                           {milliseconds(400), 1},
                                           {milliseconds(1200), 2}};
  EXPECT_THAT(ComputeSlowness(samples), ElementsAre(1, 1, 1, 2, ::testing::DoubleEq(3)));
}

TEST(PassSpeedTest, UnknownSampleGetsTheMedian) {
  const std::vector<PassSample> samples = {{},
                                           {milliseconds(250), 1},
                                           {milliseconds(500), 1},
                                           {milliseconds(1000), 1},
                                           {milliseconds(1), 0}};
  EXPECT_THAT(ComputeSlowness(samples), ElementsAre(2, 1, 2, 4, 2));
  EXPECT_THAT(ComputeSlowness(std::vector<PassSample>(2)), ElementsAre(1, 1));
}

TEST(PassSpeedTest, MeterKeepsOnlyASteadyLoadWithoutPromptsAndForgetsIt) {
  PassMeter meter;
  TimePoint time;
  const auto record_for = [&](const GeneratorStatus& status, int tick_count) {
    EngineLoad load;
    load.AddEngine(status);
    for (int tick = 0; tick < tick_count; ++tick) meter.RecordLoad(load, time += milliseconds(100));
  };
  record_for({.running_job_count = 8, .decode_pass_time = milliseconds(500)}, 50);
  record_for({.running_job_count = 1, .decode_pass_time = milliseconds(450)}, 5);
  record_for(
      {.running_job_count = 2, .prefilling_jobs = {{}}, .decode_pass_time = milliseconds(900)},
      500);
  record_for({}, 500);
  EXPECT_EQ(meter.GetSample(time).job_count, 8);
  EXPECT_EQ(meter.GetSample(time).pass_time, milliseconds(500));
  EXPECT_FALSE(meter.GetSample(time + std::chrono::hours(1)).IsKnown());
}

}  // namespace
}  // namespace codedlm::coordinator
