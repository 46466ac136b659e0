#include <benchmark/benchmark.h>

#include "base/temporary_directory.h"
#include "disk_cache/cache_directory.h"
#include "disk_cache/cache_file.h"

// What a node's disk thread does for one block of the 13b preset, in $TMPDIR.

namespace codedlm::disk_cache {
namespace {

constexpr size_t kMetadataBytes = 587'000;

void MeasureWrite(benchmark::State& state) {
  const TemporaryDirectory data;
  LocalCacheDirectory directory(data.GetPath());
  const Bytes content(kMetadataBytes, 1);
  size_t file_count = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    const Bytes file = EncryptCacheFile({}, CopyBytes(content));
    CODEDLM_CHECK(directory.WriteFile(std::to_string(file_count++), file, false).IsOk());
  }
}
BENCHMARK(MeasureWrite)->Iterations(200)->Unit(benchmark::kMillisecond);

void MeasureRead(benchmark::State& state) {
  const TemporaryDirectory data;
  LocalCacheDirectory directory(data.GetPath());
  const Bytes file = EncryptCacheFile({}, Bytes(kMetadataBytes, 1));
  CODEDLM_CHECK(directory.WriteFile("file", file, false).IsOk());
  for ([[maybe_unused]] const auto iteration : state)
    CODEDLM_CHECK(DecryptCacheFile({}, *directory.ReadFile("file", file.size())).IsOk());
}
BENCHMARK(MeasureRead)->Iterations(200)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace codedlm::disk_cache
