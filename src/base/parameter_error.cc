#include "base/parameter_error.h"

#include "base/utf8.h"

namespace codedlm {

Status MakeParameterError(std::string_view name, std::string_view problem) {
  return MakeError(StatusCode::kInvalidArgument, "'{}' {}", name, problem);
}

Status MakeParameterError(std::string_view name, std::string_view expected, const Json& actual) {
  return MakeParameterError(name,
                            fmt::format("must be {}, got {}", expected, AbbreviateJson(actual)));
}

Status MakeUnknownParameterError(std::string_view name) {
  constexpr size_t kMaxNameSize = 80;
  return MakeParameterError(TruncateUtf8(name, kMaxNameSize), "is not a parameter of this route");
}

std::optional<std::string> GetParameterName(const Status& error) {
  const std::string& message = error.GetMessage();
  if (!message.starts_with('\'')) return std::nullopt;
  return message.substr(1, message.find('\'', 1) - 1);
}

}  // namespace codedlm
