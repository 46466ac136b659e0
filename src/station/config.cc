#include "station/config.h"

#include "station/config_parser.h"

namespace codedlm::station {

Result<CoordinatorConfig> LoadCoordinatorConfig(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, ReadTomlFile(path));
  return ParseCoordinatorConfig(table, path, FileAccess::kReadCredentials);
}

Result<DeviceConfig> LoadDeviceConfig(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, ReadTomlFile(path));
  return ParseDeviceConfig(table, path, FileAccess::kReadCredentials);
}

}  // namespace codedlm::station
