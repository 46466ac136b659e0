#include "model/import/safetensors_reader.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "kernels/instruction_set.h"
#include "model/import/json_file.h"

namespace codedlm::model {
namespace {

size_t GetElementSize(SourceTensor::Type type) {
  return type == SourceTensor::Type::kFloat32 ? 4 : 2;
}

float ConvertFloat16(uint16_t bits) {
  // Multiplying by 2^112 corrects the exponent bias, for subnormal values too.
  const float magnitude = std::bit_cast<float>((bits & 0x7fffU) << 13) * 0x1p112F;
  const uint32_t non_finite_bits = (bits & 0x7c00U) == 0x7c00U ? 0x7f800000U : 0;
  return std::bit_cast<float>(std::bit_cast<uint32_t>(magnitude) | non_finite_bits |
                              (bits & 0x8000U) << 16);
}

bool IsInRange(float value) { return std::abs(value) <= SourceTensor::kMaxMagnitude; }

bool IsUnsignedArray(const Json& value) {
  return value.is_array() && std::all_of(value.begin(), value.end(), [](const Json& element) {
           return element.is_number_unsigned();
         });
}

Result<SourceTensor::Type> ParseType(const Json& type) {
  if (type == "BF16") return SourceTensor::Type::kBfloat16;
  if (type == "F16") return SourceTensor::Type::kFloat16;
  if (type == "F32") return SourceTensor::Type::kFloat32;
  return MakeError(StatusCode::kInvalidArgument,
                   "dtype {} is not supported; expected BF16, F16 or F32", AbbreviateJson(type));
}

// Returns a tensor whose offset is relative to the file's `data_size` bytes of data.
Result<SourceTensor> ParseTensor(const Json& entry, uint64_t data_size) {
  SourceTensor tensor;
  CODEDLM_ASSIGN_OR_RETURN(tensor.type, ParseType(GetMember(entry, "dtype")));
  const Json& shape = GetMember(entry, "shape");
  const Json& offsets = GetMember(entry, "data_offsets");
  if (!IsUnsignedArray(shape) || !IsUnsignedArray(offsets) || offsets.size() != 2) {
    return MakeError(StatusCode::kCorruption, "shape or data_offsets is malformed");
  }
  tensor.shape = shape.get<std::vector<uint64_t>>();
  tensor.offset = offsets[0].get<uint64_t>();
  const auto end = offsets[1].get<uint64_t>();
  if (end > data_size) {
    return MakeError(StatusCode::kCorruption, "data ends at byte {} of {}; the file is truncated",
                     end, data_size);
  }
  uint64_t size = GetElementSize(tensor.type);
  bool has_overflow = false;
  for (const uint64_t length : tensor.shape) {
    has_overflow |= __builtin_mul_overflow(size, length, &size);
  }
  if (has_overflow || tensor.offset > end || size != end - tensor.offset) {
    return MakeError(StatusCode::kCorruption, "data_offsets {} do not match shape {}",
                     AbbreviateJson(offsets), AbbreviateJson(shape));
  }
  tensor.byte_count = size;
  return tensor;
}

Status AddFileTensors(const std::shared_ptr<const File>& file, SourceTensors& tensors) {
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
  uint64_t header_size = UINT64_MAX;
  if (file_size >= sizeof(header_size)) {
    CODEDLM_RETURN_IF_ERROR(
        file->ReadBytes(0, {reinterpret_cast<uint8_t*>(&header_size), sizeof(header_size)}));
  }
  if (header_size > kMaxJsonFileSize || sizeof(header_size) + header_size > file_size) {
    return MakeError(StatusCode::kCorruption,
                     "its {} bytes do not start with a safetensors header; download it again",
                     file_size);
  }
  Bytes text(header_size);
  CODEDLM_RETURN_IF_ERROR(file->ReadBytes(sizeof(header_size), text));
  CODEDLM_ASSIGN_OR_RETURN(const Json header, ParseJsonObject(ViewText(text)));
  const uint64_t data_offset = sizeof(header_size) + header_size;
  for (const auto& entry : header.items()) {
    if (entry.key() == "__metadata__") continue;
    const std::string context = fmt::format("tensor {}", AbbreviateJson(entry.key()));
    Result<SourceTensor> tensor = ParseTensor(entry.value(), file_size - data_offset);
    CODEDLM_RETURN_IF_ERROR(tensor.GetStatus().AddContext(context));
    tensor->name = entry.key();
    tensor->file = file;
    tensor->offset += data_offset;
    if (!tensors.emplace(entry.key(), *std::move(tensor)).second) {
      return MakeError(StatusCode::kCorruption, "{} is in another file too", context);
    }
  }
  return {};
}

}  // namespace

void LowRankUpdate::AddRows(uint64_t first_row, std::span<float> rows) const {
  const size_t column_count = right.size() / rank;
  for (size_t offset = 0, row = first_row; offset < rows.size(); offset += column_count, ++row) {
    for (size_t index = 0; index < rank; ++index) {
      kernels::RunVectorized([column_count, output = &rows[offset],
                              factor = left[row * rank + index],
                              input = &right[index * column_count]] {
        for (size_t i = 0; i < column_count; ++i) output[i] += factor * input[i];
      });
    }
  }
}

Status SourceTensor::ReadValues(uint64_t first_element, std::span<float> output) const {
  const size_t element_size = GetElementSize(type);
  Buffer<uint16_t> storage(type == Type::kFloat32 ? 0 : output.size());
  auto* bytes = type == Type::kFloat32 ? reinterpret_cast<uint8_t*>(output.data())
                                       : reinterpret_cast<uint8_t*>(storage.data());
  CODEDLM_RETURN_IF_ERROR(file->ReadBytes(offset + first_element * element_size,
                                          {bytes, output.size() * element_size}));
  kernels::RunVectorized(
      [output, halves = std::span(storage), is_float16 = type == Type::kFloat16] {
        for (size_t i = 0; i < halves.size(); ++i) {
          output[i] = is_float16 ? ConvertFloat16(halves[i])
                                 : std::bit_cast<float>(uint32_t{halves[i]} << 16);
        }
      });
  if (update) update->AddRows(first_update_row + first_element / shape[1], output);
  const uint32_t invalid_count = kernels::RunVectorized([output] {
    uint32_t count = 0;
    for (const float value : output) count += static_cast<uint32_t>(!IsInRange(value));
    return count;
  });
  if (invalid_count == 0) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "tensor {} contains {}; expected finite values of magnitude at most {}", name,
                   *std::find_if_not(output.begin(), output.end(), IsInRange), kMaxMagnitude);
}

SourceTensor SourceTensor::SliceRows(uint64_t first_row, uint64_t row_count) const {
  SourceTensor slice = *this;
  const uint64_t row_size = shape[1] * GetElementSize(type);
  slice.offset += first_row * row_size;
  slice.byte_count = row_count * row_size;
  slice.shape[0] = row_count;
  slice.first_update_row += first_row;
  return slice;
}

Result<SourceTensors> OpenSourceTensors(const std::filesystem::path& directory,
                                        const std::set<std::string>& names) {
  SourceTensors tensors;
  for (const std::string& name : names) {
    CODEDLM_ASSIGN_OR_RETURN(File file, File::OpenForReading(directory / name));
    CODEDLM_RETURN_IF_ERROR(AddFileTensors(std::make_shared<const File>(std::move(file)), tensors)
                                .AddContext((directory / name).string()));
  }
  return tensors;
}

}  // namespace codedlm::model
