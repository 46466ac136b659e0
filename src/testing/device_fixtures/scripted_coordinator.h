#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coding/code.h"
#include "coordinator/provisioning/shard_server.h"
#include "model/model.h"
#include "protocol/device.pb.h"
#include "testing/fakes/simulated_network.h"
#include "testing/faulty_device/reply_format.h"

namespace codedlm::testing {

enum class ReplyForm { kShare, kDigest };

// A coordinator for tests of devices. It sends the hello and provisions devices with the production
// ShardServer, sends whatever else the test says, and records what devices send.
class ScriptedCoordinator final : private TransportHandler {
 public:
  // One reply frame.
  struct Reply {
    uint64_t round_id = 0;
    // The values of its share pieces, packed. Nullopt for "not ready" and for a malformed reply.
    std::optional<Bytes> share;
    TimePoint arrival_time;
    std::vector<PieceValues> pieces;
    SharedBytes payload;
    float backlog = 0;
  };
  struct DeviceRecord {
    proto::DeviceStatus status;  // The last one of the current connection.
    std::vector<Reply> replies;
    std::vector<proto::ShardRequest> shard_requests;
    std::vector<proto::WitnessReply> witness_replies;
    std::string stored_block_names;
    int malformed_header_count = 0;
  };

  // Runs on the node whose id is `coordinator_id`.
  ScriptedCoordinator(Scheduler& scheduler, SimulatedNetwork& network, uint32_t coordinator_id,
                      model::Model model, const coding::Code& code);

  void SendMessage(uint32_t slot, const proto::CoordinatorMessage& message, ByteView payload = {});
  // Returns the round id, which it chooses unless `request` has one. Also fills in a single tile
  // and the number of input rows if `request` has none, and encodes the `input` of a weight round.
  uint64_t SendRound(uint32_t slot, proto::RoundRequest request, ByteView input,
                     ReplyForm form = ReplyForm::kShare);

  void RequestStaging() { requests_staging_ = true; }  // In later hellos.
  DeviceRecord& GetRecord(uint32_t slot) { return records_[slot]; }
  SimulatedLoop& GetLoop() { return loop_; }
  coordinator::ShardServer& GetShardServer() { return shard_server_; }

 private:
  Reply DecodeReply(const proto::RoundReply& message, SharedBytes payload) const;
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t slot, Frame frame) override;
  void OnDisconnected(uint32_t slot) override;

  const model::Model model_;
  const coding::Code code_;
  SimulatedLoop loop_;
  std::unique_ptr<Transport> transport_;
  coordinator::ShardServer shard_server_;
  std::map<uint32_t, DeviceRecord> records_;  // By slot.
  std::map<uint64_t, ReplyFormat> formats_;   // By round id.
  uint64_t next_round_id_ = 1;
  bool requests_staging_ = false;
};

proto::RoundRequest MakeWeightRound(uint32_t matrix_index, uint32_t row_count);
Bytes MakeRandomBytes(size_t size, uint64_t seed);

}  // namespace codedlm::testing
