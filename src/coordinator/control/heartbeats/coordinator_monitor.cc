#include "coordinator/control/heartbeats/coordinator_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "coordinator/control/heartbeats/heartbeat_codec.h"
#include "coordinator/control/state/other_models.h"
#include "protocol/board_codec.h"

namespace codedlm::coordinator {
namespace {

constexpr Duration kHandoverDelay = std::chrono::seconds(1);
// After this much silence on a link, the other coordinators are asked to relay.
constexpr Duration kRelayDelay = 3 * kHeartbeatInterval;
// In which a process that wakes reads the heartbeats that have arrived meanwhile.
constexpr Duration kInputDrainTime = std::chrono::milliseconds(10);
// Until the answers of a peer have their blocks on their new owners, and their new standbys.
constexpr Duration kTakeoverTime = std::chrono::seconds(5);
constexpr Duration kGeneratorTimeout = std::chrono::seconds(30);
// A peer that does not read gets no backlog of old heartbeats.
constexpr size_t kMaxQueuedBytes = 16 << 10;

void LogDemotion(const Demotion& demotion, const DemotionInput& input) {
  if (!demotion.cause) return spdlog::info("the demotion has ended");
  spdlog::info("{}", DescribeDemotion(demotion.cause));
  std::string text = FormatLagSample(input.own);
  for (const LagSample& peer : input.ready_peers) text += "; a peer: " + FormatLagSample(peer);
  spdlog::info("lag of this coordinator: {}", text);
}

bool HasBit(uint32_t mask, uint32_t index) { return ((mask >> index) & 1) != 0; }

CoordinatorReport MakeReport(const proto::Heartbeat& heartbeat) {
  CoordinatorReport report{.state = CoordinatorState::kReady,
                           .is_leader = heartbeat.is_leader(),
                           .model_digest = ReadDigest(heartbeat.model_digest()).value_or(Digest()),
                           .generator = DecodeGeneratorStatus(heartbeat.generator()),
                           .board = protocol::DecodeBoardReadings(heartbeat.board())};
  if (!heartbeat.store_error().empty()) {
    report.state = CoordinatorState::kRecovering;
    report.reason = heartbeat.store_error();
  } else if (!report.generator.pause_reason.empty()) {
    report.state = CoordinatorState::kPaused;
    report.reason = report.generator.pause_reason;
  } else if (!report.generator.impairment_reason.empty()) {
    report.state = CoordinatorState::kImpaired;
    report.reason = report.generator.impairment_reason;
  }
  return report;
}

proto::HeartbeatCapacity EncodeCapacity(const RequestLogOptions& options,
                                        std::span<const DeviceReport> devices) {
  const uint32_t parity_count =
      options.device_count - std::min(options.device_count, options.data_shard_count);
  const CacheCapacity capacity = FitCapacityToDevices(options.capacity, devices, parity_count / 2);
  proto::HeartbeatCapacity message;
  message.set_block_count(capacity.block_count);
  message.set_session_count(capacity.session_count);
  message.set_max_request_token_count(capacity.max_request_token_count);
  message.set_max_acknowledged_token_count(capacity.max_acknowledged_token_count);
  return message;
}

// Returns an empty string unless the coordinator is in quarantine.
std::string DescribeQuarantine(const StationState& state, uint32_t id) {
  if (!state.IsQuarantined(id)) return {};
  return "it is in quarantine: " + state.GetAuditLedger().standings.at(id).fault_reason;
}

// The store decides this, whatever the coordinator reports.
void MarkQuarantine(const std::string& reason, CoordinatorReport& report) {
  report.is_quarantined = !reason.empty();
  if (reason.empty() || report.state <= CoordinatorState::kRecovering) return;
  report.state = CoordinatorState::kImpaired;
  report.reason = reason;
  // A drain command waits for its own reason.
  if (report.generator.impairment_reason != kDrainedReason)
    report.generator.impairment_reason = reason;
}

// Every commit waits for the leader, so an impaired one would delay all owners' tokens. A paused
// one may have also lost its link to a follower. Only the third coordinator could then compute,
// and an audit needs two.
bool ShouldTransferLeadership(std::span<const CoordinatorView> views, uint32_t own_id,
                              Duration state_duration) {
  if (views[own_id].IsImpaired()) return true;
  return views[own_id].IsPaused() && state_duration >= kHandoverDelay &&
         std::ranges::any_of(views, [](const CoordinatorView& view) {
           return view.report.state == CoordinatorState::kRecovering;
         });
}

bool HasOtherReadyAssigner(std::span<const CoordinatorView> views, uint32_t own_id) {
  return std::ranges::any_of(views, [&](const CoordinatorView& view) {
    return view.can_assign && view.IsReady() && &view != &views[own_id];
  });
}

void ReadPlanningFields(const proto::Heartbeat& heartbeat, CoordinatorView& view) {
  view.can_assign = heartbeat.can_assign();
  const proto::HeartbeatCapacity& capacity = heartbeat.capacity();
  view.capacity = {capacity.block_count(), capacity.session_count(),
                   capacity.max_request_token_count(), capacity.max_acknowledged_token_count()};
  const auto& hashes = heartbeat.readers().request_hashes();
  view.read_request_hashes.assign(hashes.begin(), hashes.end());
}

}  // namespace

CoordinatorMonitor::CoordinatorMonitor(const RequestLogOptions& options, EventLoop& loop,
                                       Transport& transport, store::KeyValueStore& store,
                                       Mirror& mirror, EventLoop::Task on_peer_lost)
    : options_(options),
      loop_(loop),
      transport_(transport),
      store_(store),
      mirror_(mirror),
      on_peer_lost_(std::move(on_peer_lost)),
      peers_(options.coordinator_count),
      liveness_(options.coordinator_count, kCoordinatorSilenceTimeout),
      direct_links_(options.coordinator_count, kRelayDelay),
      views_(options.coordinator_count),
      generator_status_time_(loop.GetTime()),
      lag_meter_(loop) {
  transport_.SetHandler(*this);
  SendHeartbeats();
}

void CoordinatorMonitor::SetGeneratorStatus(GeneratorStatus status) {
  lag_meter_.RecordRoundTotals(status.round_totals);
  last_device_budgets_.resize(status.devices.size());
  for (size_t slot = 0; slot < status.devices.size(); ++slot) {
    const DeviceReport& report = status.devices[slot];
    DeviceReport& budget = last_device_budgets_[slot];
    budget.state = report.state;
    if (report.board.memory_bytes) budget.board.memory_bytes = report.board.memory_bytes;
  }
  generator_status_ = std::move(status);
  generator_status_time_ = loop_.GetTime();
}

void CoordinatorMonitor::SetReadRequests(std::vector<uint32_t> request_hashes) {
  std::ranges::sort(request_hashes);
  request_hashes.erase(std::unique(request_hashes.begin(), request_hashes.end()),
                       request_hashes.end());
  read_request_hashes_ = std::move(request_hashes);
}

bool CoordinatorMonitor::IsAlive(uint32_t id) const {
  return id == options_.coordinator_id || liveness_.IsAlive(id, loop_.GetTime());
}

bool CoordinatorMonitor::HasListened() const {
  return loop_.GetTime() - listening_since_ >= kCoordinatorSilenceTimeout;
}

bool CoordinatorMonitor::HearsMajority() const {
  const uint32_t voter_count = store::GetVoterCount(options_.coordinator_count);
  uint32_t alive_count = 0;
  for (uint32_t id = 0; id < voter_count; ++id) alive_count += IsAlive(id) ? 1 : 0;
  return alive_count > voter_count / 2;
}

bool CoordinatorMonitor::CanAssign() const {
  bool hears_all = true;
  for (uint32_t id = 0; id < peers_.size(); ++id) hears_all &= IsAlive(id);
  // Silence means nothing to a coordinator that has not been listening, or that is itself cut off.
  return (HasListened() || hears_all) && HearsMajority() &&
         mirror_.GetState().HasClusterVersion() && mirror_.CheckFreshness(kMaxMirrorAge).IsOk();
}

bool CoordinatorMonitor::IsAssigner() const {
  const auto first = std::find_if(views_.begin(), views_.end(),
                                  [](const CoordinatorView& view) { return view.can_assign; });
  return first - views_.begin() == options_.coordinator_id &&
         loop_.GetTime() - last_send_time_ < kCoordinatorSilenceTimeout / 2;
}

Status CoordinatorMonitor::CheckStreamsAllowed() const {
  if (const std::string reason = DescribeQuarantine(mirror_.GetState(), options_.coordinator_id);
      !reason.empty()) {
    return MakeError(StatusCode::kUnavailable, "this coordinator takes no requests; {}", reason);
  }
  if (!demotion_.stream_closure_cause) return {};
  return {StatusCode::kUnavailable, DescribeDemotion(demotion_.stream_closure_cause)};
}

void CoordinatorMonitor::AddPeerSamples(DemotionInput& input) const {
  bool has_ready_follower = false;
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    const proto::Heartbeat& heartbeat = peers_[id].heartbeat;
    if (id == options_.coordinator_id || !IsAlive(id) || !heartbeat.has_lag()) continue;
    const CoordinatorReport report = MakeReport(heartbeat);
    const bool serves_clients = heartbeat.store_error().empty() &&
                                report.model_digest == options_.model_digest &&
                                report.generator.impairment_reason != kDrainedReason &&
                                !mirror_.GetState().IsQuarantined(id);
    const bool is_ready = serves_clients && report.state == CoordinatorState::kReady;
    has_ready_follower |= is_ready && !report.is_leader;
    input.is_leader_suspect |= !is_ready && report.is_leader;
    if (!serves_clients) continue;
    LagSample& peer = (is_ready ? input.ready_peers : input.unready_peers)
                          .emplace_back(DecodeLagSample(heartbeat.lag()));
    // A peer that has just started, and ended an outage of the store, did not measure it.
    if (views_[id].report.state <= CoordinatorState::kRecovering ||
        input.time - peers_[id].state_time < kWorstSampleWindow) {
      peer.replica_delay = std::max(peer.replica_delay, input.own.replica_delay);
    }
  }
  input.is_leader_suspect |= !has_ready_follower;
}

