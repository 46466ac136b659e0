#include "store/log_inspection.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/file.h"
#include "base/temporary_directory.h"

namespace codedlm::store {
namespace {

TEST(LogExtentsTest, InitializesAheadOfTheWriterAndChangesNoByte) {
  constexpr off_t kFileBytes = (8 << 20) + 1000;
  const TemporaryDirectory directory;
  const File older_file = *File::OpenForWriting(directory.GetPath() / "0.wal");
  const File file = *File::OpenForWriting(directory.GetPath() / "1.wal");
  const int descriptor = file.GetDescriptor();
  ASSERT_EQ(posix_fallocate(descriptor, 0, kFileBytes), 0);
  lseek(descriptor, 1, SEEK_SET);
  LogExtentInitializer().InitializeNextExtent(getpid());
  EXPECT_EQ(lseek(descriptor, 300 << 10, SEEK_DATA), 300 << 10);

  lseek(descriptor, 0, SEEK_SET);
  const std::jthread initializer([](const std::stop_token& stop) {
    while (!stop.stop_requested()) LogExtentInitializer().InitializeNextExtent(getpid());
  });
  const Bytes expected(kFileBytes, 7);
  for (off_t offset = 0; offset < kFileBytes; offset += 500) {
    ASSERT_GT(write(descriptor, expected.data(), std::min<off_t>(500, kFileBytes - offset)), 0);
  }
  EXPECT_TRUE(*ReadFile(file.GetPath()) == expected);
}

}  // namespace
}  // namespace codedlm::store
