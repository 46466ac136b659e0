#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/redundant_copies.h"
#include "base/transport.h"
#include "coordinator/fleet/fleet_options.h"
#include "coordinator/fleet/job_host.h"
#include "coordinator/fleet/job_placement.h"
#include "coordinator/fleet/pass_speed.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

// Stands between the request log and the engine, and runs each job either on the engine or at a
// peer station. Answers are bit-exact, so a job whose peer fails restarts elsewhere from its last
// token, and the log sees one sequence. Everything runs on one loop.
class FleetGenerator final : public Generator, public GeneratorListener, private TransportHandler {
 public:
  // Becomes the handler of `peers`. The caller routes the engine's events to this object.
  FleetGenerator(FleetOptions options, EventLoop& loop, Transport& peers, Generator& engine);

  // Call before the loop runs.
  void SetListener(GeneratorListener& listener) { listener_ = &listener; }
  // Names may be appended, and the name of a removed peer is empty.
  void SetPeerNames(std::vector<std::string> names) {
    peers_.resize(names.size());
    options_.peer_names = std::move(names);
  }

  // A peer whose name satisfies `is_removed` gets no job, and its messages are ignored.
  void SetRemovalCheck(std::function<bool(const std::string&)> is_removed) {
    is_removed_ = std::move(is_removed);
  }

  // A peer whose name satisfies `is_quarantined` gets no job, and loses those that it has.
  void SetQuarantineCheck(std::function<bool(const std::string&)> is_quarantined) {
    is_quarantined_ = std::move(is_quarantined);
  }

  // While `is_impaired` returns true, no job of a peer starts here, and running ones soon return.
  void SetImpairmentCheck(std::function<bool()> is_impaired) {
    impairment_check_ = std::move(is_impaired);
  }

  // `get_load` returns the sum over the other coordinators of this station.
  void SetSiblingLoadSource(std::function<EngineLoad()> get_load) {
    get_sibling_load_ = std::move(get_load);
  }

  // Call when the engine ends. The jobs of peers return to them.
  void ClearModel();
  // Call when an engine has started.
  void SetModel(const Digest& model_digest, text::TextCodec codec, uint64_t max_session_token_count,
                BlockNamer namer);

  void StartJob(InferenceJob job) override;
  void StopJob(std::string request_id) override;
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override;
  void SetSlotRecords(std::vector<SlotRecord> records) override;
  void SetLagState(LagState state) override { engine_.SetLagState(state); }

  void OnTokens(std::vector<GeneratedToken> tokens) override;
  void OnStatus(GeneratorStatus status) override;
  void OnAccusation(Accusation accusation) override;
  void OnReplacementConnected(uint32_t slot, uint32_t generation) override;

 private:
  // After this many declines, a job goes to its peer whatever other stations have sent there.
  static constexpr uint32_t kMaxDeclineCount = 3;

  struct PeerProcess {
    bool operator==(const PeerProcess&) const = default;

    uint32_t peer_index = 0;
    uint64_t process_id = 0;
  };
  struct OwnJob {
    bool MayRunAtPeer() const {
      return !job.is_correction && crash_count + lost_peers.size() < kIsolationCrashCount;
    }

    InferenceJob job;  // With every token received so far.
    RedundantCopies<InferenceJob> job_copies{job};
    std::optional<uint32_t> standby_id;
    std::optional<uint32_t> peer_index;  // nullopt on the engine.
    TimePoint placement_time;
    TimePoint progress_time;           // Of its placement, or its last progress at a peer.
    uint64_t job_id = 0;               // At the peer.
    uint32_t decline_count = 0;        // Since its last token.
    uint32_t prefill_token_count = 0;  // An estimate; 0 from its next token on.
    // The owners that have crashed and the peers that have stalled with it since its last token.
    uint32_t crash_count = job.crash_count;
    // The peers that were lost with it since then. Each counts as a crash until it is heard again.
    std::vector<PeerProcess> lost_peers;
  };
  struct RetryBackoff {
    TimePoint end_time;
    Duration delay{};
  };
  struct Peer {
    std::optional<proto::FleetOffer> offer;  // nullopt while unreachable.
    TimePoint contact_time;                  // Since when it is reachable.
    TimePoint heard_time;
    bool has_announced_large_frame = false;  // In its last message.
    RetryBackoff backoff;                    // It gets no job before the end.
    RetryBackoff background_backoff;         // Likewise for background jobs.
    PromptHistory prompts;
  };
  // The engine, and the peers that can generate. A target that takes no job has no free_job_count.
  struct Targets {
    std::vector<PlacementTarget> targets;
    std::vector<std::optional<uint32_t>> peer_indexes;  // By target; nullopt for the engine.
  };