void CoordinatorMonitor::ApplyDemotionRule() {
  const TimePoint time = loop_.GetTime();
  // While this process was stopped, it could not have received a confirmation.
  const auto [current, recent_worst] =
      lag_meter_.MeasureLag(std::min(mirror_.GetConfirmationDelay(), time - listening_since_),
                            generator_status_.ping_delay);
  reported_lag_ = recent_worst;
  DemotionInput input{.time = time,
                      .own = current,
                      .hears_majority = HearsMajority(),
                      .is_superseded = IsSuperseded(options_.coordinator_id)};
  input.own.has_running_jobs = generator_status_.running_job_count > 0;
  AddPeerSamples(input);
  const Demotion previous = std::exchange(demotion_, UpdateDemotion(demotion_, input));
  if (demotion_.stream_closure_cause && !previous.stream_closure_cause) {
    spdlog::info("this coordinator closes its streams: {}",
                 DescribeDemotion(demotion_.stream_closure_cause));
  }
  if (demotion_.cause != previous.cause) LogDemotion(demotion_, input);
}

proto::Heartbeat CoordinatorMonitor::MakeHeartbeat() {
  const TimePoint time = loop_.GetTime();
  proto::Heartbeat heartbeat;
  heartbeat.set_coordinator_id(options_.coordinator_id);
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    if (direct_links_.IsAlive(id, time)) {
      heartbeat.set_heard_mask(heartbeat.heard_mask() | 1U << id);
    }
  }
  heartbeat.set_model_digest(std::string(ViewText(options_.model_digest)));
  heartbeat.set_store_error(mirror_.CheckFreshness(kMaxMirrorAge).GetMessage());
  heartbeat.set_is_leader(store_.IsLeader());
  if (options_.read_board)
    *heartbeat.mutable_board() = protocol::EncodeBoardReadings(options_.read_board());
  *heartbeat.mutable_generator() = EncodeGeneratorStatus(generator_status_);
  *heartbeat.mutable_lag() = EncodeLagSample(reported_lag_);
  // Damaged memory needs a new board, so a temporary demotion must not hide it.
  const bool is_quarantined = mirror_.GetState().IsQuarantined(options_.coordinator_id);
  if (generator_status_.impairment_reason.empty() && !is_quarantined && !is_drained_) {
    heartbeat.mutable_generator()->set_impairment_reason(DescribeDemotion(demotion_.cause));
    heartbeat.set_demotion_rank(demotion_.GetRank());
  }
  if (demotion_.stream_closure_cause && !heartbeat.store_error().empty()) {
    heartbeat.mutable_store_error()->insert(
        0, DescribeDemotion(demotion_.stream_closure_cause) + "; ");
  }
  if (is_quarantined) heartbeat.mutable_generator()->set_impairment_reason("it is in quarantine");
  if (is_drained_) heartbeat.mutable_generator()->set_impairment_reason(kDrainedReason);
  const bool defers_assignment = !heartbeat.generator().impairment_reason().empty() &&
                                 HasOtherReadyAssigner(views_, options_.coordinator_id);
  heartbeat.set_can_assign(!defers_assignment && CanAssign());
  if (time - generator_status_time_ > kGeneratorTimeout) {
    heartbeat.mutable_generator()->set_pause_reason("the coordinator's engine does not respond");
    heartbeat.mutable_generator()->clear_max_delegation_token_count();
  }
  if (mirror_.IsLoaded()) {
    heartbeat.set_revision(mirror_.GetRevision());
    heartbeat.set_checksum(mirror_.GetChecksum().FindChecksum(mirror_.GetRevision()).value_or(0));
  }
  heartbeat.set_max_cluster_version(kMaxClusterVersion);
  heartbeat.set_differing_mask(differing_mask_);
  *heartbeat.mutable_capacity() = EncodeCapacity(options_, last_device_budgets_);
  heartbeat.mutable_readers()->mutable_request_hashes()->Add(read_request_hashes_.begin(),
                                                             read_request_hashes_.end());
  return heartbeat;
}

