// Opens a disk cache whose index and only block file are arbitrary, before or after encryption.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "disk_cache/cache_file.h"
#include "disk_cache/disk_cache.h"
#include "testing/fakes/simulated_disk.h"
#include "testing/fakes/simulated_loop.h"

namespace codedlm::disk_cache {
namespace {

void OpenFuzzedCache(ByteView input) {
  FuzzedDataProvider provider(input.data(), input.size());
  // With a fixed key, the fuzzer would copy a valid file from an earlier input's comparisons.
  const Digest key = ComputeDigest(input);
  testing::MemoryCacheDirectory directory;
  const std::string content = provider.ConsumeRandomLengthString();
  Bytes file = EncryptCacheFile(key, ViewBytes(content));
  const Bytes intact_file = file;
  const std::string patch = provider.ConsumeRandomLengthString();
  const auto offset = provider.ConsumeIntegralInRange<size_t>(0, file.size());
  file.resize(provider.ConsumeBool() ? offset + patch.size()
                                     : std::max(file.size(), offset + patch.size()));
  std::ranges::copy(ViewBytes(patch), file.data() + offset);
  const Result<Bytes> decrypted = DecryptCacheFile(key, file);
  CODEDLM_CHECK(decrypted.IsOk() == (file == intact_file));
  directory.files[FormatHex(key)] = file;
  directory.files["index"] =
      EncryptCacheFile({}, ViewBytes(provider.ConsumeRemainingBytesAsString()));

  testing::Scheduler scheduler(1);
  testing::SimulatedLoop loop(scheduler, 0);
  testing::SimulatedDisk disk(scheduler, loop, &directory);
  DiskCache cache(loop, disk.GetDisk(), {});
  cache.SetLimits({1'000'000, 1'000'000, std::chrono::hours(1)});
  cache.ReadFile(key, key, content.size(), [&](const SharedBytes& result) {
    CODEDLM_CHECK(result == nullptr || ViewText(*result) == content);
  });
  scheduler.RunFor(std::chrono::seconds(2));
  CODEDLM_CHECK(cache.IsOpen() && !cache.CanWrite(500'000));
}

}  // namespace
}  // namespace codedlm::disk_cache

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  codedlm::disk_cache::OpenFuzzedCache({data, size});
  return 0;
}
