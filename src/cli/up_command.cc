#include <memory>

#include "cli/layout_options.h"
#include "launcher/local_station.h"
#include "station/config.h"

namespace codedlm::cli {
namespace {

void DefineLayoutOptions(CLI::App& command, launcher::LocalStationOptions& options) {
  command.add_option("--model", options.model_directory, "Model directory")->required();
  command
      .add_option("--directory", options.directory,
                  "Directory of the station's files; an existing station resumes with its data")
      ->required();
  DefineBoardOptions(command, options.layout);
  command
      .add_option("--coordinators", options.coordinator_count, "Number of coordinators (default 3)")
      ->check(CLI::Range(uint32_t{1}, station::kMaxCoordinatorCount));
  command
      .add_option("--api-port", options.api_port,
                  "API port of coordinator 0; the others follow it (default: free ports)")
      ->check(CLI::Range(uint32_t{1}, 65536 - station::kMaxCoordinatorCount));
}

void DefineNodeOptions(CLI::App& command, launcher::LocalStationOptions& options) {
  command
      .add_option_function<std::string>(
          "--resident-cache-bytes",
          [&options](const std::string& value) {
            options.coordinator_options.push_back("resident_cache_bytes=" + value);
          },
          "Plain attention cache on each coordinator (default: what its memory allows)")
      ->type_name("BYTES");
  command
      .add_option_function<std::vector<std::string>>(
          "--coordinator-option",
          [&options](const std::vector<std::string>& values) {
            options.coordinator_options.insert(options.coordinator_options.end(), values.begin(),
                                               values.end());
          },
          "Set a key in every coordinator's configuration")
      ->type_name("KEY=VALUE");
  command
      .add_option("--device-option", options.device_options,
                  "Set a key in every device's configuration")
      ->type_name("KEY=VALUE");
  command.add_flag_callback(
      "--no-restart", [&options] { options.restarts_nodes = false; }, "Leave dead nodes dead");
  command.add_flag("--faulty-devices", options.uses_faulty_devices,
                   "Run the devices as codedlm-faulty-device");
}

void DefineBenchmarkOptions(CLI::App& command, launcher::LocalStationOptions& options) {
  command
      .add_option_function<std::string>(
          "--pin-cores", [&options](const std::string& list) { options.core_list = list; },
          "Pin each node to one core of LIST, such as 0-16 (default: all allowed cores)")
      ->type_name("[LIST]")
      ->expected(0, 1);
  command.add_flag("--namespaces", options.uses_namespaces,
                   "Put each node in its own network namespace behind a switch (needs root)");
  command
      .add_option("--link-mbit-per-s", options.link_mbit_per_s,
                  "Cap every link at this rate each way; implies --namespaces")
      ->check(CLI::Range(1, 100'000));
}

CommandRegistration::Action DefineUp(CLI::App& command) {
  const auto options = std::make_shared<launcher::LocalStationOptions>();
  DefineLayoutOptions(command, *options);
  DefineNodeOptions(command, *options);
  DefineBenchmarkOptions(command, *options);
  return [options] {
    options->executable = std::filesystem::read_symlink("/proc/self/exe");
    options->uses_namespaces |= options->link_mbit_per_s.has_value();
    return launcher::RunLocalStation(*options);
  };
}

const CommandRegistration kUp("up", "Run a whole station on this machine", DefineUp);

}  // namespace
}  // namespace codedlm::cli
