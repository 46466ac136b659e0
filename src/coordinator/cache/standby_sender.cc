#include "coordinator/cache/standby_sender.h"

#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

// A burst holds a gigabit link for 0.5 ms, and the pause after it leaves rounds two thirds of the
// link.
constexpr size_t kStandbyBurstBytes = 64 << 10;
constexpr Duration kStandbyPausePerByte = std::chrono::nanoseconds(25);

}  // namespace

StandbySender::StandbySender(EventLoop& loop, BlockCache& cache, CoordinatorLinks& peers,
                             std::function<void()> on_ready)
    : loop_(loop), cache_(cache), peers_(peers), on_ready_(std::move(on_ready)) {
  peers_.AddObserver(*this);
}

void StandbySender::SetStandby(const std::string& request_id, std::optional<uint32_t> standby) {
  if (const auto stream = streams_.find(request_id); stream != streams_.end()) {
    if (stream->second.standby == standby) return;
    proto::CacheExchangeMessage message;
    message.mutable_standby_end()->set_request_id(request_id);
    peers_.SendMessage(stream->second.standby, message);
    streams_.erase(stream);
  }
  if (standby) streams_[request_id] = {.standby = *standby};
}

void StandbySender::SendUpdates(const std::string& request_id, CachedSequence& sequence) {
  const auto entry = streams_.find(request_id);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  const std::vector<BlockPin>& blocks = sequence.GetBlocks();
  for (; stream.block_count < blocks.size(); ++stream.block_count) {
    CacheBlock& block = *blocks[stream.block_count];
    // The standby would take an unwritten block for a lost one. Until the devices store the block,
    // a takeover continues from the open block that preceded it.
    if (is_paused_ || !cache_.IsStored(block) || !peers_.CanSend(stream.standby) ||
        !cache_.RequireSketch(block) || !cache_.VerifyMetadata(block)) {
      return;
    }
    proto::CacheExchangeMessage message;
    message.mutable_standby_block()->set_request_id(request_id);
    DescribeBlock(block, *message.mutable_standby_block()->mutable_block());
    SendUpdate(stream.standby, message, block.metadata);
    stream.open_count = 0;
  }
  SendOpenPositions(request_id, sequence, stream);
}

void StandbySender::SendOpenPositions(const std::string& request_id, const CachedSequence& sequence,
                                      Stream& stream) {
  const std::vector<BlockPin>& blocks = sequence.GetBlocks();
  // During a prefill the open block is soon replaced, and a takeover recomputes it in one step.
  // While lost blocks are recomputed, the standby is ahead and what it has stays valid.
  if (is_paused_ || sequence.GetPendingCount() > 1 || stream.block_count > blocks.size() ||
      stream.open_count >= sequence.GetOpenCount() || !peers_.CanSend(stream.standby)) {
    return;
  }
  const auto committed = committed_block_indexes_.find(request_id);
  if (committed != committed_block_indexes_.end() && committed->second < blocks.size() &&
      stream.open_count == 0 && stream.has_sent_positions) {
    return;
  }
  stream.has_sent_positions = true;
  proto::CacheExchangeMessage message;
  proto::StandbyPositions& positions = *message.mutable_standby_positions();
  positions.set_request_id(request_id);
  protocol::AppendBlockName(*positions.mutable_key(), sequence.GetOpenKey());
  positions.set_begin(stream.open_count);
  WriteProvenance(sequence.GetProvenance(), positions);
  const auto open_tokens = sequence.GetTokens().begin() + blocks.size() * model::kBlockPositions;
  positions.mutable_tokens()->Add(open_tokens + stream.open_count,
                                  open_tokens + sequence.GetOpenCount());
  SendUpdate(stream.standby, message,
             MakeSharedBytes(sequence.GetOpenBlock().SerializePositions(stream.open_count,
                                                                        sequence.GetOpenCount())));
  stream.open_count = sequence.GetOpenCount();
}

void StandbySender::SendUpdate(uint32_t standby, const proto::CacheExchangeMessage& message,
                               SharedBytes payload) {
  burst_bytes_ += payload->size();
  peers_.SendMessage(standby, message, std::move(payload));
  if (burst_bytes_ < kStandbyBurstBytes) return;
  is_paused_ = true;
  loop_.ScheduleTask(std::exchange(burst_bytes_, 0) * kStandbyPausePerByte,
                     guard_.WrapCallback([this] {
                       is_paused_ = false;
                       on_ready_();
                     }));
}

bool StandbySender::IsCurrent(const std::string& request_id, const CachedSequence& sequence) const {
  const auto entry = streams_.find(request_id);
  return entry != streams_.end() && peers_.CanSend(entry->second.standby) &&
         !peers_.HasBacklog(entry->second.standby) &&
         !peers_.GetCoordinatorLoad(entry->second.standby).defers_moves() &&
         entry->second.block_count == sequence.GetBlocks().size() &&
         entry->second.open_count == sequence.GetOpenCount();
}

void StandbySender::OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                         const SharedBytes& /*payload*/) {
  const std::optional<Digest> name = ReadDigest(message.standby_values_request().name());
  const CacheBlock* block = name ? cache_.FindBlock(*name) : nullptr;
  if (block == nullptr || block->values == nullptr || !peers_.CanSend(peer)) return;
  proto::CacheExchangeMessage reply;
  DescribeBlock(*block, *reply.mutable_standby_values());
  peers_.SendMessage(peer, reply, block->values);
}

void StandbySender::OnCoordinatorDisconnected(uint32_t peer) {
  for (auto& [request_id, stream] : streams_) {
    if (stream.standby == peer) stream = {.standby = peer};
  }
}

}  // namespace codedlm::coordinator
