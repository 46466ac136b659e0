#include "testing/simulator/round_event_tap.h"

#include <utility>

namespace codedlm::testing {

void RoundEventTap::SendFrame(uint32_t slot, Frame frame) {
  proto::CoordinatorMessage message;
  if (message.ParseFromString(frame.header) && message.round().has_weights())
    CountRequest(message.round());
  TransportDecorator::SendFrame(slot, std::move(frame));
}

void RoundEventTap::OnFrame(uint32_t slot, Frame frame) {
  proto::DeviceMessage message;
  if (message.ParseFromString(frame.header) && message.reply().held_microseconds() > 0)
    ++counts_["held replies"];
  TransportDecorator::OnFrame(slot, std::move(frame));
}

void RoundEventTap::CountRequest(const proto::RoundRequest& request) {
  if (request.is_background()) return;
  const proto::WeightRound& work = request.weights();
  LaneRound& round = lane_rounds_[request.lane()];
  if (request.round_id() > round.round_id) {
    if (request.merged_lane() > 0) ++counts_["merged rounds"];
    if (request.has_prefill_rows() && request.has_decode_rows() && !request.is_bulk())
      ++counts_["answer rounds with a prompt's row"];
    if (!round.has_all_input && round.matrix_index == work.matrix_index())
      ++counts_["restarted inputs"];
    round = {request.round_id(), work.matrix_index()};
  }
  if (request.round_id() != round.round_id || !work.has_input_blocks()) return;
  const bool had_all_input = std::exchange(
      round.has_all_input, request.first_input_part() + request.input_part_count() ==
                               work.row_count() * config_.GetInputBlockCount(work.matrix_index()));
  if (had_all_input && !round.has_all_input) ++counts_["partial inputs"];
}

}  // namespace codedlm::testing
