#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/cache/prefix_exchange.h"
#include "coordinator/cache/standby_sender.h"
#include "coordinator/cache/standby_store.h"
#include "coordinator/cache/tail_store.h"
#include "coordinator/engine/pass_planner.h"
#include "coordinator/engine/recomputation_order.h"
#include "coordinator/engine/session.h"

namespace codedlm::coordinator {

// An owner's sessions: admits them within the memory plan, gives each the cached blocks that it can
// reuse, and says which can run.
class SessionTable {
 public:
  using SessionList = std::vector<std::shared_ptr<Session>>;

  // `on_runnable` is called when a session has finished waiting for a peer.
  SessionTable(EventLoop& loop, BlockCache& cache, const DevicePool& devices,
               CoordinatorLinks& peers, BlockArchive* archive, const MemoryPlan& plan,
               std::function<void()> on_runnable);

  void AddJob(InferenceJob job, const text::TextCodec& codec);
  // For the engine's own jobs, which the assigner does not count and no timeout ends. They never
  // wait for memory, because they would block the jobs behind them.
  void AdmitInternalJob(InferenceJob job, const text::TextCodec& codec);
  // Returns whether `job` fits beside the sessions of all owners, with no other job waiting.
  bool HasRoomFor(const InferenceJob& job) const;
  // A pass that includes the session keeps it alive, marked as stopped.
  void RemoveJob(const std::string& request_id);
  // Commits a verified chunk of `session`. Keeps the tail of a shared prefix that it completes.
  void CommitChunk(Session& session, uint32_t row_count);
  // As RemoveJob, for a session that has its last token. Keeps its tail for a follow-up.
  void FinishSession(const Session& session);
  void SetStandby(const std::string& request_id, std::optional<uint32_t> standby);
  void UpdateStandbys();
  void SetCommittedBlockIndexes(std::map<std::string, uint32_t> indexes) {
    standby_sender_.SetCommittedBlockIndexes(std::move(indexes));
    UpdateStandbys();
  }
  // `other_open_block_count` counts the open blocks that the engine holds outside this table.
  void HandleTick(uint32_t other_open_block_count);

  // Returns whether the cache has all reusable blocks of `job`, and marks them and its tail as
  // recently used.
  bool TouchCachedPrompt(const InferenceJob& job);

  // Admits what fits, and attaches the cached blocks that each session can use. Returns whether
  // each admitted session is outside a pass, and its next rows can be computed.
  std::vector<bool> PrepareSessions();
  // Describes the admitted sessions, none of them as runnable.
  std::vector<SessionSnapshot> MakeSnapshots() const;
  // Applies LimitUserShares to a plan for those snapshots.
  void ShareRows(PassPlan& plan) const;
  // Removes each prompt from `plan` that can copy the tail of its shared prefix from an earlier one
  // after the pass.
  void DeferDuplicateTails(PassPlan& plan) const;
  // `has_prompt_pass` of the result covers only the peers.
  StationDemand MeasureStationDemand() const;
  bool IsBackgroundPaused() const { return is_background_paused_; }
  const SessionList& GetAdmittedSessions() const { return admitted_; }
  std::vector<const CachedSequence*> ListSequences() const;
  const StandbyStore& GetStandbyStore() const { return standby_store_; }
  const TailStore& GetTailStore() const { return tails_; }
  size_t GetWaitingCount() const { return waiting_.size(); }
  proto::CoordinatorLoad GetLoad() const;
  // The reserved blocks and the sessions that this owner may have now.
  uint32_t GetBlockLimit() const;
  uint32_t GetSessionLimit() const;
  std::vector<JobProgress> ListPrefillingJobs() const;
  std::set<std::string> ListStaleStandbyRequests() const;
  // Advances the clock by which prompts are ranked.
  void RecordPrefill(const Session& session, uint32_t row_count) {
    prefill_count_ += row_count;
    recomputation_order_.RecordRows(row_count, session.CountAnswerTokens() > 0);
  }

 private:
  // Counts the answers that have moved here and have no new token yet, if the round trip is long.
  size_t CountSlowTakeovers() const;
  void RemoveSession(const std::string& request_id);
  std::shared_ptr<Session> FindSession(const std::string& request_id) const;
  // Returns this owner's part of a station's `capacity`, of which the peers use `peer_usage`.
  uint32_t GetOwnLimit(uint32_t capacity, uint32_t peer_usage) const;
  uint32_t GetPromptBlockLimit() const;
  void RepeatLookups();
  void AdmitWaitingSessions();
  void AdmitSession(std::shared_ptr<Session> session);
  bool IsReadable(const CachedSequence& sequence) const;
  bool PrepareSession(const std::shared_ptr<Session>& session);
  bool AwaitResidency(Session& session);
  bool AwaitLocalBlock(const Session& session);
  BlockIntent AwaitBlockForCoordinator(const Digest& name, uint32_t index);

  // session_priorities.cc has this group.
  // Adds the foreground scopes, and the memory of the paused sessions.
  void AddPriorityLoad(proto::CoordinatorLoad& load) const;
  std::vector<uint32_t> ListForegroundScopes() const;  // Of the whole station.
  void UpdatePauses();
  // Returns whether a peer's job waits for memory while this owner has more than its equal part.
  bool IsBlockingPeer() const;
  // Releases the memory of one paused session. Returns false if it cannot.
  bool EvictPausedSession();

  const EventLoop& loop_;
  BlockCache& cache_;
  const DevicePool& devices_;
  CoordinatorLinks& peers_;
  MemoryPlan plan_;
  std::function<void()> on_runnable_;
  PrefixExchange prefixes_;
  StandbySender standby_sender_;
  StandbyStore standby_store_;
  TailStore tails_;
  std::deque<std::shared_ptr<Session>> waiting_;  // Started answers first, then by age.
  SessionList admitted_;                          // In the order of admission.
  // While is_background_paused_, the background sessions are in these two lists instead.
  SessionList paused_;    // They keep their memory.
  SessionList deferred_;  // They have none.
  bool is_background_paused_ = false;
  uint64_t prefill_count_ = 0;
  RecomputationOrder recomputation_order_;
  size_t standby_turn_ = 0;  // Selects the session whose standby is updated first.
};

}  // namespace codedlm::coordinator
