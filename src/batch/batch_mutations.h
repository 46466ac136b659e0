#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/json.h"
#include "batch/batch_records.h"
#include "coordinator/control/state/write_queue.h"

// Each mutation can be repeated, also on another coordinator. One with much data takes several
// transactions. Each fails with kCorruption if the mirror's memory is damaged.

namespace codedlm::batch {

// Gives `file` the id of its user's incomplete upload of the same content, if there is one.
Status AdoptIncompleteUpload(const coordinator::ValueTree& values, proto::FileValue& file);
// The file becomes complete with its last chunk. Fails with kResourceExhausted at a quota.
coordinator::Mutation MakeUpload(const proto::FileValue& file,
                                 std::shared_ptr<const std::vector<std::string>> chunks);
// Leaves a tombstone. Fails with kConflict while an active batch has the file as its input.
coordinator::Mutation MakeFileDeletion(const proto::FileValue& file);

// Sets request_count and key_digest. Fails with kNotFound without the input file, and with
// kResourceExhausted at a quota.
coordinator::Mutation MakeBatchCreation(const proto::BatchValue& batch);

struct LineResult {
  uint32_t line_number = 0;
  bool is_error = false;
  std::string text;          // A line of the output file or of the error file.
  Json usage;                // Of the response's body.
  std::string model_digest;  // Empty if the line has not become a request.
  std::string request_id;    // Likewise.
};

// Stores those `results` whose lines have none, unless the batch has ended. The batch ends with its
// last result, or fails at its own limit. Fails with kResourceExhausted while other files leave no
// room. Only answers of the last one's model are kept, also among the stored results. The
// transaction that stores a result also records the delivery of its request.
coordinator::Mutation MakeResultCommit(const proto::BatchValue& batch,
                                       std::shared_ptr<const std::vector<LineResult>> results,
                                       int64_t unix_seconds, const std::string& model_name = "");
// For a batch that version 0.5.0 has started, and so has no model_digest. Deletes its results only
// if an answer is provably of another model. An answer whose model cannot be established moves to
// the error file. `model_name` is empty if it is unknown.
coordinator::Mutation MakeModelAssignment(const proto::BatchValue& batch,
                                          const std::string& model_digest,
                                          const std::string& model_name);
// `error_code` is empty if a user cancels the batch.
coordinator::Mutation MakeBatchCancellation(const proto::BatchValue& batch, int64_t unix_seconds,
                                            std::string error_code = "",
                                            std::string error_message = "");
// For a batch that has ended. Leaves a tombstone. Its files have their own expiry.
coordinator::Mutation MakeBatchDeletion(const proto::BatchValue& batch);
// For an expired `tombstone`. Keeps a later one of the same id.
coordinator::Mutation MakeTombstoneDeletion(const proto::TombstoneValue& tombstone);

// Does nothing unless the clock is behind `seconds`.
coordinator::Mutation MakeClockAdvance(int64_t seconds);

}  // namespace codedlm::batch
