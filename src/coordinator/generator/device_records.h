#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "base/board_readings.h"
#include "base/event_loop.h"

namespace codedlm::coordinator {

// The store's record of one slot.
struct SlotRecord {
  // Returns the generation of a device whose certificate names `certificate_generation`. A
  // certificate that is newer than the slot's is a replacement, even if a reinstatement has taken
  // its number.
  uint32_t ResolveGeneration(uint32_t certificate_generation) const {
    const uint32_t present_certificate_generation = generation - reinstatement_count;
    if (certificate_generation < present_certificate_generation) return certificate_generation;
    if (certificate_generation == present_certificate_generation) return generation;
    return std::max(certificate_generation, generation + 1);
  }

  // Whether a device's certificate is outdated. `codedlm replace` without the station can issue the
  // generation of an approved board to another key.
  bool IsRevoked(uint32_t certificate_generation, const std::string& key_fingerprint) const {
    if (certificate_generation != generation - reinstatement_count)
      return ResolveGeneration(certificate_generation) < generation;
    return !approved_key_fingerprint.empty() && key_fingerprint != approved_key_fingerprint;
  }

  // A certificate gets one probation, and none after the administrator has reinstated it.
  bool IsProbationCandidate() const { return is_excluded && reinstatement_count == 0; }

  uint32_t generation = 0;  // Devices of a lower generation are revoked.
  bool is_excluded = false;
  // By how much reinstatements have raised `generation` above that of the device's certificate.
  uint32_t reinstatement_count = 0;
  // Of the board whose approval issued the present certificate. Empty if no approval did.
  std::string approved_key_fingerprint;
  // The station itself has reinstated the device, which has not been excluded since.
  bool is_on_probation = false;
  bool operator==(const SlotRecord&) const = default;
};

// Proof that a device sent a wrong share. The evidence file is on disk before this is reported.
struct Accusation {
  uint32_t slot = 0;
  uint32_t generation = 0;
  std::string evidence_file_name;  // Within the coordinator's evidence directory.
  std::string summary;             // One line that names the round.
};

// A device on probation is kProbation while rounds use it, and otherwise kExcluded.
enum class DeviceState { kUnavailable, kRebuilding, kReady, kExcluded, kProbation };

// One device as this coordinator sees it.
struct DeviceReport {
  DeviceState state = DeviceState::kUnavailable;
  uint32_t loaded_shard_count = 0;
  // Cache blocks of this coordinator's sessions that the device lacks.
  uint32_t missing_block_count = 0;
  Duration round_latency{};  // Moving average.
  // These two are empty while the device answers no pings.
  BoardReadings board;                 // As the device claims.
  std::optional<Duration> round_trip;  // The shortest of the recent pings.
  // These two are empty until the device first connects to this process.
  std::string address;
  std::optional<Duration> silence_time;  // Since its last message.
  // Set if that generation is excluded, and has passed its latest known-answer test.
  std::optional<uint32_t> tested_generation;
};

}  // namespace codedlm::coordinator
