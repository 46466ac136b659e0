#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/file.h"
#include "base/status.h"
#include "model/model_config.h"

// The container of docs/reference/model-format.md: named sections, each with a digest, and an
// index.

namespace codedlm::model {

inline constexpr std::string_view kModelFileName = "model.bin";

struct SectionRecord {
  uint64_t offset = 0;
  uint64_t size = 0;
  Digest digest{};
};

struct ModelIndex {
  std::string name;
  ModelConfig config;
  std::map<std::string, SectionRecord, std::less<>> sections;
};

// Reads a model file. Thread-safe. Damage is kCorruption, and names the file and the section.
class ModelFileReader {
 public:
  // Checks the header and the index, including that every section lies within the file.
  static Result<ModelFileReader> Open(const std::filesystem::path& directory);

  const ModelIndex& GetIndex() const { return index_; }
  const Digest& GetDigest() const { return digest_; }

  // Copies a section and checks the copy's digest.
  Result<Bytes> ReadSection(std::string_view name) const;
  // Checks a section's digest without making its pages resident, and returns it in place.
  Result<ByteView> MapSection(std::string_view name) const;
  Status VerifySections() const;

  // For callers that read a section in parts and check it themselves.
  const File& GetFile() const { return file_; }
  Result<SectionRecord> FindSection(std::string_view name) const;
  Status CheckDigest(std::string_view name, const Digest& actual) const;

  // Returns the start of the message of MakeSectionError.
  std::string DescribeDamagedSection(std::string_view name) const;
  Status MakeSectionError(std::string_view name, std::string_view problem) const;

 private:
  explicit ModelFileReader(File file) : file_(std::move(file)) {}

  File file_;
  std::shared_ptr<const uint8_t> mapping_;
  ModelIndex index_;
  Digest digest_{};
};

// Writes a model file under a temporary name. Until Commit succeeds, any model that the directory
// already holds is intact, and destruction removes the temporary file. Not thread-safe.
class ModelFileWriter {
 public:
  static Result<std::unique_ptr<ModelFileWriter>> Create(const std::filesystem::path& directory,
                                                         std::string_view name,
                                                         const ModelConfig& config);
  ModelFileWriter(File file, ModelIndex index);
  ModelFileWriter(const ModelFileWriter&) = delete;
  ModelFileWriter& operator=(const ModelFileWriter&) = delete;
  ~ModelFileWriter();

  // `digest` is that of `bytes`; passing it lets callers compute digests in parallel.
  Status AddSection(std::string_view name, ByteView bytes, const Digest& digest);
  Status AddSection(std::string_view name, ByteView bytes) {
    return AddSection(name, bytes, ComputeDigest(bytes));
  }
  Status Commit();

 private:
  File file_;
  ModelIndex index_;
  uint64_t end_offset_;
  bool is_committed_ = false;
};

}  // namespace codedlm::model
