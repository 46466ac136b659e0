#include "store/etcd_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <utility>

#include "base/base64.h"
#include "net/http/http_client.h"

namespace codedlm::store {
namespace {

using nlohmann::json;

constexpr Duration kCallTimeout = std::chrono::seconds(4);
// etcd limits a page by its key count only, so the count follows the size of the previous page.
constexpr size_t kTargetPageBytes = 1 << 20;
// etcd visits all remaining keys for each page, so many keys need large pages. The next values may
// be far larger than the last ones, so a page beyond the base count has only a part of those keys.
constexpr size_t kBasePageKeyCount = 256;
constexpr size_t kMaxPageKeyCount = 2048;
constexpr size_t kRemainingKeysPerPageKey = 16;
constexpr int kGrpcInvalidArgument = 3;
constexpr int kGrpcOutOfRange = 11;  // The revision is compacted, or in the future.
constexpr std::string_view kTransactionPath = "/v3/kv/txn";
constexpr std::string_view kAlarmPrefix = "memberID:";
// As a key it is the lowest one; as the end of a range it means "no end".
constexpr std::string_view kZeroByte("\0", 1);

// The gateway omits fields that have their default value, and writes 64-bit integers as strings.
// These readers throw std::exception for anything unexpected, and ParseResponse catches it.

std::string ReadBytesField(const json& object, const char* name) {
  std::optional<std::string> bytes = DecodeBase64(object.value(name, ""));
  if (!bytes) throw std::invalid_argument("invalid base64");
  return *std::move(bytes);
}

uint64_t ReadIntegerField(const json& object, const char* name) {
  return std::stoull(object.value(name, "0"));
}

const json& ReadArrayField(const json& object, const char* name) {
  static const json empty_array = json::array();
  return object.contains(name) ? object.at(name) : empty_array;
}

StorePosition ReadHeader(const json& response) {
  const json& header = response.at("header");
  return {static_cast<Revision>(ReadIntegerField(header, "revision")),
          ReadIntegerField(header, "raft_term")};
}

KeyChange ReadKeyValue(const json& entry) {
  return {ReadBytesField(entry, "key"), ReadBytesField(entry, "value"),
          static_cast<Revision>(ReadIntegerField(entry, "mod_revision"))};
}

std::vector<EtcdMember> ReadMembers(const json& response) {
  std::vector<EtcdMember> members;
  for (const json& member : ReadArrayField(response, "members")) {
    members.push_back({ReadIntegerField(member, "ID"), member.value("name", ""),
                       member.at("peerURLs").at(0), member.value("isLearner", false)});
  }
  return members;
}

EtcdMemberStatus ReadMemberStatus(const json& response) {
  EtcdMemberStatus status{.member_id = ReadIntegerField(response.at("header"), "member_id"),
                          .is_learner = response.value("isLearner", false),
                          .term = ReadIntegerField(response, "raftTerm"),
                          .applied_index = ReadIntegerField(response, "raftAppliedIndex"),
                          .database_bytes = ReadIntegerField(response, "dbSize"),
                          .used_database_bytes = ReadIntegerField(response, "dbSizeInUse")};
  const uint64_t leader_id = ReadIntegerField(response, "leader");
  status.has_leader = leader_id != 0;
  status.is_leader = leader_id == status.member_id;
  for (const json& error : ReadArrayField(response, "errors")) {
    const auto& text = error.get_ref<const std::string&>();
    if (text.starts_with(kAlarmPrefix) && text.find("NOSPACE") != std::string::npos)
      status.space_alarm_member_ids.push_back(std::stoull(text.substr(kAlarmPrefix.size())));
  }
  return status;
}

// Returns whole revisions. `pending_changes` holds the last one of a fragment until the next call.
Result<std::vector<KeyChange>> ReadWatchResponse(const json& response,
                                                 std::vector<KeyChange>& pending_changes) {
  if (!response.contains("result")) {
    return MakeError(StatusCode::kUnavailable, "etcd ended the watch: {}", response.dump());
  }
  const json& result = response.at("result");
  if (ReadIntegerField(result, "compact_revision") != 0) {
    return MakeError(StatusCode::kNotFound, "the watched revision has been compacted");
  }
  if (result.value("canceled", false)) {
    return MakeError(StatusCode::kUnavailable, "etcd cancelled the watch");
  }
  std::vector<KeyChange> changes = std::exchange(pending_changes, {});
  for (const json& event : ReadArrayField(result, "events")) {
    changes.push_back(ReadKeyValue(event.at("kv")));
    if (event.value("type", "PUT") == "DELETE") changes.back().value.reset();
  }
  if (result.value("fragment", false) && !changes.empty()) {
    const auto first = std::ranges::find(changes, changes.back().revision, &KeyChange::revision);
    pending_changes.assign(std::move_iterator(first), std::move_iterator(changes.end()));
    changes.erase(first, changes.end());
  }
  return changes;
}

Status ReadError(const json& response, bool is_transaction) {
  const int code = response.value("code", 0);
  const std::string message = response.value("message", "unknown etcd error");
  // Beyond 2 MiB, gRPC rejects the message with the code that a full database also has.
  if (is_transaction &&
      (code == kGrpcInvalidArgument || message.find("larger than max") != std::string::npos))
    return {StatusCode::kInvalidArgument, message};
  return {code == kGrpcOutOfRange ? StatusCode::kNotFound : StatusCode::kUnavailable, message};
}

template <typename T, typename Parser>
Result<T> ParseResponse(const std::string& text, const Parser& parse_json) {
  try {
    return parse_json(json::parse(text));
  } catch (const std::exception& error) {
    return MakeError(StatusCode::kUnavailable, "unexpected response from etcd: {}", error.what());
  }
}

json EncodeTransaction(const Transaction& transaction) {
  json conditions = json::array();
  for (const Transaction::Condition& condition : transaction.conditions) {
    conditions.push_back({{"key", EncodeBase64(condition.key)},
                          {"target", "MOD"},
                          {"result", "EQUAL"},
                          {"mod_revision", std::to_string(condition.revision)}});
  }
  json writes = json::array();
  for (const Transaction::Put& put : transaction.puts) {
    writes.push_back(
        {{"request_put", {{"key", EncodeBase64(put.key)}, {"value", EncodeBase64(put.value)}}}});
  }
  for (const std::string& prefix : transaction.deleted_prefixes) {
    CODEDLM_CHECK(!prefix.empty() && static_cast<uint8_t>(prefix.back()) < 0xff);
    std::string end = prefix;
    ++end.back();
    writes.push_back({{"request_delete_range",
                       {{"key", EncodeBase64(prefix)}, {"range_end", EncodeBase64(end)}}}});
  }
  return {{"compare", std::move(conditions)}, {"success", std::move(writes)}};
}

}  // namespace

Result<std::unique_ptr<EtcdClient>> EtcdClient::Create(net::AsioEventLoop& loop,
                                                       const net::TlsCredentials& credentials,
                                                       const std::vector<net::Endpoint>& servers) {
  CODEDLM_CHECK(!servers.empty());
  auto client = std::make_unique<EtcdClient>();
  for (const net::Endpoint& server : servers) {
    CODEDLM_ASSIGN_OR_RETURN(
        net::TlsContext context,
        net::CreateMutualTlsContext(credentials, credentials.coordinator_ca_file));
    client->servers_.push_back(net::PooledHttpsClient::Create(loop, std::move(context), server));
  }
  return client;
}

template <typename T>
void EtcdClient::CallMethod(std::string_view path, const json& request,
                            std::function<T(const json&)> parse_response, Callback<T> on_done) {
  auto on_response = [this, server_index = server_index_, is_transaction = path == kTransactionPath,
                      parse_response = std::move(parse_response),
                      on_done = std::move(on_done)](const Result<net::HttpsReply>& response) {
    const auto parse_json = [&](const json& body) -> Result<T> {
      if (response->status_code != 200) return ReadError(body, is_transaction);
      return parse_response(body);
    };
    Result<T> result =
        response.IsOk() ? ParseResponse<T>(response->body, parse_json) : response.GetStatus();
    if (result.GetStatus().GetCode() == StatusCode::kUnavailable) ReportFailure(server_index);
    on_done(std::move(result));
  };
  servers_[server_index_]->PostRequest(path, request.dump(), kCallTimeout, std::move(on_response));
}

void EtcdClient::CallCommand(std::string_view path, const json& request, StatusCallback on_done) {
  CallMethod<bool>(
      path, request, [](const json&) { return true; },
      [on_done = std::move(on_done)](const Result<bool>& result) { on_done(result.GetStatus()); });
}

void EtcdClient::ReportFailure(size_t server_index) {
  if (server_index == server_index_) server_index_ = (server_index_ + 1) % servers_.size();
}

bool EtcdClient::SelectServer(const std::function<bool(size_t)>& is_usable) {
  for (size_t count = 0; count < servers_.size(); ++count) {
    if (is_usable(server_index_)) return true;
    ReportFailure(server_index_);
  }
  return false;
}

void EtcdClient::CommitEmptyWrite(Marker proven_marker, Callback<StorePosition> on_done) {
  CommitTransaction({.deleted_prefixes = {fmt::format("{}{}/", kEmptyWritePrefix, proven_marker)}},
                    std::move(on_done));
}

void EtcdClient::CommitTransaction(const Transaction& transaction,
                                   Callback<StorePosition> on_done) {
  CallMethod<StorePosition>(kTransactionPath, EncodeTransaction(transaction), ReadHeader,
                            std::move(on_done));
}

void EtcdClient::ReadPosition(Callback<StorePosition> on_done) {
  CallMethod<StorePosition>("/v3/kv/range", {{"key", EncodeBase64(kZeroByte)}}, ReadHeader,
                            std::move(on_done));
}

void EtcdClient::ReadRange(const std::string& first_key, Revision revision,
                           Callback<RangePage> on_done) {
  const json request = {{"key", EncodeBase64(first_key.empty() ? kZeroByte : first_key)},
                        {"range_end", EncodeBase64(kZeroByte)},
                        {"limit", std::to_string(page_key_count_)},
                        {"revision", std::to_string(revision)}};
  const auto remaining_count = std::make_shared<size_t>();
  const auto parse_page = [revision, remaining_count](const json& response) {
    *remaining_count = ReadIntegerField(response, "count");
    RangePage page{.revision = revision != 0 ? revision : ReadHeader(response).revision};
    for (const json& entry : ReadArrayField(response, "kvs"))
      page.entries.push_back(ReadKeyValue(entry));
    page.has_more = response.value("more", false) && !page.entries.empty();
    return page;
  };
  auto on_page = [=, this, key_count = page_key_count_](Result<RangePage> page) {
    if (page.GetStatus().GetCode() == StatusCode::kUnavailable && key_count > 1) {
      // The page may have been too large. The caller would repeat all pages, and fail here again.
      page_key_count_ = 1;
      return ReadRange(first_key, revision, on_done);
    }
    if (page.IsOk() && !page->entries.empty()) {
      size_t page_bytes = 0;
      for (const KeyChange& entry : page->entries)
        page_bytes += entry.key.size() + entry.value->size();
      const size_t max_key_count = std::clamp(*remaining_count / kRemainingKeysPerPageKey,
                                              kBasePageKeyCount, kMaxPageKeyCount);
      page_key_count_ = std::clamp<size_t>(page->entries.size() * kTargetPageBytes / page_bytes, 1,
                                           std::min(4 * key_count, max_key_count));
    }
    on_done(std::move(page));
  };
  CallMethod<RangePage>("/v3/kv/range", request, parse_page, std::move(on_page));
}

void EtcdClient::WatchChanges(Revision first_revision,
                              Callback<std::vector<KeyChange>> on_changes) {
  for (const auto& server : servers_) server->CloseStream();
  // etcd accepts a watch from the compacted revision, although it has dropped that one's deletions.
  const Revision start_revision = std::max<Revision>(first_revision - 1, 1);
  const json request = {{"create_request",
                         {{"key", EncodeBase64(kZeroByte)},
                          {"range_end", EncodeBase64(kZeroByte)},
                          {"start_revision", std::to_string(start_revision)},
                          // Otherwise up to 1,000 revisions arrive as one message.
                          {"fragment", true}}}};
  auto on_line = [this, first_revision, server_index = server_index_,
                  pending_changes = std::make_shared<std::vector<KeyChange>>(),
                  on_changes = std::move(on_changes)](const Result<std::string>& line) {
    const auto parse_json = [&](const json& body) {
      return ReadWatchResponse(body, *pending_changes);
    };
    auto changes =
        line.IsOk() ? ParseResponse<std::vector<KeyChange>>(*line, parse_json) : line.GetStatus();
    if (changes.IsOk()) {
      std::erase_if(*changes,
                    [&](const KeyChange& change) { return change.revision < first_revision; });
    } else {
      servers_[server_index]->CloseStream();
      ReportFailure(server_index);
    }
    if (!changes.IsOk() || !changes->empty()) on_changes(std::move(changes));
  };
  servers_[server_index_]->OpenStream("/v3/watch", request.dump(), kCallTimeout,
                                      std::move(on_line));
}

void EtcdClient::GetMemberStatus(Callback<EtcdMemberStatus> on_done) {
  CallMethod<EtcdMemberStatus>("/v3/maintenance/status", json::object(), ReadMemberStatus,
                               std::move(on_done));
}

void EtcdClient::ListMembers(Callback<std::vector<EtcdMember>> on_done) {
  CallMethod<std::vector<EtcdMember>>("/v3/cluster/member/list", json::object(), ReadMembers,
                                      std::move(on_done));
}

void EtcdClient::AddLearner(const std::string& peer_url,
                            Callback<std::vector<EtcdMember>> on_done) {
  const json request = {{"peerURLs", json::array({peer_url})}, {"isLearner", true}};
  CallMethod<std::vector<EtcdMember>>("/v3/cluster/member/add", request, ReadMembers,
                                      std::move(on_done));
}

void EtcdClient::PromoteLearner(uint64_t member_id, StatusCallback on_done) {
  CallCommand("/v3/cluster/member/promote", {{"ID", std::to_string(member_id)}},
              std::move(on_done));
}

void EtcdClient::RemoveMember(uint64_t member_id, StatusCallback on_done) {
  CallCommand("/v3/cluster/member/remove", {{"ID", std::to_string(member_id)}}, std::move(on_done));
}

void EtcdClient::UpdatePeerUrl(uint64_t member_id, const std::string& peer_url,
                               StatusCallback on_done) {
  const json request = {{"ID", std::to_string(member_id)}, {"peerURLs", json::array({peer_url})}};
  CallCommand("/v3/cluster/member/update", request, std::move(on_done));
}

void EtcdClient::TransferLeadership(uint64_t member_id, StatusCallback on_done) {
  CallCommand("/v3/maintenance/transfer-leadership", {{"targetID", std::to_string(member_id)}},
              std::move(on_done));
}

void EtcdClient::CompactHistory(Revision revision, StatusCallback on_done) {
  CallCommand("/v3/kv/compaction", {{"revision", std::to_string(revision)}}, std::move(on_done));
}

void EtcdClient::DefragmentDatabase(StatusCallback on_done) {
  CallCommand("/v3/maintenance/defragment", json::object(), std::move(on_done));
}

void EtcdClient::ClearSpaceAlarm(uint64_t member_id, StatusCallback on_done) {
  const json request = {
      {"action", "DEACTIVATE"}, {"memberID", std::to_string(member_id)}, {"alarm", "NOSPACE"}};
  CallCommand("/v3/maintenance/alarm", request, std::move(on_done));
}

Result<std::vector<EtcdMember>> FetchStoredMembers(const net::TlsCredentials& credentials,
                                                   const net::Endpoint& peer_endpoint) {
  net::HttpClientOptions options{.timeout = std::chrono::milliseconds(500)};
  CODEDLM_ASSIGN_OR_RETURN(options.tls_context, net::CreateMutualTlsContext(
                                                    credentials, credentials.coordinator_ca_file));
  CODEDLM_ASSIGN_OR_RETURN(
      const auto call, net::HttpCall::Start({true, peer_endpoint}, {.path = "/members"}, options));
  CODEDLM_ASSIGN_OR_RETURN(const std::string body, call->ReadBody(kTargetPageBytes));
  return ParseResponse<std::vector<EtcdMember>>(body, [](const json& entries) {
    std::vector<EtcdMember> members;
    for (const json& entry : entries)
      members.push_back({entry.at("id"), entry.value("name", ""), entry.at("peerURLs").at(0)});
    return members;
  });
}

}  // namespace codedlm::store
