#include <fmt/ranges.h>

#include <set>

#include "cli/client_command.h"
#include "client/terminal_text.h"
#include "cooperative/member_key.h"

namespace codedlm::cli {
namespace {

bool IsActive(const Json& request) {
  return request.at("state") == "queued" || request.at("state") == "running";
}

struct ListOptions {
  bool includes_finished = false;
  bool prints_json = false;
};

Status ListRequests(client::StationClient& client, const ListOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const Json list, client.FetchJson({.path = "/v1/requests"}));
  Json requests = Json::array();
  std::vector<std::vector<std::string>> rows = {
      {"ID", "USER", "STATE", "PROMPT", "ANSWER", "CREATED"}};
  for (const Json& request : list.at("data")) {
    if (!options.includes_finished && !IsActive(request)) continue;
    requests.push_back(request);
    rows.push_back(
        {request.at("id"), request.at("user"),
         request.at("state").get<std::string>() + (request.at("is_unread") ? ", unread" : ""),
         request.at("prompt_tokens").dump(), request.at("completion_tokens").dump(),
         client::FormatUnixTime(request.at("created"))});
  }
  fmt::print("{}", options.prints_json ? FormatJson(requests) + '\n' : client::FormatTable(rows));
  return {};
}

CommandRegistration::Action DefineRequestList(CLI::App& command) {
  const auto options = std::make_shared<ListOptions>();
  command.add_flag("--all", options->includes_finished, "Include the latest finished requests");
  command.add_flag("--json", options->prints_json, "Print a JSON array");
  return DefineClientAction(
      command, [options](client::StationClient& client) { return ListRequests(client, *options); });
}

struct CancelOptions {
  std::vector<std::string> ids;
  std::string user;
};

// Fails if the station lists no request of `user`, active or finished.
Result<std::vector<std::string>> FetchActiveRequestIds(client::StationClient& client,
                                                       const std::string& user) {
  CODEDLM_ASSIGN_OR_RETURN(const auto selector, cooperative::ParseKeySelector(user));
  CODEDLM_ASSIGN_OR_RETURN(const Json list, client.FetchJson({.path = "/v1/requests"}));
  std::vector<std::string> ids;
  std::set<std::string> active_users;
  bool is_user_listed = false;
  for (const Json& request : list.at("data")) {
    const std::string request_user = request.at("user");
    const bool is_selected = request_user == user || selector.MatchesUser(request_user);
    is_user_listed |= is_selected;
    if (!IsActive(request)) continue;
    active_users.insert(request_user);
    if (is_selected) ids.push_back(request.at("id"));
  }
  if (is_user_listed) return ids;
  return MakeError(
      StatusCode::kNotFound,
      "the station lists no request of the user {}; the users with active requests are [{}]",
      AbbreviateJson(user), fmt::join(active_users, "; "));
}

Status CancelRequests(client::StationClient& client, CancelOptions options) {
  if (options.ids.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(options.ids, FetchActiveRequestIds(client, options.user));
    if (options.ids.empty()) fmt::print("User {} has no active request.\n", options.user);
  }
  for (const std::string& id : options.ids) {
    CODEDLM_ASSIGN_OR_RETURN(const Json request,
                             client.FetchJson({"DELETE", "/v1/requests/" + id}));
    fmt::print("{}  {}\n", id, request.at("state").get<std::string>());
  }
  return {};
}

CommandRegistration::Action DefineRequestCancel(CLI::App& command) {
  const auto options = std::make_shared<CancelOptions>();
  CLI::App& selection = *command.add_option_group("Requests")->require_option(1);
  selection.add_option("id", options->ids, "Request ids")->check([](const std::string& id) {
    const bool is_valid =
        !id.empty() && id.find_first_not_of("0123456789abcdef") == std::string::npos;
    return is_valid ? "" : "expected the hexadecimal id that 'codedlm request list' prints";
  });
  selection.add_option("--user", options->user,
                       "Every active request of this user, or of a member's name or key id");
  return DefineClientAction(command, [options](client::StationClient& client) {
    return CancelRequests(client, *options);
  });
}

const CommandRegistration kRequestListCommand("request list",
                                              "List the queued and running requests",
                                              DefineRequestList);
const CommandRegistration kRequestCancelCommand("request cancel", "Cancel requests",
                                                DefineRequestCancel);

}  // namespace
}  // namespace codedlm::cli
