#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "coordinator/cache/block_repairer.h"
#include "coordinator/engine/integrity_monitor.h"
#include "coordinator/engine/lane_merger.h"
#include "coordinator/engine/pass_pipeline.h"
#include "coordinator/engine/prompt_spreader.h"
#include "coordinator/engine/replay_runner.h"
#include "coordinator/engine/session_table.h"
#include "coordinator/engine/slice_server.h"
#include "coordinator/engine/stall_probe.h"
#include "coordinator/engine/system_prompt_warmer.h"
#include "coordinator/engine/weight_key_monitor.h"
#include "coordinator/generator/generator.h"
#include "coordinator/provisioning/shard_server.h"
#include "coordinator/rounds/probation_tester.h"
#include "protocol/frames.h"
#include "station/defaults/config_defaults.h"

namespace codedlm::coordinator {

// Choices that affect speed only.
struct EngineTuning {
  LaneTuning lanes;
  RoundTuning rounds;

  uint32_t max_pass_row_count = protocol::kMaxRoundInputRows;
  bool spreads_prompts = true;
  uint64_t repair_bytes_per_second = station::kDefaultRepairBytesPerSecond;
};

struct EngineOptions {
  uint32_t coordinator_id = 0;
  model::Model model;
  text::TextCodec codec;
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
  // Whether the devices may hold the shards of `model`. Polled on the engine's thread.
  std::function<bool()> is_model_confirmed = [] { return true; };
  bool requests_staging = false;  // As in StationHello.
  EngineTuning tuning;
  std::shared_ptr<DamageCounter> damage = std::make_shared<DamageCounter>();
  SelfCheckOptions self_check;
  BlockArchiveOptions archive;
  SourceTokenizer tokenize_source;  // May be empty.
  ProductFilter filter_products;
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
  void SetLagState(LagState state) override;
  void UpdateReplays(ReplayUpdate update) { replays_.ApplyUpdate(std::move(update)); }

  // The store's witness messages share the engine's connections to the devices.
  void SetWitnessHandler(WitnessHandler handler) { on_witness_reply_ = std::move(handler); }
  void SendWitnessRequest(uint64_t request_id, std::string record);

  const BlockCache& GetCache() const { return cache_; }
  const SessionTable& GetSessions() const { return sessions_; }
  const SliceServer& GetSliceServer() const { return slice_server_; }
  const PassPipeline& GetPromptPipeline() const { return prompts_; }
  const PassPipeline& GetFirstAnswerPipeline() const { return answers_.front().pipeline; }

 private:
  struct AnswerPipeline {
    AnswerPipeline(const LaneServices& services, Engine& engine);

    PassPipeline pipeline;
    TimePoint start_time;
    bool is_merged = false;
    bool is_beside_prompts = false;  // Or beside a pass of takeovers.
    bool has_takeovers = false;      // Instead of answers.
  };

  void OnDeviceDisconnected(uint32_t slot) override;
  void OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                       const SharedBytes& payload) override;
  void OnAvailabilityChanged() override { RequestPass(); }

  void HandleTick();
  bool CanCompute() const;
  // Calls StartPasses in a later task.
  void RequestPass();
  void StartPasses();
  SessionTable::SessionList ListSessions(const std::vector<size_t>& indexes) const;
  void StartPromptPass(const PassPlan& plan);
  void StartTakeoverPass(const PassPlan& plan);
  bool HasTakeoverPass() const;
  // Returns false if it neither starts a merged pass nor waits for one.
  bool StartAnswerPass(const PassPlan& plan);
  // Returns null if none is running.
  const AnswerPipeline* FindMergedPass() const;
  bool HasLateAnswerPass() const;
  EngineSnapshot MakeSnapshot() const;
  bool HasRunningPass() const;
  uint32_t GetOfferedRowCount() const;
  void EndAnswerPass(const AnswerPipeline& answers, std::vector<SessionChunk> chunks);
  void EndPass(std::vector<SessionChunk> chunks);
  void CountChunk(Session& session, uint32_t row_count);
  GeneratedToken AppendToken(Session& session, sampling::SampledToken sampled);
  std::string DescribeImpairment() const;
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
  ProbationTester tester_{devices_, options_.model.GetConfig(), options_.weight_keys};
  BlockCache cache_;
  std::unique_ptr<BlockArchive> archive_;  // Null without a disk.
  RoundRunner runner_;
  SessionTable sessions_;
  BlockRepairer repairer_;
  WeightKeyMonitor key_monitor_;
  WeightRoundFactory weight_rounds_;
  LaneServices lane_services_;
  // The passes run at the same time, so an answer that arrives need not wait for the others' pass.
  std::deque<AnswerPipeline> answers_;
  PassPipeline prompts_;
  LaneMerger merger_;
  IntegrityMonitor integrity_{options_.model, options_.codec, *options_.damage};
  PromptSpreader spreader_;
  SliceServer slice_server_;
  ReplayRunner replays_{loop_,      lane_services_, options_.tuning.lanes,   options_.memory_plan,
                        integrity_, options_.codec, options_.tokenize_source};
  SystemPromptWarmer warmer_{options_.system_prompt, options_.memory_plan, options_.codec,
                             sessions_};
  StallProbe probe_{options_.codec, sessions_};
  GeneratorCounters counters_;
  Duration decode_pass_time_{};
  Duration last_answer_pass_time_{};  // Of a merged pass.
  uint64_t progress_tick_ = 0;        // When a pass was last running, or no session was admitted.
  bool is_pass_requested_ = false;
  bool is_demoted_ = false;
  PeriodicTimer timer_;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
