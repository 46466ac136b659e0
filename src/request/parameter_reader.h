#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/json.h"
#include "base/parameter_error.h"
#include "base/status.h"
#include "schema/exact_json.h"

namespace codedlm::request {

// Reads the members of a request body, and remembers which it has read. A null member is absent.
class ParameterReader {
 public:
  // `body` was parsed from `text`, and `defaults` has values for its absent members. All must
  // outlive this object.
  explicit ParameterReader(const Json& body, std::string_view text = {},
                           const Json* defaults = nullptr)
      : body_(body), text_(text), defaults_(defaults) {}

  bool IsInBody(std::string_view name) const { return !GetMember(body_, name).is_null(); }
  const Json& GetDefault(std::string_view name) const;

  // `name` must outlive this object.
  const Json& ReadValue(std::string_view name);
  // As ReadValue, with the order of members in `text`, and without a default.
  Result<OrderedJson> ReadOrderedValue(std::string_view name);
  // As ReadValue, with the digits of each number in `text` (exact_json.h), and without a default.
  const Json& ReadExactValue(std::string_view name);
  // Describes the values that ReadExactValue has returned.
  const schema::MemberInfo& GetMemberInfo() const { return member_info_; }
  Result<bool> ReadFlag(std::string_view name, bool fallback = false);
  Result<double> ReadNumber(std::string_view name, double minimum, double maximum, double fallback);
  Result<std::optional<int64_t>> ReadInteger(std::string_view name, int64_t minimum,
                                             int64_t maximum);

  // Refuses each unread member unless its value is known to leave the answer unchanged.
  Status CheckUnreadParameters() const;

 private:
  const Json& body_;
  std::string_view text_;
  const Json* defaults_;
  std::optional<OrderedJson> ordered_body_;
  std::optional<Json> exact_body_;
  schema::MemberInfo member_info_;
  std::set<std::string_view> read_names_;
};

}  // namespace codedlm::request
