#include <thread>

#include "cli/client_command.h"

namespace codedlm::cli {
namespace {

// The other two voters copy the store one after the other.
constexpr auto kStoreRecoveryTimeout = std::chrono::minutes(5);

Status WaitForStore(client::StationClient& client) {
  const auto deadline = std::chrono::steady_clock::now() + kStoreRecoveryTimeout;
  while (true) {
    const Result<Json> status = client.FetchJson({.path = "/v1/status"});
    if (status.IsOk() && std::ranges::none_of(status->at("coordinators"), [](const Json& entry) {
          return entry.at("state") == "recovering";
        })) {
      return {};
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return MakeError(StatusCode::kUnavailable,
                       "the store has not started after {} minutes; see 'codedlm status'",
                       kStoreRecoveryTimeout.count());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(250));
  }
}

Status AcceptStoreLoss(client::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(const Json reply, client.FetchJson({"POST", "/v1/store/accept-loss"}));
  fmt::print("Accepted: {}.\n", reply.at("accepted_loss").get<std::string>());
  std::fflush(stdout);
  CODEDLM_RETURN_IF_ERROR(WaitForStore(client));
  fmt::print(
      "The store runs again. Check 'codedlm key list' and 'codedlm evidence list': revoke each "
      "key again whose revocation was lost, and replace each board whose exclusion was lost.\n"
      "In a cooperative, run 'codedlm cooperative sync', which restores the revocations of member "
      "keys.\n");
  return {};
}

CommandRegistration::Action DefineStoreAcceptLoss(CLI::App& command) {
  return DefineClientAction(command, AcceptStoreLoss);
}

const CommandRegistration kStoreAcceptLossCommand(
    "store accept-loss", "Continue from the newest disk after confirmed revisions were lost",
    DefineStoreAcceptLoss);

}  // namespace
}  // namespace codedlm::cli