  bool IsEngineReady() const;
  bool HasEnginePaused() const;
  uint32_t CountOwnJobs(std::optional<uint32_t> peer_index) const;
  uint32_t CountEngineJobs() const { return CountOwnJobs(std::nullopt) + host_.GetJobCount(); }
  // Returns the own background jobs on the engine, which yield to any other job, and their blocks.
  std::pair<uint32_t, uint32_t> MeasureBackgroundLoad() const;
  uint32_t CountForegroundJobs() const { return CountEngineJobs() - MeasureBackgroundLoad().first; }
  uint32_t CountOwnBlocks(std::optional<uint32_t> peer_index) const;
  uint32_t CountEngineBlocks() const {
    return CountOwnBlocks(std::nullopt) + host_.CountBlocks(std::nullopt);
  }
  // An adopted job already has its share of the station, so it may exceed max_hosting_job_count.
  uint32_t GetHostingJobLimit(bool is_adoption) const;
  // `preempted_count` hosted jobs, or blocks of them, count as free.
  uint32_t CountFreeHostingSlots(bool is_adoption = false, uint32_t preempted_count = 0) const;
  uint32_t CountFreeHostingBlocks(uint32_t preempted_count = 0) const;
  uint32_t CountForegroundBlocks() const {
    return CountEngineBlocks() - MeasureBackgroundLoad().second;
  }
  // These two need the peer's offer.
  uint32_t CountFreePeerBlocks(uint32_t peer_index) const;
  uint32_t GetMaxPeerTokenCount(uint32_t peer_index) const;
  bool IsPeerRemoved(uint32_t peer_index) const;
  bool IsPeerQuarantined(uint32_t peer_index) const {
    return is_quarantined_ && is_quarantined_(options_.peer_names[peer_index]);
  }
  PeerStationState GetPeerState(uint32_t peer_index) const;
  bool MayDelegateTo(uint32_t peer_index) const {
    return !options_.keep_prompts_local && GetPeerState(peer_index) == PeerStationState::kReady;
  }
  bool HasReadyPeer() const;
  uint32_t CountFreePeerSlots() const;
  // These two apply while the engine is paused.
  bool WaitsForPeer(const OwnJob& own) const;
  // Takes a background job back from a peer for each foreground job that lacks a slot.
  void RecallBackgroundJobs();
  // Whether the job is on the paused engine, and the log can still move it to its standby.
  bool IsAwaitingStandby(const OwnJob& own) const;

  // fleet_placement.cc has this group.
  // Of the whole station.
  uint64_t CountStationJobs(std::optional<uint32_t> peer_index) const;
  uint64_t CountPrefillTokens(std::optional<uint32_t> peer_index) const;
  bool IsBackgroundPaused(std::optional<uint32_t> peer_index) const;
  uint64_t CountPendingTokens(std::optional<uint32_t> peer_index) const;
  PlacementTarget DescribeTarget(std::optional<uint32_t> peer_index) const;
  Targets ListTargets() const;
  // Returns the peer that computed the job's last token, if it can continue the job.
  std::optional<uint32_t> FindAdoptingPeer(const OwnJob& own) const;
  // Returns a peer index for each job, or nullopt for the engine.
  std::vector<std::optional<uint32_t>> ChoosePeers(std::span<const OwnJob> jobs) const;
  void AssignJob(OwnJob own, std::optional<uint32_t> peer_index, bool is_adoption = false);
  void AssignJobs(std::vector<OwnJob> jobs);
  void MoveJobsFromEngine();
  // Sends the foreground jobs that remain on the paused engine to peers with preemptible jobs.
  void PreemptJobsAtPeers();
  bool IsStable(std::optional<uint32_t> peer_index) const;
  bool MayMove(const OwnJob& own) const;
  // Moves one job whose answer would end much sooner elsewhere. Returns false if there is none.
  bool MoveDelayedJob();

  // Returns false, and changes nothing, unless `token` is the job's next one.
  bool AppendToken(OwnJob& own, const GeneratedToken& token);
  void ReturnExcessHostedJobs();
  bool HasPeerTimedOut(uint32_t peer_index) const;
  void DropPeer(uint32_t peer_index);

  void RunTick();
  void RecallStalledJobs();
  void SendOffer(uint32_t peer_index);
  void SendMessage(uint32_t peer_index, const proto::FleetMessage& message);
  void SendStandby(const OwnJob& own);
  OwnJob* FindDelegatedJob(uint32_t peer_index, uint64_t job_id);
  void HandleOffer(uint32_t peer_index, const proto::FleetOffer& offer);
  void HandleStartJob(uint32_t peer_index, const proto::FleetJob& message);
  void HandleDeclinedJob(uint32_t peer_index, uint64_t job_id);
  void HandleTokens(uint32_t peer_index, const proto::FleetTokens& message);
  void HandleReturnedJob(uint32_t peer_index, uint64_t job_id);

  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  FleetOptions options_;
  EventLoop& loop_;
  Transport& transport_;
  Generator& engine_;
  GeneratorListener* listener_ = nullptr;
  std::function<bool(const std::string&)> is_removed_;
  std::function<bool(const std::string&)> is_quarantined_;
  std::function<bool()> impairment_check_;
  std::function<EngineLoad()> get_sibling_load_ = [] { return EngineLoad(); };
  SharedPrefixes engine_prefixes_;
  PassMeter pass_meter_;
  JobHost host_;

  std::map<std::string, OwnJob> jobs_;   // By request id.
  std::vector<OwnJob> unassigned_jobs_;  // New jobs, which are assigned together.
  uint64_t delegated_job_count_ = 0;
  std::vector<Peer> peers_;
  PromptHistory engine_prompts_;
  EngineLoad sibling_load_;       // As of the last tick.
  bool is_impaired_ = false;      // As of the last tick.
  TimePoint unimpaired_time_;     // Of the last tick without an impairment.
  EngineLoad station_load_;       // As of the engine's last status.
  bool is_engine_ready_ = false;  // These six are from the engine's last status.
  bool is_engine_full_ = false;
  bool is_background_paused_ = false;
  uint32_t engine_block_limit_ = 0;
  uint32_t engine_session_limit_ = 0;
  TimePoint engine_status_time_;
  TimePoint engine_ready_time_;
  uint32_t recent_start_count_ = 0;  // Peers' jobs since that status; bounds the engine's queue.
  PeriodicTimer timer_;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
