#pragma once

#include <functional>

#include "base/event_loop.h"

namespace codedlm {

// Runs `task` on one event loop, after the program's code has passed a checksum that began after
// this call. Tasks run in call order, and none runs after a failed check. Whatever was computed
// before the call may therefore leave the process in `task`.
using CheckGate = std::function<void(EventLoop::Task task)>;

// The CheckGate of a process without a self-check. Runs `task` before it returns.
inline void RunUnchecked(const EventLoop::Task& task) { task(); }

}  // namespace codedlm
