#include "coordinator/provisioning/shard_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "coding/weight_shard_encoder.h"
#include "kernels/checksum.h"
#include "protocol/frames.h"
#include "protocol/shard_transfer.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::seconds;

// An encoded shard that its device stops downloading is dropped after this long.
constexpr Duration kIdleTimeout = seconds(3);
// A transfer that has waited this long is encoded before those of lower matrices.
constexpr Duration kMaxQueueDelay = seconds(2);
// A device that keeps to the fragment window never leaves this much unread.
constexpr size_t kMaxUnsentBytes = size_t{8} << 20;
// A slot may have the whole model encoded this many times in a burst, and then one shard a second.
constexpr uint32_t kBurstModelCount = 4;

struct EncodedShard {
  Bytes bytes;
  Digest digest{};
  std::vector<uint64_t> fragment_checksums;
  uint64_t encode_number = 0;  // Higher for a later encoding.
};

// One shard that one device is downloading.
struct Transfer {
  std::set<uint64_t> requested_offsets;
  std::optional<EncodedShard> shard;
  TimePoint queue_time;
  TimePoint use_time;  // Of the last request, or of the end of encoding.
};

struct SlotState {
  std::map<uint32_t, Transfer> transfers;  // By matrix index.
  uint32_t encode_credits = 0;
};

// Passes to the background thread and back.
struct EncodeJob {
  uint32_t slot = 0;
  uint32_t matrix_index = 0;
  std::shared_ptr<const kernels::MatrixReader> matrix;  // Opened by the job unless it is given.
  Status open_status;
  Status encode_status;
  std::optional<EncodedShard> shard;
};

ByteView GetShardFragment(ByteView shard, uint64_t offset) {
  return shard.subspan(offset, std::min(protocol::kShardFragmentBytes, shard.size() - offset));
}

// The check comes last, so that it also vouches for the digest and the checksums.
Status EncodeCheckedShard(const model::Model& model, const coding::Code& code, EncodeJob& job) {
  CODEDLM_ASSIGN_OR_RETURN(
      coding::EncodedWeightShard shard,
      coding::EncodeWeightShard(code, model, job.matrix_index, *job.matrix, job.slot));
  std::vector<uint64_t> checksums;
  for (uint64_t offset = 0; offset < shard.bytes.size(); offset += protocol::kShardFragmentBytes) {
    checksums.push_back(kernels::ComputeChecksum(GetShardFragment(shard.bytes, offset)));
  }
  if (!coding::IsWeightShardIntact(shard))
    return {StatusCode::kCorruption, "it changed during encoding"};
  job.shard = {std::move(shard.bytes), shard.digest, std::move(checksums)};
  return {};
}

void RunEncodeJob(const model::Model& model, const coding::Code& code, EncodeJob& job) {
  if (!job.matrix) {
    Result<kernels::MatrixReader> matrix = model.OpenMatrix(job.matrix_index);
    job.open_status = matrix.GetStatus();
    if (!matrix.IsOk()) return;
    job.matrix = std::make_shared<const kernels::MatrixReader>(*std::move(matrix));
  }
  job.encode_status = EncodeCheckedShard(model, code, job);
}

}  // namespace

class ShardServer::Implementation {
 public:
  Implementation(EventLoop& loop, Transport& transport, const model::Model& model,
                 const coding::Code& code, std::shared_ptr<DamageCounter> damage, CheckGate gate)
      : loop_(loop),
        transport_(transport),
        model_(model),
        code_(code),
        damage_(std::move(damage)),
        gate_(std::move(gate)),
        max_encode_credits_(kBurstModelCount * model.GetConfig().GetMatrixCount()),
        slots_(code.GetDeviceCount(), SlotState{.encode_credits = max_encode_credits_}),
        timer_(loop, seconds(1), [this] { HandleTick(); }) {}

  void HandleRequest(uint32_t slot, const proto::ShardRequest& request) {
    const uint32_t matrix_index = request.matrix_index();
    if (slot >= slots_.size() || matrix_index >= model_.GetConfig().GetMatrixCount() ||
        request.offset() % protocol::kShardFragmentBytes != 0 ||
        transport_.GetQueuedBytes(slot) > kMaxUnsentBytes) {
      return;
    }
    Transfer& transfer = FindOrAddTransfer(slots_[slot], matrix_index);
    transfer.use_time = loop_.GetTime();
    if (transfer.requested_offsets.size() < protocol::kShardFragmentWindow) {
      transfer.requested_offsets.insert(request.offset());
    }
    SendFragments(slot, matrix_index);
    StartEncoding();
  }

