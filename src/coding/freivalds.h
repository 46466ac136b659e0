#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "coding/code.h"
#include "coding/result_check.h"
#include "model/model.h"
#include "model/model_config.h"

namespace codedlm::coding {

// The secret Freivalds keys of all weight matrices of one model. Thread-safe. Copies are cheap and
// share their memory. Keys must never leave the coordinators.
class WeightKeys {
 public:
  // Reads every matrix once, with its digest checked, on the calling thread.
  static Result<WeightKeys> Derive(const Code& code, const model::Model& model,
                                   const StationSecret& secret);

  // Loads what SaveToFile wrote. A missing file is kNotFound; a damaged one, or one for another
  // model, code or secret, is kCorruption. In both cases the caller derives the keys again.
  static Result<WeightKeys> LoadFromFile(const std::filesystem::path& path, const Code& code,
                                         const model::Model& model, const StationSecret& secret);
  // Replaces `path` atomically with a file that only its owner can read.
  Status SaveToFile(const std::filesystem::path& path) const;

  // Returns the memory that the keys of such a model occupy.
  static uint64_t ComputeMemoryBytes(const Code& code, const model::ModelConfig& config);

  // Returns whether the memory is as it was when the keys were made. Reads all of it. A damaged key
  // makes correct results fail their check.
  bool IsIntact() const;
  // Returns the memory that IsIntact covers, which is valid until ReplaceKeys.
  std::vector<ByteView> ListMemory() const;
  // Makes all copies of this object, and their checks, use the memory of `keys`.
  void ReplaceKeys(const WeightKeys& keys) const;

  // Returns the check of the round that multiplies a matrix by `input`, int8[rows][columns]. The
  // check computes nothing until it is used, and these keys and `input` must outlive its use.
  std::unique_ptr<ResultCheck> MakeCheck(uint32_t matrix_index,
                                         std::span<const int8_t> input) const;

 private:
  struct State;
  class Check;

  struct Holder;

  explicit WeightKeys(std::shared_ptr<State> state);
  std::shared_ptr<const State> GetState() const;

  std::shared_ptr<Holder> holder_;
};

}  // namespace codedlm::coding