void CoordinatorMonitor::SendHeartbeats() {
  const TimePoint time = loop_.GetTime();
  if (time - last_send_time_ >= kCoordinatorSilenceTimeout / 2) {
    listening_since_ = time;
    for (Peer& peer : peers_) peer.state_time = time;
    // A process that rarely runs may stall again before its next tick, and so never be demoted.
    if (last_send_time_ != TimePoint()) {
      loop_.ScheduleTask(kInputDrainTime, guard_.WrapCallback([this] {
        UpdateViews();
        SendHeartbeats();
      }));
    }
  }
  last_send_time_ = time;
  CompareChecksums();
  ApplyDemotionRule();
  Peer& self = peers_[options_.coordinator_id];
  self.heartbeat = MakeHeartbeat();
  self.heartbeat_time = time;
  const std::string header = self.heartbeat.SerializeAsString();
  for (uint32_t id = 0; id < peers_.size(); ++id) SendFrame(id, header);
  UpdateViews();
  const uint32_t own_id = options_.coordinator_id;
  if (!demotion_.cause && !ShouldTransferLeadership(views_, own_id, time - self.state_time)) return;
  for (uint32_t id = 0; id < views_.size(); ++id) {
    if (id != own_id && views_[id].IsReady() && peers_[id].heartbeat.demotion_rank() == 0)
      store_.TransferLeadership(id);
  }
}