  void HandleDisconnect(uint32_t slot) {
    if (slot < slots_.size()) slots_[slot].transfers.clear();
    StartEncoding();
  }

  const Status& GetModelStatus() const { return model_status_; }

  std::vector<ByteView> ListMemory() const {
    std::vector<ByteView> ranges;
    for (const SlotState& state : slots_) {
      for (const auto& [matrix_index, transfer] : state.transfers) {
        if (transfer.shard) ranges.emplace_back(transfer.shard->bytes);
      }
    }
    return ranges;
  }

 private:
  // A device that asks for one shard too many has given up its least recently used one.
  Transfer& FindOrAddTransfer(SlotState& state, uint32_t matrix_index) {
    auto& transfers = state.transfers;
    if (!transfers.contains(matrix_index) && transfers.size() == protocol::kMaxShardDownloads) {
      transfers.erase(std::min_element(transfers.begin(), transfers.end(),
                                       [](const auto& left, const auto& right) {
                                         return left.second.use_time < right.second.use_time;
                                       }));
    }
    return transfers.try_emplace(matrix_index, Transfer{.queue_time = loop_.GetTime()})
        .first->second;
  }

  void SendFragments(uint32_t slot, uint32_t matrix_index) {
    const auto entry = slots_[slot].transfers.find(matrix_index);
    if (entry == slots_[slot].transfers.end()) return;
    Transfer& transfer = entry->second;
    if (!transfer.shard || transfer.shard->encode_number > checked_encode_number_) return;
    const ByteView bytes = transfer.shard->bytes;
    proto::CoordinatorMessage message;
    proto::ShardFragment& fragment = *message.mutable_shard_fragment();
    fragment.set_matrix_index(matrix_index);
    fragment.set_shard_bytes(bytes.size());
    fragment.set_shard_digest(std::string(ViewText(transfer.shard->digest)));
    bool has_sent_last_fragment = false;
    for (auto& offsets = transfer.requested_offsets;
         !offsets.empty() && *offsets.begin() < bytes.size(); offsets.erase(offsets.begin())) {
      const uint64_t offset = *offsets.begin();
      const SharedBytes part = MakeSharedBytes(CopyBytes(GetShardFragment(bytes, offset)));
      if (kernels::ComputeChecksum(*part) !=
          transfer.shard->fragment_checksums[offset / protocol::kShardFragmentBytes]) {
        ReportDamagedShard(slot, matrix_index, "it changed while it waited for the device");
        transfer.shard.reset();
        return;
      }
      fragment.set_offset(offset);
      transport_.SendFrame(slot, protocol::MakeFrame(message, part));
      has_sent_last_fragment = offset + part->size() == bytes.size();
    }
    transfer.requested_offsets.clear();
    if (has_sent_last_fragment) slots_[slot].transfers.erase(matrix_index);
  }

  // The transfer keeps its requests, and its shard is encoded again.
  void ReportDamagedShard(uint32_t slot, uint32_t matrix_index, std::string_view problem) {
    damage_->ReportDamage(
        DamageKind::kEncodedShare,
        fmt::format("shard {} of device {} is encoded again: {}", matrix_index, slot, problem));
  }

