#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "coordinator/cache/block_repairer.h"
#include "coordinator/engine/generator.h"
#include "coordinator/engine/integrity_monitor.h"
#include "coordinator/engine/pass_pipeline.h"
#include "coordinator/engine/session_table.h"
#include "coordinator/engine/weight_key_monitor.h"
#include "coordinator/provisioning/shard_server.h"
#include "protocol/frames.h"

namespace codedlm {

// Choices that affect speed only.
struct EngineTuning {
  LaneTuning lanes;
  RoundTuning rounds;

  uint32_t max_pass_row_count = kMaxRoundRows;
  // Prompts that arrived during running answers get this many rows of a pass for each prompt that
  // waits, or as many as the pass has decoding rows if that is more.
  uint32_t prefill_rows_per_prompt = 8;
  // All prompts together get this many rows of a pass that has decoding rows, or as many as those
  // if that is more. It bounds the token gap.
  uint32_t max_mixed_prefill_row_count = 40;
  uint64_t repair_bytes_per_second = 8'000'000;
};

struct EngineOptions {
  uint32_t coordinator_id = 0;
  Model model;
  TextCodec codec;
  Code code;
  WeightKeys weight_keys;
  WeightKeyLoader load_weight_keys;
  // The starts of prompts whose cache all users share.
  std::vector<std::vector<TokenId>> shared_prefixes;
  StationSecret secret{};
  MemoryPlan memory_plan;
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
  Engine(EngineOptions options, EventLoop& loop, Transport& devices, Transport& cache_peers,
         ThreadPool& pool);

  // Call before the loop runs. `listener` outlives the loop's last task.
  void SetListener(GeneratorListener& listener) { listener_ = &listener; }

  void StartJob(GenerationJob job) override;
  void StopJob(std::string request_id) override;
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override;
  void SetSlotRecords(std::vector<SlotRecord> records) override;

  // The store's witness messages share the engine's connections to the devices.
  void SetWitnessHandler(WitnessHandler handler) { on_witness_reply_ = std::move(handler); }
  void SendWitnessRequest(uint64_t request_id, std::string record);

  const BlockCache& GetCache() const { return cache_; }
  const SessionTable& GetSessions() const { return sessions_; }

 private:
  void OnDeviceDisconnected(uint32_t slot) override;
  void OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                       const SharedBytes& payload) override;
  void OnAvailabilityChanged() override { RequestPass(); }

  void HandleTick();
  // Calls StartPass in a later task.
  void RequestPass();
  void StartPass();
  void EndPass(std::vector<SessionChunk> chunks, Session* failed_session);
  void CountChunk(Session& session, uint32_t row_count);
  GeneratedToken AppendToken(Session& session, SampledToken sampled);
  std::string DescribePause() const;
  GeneratorStatus MakeStatus() const;

  EngineOptions options_;
  EventLoop& loop_;
  GeneratorListener* listener_ = nullptr;
  WitnessHandler on_witness_reply_;
  DevicePool devices_;
  PeerLinks peers_;
  ShardServer shard_server_;
  Accuser accuser_;
  BlockCache cache_;
  RoundRunner runner_;
  SessionTable sessions_;
  BlockRepairer repairer_;
  WeightKeyMonitor key_monitor_;
  PassPipeline pipeline_;
  IntegrityMonitor integrity_{options_.model, options_.codec, *options_.damage};
  GeneratorCounters counters_;
  uint64_t pass_count_ = 0;
  TimePoint pass_start_time_;
  Duration decode_pass_time_{};
  uint64_t progress_tick_ = 0;  // When a pass was last running, or no session was admitted.
  bool is_pass_requested_ = false;
  PeriodicTimer timer_;
  CallbackGuard guard_;
};

}  // namespace codedlm
