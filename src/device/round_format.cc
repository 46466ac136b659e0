#include "device/round_format.h"

#include "coding/weight_shard.h"
#include "protocol/frames.h"

namespace codedlm::device {

coding::TileSelection GetRequestedTiles(const proto::RoundRequest& request, uint32_t slot) {
  const auto get_mask = [index = static_cast<int>(slot)](const auto& masks) {
    return index < masks.size() ? masks[index] : 0;
  };
  const coding::TileMask shares = get_mask(request.share_tiles());
  return {shares, get_mask(request.digest_tiles()) & ~shares};
}

std::vector<InputGroup> ListInputGroups(const ServiceSpec& spec, const proto::WeightRound& round) {
  if (round.matrix_index() >= spec.config.GetMatrixCount() ||
      !protocol::IsValidRowCount(round.row_count())) {
    return {};
  }
  std::vector<InputGroup> groups;
  uint32_t first_row = 0;
  for (int index = 0; index <= round.group_first_rows_size(); ++index) {
    const uint32_t end_row =
        index < round.group_first_rows_size() ? round.group_first_rows(index) : round.row_count();
    const coding::TileLayout layout{
        coding::GetWeightRoundShape(spec.code, spec.config, round.matrix_index(),
                                    end_row - first_row),
        round.tile_length()};
    if (end_row <= first_row || !layout.IsValid()) return {};
    groups.push_back({std::exchange(first_row, end_row), layout});
  }
  return groups;
}

coding::InputLayout GetInputLayout(const ServiceSpec& spec, const proto::WeightRound& round) {
  return coding::MakeInputLayout(spec.config, round.matrix_index(), round.row_count(),
                                 round.has_input_blocks());
}

}  // namespace codedlm::device
