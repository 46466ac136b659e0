#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "base/token_id.h"
#include "model/model_file.h"

namespace codedlm::model {

// Reads embeddings from disk one row at a time. It holds only their checksums, which it computes
// while it checks the section's digest. ReadRow is thread-safe.
class EmbeddingTable {
 public:
  // `file` must outlive the table.
  static Result<EmbeddingTable> Open(const ModelFileReader& file);

  // Makes `path` a copy of the section unless it is one already. ReadRow uses the copy for any row
  // that is damaged or overwritten in the model file.
  Status KeepCopy(const std::filesystem::path& path);

  // Fills `values`, of hidden_size elements. After a failure they are unspecified.
  Status ReadRow(TokenId token, std::span<int8_t> values) const;

  // Returns the memory that the table of such a model occupies.
  static uint64_t ComputeMemoryBytes(const ModelConfig& config);

 private:
  // Stored twice, so that a bit flip in one does not make the row unreadable.
  using RowChecksums = std::array<uint64_t, 2>;

  EmbeddingTable(const ModelFileReader& file, SectionRecord section)
      : file_(&file), section_(section), row_size_(file.GetIndex().config.hidden_size) {}

  Status WriteCopy(const std::filesystem::path& path) const;
  bool IsCopyIntact(const File& copy) const;
  bool IsRowIntact(TokenId token, ByteView row) const;
  Status ScanRows(const File& file, uint64_t offset, const auto& visit_rows) const;

  const ModelFileReader* file_;
  SectionRecord section_;
  size_t row_size_;
  std::vector<RowChecksums> checksums_;  // By token.
  std::optional<File> copy_;
};

}  // namespace codedlm::model
