#include "coordinator/models/model_library.h"

#include <spdlog/spdlog.h>

#include "disk_cache/cache_directory.h"
#include "model/model_file.h"
#include "model/model_sections.h"

namespace codedlm::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCurrentFileName = "current";
constexpr std::string_view kPartialKind = "partial";
constexpr std::string_view kWeightsKind = "weights";
constexpr std::string_view kTextKind = "text";
// Twice the free space below which the store refuses requests.
constexpr uint64_t kStoreReserveBytes = uint64_t{512} << 20;

// A file that cannot be examined counts as present, so that opening it reports the cause.
bool HasModelFile(const fs::path& directory) {
  std::error_code error;
  return fs::exists(directory / model::kModelFileName, error) || error;
}

Status CheckCopySpace(const fs::path& directory, uint64_t offset, uint64_t total_bytes) {
  // An eighth covers the copy of the embeddings and the weight keys.
  const uint64_t required_bytes = total_bytes - offset + total_bytes / 8 + kStoreReserveBytes;
  std::error_code error;
  uint64_t free_bytes = fs::space(directory, error).available;
  // The disk cache deletes its files as the disk fills.
  for (const auto& [name, size] :
       disk_cache::LocalCacheDirectory(directory.parent_path()).ListFiles())
    free_bytes += size;
  if (free_bytes >= required_bytes) return {};
  return MakeError(StatusCode::kResourceExhausted, "{} has {} MB free, and the model needs {} MB",
                   directory.string(), free_bytes / 1'000'000, required_bytes / 1'000'000);
}

Result<SharedModel> LoadFormerModel(const fs::path& directory, const Digest& digest) {
  CODEDLM_ASSIGN_OR_RETURN(const model::ModelFileReader file,
                           model::ModelFileReader::Open(directory));
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bundle, file.ReadSection(model::kTextBundleSection));
  const model::ModelConfig& config = file.GetIndex().config;
  CODEDLM_ASSIGN_OR_RETURN(
      text::TextCodec codec,
      text::TextCodec::Load(bundle, config.vocabulary_size, config.context_length));
  return std::make_shared<const ServedModel>(
      ServedModel{file.GetIndex().name, digest, std::move(codec)});
}

Status VerifyModelFile(const fs::path& directory, const Digest& digest) {
  CODEDLM_ASSIGN_OR_RETURN(const model::ModelFileReader file,
                           model::ModelFileReader::Open(directory));
  if (file.GetDigest() == digest) return file.VerifySections();
  return MakeError(StatusCode::kCorruption, "the model file has digest {}, expected {}",
                   FormatHex(file.GetDigest()), FormatHex(digest));
}

Result<FileFragment> ReadFileFragment(const fs::path& directory, uint64_t offset) {
  CODEDLM_ASSIGN_OR_RETURN(const File file,
                           File::OpenForReading(directory / model::kModelFileName));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  Bytes fragment(std::min(ModelLibrary::kFragmentBytes, size - std::min(size, offset)));
  CODEDLM_RETURN_IF_ERROR(file.ReadBytes(offset, fragment));
  return FileFragment{std::move(fragment), size};
}

Status MakeMissingModelError(const Digest& digest) {
  return MakeError(StatusCode::kNotFound, "no model has digest {}", FormatHex(digest));
}

}  // namespace

ModelLibrary::ModelLibrary(fs::path model_directory, const fs::path& data_directory)
    : configured_location_{std::move(model_directory), data_directory},
      directory_(data_directory / "models") {}

fs::path ModelLibrary::GetDirectory(std::string_view kind, const Digest& digest) const {
  return directory_ / kind / FormatHex(digest);
}

std::vector<Digest> ModelLibrary::ListDigests(std::string_view kind) const {
  std::vector<Digest> digests;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_ / kind, error)) {
    if (const auto digest = ParseHexDigest(entry.path().filename().string())) {
      digests.push_back(*digest);
    }
  }
  return digests;
}

