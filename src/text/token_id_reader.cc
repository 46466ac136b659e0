#include "text/token_id_reader.h"

#include <algorithm>
#include <limits>

namespace codedlm::text {
namespace {

constexpr int kJsonTypeErrorId = 302;  // The library's id for a value of the wrong type.

}  // namespace

TokenId ReadTokenId(const Json& value) {
  if (!value.is_number_unsigned()) {
    throw Json::type_error::create(
        kJsonTypeErrorId, "a token id must be an unsigned integer, got " + AbbreviateJson(value),
        nullptr);
  }
  const auto id = value.get<uint64_t>();
  return static_cast<TokenId>(std::min<uint64_t>(id, std::numeric_limits<TokenId>::max()));
}

std::vector<TokenId> ReadTokenIds(const Json& value) {
  std::vector<TokenId> ids;
  for (const Json& id : value) ids.push_back(ReadTokenId(id));
  return ids;
}

}  // namespace codedlm::text
