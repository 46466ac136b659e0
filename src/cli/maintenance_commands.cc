#include "admin/drain.h"
#include "admin/model_installer.h"
#include "admin/rolling_upgrade.h"
#include "base/child_process.h"
#include "base/version.h"
#include "cli/client_command.h"

namespace codedlm::cli {
namespace {

// Arguments: the ssh command, the board's address, the command for the board, and its input file.
constexpr const char* kRemoteCommandScript = R"sh(
exec $0 -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10 -a -- "$1" "$2" <"$3"
)sh";
constexpr const char* kRemoteInstallCommand =
    R"sh(file=$(mktemp) && trap "rm $file" EXIT && cat >"$file" && sudo -n dpkg --install "$file")sh";

// Arguments: the package file and the expected version.
constexpr const char* kPackageCheckScript = R"sh(
actual=$(dpkg-deb --showformat '${Package} ${Version}' --show -- "$0") || exit
[ "$actual" = "codedlm $1" ] || { echo "$0 holds $actual"; exit 1; }
)sh";

// An error has the script's exit code and output, without the quoted command before them.
Status RunShellScript(const char* script, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"sh", "-c", script});
  Status status = RunProcess(std::move(arguments));
  const size_t command_end = status.GetMessage().find("` ");
  if (command_end == std::string::npos) return status;
  return {status.GetCode(), status.GetMessage().substr(command_end + 2)};
}

// As DefineClientAction, and passes the value of --timeout-seconds to `run`.
CommandRegistration::Action DefineMaintenanceAction(
    CLI::App& command, const std::function<Status(client::StationClient&, Duration timeout)>& run) {
  const auto seconds = std::make_shared<uint32_t>(1200);
  command.add_option("--timeout-seconds", *seconds, "Fail after this long without progress")
      ->capture_default_str();
  return DefineClientAction(command, [seconds, run](client::StationClient& client) {
    return run(client, std::chrono::seconds(*seconds));
  });
}

CommandRegistration::Action DefineModelInstall(CLI::App& command) {
  const auto directory = std::make_shared<std::filesystem::path>();
  command.add_option("MODEL_DIR", *directory, "From 'model import' or 'model generate'")
      ->required();
  return DefineMaintenanceAction(
      command, [directory](client::StationClient& client, Duration timeout) -> Status {
        CODEDLM_ASSIGN_OR_RETURN(const std::string report,
                                 admin::InstallModel(client, *directory, timeout));
        fmt::print("{}\n", report);
        return {};
      });
}

CommandRegistration::Action DefineDrain(CLI::App& command) {
  const auto id = std::make_shared<size_t>();
  CLI::App& scope = *command.add_option_group("Scope")->require_option(1);
  const CLI::Option* coordinator = scope.add_option(
      "--coordinator", *id, "Its board; also hands over its requests, and finishes its streams");
  scope.add_option("--device", *id, "Its board; waits until enough other devices are ready");
  const CLI::Option* station =
      scope.add_flag("--station")
          ->description("Finish the running answers, and let new requests wait");
  return DefineMaintenanceAction(
      command, [=](client::StationClient& client, Duration timeout) -> Status {
        if (station->count() > 0) {
          CODEDLM_RETURN_IF_ERROR(admin::DrainStation(client, timeout));
          fmt::print("No answer runs. Requests wait until 'codedlm resume', or for 30 minutes.\n");
          return {};
        }
        const admin::StatusNode node{coordinator->count() > 0, *id};
        CODEDLM_ASSIGN_OR_RETURN(const admin::StatusNodes nodes,
                                 admin::DrainBoard(client, node, timeout));
        fmt::print("It is safe to restart {}{}.\n", admin::JoinNodeNames(nodes),
                   nodes.size() > 1 ? ", which share a board" : "");
        return {};
      });
}

CommandRegistration::Action DefineResume(CLI::App& command) {
  return DefineClientAction(
      command, [](client::StationClient& client) { return admin::ResumeStation(client); });
}

CommandRegistration::Action DefineUpgrade(CLI::App& command) {
  const auto package = std::make_shared<std::string>();
  const auto ssh_command = std::make_shared<std::string>("ssh");
  command.add_option("PACKAGE", *package, "The .deb file of this version, for the boards")
      ->check(CLI::ExistingFile)
      ->required();
  command
      .add_option("--ssh", *ssh_command, "The command that logs in to a board, such as 'ssh -l pi'")
      ->capture_default_str();
  return DefineMaintenanceAction(
      command, [=](client::StationClient& client, Duration timeout) -> Status {
        const std::string version(GetVersion());
        CODEDLM_RETURN_IF_ERROR(
            RunShellScript(kPackageCheckScript, {*package, version})
                .AddContext(
                    fmt::format("expected the package of this command's version, {}", version)));
        const auto check_login = [&](const std::string& address) {
          return RunShellScript(kRemoteCommandScript,
                                {*ssh_command, address, "sudo -n dpkg --version", "/dev/null"})
              .AddContext("cannot run dpkg over SSH on " + address);
        };
        const auto install_package = [&](const std::string& address) {
          return RunShellScript(kRemoteCommandScript,
                                {*ssh_command, address, kRemoteInstallCommand, *package})
              .AddContext("cannot install the package on " + address);
        };
        CODEDLM_RETURN_IF_ERROR(
            admin::UpgradeStation(client, {version, check_login, install_package, timeout}));
        fmt::print("Every node that is not excluded has version {}.\n", version);
        return {};
      });
}

const CommandRegistration kModelInstallCommand(
    "model install", "Copy a model to a running station, and switch to it", DefineModelInstall);
const CommandRegistration kDrainCommand(
    "drain", "Wait until a board, or the whole station, is safe to restart", DefineDrain);
const CommandRegistration kResumeCommand("resume", "End all drains of a station", DefineResume);
const CommandRegistration kUpgradeCommand(
    "upgrade", "Install a package on all boards of a running station, over SSH", DefineUpgrade);

}  // namespace
}  // namespace codedlm::cli
