#include "station/board_layout.h"

#include <algorithm>

#include "coding/code.h"

namespace codedlm::station {
namespace {

// Left for the page cache of a coordinator's embeddings and etcd files. A device reads no file.
constexpr uint64_t kCoordinatorPageCacheBytes = 300'000'000;
// With this part of a shared board for the device, both roles hold about as many blocks of `13b`.
constexpr uint64_t kSharedBoardDevicePercent = 55;

Status AssignBoards(const LayoutRequest& request, uint32_t board_count, uint32_t coordinator_count,
                    BoardLayout& layout) {
  if (board_count < coordinator_count) {
    return MakeError(StatusCode::kInvalidArgument, "--boards {} is fewer than the {} coordinators",
                     board_count, coordinator_count);
  }
  const uint32_t device_board_count = board_count - coordinator_count;
  layout.device_count = request.device_count.value_or(device_board_count);
  if (layout.device_count < device_board_count || layout.device_count > board_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--boards {} with {} coordinators needs --devices from {} to {}, not {}",
                     board_count, coordinator_count, device_board_count, board_count,
                     layout.device_count);
  }
  layout.shared_board_count = layout.device_count - device_board_count;
  layout.board_memory_bytes = request.board_memory_bytes.value_or(kDefaultBoardMemoryBytes);
  if (request.data_shard_count) return {};
  const uint64_t redundant_count = uint64_t{2} * layout.max_faulty_count + 1;
  if (layout.device_count <= redundant_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--boards {} leaves {} devices, but -f {} with one spare device needs {}; add "
                     "boards or lower -f",
                     board_count, layout.device_count, layout.max_faulty_count,
                     redundant_count + 1);
  }
  layout.data_shard_count =
      std::min<uint64_t>(layout.data_shard_count, layout.device_count - redundant_count);
  return {};
}

}  // namespace

MemorySplit BoardLayout::SplitMemory() const {
  if (!board_memory_bytes && shared_board_count == 0) return {};
  const uint64_t board_bytes = board_memory_bytes.value_or(kDefaultBoardMemoryBytes);
  if (shared_board_count == 0) return {board_bytes - kCoordinatorPageCacheBytes, board_bytes};
  const uint64_t device_bytes = board_bytes * kSharedBoardDevicePercent / 100;
  return {board_bytes - device_bytes, device_bytes};
}

Result<BoardLayout> ChooseBoardLayout(const LayoutRequest& request, uint32_t coordinator_count) {
  BoardLayout layout{.board_memory_bytes = request.board_memory_bytes};
  layout.device_count = request.device_count.value_or(layout.device_count);
  layout.data_shard_count = request.data_shard_count.value_or(layout.data_shard_count);
  layout.max_faulty_count = request.max_faulty_count.value_or(layout.max_faulty_count);
  if (request.board_count) {
    CODEDLM_RETURN_IF_ERROR(AssignBoards(request, *request.board_count, coordinator_count, layout));
  }
  CODEDLM_RETURN_IF_ERROR(
      coding::Code::Create(layout.device_count, layout.data_shard_count, layout.max_faulty_count)
          .GetStatus());
  return layout;
}

}  // namespace codedlm::station
