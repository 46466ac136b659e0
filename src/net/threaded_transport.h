#pragma once

#include <memory>

#include "base/transport.h"
#include "net/asio_event_loop.h"

namespace codedlm {

// Past this many received bytes that the handler has not taken, the I/O thread waits.
inline constexpr size_t kMaxUndeliveredBytes = 16 << 20;

// Returns a Transport for `loop` that runs `transport` and its `io_loop` on a new thread, from
// SetHandler on. Calls and events cross in batches, and keep their order. Peer indexes are below
// 32. GetQueuedBytes can be 1 ms old, and SendToMany returns the copy count of an earlier frame.
std::unique_ptr<Transport> MoveToIoThread(EventLoop& loop, std::unique_ptr<AsioEventLoop> io_loop,
                                          std::unique_ptr<Transport> transport);

}  // namespace codedlm
