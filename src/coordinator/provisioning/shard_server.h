#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/check_gate.h"
#include "base/event_loop.h"
#include "base/memory_damage.h"
#include "base/status.h"
#include "base/transport.h"
#include "protocol/device.pb.h"

namespace codedlm::coding {
class Code;
}  // namespace codedlm::coding

namespace codedlm::model {
class Model;
}  // namespace codedlm::model

namespace codedlm::coordinator {

// Answers devices' ShardRequests with ShardFragments. It encodes shards on the loop's background
// thread, within a fixed memory budget. A shard that is damaged in memory is reported to `damage`
// and encoded again. Each shard waits for `gate`. All methods run on `loop`; the arguments of the
// constructor outlive the loop's background work.
class ShardServer {
 public:
  ShardServer(EventLoop& loop, Transport& transport, const model::Model& model,
              const coding::Code& code,
              std::shared_ptr<DamageCounter> damage = std::make_shared<DamageCounter>(),
              CheckGate gate = RunUnchecked);
  ~ShardServer();

  // `slot` is the authenticated index of the sender. Invalid or excess requests are dropped.
  void HandleRequest(uint32_t slot, const proto::ShardRequest& request);
  void HandleDisconnect(uint32_t slot);

  // The error of the last matrix that failed its digest check or could not be read, until that
  // matrix is read successfully. Its shards are not served, so devices ask another coordinator.
  const Status& GetModelStatus() const;

  // Returns the encoded shards that wait for their devices, for fault injection.
  std::vector<ByteView> ListMemory() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace codedlm::coordinator
