#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/transport.h"
#include "net/asio_event_loop.h"
#include "store/etcd_options.h"
#include "store/key_value_store.h"
#include "store/witness_client.h"

namespace codedlm::store {

class EtcdClient;
class EtcdProcess;
class MemberDirectory;

// The production store. It supervises this coordinator's etcd member, if it has one: the member is
// restarted when it exits, ends with this process, and votes only when its disk is known to be
// safe.
class EtcdStore : public KeyValueStore {
 public:
  // Once `loop` runs, use the store only on its thread: etcd is killed if that thread ends. The
  // store becomes the handler of `control_peers`. This does not wait for etcd.
  static Result<std::unique_ptr<EtcdStore>> Create(EtcdOptions options, net::AsioEventLoop& loop,
                                                   Transport& control_peers,
                                                   WitnessSender send_witness_request);
  // For the simulator. A voter has one client for each voter's member.
  static std::unique_ptr<EtcdStore> Create(const EtcdOptions& options, EventLoop& loop,
                                           std::vector<std::unique_ptr<EtcdClient>> clients,
                                           const std::shared_ptr<const MemberDirectory>& directory,
                                           std::unique_ptr<EtcdProcess> process,
                                           Transport& control_peers,
                                           WitnessSender send_witness_request);

  // Delivers a device's WitnessReply, which is untrusted.
  virtual void OnWitnessReply(uint32_t slot, uint64_t request_id,
                              const std::vector<std::string>& records) = 0;

  // Continues from the newest disk although it lacks confirmed revisions, and returns a description
  // of those. Fails with kConflict if nothing is lost, and with kUnavailable on a coordinator that
  // does not vote or while a voter is out of contact.
  virtual Result<std::string> AcceptLoss() = 0;
  // Returns a number of 48 bits that differs for another loss. Fails if AcceptLoss would.
  virtual Result<int64_t> IdentifyLoss() = 0;

  // Returns kUnavailable after a start or an accepted loss that too few devices have confirmed,
  // because the content may then lack acknowledged writes. `required_count` is the number of
  // devices with which the station computes. If it is below k + f, that many answers are enough,
  // from devices without a bit in `excluded_slots`.
  virtual Status CheckWitnesses(uint32_t required_count, uint32_t excluded_slots) const = 0;

  // Takes each coordinator's generation, by id, from the store's current content. A voter saves
  // them, because a replaced board can keep its successor from joining, and so the store from
  // running.
  virtual void SaveGenerations(const std::vector<uint32_t>& generations) = 0;
  // Whether the saved generation of that coordinator is higher. Its connections are then refused.
  virtual bool IsReplaced(const PeerIdentity& coordinator) const = 0;
};

}  // namespace codedlm::store
