#pragma once

#include <optional>
#include <string>

#include "base/event_loop.h"
#include "store/etcd_log.h"
#include "store/etcd_options.h"
#include "store/marker_file.h"
#include "store/member_directory.h"
#include "store/member_exchange.h"
#include "store/witness_client.h"

namespace codedlm::store {

// Continues the store from one disk, the survivor, when its members cannot form a quorum again:
// 1. A voter proposes an epoch, or the administrator accepts a loss.
// 2. Each voter with a marker stops its member, saves the epoch, and publishes its log's end.
// 3. The earlier epoch is fenced, by two saved epochs or else by a record on the devices.
// 4. The voter with the most up-to-date log writes a marker of the new epoch.
// The supervisor then forces a new cluster from that disk, and the others copy it.
class EpochChange {
 public:
  // `on_chosen` runs after step 4 on the survivor.
  EpochChange(const EtcdOptions& options, EventLoop& loop, MemberExchange& exchange,
              WitnessClient& witnesses, MarkerFile& marker_file, EventLoop::Task on_chosen);

  // Blocks. Call it after the marker has been loaded.
  void LoadSavedEpoch();
  // The member gets `duration` more to find a leader before an epoch is proposed.
  void DeferProposal(Duration duration);
  // Call when the member starts.
  void RestartUrlCheck();

  // Call periodically while no epoch is pending. Returns what the administrator must decide, if
  // the store cannot continue by itself.
  std::string ProposeEpoch(const VoterStates& voters);
  // Call periodically while an epoch is pending and the member is stopped. Returns the wait reason.
  std::string ContinueEpoch(const VoterStates& voters, const LogSummary& log);

 private:
  void CheckPeerUrls(const VoterStates& voters);
  void StartEpoch(const VoterStates& voters, std::string_view reason);
  void SaveEpoch(uint32_t epoch);
  // Returns whether k + f and n - k + 1 devices have stored `marker`, and have been read since.
  bool FenceDevices(Marker marker);
  void WriteSurvivorMarker(Marker marker, uint64_t log_index);

  const EtcdOptions& options_;
  EventLoop& loop_;
  MemberExchange& exchange_;
  WitnessClient& witnesses_;
  MarkerFile& marker_file_;
  EventLoop::Task on_chosen_;
  proto::MemberState& state_;
  MemberDirectory directory_;

  TimePoint quorum_time_;      // When the voters could last have formed a quorum.
  TimePoint incomplete_time_;  // When the pending epoch last lacked a voter, or the own vote.
  TimePoint next_url_check_time_;
  uint32_t resumed_epoch_ = 0;    // Pending on the disk at the start, and not yet examined.
  uint32_t attempted_epoch_ = 0;  // Of the latest SaveEpoch that has completed.
  Marker fence_marker_ = 0;
  bool is_writing_ = false;
  Status write_status_;
  TimePoint write_retry_time_;
  std::optional<CallbackGuard> url_guard_;
  CallbackGuard guard_;
};

}  // namespace codedlm::store
