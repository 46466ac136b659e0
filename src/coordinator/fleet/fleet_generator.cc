#include "coordinator/fleet/fleet_generator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "coordinator/fleet/job_messages.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::seconds;

constexpr Duration kOfferInterval = std::chrono::milliseconds(500);
constexpr Duration kPeerTimeout = seconds(3);
// Replaces kPeerTimeout until an announced frame has arrived, which delays the offers behind it.
constexpr Duration kLargeFrameTimeout = seconds(60);
// A shorter pause of the engine moves no job, because a move recomputes the job's cache.
constexpr Duration kPauseDelay = seconds(1);
// For this long, a paused engine keeps the jobs that have a standby, which needs no recomputation.
constexpr Duration kStandbyDelay = seconds(3);
// Hosted jobs outlast the shortest demotion, because their recomputation takes longer than that.
constexpr Duration kImpairmentDelay = seconds(4);
// The jobs of a burst arrive within this time. Placing them together shortens the longest answer by
// about a tenth; see journal/fleet.md.
constexpr Duration kPlacementDelay = std::chrono::milliseconds(250);
constexpr Duration kEngineTimeout = seconds(30);
// The delay doubles while a peer returns jobs without producing a token.
constexpr Duration kMinRetryDelay = seconds(2);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(10);
// A delegated job without a token for this long, plus a slow prefill of its tokens, is recalled.
constexpr Duration kProgressTimeout = seconds(60);
constexpr int kMaxMovesPerTick = 8;
constexpr size_t kMinLargeFrameBytes = 8 << 10;  // Takes 2 s at 32 kbit/s.
// Three coordinators keep fewer jobs local by default, so an equally fast idle peer would get one.
constexpr uint64_t kMinBusyStationJobCount = 3 * station::kDefaultMinLocalJobCount + 1;
constexpr uint32_t kMaxCountedSlotCount = 1024;  // Of one peer, so that their sum cannot overflow.

}  // namespace

FleetGenerator::FleetGenerator(FleetOptions options, EventLoop& loop, Transport& peers,
                               Generator& engine)
    : options_(std::move(options)),
      loop_(loop),
      transport_(peers),
      engine_(engine),
      host_(options_, peers, engine, engine_prefixes_),
      peers_(options_.peer_names.size()),
      timer_(loop, kOfferInterval, [this] { RunTick(); }) {
  transport_.SetHandler(*this);
}

void FleetGenerator::SetModel(const Digest& model_digest, text::TextCodec codec,
                              uint64_t max_session_token_count, BlockNamer namer) {
  options_.model_digest = model_digest;
  options_.codec = std::move(codec);
  options_.namer = std::move(namer);
  options_.max_session_token_count = max_session_token_count;
}

void FleetGenerator::ClearModel() {
  options_.model_digest = {};
  is_engine_ready_ = false;
  for (uint32_t index = 0; index < peers_.size(); ++index) host_.ReturnJobs(index);
}

bool FleetGenerator::IsEngineReady() const {
  return is_engine_ready_ && loop_.GetTime() - engine_status_time_ < kEngineTimeout;
}

bool FleetGenerator::HasEnginePaused() const {
  return !IsEngineReady() && loop_.GetTime() - engine_ready_time_ >= kPauseDelay;
}

uint32_t FleetGenerator::CountOwnJobs(std::optional<uint32_t> peer_index) const {
  return std::count_if(jobs_.begin(), jobs_.end(),
                       [&](const auto& entry) { return entry.second.peer_index == peer_index; });
}

uint32_t FleetGenerator::CountOwnBlocks(std::optional<uint32_t> peer_index) const {
  uint32_t block_count = 0;
  for (const auto& [request_id, own] : jobs_) {
    if (own.peer_index == peer_index) block_count += CountJobBlocks(own.job);
  }
  return block_count;
}

std::pair<uint32_t, uint32_t> FleetGenerator::MeasureBackgroundLoad() const {
  std::pair<uint32_t, uint32_t> load;
  for (const auto& [request_id, own] : jobs_) {
    if (!own.peer_index && own.job.is_background)
      load = {load.first + 1, load.second + CountJobBlocks(own.job)};
  }
  return load;
}

