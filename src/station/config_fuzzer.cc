// Parses arbitrary text as both kinds of configuration file, and as a SpecRecord.

#include "station/config_parser.h"
#include "station/spec_record.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using codedlm::station::FileAccess;
  if (const auto record = codedlm::station::ParseSpecRecord(codedlm::ViewText({data, size}));
      record.IsOk()) {
    const std::string text = codedlm::FormatJson(FormatSpecRecord(*record));
    CODEDLM_CHECK(*codedlm::station::ParseSpecRecord(text) == *record);
  }
  const auto table = codedlm::station::ParseToml(codedlm::ViewText({data, size}), "/node.toml");
  if (!table.IsOk()) return 0;
  const auto coordinator = ParseCoordinatorConfig(*table, "/node.toml", FileAccess::kNone);
  CODEDLM_CHECK(!coordinator.IsOk() ||
                codedlm::net::IsValidHost(coordinator->GetOwnAddress().host));
  const auto device = ParseDeviceConfig(*table, "/node.toml", FileAccess::kNone);
  CODEDLM_CHECK(!device.IsOk() || !device->coordinators.empty());
  return 0;
}
