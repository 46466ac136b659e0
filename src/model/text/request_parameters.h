#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"
#include "model/text/json_input.h"

namespace codedlm {

// Returns kInvalidArgument with the message "'`name`' `problem`".
Status MakeParameterError(std::string_view name, std::string_view problem);
// Returns kInvalidArgument with the message "'`name`' must be `expected`, got `actual`".
Status MakeParameterError(std::string_view name, std::string_view expected, const Json& actual);
Status MakeUnknownParameterError(std::string_view name);
// Returns the `name` of an error from MakeParameterError, or nullopt for another error.
std::optional<std::string> GetParameterName(const Status& error);

// Reads the members of a request body, and remembers which it has read. A null member is absent.
class ParameterReader {
 public:
  // `body` must outlive this object.
  explicit ParameterReader(const Json& body) : body_(body) {}

  // `name` must outlive this object.
  const Json& ReadValue(std::string_view name);
  Result<bool> ReadFlag(std::string_view name);
  Result<double> ReadNumber(std::string_view name, double minimum, double maximum, double fallback);
  // Reads an integer of at least 1.
  Result<std::optional<uint64_t>> ReadCount(std::string_view name);

  // Refuses each unread member unless its value is known to leave the answer unchanged.
  Status CheckUnreadParameters() const;

 private:
  const Json& body_;
  std::set<std::string_view> read_names_;
};

}  // namespace codedlm
