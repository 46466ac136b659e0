#include "model/import/weight_files.h"

#include <fmt/format.h>

#include "base/file.h"
#include "model/import/json_file.h"

namespace codedlm::model {
namespace {

namespace fs = std::filesystem;

using FileNames = std::set<std::string, std::less<>>;

constexpr std::string_view kSingleFileName = "model.safetensors";
constexpr std::string_view kIndexFileName = "model.safetensors.index.json";

// Hidden files, such as the ._NAME that macOS writes beside a copy, and Mistral's consolidated
// files, which repeat the weights under other names, do not count.
bool MayHoldOtherWeights(const fs::path& path) {
  const std::string name = path.filename();
  if (name.starts_with('.') || name.starts_with("consolidated")) return false;
  if (path.extension() == ".safetensors") return true;
  const bool is_pickle = path.extension() == ".bin" || path.extension() == ".pt";
  return is_pickle &&
         (name.find("adapter") != std::string::npos || name.find("trainable") != std::string::npos);
}

Result<std::set<std::string>> ReadIndex(const fs::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Json index, ReadJsonFile(path));
  std::set<std::string> names;
  for (const Json& name : GetMember(index, "weight_map")) {
    if (!name.is_string() || name.get<std::string>().find('/') != std::string::npos) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}: weight_map value {} is not a file name within the directory",
                       path.string(), AbbreviateJson(name));
    }
    names.insert(name.get<std::string>());
  }
  return names;
}

Result<std::set<std::string>> ListBaseFiles(const fs::path& directory, const FileNames& names) {
  if (names.contains(kIndexFileName)) return ReadIndex(directory / kIndexFileName);
  if (names.contains(kSingleFileName)) return std::set{std::string(kSingleFileName)};
  if (names.contains(kAdapterConfigName)) {
    CODEDLM_ASSIGN_OR_RETURN(const Json config, ReadJsonFile(directory / kAdapterConfigName));
    return MakeError(StatusCode::kNotFound,
                     "{} has an adapter, but no {} of its base model {}; copy the base model's "
                     "files into a new directory, and then this directory's files over them",
                     directory.string(), kSingleFileName,
                     FormatJson(GetMember(config, "base_model_name_or_path")));
  }
  return MakeError(StatusCode::kNotFound,
                   "{} has neither {} nor {}; download the model's safetensors files, since "
                   "PyTorch checkpoints are not supported",
                   directory.string(), kSingleFileName, kIndexFileName);
}

}  // namespace

Result<WeightFiles> ListWeightFiles(const fs::path& directory) {
  FileNames names;
  for (const fs::path& path : ListReadableEntries(directory)) names.insert(path.filename());
  WeightFiles files{.has_adapter = names.contains(kAdapterConfigName)};
  CODEDLM_ASSIGN_OR_RETURN(files.base_names, ListBaseFiles(directory, names));
  if (files.has_adapter != names.contains(kAdapterWeightsName)) {
    return MakeError(StatusCode::kNotFound,
                     "{} has an incomplete adapter: expected both {} and {}; adapter_model.bin is "
                     "not supported",
                     directory.string(), kAdapterConfigName, kAdapterWeightsName);
  }
  const std::string_view source_name =
      names.contains(kIndexFileName) ? kIndexFileName : kSingleFileName;
  for (const std::string& name : names) {
    const bool is_adapter_file = files.has_adapter && fs::path(name).stem() == "adapter_model";
    if (is_adapter_file || files.base_names.contains(name) || !MayHoldOtherWeights(name)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "the weights in {} are ambiguous: {} is not part of {}; move the files of the "
                     "model that you do not want out of the directory",
                     directory.string(), name, source_name);
  }
  return files;
}

}  // namespace codedlm::model