void CoordinatorMonitor::SendFrame(uint32_t id, const std::string& header) {
  if (id == options_.coordinator_id || transport_.GetQueuedBytes(id) > kMaxQueuedBytes) return;
  transport_.SendFrame(id, {.header = header});
}

// Only a request's standby has its open block, so the answers of two coordinators must not move at
// once. A coordinator that has just died counts as one of the two.
void CoordinatorMonitor::LimitDemotions(std::vector<CoordinatorReport>& reports) {
  std::vector<uint32_t> ids;
  bool has_recent_failure = false;
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    const Peer& peer = peers_[id];
    if (reports[id].state == CoordinatorState::kImpaired && peer.heartbeat.demotion_rank() > 0)
      ids.push_back(id);
    has_recent_failure |= !IsAlive(id) && peer.heartbeat_time &&
                          loop_.GetTime() - *peer.heartbeat_time < kTakeoverTime;
  }
  const auto first = std::ranges::max_element(ids, {}, [this](uint32_t id) {
    return std::pair(peers_[id].heartbeat.demotion_rank(), id == demoted_id_);
  });
  const bool takes_effect = first != ids.end() && (*first == demoted_id_ || !has_recent_failure);
  demoted_id_ = takes_effect ? std::optional(*first) : std::nullopt;
  superseded_mask_ = 0;
  for (const uint32_t id : ids) {
    if (id == demoted_id_) continue;
    superseded_mask_ |= 1U << id;
    reports[id].state = CoordinatorState::kReady;
    reports[id].reason = reports[id].generator.impairment_reason = "";
  }
}

void CoordinatorMonitor::UpdateViews() {
  std::vector<CoordinatorReport> reports(peers_.size());
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    if (IsAlive(id)) reports[id] = MakeReport(peers_[id].heartbeat);
  }
  reports[options_.coordinator_id].generator.round_totals = generator_status_.round_totals;
  LimitDemotions(reports);
  MarkOtherModels(mirror_.GetState().GetMaintenance(), reports);
  for (uint32_t id = 0; id < peers_.size(); ++id) UpdateView(id, std::move(reports[id]));
}

