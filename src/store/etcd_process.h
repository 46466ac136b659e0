#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "store/etcd_client.h"
#include "store/etcd_options.h"
#include "store/log_inspection.h"
#include "store/member_directory.h"
#include "store/member_exchange.h"

namespace codedlm::store {

// Returns the 5 of etcd 3.5. Fails unless `executable` is a version whose options and log format
// this module knows. It blocks.
Result<uint32_t> ReadEtcdMinorVersion(const std::string& executable);
// Fails if `minor_version` is below all of `member_versions`: the cluster then has their version,
// and refuses the new member. A version of 0 is unknown.
Status CheckEtcdCanJoin(uint32_t minor_version, const std::vector<uint32_t>& member_versions);
std::string MakeMemberName(uint32_t coordinator_id);
std::string MakePeerUrl(const EtcdAddress& address);
// Returns the host at which this process reaches its own member.
std::string GetLocalHost(const EtcdOptions& options);
// Returns the voter that `member`, which is one of `members`, belongs to.
std::optional<uint32_t> FindMemberOwner(const EtcdOptions& options, const VoterStates& voters,
                                        const std::vector<EtcdMember>& members,
                                        const EtcdMember& member);

// What etcd does at start. It ignores the first two fields if its directory has data.
struct EtcdLaunch {
  std::string members;  // "name=url,..."; empty for all voters.
  bool creates_cluster = false;
  // Removes all other members from the cluster, and takes a snapshot after every write.
  bool forces_new_cluster = false;
  std::optional<PeerIdentity> only_peer;  // etcd refuses the certificates of all other peers.
};

// This coordinator's etcd process, which the kernel kills when the starting thread ends. The
// simulator overrides the virtual methods.
class EtcdProcess {
 public:
  // `options.executable` must be a path.
  explicit EtcdProcess(EtcdOptions options) : options_(std::move(options)) {}
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  // Kills the process and waits for it.
  virtual ~EtcdProcess();

  // True from StopProcess until PollExit has seen the exit.
  bool IsStopping() const { return is_stopping_; }

  virtual Status StartProcess(const EtcdLaunch& launch);
  // Sends SIGKILL, which etcd must survive anyway, and does not wait.
  virtual void StopProcess();
  // Sends SIGSTOP or SIGCONT if `is_suspended` has changed.
  virtual void SetSuspended(bool is_suspended);
  // Returns a description if the process has exited without StopProcess.
  virtual std::optional<std::string> PollExit();

  virtual std::optional<LogPosition> FindBlockedLogCall() const {
    return store::FindBlockedLogCall(pid_);
  }
  // These return blocking functions for the background thread, which may outlive this object. They
  // call InitializeNextExtent, MeasureDiskProgress and FetchStoredMembers; a failure gives no
  // member.
  virtual EventLoop::Task MakeExtentInitializer() const;
  virtual std::function<uint64_t()> MakeProgressReader() const;
  virtual std::function<std::vector<EtcdMember>()> MakeMemberReader() const;

 private:
  bool IsStarted() const { return pid_ != 0; }
  std::vector<std::string> BuildArguments(const EtcdLaunch& launch) const;

  const EtcdOptions options_;
  const MemberDirectory directory_{options_.directory};
  std::shared_ptr<LogExtentInitializer> extents_ = std::make_shared<LogExtentInitializer>();
  pid_t pid_ = 0;
  bool is_stopping_ = false;
  bool is_suspended_ = false;
};

}  // namespace codedlm::store
