#include "model/model_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <nlohmann/json.hpp>

namespace codedlm::model {
namespace {

constexpr std::array<char, 8> kMagic = {'C', 'O', 'D', 'E', 'D', 'L', 'M', 'M'};
constexpr uint64_t kMaxFormatVersion = 3;
constexpr uint64_t kSectionAlignment = 64;
constexpr uint64_t kMaxIndexSize = 4 << 20;
constexpr size_t kMaxNameSize = 200;

struct FileHeader {
  std::array<char, 8> magic;
  uint64_t format_version;
  uint64_t index_offset;
  uint64_t index_size;
  Digest index_digest;
};
static_assert(sizeof(FileHeader) == kSectionAlignment);

Status ValidateName(std::string_view name) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (name.empty() || name.size() > kMaxNameSize ||
      !std::all_of(name.begin(), name.end(), is_printable)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the model name must be 1 to {} printable ASCII characters", kMaxNameSize);
  }
  return {};
}

// Returns the lowest version that represents `config`. The version is part of the model digest.
uint64_t GetFormatVersion(const ModelConfig& config) {
  if (config.arithmetic_version >= 2) return 3;
  return config.matrix_precisions.empty() ? 1 : 2;
}

std::string SerializeIndex(const ModelIndex& index) {
  nlohmann::json sections = nlohmann::json::object();
  for (const auto& [name, section] : index.sections) {
    sections[name] = {
        {"offset", section.offset}, {"size", section.size}, {"sha256", FormatHex(section.digest)}};
  }
  const nlohmann::json object = {
      {"format_version", GetFormatVersion(index.config)},
      {"name", index.name},
      {"config", nlohmann::json::parse(SerializeModelConfig(index.config))},
      {"sections", std::move(sections)}};
  return object.dump();
}

// Sections must end at or before `end_offset`. Throws nlohmann::json::exception.
Result<ModelIndex> ParseIndexFields(std::string_view text, uint64_t end_offset) {
  // Dropping values that are nested more deeply than the format's bounds the recursion of dump().
  const auto is_shallow = [](int depth, auto /*event*/, auto& /*value*/) { return depth <= 3; };
  const auto object = nlohmann::json::parse(text, is_shallow);
  ModelIndex index;
  index.name = object.at("name").get<std::string>();
  CODEDLM_RETURN_IF_ERROR(ValidateName(index.name));
  CODEDLM_ASSIGN_OR_RETURN(index.config, ParseModelConfig(object.at("config").dump()));
  for (const auto& entry : object.at("sections").items()) {
    const auto offset = entry.value().at("offset").get<uint64_t>();
    const auto size = entry.value().at("size").get<uint64_t>();
    const auto digest = ParseHexDigest(entry.value().at("sha256").get<std::string>());
    if (!digest || offset % kSectionAlignment != 0 || offset > end_offset ||
        size > end_offset - offset) {
      return MakeError(StatusCode::kCorruption, "section {} has an invalid offset, size or sha256",
                       entry.key());
    }
    index.sections[entry.key()] = {offset, size, *digest};
  }
  return index;
}

Result<ModelIndex> ParseIndex(std::string_view text, uint64_t end_offset) {
  try {
    return ParseIndexFields(text, end_offset);
  } catch (const nlohmann::json::exception& error) {
    return Status(StatusCode::kCorruption, error.what());
  }
}

Status MakeDamageError(const File& file, std::string_view problem) {
  return MakeError(StatusCode::kCorruption, "model file {} is damaged: {}", file.GetPath().string(),
                   problem);
}

Result<FileHeader> ReadHeader(const File& file) {
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  FileHeader header{};
  if (file_size < sizeof(header)) return MakeDamageError(file, "it is shorter than its header");
  CODEDLM_RETURN_IF_ERROR(file.ReadBytes(0, {reinterpret_cast<uint8_t*>(&header), sizeof(header)}));
  if (header.magic != kMagic) return MakeDamageError(file, "it does not start with CODEDLMM");
  if (header.format_version < 1 || header.format_version > kMaxFormatVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "model file {} has format version {}, and this program reads versions 1 to {}",
                     file.GetPath().string(), header.format_version, kMaxFormatVersion);
  }
  if (header.index_size > std::min(kMaxIndexSize, file_size) ||
      header.index_offset != file_size - header.index_size) {
    return MakeDamageError(file, fmt::format("it has {} bytes, and its header requires {}",
                                             file_size, header.index_offset + header.index_size));
  }
  return header;
}

Result<std::shared_ptr<const uint8_t>> MapFile(const File& file, size_t size) {
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.GetDescriptor(), 0);
  if (address == MAP_FAILED) return MakeFileError("map", file.GetPath());
  return std::shared_ptr<const uint8_t>(
      static_cast<const uint8_t*>(address),
      [address, size](const uint8_t* /*bytes*/) { munmap(address, size); });
}

}  // namespace