void ModelLibrary::DeleteDirectories(std::string_view kind,
                                     const std::set<Digest>& kept_digests) const {
  for (const Digest& digest : ListDigests(kind)) {
    if (!kept_digests.contains(digest)) DeleteModel({GetDirectory(kind, digest)});
  }
}

bool ModelLibrary::DeleteModel(const ModelLocation& location) const {
  if (location.model_directory == configured_location_.model_directory) return false;
  std::error_code error;
  fs::remove_all(location.model_directory, error);
  if (error)
    spdlog::warn("cannot delete {}: {}", location.model_directory.string(), error.message());
  return !error;
}

std::optional<ModelLocation> ModelLibrary::FindCurrentModel() const {
  if (const Result<Bytes> text = ReadFile(directory_ / kCurrentFileName); text.IsOk()) {
    const std::optional<Digest> digest = ParseHexDigest(ViewText(*text));
    return digest ? FindModel(*digest) : std::nullopt;
  }
  if (!HasModelFile(configured_location_.model_directory)) return std::nullopt;
  return configured_location_;
}

Status ModelLibrary::SetCurrentModel(const Digest& digest) const {
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory_));
  return WriteFileAtomically(directory_ / kCurrentFileName, {ViewBytes(FormatHex(digest))});
}

bool ModelLibrary::HasOtherLoadedOptions(const std::string& options) const {
  const Result<Bytes> text = ReadFile(directory_ / "options");
  return text.IsOk() && ViewText(*text) != options;
}

Status ModelLibrary::SetLoadedOptions(const std::string& options) const {
  if (fs::exists(directory_ / "options") && !HasOtherLoadedOptions(options)) return {};
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory_));
  return WriteFileAtomically(directory_ / "options", {ViewBytes(options)});
}

std::optional<ModelLocation> ModelLibrary::FindModel(const Digest& digest) const {
  if (std::optional<ModelLocation> location = FindInstalledModel(digest)) return location;
  const auto file = model::ModelFileReader::Open(configured_location_.model_directory);
  if (file.IsOk() && file->GetDigest() == digest) return configured_location_;
  return std::nullopt;
}

std::optional<ModelLocation> ModelLibrary::FindInstalledModel(const Digest& digest) const {
  const fs::path directory = GetDirectory(kWeightsKind, digest);
  if (HasModelFile(directory)) return ModelLocation{directory, directory};
  return std::nullopt;
}

Result<uint64_t> ModelLibrary::StartCopy(const Digest& digest,
                                         const std::set<Digest>& kept_digests) const {
  DeleteDirectories(kWeightsKind, kept_digests);
  DeleteDirectories(kPartialKind, kept_digests);
  const fs::path directory = GetDirectory(kPartialKind, digest);
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory));
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForUpdate(directory / model::kModelFileName));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  // A power loss may have ended the last sync.
  return size - std::min(size, kSyncIntervalBytes + size % kSyncIntervalBytes);
}

Status ModelLibrary::AppendFragment(const Digest& digest, uint64_t offset, ByteView fragment,
                                    uint64_t total_bytes) const {
  const fs::path directory = GetDirectory(kPartialKind, digest);
  CODEDLM_RETURN_IF_ERROR(CheckCopySpace(directory_, offset, total_bytes));
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForUpdate(directory / model::kModelFileName));
  CODEDLM_RETURN_IF_ERROR(file.WriteBytes(offset, fragment));
  return offset % kSyncIntervalBytes + fragment.size() >= kSyncIntervalBytes ||
                 offset + fragment.size() == total_bytes
             ? file.SyncToDisk()
             : Status();
}

