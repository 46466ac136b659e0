#pragma once

#include <algorithm>
#include <map>

#include "api/json_response.h"
#include "api/route.h"
#include "base/parameter_error.h"
#include "batch/batch_records.h"

// What the routes of files and of batches share.

namespace codedlm::api {

// Sends the error of `status`, unless it is OK.
void SendRouteError(ApiContext& context, const RouteCall& call, const Status& status);

// Returns a route that calls `handle` with a current mirror, and sends the error that it returns.
// `context` must outlive the route.
Route MakeRecordRoute(ApiContext& context, std::string_view method, std::string_view path_pattern,
                      std::function<Status(const RouteCall&)> handle);

// Commits `mutation` with the caller's key, and then calls `on_committed` as a route's `handle`.
void CommitRecordChange(ApiContext& context, const RouteCall& call, coordinator::Mutation mutation,
                        std::function<Status()> on_committed);

// A call that repeats an Idempotency-Key and `content_digest` gets the same id. `expires_after` is
// null, or the value of the parameter `expiry_name`. Fails if the store's disk is nearly full,
// or as CheckHistoryBytes.
Result<proto::RecordHeader> MakeRecordHeader(const ApiContext& context, const RouteCall& call,
                                             std::string_view id_prefix,
                                             const Digest& content_digest,
                                             std::string_view expiry_name,
                                             const Json& expires_after);

// Returns an empty string if `query` lacks the parameter `name`.
std::string FindQueryValue(std::string_view query, const std::string& name);

// The total order of the lists.
bool IsNewerRecord(const proto::RecordHeader& first, const proto::RecordHeader& second);

// Sends the page of `headers`, which are newest first, that the call's query selects.
// `format_object` gets each index on that page, and may return verbatim values (exact_json.h).
Status SendObjectList(const ApiContext& context, const RouteCall& call,
                      const std::vector<proto::RecordHeader>& headers, size_t default_limit,
                      const std::function<Json(size_t)>& format_object);

template <typename Record>
std::vector<proto::RecordHeader> ListRecordHeaders(const std::vector<Record>& records) {
  std::vector<proto::RecordHeader> headers(records.size());
  std::ranges::transform(records, headers.begin(), &Record::header);
  return headers;
}

// Returns the records that the caller may see, newest first. A file must be complete.
template <typename Record>
Result<std::vector<Record>> ListVisibleRecords(const ApiContext& context, const std::string& user) {
  CODEDLM_ASSIGN_OR_RETURN(auto records,
                           batch::ListRecords<Record>(context.log.GetState().GetBatchValues(),
                                                      user == kAdministratorUser ? "" : user));
  if constexpr (std::is_same_v<Record, proto::FileValue>)
    std::erase_if(records, std::not_fn(&Record::is_complete));
  std::ranges::sort(records, IsNewerRecord, &Record::header);
  return records;
}

// Another user's record gets the same error as one that does not exist.
template <typename Record>
Result<Record> FindVisibleRecord(const ApiContext& context, const std::string& user,
                                 const std::string& id) {
  constexpr bool kIsFile = std::is_same_v<Record, proto::FileValue>;
  const batch::ValueTree& values = context.log.GetState().GetBatchValues();
  for (const std::string& directory :
       batch::ListUserDirectories(values, user == kAdministratorUser ? "" : user)) {
    const std::string key = fmt::format("{}{}{}", directory, batch::kRecordDirectory<Record>, id);
    if (values.FindEntry(key) == nullptr) continue;
    CODEDLM_ASSIGN_OR_RETURN(Record record, batch::ReadRecord<Record>(values, key));
    if constexpr (kIsFile) {
      if (!record.is_complete()) continue;
    }
    return record;
  }
  return MakeError(StatusCode::kNotFound, "there is no {} {}; it may have expired",
                   kIsFile ? "file" : "batch", AbbreviateJson(id));
}

}  // namespace codedlm::api
