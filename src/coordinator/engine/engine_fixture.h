#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "coordinator/engine/engine.h"
#include "device/device.h"
#include "model/generated_model.h"
#include "model/model_text.h"
#include "model/presets.h"
#include "model/reference_generator.h"
#include "testing/fakes/memory_device_storage.h"
#include "testing/fakes/simulated_disk.h"
#include "testing/fakes/simulated_network.h"
#include "testing/fakes/simulated_task_runner.h"
#include "testing/faulty_device/fault_injector.h"
#include "testing/faulty_device/transport_decorator.h"

namespace codedlm::coordinator {

// Three engines and 14 devices in virtual time. The fixture stands in for the request log.
class EngineFixture : public ::testing::Test {
 protected:
  static constexpr uint32_t kDeviceCount = 14;
  static constexpr uint32_t kEngineCount = 3;
  static constexpr uint64_t kMemoryBytes = 3'500'000'000;

  struct FilteredTransport final : testing::TransportDecorator {
    explicit FilteredTransport(Transport& inner) : TransportDecorator(inner) {}

    void SendFrame(uint32_t slot, Frame frame) override {
      if (!should_drop || !should_drop(slot, frame))
        TransportDecorator::SendFrame(slot, std::move(frame));
    }

    size_t GetQueuedBytes(uint32_t slot) const override {
      return TransportDecorator::GetQueuedBytes(slot) + extra_queued_bytes;
    }

    std::function<bool(uint32_t slot, const Frame& frame)> should_drop;
    size_t extra_queued_bytes = 0;
  };

  struct EngineNode final : GeneratorListener {
    EngineNode(EngineFixture& owner, uint32_t id)
        : fixture(owner),
          loop(owner.scheduler_, id),
          devices(owner.network_.CreateTransport(loop, {"device-port", "devices", {id, 0}})),
          filter(*devices),
          peers(owner.network_.CreateTransport(loop, {"peers", "peers", {id, 0}})),
          tasks(owner.scheduler_, loop, owner.worker_pool_, {{}, std::chrono::microseconds(100)}),
          disk(owner.scheduler_, loop, owner.FindCacheDirectory(id)),
          engine(owner.MakeOptions(id, disk.GetDisk()), loop, filter, *peers, tasks) {
      engine.SetListener(*this);
      engine.SetSlotRecords(owner.records_);
    }

    void OnTokens(std::vector<GeneratedToken> tokens) override {
      for (const GeneratedToken& token : tokens) {
        std::vector<TokenId>& answer = fixture.answers_[token.request_id];
        EXPECT_EQ(token.answer_index, answer.size());
        answer.push_back(token.token);
        fixture.cached_counts_[token.request_id] = token.cached_prompt_token_count;
      }
    }
    void OnStatus(GeneratorStatus new_status) override { status = std::move(new_status); }
    void OnAccusation(Accusation accusation) override {
      fixture.accused_slots_.insert(accusation.slot);
      fixture.records_[accusation.slot].is_excluded = true;
      fixture.PublishRecords();
    }
    void OnReplacementConnected(uint32_t slot, uint32_t generation) override {
      fixture.records_[slot] = {.generation = generation};
      fixture.PublishRecords();
    }

    EngineFixture& fixture;
    testing::SimulatedLoop loop;
    std::unique_ptr<Transport> devices;
    FilteredTransport filter;
    std::unique_ptr<Transport> peers;
    testing::SimulatedTaskRunner tasks;
    testing::SimulatedDisk disk;
    Engine engine;
    GeneratorStatus status;
  };

  struct DeviceNode {
    DeviceNode(EngineFixture& owner, PeerIdentity identity)
        : loop(owner.scheduler_, kEngineCount + identity.index),
          transport(owner.network_.CreateTransport(loop, {"devices", "device-port", identity})),
          filter(*transport),
          faults(loop, filter, identity.index),
          disk(owner.scheduler_, loop, owner.FindCacheDirectory(kEngineCount + identity.index)),
          device(loop, faults.GetTransport(), owner.disks_[identity.index],
                 {identity.index, kEngineCount, owner.device_memory_bytes_}, {}, disk.GetDisk()) {}

    testing::SimulatedLoop loop;
    std::unique_ptr<Transport> transport;
    FilteredTransport filter;
    testing::FaultInjector faults;
    testing::SimulatedDisk disk;
    device::Device device;
  };

  explicit EngineFixture(size_t thread_count = 1) : worker_pool_(thread_count) {
    spdlog::set_level(spdlog::level::off);
  }

