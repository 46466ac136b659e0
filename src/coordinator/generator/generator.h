#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/memory_damage.h"
#include "coordinator/generator/device_records.h"
#include "coordinator/generator/round_totals.h"
#include "sampling/inference_parameters.h"
#include "sampling/sampled_token.h"

namespace codedlm::coordinator {

// Placement measures work in tokens, because a prompt token and an answer token each add one row to
// a pass. Most answers end before `max_tokens`, so none is expected to have more tokens left than
// this.
inline constexpr uint32_t kExpectedAnswerTokenCount = 400;

// Timeouts allow this much time for each token of a prefill.
inline constexpr std::chrono::milliseconds kMaxPrefillTokenTime{500};

// A request whose owners have crashed this often is isolated: it runs alone on
// its owner, and not at peer stations.
inline constexpr uint32_t kIsolationCrashCount = 3;

struct InferenceJob {
  // The longest that the prompt and the answer together can become.
  uint32_t GetMaxTotalTokenCount() const { return prompt_token_count + parameters.max_token_count; }

  std::string request_id;
  // The prompt, then the answer's committed tokens.
  std::vector<TokenId> tokens;
  uint32_t prompt_token_count = 0;
  sampling::InferenceParameters parameters;
  // Lower for a request that was submitted earlier, which then waits less for memory and for rows.
  uint64_t submission_order = 0;
  // Jobs reuse each other's cache only within one scope, apart from the operator's shared prefixes.
  std::string cache_scope;
  uint32_t crash_count = 0;  // See kIsolationCrashCount.
  // These two only guide the choice among stations.
  std::string last_station_name;  // Computed the last of `tokens`; empty if unknown.
  // By station name: the leading tokens that it has computed for an earlier request of the scope.
  std::map<std::string, uint32_t> cached_token_counts;
  // It runs only while no coordinator of the computing station has a job without this flag.
  bool is_background = false;
  bool is_correction = false;  // It runs at no peer station, which may be the faulty one.

  bool operator==(const InferenceJob&) const = default;
};

// Whether a client may have seen a part of the answer.
inline bool HasStartedAnswer(const InferenceJob& job) {
  return job.tokens.size() > job.prompt_token_count;
}

struct GeneratedToken {
  std::string request_id;
  uint32_t answer_index = 0;  // From 0; consecutive within one job.
  TokenId token = 0;
  // How many prompt tokens the job took from the cache; the same for all its tokens.
  uint32_t cached_prompt_token_count = 0;
  std::optional<sampling::FinishReason> finish_reason;  // Set for the last token of the answer.
  sampling::TokenLogprobs logprobs;                     // Empty unless the job asks for them.
  std::string error;                                    // For FinishReason::kError.
  std::string station_name;  // Where it was computed. Empty at a station that can have no peers.
  // The coordinators that computed it or its cache, one bit each. 0 if a peer station did.
  uint32_t producer_mask = 0;
};

// Totals since the process started.
struct GeneratorCounters {
  uint64_t generated_tokens = 0;
  uint64_t prefilled_tokens = 0;
  uint64_t cached_tokens = 0;
  uint64_t recomputed_tokens = 0;
  // Computed for another owner, which also counts them as prefilled or recomputed.
  uint64_t slice_tokens = 0;
  uint64_t weight_rounds = 0;
  uint64_t cache_rounds = 0;
  uint64_t hedged_rounds = 0;
  uint64_t wrong_shares = 0;
  uint64_t repaired_block_shares = 0;
  // The metadata files of the disk cache.
  uint64_t saved_blocks = 0;
  uint64_t restored_blocks = 0;
  uint64_t device_bytes_sent = 0;
  uint64_t device_bytes_received = 0;
};

// In the order of increasing usefulness.
enum class PeerStationState { kUnreachable, kOtherModel, kPaused, kBusy, kReady };

// Another station of the fleet.
struct PeerStationReport {
  std::string name;
  PeerStationState state = PeerStationState::kUnreachable;
  uint32_t delegated_job_count = 0;          // This station's jobs that run there.
  uint32_t hosted_job_count = 0;             // Its jobs that run here.
  uint32_t hosted_background_job_count = 0;  // Of those.
};

// A job that must compute earlier positions before its next token: those of its prompt or, after a
// loss of the cache, of its answer too.
struct JobProgress {
  std::string request_id;
  // Includes cached tokens; 0 while the job waits for memory. Here and in pass_row_count, the rows
  // of a running pass count in proportion to its finished rounds.
  uint32_t computed_token_count = 0;
  uint32_t total_token_count = 0;
  // The rows that passes have computed for it since StartJob, with each repetition.
  uint32_t pass_row_count = 0;
  // False while it only waits behind other jobs: for memory, for rows, or for a prefix that another
  // job computes. Time with its turn and without a new furthest position leads to a refusal.
  bool has_turn = false;
};

struct GeneratorStatus {
  const JobProgress* FindPrefillingJob(const std::string& request_id) const {
    const auto job = std::ranges::find(prefilling_jobs, request_id, &JobProgress::request_id);
    return job == prefilling_jobs.end() ? nullptr : &*job;
  }

