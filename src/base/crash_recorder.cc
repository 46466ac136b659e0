#include "base/crash_recorder.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ctime>
#include <tuple>
#include <utility>
#include <vector>

#include "base/heap_trimmer.h"

namespace codedlm {
namespace {

constexpr std::array kFatalSignals = {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP};
// A board fills the memory between its budget and its size in no less than 100 ms.
constexpr auto kWatchdogPeriod = std::chrono::milliseconds(25);

struct CrashText {
  std::array<char, CrashRecorder::kMaxTextBytes> bytes;
  size_t size;
};

// The signal handler can neither lock nor allocate, so SetText alternates between two buffers.
std::array<CrashText, 2> crash_texts;
std::atomic<size_t> crash_text_index;
std::atomic<int> crash_file_descriptor = -1;
std::atomic<const CrashRecorder::CodeCheck*> crash_code_check;
std::atomic<bool> is_crashing;
std::array<struct sigaction, kFatalSignals.size()> previous_signal_actions;
thread_local bool are_thread_crashes_recorded = false;

// Async-signal-safe. The page cache outlives the process, so the file needs no sync.
void WriteCrashText() {
  const CrashText& text = crash_texts[crash_text_index];
  std::ignore = pwrite(crash_file_descriptor, text.bytes.data(), text.size, 0);
}

void RestoreSignalActions() {
  for (size_t index = 0; index < kFatalSignals.size(); ++index)
    sigaction(kFatalSignals[index], &previous_signal_actions[index], nullptr);
}

void HandleFatalSignal(int signal_number, siginfo_t* information, void* /*context*/) {
  is_crashing = true;
  if (are_thread_crashes_recorded && (*crash_code_check)()) WriteCrashText();
  RestoreSignalActions();
  // A faulting instruction runs again, which gives a sanitizer or a core file its address.
  if (information->si_code <= 0 || signal_number == SIGTRAP) raise(signal_number);
}

Duration ReadCpuTime(clockid_t clock) {
  timespec time{};
  CODEDLM_CHECK(clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// The stack on which a thread handles the overflow of its own.
class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = bytes_.data(), .ss_size = bytes_.size()};
    CODEDLM_CHECK(sigaltstack(&stack, &previous_stack_) == 0);
  }
  ~SignalStack() { sigaltstack(&previous_stack_, nullptr); }

 private:
  std::vector<char> bytes_ = std::vector<char>(128 << 10);
  stack_t previous_stack_{};
};

}  // namespace

void RecordCrashesOfThisThread() {
  thread_local const SignalStack kStack;
  are_thread_crashes_recorded = true;
}

void RunWithoutCrashRecording(const std::function<void()>& task) {
  // An exception must leave the flag cleared for ~CrashRecorder, so no scope guard restores it.
  const bool were_recorded = std::exchange(are_thread_crashes_recorded, false);
  task();
  are_thread_crashes_recorded = were_recorded;
}

CrashRecorder::CrashRecorder(EventLoop& loop, File file, Limits limits, CodeCheck is_code_intact)
    : file_(std::move(file)),
      limits_(limits),
      is_code_intact_(std::move(is_code_intact)),
      tick_timer_(loop, limits.max_task_cpu_time / 10,
                  [this] { tick_cpu_time_ = ReadCpuTime(loop_clock_); }) {
  CODEDLM_CHECK(crash_file_descriptor.exchange(file_.GetDescriptor()) == -1);
  CODEDLM_CHECK(pthread_getcpuclockid(loop_thread_, &loop_clock_) == 0);
  crash_code_check = &is_code_intact_;
  SetText({});
  RecordCrashesOfThisThread();
  struct sigaction action {};
  action.sa_sigaction = HandleFatalSignal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (size_t index = 0; index < kFatalSignals.size(); ++index)
    CODEDLM_CHECK(sigaction(kFatalSignals[index], &action, &previous_signal_actions[index]) == 0);
  watchdog_ = std::jthread(std::bind_front(&CrashRecorder::RunWatchdog, this));
}

CrashRecorder::~CrashRecorder() {
  watchdog_ = {};
  std::ignore = ftruncate(file_.GetDescriptor(), 0);
  if (std::uncaught_exceptions() > exception_count_ && are_thread_crashes_recorded &&
      is_code_intact_())
    WriteCrashText();
  RestoreSignalActions();
  crash_file_descriptor = -1;
}

void CrashRecorder::SetText(std::string_view text) {
  tick_cpu_time_ = ReadCpuTime(loop_clock_);
  const std::lock_guard lock(text_mutex_);
  const size_t index = 1 - crash_text_index;
  crash_texts[index].size = text.copy(crash_texts[index].bytes.data(), kMaxTextBytes);
  crash_text_index = index;
}

void CrashRecorder::RunWatchdog(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kWatchdogPeriod);
    CheckLoop();
    CheckMemory();
  }
}

void CrashRecorder::CheckLoop() {
  const std::lock_guard lock(text_mutex_);
  const Duration cpu_time = ReadCpuTime(loop_clock_) - tick_cpu_time_.load();
  if (crash_texts[crash_text_index].size == 0 || cpu_time <= limits_.max_task_cpu_time) return;
  spdlog::critical("aborting, because the loop has computed for {:.1f} s without running a timer",
                   std::chrono::duration<double>(cpu_time).count());
  pthread_kill(loop_thread_, SIGABRT);
}

void CrashRecorder::CheckMemory() {
  const bool was_over_limit =
      std::exchange(is_over_memory_limit_, GetResidentSetBytes() > limits_.max_resident_bytes);
  if (!was_over_limit && !is_over_memory_limit_) return;
  const std::lock_guard lock(text_mutex_);
  if (is_over_memory_limit_) WriteCrashText();
  const size_t size = is_over_memory_limit_ ? crash_texts[crash_text_index].size : 0;
  if (!is_crashing) std::ignore = ftruncate(file_.GetDescriptor(), static_cast<off_t>(size));
}

}  // namespace codedlm
