// The methods of FleetGenerator that decide where its own station's jobs run.

#include <algorithm>
#include <cmath>
#include <utility>

#include "coordinator/fleet/fleet_generator.h"
#include "coordinator/fleet/job_messages.h"

namespace codedlm::coordinator {
namespace {

// A move recomputes the job's cache, so a job stays at least this long, and then moves only if its
// answer would end kMinMoveSpeedup times sooner, at a peer that has been reachable for as long.
constexpr Duration kMinPlacementAge = std::chrono::seconds(5);
constexpr double kMinMoveSpeedup = 1.5;

}  // namespace

uint64_t FleetGenerator::CountStationJobs(std::optional<uint32_t> peer_index) const {
  const uint32_t engine_count = is_background_paused_ ? CountForegroundJobs() : CountEngineJobs();
  if (!peer_index) return uint64_t{sibling_load_.job_count} + engine_count;
  const proto::FleetOffer& offer = *peers_[*peer_index].offer;
  return uint64_t{offer.sibling_job_count()} + offer.other_job_count() + CountOwnJobs(peer_index);
}

// The station's report includes this coordinator's jobs, apart from the latest ones.
uint64_t FleetGenerator::CountPrefillTokens(std::optional<uint32_t> peer_index) const {
  uint64_t own_count = 0;
  for (const auto& [request_id, own] : jobs_) {
    if (own.peer_index == peer_index) own_count += own.prefill_token_count;
  }
  return std::max<uint64_t>(own_count, peer_index ? peers_[*peer_index].offer->prefill_token_count()
                                                  : station_load_.prefill_token_count);
}

bool FleetGenerator::IsBackgroundPaused(std::optional<uint32_t> peer_index) const {
  if (!peer_index) return is_background_paused_;
  return peers_[*peer_index].offer && peers_[*peer_index].offer->is_background_paused();
}

uint64_t FleetGenerator::CountPendingTokens(std::optional<uint32_t> peer_index) const {
  const uint64_t other_job_count = peer_index
                                       ? CountStationJobs(peer_index) - CountOwnJobs(peer_index)
                                       : uint64_t{sibling_load_.job_count} + host_.GetJobCount();
  uint64_t token_count = other_job_count * kExpectedAnswerTokenCount;
  for (const auto& [request_id, own] : jobs_) {
    if (own.job.is_background && IsBackgroundPaused(peer_index)) continue;
    if (own.peer_index == peer_index) token_count += EstimateAnswerTokenCount(own.job);
  }
  return token_count + CountPrefillTokens(peer_index);
}

PlacementTarget FleetGenerator::DescribeTarget(std::optional<uint32_t> peer_index) const {
  if (!peer_index) {
    const std::span<const uint64_t> names = engine_prefixes_.GetNames();
    return {.pending_token_count = CountPendingTokens(std::nullopt),
            .free_job_count = HasEnginePaused() ? 0 : UINT32_MAX,
            .max_total_token_count = UINT32_MAX,
            .prompts = &engine_prompts_,
            .job_count = CountStationJobs(std::nullopt),
            .station_name = options_.station_name,
            .shared_prefix_names = {names.begin(), names.end()}};
  }
  const proto::FleetOffer& offer = *peers_[*peer_index].offer;
  return {.pending_token_count = CountPendingTokens(peer_index),
          .free_job_count =
              MayDelegateTo(*peer_index) ? offer.job_limit() - CountOwnJobs(peer_index) : 0,
          .max_total_token_count = offer.max_total_token_count(),
          .prompts = &peers_[*peer_index].prompts,
          .free_block_count = CountFreePeerBlocks(*peer_index),
          .job_count = CountStationJobs(peer_index),
          .station_name = options_.peer_names[*peer_index],
          .shared_prefix_names = {offer.shared_prefix_names().begin(),
                                  offer.shared_prefix_names().end()},
          .accepts_background_jobs =
              loop_.GetTime() >= peers_[*peer_index].background_backoff.end_time};
}

FleetGenerator::Targets FleetGenerator::ListTargets() const {
  Targets list{{DescribeTarget(std::nullopt)}, {std::nullopt}};
  std::vector<PassSample> samples = {pass_meter_.GetSample(loop_.GetTime())};
  for (uint32_t offset = 0; offset < peers_.size(); ++offset) {
    const uint32_t index = (options_.first_peer_index + offset) % peers_.size();
    if (GetPeerState(index) < PeerStationState::kBusy) continue;
    list.targets.push_back(DescribeTarget(index));
    list.peer_indexes.emplace_back(index);
    const proto::FleetOffer& offer = *peers_[index].offer;
    samples.push_back(
        {std::chrono::microseconds(offer.pass_microseconds()), offer.pass_job_count()});
  }
  const std::vector<double> factors = ComputeSlowness(samples);
  for (size_t index = 0; index < factors.size(); ++index) {
    list.targets[index].slowness = factors[index];
    list.targets[index].is_background_paused = IsBackgroundPaused(list.peer_indexes[index]);
  }
  return list;
}

std::optional<uint32_t> FleetGenerator::FindAdoptingPeer(const OwnJob& own) const {
  const auto name = std::ranges::find(options_.peer_names, own.job.last_station_name);
  if (name == options_.peer_names.end() || options_.keep_prompts_local || !own.MayRunAtPeer())
    return std::nullopt;
  const uint32_t index = name - options_.peer_names.begin();
  if (GetPeerState(index) < PeerStationState::kBusy ||
      loop_.GetTime() < peers_[index].backoff.end_time)
    return std::nullopt;
  return index;
}

std::vector<std::optional<uint32_t>> FleetGenerator::ChoosePeers(
    std::span<const OwnJob> jobs) const {
  if (jobs.empty()) return {};
  const Targets list = ListTargets();
  std::vector<const InferenceJob*> inference_jobs;
  for (const OwnJob& own : jobs) {
    if (own.MayRunAtPeer()) inference_jobs.push_back(&own.job);
  }
  const std::vector<std::optional<size_t>> placement =
      PlanPlacement(inference_jobs, list.targets, options_.namer);
  auto next = placement.begin();
  std::vector<std::optional<uint32_t>> peer_indexes;
  for (const OwnJob& own : jobs) {
    const std::optional<size_t> target = own.MayRunAtPeer() ? *next++ : std::nullopt;
    peer_indexes.push_back(target ? list.peer_indexes[*target] : std::nullopt);
  }
  return peer_indexes;
}

void FleetGenerator::AssignJob(OwnJob own, std::optional<uint32_t> peer_index, bool is_adoption) {
  if (!own.job_copies.VerifyAndRepair(own.job)) {
    options_.damage->ReportDamage(DamageKind::kJob, "a job of the fleet is restored from a copy");
  }
  const std::string request_id = own.job.request_id;
  own.peer_index = peer_index;
  own.placement_time = own.progress_time = loop_.GetTime();
  own.job_id = peer_index ? ++delegated_job_count_ : 0;
  PromptHistory& prompts = peer_index ? peers_[*peer_index].prompts : engine_prompts_;
  PromptNames prompt(options_.namer, own.job.cache_scope, own.job.tokens);
  own.prefill_token_count = is_adoption ? 0 : prompts.CountUncachedTokens(prompt);
  prompts.AddPrompt(std::move(prompt), own.job_id);
  if (peer_index) {
    proto::FleetMessage message = MakeStartMessage(own.job, own.job_id, options_, *peer_index);
    message.mutable_start_job()->set_is_adoption(is_adoption);
    // Other stations may have chosen this peer from the same offer.
    if (!is_adoption && own.decline_count < kMaxDeclineCount) {
      message.mutable_start_job()->set_max_other_job_count(
          peers_[*peer_index].offer->other_job_count());
    }
    SendMessage(*peer_index, message);
  } else {
    engine_prefixes_.AddPrompt(options_.namer, own.job.tokens);
    engine_.StartJob(own.job);
  }
  if (own.standby_id) SendStandby(own);
  jobs_[request_id] = std::move(own);
}

void FleetGenerator::AssignJobs(std::vector<OwnJob> jobs) {
  const std::vector<std::optional<uint32_t>> peer_indexes = ChoosePeers(jobs);
  for (size_t index = 0; index < jobs.size(); ++index) {
    AssignJob(std::move(jobs[index]), peer_indexes[index]);
  }
}

uint32_t FleetGenerator::CountFreePeerSlots() const {
  uint32_t count = 0;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (MayDelegateTo(index))
      count += std::min(peers_[index].offer->job_limit() - CountOwnJobs(index), 1U << 16);
  }
  return count;
}

