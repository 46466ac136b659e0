#include <set>
#include <thread>

#include "admin/library_editor.h"
#include "admin/spec_client.h"
#include "cli/client_command.h"

namespace codedlm::cli {
namespace {

// The other two voters copy the store one after the other.
constexpr auto kStoreRecoveryTimeout = std::chrono::minutes(5);
// A voter counts as absent after 450 ms without a message, which an overloaded board can exceed.
constexpr auto kVoterContactTimeout = std::chrono::seconds(15);
constexpr auto kPollInterval = std::chrono::milliseconds(250);
constexpr int kMaxAcceptanceAttemptCount = 3;

struct StoreProgress {
  bool is_complete = false;
  std::string obstacles;  // A line for each coordinator without the store.
};

// A minority that cannot write would never get its copy.
StoreProgress GetStoreProgress(const Json& status) {
  StoreProgress progress;
  size_t running_count = 0;
  size_t recovering_count = 0;
  size_t unwritable_count = 0;
  for (const Json& entry : status.at("coordinators")) {
    if (entry.at("state") != "recovering") {
      running_count += entry.at("state") == "unavailable" ? 0 : 1;
      continue;
    }
    const bool has_disk_error =
        std::ranges::any_of(status.at("health_reasons"), [&](const Json& reason) {
          return (reason.at("code") == "disk_error" || reason.at("code") == "disk_full") &&
                 reason.at("node") == entry.at("board");
        });
    ++recovering_count;
    unwritable_count += has_disk_error ? 1 : 0;
    progress.obstacles += fmt::format(
        "\n  coordinator {}: {}", FormatJson(entry.at("id")),
        has_disk_error ? "it cannot write to its disk; free some space, or replace its card"
                       : client::GetText(entry, "reason"));
  }
  progress.is_complete =
      recovering_count == unwritable_count &&
      (unwritable_count == 0 || 2 * running_count > status.at("coordinators").size());
  return progress;
}

Status WaitForStore(client::StationClient& client) {
  const auto deadline = std::chrono::steady_clock::now() + kStoreRecoveryTimeout;
  std::set<std::string> printed_obstacles;
  while (true) {
    const Result<Json> status = client.FetchJson({.path = "/v1/status"});
    const StoreProgress progress =
        status.IsOk() ? GetStoreProgress(*status)
                      : StoreProgress{.obstacles = "\n  " + status.GetStatus().GetMessage()};
    if (progress.is_complete) {
      fmt::print("The store runs again{}{}\n",
                 progress.obstacles.empty() ? "." : ", except on:", progress.obstacles);
      return {};
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return MakeError(StatusCode::kUnavailable, "the store has not started after {} minutes:{}",
                       kStoreRecoveryTimeout.count(), progress.obstacles);
    }
    if (printed_obstacles.insert(progress.obstacles).second)
      fmt::print(stderr, "Waiting for the store:{}\n", progress.obstacles);
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<Json> RetryWhileUnavailable(const std::function<Result<Json>()>& fetch) {
  const auto deadline = std::chrono::steady_clock::now() + kVoterContactTimeout;
  Result<Json> reply = fetch();
  while (reply.GetStatus().GetCode() == StatusCode::kUnavailable &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    reply = fetch();
  }
  return reply;
}

// The call names the loss, so it cannot accept another one if it arrives late.
Result<Json> SendAcceptance(client::StationClient& client, const std::filesystem::path& directory) {
  net::HttpRequest request{"POST", "/v1/store/accept-loss"};
  const Result<Json> loss =
      RetryWhileUnavailable([&] { return client.FetchJson({.path = request.path + "/revision"}); });
  // A coordinator of version 0.5.0 has neither that route nor the one for a copy of the spec.
  if (loss.GetStatus().GetCode() == StatusCode::kNotFound) return client.FetchJson(request);
  CODEDLM_RETURN_IF_ERROR(loss.GetStatus());
  if (!directory.empty()) {
    CODEDLM_RETURN_IF_ERROR(admin::DeliverLostKeyChange(station::StationDirectory(directory)));
  }
  request.headers["x-expected-revision"] = FormatJson(GetMember(*loss, "revision"));
  return RetryWhileUnavailable([&] { return client.FetchJsonOnce(request); });
}

Status AcceptStoreLoss(client::StationClient& client, const std::filesystem::path& directory) {
  // The store may continue with another key than the directory has.
  if (!directory.empty()) client.SignCalls(station::StationDirectory(directory));
  // Searches are served as soon as the store runs.
  Status library_status = directory.empty()
                              ? Status()
                              : admin::RestoreStationLibrary(station::StationDirectory(directory));
  Result<Json> result = SendAcceptance(client, directory);
  // The loss changes when a further device answers.
  for (int count = 1;
       count < kMaxAcceptanceAttemptCount && result.GetStatus().GetCode() == StatusCode::kConflict;
       ++count) {
    result = SendAcceptance(client, directory);
  }
  CODEDLM_ASSIGN_OR_RETURN(const Json reply, std::move(result));
  // Revoked keys can work before the wait ends, and a repeated command finds no loss.
  fmt::print(
      "Accepted: {}.\n"
      "Once the store runs, run 'codedlm station update', which repeats a lost change of the "
      "configuration. Until then, coordinators of version 0.5.0 accept an administrator's key "
      "whose replacement was lost.\n"
      "Then check 'codedlm key list' and 'codedlm evidence list': revoke each "
      "key again whose revocation was lost, and replace each board whose exclusion was lost.\n"
      "In a cooperative, run 'codedlm cooperative sync', which restores the revocations of member "
      "keys.\n"
      "If the disks are from before a change of the model, run 'codedlm model install' again.\n",
      reply.at("accepted_loss").get<std::string>());
  std::fflush(stdout);
  const Status store_status = WaitForStore(client);
  if (store_status.IsOk()) return library_status;
  return library_status.IsOk() ? store_status
                               : store_status.AddContext(library_status.GetMessage());
}

CommandRegistration::Action DefineStoreAcceptLoss(CLI::App& command) {
  return DefineClientAction(command, [&command](client::StationClient& client) {
    return AcceptStoreLoss(client, command.get_option("--directory")->as<std::string>());
  });
}

const CommandRegistration kStoreAcceptLossCommand(
    "store accept-loss", "Continue from the newest disk after confirmed revisions were lost",
    DefineStoreAcceptLoss);

}  // namespace
}  // namespace codedlm::cli