  void StartStation(uint32_t ready_count = kDeviceCount) {
    for (uint32_t id = 0; id < kEngineCount; ++id) {
      engines_[id] = std::make_unique<EngineNode>(*this, id);
    }
    for (uint32_t slot = 0; slot < kDeviceCount; ++slot) StartDevice(slot);
    WaitUntilReady(ready_count);
  }

  void StartDevice(uint32_t slot, uint32_t generation = 0) {
    devices_.erase(slot);
    devices_[slot] = std::make_unique<DeviceNode>(*this, PeerIdentity{slot, generation});
  }

  void SetLie(uint32_t slot, testing::LieMode mode,
              testing::LieScope scope = testing::LieScope::kAll) {
    devices_[slot]->faults.SetConfig({.lie = {.mode = mode, .scope = scope, .seed = 1}});
  }

  void WaitUntil(const std::function<bool()>& condition) {
    ASSERT_TRUE(scheduler_.RunUntil(condition, std::chrono::seconds(120)));
  }

  // Waits until every engine reports `device_count` ready devices.
  void WaitUntilReady(uint32_t device_count) {
    scheduler_.RunFor(std::chrono::milliseconds(500));
    WaitUntil([&] {
      return std::all_of(engines_.begin(), engines_.end(), [&](const auto& entry) {
        const std::vector<DeviceReport>& reports = entry.second->status.devices;
        return std::count_if(reports.begin(), reports.end(), [](const DeviceReport& report) {
                 return report.state == DeviceState::kReady;
               }) == device_count;
      });
    });
  }

  std::vector<TokenId> MakePrompt(uint64_t seed, size_t token_count) const {
    SplitMix64 random(seed);
    std::vector<TokenId> prompt(token_count);
    for (TokenId& token : prompt) token = random.DrawBelow(model_.GetConfig().vocabulary_size);
    return prompt;
  }

  void StartJob(uint32_t owner, const std::string& id, const std::vector<TokenId>& prompt,
                uint32_t answer_length, const std::string& cache_scope = "") {
    const auto prompt_length = static_cast<uint32_t>(prompt.size());
    jobs_[id] = {
        .request_id = id,
        .tokens = prompt,
        .prompt_token_count = prompt_length,
        .parameters = {.max_token_count = answer_length, .sampling = {.seed = jobs_.size()}},
        .cache_scope = cache_scope};
    ResumeJob(owner, id);
  }

  void ResumeJob(uint32_t owner, const std::string& id) {
    InferenceJob job = jobs_[id];
    job.tokens.insert(job.tokens.end(), answers_[id].begin(), answers_[id].end());
    engines_[owner]->engine.StartJob(std::move(job));
  }

  void WaitForTokens(const std::string& id, size_t token_count) {
    WaitUntil([&] { return answers_[id].size() >= token_count; });
  }

  // Waits for every job, compares its answer with the reference, and lets the statuses catch up.
  void ExpectReferenceAnswers() {
    model::ReferenceGenerator reference = *model::ReferenceGenerator::Create(model_, pool_);
    for (const auto& [id, job] : jobs_) {
      const uint32_t length = job.parameters.max_token_count;
      WaitForTokens(id, length);
      EXPECT_EQ(answers_[id], reference.GenerateTokens(job.tokens, length, job.parameters.sampling))
          << id;
    }
    scheduler_.RunFor(std::chrono::milliseconds(200));
  }

  uint64_t SumCounter(uint64_t GeneratorCounters::*counter) const {
    uint64_t sum = 0;
    for (const auto& [id, node] : engines_) sum += node->status.counters.*counter;
    return sum;
  }

  static model::ModelConfig MakeModelConfig() {
    // CMakeLists.txt runs the tests of the cache a second time with this variable set.
    const bool is_version_1 = std::getenv("CODEDLM_TEST_ARITHMETIC_VERSION_1") != nullptr;
    model::ModelConfig config = *model::GetPresetConfig("tiny", 4, is_version_1 ? 1 : 2);
    config.has_narrow_cache = !is_version_1;
    config.layer_count = 2;
    return config;
  }

  // CODEDLM_TEST_SCHEDULER_SEED runs a test with other delays and another order of events.
  static uint64_t GetSchedulerSeed() {
    const char* seed = std::getenv("CODEDLM_TEST_SCHEDULER_SEED");
    return seed == nullptr ? 1 : std::stoull(seed);
  }

