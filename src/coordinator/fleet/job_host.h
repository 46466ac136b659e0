#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/transport.h"
#include "coordinator/fleet/fleet.pb.h"
#include "coordinator/fleet/fleet_options.h"
#include "coordinator/fleet/job_placement.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

// Runs other stations' jobs on this coordinator's engine. It keeps no log of them, and never passes
// one on: the home station can restart a job anywhere from its own log.
class JobHost {
 public:
  // Adds the prompts of its jobs to `prefixes`.
  JobHost(const FleetOptions& options, Transport& peers, Generator& engine,
          SharedPrefixes& prefixes)
      : options_(options), peers_(peers), engine_(engine), prefixes_(prefixes) {}

  uint32_t GetJobCount() const { return jobs_.size(); }
  uint32_t CountJobs(uint32_t peer_index) const;
  uint32_t CountBackgroundJobs(uint32_t peer_index) const;
  // The cache blocks that the jobs of `peer_index` reserve, or those of all peers for nullopt.
  uint32_t CountBlocks(std::optional<uint32_t> peer_index) const;
  // Returns the background jobs of all peers but `peer_index`, and the blocks that they reserve.
  std::pair<uint32_t, uint32_t> MeasurePreemptibleLoad(uint32_t peer_index) const;

  // Returns the job to the peer if it is invalid, if it reserves more than `free_block_count`, or
  // unless `has_room`.
  void StartJob(uint32_t peer_index, const proto::FleetJob& message, bool has_room,
                uint32_t free_block_count);
  void SetStandby(uint32_t peer_index, const proto::FleetStandby& message);
  void StopJob(uint32_t peer_index, uint64_t job_id);
  // Stops the peer's jobs, and tells it so.
  void ReturnJobs(uint32_t peer_index);
  // Returns the newest background job to its peer, or else the newest job. There must be one.
  void ReturnNewestJob();
  // Returns the newest of the jobs that MeasurePreemptibleLoad(peer_index) counts.
  void ReturnNewestPreemptibleJob(uint32_t peer_index);
  // Sends the tokens of hosted jobs to their home stations, and ignores the others.
  void ForwardTokens(const std::vector<GeneratedToken>& tokens);

 private:
  struct HostedJob {
    bool IsPreemptibleBy(uint32_t other_index) const {
      return is_background && peer_index != other_index;
    }

    uint32_t peer_index = 0;
    uint64_t job_id = 0;
    uint32_t block_count = 0;
    uint64_t start_index = 0;  // Higher for a later job.
    uint32_t next_answer_index = 0;
    bool is_background = false;
  };
  using HostedJobs = std::map<std::string, HostedJob>;  // By the engine's request id.

  HostedJobs::iterator FindJob(uint32_t peer_index, uint64_t job_id);
  // Returns nullopt if the job is invalid, or has a parameter that this version lacks.
  std::optional<InferenceJob> ReadJob(const proto::FleetJob& message) const;
  void ReturnJob(HostedJobs::iterator position);
  void SendReturn(uint32_t peer_index, uint64_t job_id);

  const FleetOptions& options_;
  Transport& peers_;
  Generator& engine_;
  SharedPrefixes& prefixes_;
  HostedJobs jobs_;
  uint64_t started_job_count_ = 0;
};

}  // namespace codedlm::coordinator