Result<ModelFileReader> ModelFileReader::Open(const std::filesystem::path& directory) {
  Result<File> file = File::OpenForReading(directory / kModelFileName);
  if (!file.IsOk()) {
    return file.GetStatus().AddContext(
        "expected a directory from `codedlm model generate` or `codedlm model import`");
  }
  ModelFileReader reader(*std::move(file));
  CODEDLM_ASSIGN_OR_RETURN(const FileHeader header, ReadHeader(reader.file_));
  Bytes text(header.index_size);
  CODEDLM_RETURN_IF_ERROR(reader.file_.ReadBytes(header.index_offset, text));
  reader.digest_ = ComputeDigest(text);
  if (reader.digest_ != header.index_digest) {
    return MakeDamageError(reader.file_, "the index does not match its digest");
  }
  Result<ModelIndex> index = ParseIndex(ViewText(text), header.index_offset);
  if (!index.IsOk()) return MakeDamageError(reader.file_, index.GetStatus().GetMessage());
  if (header.format_version != GetFormatVersion(index->config)) {
    return MakeDamageError(reader.file_, fmt::format("format version {} does not match the index",
                                                     header.format_version));
  }
  reader.index_ = *std::move(index);
  CODEDLM_ASSIGN_OR_RETURN(reader.mapping_,
                           MapFile(reader.file_, header.index_offset + header.index_size));
  return reader;
}

Result<Bytes> ModelFileReader::ReadSection(std::string_view name) const {
  CODEDLM_ASSIGN_OR_RETURN(const SectionRecord section, FindSection(name));
  Bytes bytes(section.size);
  CODEDLM_RETURN_IF_ERROR(file_.ReadBytes(section.offset, bytes));
  CODEDLM_RETURN_IF_ERROR(CheckDigest(name, ComputeDigest(bytes)));
  return bytes;
}

Result<ByteView> ModelFileReader::MapSection(std::string_view name) const {
  CODEDLM_ASSIGN_OR_RETURN(const SectionRecord section, FindSection(name));
  Bytes buffer(std::min<uint64_t>(section.size, 256 << 10));
  Hasher hasher;
  for (uint64_t done = 0; done < section.size; done += buffer.size()) {
    const std::span part(buffer.data(), std::min<uint64_t>(buffer.size(), section.size - done));
    CODEDLM_RETURN_IF_ERROR(file_.ReadBytes(section.offset + done, part));
    hasher.AddBytes(part);
  }
  CODEDLM_RETURN_IF_ERROR(CheckDigest(name, hasher.FinishDigest()));
  return ByteView(mapping_.get() + section.offset, section.size);
}

Status ModelFileReader::VerifySections() const {
  for (const auto& [name, section] : index_.sections) {
    CODEDLM_RETURN_IF_ERROR(MapSection(name).GetStatus());
  }
  return {};
}

std::string ModelFileReader::DescribeDamagedSection(std::string_view name) const {
  return MakeDamageError(file_, fmt::format("section {}", name)).GetMessage();
}

Status ModelFileReader::MakeSectionError(std::string_view name, std::string_view problem) const {
  return MakeError(StatusCode::kCorruption, "{} {}", DescribeDamagedSection(name), problem);
}

Result<SectionRecord> ModelFileReader::FindSection(std::string_view name) const {
  const auto entry = index_.sections.find(name);
  if (entry == index_.sections.end()) return MakeSectionError(name, "is missing");
  return entry->second;
}

Status ModelFileReader::CheckDigest(std::string_view name, const Digest& actual) const {
  if (actual == index_.sections.find(name)->second.digest) return {};
  return MakeSectionError(name, "does not match its digest");
}

Result<std::unique_ptr<ModelFileWriter>> ModelFileWriter::Create(
    const std::filesystem::path& directory, std::string_view name, const ModelConfig& config) {
  CODEDLM_RETURN_IF_ERROR(ValidateName(name));
  CODEDLM_RETURN_IF_ERROR(ValidateModelConfig(config));
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory));
  CODEDLM_ASSIGN_OR_RETURN(
      File file, File::OpenForWriting(directory / fmt::format("{}.partial", kModelFileName)));
  return std::make_unique<ModelFileWriter>(std::move(file),
                                           ModelIndex{.name = std::string(name), .config = config});
}

ModelFileWriter::ModelFileWriter(File file, ModelIndex index)
    : file_(std::move(file)), index_(std::move(index)), end_offset_(sizeof(FileHeader)) {}

ModelFileWriter::~ModelFileWriter() {
  if (!is_committed_) unlink(file_.GetPath().c_str());
}

Status ModelFileWriter::AddSection(std::string_view name, ByteView bytes, const Digest& digest) {
  CODEDLM_RETURN_IF_ERROR(file_.WriteBytes(end_offset_, bytes));
  // Only a hint: writeback that starts now overlaps with computing the next section.
  sync_file_range(file_.GetDescriptor(), static_cast<off_t>(end_offset_),
                  static_cast<off_t>(bytes.size()), SYNC_FILE_RANGE_WRITE);
  CODEDLM_CHECK(
      index_.sections.emplace(name, SectionRecord{end_offset_, bytes.size(), digest}).second);
  end_offset_ = RoundUp(end_offset_ + bytes.size(), kSectionAlignment);
  return {};
}

Status ModelFileWriter::Commit() {
  const std::string text = SerializeIndex(index_);
  const FileHeader header = {kMagic, GetFormatVersion(index_.config), end_offset_, text.size(),
                             ComputeDigest(ViewBytes(text))};
  CODEDLM_RETURN_IF_ERROR(file_.WriteBytes(end_offset_, ViewBytes(text)));
  CODEDLM_RETURN_IF_ERROR(file_.WriteBytes(0, ViewBytes(std::span(&header, 1))));
  CODEDLM_RETURN_IF_ERROR(file_.SyncToDisk());
  CODEDLM_RETURN_IF_ERROR(
      RenameDurably(file_.GetPath(), file_.GetPath().parent_path() / kModelFileName));
  is_committed_ = true;
  return {};
}

}  // namespace codedlm::model
