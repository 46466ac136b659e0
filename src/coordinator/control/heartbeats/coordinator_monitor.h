#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/liveness_detector.h"
#include "base/transport.h"
#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/heartbeats/heartbeat.pb.h"
#include "coordinator/control/heartbeats/lag_meter.h"
#include "coordinator/control/state/log_options.h"
#include "coordinator/control/state/mirror.h"

namespace codedlm::coordinator {

// Exchanges heartbeats with the other coordinators, and relays them across a broken link. It is
// only a failure detector: no safety property depends on what it reports.
class CoordinatorMonitor final : public TransportHandler {
 public:
  // `on_peer_lost` runs when a connection closes, which is earlier than any timeout.
  CoordinatorMonitor(const RequestLogOptions& options, EventLoop& loop, Transport& transport,
                     store::KeyValueStore& store, Mirror& mirror, EventLoop::Task on_peer_lost);

  void SetGeneratorStatus(GeneratorStatus status);
  // A drained coordinator reports itself as impaired.
  void SetDrained(bool is_drained) { is_drained_ = is_drained; }
  bool IsDrained() const { return is_drained_; }
  // Names the requests that this replica's clients read, by HashRequestId.
  void SetReadRequests(std::vector<uint32_t> request_hashes);
  // Call every kHeartbeatInterval. Also compares this replica's mirror with the others'.
  void SendHeartbeats();

  // By id, including this coordinator. Current as of the last heartbeat sent or connection closed.
  const std::vector<CoordinatorView>& GetViews() const { return views_; }
  // Whether this coordinator has the lowest id among those that can assign requests.
  bool IsAssigner() const;
  // This coordinator's own, as of the last heartbeat sent.
  const Demotion& GetDemotion() const { return demotion_; }
  // Whether this coordinator's demotion is in effect.
  bool IsDemoted() const { return demotion_.cause && !IsSuperseded(options_.coordinator_id); }
  // Returns kUnavailable while a lag or a quarantine closes this coordinator's streams.
  Status CheckStreamsAllowed() const;

  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

 private:
  struct ChecksumSample {
    store::Revision revision = 0;
    uint64_t checksum = 0;
  };
  struct Peer {
    proto::Heartbeat heartbeat;
    std::optional<TimePoint> heartbeat_time;
    bool is_relayed = false;       // Whether `heartbeat` came through another coordinator.
    bool is_disconnected = false;  // Whether its connection has closed since `heartbeat`.
    std::optional<TimePoint> last_ready_time;
    TimePoint state_time;  // When its state last changed, or this process last stalled.
    std::optional<ChecksumSample> sample;  // Waits for this mirror to reach its revision.
  };

  bool IsAlive(uint32_t id) const;
  bool HasListened() const;
  bool HearsMajority() const;
  bool CanAssign() const;
  // Whether `id` reports a demotion that is not in effect.
  bool IsSuperseded(uint32_t id) const { return ((superseded_mask_ >> id) & 1) != 0; }
  void AddPeerSamples(DemotionInput& input) const;
  void ApplyDemotionRule();
  // Lets at most one demotion take effect, and removes the others from `reports`.
  void LimitDemotions(std::vector<CoordinatorReport>& reports);
  // Marks each disconnected peer that no connected one hears as dead. Returns whether any was.
  bool ConfirmDisconnections();
  proto::Heartbeat MakeHeartbeat();
  void SendFrame(uint32_t id, const std::string& header);
  void UpdateViews();
  void UpdateView(uint32_t id, CoordinatorReport report);
  void CompareChecksums();

  const RequestLogOptions& options_;
  EventLoop& loop_;
  Transport& transport_;
  store::KeyValueStore& store_;
  Mirror& mirror_;
  EventLoop::Task on_peer_lost_;

  std::vector<Peer> peers_;  // By id, including this coordinator.
  LivenessDetector liveness_;
  LivenessDetector direct_links_;  // Without relayed heartbeats.
  std::vector<CoordinatorView> views_;
  GeneratorStatus generator_status_{.pause_reason = "the coordinator is starting"};
  TimePoint generator_status_time_;
  // By slot: the state, and the memory last reported to this engine. Otherwise the capacity would
  // rise while a small board reboots, and its return would refuse the requests of that time.
  std::vector<DeviceReport> last_device_budgets_;
  std::vector<uint32_t> read_request_hashes_;
  LagMeter lag_meter_;
  LagSample reported_lag_;
  Demotion demotion_;
  std::optional<uint32_t> demoted_id_;  // The coordinator whose demotion is in effect.
  uint32_t superseded_mask_ = 0;
  TimePoint last_send_time_;
  TimePoint listening_since_;  // The start of the process, or the end of its last stall.
  uint32_t differing_mask_ = 0;
  bool is_drained_ = false;
  CallbackGuard guard_;
};

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
// A replica has lost the store when its mirror has not been confirmed for this long. It exceeds an
// election and an SD card's stall.
inline constexpr Duration kMaxMirrorAge = std::chrono::milliseconds(2500);

}  // namespace codedlm::coordinator
