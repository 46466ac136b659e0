#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/board_readings.h"
#include "base/event_loop.h"
#include "base/liveness_detector.h"
#include "base/transport.h"
#include "device/device_storage.h"
#include "device/round_server.h"
#include "device/share_archive.h"
#include "device/share_service.h"
#include "device/witness.h"

namespace codedlm::device {

// The device's side of protocol/device.proto. It serves one model and code at a time: that of the
// first hello, and later whichever most connected coordinators name. Coordinators that name
// another get "not ready" and cannot change what it serves, but can have it stage their shards.
//
// Runs on `loop`. `transport` is indexed by coordinator id. `storage` must outlive the loop's
// background work.
class Device final : private TransportHandler {
 public:
  // How long another model or code must have had the most coordinators before the device discards
  // its cache and reprovisions. Reconnections after a network failure take less.
  static constexpr Duration kStationChangeDelay = std::chrono::seconds(5);

  // `read_board` may be empty.
  Device(EventLoop& loop, Transport& transport, DeviceStorage& storage,
         const ShareService::Options& options, BoardReader read_board = {},
         disk_cache::Disk disk = {});

 private:
  struct Connection {
    std::optional<ServiceSpec> spec;  // From a valid hello.
    bool is_served = false;           // Whether `spec` is that of `service_`.
    uint64_t ping_sequence = 0;
    bool is_excluded = false;
    bool lacks_store = false;
    Bytes share_parts;  // Of the block share that is being received.
  };

  bool IsPeerAllowed(const PeerIdentity& peer) override { return peer.index < connections_.size(); }
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t coordinator_id, Frame frame) override;
  void OnDisconnected(uint32_t coordinator_id) override;

  void HandlePing(uint32_t coordinator_id, const proto::Ping& ping);
  void HandleHello(uint32_t coordinator_id, const proto::StationHello& hello);
  // Handles the messages that only a served coordinator may send.
  void HandleDataMessage(uint32_t coordinator_id, const proto::CoordinatorMessage& message,
                         SharedBytes payload);
  void RetainBlocks(uint32_t coordinator_id, const std::string& names);
  void ReleaseBlocks(uint32_t coordinator_id, const std::string& names);
  void SetBlocksPinned(uint32_t coordinator_id, const std::string& names, bool is_pinned);
  void StoreBlock(uint32_t coordinator_id, const proto::BlockList& block, SharedBytes share);
  // Stores a share that has passed its checksum, and reports it. Returns false if it is refused.
  bool AcceptShare(uint32_t coordinator_id, const Digest& name, SharedBytes share);
  void HandleDiskMessage(uint32_t coordinator_id, const proto::CoordinatorMessage& message);
  // Returns a mask with one bit for each coordinator that the others no longer count as an owner.
  uint32_t FindSilentCoordinators() const;

  std::unique_ptr<ShareService> CreateService(const ServiceSpec& spec);
  void StartService(std::unique_ptr<ShareService> service);
  void ReplaceService(std::unique_ptr<ShareService> service);
  void StartStaging(const ServiceSpec& spec, uint64_t shard_bytes);
  bool IsStaged(uint32_t coordinator_id) const;
  void UpdateDownloadSources();
  void FollowMajorityStation();

  void SendStatus(uint32_t coordinator_id);
  void SendStoredBlocks(uint32_t coordinator_id, std::string names);
  void SendMissingShares(uint32_t coordinator_id, std::string names);
  void ReportEviction(const Digest& name, uint32_t holders);

  EventLoop& loop_;
  Transport& transport_;
  DeviceStorage& storage_;
  const ShareService::Options options_;
  const BoardReader read_board_;
  std::vector<Connection> connections_;  // By coordinator id.
  LivenessDetector liveness_;
  std::unique_ptr<ShareService> service_;
  std::unique_ptr<ShareService> staged_service_;  // Only downloads shards.
  bool has_reloaded_shards_ = false;
  TimePoint service_confirmation_time_;  // When no other spec last had more coordinators.
  RoundServer rounds_;
  Witness witness_;
  std::optional<ShareArchive> archive_;
  PeriodicTimer station_timer_;
  CallbackGuard guard_;
};

}  // namespace codedlm::device