uint32_t FleetGenerator::GetHostingJobLimit(bool is_adoption) const {
  if (!IsEngineReady() || is_engine_full_ || is_impaired_) return 0;
  return std::min(options_.max_hosting_job_count * (is_adoption ? 2 : 1), engine_session_limit_);
}

uint32_t FleetGenerator::CountFreeHostingSlots(bool is_adoption, uint32_t preempted_count) const {
  const uint32_t job_limit = GetHostingJobLimit(is_adoption);
  return job_limit - std::min(job_limit, CountForegroundJobs() - preempted_count);
}

uint32_t FleetGenerator::CountFreeHostingBlocks(uint32_t preempted_count) const {
  return engine_block_limit_ -
         std::min(engine_block_limit_, CountForegroundBlocks() - preempted_count);
}

uint32_t FleetGenerator::CountFreePeerBlocks(uint32_t peer_index) const {
  const proto::FleetOffer& offer = *peers_[peer_index].offer;
  return offer.block_limit() - std::min(offer.block_limit(), CountOwnBlocks(peer_index));
}

uint32_t FleetGenerator::GetMaxPeerTokenCount(uint32_t peer_index) const {
  // A job reserves only its full blocks.
  const uint64_t free_token_count =
      (uint64_t{CountFreePeerBlocks(peer_index)} + 1) * model::kBlockPositions - 1;
  return std::min<uint64_t>(free_token_count, peers_[peer_index].offer->max_total_token_count());
}

bool FleetGenerator::IsPeerRemoved(uint32_t peer_index) const {
  const std::string& name = options_.peer_names[peer_index];
  return name.empty() || (is_removed_ && is_removed_(name));
}

PeerStationState FleetGenerator::GetPeerState(uint32_t peer_index) const {
  const Peer& peer = peers_[peer_index];
  if (!peer.offer || IsPeerRemoved(peer_index)) return PeerStationState::kUnreachable;
  if (ReadDigest(peer.offer->model_digest()) != options_.model_digest) {
    return PeerStationState::kOtherModel;
  }
  if (!peer.offer->is_ready() || IsPeerQuarantined(peer_index)) return PeerStationState::kPaused;
  const bool has_room = CountOwnJobs(peer_index) < peer.offer->job_limit() &&
                        CountFreePeerBlocks(peer_index) > 0 &&
                        loop_.GetTime() >= peer.backoff.end_time;
  return has_room ? PeerStationState::kReady : PeerStationState::kBusy;
}

bool FleetGenerator::HasReadyPeer() const {
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (MayDelegateTo(index)) return true;
  }
  return false;
}

bool FleetGenerator::IsAwaitingStandby(const OwnJob& own) const {
  return !own.peer_index && own.standby_id && !IsEngineReady() &&
         loop_.GetTime() - engine_ready_time_ < kStandbyDelay;
}

// The assigner counts only this station's requests, and expects its memory to be free for them.
void FleetGenerator::ReturnExcessHostedJobs() {
  while (host_.GetJobCount() > 0 &&
         (CountEngineBlocks() > engine_block_limit_ || CountEngineJobs() > engine_session_limit_)) {
    host_.ReturnNewestJob();
  }
}

void FleetGenerator::StartJob(InferenceJob job) {
  StopJob(job.request_id);
  // After a failover, this coordinator or its counterpart at the answer's station is probably the
  // standby, and has the cache state.
  const bool is_taken_over =
      HasStartedAnswer(job) &&
      (job.last_station_name.empty() || job.last_station_name == options_.station_name);
  OwnJob own{.job = std::move(job)};
  if (const std::optional<uint32_t> peer_index = FindAdoptingPeer(own)) {
    return AssignJob(std::move(own), peer_index, /*is_adoption=*/true);
  }
  const uint32_t job_count = own.job.is_background ? CountEngineJobs() : CountForegroundJobs();
  const bool stays_local = is_taken_over || job_count < options_.min_local_job_count;
  // The jobs on a paused engine get the free slots of peers in their order.
  if ((HasEnginePaused() ? CountOwnJobs(std::nullopt) > 0 : stays_local) || !HasReadyPeer()) {
    return AssignJob(std::move(own), std::nullopt);
  }
  if (unassigned_jobs_.empty()) {
    loop_.ScheduleTask(kPlacementDelay, guard_.WrapCallback([this] {
      AssignJobs(std::exchange(unassigned_jobs_, {}));
    }));
  }
  unassigned_jobs_.push_back(std::move(own));
}

