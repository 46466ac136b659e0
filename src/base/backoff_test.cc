#include "base/backoff.h"

#include <gtest/gtest.h>

#include <chrono>

namespace codedlm {
namespace {

TEST(BackoffTest, IncreasesFromTheMinimumToTheMaximum) {
  using std::chrono::seconds;
  seconds delay{};
  for (const int expected : {3, 6, 12, 20, 20}) {
    delay = IncreaseBackoff(delay, seconds(3), seconds(20));
    EXPECT_EQ(delay, seconds(expected));
  }
}

TEST(BackoffTest, DoublesPerRetryWithoutOverflow) {
  EXPECT_EQ(ComputeBackoff(0, 3, 20), 3);
  EXPECT_EQ(ComputeBackoff(2, 3, 20), 12);
  EXPECT_EQ(ComputeBackoff(3, 3, 20), 20);
  EXPECT_EQ(ComputeBackoff(UINT32_MAX, 3, 20), 20);
}

}  // namespace
}  // namespace codedlm
