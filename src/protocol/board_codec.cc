#include "protocol/board_codec.h"

#include <algorithm>
#include <cctype>
#include <string_view>

namespace codedlm::protocol {
namespace {

constexpr size_t kMaxVersionLength = 32;

bool IsValidVersion(std::string_view version) {
  return version.size() <= kMaxVersionLength && std::ranges::all_of(version, [](char character) {
           return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
                  std::string_view(".+-~").find(character) != std::string_view::npos;
         });
}

}  // namespace

proto::BoardReadings EncodeBoardReadings(const BoardReadings& readings) {
  proto::BoardReadings message;
  message.set_version(readings.version);
  if (const auto value = readings.temperature_millicelsius) {
    message.set_temperature_millicelsius(*value);
  }
  if (const auto value = readings.disk_free_bytes) message.set_disk_free_bytes(*value);
  if (const auto value = readings.disk_sync_microseconds) {
    message.set_disk_sync_microseconds(*value);
  }
  message.set_has_disk_error(readings.has_disk_error);
  if (const auto value = readings.link_mbit_per_second) message.set_link_mbit_per_second(*value);
  if (const auto value = readings.certificate_expiry_unix_seconds) {
    message.set_certificate_expiry_unix_seconds(*value);
  }
  if (const auto value = readings.link_down_count) message.set_link_down_count(*value);
  if (const auto value = readings.link_errors_per_million_frames) {
    message.set_link_errors_per_million_frames(*value);
  }
  message.set_has_energy_efficient_ethernet(readings.has_energy_efficient_ethernet);
  if (const auto value = readings.memory_bytes) message.set_memory_bytes(*value);
  if (const auto value = readings.busy_microseconds) message.set_busy_microseconds(*value);
  if (const auto value = readings.config_digest) message.set_config_digest(*value);
  return message;
}

BoardReadings DecodeBoardReadings(const proto::BoardReadings& message) {
  const auto make_optional = [](bool is_present, auto value) {
    return is_present ? std::optional(value) : std::nullopt;
  };
  return {IsValidVersion(message.version()) ? message.version() : "invalid",
          make_optional(message.has_temperature_millicelsius(), message.temperature_millicelsius()),
          make_optional(message.has_disk_free_bytes(), message.disk_free_bytes()),
          make_optional(message.has_disk_sync_microseconds(), message.disk_sync_microseconds()),
          message.has_disk_error(),
          make_optional(message.has_link_mbit_per_second(), message.link_mbit_per_second()),
          make_optional(message.has_certificate_expiry_unix_seconds(),
                        message.certificate_expiry_unix_seconds()),
          make_optional(message.has_link_down_count(), message.link_down_count()),
          make_optional(message.has_link_errors_per_million_frames(),
                        message.link_errors_per_million_frames()),
          message.has_energy_efficient_ethernet(),
          make_optional(message.has_memory_bytes(), message.memory_bytes()),
          make_optional(message.has_busy_microseconds(), message.busy_microseconds()),
          make_optional(message.has_config_digest(), message.config_digest())};
}

}  // namespace codedlm::protocol
