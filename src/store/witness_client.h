#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "store/etcd_options.h"
#include "store/marker.h"
#include "store/member_state.pb.h"

namespace codedlm::store {

// Returns a value that identifies the station in its files, and does not reveal the secret.
std::string ComputeStationId(const Digest& station_secret);

// Sends a WitnessRequest with these fields to every connected device.
using WitnessSender = std::function<void(uint64_t request_id, std::string record)>;

// Keeps a marker on the devices' disks, where a coordinator's rollback cannot reach it.
//
// A record is authenticated, so a faulty device can only hide it or return an older one. A read
// needs k + f devices and a write n - k + 1: together more than n + f, so one honest device is in
// both. Requests are repeated until they have their quorum. A device that has a record of a later
// epoch confirms no write.
class WitnessClient {
 public:
  // `on_confirmed` runs when GetConfirmedMarker increases.
  WitnessClient(const EtcdOptions& options, EventLoop& loop, WitnessSender send_request,
                EventLoop::Task on_confirmed);

  // Replaces this coordinator's record. `marker` must be on the disks of a majority of the
  // voters. A value below an earlier one is ignored, unless ResetMarker has been called since.
  // `term_start` names the marker's history.
  void WriteMarker(Marker marker, const std::optional<proto::TermStart>& term_start = {});
  // Omits the term start from later writes of the current record.
  void ClearTermStart() { written_term_start_.reset(); }
  // While paused, requests only read. A higher marker ends the pause.
  void SetWritePaused(bool is_paused) { is_write_paused_ = is_paused; }
  // Writes the current record again, for devices that missed it or lost their disk.
  void RefreshRecord();
  // For when the store has lost its history, so that earlier markers mean nothing.
  void ResetMarker();
  // Reads the records of a quorum again.
  void RestartRead();
  Marker GetWrittenMarker() const { return written_marker_; }
  Marker GetConfirmedMarker() const { return confirmed_marker_; }

  // Whether k + f devices have answered since this client was created, or since RestartRead.
  bool HasReadQuorum() const;
  uint32_t GetAnsweredSlots() const { return answered_mask_; }  // A bit for each, in that read.
  // The highest record in the answers up to the read quorum, after RebaseMarker, or 0. With that
  // quorum, it includes every marker that any coordinator had confirmed when that read started.
  Marker FindHighestRecord(uint32_t base_epoch, uint32_t last_epoch) const;
  // The highest record of any epoch in those answers.
  const proto::WitnessRecord& GetHighestRecord() const { return highest_record_; }

  void OnReply(uint32_t slot, uint64_t request_id, const std::vector<std::string>& records);

 private:
  void SendRequest();
  void RepeatRequest();
  std::string EncodeRecord(Marker marker, const std::optional<proto::TermStart>& term_start) const;

  const EtcdOptions& options_;
  WitnessSender send_request_;
  EventLoop::Task on_confirmed_;

  uint32_t answered_mask_ = 0;                  // By slot.
  std::map<uint32_t, Marker> highest_markers_;  // By epoch.
  proto::WitnessRecord highest_record_;

  uint64_t next_request_id_ = 1;
  std::map<uint64_t, Marker> recent_requests_;  // The marker written, by request id.
  std::vector<Marker> stored_markers_;          // By slot.
  Marker written_marker_ = 0;
  std::optional<proto::TermStart> written_term_start_;
  Marker confirmed_marker_ = 0;
  bool is_write_paused_ = false;
  PeriodicTimer timer_;
};

}  // namespace codedlm::store
