#pragma once

#include <cstdint>
#include <cstdio>

#include "base/status.h"
#include "base/thread_pool.h"
#include "model/model.h"
#include "model/reference_generator.h"

namespace codedlm::reference_stream {

struct ReferenceStreamOptions {
  uint64_t cache_bytes = model::ReferenceGenerator::kDefaultCacheBytes;
  // Each request is followed by a tab and an answer line, which becomes its expected_answer.
  bool verifies_answers = false;
  bool prints_logits = false;
  uint32_t logit_stride = 1;  // Only the logits of positions that are multiples of it are printed.
  bool prints_perplexity = false;
};

// Answers each completion request line of `input_descriptor` with one flushed JSON line, in order,
// batching the lines that are available. Blank lines are skipped. An invalid line gets an "error"
// line, and makes the result an error once every other line is answered.
Status RunReferenceStream(const model::Model& model, const ReferenceStreamOptions& options,
                          ThreadPool& pool, int input_descriptor, std::FILE* output);

}  // namespace codedlm::reference_stream