void FleetGenerator::StopJob(std::string request_id) {
  std::erase_if(unassigned_jobs_,
                [&](const OwnJob& own) { return own.job.request_id == request_id; });
  const auto node = jobs_.extract(request_id);
  if (!node || !node.mapped().peer_index) return engine_.StopJob(std::move(request_id));
  proto::FleetMessage message;
  message.set_stop_job_id(node.mapped().job_id);
  SendMessage(*node.mapped().peer_index, message);
}

void FleetGenerator::SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) {
  for (OwnJob& own : unassigned_jobs_) {
    if (own.job.request_id == request_id) own.standby_id = coordinator_id;
  }
  const auto position = jobs_.find(request_id);
  if (position == jobs_.end()) return;
  position->second.standby_id = coordinator_id;
  SendStandby(position->second);
}

void FleetGenerator::SendStandby(const OwnJob& own) {
  if (!own.peer_index) return engine_.SetStandby(own.job.request_id, own.standby_id);
  proto::FleetMessage message;
  message.mutable_standby()->set_job_id(own.job_id);
  if (own.standby_id) message.mutable_standby()->set_coordinator_id(*own.standby_id);
  SendMessage(*own.peer_index, message);
}

void FleetGenerator::SetSlotRecords(std::vector<SlotRecord> records) {
  engine_.SetSlotRecords(std::move(records));
}

bool FleetGenerator::AppendToken(OwnJob& own, const GeneratedToken& token) {
  InferenceJob& job = own.job;
  if (token.answer_index != job.tokens.size() - job.prompt_token_count) return false;
  own.job_copies.ApplyChange(job, [&](InferenceJob& copy) { copy.tokens.push_back(token.token); });
  own.prefill_token_count = 0;
  own.decline_count = 0;
  own.crash_count = 0;
  own.lost_peers.clear();
  if (token.finish_reason) jobs_.erase(token.request_id);
  return true;
}

void FleetGenerator::OnTokens(std::vector<GeneratedToken> tokens) {
  host_.ForwardTokens(tokens);
  std::vector<GeneratedToken> own_tokens;
  for (GeneratedToken& token : tokens) {
    const auto position = jobs_.find(token.request_id);
    if (position == jobs_.end() || position->second.peer_index) continue;
    token.station_name = options_.station_name;
    if (AppendToken(position->second, token)) own_tokens.push_back(std::move(token));
  }
  if (!own_tokens.empty()) listener_->OnTokens(std::move(own_tokens));
}

void FleetGenerator::OnStatus(GeneratorStatus status) {
  engine_status_time_ = loop_.GetTime();
  is_engine_ready_ = status.pause_reason.empty();
  station_load_ = sibling_load_;
  station_load_.AddEngine(status);
  pass_meter_.RecordLoad(station_load_, engine_status_time_);
  recent_start_count_ = 0;
  is_engine_full_ = status.waiting_job_count > 0;
  is_background_paused_ = status.is_background_paused;
  engine_block_limit_ = status.block_limit;
  engine_session_limit_ = status.session_limit;
  if (is_engine_full_) ReturnExcessHostedJobs();
  if (is_engine_ready_) engine_ready_time_ = engine_status_time_;
  if (HasEnginePaused()) {
    MoveJobsFromEngine();
    PreemptJobsAtPeers();
  }
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (options_.peer_names[index].empty()) continue;
    status.peer_stations.push_back({options_.peer_names[index], GetPeerState(index),
                                    CountOwnJobs(index), host_.CountJobs(index),
                                    host_.CountBackgroundJobs(index)});
    if (!MayDelegateTo(index)) continue;
    status.free_delegation_slot_count +=
        std::min(peers_[index].offer->job_limit() - CountOwnJobs(index), kMaxCountedSlotCount);
    status.max_delegation_token_count =
        std::max(status.max_delegation_token_count, GetMaxPeerTokenCount(index));
  }
  for (const auto& [request_id, own] : jobs_) {
    if (own.peer_index) status.delegated_request_ids.insert(request_id);
  }
  listener_->OnStatus(std::move(status));
}

