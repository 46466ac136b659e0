#include "coordinator/cache/share_writer.h"

#include <algorithm>

#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

// Each part costs a system call on both sides.
constexpr size_t kMinSharePartBytes = 32 << 10;

}  // namespace

void ShareWriter::QueueShare(const Digest& storage_name, uint32_t slot, uint64_t checksum,
                             Bytes bytes) {
  shares_.push_back({storage_name, slot, checksum, MakeSharedBytes(std::move(bytes)),
                     devices_.GetTick() + kMaxDelayTicks});
  if (shares_.back().bytes->size() < kMinSharePartBytes) SendAllShares();
}

void ShareWriter::DropBlock(const Digest& storage_name) {
  std::erase_if(shares_, [&](const auto& share) { return share.storage_name == storage_name; });
}

void ShareWriter::DropSlot(uint32_t slot) {
  std::erase_if(shares_, [&](const auto& share) { return share.slot == slot; });
}

void ShareWriter::SendBytes(size_t byte_count) {
  allowance_bytes_ = shares_.empty() ? 0 : allowance_bytes_ + byte_count;
  while (!shares_.empty() && allowance_bytes_ >= kMinSharePartBytes) {
    allowance_bytes_ -= SendNextPart(allowance_bytes_);
  }
}

void ShareWriter::SendAllShares() {
  while (!shares_.empty()) devices_.RecordBurst(SendNextPart(SIZE_MAX));
}

void ShareWriter::SendOverdueShares() {
  while (!shares_.empty() && shares_.front().due_tick <= devices_.GetTick())
    devices_.RecordBurst(SendNextPart(SIZE_MAX));
}

size_t ShareWriter::SendNextPart(size_t max_byte_count) {
  QueuedShare& share = shares_.front();
  const ByteView rest = ByteView(*share.bytes).subspan(share.sent_count);
  const size_t byte_count = std::min(rest.size(), max_byte_count);
  proto::CoordinatorMessage message;
  proto::BlockList& store = *message.mutable_store_block();
  protocol::AppendBlockName(*store.mutable_names(), share.storage_name);
  store.set_share_checksum(share.checksum);
  store.set_part_offset(share.sent_count);
  store.set_has_more_parts(byte_count < rest.size());
  const bool is_whole = byte_count == share.bytes->size();
  devices_.SendMessage(coding::MakeSlotMask(share.slot), message,
                       is_whole ? share.bytes : MakeSharedBytes(CopyBytes(rest.first(byte_count))));
  share.sent_count += byte_count;
  if (!store.has_more_parts()) shares_.pop_front();
  return byte_count;
}

}  // namespace codedlm::coordinator
