#include "model/import/json_file.h"

#include <cmath>

#include "base/file.h"

namespace codedlm::model {

Result<Bytes> ReadJsonText(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(path));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  if (size > kMaxJsonFileSize) {
    return MakeError(StatusCode::kResourceExhausted, "{} has {} bytes; the limit is {}",
                     path.string(), size, kMaxJsonFileSize);
  }
  Bytes text(size);
  CODEDLM_RETURN_IF_ERROR(file.ReadBytes(0, text));
  return text;
}

Result<Json> ReadJsonFile(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes text, ReadJsonText(path));
  Result<Json> object = ParseJsonObject(ViewText(text));
  CODEDLM_RETURN_IF_ERROR(object.GetStatus().AddContext(path.string()));
  return object;
}

Status MakeUnsupportedError(const Json& object, std::string_view key, std::string_view expected) {
  const Json& value = GetMember(object, key);
  if (value.is_null()) {
    return MakeError(StatusCode::kInvalidArgument, "{} is missing; expected {}", key, expected);
  }
  return MakeError(StatusCode::kInvalidArgument, "{} {} is not supported; expected {}", key,
                   AbbreviateJson(value), expected);
}

Result<double> GetPositiveNumber(const Json& object, std::string_view key,
                                 std::optional<double> fallback) {
  const Json& value = GetMember(object, key);
  if (value.is_null() && fallback) return *fallback;
  const double number = value.is_number() ? value.get<double>() : 0;
  if (number >= 0x1p-64 && number < 0x1p32) return number;
  return MakeUnsupportedError(object, key, "a positive number below 2^32");
}

Result<uint32_t> GetPositiveInteger(const Json& object, std::string_view key,
                                    std::optional<uint32_t> fallback) {
  const Result<double> number = GetPositiveNumber(object, key, fallback);
  if (number.IsOk() && *number == std::floor(*number)) return static_cast<uint32_t>(*number);
  return MakeUnsupportedError(object, key, "a positive integer below 2^32");
}

Result<bool> GetBoolean(const Json& object, std::string_view key, bool fallback) {
  const Json& value = GetMember(object, key);
  if (value.is_null()) return fallback;
  if (value.is_boolean()) return value.get<bool>();
  return MakeUnsupportedError(object, key, "true or false");
}

}  // namespace codedlm::model
