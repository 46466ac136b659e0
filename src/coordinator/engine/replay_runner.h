#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/engine/integrity_monitor.h"
#include "coordinator/engine/pass_pipeline.h"
#include "coordinator/generator/replay.h"

namespace codedlm::coordinator {

// Returns ReplayProgress::tokenized for a job that has a source. Runs on the background thread.
using SourceTokenizer = std::function<std::optional<TokenizedRequest>(const ReplayJob& job)>;

// Computes replays in passes of its own. Their blocks are private: a replay reads nothing from the
// cache or from a peer, and leaves nothing there.
class ReplayRunner {
 public:
  // The references outlive this object. `tokenize` may be empty.
  ReplayRunner(EventLoop& loop, const LaneServices& services, LaneTuning tuning,
               const MemoryPlan& plan, IntegrityMonitor& integrity, text::TextCodec codec,
               SourceTokenizer tokenize);

  void ApplyUpdate(ReplayUpdate update);
  void HandleTick();
  // Returns the memory of the private blocks, in units of MemoryPlan::session_bytes.
  uint32_t CountMemoryUnits() const;
  uint32_t CountComputedTokens() const;

 private:
  struct Replay {
    size_t CountTokens() const { return job.request.prompt.size() + answer.size(); }
    void DropSession();

    ReplayJob job;
    std::vector<TokenId> answer;
    bool is_tokenized = false;
    std::shared_ptr<Session> session;  // Null while it has no memory.
    CallbackGuard guard;
  };

  void AddReplay(ReplayJob job);
  bool FitsMemory(size_t token_count) const;
  // Required replays disregard the memory of the others, which HandleTick frees.
  uint64_t SumSessionBytes(bool is_required) const;
  bool MayUseReserve(const Replay& replay) const;
  // Creates and drops sessions. Each is charged for the tokens that its request has so far.
  void AssignMemory(bool is_required);
  void AdmitReplays(bool is_required);
  // Returns the sessions that have rows to compute, after giving memory to those that fit.
  std::vector<std::shared_ptr<Session>> PrepareSessions(bool is_required);
  void CreateSession(Replay& replay);
  uint32_t GetPassRowCount() const;
  void StartPass();
  void EndPass(std::vector<SessionChunk> chunks);

  EventLoop& loop_;
  const LaneServices& services_;
  const MemoryPlan& plan_;
  IntegrityMonitor& integrity_;
  text::TextCodec codec_;
  SourceTokenizer tokenize_;
  std::list<Replay> replays_;                           // Oldest first.
  std::map<std::string, uint64_t> last_chunk_numbers_;  // By user.
  uint64_t chunk_count_ = 0;
  PassPipeline pipeline_;
  bool is_station_idle_ = false;
  bool is_beside_answers_ = false;
  bool is_pass_required_ = false;  // Of the running pass.
};

}  // namespace codedlm::coordinator
