#pragma once

#include <algorithm>
#include <cctype>
#include <cstdint>
#include <string_view>

namespace codedlm::station {

// Enrollment servers listen on this TCP port, and send their announcements to this UDP port.
inline constexpr uint16_t kEnrollmentPort = 7400;
inline constexpr const char* kEnrollmentPath = "/v1/enrollment";

inline constexpr std::string_view kSerialRule = "1 to 64 ASCII letters, digits or '-'";

inline bool IsValidSerial(std::string_view serial) {
  return !serial.empty() && serial.size() <= 64 &&
         std::ranges::all_of(
             serial, [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '-'; });
}

}  // namespace codedlm::station