  // Whether a peer station runs one of the jobs, or would accept one now.
  bool HasWorkingPeer() const {
    return max_delegation_token_count > 0 || !delegated_request_ids.empty();
  }

  // Why no verified round can finish on this station's devices now, written for users; empty while
  // rounds can finish. Peer stations never change it.
  std::string pause_reason;
  // Why another owner should have the jobs although rounds can finish; empty if none should.
  std::string impairment_reason;
  std::vector<DeviceReport> devices;  // By slot.
  uint32_t shard_count = 0;           // Per device.
  uint32_t running_job_count = 0;
  uint32_t waiting_job_count = 0;  // Started jobs that wait for memory.
  // This owner's part of the station's cache blocks and sessions. Not sent in heartbeats.
  uint32_t block_limit = UINT32_MAX;
  uint32_t session_limit = UINT32_MAX;
  bool is_background_paused = false;  // See InferenceJob::is_background. Not sent in heartbeats.
  std::vector<JobProgress> prefilling_jobs;
  uint32_t replayed_token_count = 0;  // That the open replays of audits have computed.
  // The running jobs that a takeover by their standby would have to recompute in part.
  std::set<std::string> stale_standby_request_ids;
  // A moving average of the time that a pass with decoding rows takes, which is the token gap of
  // this owner's answers. Zero while none is decoding.
  std::chrono::microseconds decode_pass_time{};
  std::chrono::milliseconds ping_delay{};  // Of the median device. Not sent in heartbeats.
  uint32_t session_block_count = 0;
  uint64_t resident_cache_bytes = 0;
  GeneratorCounters counters;
  RoundTotals round_totals;      // Not sent in heartbeats.
  DamageCounts damage_counts{};  // Of the whole coordinator, since its process started.
  std::vector<PeerStationReport> peer_stations;
  // The jobs that run at peer stations, to which `pause_reason` does not apply.
  std::set<std::string> delegated_request_ids;
  // The longest job, prompt and answer together, that a peer station would accept now; 0 if none.
  uint32_t max_delegation_token_count = 0;
  uint32_t free_delegation_slot_count = 0;  // How many more jobs peer stations would accept now.
};

// What the request log knows about this coordinator's lag.
struct LagState {
  bool operator==(const LagState&) const = default;

  bool is_demoted = false;  // It then computes no slices of other owners' prompts.
  // By request id: the index of the cache block in which a takeover would start, because the job's
  // later tokens are not committed yet. All tokens of a job that is not listed count as committed.
  std::map<std::string, uint32_t> committed_block_indexes;
  bool lacks_store = false;  // It may have missed a change of the model or of k.
};

// Receives a generator's events, never from inside a call to the generator.
class GeneratorListener {
 public:
  virtual ~GeneratorListener() = default;

  // Verified tokens, one per job at most. Tokens of a job may still arrive after StopJob.
  virtual void OnTokens(std::vector<GeneratedToken> tokens) = 0;
  // Sent every 100 ms.
  virtual void OnStatus(GeneratorStatus status) = 0;
  // The generator has stopped using the device; the listener commits the exclusion.
  virtual void OnAccusation(Accusation accusation) = 0;
  // A device with a higher generation than its slot's record has connected. The generator uses it
  // once the listener has committed that generation and called SetSlotRecords.
  virtual void OnReplacementConnected(uint32_t slot, uint32_t generation) = 0;
};

// Computes answers. All calls and events are one-way messages, so the generator can run on its own
// thread. It never fails a job: it waits, and the caller decides when to refuse.
class Generator {
 public:
  virtual ~Generator() = default;

  // Replaces any job with the same request id. The job must be valid for the model, and have at
  // least one token left to generate. One that exceeds the memory plan waits, and delays no other.
  // A job that ends needs StopJob only if it has a standby, which keeps its cache state until then.
  virtual void StartJob(InferenceJob job) = 0;
  virtual void StopJob(std::string request_id) = 0;
  // Names the coordinator that would take the job over, which then receives its cache state.
  virtual void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) = 0;
  // No round runs before the first call.
  virtual void SetSlotRecords(std::vector<SlotRecord> records) = 0;
  virtual void SetLagState(LagState state) = 0;
};

}  // namespace codedlm::coordinator