  // Checking a matrix's digest costs about as much as encoding a shard, so the open matrix
  // comes first. The lowest matrix comes next, which lets late devices catch up and share reads.
  std::optional<EncodeJob> SelectJob() const {
    std::optional<EncodeJob> job;
    std::tuple<bool, TimePoint, uint32_t> best_rank;
    size_t encoded_bytes = 0;
    for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
      for (const auto& [matrix_index, transfer] : slots_[slot].transfers) {
        if (transfer.shard) encoded_bytes += transfer.shard->bytes.size();
        if (transfer.shard || slots_[slot].encode_credits == 0) continue;
        const bool is_matrix_cached = cached_matrix_ && matrix_index == cached_matrix_index_ &&
                                      !coding::HasSlot(cached_matrix_slots_, slot);
        const std::tuple rank(!is_matrix_cached,
                              std::min(transfer.queue_time, loop_.GetTime() - kMaxQueueDelay),
                              matrix_index);
        if (job && rank >= best_rank) continue;
        job = EncodeJob{.slot = slot, .matrix_index = matrix_index};
        best_rank = rank;
      }
    }
    return encoded_bytes < protocol::kMaxUnsentShardBytes ? job : std::nullopt;
  }

  void StartEncoding() {
    if (is_encoding_) return;
    std::optional<EncodeJob> selected = SelectJob();
    if (!selected) return;
    const auto job = std::make_shared<EncodeJob>(std::move(*selected));
    if (job->matrix_index == cached_matrix_index_) job->matrix = cached_matrix_;
    if (!job->matrix) cached_matrix_slots_ = 0;
    cached_matrix_.reset();
    cached_matrix_index_ = job->matrix_index;
    cached_matrix_slots_ |= coding::MakeSlotMask(job->slot);
    --slots_[job->slot].encode_credits;
    is_encoding_ = true;
    loop_.RunInBackground(
        [&model = model_, &code = code_, job] { RunEncodeJob(model, code, *job); },
        guard_.WrapCallback([this, job] { FinishEncoding(*job); }));
  }

  void FinishEncoding(EncodeJob& job) {
    is_encoding_ = false;
    cached_matrix_ = std::move(job.matrix);
    encode_end_time_ = loop_.GetTime();
    auto& transfers = slots_[job.slot].transfers;
    if (!job.encode_status.IsOk()) {
      ReportDamagedShard(job.slot, job.matrix_index, job.encode_status.GetMessage());
      cached_matrix_.reset();
    }
    if (!job.open_status.IsOk()) {
      spdlog::error("cannot provision device {}: {}", job.slot, job.open_status.GetMessage());
      model_status_ = job.open_status;
      damaged_matrix_index_ = job.matrix_index;
      for (SlotState& state : slots_) state.transfers.erase(job.matrix_index);
    } else if (job.matrix_index == damaged_matrix_index_) {
      model_status_ = {};
    }
    if (const auto position = transfers.find(job.matrix_index);
        position != transfers.end() && job.shard) {
      position->second.shard = std::move(job.shard);
      position->second.use_time = loop_.GetTime();
      position->second.shard->encode_number = ++last_encode_number_;
      gate_(guard_.WrapCallback(
          [this, number = last_encode_number_, slot = job.slot, matrix_index = job.matrix_index] {
            checked_encode_number_ = number;
            SendFragments(slot, matrix_index);
            StartEncoding();
          }));
    }
    StartEncoding();
  }

  void HandleTick() {
    const TimePoint idle_time = loop_.GetTime() - kIdleTimeout;
    for (SlotState& state : slots_) {
      state.encode_credits = std::min(state.encode_credits + 1, max_encode_credits_);
      std::erase_if(state.transfers, [&](const auto& entry) {
        return entry.second.shard && entry.second.use_time < idle_time;
      });
    }
    if (encode_end_time_ < idle_time) cached_matrix_.reset();
    StartEncoding();
  }

  EventLoop& loop_;
  Transport& transport_;
  const model::Model& model_;
  const coding::Code& code_;
  std::shared_ptr<DamageCounter> damage_;
  CheckGate gate_;
  uint64_t last_encode_number_ = 0;
  uint64_t checked_encode_number_ = 0;  // The shards up to this one may be sent.
  const uint32_t max_encode_credits_;
  std::vector<SlotState> slots_;
  bool is_encoding_ = false;
  TimePoint encode_end_time_;
  std::shared_ptr<const kernels::MatrixReader> cached_matrix_;
  uint32_t cached_matrix_index_ = 0;
  coding::SlotMask cached_matrix_slots_ = 0;  // Those that it was encoded for since it was read.
  Status model_status_;
  uint32_t damaged_matrix_index_ = 0;  // The cause of `model_status_`.
  PeriodicTimer timer_;
  CallbackGuard guard_;
};

ShardServer::ShardServer(EventLoop& loop, Transport& transport, const model::Model& model,
                         const coding::Code& code, std::shared_ptr<DamageCounter> damage,
                         CheckGate gate)
    : implementation_(std::make_unique<Implementation>(loop, transport, model, code,
                                                       std::move(damage), std::move(gate))) {}

ShardServer::~ShardServer() = default;

void ShardServer::HandleRequest(uint32_t slot, const proto::ShardRequest& request) {
  implementation_->HandleRequest(slot, request);
}

void ShardServer::HandleDisconnect(uint32_t slot) { implementation_->HandleDisconnect(slot); }

const Status& ShardServer::GetModelStatus() const { return implementation_->GetModelStatus(); }

std::vector<ByteView> ShardServer::ListMemory() const { return implementation_->ListMemory(); }

}  // namespace codedlm::coordinator
