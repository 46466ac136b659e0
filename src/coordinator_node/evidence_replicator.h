#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/transport.h"

namespace codedlm::coordinator_node {

// Keeps a copy of every evidence file on every coordinator, so that an exclusion's proof outlives
// any one disk. A file's own checksum tells whether a copy is intact.
class EvidenceReplicator final : private TransportHandler {
 public:
  // Returns the file names of the committed exclusions.
  using FileLister = std::function<std::vector<std::string>()>;

  // Becomes the handler of `peers`. Missing and damaged files are fetched in the background.
  EvidenceReplicator(std::filesystem::path directory, EventLoop& loop, Transport& peers,
                     size_t coordinator_count, FileLister list_files);

  // Sends a new file to the other coordinators until one of them has stored it, and then runs
  // `on_done`. A station of fewer than three keeps one copy of its data, and does not wait.
  void ReplicateFile(const std::string& name, EventLoop::Task on_done);
  // Checks a file now that is not due for its check.
  void RecheckFile(const std::string& name);

 private:
  void RepeatReplication(const std::string& name);
  void FetchMissingFiles();
  void SendFile(const std::string& name, std::set<uint32_t> peer_ids);
  void StoreFile(uint32_t peer_id, const std::string& name, SharedBytes bytes);
  void FinishReplication(const std::string& name);

  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override { peer_ids_.erase(peer_index); }

  std::filesystem::path directory_;
  EventLoop& loop_;
  Transport& peers_;
  size_t coordinator_count_;
  FileLister list_files_;
  std::set<uint32_t> peer_ids_;                          // The connected ones.
  std::multimap<std::string, EventLoop::Task> waiters_;  // By file name.
  std::map<std::string, TimePoint> next_check_times_;    // By file name.
  bool is_checking_ = false;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::coordinator_node
