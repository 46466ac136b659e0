#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/status.h"
#include "store/etcd_client.h"
#include "store/etcd_options.h"
#include "store/member_exchange.h"

namespace codedlm::store {

// Fails unless `executable` is a version whose options and log format this module knows. It blocks.
Status CheckEtcdVersion(const std::string& executable);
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
};

// This coordinator's etcd process, which the kernel kills when the starting thread ends.
class EtcdProcess {
 public:
  // `options.executable` must be a path. etcd's output is appended to `log_file`.
  EtcdProcess(const EtcdOptions& options, std::filesystem::path data_directory,
              std::filesystem::path log_file);
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  // Kills the process and waits for it.
  ~EtcdProcess();

  // True from StartProcess until PollExit has seen the exit.
  bool IsStarted() const { return pid_ != 0; }
  pid_t GetProcessId() const { return pid_; }
  bool IsStopping() const { return is_stopping_; }

  Status StartProcess(const EtcdLaunch& launch);
  // Sends SIGKILL, which etcd must survive anyway, and does not wait.
  void StopProcess();
  // Sends SIGSTOP or SIGCONT if `is_suspended` has changed.
  void SetSuspended(bool is_suspended);
  // Returns a description if the process has exited without StopProcess.
  std::optional<std::string> PollExit();

 private:
  std::vector<std::string> BuildArguments(const EtcdLaunch& launch) const;

  const EtcdOptions& options_;
  std::filesystem::path data_directory_;
  std::filesystem::path log_file_;
  pid_t pid_ = 0;
  bool is_stopping_ = false;
  bool is_suspended_ = false;
};

}  // namespace codedlm::store
