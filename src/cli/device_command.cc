#include <filesystem>
#include <memory>

#include "cli/command.h"
#include "device/device_process.h"
#include "station/board_fit.h"
#include "station/transports.h"

namespace codedlm::cli {
namespace {

CommandRegistration::Action DefineDeviceCommand(CLI::App& command) {
  const auto config_file = std::make_shared<std::filesystem::path>();
  command.add_option("--config", *config_file, "The device's configuration file")->required();
  return [config_file]() -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const station::DeviceConfig config,
                             station::ConfigureDeviceProcess(*config_file));
    net::AsioEventLoop loop;
    CODEDLM_ASSIGN_OR_RETURN(const auto transport, station::ConnectToCoordinators(loop, config));
    return device::RunDevice(config, loop, *transport);
  };
}

const CommandRegistration kDeviceCommand("device", "Run one device", DefineDeviceCommand);

}  // namespace
}  // namespace codedlm::cli
