#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/transport.h"
#include "coordinator/health/health_summary.h"

namespace codedlm::coordinator {

// Sends this station's health to the peer stations, and keeps theirs. A coordinator is connected to
// only one coordinator of each peer, so it forwards what it receives to the others of its station.
class HealthExchange {
 public:
  using SummarySource = std::function<proto::HealthSummary()>;
  // Returns the coordinator CA of the present peer `name`, or an empty string.
  using AuthorityFinder = std::function<std::string(const std::string& name)>;

  // Becomes the handler of `coordinators`, the other coordinators of this station.
  HealthExchange(EventLoop& loop, Transport& coordinators, uint32_t coordinator_count,
                 SummarySource make_summary);

  // Becomes the handler of `peers`. `peer_names` has their names by index, and an empty name for an
  // unused index. The first three arguments must outlive the loop's last task, and the names may
  // change.
  void ConnectPeers(Transport& peers, const std::string& station_name,
                    const std::vector<std::string>& peer_names, AuthorityFinder find_authority);

  // Returns this station and its peers, by name.
  std::vector<FleetMember> ListMembers() const;

 private:
  struct FrameHandler final : TransportHandler {
    void OnConnected(const PeerIdentity& peer) override {
      if (on_connected) on_connected(peer.index);
    }
    void OnFrame(uint32_t peer_index, Frame frame) override;
    void OnDisconnected(uint32_t /*peer_index*/) override {}

    std::function<void(uint32_t peer_index)> on_connected;  // May be empty.
    std::function<void(uint32_t peer_index, proto::HealthSummary)> on_summary;
  };
  struct ReceivedSummary {
    proto::HealthSummary summary;
    TimePoint time;
  };

  void SendSummary();
  void HandlePeerSummary(uint32_t peer_index, proto::HealthSummary summary);
  void ForwardSummaries(uint32_t coordinator_id);
  void StoreSummary(uint32_t source, proto::HealthSummary summary);
  std::string GetAuthorityDigest(const std::string& name) const;
  FleetMember DescribePeer(const std::string& name) const;

  EventLoop& loop_;
  Transport& coordinators_;
  const uint32_t coordinator_count_;
  const SummarySource make_summary_;
  Transport* peers_ = nullptr;
  const std::string* station_name_ = nullptr;
  const std::vector<std::string>* peer_names_ = nullptr;
  AuthorityFinder find_authority_;
  FrameHandler coordinator_handler_;
  FrameHandler peer_handler_;
  // By the station's name and authority_digest, and then by the id of the forwarding coordinator,
  // or kDirectSource.
  std::map<std::pair<std::string, std::string>, std::map<uint32_t, ReceivedSummary>> summaries_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::coordinator
