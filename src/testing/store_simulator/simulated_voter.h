#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "store/etcd_store.h"
#include "testing/fakes/simulated_network.h"
#include "testing/store_simulator/history_checker.h"
#include "testing/store_simulator/simulated_etcd.h"

namespace codedlm::testing {

struct SimulatedWitness {
  bool is_online = true;
  bool is_faulty = false;  // It confirms every write, but keeps only some.
  Duration delay{};
  std::map<uint32_t, std::string> records;  // By coordinator id.
};

// What the voters of one simulation share.
struct StoreWorld {
  StoreWorld(uint64_t seed, uint32_t voter_count) : scheduler(seed), etcd(scheduler, voter_count) {}

  Scheduler scheduler;
  SimulatedNetwork network{scheduler, {.partition_timeout = std::chrono::seconds(10)}};
  EtcdCluster etcd;
  std::vector<SimulatedWitness> witnesses{4};  // With k = 2 and f = 1.
  HistoryChecker checker;
  double write_fraction = 1;  // Of the clients' polls.
};

// One process of a coordinator: the production store, and a client that reads and writes as the
// mirror and the request log do. Destroying it is a crash.
class SimulatedVoter {
 public:
  SimulatedVoter(StoreWorld& world, SimulatedLoop& loop);
  ~SimulatedVoter();

  store::EtcdStore& GetStore() { return *store_; }
  // The key of the latest acknowledged write; 0 without one. Later writes have higher keys.
  uint32_t GetAcknowledgedKey() const { return acknowledged_key_; }
  // Reads as the authentication of a request does.
  void ReadPosition();

 private:
  void SendWitnessRequest(uint64_t request_id, const std::string& record);
  void PollStore();
  // Protects the result if it has `key`.
  void ReadContent(uint32_t key);

  StoreWorld& world_;
  SimulatedLoop& loop_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<store::EtcdStore> store_;
  std::optional<CallbackGuard> watch_guard_;  // Exists while a watch confirms the reads' history.
  uint32_t acknowledged_key_ = 0;
  CallbackGuard guard_;
};

}  // namespace codedlm::testing
