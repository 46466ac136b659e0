#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/backoff.h"
#include "base/event_loop.h"
#include "coordinator/cache/cached_sequence.h"
#include "coordinator/engine/slice_exchange.h"
#include "coordinator/generator/generator.h"
#include "sampling/token_sampler.h"

namespace codedlm::coordinator {

// A job on its owner.
struct Session {
  enum class Lookup { kNotStarted, kActive, kDone };

  Session(InferenceJob initial_job, const text::TextCodec& codec)
      : job(std::move(initial_job)), sampler(codec, job.parameters, job.prompt_token_count) {}

  bool IsDecoding() const {
    return sequence->GetPendingCount() == 1 &&
           sequence->GetComputedCount() >= job.prompt_token_count;
  }

  // Returns whether the row at `position` gets logits, and a sample from them.
  bool IsSampled(uint32_t position) const {
    return position + 1 >= (is_replay ? job.prompt_token_count : sequence->GetTokens().size());
  }

  uint32_t CountAnswerTokens() const {
    return sequence->GetTokens().size() - job.prompt_token_count;
  }
  // Returns the pending rows, less the last one of a prompt if `leaves_last_row`.
  uint32_t CountDueRows(bool leaves_last_row) const {
    return sequence->GetPendingCount() - (leaves_last_row && CountAnswerTokens() == 0 ? 1 : 0);
  }
  // The delay doubles, so that a session that keeps failing leaves the passes to the others.
  void RecordCacheFailure(uint64_t tick) {
    retry_tick = tick + ComputeBackoff<uint64_t>(cache_failure_count++, 1, 32);
  }

  InferenceJob job;
  RedundantCopies<InferenceJob> job_copies{job};
  const uint32_t scope_hash = DigestHash()(ComputeDigest(ViewBytes(job.cache_scope)));
  sampling::TokenSampler sampler;
  std::shared_ptr<CachedSequence> sequence;  // Null until the session is admitted.
  Lookup lookup = Lookup::kNotStarted;       // For prefixes that other owners have.
  bool is_replay = false;   // Every row from the last one of the prompt on gets a sample.
  bool is_stopped = false;  // Or paused. A pass discards its rows.
  bool is_in_pass = false;  // Only the pass may change the sequence then.
  bool was_job_damaged_in_pass = false;  // The pass must then be discarded.
  uint64_t model_epoch = 0;              // Model::GetDamageEpoch at the start of its last chunk.

  // See SessionSnapshot.
  uint64_t admission_prefill_count = 0;  // The rows of prompts that the owner had computed by then.
  TimePoint admission_time;
  TimePoint last_token_time;
  bool has_had_answer_pass = false;
  bool has_had_prompt_pass = false;
  // Positive while another session, here or on a peer, waits for a block of this prompt.
  uint32_t awaited_tick_count = 0;

  // Positions of the prompt that this owner computed, each counted once.
  uint32_t computed_prompt_count = 0;
  uint32_t pass_row_count = 0;  // See JobProgress.
  // Its rows in the running pass, multiplied by the fraction of that pass's rounds that are done.
  uint32_t partial_row_count = 0;
  // Positions below this were computed before, by this owner or by an earlier one.
  uint32_t furthest_position = 0;
  // For how long no quorum of devices has stored all its non-resident blocks.
  uint64_t unreadable_tick_count = 0;
  // Cache rounds that failed since furthest_position last advanced.
  uint32_t cache_failure_count = 0;
  // Of its blocks, when it last waited for them to become resident, and until when it does.
  uint64_t non_resident_bytes = 0;
  uint64_t residency_timeout_tick = 0;
  uint64_t retry_tick = 0;  // After such a failure, the session waits until this tick.

  // For each peer that was asked for a slice: how many of the first blocks it has.
  std::map<uint32_t, size_t> peer_block_counts;
};

// Consecutive rows of a chunk that another coordinator computes.
struct RemoteSlice {
  uint32_t peer = 0;
  uint32_t row_count = 0;
};

// The rows that one session contributes to a pass.
struct SessionChunk {
  // Return the first position and the number of the rows that this coordinator computes.
  uint32_t GetOwnBegin() const {
    return exchange ? exchange->GetOwnBegin() : session->sequence->GetComputedCount();
  }
  uint32_t GetOwnRowCount() const {
    return exchange ? exchange->GetRowCount(exchange->GetOwnIndex()) : row_count;
  }

  std::shared_ptr<Session> session;
  uint32_t row_count = 0;
  sampling::SampledToken token;  // After a pass in which the chunk reached the end of its sequence.
  std::vector<sampling::SampledToken> replayed_tokens;  // Instead of `token`, for a replay.

  // Only the first chunk of a pass can be spread over several coordinators.
  std::vector<RemoteSlice> peer_slices;  // On the owner; they precede its rows.
  std::shared_ptr<SliceExchange> exchange;
};

// The rows of a SessionChunk that one lane or row group computes.
struct LaneChunk {
  Session* session = nullptr;
  uint32_t first_position = 0;
  uint32_t row_count = 0;
};

}  // namespace codedlm::coordinator