Result<uint64_t> ModelLibrary::CopyConfiguredModel(const Digest& digest, uint64_t offset) const {
  const auto source = model::ModelFileReader::Open(configured_location_.model_directory);
  if (!source.IsOk() || source->GetDigest() != digest || !source->VerifySections().IsOk()) {
    return 0;
  }
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t total_bytes, source->GetFile().GetSize());
  for (Bytes fragment; offset < total_bytes; offset += fragment.size()) {
    fragment.resize(std::min(kSyncIntervalBytes, total_bytes - offset));
    CODEDLM_RETURN_IF_ERROR(source->GetFile().ReadBytes(offset, fragment));
    CODEDLM_RETURN_IF_ERROR(AppendFragment(digest, offset, fragment, total_bytes));
  }
  return total_bytes;
}

Result<ModelLocation> ModelLibrary::VerifyModel(const Digest& digest) const {
  const std::optional<ModelLocation> location = FindModel(digest);
  if (!location) return MakeMissingModelError(digest);
  Status status = VerifyModelFile(location->model_directory, digest);
  if (status.IsOk()) return *location;
  if (status.GetCode() == StatusCode::kCorruption) DeleteModel(*location);
  return status;
}

Result<ModelLocation> ModelLibrary::FinishCopy(const Digest& digest) const {
  const ModelLocation source{GetDirectory(kPartialKind, digest)};
  if (Status status = VerifyModelFile(source.model_directory, digest); !status.IsOk()) {
    DeleteModel(source);
    return status;
  }
  const fs::path directory = GetDirectory(kWeightsKind, digest);
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory));
  CODEDLM_RETURN_IF_ERROR(RenameDurably(source.model_directory / model::kModelFileName,
                                        directory / model::kModelFileName));
  return ModelLocation{directory, directory};
}

Result<FileFragment> ModelLibrary::ReadFragment(const Digest& digest, uint64_t offset) const {
  const std::optional<ModelLocation> location = FindModel(digest);
  if (!location) return MakeMissingModelError(digest);
  return ReadFileFragment(location->model_directory, offset);
}

Status ModelLibrary::SaveTextBundle(const Digest& digest) const {
  const ModelLocation location = FindInstalledModel(digest).value_or(configured_location_);
  CODEDLM_ASSIGN_OR_RETURN(const model::ModelFileReader file,
                           model::ModelFileReader::Open(location.model_directory));
  if (file.GetDigest() != digest) return MakeMissingModelError(digest);
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bundle, file.ReadSection(model::kTextBundleSection));
  CODEDLM_ASSIGN_OR_RETURN(const auto writer, model::ModelFileWriter::Create(
                                                  GetDirectory(kTextKind, digest),
                                                  file.GetIndex().name, file.GetIndex().config));
  CODEDLM_RETURN_IF_ERROR(writer->AddSection(model::kTextBundleSection, bundle));
  return writer->Commit();
}

Status ModelLibrary::WriteTextBundle(const Digest& digest, ByteView file) const {
  const fs::path directory = GetDirectory(kTextKind, digest);
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory));
  return WriteFileAtomically(directory / model::kModelFileName, {file});
}

Result<SharedModel> ModelLibrary::LoadTextBundle(const Digest& digest) const {
  return LoadFormerModel(GetDirectory(kTextKind, digest), digest);
}

Result<FileFragment> ModelLibrary::ReadTextFragment(const Digest& digest, uint64_t offset) const {
  return ReadFileFragment(GetDirectory(kTextKind, digest), offset);
}

std::vector<SharedModel> ModelLibrary::LoadFormerModels(const Digest& current_digest) const {
  std::vector<SharedModel> models;
  for (const Digest& digest : ListDigests(kTextKind)) {
    if (digest == current_digest) continue;
    if (Result<SharedModel> model = LoadTextBundle(digest); model.IsOk()) {
      models.push_back(*std::move(model));
    } else {
      spdlog::warn("the answers of a former model are unreadable: {}",
                   model.GetStatus().GetMessage());
    }
  }
  return models;
}

void ModelLibrary::DeleteTextBundles(const std::set<Digest>& kept_digests) const {
  DeleteDirectories(kTextKind, kept_digests);
}

}  // namespace codedlm::coordinator