  testing::MemoryCacheDirectory* FindCacheDirectory(testing::NodeId node) {
    return cache_directories_.contains(node) ? &cache_directories_[node] : nullptr;
  }

  EngineOptions MakeOptions(uint32_t id, disk_cache::Disk disk) {
    if (FailureCounts& failures = *self_checks_[id].failures;
        !failures.HasLedger() && !ledgerless_ids_.contains(id)) {
      failures.ApplyLedger(epochs_, 0);
    }
    const coding::StationSecret secret = secret_;
    MemoryPlan plan =
        *MakeMemoryPlan(model_.GetConfig(), code_, {kEngineCount, kMemoryBytes, kMemoryBytes, {}});
    plan.resident_limit_bytes = resident_block_count_ * plan.first_block.value_bytes;
    if (const auto entry = cache_bytes_.find(id); entry != cache_bytes_.end())
      plan.cache_bytes = plan.write_back_bytes + entry->second;
    plan.block_capacity = block_capacity_;
    const auto derive_keys = [=, this] {
      return coding::WeightKeys::Derive(code_, model_, secret);
    };
    return {.coordinator_id = id,
            .model = model_,
            .codec = *model::LoadTextCodec(model_),
            .code = code_,
            .weight_keys = weight_keys_.insert_or_assign(id, *derive_keys()).first->second,
            .load_weight_keys = derive_keys,
            .shared_prefixes = shared_prefixes_,
            .secret = secret,
            .memory_plan = plan,
            .system_prompt = system_prompt_,
            .write_evidence = [this](const coding::Evidence& evidence) -> Result<std::string> {
              if (is_disk_full_) return Status(StatusCode::kResourceExhausted, "disk full");
              EXPECT_TRUE(coding::VerifyEvidence(evidence, model_).IsOk())
                  << coding::SummarizeEvidence(evidence);
              return std::string("evidence");
            },
            .tuning = tuning_,
            .self_check = self_checks_[id],
            .archive = {disk, disk_limits_}};
  }

  void PublishRecords() {
    for (auto& [id, node] : engines_) node->engine.SetSlotRecords(records_);
  }

  // Settings, read by StartStation.
  coding::Code code_ = *coding::Code::Create(kDeviceCount, 8, 2);
  EngineTuning tuning_;
  std::vector<std::vector<TokenId>> shared_prefixes_;
  uint64_t resident_block_count_ = 1000;      // Of 8-bit blocks.
  std::map<uint32_t, uint64_t> cache_bytes_;  // By engine: for metadata, sessions and values.
  uint32_t block_capacity_ = 3000;
  uint64_t device_memory_bytes_ = kMemoryBytes;  // For shards and block shares.
  bool is_disk_full_ = false;
  disk_cache::Limits disk_limits_{1'000'000'000, 1'000'000'000, std::chrono::hours(1)};
  std::map<uint32_t, SelfCheckOptions> self_checks_;  // By engine.
  std::vector<uint64_t> epochs_ = std::vector(kEngineCount, FailureCounts::kInitialEpoch);
  std::set<uint32_t> ledgerless_ids_;  // The engines that start without the audit ledger.
  std::vector<TokenId> system_prompt_;
  coding::StationSecret secret_ = ComputeDigest(ViewBytes("secret"));

  model::GeneratedModel generated_model_{MakeModelConfig()};
  ThreadPool pool_{1};
  ThreadPool worker_pool_;  // Runs the engines' tasks.
  model::Model model_ = generated_model_.GetModel();
  testing::Scheduler scheduler_{GetSchedulerSeed()};
  // Slow enough that a test's answers span many ticks.
  testing::SimulatedNetwork network_{
      scheduler_, {.delay = {std::chrono::milliseconds(1), std::chrono::milliseconds(2)}}};
  std::vector<SlotRecord> records_{kDeviceCount};
  std::map<uint32_t, coding::WeightKeys> weight_keys_;  // By engine.
  std::map<uint32_t, testing::MemoryDeviceStorage> disks_;
  // Of the nodes that have a disk cache. The devices follow the engines.
  std::map<testing::NodeId, testing::MemoryCacheDirectory> cache_directories_;
  std::map<uint32_t, std::unique_ptr<EngineNode>> engines_;
  std::map<uint32_t, std::unique_ptr<DeviceNode>> devices_;
  std::map<std::string, InferenceJob> jobs_;
  std::map<std::string, std::vector<TokenId>> answers_;
  std::map<std::string, uint32_t> cached_counts_;
  std::set<uint32_t> accused_slots_;
};

}  // namespace codedlm::coordinator
