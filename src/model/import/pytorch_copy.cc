#include "model/import/pytorch_copy.h"

#include <algorithm>
#include <unordered_map>

#include "base/json.h"
#include "model/import/source_directory.h"

namespace codedlm::model {
namespace {

// torch.save stores each tensor uncompressed, at a multiple of this offset.
constexpr uint64_t kBlockSize = 64;
constexpr uint64_t kReadSize = kBlockSize << 14;

// A tensor that has not been found yet, and the offset in it of the block to search for.
struct SearchedTensor {
  const SourceTensor* tensor = nullptr;
  uint64_t anchor_offset = 0;
};

// By the hash of the anchor block.
using SearchedTensors = std::unordered_multimap<size_t, SearchedTensor>;

size_t HashBlock(ByteView block) { return std::hash<std::string_view>()(ViewText(block)); }

// A tensor's anchor is its first block that is not all zero, because a run of zeros would match at
// each of its offsets.
Result<SearchedTensors> SelectAnchors(const SourceTensors& tensors) {
  SearchedTensors searched_tensors;
  Bytes block(kBlockSize);
  for (const auto& [name, tensor] : tensors) {
    if (tensor.byte_count < kBlockSize || name.ends_with(".inv_freq")) continue;
    for (uint64_t offset = 0;; offset += kBlockSize) {
      CODEDLM_RETURN_IF_ERROR(tensor.file->ReadBytes(tensor.offset + offset, block));
      if (std::ranges::count(block, 0) == kBlockSize &&
          offset + 2 * kBlockSize <= tensor.byte_count)
        continue;
      searched_tensors.emplace(HashBlock(block), SearchedTensor{&tensor, offset});
      break;
    }
  }
  return searched_tensors;
}

// Returns whether `file` has the whole tensor, with its anchor at `anchor_offset`.
Result<bool> HasTensorAt(const File& file, uint64_t file_size, uint64_t anchor_offset,
                         const SearchedTensor& searched) {
  const SourceTensor& tensor = *searched.tensor;
  const uint64_t start = anchor_offset - searched.anchor_offset;
  if (anchor_offset < searched.anchor_offset || start + tensor.byte_count > file_size) return false;
  Bytes expected;
  Bytes actual;
  // The reads grow, so that a wrong candidate costs little.
  for (uint64_t offset = 0; offset < tensor.byte_count; offset += actual.size()) {
    actual.resize(std::min({offset + kBlockSize, kReadSize, tensor.byte_count - offset}));
    expected.resize(actual.size());
    CODEDLM_RETURN_IF_ERROR(file.ReadBytes(start + offset, actual));
    CODEDLM_RETURN_IF_ERROR(tensor.file->ReadBytes(tensor.offset + offset, expected));
    if (actual != expected) return false;
  }
  return true;
}

// Removes the tensors that the file `path` contains from `tensors`.
Status EraseContainedTensors(const std::filesystem::path& path, SearchedTensors& tensors) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(path));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  Bytes bytes;
  for (uint64_t offset = 0; offset + kBlockSize <= file_size; offset += kBlockSize) {
    if (offset % kReadSize == 0) {
      bytes.resize(std::min(kReadSize, file_size - offset));
      CODEDLM_RETURN_IF_ERROR(file.ReadBytes(offset, bytes));
    }
    auto [entry, end] =
        tensors.equal_range(HashBlock(ByteView(bytes).subspan(offset % kReadSize, kBlockSize)));
    while (entry != end) {
      CODEDLM_ASSIGN_OR_RETURN(const bool is_found,
                               HasTensorAt(file, file_size, offset, entry->second));
      entry = is_found ? tensors.erase(entry) : std::next(entry);
    }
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
  CODEDLM_ASSIGN_OR_RETURN(SearchedTensors missing_tensors, SelectAnchors(tensors));
  for (const std::filesystem::path& path : paths)
    CODEDLM_RETURN_IF_ERROR(EraseContainedTensors(path, missing_tensors));
  if (missing_tensors.empty()) return {};
  return MakeError(
      StatusCode::kInvalidArgument,
      "the weights in {} are ambiguous: {}*.bin and the safetensors files differ in "
      "the values or the dtype of tensor {}; move the .bin files out of the directory, or save "
      "their model as safetensors",
      directory.string(), prefix, AbbreviateJson(missing_tensors.begin()->second.tensor->name));
}

}  // namespace codedlm::model
