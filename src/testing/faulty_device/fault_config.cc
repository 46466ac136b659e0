#include "testing/faulty_device/fault_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "base/file.h"

namespace codedlm::testing {
namespace {

using Json = nlohmann::json;

// In the order of the enumerators.
constexpr std::array<std::string_view, 11> kModeNames = {
    "none",           "random_in_range",   "off_by_one",
    "high_bit_flip",  "zero_sum",          "replay_previous",
    "swap_rows",      "malformed_message", "alternative_codeword",
    "withhold_share", "wrong_digest"};
constexpr std::array<std::string_view, 6> kScopeNames = {
    "all", "prefill", "decode", "attention", "output_projection", "rebuild"};

constexpr double kMaxStallMilliseconds = 3'600'000;
constexpr int kMaxNestingDepth = 3;

Status MakeValueError(const Json& value, std::string_view requirement) {
  return MakeError(StatusCode::kInvalidArgument, "{} is not {}", value.dump(), requirement);
}

Status ReadNumber(const Json& value, double min, double max, double& output) {
  if (!value.is_number() || value.get<double>() < min || value.get<double>() > max) {
    return MakeValueError(value, fmt::format("a number from {} to {}", min, max));
  }
  output = value.get<double>();
  return {};
}

Status ReadSeed(const Json& value, uint64_t& output) {
  if (!value.is_number_integer()) return MakeValueError(value, "a 64-bit integer");
  output = value.get<uint64_t>();
  return {};
}

Status ReadBoolean(const Json& value, bool& output) {
  if (!value.is_boolean()) return MakeValueError(value, "true or false");
  output = value.get<bool>();
  return {};
}

template <typename Enum>
Status ReadEnum(const Json& value, std::span<const std::string_view> names, Enum& output) {
  const auto name =
      std::find(names.begin(), names.end(), value.is_string() ? value.get<std::string>() : "");
  if (name == names.end()) {
    return MakeValueError(value, fmt::format("one of {}", fmt::join(names, ", ")));
  }
  output = static_cast<Enum>(name - names.begin());
  return {};
}

Status ReadSlots(const Json& value, coding::SlotMask& output) {
  const auto is_slot = [](const Json& slot) {
    return slot.is_number_unsigned() && slot.get<uint64_t>() < coding::kMaxDeviceCount;
  };
  if (!value.is_array() || !std::all_of(value.begin(), value.end(), is_slot)) {
    return MakeValueError(value, fmt::format("a list of slots below {}", coding::kMaxDeviceCount));
  }
  for (const Json& slot : value) output |= coding::MakeSlotMask(slot.get<uint32_t>());
  return {};
}

Status MakeUnknownKeyError() { return {StatusCode::kInvalidArgument, "unknown key"}; }

// A null object or member keeps its defaults.
template <typename Config>
Status ReadObject(const Json& object, Config& config,
                  Status (*read_member)(const std::string& key, const Json& value, Config&)) {
  if (!object.is_object()) return MakeValueError(object, "an object");
  for (const auto& member : object.items()) {
    if (member.value().is_null()) continue;
    CODEDLM_RETURN_IF_ERROR(
        read_member(member.key(), member.value(), config).AddContext(member.key()));
  }
  return {};
}

Status ReadLieMember(const std::string& key, const Json& value, LieConfig& lie) {
  if (key == "mode") return ReadEnum(value, kModeNames, lie.mode);
  if (key == "scope") return ReadEnum(value, kScopeNames, lie.scope);
  if (key == "probability") return ReadNumber(value, 0, 1, lie.probability);
  if (key == "seed") return ReadSeed(value, lie.seed);
  if (key == "respond_first") return ReadBoolean(value, lie.respond_first);
  if (key == "colluders") return ReadSlots(value, lie.colluders);
  return MakeUnknownKeyError();
}

Status ReadThrottleMember(const std::string& key, const Json& value, ThrottleConfig& throttle) {
  if (key == "stall_probability") return ReadNumber(value, 0, 1, throttle.stall_probability);
  if (key == "stall_min_ms")
    return ReadNumber(value, 0, kMaxStallMilliseconds, throttle.stall_min_ms);
  if (key == "stall_max_ms")
    return ReadNumber(value, 0, kMaxStallMilliseconds, throttle.stall_max_ms);
  if (key == "cpu_fraction") return ReadNumber(value, 0.001, 1, throttle.cpu_fraction);
  if (key == "link_mbit_per_s") {
    return ReadNumber(value, 0.001, 1e6, throttle.link_mbit_per_s.emplace());
  }
  if (key == "packet_loss_fraction") return ReadNumber(value, 0, 1, throttle.packet_loss_fraction);
  if (key == "seed") return ReadSeed(value, throttle.seed);
  return MakeUnknownKeyError();
}

Status ReadThrottle(const Json& object, ThrottleConfig& throttle) {
  CODEDLM_RETURN_IF_ERROR(ReadObject(object, throttle, ReadThrottleMember));
  if (throttle.stall_min_ms > throttle.stall_max_ms) {
    return MakeError(StatusCode::kInvalidArgument, "stall_min_ms {} exceeds stall_max_ms {}",
                     throttle.stall_min_ms, throttle.stall_max_ms);
  }
  return {};
}

Status ReadFaultMember(const std::string& key, const Json& value, FaultConfig& config) {
  if (key == "lie") return ReadObject(value, config.lie, ReadLieMember);
  if (key == "throttle") return ReadThrottle(value, config.throttle);
  return MakeUnknownKeyError();
}

}  // namespace

std::string_view GetLieModeName(LieMode mode) { return kModeNames[static_cast<size_t>(mode)]; }
std::string_view GetLieScopeName(LieScope scope) { return kScopeNames[static_cast<size_t>(scope)]; }

Result<FaultConfig> ParseFaultConfig(std::string_view text) {
  Json document;
  bool is_too_deep = false;
  try {
    document = Json::parse(text, [&](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
      is_too_deep = is_too_deep || depth > kMaxNestingDepth;
      return !is_too_deep;
    });
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "invalid JSON: {}", error.what());
  }
  if (is_too_deep) {
    return MakeError(StatusCode::kInvalidArgument, "values nest deeper than {} levels",
                     kMaxNestingDepth);
  }
  FaultConfig config;
  CODEDLM_RETURN_IF_ERROR(ReadObject(document, config, ReadFaultMember));
  return config;
}

Result<FaultConfig> LoadFaultConfig(const std::filesystem::path& path) {
  const Result<Bytes> text = ReadFile(path);
  if (text.GetStatus().GetCode() == StatusCode::kNotFound) return FaultConfig();
  CODEDLM_RETURN_IF_ERROR(text.GetStatus());
  Result<FaultConfig> config = ParseFaultConfig(ViewText(*text));
  CODEDLM_RETURN_IF_ERROR(config.GetStatus().AddContext(path.string()));
  return config;
}

}  // namespace codedlm::testing