bool FleetGenerator::WaitsForPeer(const OwnJob& own) const {
  return !own.peer_index && own.MayRunAtPeer() && !IsAwaitingStandby(own);
}

void FleetGenerator::RecallBackgroundJobs() {
  int64_t missing_count = -int64_t{CountFreePeerSlots()};
  std::vector<OwnJob> jobs;
  for (const auto& [request_id, own] : jobs_) {
    if (!own.job.is_background && WaitsForPeer(own)) ++missing_count;
  }
  for (const auto& [request_id, own] : jobs_) {
    if (own.job.is_background && own.peer_index && --missing_count >= 0) jobs.push_back(own);
  }
  for (OwnJob& own : jobs) {
    StopJob(own.job.request_id);
    AssignJob(std::move(own), std::nullopt);
  }
}

void FleetGenerator::MoveJobsFromEngine() {
  RecallBackgroundJobs();
  if (!HasReadyPeer()) return;
  std::vector<OwnJob> jobs;
  for (const auto& [request_id, own] : jobs_) {
    if (WaitsForPeer(own)) jobs.push_back(own);
  }
  std::ranges::stable_sort(jobs, {}, [](const OwnJob& own) {
    return std::pair(own.job.is_background, own.job.submission_order);
  });
  // A background job must not take a slot that was freed for a question.
  if (!jobs.empty() && !jobs.front().job.is_background)
    std::erase_if(jobs, [](const OwnJob& own) { return own.job.is_background; });
  // A placement prefers long prompts, so it gets only as many jobs as there are free slots.
  for (std::span<OwnJob> rest = jobs; !rest.empty() && HasReadyPeer();) {
    const std::span<OwnJob> group = rest.first(std::min<size_t>(rest.size(), CountFreePeerSlots()));
    const std::vector<std::optional<uint32_t>> peer_indexes = ChoosePeers(group);
    for (size_t index = 0; index < group.size(); ++index) {
      // A job stays on a paused engine, with its cache, unless a peer has room.
      if (!peer_indexes[index]) continue;
      StopJob(group[index].job.request_id);
      AssignJob(std::move(group[index]), peer_indexes[index]);
    }
    rest = rest.subspan(group.size());
  }
}

