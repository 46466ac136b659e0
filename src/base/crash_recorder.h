#pragma once

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/event_loop.h"
#include "base/file.h"

namespace codedlm {

// Makes a fatal signal of the calling thread write the CrashRecorder's text, also after a stack
// overflow. The signals of other threads write nothing.
void RecordCrashesOfThisThread();

// Runs `task`, which is no part of the work that the CrashRecorder's text names. A fatal signal of
// the calling thread during `task`, or an exception from it, writes nothing.
void RunWithoutCrashRecording(const std::function<void()>& task);

// Writes a text to a file if the process ends by its own fault, and leaves the file empty if it
// exits, is killed or loses power. A process has at most one. Use it on the thread of `loop`.
//
// Its own faults are a fatal signal, an exception that destroys this object, a loop that computes
// without end, and exhausted memory. The kernel ends the last by SIGKILL, so the file has the text
// for as long as the resident set exceeds its limit.
class CrashRecorder {
 public:
  static constexpr size_t kMaxTextBytes = 64 << 10;

  struct Limits {
    uint64_t max_resident_bytes = UINT64_MAX;
    // The process aborts if one task of the loop uses more while the text is not empty. A paused
    // process and a stalled disk use none.
    Duration max_task_cpu_time = std::chrono::seconds(10);
  };

  // Returns whether the process's code is undamaged. Must be async-signal-safe.
  using CodeCheck = std::function<bool()>;

  // `file` must be empty and writable. A fatal signal or an exception writes nothing if
  // `is_code_intact` returns false, because the damage is then its likely cause.
  CrashRecorder(EventLoop& loop, File file, Limits limits, CodeCheck is_code_intact);
  ~CrashRecorder();

  // Keeps the first kMaxTextBytes of `text`.
  void SetText(std::string_view text);

 private:
  void RunWatchdog(const std::stop_token& stop_token);
  void CheckLoop();
  void CheckMemory();

  const File file_;
  const Limits limits_;
  const CodeCheck is_code_intact_;
  const pthread_t loop_thread_ = pthread_self();
  const int exception_count_ = std::uncaught_exceptions();
  clockid_t loop_clock_{};
  std::atomic<Duration> tick_cpu_time_{};  // Of the loop's thread, at its last tick or SetText.
  std::mutex text_mutex_;                  // Between SetText and the watchdog.
  bool is_over_memory_limit_ = false;      // Belongs to the watchdog.
  PeriodicTimer tick_timer_;
  std::jthread watchdog_;
};

}  // namespace codedlm
