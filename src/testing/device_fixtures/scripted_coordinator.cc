#include "testing/device_fixtures/scripted_coordinator.h"

#include <utility>

#include "coding/packed_integers.h"
#include "protocol/frames.h"
#include "testing/device_fixtures/simulated_device.h"

namespace codedlm::testing {

ScriptedCoordinator::ScriptedCoordinator(Scheduler& scheduler, SimulatedNetwork& network,
                                         uint32_t coordinator_id, model::Model model,
                                         const coding::Code& code)
    : model_(std::move(model)),
      code_(code),
      loop_(scheduler, coordinator_id),
      transport_(
          network.CreateTransport(loop_, {kDevicePortGroup, kDeviceGroup, {coordinator_id}})),
      shard_server_(loop_, *transport_, model_, code_) {
  transport_->SetHandler(*this);
}

void ScriptedCoordinator::SendMessage(uint32_t slot, const proto::CoordinatorMessage& message,
                                      ByteView payload) {
  transport_->SendFrame(slot, protocol::MakeFrame(message, MakeSharedBytes(CopyBytes(payload))));
}

uint64_t ScriptedCoordinator::SendRound(uint32_t slot, proto::RoundRequest request, ByteView input,
                                        ReplyForm form) {
  if (request.round_id() == 0) request.set_round_id(next_round_id_++);
  if (request.share_tiles().empty()) {
    (form == ReplyForm::kShare ? request.mutable_share_tiles() : request.mutable_digest_tiles())
        ->Resize(coding::kMaxDeviceCount, 1);
  }
  if (request.input_part_count() == 0)
    request.set_input_part_count(std::max(1U, request.weights().row_count()));
  const model::ModelConfig& config = model_.GetConfig();
  Bytes payload = CopyBytes(input);
  if (request.has_weights() && request.weights().matrix_index() < config.GetMatrixCount()) {
    const model::MatrixShape shape = config.GetMatrixShape(request.weights().matrix_index());
    if (request.weights().tile_length() == 0) {
      request.mutable_weights()->set_tile_length(code_.GetSegmentLength(shape.row_count));
    }
    if (input.size() % shape.column_count == 0) {
      payload = coding::EncodeInputRows(ViewElements<int8_t>(input), shape.column_count);
    }
  }
  if (const auto format = ReplyFormat::Create({.config = config, .code = code_}, request)) {
    formats_[request.round_id()] = *format;
  }
  proto::CoordinatorMessage message;
  *message.mutable_round() = request;
  SendMessage(slot, message, payload);
  return request.round_id();
}

ScriptedCoordinator::Reply ScriptedCoordinator::DecodeReply(const proto::RoundReply& message,
                                                            SharedBytes payload) const {
  Reply reply{.round_id = message.round_id(),
              .arrival_time = loop_.GetTime(),
              .payload = std::move(payload)};
  if (reply.payload->empty()) return reply;
  const auto pieces = formats_.at(reply.round_id).DecodeReply(reply.payload);
  if (!pieces) return reply;
  reply.pieces = *pieces;
  Buffer<int64_t> values;
  for (const auto& [piece, share] : reply.pieces) {
    if (piece.tiles.shares != 0) values.insert(values.end(), share.begin(), share.end());
  }
  reply.share = coding::PackIntegers(values);
  return reply;
}

void ScriptedCoordinator::OnConnected(const PeerIdentity& peer) {
  proto::CoordinatorMessage message;
  proto::StationHello& hello = *message.mutable_hello();
  hello.set_protocol_version(protocol::kProtocolVersion);
  hello.set_model_digest(std::string(ViewText(model_.GetDigest())));
  hello.set_model_config(model::SerializeModelConfig(model_.GetConfig()));
  hello.set_device_count(code_.GetDeviceCount());
  hello.set_data_shard_count(code_.GetDataShardCount());
  hello.set_requests_staging(requests_staging_);
  SendMessage(peer.index, message);
}

void ScriptedCoordinator::OnFrame(uint32_t slot, Frame frame) {
  DeviceRecord& record = records_[slot];
  proto::DeviceMessage message;
  if (!message.ParseFromString(frame.header)) ++record.malformed_header_count;
  if (message.has_status()) record.status = message.status();
  if (message.has_witness_reply()) record.witness_replies.push_back(message.witness_reply());
  record.stored_block_names += message.stored_blocks().names();
  if (message.has_reply()) {
    record.replies.push_back(DecodeReply(message.reply(), frame.payload));
    record.replies.back().backlog = message.reply().backlog();
  }
  if (message.has_shard_request()) {
    record.shard_requests.push_back(message.shard_request());
    shard_server_.HandleRequest(slot, message.shard_request());
  }
}

void ScriptedCoordinator::OnDisconnected(uint32_t slot) {
  records_[slot].status.Clear();
  shard_server_.HandleDisconnect(slot);
}

proto::RoundRequest MakeWeightRound(uint32_t matrix_index, uint32_t row_count) {
  proto::RoundRequest request;
  request.mutable_weights()->set_matrix_index(matrix_index);
  request.mutable_weights()->set_row_count(row_count);
  return request;
}

Bytes MakeRandomBytes(size_t size, uint64_t seed) {
  SplitMix64 random(seed);
  Bytes bytes(size);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.DrawBits());
  return bytes;
}

}  // namespace codedlm::testing
