#pragma once

#include "store/log_inspection.h"

namespace codedlm::store {

// etcd preallocates its write-ahead log with fallocate, so each sync that reaches a new block also
// commits the file system's journal, which writes three times as much as the log itself. This marks
// the blocks ahead of the log's end as dirty, so that one journal commit initializes many of them.
// It changes no byte, and so cannot race with etcd's writes.
class LogExtentInitializer {
 public:
  // Blocks. Call it about once a second while the process `pid` runs. A failure costs only wear.
  void InitializeNextExtent(pid_t pid);

 private:
  LogPosition last_extent_;
};

}  // namespace codedlm::store
