#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/key_value_store.h"
#include "testing/fakes/simulated_network.h"

namespace codedlm::testing {

struct SimulatedStoreOptions {
  uint32_t coordinator_count = 3;
  // Each way between a client and the committed state. Calls overtake each other.
  DurationRange delay{std::chrono::microseconds(200), std::chrono::milliseconds(3)};
  // The fraction of delays that are a disk stall of up to 1.6 s instead.
  double stall_fraction = 0;
  // The fraction of commits after which all history is compacted, which ends lagging watches.
  double compaction_fraction = 0;
  DurationRange election_delay{std::chrono::milliseconds(500), std::chrono::milliseconds(900)};
  Duration call_timeout = std::chrono::seconds(3);
  size_t page_entry_count = 5;
};

// Models a consensus group whose members keep their disks. Member i runs on node i while that node
// has a client, and works while it can exchange messages with a leader that has a majority. A
// transaction that times out may still be applied later. Destroy clients first.
class SimulatedStore {
 public:
  SimulatedStore(Scheduler& scheduler, const SimulatedNetwork& network,
                 SimulatedStoreOptions options = {});

  // The loop's node is the coordinator id. A node has one client at a time.
  std::unique_ptr<store::KeyValueStore> CreateClient(SimulatedLoop& loop);

  std::optional<NodeId> GetLeader() const { return leader_; }
  store::Revision GetRevision() const { return revision_; }
  size_t CountKeys() const { return entries_.size(); }
  // Sets what CheckFreeSpace reports.
  void SetFull(bool is_full) { is_full_ = is_full; }
  // A paused member neither votes nor answers its coordinator, which keeps running.
  void SetMemberPaused(NodeId node, bool is_paused) { is_member_paused_.at(node) = is_paused; }
  int GetDivergenceCount() const { return divergence_count_; }

 private:
  class Client;

  bool AreConnected(NodeId first, NodeId second) const;
  bool HasMajority(NodeId node) const;
  bool HasAccess(NodeId node) const;
  // Elects leaders, and continues the watches and transactions that had no access.
  void HandleTick();
  Duration DrawDelay();

  store::StorePosition ApplyTransaction(const store::Transaction& transaction);
  Result<store::RangePage> ReadPage(const std::string& first_key, store::Revision revision) const;

  Scheduler& scheduler_;
  const SimulatedNetwork& network_;
  const SimulatedStoreOptions options_;
  std::vector<Client*> clients_;  // By node; null while it is down.
  std::vector<bool> is_member_paused_ = std::vector<bool>(clients_.size());  // By node.
  std::optional<NodeId> leader_;
  TimePoint election_time_;
  uint64_t term_ = 0;
  store::Revision revision_ = 1;
  store::Revision compacted_revision_ = 0;  // Reads and watches from lower revisions fail.
  std::map<std::string, store::KeyChange> entries_;
  std::vector<store::KeyChange> history_;  // Every change, in order.
  std::vector<store::Transaction> stranded_transactions_;
  bool is_full_ = false;
  int divergence_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace codedlm::testing
