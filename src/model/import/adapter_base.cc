#include "model/import/adapter_base.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <cstdlib>

#include "model/import/json_file.h"
#include "model/import/weight_files.h"

namespace codedlm::model {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kComparedChunkSize = 1 << 18;

// Returns the directory in which `huggingface_hub` caches models.
fs::path GetHubCacheDirectory() {
  for (const auto& [variable, suffix] : {std::pair("HF_HUB_CACHE", ""), std::pair("HF_HOME", "hub"),
                                         std::pair("XDG_CACHE_HOME", "huggingface/hub"),
                                         std::pair("HOME", ".cache/huggingface/hub")}) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): the import never changes its environment.
    if (const char* value = std::getenv(variable)) return fs::path(value) / suffix;
  }
  return {};
}

// Returns the directory that would hold the model `name`.
fs::path LocateModel(const std::string& name, const Json& revision) {
  if (std::error_code error; fs::is_directory(name, error)) return name;
  const fs::path repository =
      GetHubCacheDirectory() / ("models--" + boost::replace_all_copy(name, "/", "--"));
  const std::string reference = revision.is_string() ? revision : "main";
  const Result<Bytes> commit = ReadFile(repository / "refs" / reference);
  return repository / "snapshots" /
         (commit.IsOk() ? boost::trim_copy(std::string(ViewText(*commit))) : reference);
}

// Added tokens change the number of rows, so only the common ones count. Another dtype may round
// each value.
Result<bool> HaveEqualValues(const SourceTensor& left, const SourceTensor& right) {
  if (left.shape.size() != right.shape.size()) return false;
  uint64_t element_count = 1;
  for (size_t axis = 0; axis < left.shape.size(); ++axis)
    element_count *= std::min(left.shape[axis], right.shape[axis]);
  const float tolerance = left.type == right.type ? 0 : 0x1p-7F;
  const auto is_close = [&](float a, float b) {
    return std::abs(a - b) <= tolerance * std::max(std::abs(a), 0x1p-14F);
  };
  for (uint64_t offset = 0; offset < element_count; offset += kComparedChunkSize) {
    std::vector<float> left_values(std::min(kComparedChunkSize, element_count - offset));
    std::vector<float> right_values(left_values.size());
    CODEDLM_RETURN_IF_ERROR(left.ReadValues(offset, left_values));
    CODEDLM_RETURN_IF_ERROR(right.ReadValues(offset, right_values));
    if (!std::ranges::equal(left_values, right_values, is_close)) return false;
  }
  return true;
}

}  // namespace

Status CheckAdapterBase(const fs::path& directory, const SourceTensors& tensors) {
  CODEDLM_ASSIGN_OR_RETURN(const Json config, ReadJsonFile(directory / kAdapterConfigName));
  const Json& name = GetMember(config, "base_model_name_or_path");
  const auto make_unchecked_error = [&](std::string_view reason) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the weights in {} cannot be compared with the adapter's base model {}, {}. "
                     "If they are that model's, and do not contain the adapter, pass "
                     "--trust-adapter-base",
                     directory.string(), FormatJson(name), reason);
  };
  if (!name.is_string() || !IsSet(name))
    return make_unchecked_error("because base_model_name_or_path is not set");
  const fs::path base_directory = LocateModel(name, GetMember(config, "revision"));
  const Result<WeightFiles> files = ListWeightFiles(base_directory);
  if (!files.IsOk())
    return make_unchecked_error("whose weights are not on this machine; `hf download` caches them");
  const Result<SourceTensors> base_tensors = OpenSourceTensors(base_directory, files->base_names);
  if (!base_tensors.IsOk()) {
    return make_unchecked_error(
        fmt::format("which is unreadable: {}", base_tensors.GetStatus().GetMessage()));
  }
  for (const auto& [tensor_name, tensor] : tensors) {
    const auto expected = base_tensors->find(tensor_name);
    if (expected == base_tensors->end())
      return make_unchecked_error(fmt::format("which lacks {}", AbbreviateJson(tensor_name)));
    CODEDLM_ASSIGN_OR_RETURN(const bool is_equal, HaveEqualValues(expected->second, tensor));
    if (is_equal) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "tensor {} differs from that of the adapter's base model in {}; copy that "
                     "model's weights into {}, or pass --trust-adapter-base to merge the adapter "
                     "into other weights",
                     AbbreviateJson(tensor_name), base_directory.string(), directory.string());
  }
  return {};
}

}  // namespace codedlm::model
