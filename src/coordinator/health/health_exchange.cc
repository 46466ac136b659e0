#include "coordinator/health/health_exchange.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/digest.h"

namespace codedlm::coordinator {
namespace {

constexpr Duration kSummaryInterval = std::chrono::seconds(5);
constexpr Duration kSummaryTimeout = 3 * kSummaryInterval;
constexpr uint32_t kDirectSource = UINT32_MAX;
// A recipient that does not read gets no backlog of old summaries.
constexpr size_t kMaxQueuedSummaryBytes = 64 << 10;

void SendSummaryFrames(Transport& transport, size_t peer_count,
                       const proto::HealthSummary& summary) {
  const Frame frame{.header = summary.SerializeAsString()};
  for (uint32_t index = 0; index < peer_count; ++index) {
    if (transport.GetQueuedBytes(index) < kMaxQueuedSummaryBytes) transport.SendFrame(index, frame);
  }
}

}  // namespace

void HealthExchange::FrameHandler::OnFrame(uint32_t peer_index, Frame frame) {
  proto::HealthSummary summary;
  if (summary.ParseFromString(frame.header)) on_summary(peer_index, std::move(summary));
}

HealthExchange::HealthExchange(EventLoop& loop, Transport& coordinators, uint32_t coordinator_count,
                               SummarySource make_summary)
    : loop_(loop),
      coordinators_(coordinators),
      coordinator_count_(coordinator_count),
      make_summary_(std::move(make_summary)),
      timer_(loop, kSummaryInterval, [this] { SendSummary(); }) {
  coordinator_handler_.on_summary = std::bind_front(&HealthExchange::StoreSummary, this);
  coordinator_handler_.on_connected = std::bind_front(&HealthExchange::ForwardSummaries, this);
  peer_handler_.on_summary = std::bind_front(&HealthExchange::HandlePeerSummary, this);
  peer_handler_.on_connected = [this](uint32_t peer_index) {
    peers_->SendFrame(peer_index, {.header = make_summary_().SerializeAsString()});
  };
  coordinators.SetHandler(coordinator_handler_);
}

void HealthExchange::ConnectPeers(Transport& peers, const std::string& station_name,
                                  const std::vector<std::string>& peer_names,
                                  AuthorityFinder find_authority) {
  find_authority_ = std::move(find_authority);
  peers_ = &peers;
  station_name_ = &station_name;
  peer_names_ = &peer_names;
  peers.SetHandler(peer_handler_);
}

void HealthExchange::SendSummary() {
  if (peers_ != nullptr) SendSummaryFrames(*peers_, peer_names_->size(), make_summary_());
}

void HealthExchange::HandlePeerSummary(uint32_t peer_index, proto::HealthSummary summary) {
  if (peer_index >= peer_names_->size()) return;
  summary.set_station_name((*peer_names_)[peer_index]);
  summary.set_authority_digest(GetAuthorityDigest(summary.station_name()));
  SendSummaryFrames(coordinators_, coordinator_count_, summary);
  StoreSummary(kDirectSource, std::move(summary));
}

// A restarted coordinator would otherwise list no peers for its clients until the next summaries.
void HealthExchange::ForwardSummaries(uint32_t coordinator_id) {
  for (const auto& [station, summaries] : summaries_) {
    const auto direct = summaries.find(kDirectSource);
    if (direct != summaries.end() && loop_.GetTime() - direct->second.time < 2 * kSummaryInterval)
      coordinators_.SendFrame(coordinator_id,
                              {.header = direct->second.summary.SerializeAsString()});
  }
}

void HealthExchange::StoreSummary(uint32_t source, proto::HealthSummary summary) {
  ReceivedSummary& entry = summaries_[{summary.station_name(), summary.authority_digest()}][source];
  entry = {std::move(summary), loop_.GetTime()};
}

std::string HealthExchange::GetAuthorityDigest(const std::string& name) const {
  return std::string(ViewText(ComputeDigest(ViewBytes(find_authority_(name)))));
}

FleetMember HealthExchange::DescribePeer(const std::string& name) const {
  const auto position = summaries_.find({name, GetAuthorityDigest(name)});
  if (position == summaries_.end()) return {.name = name};
  const TimePoint time = loop_.GetTime();
  // A coordinator that is cut off from its store reports a pause, although the others may serve.
  const auto get_rank = [&](const auto& entry) {
    const ReceivedSummary& received = entry.second;
    const bool is_fresh = time - received.time < kSummaryTimeout;
    const bool has_majority = received.summary.coordinator_margin() >= 0;
    return std::tuple(is_fresh && has_majority, received.time);
  };
  const ReceivedSummary& best = std::ranges::max_element(position->second, {}, get_rank)->second;
  return {.name = name,
          .is_reachable = time - best.time < kSummaryTimeout,
          .silence_time = time - best.time,
          .summary = best.summary};
}

std::vector<FleetMember> HealthExchange::ListMembers() const {
  std::vector<FleetMember> members = {{.name = peers_ != nullptr ? *station_name_ : "local",
                                       .is_local = true,
                                       .is_reachable = true,
                                       .silence_time = Duration(),
                                       .summary = make_summary_()}};
  if (peers_ == nullptr) return members;
  for (const std::string& name : *peer_names_) {
    if (!name.empty()) members.push_back(DescribePeer(name));
  }
  std::ranges::sort(members, {}, &FleetMember::name);
  return members;
}

}  // namespace codedlm::coordinator
