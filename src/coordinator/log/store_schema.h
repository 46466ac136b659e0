#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "coordinator/log/admission_record.h"
#include "coordinator/log/records.h"
#include "coordinator/log/registry_entry.h"
#include "store/key_value_store.h"

// The store's keys. Each value is a format version byte, an 8-byte checksum of the key and the
// message, and a message of stored_records.proto.
//
//   request/ID/spec          SpecValue, immutable
//   request/ID/assignment    AssignmentValue, whose revision fences the owner's commits
//   request/ID/tokens/CHUNK  TokenChunkValue, rewritten until it is full
//   request/ID/outcome       OutcomeValue, immutable
//   slot/SLOT                SlotValue
//   exclusion/SLOT/GENERATION  ExclusionValue, immutable
//   admission/ROLE/ID/GENERATION  AdmissionValue, immutable
//   api_key/USER             ApiKeyValue
//   registry/NAME            RegistryEntryValue
//   maintenance              MaintenanceValue

namespace codedlm {

inline constexpr char kStoreFormatVersion = 1;
inline constexpr const char* kMaintenanceKey = "maintenance";
inline constexpr size_t kChunkTokenCount = 128;

// Each commit rewrites a chunk, and etcd keeps recent values in memory, so chunks that hold
// log-probabilities have fewer tokens.
inline size_t GetChunkTokenCount(const RequestRecord& request) {
  return request.spec.parameters.top_logprob_count ? kChunkTokenCount / 8 : kChunkTokenCount;
}

enum class KeyKind {
  kSpec,
  kAssignment,
  kTokenChunk,
  kOutcome,
  kSlot,
  kExclusion,
  kAdmission,
  kApiKey,
  kRegistry,
  kMaintenance
};

struct ParsedKey {
  KeyKind kind = KeyKind::kSpec;
  std::string request_id;  // Empty unless the key is part of a request.
};

std::optional<ParsedKey> ParseKey(std::string_view key);

std::string MakeRequestPrefix(std::string_view id);
std::string MakeSpecKey(std::string_view id);
std::string MakeAssignmentKey(std::string_view id);
std::string MakeOutcomeKey(std::string_view id);
// The key of the chunk that holds token `token_index` of the answer.
std::string MakeTokenChunkKey(const RequestRecord& request, size_t token_index);

struct Assignment {
  std::optional<uint32_t> owner_id;
  std::optional<uint32_t> standby_id;
  bool operator==(const Assignment&) const = default;
};

Transaction::Put EncodeSpec(const RequestRecord& request);
Transaction::Put EncodeAssignment(std::string_view id, const Assignment& assignment);
// Encodes the chunk of `answer` that holds token `token_index`.
Transaction::Put EncodeTokenChunk(const RequestRecord& request, std::span<const TokenId> answer,
                                  std::span<const TokenLogprob> logprobs, size_t token_index,
                                  uint32_t cached_prompt_token_count);
Transaction::Put EncodeOutcome(std::string_view id, RequestState state,
                               std::string_view outcome_reason = {});
Transaction::Put EncodeSlot(uint32_t slot, uint32_t generation, uint32_t reinstatement_count = 0);
Transaction::Put EncodeAdmission(const AdmissionRecord& admission);
Transaction::Put EncodeExclusion(const ExclusionRecord& exclusion);
Transaction::Put EncodeApiKey(const ApiKeyRecord& api_key);
Transaction::Put EncodeRegistryEntry(const RegistryEntry& entry);
Transaction::Put EncodeMaintenance(const MaintenanceRecord& record);

struct SlotGeneration {
  uint32_t slot = 0;
  uint32_t generation = 0;
  uint32_t reinstatement_count = 0;
};

// `change` must have a value. These fail with kCorruption for a damaged value, and with
// kInvalidArgument for another format version. The first three update their fields of `request`.
Status DecodeSpec(const KeyChange& change, RequestRecord& request);
Status DecodeTokenChunk(const KeyChange& change, RequestRecord& request);
Status DecodeOutcome(const KeyChange& change, RequestRecord& request);
Result<Assignment> DecodeAssignment(const KeyChange& change);
Result<SlotGeneration> DecodeSlot(const KeyChange& change);
Result<AdmissionRecord> DecodeAdmission(const KeyChange& change);
Result<ExclusionRecord> DecodeExclusion(const KeyChange& change);
Result<ApiKeyRecord> DecodeApiKey(const KeyChange& change);
Result<RegistryEntry> DecodeRegistryEntry(const KeyChange& change);
Result<MaintenanceRecord> DecodeMaintenance(const KeyChange& change);

}  // namespace codedlm
