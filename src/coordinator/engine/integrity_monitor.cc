#include "coordinator/engine/integrity_monitor.h"

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

// Sound memory flips a bit in months, so this many within the window mean a hardware fault.
constexpr size_t kImpairingDamageCount = 5;
constexpr std::chrono::minutes kDamageWindow(10);
// The model file cannot repair the parameters if this many checks in a row fail.
constexpr uint32_t kPausingModelErrorCount = 3;
// A paused coordinator loses its jobs, and can only try again once the pause has expired.
constexpr uint64_t kModelPauseTicks = ConvertToTicks(std::chrono::seconds(30));

}  // namespace

bool VerifyJob(Session& session, DamageCounter& damage) {
  if (session.job_copies.VerifyAndRepair(session.job)) return true;
  damage.ReportDamage(DamageKind::kJob, fmt::format("the job of request {} is restored from a copy",
                                                    session.job.request_id));
  return false;
}

EvidenceWriter MakeConfirmingWriter(EvidenceWriter write_evidence, const model::ModelConfig& config,
                                    std::shared_ptr<DamageCounter> damage) {
  return [write = std::move(write_evidence), config,
          damage = std::move(damage)](const coding::Evidence& evidence) -> Result<std::string> {
    const Status status = coding::ConfirmEvidence(evidence, config);
    if (status.IsOk()) return write(evidence);
    damage->ReportDamage(DamageKind::kRoundState,
                         fmt::format("evidence against device {} is dropped: {}",
                                     evidence.accused_slot, status.GetMessage()));
    return status;
  };
}

void IntegrityMonitor::RecordStart(std::span<const SessionChunk> chunks) const {
  for (const SessionChunk& chunk : chunks) chunk.session->model_epoch = model_.GetDamageEpoch();
}

std::optional<uint64_t> IntegrityMonitor::VerifyModel() {
  const uint64_t epoch = model_.GetDamageEpoch();
  model_error_ = model_.VerifyParameters(verified_epoch_, &damage_);
  if (model_error_.IsOk()) {
    model_error_count_ = 0;
    return epoch;
  }
  verified_epoch_ = model_.GetDamageEpoch();
  model_error_tick_ = tick_;
  ++model_error_count_;
  return std::nullopt;
}

void IntegrityMonitor::VerifyChunks(std::span<SessionChunk> chunks) {
  const std::optional<uint64_t> model_epoch = VerifyModel();
  for (SessionChunk& chunk : chunks) {
    Session& session = *chunk.session;
    if (session.is_stopped) continue;
    const bool was_job_damaged = std::exchange(session.was_job_damaged_in_pass, false);
    const bool is_job_intact = VerifyJob(session, damage_) && !was_job_damaged;
    if (!VerifySampler(session) || !is_job_intact || session.model_epoch != model_epoch ||
        !session.sequence->VerifyChunk(chunk.row_count)) {
      chunk.row_count = 0;
    }
  }
}

bool IntegrityMonitor::VerifySampler(Session& session) {
  const InferenceJob& job = session.job;
  if (session.sampler.HasArguments(job.parameters, job.prompt_token_count)) return true;
  damage_.ReportDamage(DamageKind::kJob,
                       fmt::format("the sampler of request {} is created again", job.request_id));
  session.sampler = sampling::TokenSampler(codec_, job.parameters, job.prompt_token_count);
  return false;
}

void IntegrityMonitor::HandleTick() {
  ++tick_;
  for (const uint64_t count = damage_.GetTotalCount(); recorded_count_ < count; ++recorded_count_) {
    recent_damage_ticks_.push_back(tick_);
  }
  while (!recent_damage_ticks_.empty() &&
         (recent_damage_ticks_.size() > kImpairingDamageCount ||
          tick_ - recent_damage_ticks_.front() >= ConvertToTicks(kDamageWindow))) {
    recent_damage_ticks_.pop_front();
  }
}

std::string IntegrityMonitor::DescribeImpairment() const {
  if (recent_damage_ticks_.size() < kImpairingDamageCount) return {};
  return fmt::format("its memory was damaged at least {} times in the last {} minutes",
                     kImpairingDamageCount, kDamageWindow.count());
}

std::string IntegrityMonitor::DescribePause() const {
  const bool is_paused =
      model_error_count_ >= kPausingModelErrorCount && tick_ - model_error_tick_ < kModelPauseTicks;
  return is_paused ? std::string(model_error_.GetMessage()) : std::string();
}

}  // namespace codedlm::coordinator