void CoordinatorMonitor::UpdateView(uint32_t id, CoordinatorReport report) {
  const TimePoint time = loop_.GetTime();
  Peer& peer = peers_[id];
  MarkQuarantine(DescribeQuarantine(mirror_.GetState(), id), report);
  CoordinatorView view{.report = std::move(report)};
  if (peer.heartbeat_time) view.report.silence_time = time - *peer.heartbeat_time;
  if (view.IsAlive()) ReadPlanningFields(peer.heartbeat, view);
  view.max_cluster_version = peer.heartbeat.max_cluster_version();
  if (view.IsReady()) peer.last_ready_time = time;
  if (!view.IsAlive() || !view.report.generator.impairment_reason.empty())
    peer.last_ready_time.reset();
  if (view.report.state != views_[id].report.state) peer.state_time = time;
  view.is_usable = peer.last_ready_time && time - *peer.last_ready_time < kHandoverDelay;
  view.is_stable =
      (view.IsReady() || view.IsImpaired()) && time - peer.state_time >= kHandoverDelay;
  if (view.IsImpaired() && !views_[id].IsImpaired()) {
    spdlog::warn("coordinator {} is impaired: {}", id, view.report.reason);
  }
  if (view.IsAlive() != views_[id].IsAlive() && id != options_.coordinator_id) {
    spdlog::info("coordinator {} is {}", id, view.IsAlive() ? "reachable" : "unreachable");
  }
  views_[id] = std::move(view);
}

void CoordinatorMonitor::CompareChecksums() {
  std::vector<uint32_t> differing_voters;
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    Peer& peer = peers_[id];
    if (!mirror_.IsLoaded() || !IsAlive(id) || peer.heartbeat.revision() == 0) {
      peer.sample.reset();
      differing_mask_ &= ~(1U << id);
    } else if (peer.sample && peer.sample->revision <= mirror_.GetRevision()) {
      if (const auto checksum = mirror_.GetChecksum().FindChecksum(peer.sample->revision)) {
        differing_mask_ &= ~(1U << id);
        if (*checksum != peer.sample->checksum) differing_mask_ |= 1U << id;
      }
      peer.sample.reset();
    }
    if (HasBit(differing_mask_, id) && id < store::GetVoterCount(peers_.size())) {
      differing_voters.push_back(id);
    }
  }
  if (differing_voters.size() < 2) return;
  const uint32_t first = differing_voters[0];
  const uint32_t second = differing_voters[1];
  if (HasBit(peers_[first].heartbeat.differing_mask(), second) ||
      HasBit(peers_[second].heartbeat.differing_mask(), first)) {
    return;
  }
  mirror_.RepairDivergence(MakeError(StatusCode::kCorruption,
                                     "its content differs from that of coordinators {} and {}",
                                     first, second));
}

void CoordinatorMonitor::OnConnected(const PeerIdentity& peer) {
  SendFrame(peer.index, MakeHeartbeat().SerializeAsString());
}

void CoordinatorMonitor::OnFrame(uint32_t peer_index, Frame frame) {
  proto::Heartbeat heartbeat;
  if (!heartbeat.ParseFromString(frame.header)) return;
  const uint32_t sender_id = heartbeat.coordinator_id();
  if (sender_id >= peers_.size() || sender_id == options_.coordinator_id) return;
  Peer& sender = peers_[sender_id];
  liveness_.RecordMessage(sender_id, loop_.GetTime());
  if (!sender.sample && heartbeat.revision() != 0) {
    sender.sample = {heartbeat.revision(), heartbeat.checksum()};
  }
  sender.heartbeat = std::move(heartbeat);
  sender.heartbeat_time = loop_.GetTime();
  sender.is_relayed = sender_id != peer_index;
  sender.is_disconnected = false;
  if (sender.is_relayed) return;
  direct_links_.RecordMessage(sender_id, loop_.GetTime());
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    if (id != sender_id && IsAlive(id) && !HasBit(peers_[id].heartbeat.heard_mask(), sender_id)) {
      SendFrame(id, frame.header);
    }
  }
  if (!ConfirmDisconnections()) return;
  SendHeartbeats();
  on_peer_lost_();
}

// The fault may be in this coordinator's own link.
bool CoordinatorMonitor::ConfirmDisconnections() {
  uint32_t heard_mask = 0;
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    if (id != options_.coordinator_id && IsAlive(id) && !peers_[id].is_disconnected)
      heard_mask |= peers_[id].heartbeat.heard_mask();
  }
  bool has_lost_peer = false;
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    if (!peers_[id].is_disconnected || !IsAlive(id) || HasBit(heard_mask, id)) continue;
    liveness_.RecordDisconnection(id);
    has_lost_peer = true;
  }
  return has_lost_peer;
}

void CoordinatorMonitor::OnDisconnected(uint32_t peer_index) {
  if (peer_index >= peers_.size()) return;
  // A link that times out while the peer's heartbeats are being relayed says nothing new.
  peers_[peer_index].is_disconnected = !peers_[peer_index].is_relayed;
  ConfirmDisconnections();
  direct_links_.RecordDisconnection(peer_index);
  SendHeartbeats();
  on_peer_lost_();
}

}  // namespace codedlm::coordinator
