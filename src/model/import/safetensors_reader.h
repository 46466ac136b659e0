#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"

namespace codedlm::model {

// The matrix product `left` x `right`.
struct LowRankUpdate {
  // Adds its rows from `first_row` to `rows`, which holds whole rows.
  void AddRows(uint64_t first_row, std::span<float> rows) const;

  size_t rank = 0;
  std::vector<float> left;   // [row][rank]
  std::vector<float> right;  // [rank][column]
};

// One tensor of a safetensors file. Cheap to copy, and thread-safe.
struct SourceTensor {
  enum class Type { kBfloat16, kFloat16, kFloat32 };
  // Keeps sums of squares and rotations within the range of float.
  static constexpr float kMaxMagnitude = 1e6F;

  // Converts output.size() elements from `first_element`, which must exist. A value that is not
  // finite or is above kMaxMagnitude is an error. With `update`, the elements must be whole rows.
  Status ReadValues(uint64_t first_element, std::span<float> output) const;
  // Returns the rows of a matrix from `first_row` as a matrix. They must exist.
  SourceTensor SliceRows(uint64_t first_row, uint64_t row_count) const;

  std::string name;
  std::vector<uint64_t> shape;
  Type type = Type::kFloat32;
  std::shared_ptr<const File> file;
  uint64_t offset = 0;
  uint64_t byte_count = 0;
  std::shared_ptr<const LowRankUpdate> update;  // Optional. Is added to the file's matrix.
  uint64_t first_update_row = 0;
};

using SourceTensors = std::map<std::string, SourceTensor>;

// Reads and validates the headers of the files `names` in `directory`.
Result<SourceTensors> OpenSourceTensors(const std::filesystem::path& directory,
                                        const std::set<std::string>& names);

}  // namespace codedlm::model
