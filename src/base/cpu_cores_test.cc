#include "base/cpu_cores.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "base/temporary_directory.h"

namespace codedlm {
namespace {

class CpuCoresTest : public ::testing::Test {
 protected:
  using Cores = std::vector<uint32_t>;

  void SetCapacity(uint32_t core, int capacity) const {
    const std::filesystem::path path = directory_.GetPath() / ("cpu" + std::to_string(core));
    std::filesystem::create_directories(path);
    std::ofstream(path / "cpu_capacity") << capacity << '\n';
  }

  Cores GetCoresAfterRestriction(uint32_t thread_count) const {
    Cores cores;
    std::thread([&] {
      RestrictToBigCores(thread_count, directory_.GetPath());
      cores = ListAllowedCores();
    }).join();
    return cores;
  }

  const TemporaryDirectory directory_;
};

TEST_F(CpuCoresTest, SelectsBothBigClustersAmongTheAllowedCores) {
  uint32_t core = 0;
  for (const int capacity : {414, 414, 414, 414, 1002, 1002, 1024, 1024}) {
    SetCapacity(core++, capacity);
  }
  EXPECT_EQ(SelectBigCores({0, 1, 2, 3, 4, 5, 6, 7}, directory_.GetPath()), Cores({4, 5, 6, 7}));
  EXPECT_EQ(SelectBigCores({2, 3, 4}, directory_.GetPath()), Cores({4}));
  EXPECT_EQ(SelectBigCores({0, 1}, directory_.GetPath()), Cores({0, 1}));
}

TEST_F(CpuCoresTest, KeepsAllCoresIfACapacityIsUnknown) {
  SetCapacity(0, 400);
  SetCapacity(1, 1024);
  EXPECT_EQ(SelectBigCores({0, 1, 2}, directory_.GetPath()), Cores({0, 1, 2}));
}

TEST_F(CpuCoresTest, RestrictsAThreadOnlyIfTheBigCoresSuffice) {
  const Cores cores = ListAllowedCores();
  for (const uint32_t core : cores) SetCapacity(core, core == cores.back() ? 1024 : 400);
  EXPECT_EQ(GetCoresAfterRestriction(1), Cores({cores.back()}));
  EXPECT_EQ(GetCoresAfterRestriction(2), cores);
}

}  // namespace
}  // namespace codedlm