void FleetGenerator::OnAccusation(Accusation accusation) {
  listener_->OnAccusation(std::move(accusation));
}

void FleetGenerator::OnReplacementConnected(uint32_t slot, uint32_t generation) {
  listener_->OnReplacementConnected(slot, generation);
}

void FleetGenerator::RecallStalledJobs() {
  std::vector<std::pair<uint32_t, uint64_t>> stalled_jobs;
  for (auto& [request_id, own] : jobs_) {
    // MoveDelayedJob moves a paused job as soon as another target can run it.
    if (own.job.is_background && IsBackgroundPaused(own.peer_index))
      own.progress_time = loop_.GetTime();
    const Duration timeout = kProgressTimeout + kMaxPrefillTokenTime * own.job.tokens.size();
    if (own.peer_index && loop_.GetTime() - own.progress_time > timeout) {
      ++own.crash_count;
      stalled_jobs.emplace_back(*own.peer_index, own.job_id);
    }
  }
  for (const auto& [peer_index, job_id] : stalled_jobs) HandleReturnedJob(peer_index, job_id);
}

bool FleetGenerator::HasPeerTimedOut(uint32_t peer_index) const {
  const Peer& peer = peers_[peer_index];
  const Duration timeout = peer.has_announced_large_frame ? kLargeFrameTimeout : kPeerTimeout;
  return peer.offer && loop_.GetTime() - peer.heard_time > timeout;
}

void FleetGenerator::RunTick() {
  is_impaired_ = impairment_check_ && impairment_check_();
  if (!is_impaired_) unimpaired_time_ = loop_.GetTime();
  sibling_load_ = get_sibling_load_();
  RecallStalledJobs();
  bool has_busy_peer = false;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (HasPeerTimedOut(index)) DropPeer(index);
    SendOffer(index);
    if (HasEnginePaused() || loop_.GetTime() - unimpaired_time_ > kImpairmentDelay)
      host_.ReturnJobs(index);
    has_busy_peer |= peers_[index].offer && CountStationJobs(index) >= kMinBusyStationJobCount;
  }
  if (has_busy_peer && station_load_.job_count == 0) pass_meter_.RecordAvoidance(kOfferInterval);
  for (int count = 0; count < kMaxMovesPerTick; ++count) {
    if (!(IsEngineReady() || HasEnginePaused()) || !MoveDelayedJob()) break;
  }
}

void FleetGenerator::DropPeer(uint32_t peer_index) {
  Peer& peer = peers_[peer_index];
  if (peer.offer) spdlog::info("peer station {} is unreachable", options_.peer_names[peer_index]);
  const PeerProcess process{peer_index, peer.offer ? peer.offer->process_id() : 0};
  peer.offer.reset();
  host_.ReturnJobs(peer_index);
  std::vector<OwnJob> jobs;
  for (const auto& [request_id, own] : jobs_) {
    if (own.peer_index == peer_index) jobs.push_back(own);
  }
  for (OwnJob& own : jobs) {
    // A peer that was silent before it got the job has not failed because of that job.
    if (own.progress_time - peer.heard_time < 2 * kOfferInterval) own.lost_peers.push_back(process);
    StopJob(own.job.request_id);
  }
  AssignJobs(std::move(jobs));
}

