#include "model/import/pytorch_copy.h"

#include <algorithm>
#include <unordered_map>

#include "base/json.h"
#include "model/import/source_directory.h"

namespace codedlm::model {
namespace {

// torch.save stores each tensor uncompressed, at a multiple of this offset.
constexpr uint64_t kBlockSize = 64;
constexpr uint64_t kSampledBlocksPerMatrix = 64;
constexpr uint64_t kReadSize = kBlockSize << 14;

// Maps the hash of a block to the name of its matrix.
using BlockSamples = std::unordered_map<size_t, std::string_view>;

size_t HashBlock(ByteView block) { return std::hash<std::string_view>()(ViewText(block)); }

Result<BlockSamples> SampleBlocks(const SourceTensors& tensors) {
  BlockSamples samples;
  Bytes block(kBlockSize);
  for (const auto& [name, tensor] : tensors) {
    const uint64_t block_count = tensor.byte_count / kBlockSize;
    if (tensor.shape.size() != 2 || block_count == 0) continue;
    for (uint64_t index = 0; index < kSampledBlocksPerMatrix; ++index) {
      const uint64_t offset = index * block_count / kSampledBlocksPerMatrix * kBlockSize;
      CODEDLM_RETURN_IF_ERROR(tensor.file->ReadBytes(tensor.offset + offset, block));
      samples.emplace(HashBlock(block), name);
    }
  }
  return samples;
}

// Removes the blocks that the file `path` contains from `samples`.
Status EraseContainedBlocks(const std::filesystem::path& path, BlockSamples& samples) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(path));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  Bytes bytes;
  for (uint64_t offset = 0; offset < file_size; offset += kReadSize) {
    bytes.resize(std::min(kReadSize, file_size - offset));
    CODEDLM_RETURN_IF_ERROR(file.ReadBytes(offset, bytes));
    for (ByteView rest = bytes; rest.size() >= kBlockSize; rest = rest.subspan(kBlockSize))
      samples.erase(HashBlock(rest.first(kBlockSize)));
  }
  return {};
}

}  // namespace

Status CheckPytorchCopy(const std::filesystem::path& directory, std::string_view prefix,
                        const SourceTensors& tensors) {
  std::vector<std::filesystem::path> paths = ListReadableEntries(directory);
  std::erase_if(paths, [&](const std::filesystem::path& path) {
    return !path.filename().string().starts_with(prefix) || path.extension() != ".bin" ||
           IsGitLfsPointer(path);
  });
  if (paths.empty()) return {};
  CODEDLM_ASSIGN_OR_RETURN(BlockSamples samples, SampleBlocks(tensors));
  for (const std::filesystem::path& path : paths)
    CODEDLM_RETURN_IF_ERROR(EraseContainedBlocks(path, samples));
  if (samples.empty()) return {};
  return MakeError(
      StatusCode::kInvalidArgument,
      "the weights in {} are ambiguous: {}*.bin and the safetensors files differ in "
      "the values or the dtype of tensor {}; move the .bin files out of the directory, or save "
      "their model as safetensors",
      directory.string(), prefix, AbbreviateJson(samples.begin()->second));
}

}  // namespace codedlm::model
