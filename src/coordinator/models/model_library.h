#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/control/state/maintenance_record.h"
#include "coordinator/models/model_catalog.h"

namespace codedlm::coordinator {

struct ModelLocation {
  std::filesystem::path model_directory;
  std::filesystem::path cache_directory;  // For files that are derived from the model.

  // The first successful load of the model writes this file.
  std::filesystem::path GetWeightKeyPath() const { return cache_directory / "weight-keys"; }
};

struct FileFragment {
  Bytes bytes;
  uint64_t file_bytes = 0;  // The size of the whole file.
};

// The models on a coordinator's disk: the one in model_directory, which is only read, and those in
// data_directory/models:
//
//   current                   the digest of the model that the engine last ran, in hexadecimal
//   options                   the options with which a start last loaded a model
//   partial/DIGEST/model.bin  a prefix of a model file, unchecked
//   weights/DIGEST/           a model directory, which is also its cache directory
//   text/DIGEST/model.bin     a model file with only the text bundle, for the model's answers
//
// Every method blocks. Any one thread at a time may call them.
class ModelLibrary {
 public:
  // A partial file is synced at each multiple of this size. That bounds the stall of the store's
  // own syncs, and what a restart copies again.
  static constexpr uint64_t kSyncIntervalBytes = 4 << 20;
  // Heartbeats share the connection, and wait behind at most one fragment of this size.
  static constexpr uint64_t kFragmentBytes = 64 << 10;

  ModelLibrary(std::filesystem::path model_directory, const std::filesystem::path& data_directory);

  // Returns the model to start with, or nullopt if the disk has none.
  std::optional<ModelLocation> FindCurrentModel() const;
  Status SetCurrentModel(const Digest& digest) const;
  // Whether SetLoadedOptions has saved another text than `options`.
  bool HasOtherLoadedOptions(const std::string& options) const;
  Status SetLoadedOptions(const std::string& options) const;
  std::optional<ModelLocation> FindModel(const Digest& digest) const;
  // As FindModel, but ignores model_directory, which the operator may change at any time.
  std::optional<ModelLocation> FindInstalledModel(const Digest& digest) const;

  // Deletes the files of all models but `kept_digests`, which has `digest`, and returns the size
  // from which the copy of `digest` continues.
  Result<uint64_t> StartCopy(const Digest& digest, const std::set<Digest>& kept_digests) const;
  // Fails with kResourceExhausted if the rest of the model would leave the store too little space.
  Status AppendFragment(const Digest& digest, uint64_t offset, ByteView fragment,
                        uint64_t total_bytes) const;
  // Continues the copy of `digest` at `offset` from model_directory. Returns the size of the file,
  // or 0 if that directory lacks an intact file of the model.
  Result<uint64_t> CopyConfiguredModel(const Digest& digest, uint64_t offset) const;
  // Checks the model of FindModel against all its digests. A damaged one is deleted.
  Result<ModelLocation> VerifyModel(const Digest& digest) const;
  // Checks a complete copy, and moves it to weights/. A damaged one is deleted.
  Result<ModelLocation> FinishCopy(const Digest& digest) const;
  // Does nothing for the model in model_directory. Returns whether it has deleted the model.
  bool DeleteModel(const ModelLocation& location) const;
  Result<FileFragment> ReadFragment(const Digest& digest, uint64_t offset) const;

  // Extracts the bundle from the model of FindModel.
  Status SaveTextBundle(const Digest& digest) const;
  // `file` is what ReadTextFragment has returned on another coordinator.
  Status WriteTextBundle(const Digest& digest, ByteView file) const;
  Result<SharedModel> LoadTextBundle(const Digest& digest) const;
  Result<FileFragment> ReadTextFragment(const Digest& digest, uint64_t offset) const;
  std::vector<SharedModel> LoadFormerModels(const Digest& current_digest) const;
  void DeleteTextBundles(const std::set<Digest>& kept_digests) const;

 private:
  std::filesystem::path GetDirectory(std::string_view kind, const Digest& digest) const;
  std::vector<Digest> ListDigests(std::string_view kind) const;
  void DeleteDirectories(std::string_view kind, const std::set<Digest>& kept_digests) const;

  ModelLocation configured_location_;
  std::filesystem::path directory_;
};

}  // namespace codedlm::coordinator