void FleetGenerator::SendOffer(uint32_t peer_index) {
  const uint32_t hosted_count = host_.CountJobs(peer_index);
  proto::FleetMessage message;
  proto::FleetOffer& offer = *message.mutable_offer();
  offer.set_model_digest(std::string(ViewText(options_.model_digest)));
  offer.set_is_ready(IsEngineReady());
  offer.set_other_job_count(CountEngineJobs() - hosted_count);
  offer.set_sibling_job_count(sibling_load_.job_count);
  offer.set_prefill_token_count(station_load_.prefill_token_count);
  offer.set_max_total_token_count(options_.GetMaxTotalTokenCount());
  offer.set_job_limit(hosted_count + CountFreeHostingSlots());
  offer.set_block_limit(host_.CountBlocks(peer_index) + CountFreeHostingBlocks());
  const auto [job_count, block_count] = host_.MeasurePreemptibleLoad(peer_index);
  offer.set_preemptive_job_limit(hosted_count +
                                 CountFreeHostingSlots(/*is_adoption=*/false, job_count));
  offer.set_preemptive_block_limit(host_.CountBlocks(peer_index) +
                                   CountFreeHostingBlocks(block_count));
  offer.set_is_background_paused(is_background_paused_);
  offer.set_process_id(options_.process_id);
  offer.set_mask_version(sampling::InferenceParameters::kMaskVersion);
  const PassSample sample = pass_meter_.GetSample(loop_.GetTime());
  offer.set_pass_microseconds(duration_cast<std::chrono::microseconds>(sample.pass_time).count());
  offer.set_pass_job_count(sample.job_count);
  for (const uint64_t name : engine_prefixes_.GetNames()) offer.add_shared_prefix_names(name);
  SendMessage(peer_index, message);
}

void FleetGenerator::SendMessage(uint32_t peer_index, const proto::FleetMessage& message) {
  if (message.ByteSizeLong() >= kMinLargeFrameBytes) {
    proto::FleetMessage announcement;
    announcement.set_precedes_large_frame(true);
    transport_.SendFrame(peer_index, {.header = announcement.SerializeAsString()});
  }
  transport_.SendFrame(peer_index, {.header = message.SerializeAsString()});
}

FleetGenerator::OwnJob* FleetGenerator::FindDelegatedJob(uint32_t peer_index, uint64_t job_id) {
  for (auto& [request_id, own] : jobs_) {
    if (own.peer_index == peer_index && own.job_id == job_id) return &own;
  }
  return nullptr;
}

void FleetGenerator::HandleOffer(uint32_t peer_index, const proto::FleetOffer& offer) {
  if (std::exchange(peers_[peer_index].offer, offer)) return;
  peers_[peer_index].contact_time = loop_.GetTime();
  spdlog::info("peer station {} is reachable", options_.peer_names[peer_index]);
  for (auto& [request_id, own] : jobs_) {
    std::erase(own.lost_peers, PeerProcess{peer_index, offer.process_id()});
  }
}

void FleetGenerator::HandleStartJob(uint32_t peer_index, const proto::FleetJob& message) {
  if (message.has_max_other_job_count() &&
      CountEngineJobs() - host_.CountJobs(peer_index) > message.max_other_job_count()) {
    SendOffer(peer_index);
    proto::FleetMessage reply;
    reply.set_declined_job_id(message.job_id());
    return SendMessage(peer_index, reply);
  }
  std::pair<uint32_t, uint32_t> preemptible_load;
  if (!message.is_background()) preemptible_load = host_.MeasurePreemptibleLoad(peer_index);
  const bool has_room = peers_[peer_index].offer &&
                        CountFreeHostingSlots(message.is_adoption(), preemptible_load.first) > 0 &&
                        ++recent_start_count_ <= 2 * options_.max_hosting_job_count;
  const uint32_t hosted_count = host_.GetJobCount();
  host_.StartJob(peer_index, message, has_room, CountFreeHostingBlocks(preemptible_load.second));
  if (host_.GetJobCount() == hosted_count) return;
  for (uint32_t count = 0; count < preemptible_load.first; ++count) {
    if (CountForegroundJobs() <= GetHostingJobLimit(message.is_adoption()) &&
        CountForegroundBlocks() <= engine_block_limit_)
      break;
    host_.ReturnNewestPreemptibleJob(peer_index);
  }
}

