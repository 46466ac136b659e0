#include "coordinator/rounds/accuser.h"

#include <spdlog/spdlog.h>

#include <limits>

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kWriteRetryTicks = ConvertToTicks(std::chrono::seconds(10));
constexpr uint64_t kCompletionRetryTicks = ConvertToTicks(std::chrono::seconds(1));

}  // namespace

Accuser::Accuser(EventLoop& loop, DevicePool& devices, EvidenceWriter write_evidence,
                 std::function<void(Accusation)> on_accusation)
    : loop_(loop),
      devices_(devices),
      write_evidence_(std::move(write_evidence)),
      on_accusation_(std::move(on_accusation)),
      attempts_(devices.GetCode().GetDeviceCount()) {}

bool Accuser::NeedsEvidence(const coding::AccusedDevice& device) const {
  const Attempt& attempt = attempts_[device.slot];
  return device.generation == devices_.GetGeneration(device.slot) &&
         !devices_.IsExcluded(device.slot) &&
         (device.generation > attempt.generation || devices_.GetTick() >= attempt.retry_tick);
}

void Accuser::AccuseDevice(coding::Evidence evidence, const EvidenceCompleter& complete_evidence) {
  const Accusation accusation{.slot = evidence.accused_slot,
                              .generation = evidence.accused_generation,
                              .summary = coding::SummarizeEvidence(evidence)};
  attempts_[accusation.slot] = {accusation.generation, std::numeric_limits<uint64_t>::max()};
  devices_.SetAccused(accusation.slot, accusation.generation, true);
  if (!complete_evidence) return SaveEvidence(accusation, std::move(evidence));
  complete_evidence(std::move(evidence), [this, accusation](Result<coding::Evidence> completed) {
    if (completed.IsOk()) return SaveEvidence(accusation, *std::move(completed));
    WithdrawAccusation(accusation, completed.GetStatus(), kCompletionRetryTicks);
  });
}

void Accuser::SaveEvidence(Accusation accusation, coding::Evidence evidence) {
  const auto file_name = std::make_shared<Result<std::string>>(std::string());
  loop_.RunInBackground(
      [write = write_evidence_, evidence = std::move(evidence), file_name] {
        *file_name = write(evidence);
      },
      guard_.WrapCallback([this, accusation = std::move(accusation), file_name]() mutable {
        if (file_name->IsOk()) {
          spdlog::warn("{}; evidence: {}", accusation.summary, **file_name);
          accusation.evidence_file_name = **file_name;
          on_accusation_(std::move(accusation));
          return;
        }
        WithdrawAccusation(accusation, file_name->GetStatus(), kWriteRetryTicks);
      }));
}

void Accuser::WithdrawAccusation(const Accusation& accusation, const Status& error,
                                 uint64_t retry_ticks) {
  spdlog::error("{}; it stays in use because the evidence was not saved: {}", accusation.summary,
                error.GetMessage());
  if (attempts_[accusation.slot].generation != accusation.generation) return;
  attempts_[accusation.slot].retry_tick = devices_.GetTick() + retry_ticks;
  devices_.SetAccused(accusation.slot, accusation.generation, false);
}

}  // namespace codedlm::coordinator