void FleetGenerator::PreemptJobsAtPeers() {
  if (options_.keep_prompts_local) return;
  std::vector<const OwnJob*> jobs;
  for (const auto& [request_id, own] : jobs_) {
    if (!own.job.is_background && WaitsForPeer(own)) jobs.push_back(&own);
  }
  std::ranges::stable_sort(jobs, {}, [](const OwnJob* own) { return own->job.submission_order; });
  for (uint32_t index = 0; index < peers_.size() && !jobs.empty(); ++index) {
    if (GetPeerState(index) < PeerStationState::kBusy ||
        loop_.GetTime() < peers_[index].backoff.end_time)
      continue;
    const proto::FleetOffer& offer = *peers_[index].offer;
    PlacementTarget target = DescribeTarget(index);
    target.free_job_count =
        offer.preemptive_job_limit() - std::min(offer.preemptive_job_limit(), CountOwnJobs(index));
    target.free_block_count = offer.preemptive_block_limit() -
                              std::min(offer.preemptive_block_limit(), CountOwnBlocks(index));
    for (const OwnJob*& waiting : jobs) {
      if (!target.CanRun(waiting->job)) continue;
      OwnJob own = *std::exchange(waiting, nullptr);
      --target.free_job_count;
      target.free_block_count -= CountJobBlocks(own.job);
      StopJob(own.job.request_id);
      AssignJob(std::move(own), index);
    }
    std::erase(jobs, nullptr);
  }
}

bool FleetGenerator::IsStable(std::optional<uint32_t> peer_index) const {
  return !peer_index || loop_.GetTime() - peers_[*peer_index].contact_time >= kMinPlacementAge;
}

bool FleetGenerator::MayMove(const OwnJob& own) const {
  const uint32_t job_count = own.job.is_background ? CountEngineJobs() : CountForegroundJobs();
  // MoveJobsFromEngine moves the jobs of a paused engine, in their order.
  return own.MayRunAtPeer() && loop_.GetTime() - own.placement_time >= kMinPlacementAge &&
         (own.peer_index || (IsEngineReady() && job_count > options_.min_local_job_count));
}

bool FleetGenerator::MoveDelayedJob() {
  if (jobs_.empty()) return false;
  const Targets list = ListTargets();
  std::vector<uint64_t> prefill_counts;
  for (const auto& peer_index : list.peer_indexes)
    prefill_counts.push_back(CountPrefillTokens(peer_index));
  const OwnJob* best_job = nullptr;
  std::optional<uint32_t> best_peer_index;
  double best_speedup = kMinMoveSpeedup;
  for (const auto& [request_id, own] : jobs_) {
    const size_t source =
        std::ranges::find(list.peer_indexes, own.peer_index) - list.peer_indexes.begin();
    if (source == list.targets.size() || !MayMove(own)) continue;
    // The other jobs of a target delay this one only for as long as it runs.
    const uint32_t answer_count = EstimateAnswerTokenCount(own.job);
    const auto estimate_time = [&](const PlacementTarget& target, uint64_t added_token_count) {
      return target.EstimateTime(target.job_count * answer_count + added_token_count, answer_count);
    };
    const double time = list.targets[source].Pauses(own.job)
                            ? INFINITY
                            : estimate_time(list.targets[source], own.prefill_token_count);
    for (size_t target = 0; target < list.targets.size(); ++target) {
      const double speedup =
          time / estimate_time(list.targets[target],
                               prefill_counts[target] + own.job.tokens.size() + answer_count);
      if (speedup <= best_speedup || !list.targets[target].CanRun(own.job) ||
          !IsStable(list.peer_indexes[target]))
        continue;
      best_job = &own;
      best_peer_index = list.peer_indexes[target];
      best_speedup = speedup;
    }
  }
  if (best_job == nullptr) return false;
  OwnJob own = *best_job;
  StopJob(own.job.request_id);
  AssignJob(std::move(own), best_peer_index);
  return true;
}

}  // namespace codedlm::coordinator