void FleetGenerator::HandleDeclinedJob(uint32_t peer_index, uint64_t job_id) {
  const OwnJob* own = FindDelegatedJob(peer_index, job_id);
  if (own == nullptr) return;
  // A peer that declines an unconditional job gets a retry delay, so that no job circles forever.
  if (own->decline_count >= kMaxDeclineCount) return HandleReturnedJob(peer_index, job_id);
  peers_[peer_index].prompts.RemovePrompt(job_id);
  std::vector<OwnJob> jobs = {std::move(jobs_.extract(own->job.request_id).mapped())};
  ++jobs.front().decline_count;
  AssignJobs(std::move(jobs));
}

void FleetGenerator::HandleTokens(uint32_t peer_index, const proto::FleetTokens& message) {
  std::vector<GeneratedToken> tokens;
  for (const proto::FleetTokens::Token& entry : message.tokens()) {
    if (IsPeerQuarantined(peer_index)) HandleReturnedJob(peer_index, entry.job_id());
    OwnJob* own = FindDelegatedJob(peer_index, entry.job_id());
    if (own == nullptr) continue;
    own->progress_time = loop_.GetTime();
    std::optional<GeneratedToken> token = ReadPeerToken(options_.codec, own->job, entry);
    if (!token || !AppendToken(*own, *token)) {
      spdlog::warn("peer station {} sent an impossible token", options_.peer_names[peer_index]);
      HandleReturnedJob(peer_index, entry.job_id());
      continue;
    }
    peers_[peer_index].backoff.delay = peers_[peer_index].background_backoff.delay = {};
    token->station_name = options_.peer_names[peer_index];
    tokens.push_back(*std::move(token));
  }
  if (!tokens.empty()) listener_->OnTokens(std::move(tokens));
}

void FleetGenerator::HandleReturnedJob(uint32_t peer_index, uint64_t job_id) {
  const OwnJob* own = FindDelegatedJob(peer_index, job_id);
  if (own == nullptr) return;
  Peer& peer = peers_[peer_index];
  // A peer whose own background jobs fill its memory still has room for a foreground job.
  RetryBackoff& backoff = own->job.is_background ? peer.background_backoff : peer.backoff;
  if (loop_.GetTime() >= backoff.end_time) {
    backoff.delay = IncreaseBackoff(backoff.delay, kMinRetryDelay, kMaxRetryDelay);
    backoff.end_time = loop_.GetTime() + backoff.delay;
  }
  if (own->prefill_token_count > 0) peer.prompts.RemovePrompt(job_id);
  std::vector<OwnJob> jobs = {*own};
  StopJob(own->job.request_id);
  AssignJobs(std::move(jobs));
}

void FleetGenerator::OnConnected(const PeerIdentity& peer) { SendOffer(peer.index); }

void FleetGenerator::OnFrame(uint32_t peer_index, Frame frame) {
  proto::FleetMessage message;
  if (peer_index >= peers_.size() || IsPeerRemoved(peer_index) ||
      !message.ParseFromString(frame.header))
    return;
  peers_[peer_index].heard_time = loop_.GetTime();
  peers_[peer_index].has_announced_large_frame = message.precedes_large_frame();
  switch (message.body_case()) {
    case proto::FleetMessage::kOffer:
      return HandleOffer(peer_index, message.offer());
    case proto::FleetMessage::kStartJob:
      return HandleStartJob(peer_index, message.start_job());
    case proto::FleetMessage::kStandby:
      return host_.SetStandby(peer_index, message.standby());
    case proto::FleetMessage::kDeclinedJobId:
      return HandleDeclinedJob(peer_index, message.declined_job_id());
    case proto::FleetMessage::kStopJobId:
      return host_.StopJob(peer_index, message.stop_job_id());
    case proto::FleetMessage::kTokens:
      return HandleTokens(peer_index, message.tokens());
    case proto::FleetMessage::kReturnedJobId:
      return HandleReturnedJob(peer_index, message.returned_job_id());
    case proto::FleetMessage::kPrecedesLargeFrame:
    case proto::FleetMessage::BODY_NOT_SET:
      return;
  }
}

void FleetGenerator::OnDisconnected(uint32_t peer_index) {
  if (peer_index < peers_.size()) DropPeer(peer_index);
}

}  // namespace codedlm::coordinator
