#include "model/embedding_table.h"

#include <algorithm>

#include "kernels/checksum.h"
#include "model/model_sections.h"

namespace codedlm::model {

// Calls visit_rows(first token, bytes of whole rows) over a table that starts at `offset`, until
// one call fails.
Status EmbeddingTable::ScanRows(const File& file, uint64_t offset, const auto& visit_rows) const {
  constexpr size_t kBatchSize = 256 << 10;
  Bytes buffer(RoundUp(kBatchSize, row_size_));
  for (uint64_t done = 0; done < section_.size; done += buffer.size()) {
    const std::span rows(buffer.data(), std::min<uint64_t>(buffer.size(), section_.size - done));
    CODEDLM_RETURN_IF_ERROR(file.ReadBytes(offset + done, rows));
    CODEDLM_RETURN_IF_ERROR(visit_rows(static_cast<TokenId>(done / row_size_), ByteView(rows)));
  }
  return {};
}

Result<EmbeddingTable> EmbeddingTable::Open(const ModelFileReader& file) {
  const ModelConfig& config = file.GetIndex().config;
  CODEDLM_ASSIGN_OR_RETURN(const SectionRecord section, file.FindSection(kEmbeddingSection));
  const size_t expected_size = size_t{config.vocabulary_size} * config.hidden_size;
  if (section.size != expected_size) {
    return file.MakeSectionError(kEmbeddingSection,
                                 fmt::format("does not have {} bytes", expected_size));
  }
  EmbeddingTable table(file, section);
  table.checksums_.reserve(config.vocabulary_size);
  Hasher hasher;
  const auto index_rows = [&](TokenId token, ByteView rows) {
    for (size_t offset = 0; offset < rows.size(); offset += table.row_size_) {
      const uint64_t checksum =
          kernels::ComputeChecksum(rows.subspan(offset, table.row_size_), token++);
      table.checksums_.push_back({checksum, checksum});
    }
    // After the checksums, so that they never cover damage that the digest misses.
    hasher.AddBytes(rows);
    return Status();
  };
  CODEDLM_RETURN_IF_ERROR(table.ScanRows(file.GetFile(), section.offset, index_rows));
  CODEDLM_RETURN_IF_ERROR(file.CheckDigest(kEmbeddingSection, hasher.FinishDigest()));
  return table;
}

Status EmbeddingTable::KeepCopy(const std::filesystem::path& path) {
  if (Result<File> copy = File::OpenForReading(path); !copy.IsOk() || !IsCopyIntact(*copy)) {
    Status status = WriteCopy(path);
    if (!status.IsOk()) {
      std::error_code ignored;
      std::filesystem::remove(path, ignored);  // A partial copy could keep the disk full.
      return status;
    }
  }
  CODEDLM_ASSIGN_OR_RETURN(copy_, File::OpenForReading(path));
  return {};
}

Status EmbeddingTable::ReadRow(TokenId token, std::span<int8_t> values) const {
  CODEDLM_CHECK(token < checksums_.size() && values.size() == row_size_);
  const std::span row(reinterpret_cast<uint8_t*>(values.data()), row_size_);
  const auto read_row = [&](const File& file, uint64_t table_offset) {
    return file.ReadBytes(table_offset + uint64_t{token} * row_size_, row).IsOk() &&
           IsRowIntact(token, row);
  };
  if (read_row(file_->GetFile(), section_.offset) || (copy_ && read_row(*copy_, 0))) return {};
  return file_->MakeSectionError(kEmbeddingSection,
                                 fmt::format("does not match the checksum of token {}", token));
}

uint64_t EmbeddingTable::ComputeMemoryBytes(const ModelConfig& config) {
  return uint64_t{config.vocabulary_size} * sizeof(RowChecksums);
}

// Needs no sync: every row is checked when it is read, and the whole copy at the next start.
Status EmbeddingTable::WriteCopy(const std::filesystem::path& path) const {
  CODEDLM_ASSIGN_OR_RETURN(const File copy, File::OpenForWriting(path));
  return ScanRows(file_->GetFile(), section_.offset, [&](TokenId token, ByteView rows) {
    return copy.WriteBytes(uint64_t{token} * row_size_, rows);
  });
}

bool EmbeddingTable::IsCopyIntact(const File& copy) const {
  bool is_intact = true;
  const auto check_rows = [&](TokenId token, ByteView rows) {
    for (size_t offset = 0; offset < rows.size() && is_intact; offset += row_size_) {
      is_intact = IsRowIntact(token++, rows.subspan(offset, row_size_));
    }
    return is_intact ? Status() : Status(StatusCode::kCorruption, "a row differs");
  };
  return ScanRows(copy, 0, check_rows).IsOk();
}

bool EmbeddingTable::IsRowIntact(TokenId token, ByteView row) const {
  return std::ranges::count(checksums_[token], kernels::ComputeChecksum(row, token)) > 0;
}

}  // namespace codedlm::model
