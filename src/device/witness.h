#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/event_loop.h"
#include "base/transport.h"
#include "device/device_storage.h"
#include "protocol/device.pb.h"

namespace codedlm::device {

// Answers WitnessRequests: keeps one record for each coordinator on disk, and replies with synced
// records only. `storage` must outlive the loop's background work.
class Witness {
 public:
  static constexpr size_t kMaxRecordBytes = 64;

  Witness(EventLoop& loop, Transport& transport, DeviceStorage& storage);

  void HandleRequest(uint32_t coordinator_id, const proto::WitnessRequest& request);
  // Request ids may repeat on the next connection, so no earlier request is answered after this.
  void HandleDisconnect(uint32_t coordinator_id);

 private:
  using Records = std::map<uint32_t, std::string>;  // By coordinator id.

  // Starts the waiting requests, unless the background thread has the file.
  void StartRequests();
  void SendReplies(bool is_synced);

  EventLoop& loop_;
  Transport& transport_;
  DeviceStorage& storage_;
  Records synced_records_;
  bool is_file_busy_ = true;
  std::map<uint32_t, proto::WitnessRequest> waiting_requests_;
  std::map<uint32_t, proto::WitnessRequest> started_requests_;
  CallbackGuard guard_;
};

}  // namespace codedlm::device
