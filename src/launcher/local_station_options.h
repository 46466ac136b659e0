#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "station/board_layout.h"

namespace codedlm::launcher {

struct LocalStationOptions {
  std::filesystem::path model_directory;
  std::filesystem::path directory;
  // The codedlm binary. codedlm-faulty-device is beside it.
  std::filesystem::path executable;

  // The default of each is the value of the station in `directory`, which cannot change.
  std::optional<uint32_t> coordinator_count;
  station::LayoutRequest layout;

  // The API port of coordinator 0; the others follow it.
  std::optional<uint16_t> api_port;
  // "key=value" assignments for the configuration files.
  std::vector<std::string> coordinator_options;
  std::vector<std::string> device_options;

  bool restarts_nodes = true;
  bool uses_faulty_devices = false;
  // If set, nodes take these cores in turn, coordinators first. See ParseCoreList.
  std::optional<std::string> core_list;
  bool uses_namespaces = false;
  std::optional<uint32_t> link_mbit_per_s;  // Requires uses_namespaces.
};

}  // namespace codedlm::launcher
