#include "base/child_process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/temporary_directory.h"

namespace codedlm {
namespace {

namespace fs = std::filesystem;

TEST(ChildProcessTest, AnErrorHasTheCommandItsExitCodeAndItsOutput) {
  EXPECT_TRUE(RunProcess({"true"}).IsOk());
  EXPECT_THAT(RunProcess({"sh", "-c", "echo $((6 * 7)) >&2; exit 3"}).GetMessage(),
              ::testing::HasSubstr("exited with code 3: 42"));
  EXPECT_EQ(RunProcess({"codedlm-absent-program"}).GetCode(), StatusCode::kNotFound);
}

TEST(ChildProcessTest, RotatesOnlyALogAboveTheLimit) {
  const TemporaryDirectory directory;
  const fs::path log_file = directory.GetPath() / "child.log";
  std::ofstream(log_file) << "12345";
  RotateLogFile(log_file, 5);
  EXPECT_EQ(fs::file_size(log_file), 5);
  RotateLogFile(log_file, 4);
  EXPECT_EQ(fs::file_size(log_file), 0);
  EXPECT_EQ(fs::file_size(directory.GetPath() / "child.log.1"), 5);
}

}  // namespace
}  // namespace codedlm
