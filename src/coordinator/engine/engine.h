#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "coordinator/cache/block_repairer.h"
#include "coordinator/engine/integrity_monitor.h"
#include "coordinator/engine/pass_pipeline.h"
#include "coordinator/engine/prompt_row_controller.h"
#include "coordinator/engine/prompt_spreader.h"
#include "coordinator/engine/session_table.h"
#include "coordinator/engine/slice_server.h"
#include "coordinator/engine/system_prompt_warmer.h"
#include "coordinator/engine/weight_key_monitor.h"
#include "coordinator/generator/generator.h"
#include "coordinator/provisioning/shard_server.h"
#include "protocol/frames.h"
#include "station/defaults/config_defaults.h"

namespace codedlm::coordinator {

// Choices that affect speed only.
struct EngineTuning {
  LaneTuning lanes;
  RoundTuning rounds;

  uint32_t max_pass_row_count = protocol::kMaxRoundInputRows;
  // The rows of a prompt pass that yields to this owner's answers. They fit one lane.
  uint32_t max_bulk_row_count = 31;
  // Only with fewer answers than this does an owner compute slices of its peers' prompts, or exceed
  // max_bulk_row_count.
  uint32_t slice_answer_limit = 5;
  uint64_t repair_bytes_per_second = station::kDefaultRepairBytesPerSecond;
};

struct EngineOptions {
  uint32_t coordinator_id = 0;
  model::Model model;
  model::TextCodec codec;
  coding::Code code;
  coding::WeightKeys weight_keys;
  WeightKeyLoader load_weight_keys;
  // The starts of prompts whose cache all users share.
  std::vector<std::vector<TokenId>> shared_prefixes;
  coding::StationSecret secret{};
  MemoryPlan memory_plan;
  // The shared prefix that is computed before any question needs it. May be empty.
  std::vector<TokenId> system_prompt;
  EvidenceWriter write_evidence;
  EngineTuning tuning;
  std::shared_ptr<DamageCounter> damage = std::make_shared<DamageCounter>();
};

// The Generator of one coordinator: computes its sessions' tokens on the devices. It does no I/O of
// its own, and all its methods and events run on `loop`.
class Engine final : public Generator, private DeviceObserver {
 public:
  using WitnessHandler = std::function<void(uint32_t slot, const proto::WitnessReply& reply)>;

  // Becomes the handler of both transports. The references outlive the engine.
  Engine(EngineOptions options, EventLoop& loop, Transport& devices, Transport& cache_transport,
         TaskRunner& tasks);
  ~Engine() override { runner_.CancelAllTasks(); }

  // Call before the loop runs. `listener` outlives the loop's last task.
  void SetListener(GeneratorListener& listener) { listener_ = &listener; }

  void StartJob(InferenceJob job) override;
  void StopJob(std::string request_id) override;
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override;
  void SetSlotRecords(std::vector<SlotRecord> records) override;

  // The store's witness messages share the engine's connections to the devices.
  void SetWitnessHandler(WitnessHandler handler) { on_witness_reply_ = std::move(handler); }
  void SendWitnessRequest(uint64_t request_id, std::string record);

  const BlockCache& GetCache() const { return cache_; }
  const SessionTable& GetSessions() const { return sessions_; }
  const SliceServer& GetSliceServer() const { return slice_server_; }

 private:
  static constexpr uint32_t kBulkRowStep = 16;

  void OnDeviceDisconnected(uint32_t slot) override;
  void OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                       const SharedBytes& payload) override;
  void OnAvailabilityChanged() override { RequestPass(); }

  void HandleTick();
  // Calls StartPasses in a later task.
  void RequestPass();
  void StartPasses();
  // Returns false if there are no chunks.
  bool RecordPassStart(std::span<const SessionChunk> chunks);
  bool HasFewAnswers() const;
  uint32_t GetPromptRowLimit() const;
  uint32_t GetOfferedRowCount() const;
  void EndAnswerPass(std::vector<SessionChunk> chunks, Session* failed_session);
  void EndPass(std::vector<SessionChunk> chunks, Session* failed_session);
  void CountChunk(Session& session, uint32_t row_count);
  GeneratedToken AppendToken(Session& session, model::SampledToken sampled);
  std::string DescribePause() const;
  GeneratorStatus MakeStatus() const;

  EngineOptions options_;
  EventLoop& loop_;
  GeneratorListener* listener_ = nullptr;
  WitnessHandler on_witness_reply_;
  DevicePool devices_;
  CoordinatorLinks peers_;
  ShardServer shard_server_;
  Accuser accuser_;
  BlockCache cache_;
  RoundRunner runner_;
  SessionTable sessions_;
  BlockRepairer repairer_;
  WeightKeyMonitor key_monitor_;
  WeightRoundFactory weight_rounds_;
  LaneServices lane_services_;
  // The two passes run at the same time, so a prompt fills the waits of the answers' rounds.
  PassPipeline answers_;
  PassPipeline prompts_;
  IntegrityMonitor integrity_{options_.model, options_.codec, *options_.damage};
  PromptRowController bulk_rows_{options_.tuning.max_bulk_row_count,
                                 options_.tuning.max_pass_row_count, kBulkRowStep};
  PromptSpreader spreader_;
  SliceServer slice_server_;
  SystemPromptWarmer warmer_{options_.system_prompt, options_.memory_plan, options_.codec,
                             sessions_};
  GeneratorCounters counters_;
  uint64_t pass_count_ = 0;
  TimePoint answer_start_time_;
  bool was_station_prefilling_ = false;  // At answer_start_time_.
  TimePoint yield_end_time_;  // The next answer pass starts then if prompts have priority.
  Duration decode_pass_time_{};
  uint64_t progress_tick_ = 0;  // When a pass was last running, or no session was admitted.
  bool is_pass_requested_ = false;
  PeriodicTimer timer_;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
