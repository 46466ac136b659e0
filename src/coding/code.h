#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "base/status.h"

namespace codedlm::coding {

inline constexpr uint32_t kMaxDeviceCount = 32;

// No role of any code has a larger Code::GetRowNorm. All overflow bounds follow from this one.
inline constexpr uint32_t kMaxRowNorm = 511;
// Every value of a correct share fits this many bits, including the sign.
inline constexpr uint32_t kMaxShareWidth = 32 + std::bit_width(kMaxRowNorm);

// Changes whenever a generator matrix, a rotation or a share layout changes. Every stored format
// that depends on them records it.
inline constexpr uint32_t kCodeVersion = 1;

// Bit i stands for slot i. A RoleMask is the same for roles.
using SlotMask = uint32_t;
using RoleMask = uint32_t;

constexpr SlotMask MakeSlotMask(uint32_t slot) { return SlotMask{1} << slot; }
constexpr bool HasSlot(SlotMask slots, uint32_t slot) { return (slots >> slot & 1) != 0; }
constexpr uint32_t CountSlots(SlotMask slots) { return std::popcount(slots); }

// Calls `visit(index)` for each set bit of `mask`, in ascending order.
template <typename Visitor>
constexpr void ForEachSlot(SlotMask mask, Visitor visit) {
  for (; mask != 0; mask &= mask - 1) visit(static_cast<uint32_t>(std::countr_zero(mask)));
}

// The shape of one round. A share is [vector_count][segment_length] integers, and the result is
// int32[vector_count][k][segment_length]. For each vector, the share of role i is the sum over j of
// G[i][j] times segment j of the result.
struct RoundShape {
  uint32_t vector_count = 0;
  uint32_t segment_length = 0;
  uint32_t rotation = 0;  // See Code::GetRole.

  size_t GetShareValueCount() const { return size_t{vector_count} * segment_length; }
  bool operator==(const RoundShape&) const = default;
};

// A systematic MDS code over the integers: n roles, of which the first k are the plain segments and
// any k determine all. The generator G depends only on n and k. Immutable, and cheap to copy.
class Code {
 public:
  // Requires 1 <= k and k + 2f <= n <= kMaxDeviceCount. A device, which does not know f, passes 0.
  static Result<Code> Create(uint32_t device_count, uint32_t data_shard_count,
                             uint32_t max_faulty_count);

  uint32_t GetDeviceCount() const { return device_count_; }         // n
  uint32_t GetDataShardCount() const { return data_shard_count_; }  // k
  uint32_t GetMaxFaultyCount() const { return max_faulty_count_; }  // f
  SlotMask GetAllSlots() const { return ~SlotMask{0} >> (kMaxDeviceCount - device_count_); }

  // Returns how many correct shares from slots outside `excluded_slots` a result needs:
  // k + max(0, f - excluded count).
  uint32_t GetQuorumSize(SlotMask excluded_slots) const;

  uint32_t GetRole(uint32_t slot, uint32_t rotation) const {
    return (slot + rotation % device_count_) % device_count_;
  }
  uint32_t GetSlot(uint32_t role, uint32_t rotation) const {
    return (role + device_count_ - rotation % device_count_) % device_count_;
  }
  RoleMask GetRoles(SlotMask slots, uint32_t rotation) const {
    const uint64_t shifted = uint64_t{slots} << rotation % device_count_;
    return static_cast<RoleMask>(shifted | shifted >> device_count_) & GetAllSlots();
  }
  SlotMask GetSlots(RoleMask roles, uint32_t rotation) const {
    return GetRoles(roles, device_count_ - rotation % device_count_);
  }
  bool IsParityRole(uint32_t role) const { return role >= data_shard_count_; }

  // Returns a rotation for each `index` of a sequence of equally large items. Consecutive indexes
  // give the parity roles to consecutive ranges of slots, so that every slot stores an equal part.
  uint32_t GetRotation(uint32_t index) const { return index * data_shard_count_ % device_count_; }

  // Returns the k coefficients G[role].
  std::span<const int8_t> GetGeneratorRow(uint32_t role) const {
    return {generator_[role].data(), data_shard_count_};
  }
  // Returns the sum of the magnitudes of G[role]: the most by which encoding scales a value.
  uint32_t GetRowNorm(uint32_t role) const;
  uint32_t GetLargestRowNorm() const;

  // Returns the length of each of the k segments of `value_count` values, padded with zeros.
  uint32_t GetSegmentLength(uint32_t value_count) const {
    return (value_count + data_shard_count_ - 1) / data_shard_count_;
  }

 private:
  Code() = default;

  uint32_t device_count_ = 0;
  uint32_t data_shard_count_ = 0;
  uint32_t max_faulty_count_ = 0;
  std::array<std::array<int8_t, kMaxDeviceCount>, kMaxDeviceCount> generator_{};
};

}  // namespace codedlm::coding
