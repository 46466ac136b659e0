#include "coordinator/control/state/record_checksum.h"

#include <array>

#include "coordinator/control/state/audit_schema.h"
#include "kernels/checksum.h"

namespace codedlm::coordinator {

uint64_t ComputeRecordChecksum(const RequestRecord& record) {
  const RequestSpec& spec = record.spec;
  const std::string parameters = sampling::EncodeInferenceParameters(spec.parameters);
  const std::array scalars = {static_cast<uint32_t>(record.state),
                              record.cached_prompt_token_count};
  uint64_t checksum = 0;
  for (const ByteView bytes :
       {ViewBytes(record.id), ViewBytes(spec.user), ViewBytes(spec.cache_partition),
        ByteView(spec.body_digest), ViewBytes(spec.prompt), ViewBytes(parameters),
        ViewBytes(spec.api_options), ByteView(record.model_digest), ViewBytes(record.answer),
        ViewBytes(record.logprobs), ViewBytes(scalars)}) {
    checksum = kernels::ComputeChecksum(bytes, checksum);
  }
  if (!spec.expected_answer.empty())
    checksum = kernels::ComputeChecksum(ViewBytes(spec.expected_answer), checksum);
  if (record.audit.state == AuditState::kSkipped) return checksum;
  for (const auto& [id, index] : record.producer_indexes)
    checksum = kernels::ComputeChecksum(ViewBytes(std::array{id, index}), checksum);
  for (const auto& [index, name] : record.peer_ranges) {
    checksum = kernels::ComputeChecksum(ViewBytes(std::array{index}), checksum);
    checksum = kernels::ComputeChecksum(ViewBytes(name), checksum);
  }
  if (spec.source) checksum = kernels::ComputeChecksum(ViewBytes(spec.source->body), checksum);
  const std::string audit = SerializeAudit(record.audit);
  return kernels::ComputeChecksum(ViewBytes(audit), checksum);
}

}  // namespace codedlm::coordinator
