#pragma once

#include <pthread.h>

#include "base/worker_pool.h"
#include "disk_cache/cache_directory.h"

namespace codedlm::disk_cache {

// A LocalCacheDirectory, and the thread that accesses it.
class LocalDisk {
 public:
  LocalDisk(EventLoop& loop, const std::filesystem::path& data_directory)
      : directory_(data_directory),
        worker_(loop, 1, {[] { pthread_setname_np(pthread_self(), "disk-cache"); }}) {}

  Disk GetDisk() { return {&directory_, &worker_}; }

 private:
  LocalCacheDirectory directory_;
  WorkerPool worker_;
};

}  // namespace codedlm::disk_cache
