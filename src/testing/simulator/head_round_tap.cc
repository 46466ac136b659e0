#include "testing/simulator/head_round_tap.h"

#include "coding/packed_integers.h"
#include "coding/weight_shard.h"
#include "protocol/device.pb.h"

namespace codedlm::testing {

void HeadRoundTap::DecodeRequest(const Frame& frame) {
  proto::CoordinatorMessage message;
  CODEDLM_CHECK(message.ParseFromString(frame.header));
  const proto::RoundRequest& request = message.round();
  const uint32_t matrix_index = request.weights().matrix_index();
  if (!request.has_weights() || matrix_index % (spec_.config.GetMatrixCount() - 1) != 0) return;
  const size_t column_count = spec_.config.hidden_size;
  std::vector<int8_t> values(request.input_part_count() * column_count);
  CODEDLM_CHECK(coding::DecodeInputRows(*frame.payload, column_count, values));
  if (matrix_index == 0) {
    values.resize(column_count);
    // A late wrong digest makes the engine ask for the share of an earlier pass.
    if (request.first_input_part() == 0 && values != first_inputs_[request.lane()] &&
        auditor_.RecordStage(request.lane(), request.round_id())) {
      first_inputs_[request.lane()] = values;
    }
    return;
  }

  const ReplyFormat& format =
      formats_.try_emplace(request.round_id(), ReplyFormat::Create(spec_, request).value())
          .first->second;
  for (uint32_t i = 0; i < request.input_part_count(); ++i) {
    const std::span input = std::span(values).subspan(i * column_count, column_count);
    auditor_.RecordInput(request.lane(), {request.round_id(), request.first_input_part() + i},
                         {input.begin(), input.end()}, format.groups[0].layout.GetTileCount());
  }
}

void HeadRoundTap::DecodeReply(uint32_t slot, const Frame& frame) {
  proto::DeviceMessage message;
  if (!message.ParseFromString(frame.header) || !message.has_reply()) return;
  const auto format = formats_.find(message.reply().round_id());
  if (format == formats_.end()) return;
  const coding::WeightShardView shard = *coding::WeightShardView::Parse(head_shards_[slot]);
  auto pieces = format->second.DecodeReply(frame.payload).value_or(std::vector<PieceValues>());
  for (PieceValues& decoded : pieces) {
    const device::InputGroup& group = format->second.groups[decoded.piece.group];
    const uint32_t row_count = group.layout.shape.vector_count;
    std::vector<int8_t> input;
    for (uint32_t row = 0; row < row_count; ++row) {
      if (const HeadInput* values = auditor_.FindInput({format->first, group.first_row + row}))
        input.insert(input.end(), values->begin(), values->end());
    }
    if (input.size() != row_count * spec_.config.hidden_size) continue;
    coding::ForEachSlot(decoded.piece.tiles.GetTiles(), [&](uint32_t tile) {
      const Bytes expected = coding::ComputeWeightShare(shard, input, group.layout.GetRange(tile));
      std::vector<int64_t> share;
      for (uint32_t row = 0; row < row_count; ++row)
        std::ranges::copy(decoded.GetCell(group.layout, row, tile), std::back_inserter(share));
      const bool is_correct = coding::HasSlot(decoded.piece.tiles.shares, tile)
                                  ? coding::PackIntegers(share) == expected
                                  : coding::ReadPieceDigest(decoded.piece, tile) ==
                                        coding::ComputeShareDigest(expected);
      for (uint32_t row = 0; is_correct && row < row_count; ++row)
        auditor_.RecordCorrectTile({format->first, group.first_row + row}, tile, slot);
    });
  }
}

}  // namespace codedlm::testing
