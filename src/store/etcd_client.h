#pragma once

#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "net/http/pooled_https_client.h"
#include "store/key_value_store.h"
#include "store/marker.h"

namespace codedlm::store {

struct EtcdMemberStatus {
  uint64_t member_id = 0;
  bool has_leader = false;
  bool is_leader = false;
  bool is_learner = false;
  uint64_t term = 0;
  uint64_t applied_index = 0;
  uint64_t database_bytes = 0;
  uint64_t used_database_bytes = 0;
  std::vector<uint64_t> space_alarm_member_ids;  // Any such alarm blocks all members' writes.
};

struct EtcdMember {
  uint64_t id = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_url;
  bool is_learner = false;
};

// Calls etcd's JSON gateway, using only what versions 3.4 to 3.6 share. The four data methods have
// the contracts of KeyValueStore. After a failure, later calls go to the next server. The simulator
// overrides the virtual methods.
class EtcdClient {
 public:
  template <typename T>
  using Callback = KeyValueStore::Callback<T>;
  using StatusCallback = std::function<void(Status)>;

  virtual ~EtcdClient() = default;
  static Result<std::unique_ptr<EtcdClient>> Create(net::AsioEventLoop& loop,
                                                    const net::TlsCredentials& credentials,
                                                    const std::vector<net::Endpoint>& servers);

  // Directs later calls to a server for whose index `is_usable` is true. Returns false if none is.
  virtual bool SelectServer(const std::function<bool(size_t)>& is_usable);
  size_t GetServerIndex() const { return server_index_; }

  virtual void CommitTransaction(const Transaction& transaction, Callback<StorePosition> on_done);
  virtual void ReadPosition(Callback<StorePosition> on_done);
  virtual void ReadRange(const std::string& first_key, Revision revision,
                         Callback<RangePage> on_done);
  virtual void WatchChanges(Revision first_revision, Callback<std::vector<KeyChange>> on_changes);

  // Commits a log entry that changes no key. A read through this client must have reached the
  // revision of `proven_marker`, unless that is 0. Every log with the entry then has that revision.
  void CommitEmptyWrite(Marker proven_marker, Callback<StorePosition> on_done);

  // These two answer from the server's own state, without a quorum.
  virtual void GetMemberStatus(Callback<EtcdMemberStatus> on_done);
  virtual void ListMembers(Callback<std::vector<EtcdMember>> on_done);
  // Returns all members, including the new one.
  virtual void AddLearner(const std::string& peer_url, Callback<std::vector<EtcdMember>> on_done);
  // Fails until the learner has nearly caught up.
  virtual void PromoteLearner(uint64_t member_id, StatusCallback on_done);
  virtual void RemoveMember(uint64_t member_id, StatusCallback on_done);
  void UpdatePeerUrl(uint64_t member_id, const std::string& peer_url, StatusCallback on_done);
  // Fails unless the server is the leader.
  virtual void TransferLeadership(uint64_t member_id, StatusCallback on_done);
  // Discards the revisions below `revision` on all members.
  virtual void CompactHistory(Revision revision, StatusCallback on_done);
  // Blocks the server while it rewrites its database.
  void DefragmentDatabase(StatusCallback on_done);
  void ClearSpaceAlarm(uint64_t member_id, StatusCallback on_done);

 private:
  template <typename T>
  void CallMethod(std::string_view path, const nlohmann::json& request,
                  std::function<T(const nlohmann::json&)> parse_response, Callback<T> on_done);
  void CallCommand(std::string_view path, const nlohmann::json& request, StatusCallback on_done);
  void ReportFailure(size_t server_index);

  std::vector<std::unique_ptr<net::PooledHttpsClient>> servers_;
  size_t server_index_ = 0;
  size_t page_key_count_ = 16;
};

// Returns the ids, names and peer URLs of all members, as the member at `peer_endpoint` has stored
// them. Unlike EtcdClient, this works on a member that has had no quorum since its start. It
// blocks.
Result<std::vector<EtcdMember>> FetchStoredMembers(const net::TlsCredentials& credentials,
                                                   const net::Endpoint& peer_endpoint);

}  // namespace codedlm::store
