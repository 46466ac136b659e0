#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/program.h"
#include "device/device_process.h"
#include "station/board_fit.h"
#include "station/transports.h"
#include "testing/faulty_device/fault_injector.h"

namespace codedlm::testing {
namespace {

Status ApplyFaultFile(const std::filesystem::path& path, FaultInjector& injector) {
  CODEDLM_ASSIGN_OR_RETURN(const FaultConfig faults, LoadFaultConfig(path));
  injector.SetConfig(faults);
  spdlog::info("applied {}: lie mode {}, scope {}", path.string(), GetLieModeName(faults.lie.mode),
               GetLieScopeName(faults.lie.scope));
  return {};
}

Status RunFaultyDevice(const std::filesystem::path& config_file) {
  CODEDLM_ASSIGN_OR_RETURN(const station::DeviceConfig config,
                           station::ConfigureDeviceProcess(config_file));
  net::AsioEventLoop loop;
  CODEDLM_ASSIGN_OR_RETURN(const auto transport, station::ConnectToCoordinators(loop, config));
  FaultInjector injector(loop, *transport, config.id);
  const std::filesystem::path fault_file = config.data_directory / "fault.json";
  loop.HandleSignal(SIGHUP, [&] {
    const Status status = ApplyFaultFile(fault_file, injector);
    if (!status.IsOk()) spdlog::error("keeping the previous faults: {}", status.GetMessage());
  });
  CODEDLM_RETURN_IF_ERROR(ApplyFaultFile(fault_file, injector));
  return device::RunDevice(config, loop, injector.GetTransport());
}

Result<int> RunCommandLine(int argument_count, char** arguments) {
  CLI::App app("A device that lies and stalls as fault.json in its data directory says",
               "codedlm-faulty-device");
  std::filesystem::path config_file;
  app.add_option("--config", config_file, "The device's configuration file")->required();
  app.add_subcommand("device", "Optional, as in `codedlm device`")->fallthrough();
  CLI11_PARSE(app, argument_count, arguments);
  CODEDLM_RETURN_IF_ERROR(RunFaultyDevice(config_file));
  return 0;
}

}  // namespace
}  // namespace codedlm::testing

int main(int argument_count, char** arguments) {
  // Until the handler is installed. The file is read after that, so no change is missed.
  std::signal(SIGHUP, SIG_IGN);
  return codedlm::RunProgram(
      [=] { return codedlm::testing::RunCommandLine(argument_count, arguments); });
}
