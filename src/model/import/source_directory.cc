#include "model/import/source_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/file.h"

namespace codedlm::model {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxListedSnapshotCount = 5;

// Returns the sorted entries, or nothing if `directory` cannot be listed.
std::vector<fs::path> ListEntries(const fs::path& directory) {
  std::vector<fs::path> entries = ListReadableEntries(directory);
  std::ranges::sort(entries);
  return entries;
}

bool DoesFileStartWith(const fs::path& path, std::string_view prefix) {
  std::error_code error;
  if (!fs::is_regular_file(path, error)) return false;
  const Result<File> file = File::OpenForReading(path);
  Bytes bytes(prefix.size());
  return file.IsOk() && file->ReadBytes(0, bytes).IsOk() && ViewText(bytes) == prefix;
}

bool IsGgufFile(const fs::path& path) {
  return path.extension() == ".gguf" || DoesFileStartWith(path, "GGUF");
}

Status MakeGgufError(const fs::path& path) {
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is a GGUF file, which is not supported; download the original model's "
                   "safetensors files with `hf download OWNER/NAME --local-dir DIRECTORY` and "
                   "import that directory",
                   path.string());
}

// The cache keeps a model at hub/models--OWNER--NAME/snapshots/REVISION. `directory` may be any of
// the four levels above it.
std::vector<std::string> FindSnapshots(const fs::path& directory) {
  std::vector<std::string> snapshots;
  const bool holds_snapshots = (directory / "").parent_path().filename() == "snapshots";
  for (const fs::path& entry : ListEntries(directory)) {
    const std::string name = entry.filename();
    if (holds_snapshots) {
      snapshots.push_back(entry);
    } else if (name == "hub" || name == "snapshots" || name.starts_with("models--")) {
      std::ranges::move(FindSnapshots(entry), std::back_inserter(snapshots));
    }
  }
  return snapshots;
}

// A clone may hold pointers for files that the importer never reads, such as training_args.bin.
bool IsImportedFile(const fs::path& path) {
  const std::string name = path.filename();
  return name == "config.json" || name == "generation_config.json" ||
         name == "special_tokens_map.json" || name.starts_with("tokenizer") ||
         name.starts_with("chat_template") || name == "adapter_config.json" ||
         (name.find(".safetensors") != std::string::npos && !name.starts_with("consolidated"));
}

Status CheckFile(const fs::path& path) {
  std::error_code error;
  if (fs::is_symlink(path, error) && !fs::exists(path, error)) {
    return MakeError(StatusCode::kNotFound,
                     "{} is a dangling symbolic link to {}; copy a cache snapshot with `cp -rL`, "
                     "or download the model with `hf download OWNER/NAME --local-dir DIRECTORY`",
                     path.string(), fs::read_symlink(path, error).string());
  }
  if (IsGitLfsPointer(path)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is a Git LFS pointer, not the file itself; install git-lfs and run `git "
                     "lfs pull` in its directory",
                     path.string());
  }
  return {};
}

}  // namespace

bool IsGitLfsPointer(const fs::path& path) {
  return DoesFileStartWith(path, "version https://git-lfs");
}

Status CheckSourceDirectory(const fs::path& directory) {
  std::error_code error;
  if (!fs::is_directory(directory, error)) {
    if (IsGgufFile(directory)) return MakeGgufError(directory);
    CODEDLM_RETURN_IF_ERROR(CheckFile(directory));
    return MakeError(
        StatusCode::kNotFound,
        "{} is not a directory; expected the directory that holds config.json and the "
        "safetensors files, as `hf download OWNER/NAME --local-dir DIRECTORY` writes it",
        directory.string());
  }
  const std::vector<fs::path> entries = ListEntries(directory);
  for (const fs::path& entry : entries) {
    if (IsImportedFile(entry)) CODEDLM_RETURN_IF_ERROR(CheckFile(entry));
  }
  const auto is_safetensors = [](const fs::path& path) {
    return path.extension() == ".safetensors";
  };
  if (std::ranges::any_of(entries, is_safetensors)) return {};
  const auto gguf_file = std::ranges::find_if(entries, IsGgufFile);
  if (gguf_file != entries.end()) return MakeGgufError(*gguf_file);
  std::vector<std::string> snapshots = FindSnapshots(directory);
  if (snapshots.empty()) return {};
  snapshots.resize(std::min(snapshots.size(), kMaxListedSnapshotCount));
  return MakeError(
      StatusCode::kInvalidArgument,
      "{} is part of a Hugging Face cache, not a model; import one of its snapshots: {}",
      directory.string(), fmt::join(snapshots, ", "));
}

}  // namespace codedlm::model
