#include "coordinator/rounds/round_runner.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <limits>

#include "coding/test_support.h"
#include "coding/weight_shard.h"
#include "coordinator/rounds/tick.h"
#include "coordinator/rounds/weight_round.h"
#include "model/presets.h"
#include "protocol/frames.h"
#include "testing/fakes/simulated_task_runner.h"

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Records the requests, and lets a test send each reply by hand.
class ScriptedDevices final : public Transport {
 public:
  void SetHandler(TransportHandler& new_handler) override { handler = &new_handler; }
  void SendFrame(uint32_t slot, Frame frame) override {
    proto::CoordinatorMessage message;
    ASSERT_TRUE(message.ParseFromString(frame.header));
    if (message.has_round()) requests[slot].push_back(message.round());
  }
  size_t GetQueuedBytes(uint32_t /*slot*/) const override { return 0; }
  void CloseConnection(uint32_t /*slot*/) override {}

  void SendMessage(uint32_t slot, const proto::DeviceMessage& message, Bytes payload = {}) const {
    handler->OnFrame(slot, protocol::MakeFrame(message, MakeSharedBytes(std::move(payload))));
  }
  void ConnectDevice(PeerIdentity identity) const {
    handler->OnConnected(identity);
    proto::DeviceMessage message;
    message.mutable_status()->set_has_all_shards(true);
    SendMessage(identity.index, message);
  }

  TransportHandler* handler = nullptr;
  std::map<uint32_t, std::vector<proto::RoundRequest>> requests;  // By slot.
};

// While `is_enabled`, flips a bit of each result right after it has been checked.
class DamagingCheck final : public coding::ResultCheck {
 public:
  DamagingCheck(std::unique_ptr<ResultCheck> check, const bool& is_enabled)
      : check_(std::move(check)), is_enabled_(is_enabled) {}

  bool IsResultCorrect(std::span<const int32_t> result) const override {
    const bool is_correct = check_->IsResultCorrect(result);
    if (is_enabled_) const_cast<int32_t&>(result[0]) ^= 1;
    return is_correct;
  }
  coding::FieldElement ComputeFingerprint(std::span<const int64_t> share) const override {
    return check_->ComputeFingerprint(share);
  }
  std::vector<coding::FingerprintEquation> ComputeEquations() const override {
    return check_->ComputeEquations();
  }

 private:
  std::unique_ptr<ResultCheck> check_;
  const bool& is_enabled_;
};

// While `is_starving`, keeps the bulk tasks instead of running them.
class StarvingTaskRunner final : public TaskRunner {
 public:
  explicit StarvingTaskRunner(TaskRunner& inner) : inner_(inner) {}

  size_t GetThreadCount() const override { return inner_.GetThreadCount(); }
  void SubmitTask(ComputeTask task) override {
    if (is_starving && task.is_bulk) return starved_tasks.push_back(std::move(task));
    inner_.SubmitTask(std::move(task));
  }
  void CancelTasks(uint32_t lane) override { inner_.CancelTasks(lane); }

  bool is_starving = false;
  std::vector<ComputeTask> starved_tasks;

 private:
  TaskRunner& inner_;
};

// A round of the gate and up matrix of `tiny`, with six tiles and groups of one row.
class RoundRunnerTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kMatrixIndex = 2;
  static constexpr uint32_t kRowCount = 4;
  static constexpr uint32_t kColumnCount = 128;
  static constexpr coding::SlotMask kAllSlots = 0x3fff;
  static constexpr RoundTuning kTuning = {
      .min_tile_weight_count = 0, .min_group_value_count = 1, .min_input_frame_bytes = 0};

  explicit RoundRunnerTest(uint32_t data_shard_count = 8)
      : code_(*coding::Code::Create(14, data_shard_count, 2)) {
    spdlog::set_level(spdlog::level::off);
    kernels::MultiplyMatrix(model_.ReadMatrix(kMatrixIndex)->view, input_, product_,
                            product_.size() / kRowCount);
    devices_.SetSlotRecords(records_);
    for (uint32_t slot = 0; slot < 14; ++slot) transport_.ConnectDevice({slot});
  }

  void StartRound(uint32_t input_row_count = kRowCount) {
    transport_.requests.clear();
    answered_counts_.clear();
    consumed_groups_.clear();
    is_accepted_ = false;
    RoundSpec spec = factory_.MakeSpec(request_, kMatrixIndex, std::vector(kRowCount, 1U), merge_);
    spec.consume = [this](size_t row, RoundResult result) {
      EXPECT_TRUE(std::ranges::equal(result.values, GetProduct(row)));
      last_result_ = result.values;
    };
    spec.make_check = [this, make_check = spec.make_check](ByteView input) {
      return std::make_unique<DamagingCheck>(make_check(input), damages_checked_results_);
    };
    spec.on_consumed = [this](size_t row) { consumed_groups_.push_back(row); };
    spec.on_accepted = [this] { is_accepted_ = true; };
    spec.on_failed = [this](coding::SlotMask /*slots*/) { has_failed_ = true; };
    round_id_ = runner_.StartRound(std::move(spec));
    for (uint32_t row = 0; row < input_row_count; ++row) AddInput(row);
  }

  void AddInput(uint32_t row) {
    const std::span values = std::span(input_).subspan(row * kColumnCount, kColumnCount);
    runner_.AddInput(round_id_, 1, coding::EncodeInputRows(values, kColumnCount),
                     ViewBytes(values));
  }

  std::span<const int32_t> GetProduct(size_t row) const {
    return std::span(product_).subspan(row * product_.size() / kRowCount,
                                       product_.size() / kRowCount);
  }

  void SendPiece(uint32_t slot, const proto::RoundRequest& request, uint32_t row, int64_t error) {
    coding::ShareValues share =
        coding::EncodeNaively(code_, shape_, GetProduct(row), code_.GetRole(slot, shape_.rotation));
    for (int64_t& value : share) value += error;
    coding::TileSelection tiles{request.share_tiles(slot), request.digest_tiles(slot)};
    if (!sends_digests_) tiles.digests = 0;
    if (tiles.GetTiles() == 0) return;
    Bytes payload;
    coding::AppendPiece({shape_, request.weights().tile_length()}, row, share, tiles, payload);
    SendReply(slot, request.round_id(), std::move(payload));
  }

  void SendReply(uint32_t slot, uint64_t round_id, Bytes payload = {}) const {
    proto::DeviceMessage message;
    message.mutable_reply()->set_round_id(round_id);
    message.mutable_reply()->set_recent_cost(load_reports_[slot].cost);
    message.mutable_reply()->set_backlog(load_reports_[slot].backlog);
    transport_.SendMessage(slot, message, std::move(payload));
  }

  // Makes every device answer the first window of pings after `round_trip`.
  void AnswerPings(Duration round_trip) {
    proto::DeviceMessage message;
    message.mutable_status()->set_has_all_shards(true);
    for (int count = 0; count <= 8; ++count) {
      devices_.HandleTick();
      scheduler_.RunFor(round_trip);
      message.mutable_status()->set_ping_sequence(devices_.GetTick());
      for (uint32_t slot = 0; slot < 14; ++slot) transport_.SendMessage(slot, message);
    }
  }

  // Lets `duration` pass, in which `slots` send keep-alives.
  void KeepAlive(coding::SlotMask slots, Duration duration) {
    for (; duration > 0us; duration -= 500us) {
      coding::ForEachSlot(slots & kAllSlots, [&](uint32_t slot) { SendReply(slot, 0); });
      scheduler_.RunFor(500us);
    }
  }

  // Makes `slots` answer each of their complete requests up to `end_row`, and runs the tasks.
  void AnswerRequests(coding::SlotMask slots, uint32_t end_row = kRowCount, int64_t error = 0) {
    for (const auto& [slot, requests] : std::map(transport_.requests)) {
      for (size_t index = 0; index < requests.size() && coding::HasSlot(slots, slot); ++index) {
        if (requests[index].first_input_part() + requests[index].input_part_count() < kRowCount)
          continue;
        for (uint32_t& row = answered_counts_[{slot, index}]; row < end_row; ++row) {
          SendPiece(slot, requests[index], row, error);
        }
      }
    }
    scheduler_.RunFor(10us);
  }

  // Returns the tiles that have been requested from all slots together, each once.
  uint32_t CountRequestedTiles() const {
    uint32_t count = 0;
    for (const auto& [slot, requests] : transport_.requests) {
      coding::TileMask tiles = 0;
      for (const proto::RoundRequest& request : requests)
        tiles |= request.share_tiles(slot) | request.digest_tiles(slot);
      count += std::popcount(tiles);
    }
    return count;
  }
  // Returns a slot that has been asked for a share.
  uint32_t GetFirstSlot() const {
    return std::ranges::find_if(
               transport_.requests,
               [](const auto& entry) { return entry.second[0].share_tiles(entry.first) != 0; })
        ->first;
  }

  SplitMix64 random_{1};
  const coding::Code code_;
  const model::GeneratedModel generated_model_{*model::GetPresetConfig("tiny", 4, 1)};
  const model::Model& model_ = generated_model_.GetModel();
  const coding::RoundShape shape_ =
      coding::GetWeightRoundShape(code_, model_.GetConfig(), kMatrixIndex, 1);
  const std::vector<int8_t> input_ =
      coding::DrawIntegers<int8_t>(random_, kRowCount* kColumnCount, 8);
  std::vector<int32_t> product_ =
      std::vector<int32_t>(kRowCount * code_.GetDataShardCount() * shape_.segment_length);
  const WeightRoundFactory factory_{
      model_, code_, *coding::WeightKeys::Derive(code_, model_, coding::kTestSecret), kTuning};

  testing::Scheduler scheduler_{1};
  testing::SimulatedLoop loop_{scheduler_, 0};
  ThreadPool pool_{1};
  testing::SimulatedTaskRunner inner_tasks_{scheduler_, loop_, pool_, {1us, 1us}};
  StarvingTaskRunner tasks_{inner_tasks_};
  ScriptedDevices transport_;
  std::vector<SlotRecord> records_{14};
  DevicePool devices_{loop_, transport_, model_, code_, [](uint32_t, uint32_t) {}};
  std::vector<uint32_t> accused_slots_;
  Accuser accuser_{
      loop_, devices_,
      [this](const coding::Evidence& evidence) -> Result<std::string> {
        EXPECT_TRUE(coding::VerifyEvidence(evidence, model_).IsOk());
        return std::string("evidence");
      },
      [this](const Accusation& accusation) { accused_slots_.push_back(accusation.slot); }};
  RoundRunner runner_{loop_, tasks_, devices_, accuser_, model_.GetDigest(), kTuning};

  proto::RoundRequest request_;
  std::shared_ptr<MergePlan> merge_;
  LoadReports load_reports_{};
  uint64_t round_id_ = 0;
  std::map<std::pair<uint32_t, size_t>, uint32_t> answered_counts_;  // By slot and request.
  bool sends_digests_ = true;
  bool damages_checked_results_ = false;
  std::vector<size_t> consumed_groups_;
  std::span<const int32_t> last_result_;
  bool is_accepted_ = false;
  bool has_failed_ = false;
};

TEST_F(RoundRunnerTest, MetersTheWaitForTheLastDeviceAsTheTail) {
  const RoundTotals::Class& totals = runner_.GetTotals().interactive;
  const auto get_tail_time = [&](TailCause cause) {
    return totals.tail_times[static_cast<size_t>(cause)];
  };
  StartRound();
  coding::SlotMask last_slot = coding::MakeSlotMask(GetFirstSlot());
  AnswerRequests(kAllSlots & ~last_slot);
  KeepAlive(last_slot, 1ms);
  AnswerRequests(last_slot);
  ASSERT_TRUE(is_accepted_);
  const Duration tail_time = totals.breakdowns[kMatrixIndex].phase_times[kTailPhaseIndex];
  EXPECT_GE(tail_time, 1ms);
  EXPECT_EQ(get_tail_time(TailCause::kMoreWork) + get_tail_time(TailCause::kSlowerDevice),
            tail_time);
  EXPECT_EQ(get_tail_time(TailCause::kFault), 0ms);

  StartRound();
  last_slot = coding::MakeSlotMask(GetFirstSlot());
  AnswerRequests(kAllSlots & ~last_slot);
  scheduler_.RunFor(3ms);
  AnswerRequests(kAllSlots & ~last_slot);
  ASSERT_TRUE(is_accepted_);
  EXPECT_GE(get_tail_time(TailCause::kFault), 2ms);
}

TEST_F(RoundRunnerTest, LongRoundTripAddsASpareShareAndAvoidsTheDeviceThatItHid) {
  records_[12].is_excluded = records_[13].is_excluded = true;
  devices_.SetSlotRecords(records_);
  AnswerPings(2ms);
  StartRound();
  EXPECT_EQ(transport_.requests.size(), 9);
  EXPECT_EQ(CountRequestedTiles(), 6 * 9);
  const uint32_t stalled_slot = GetFirstSlot();
  AnswerRequests(kAllSlots & ~coding::MakeSlotMask(stalled_slot));
  EXPECT_TRUE(is_accepted_);
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, 0);
  StartRound();
  EXPECT_FALSE(transport_.requests.contains(stalled_slot));

  request_.set_is_bulk(true);
  StartRound();
  EXPECT_EQ(CountRequestedTiles(), 6 * 8);
}

TEST_F(RoundRunnerTest, AsksForAQuorumOfEachTileAndNoSpare) {
  AnswerPings(250us);
  StartRound();
  EXPECT_EQ(CountRequestedTiles(), 6 * 10);
  AnswerRequests(kAllSlots);
  scheduler_.RunFor(1s);
  EXPECT_THAT(consumed_groups_, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(CountRequestedTiles(), 6 * 10);
}

TEST_F(RoundRunnerTest, PromptRoundAvoidsADeviceThatOwesTilesToAnother) {
  request_.set_is_bulk(true);
  StartRound();
  const uint32_t busy_slot = GetFirstSlot();
  AnswerRequests(kAllSlots & ~coding::MakeSlotMask(busy_slot));
  StartRound();
  EXPECT_FALSE(transport_.requests.contains(busy_slot));
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, 0);
}

class LoadReportTest : public RoundRunnerTest {
 protected:
  LoadReportTest() {
    merge_ = std::make_shared<MergePlan>(MergePlan{.owner_count = 3, .row_count = 3 * kRowCount});
    merge_->device_costs.fill(1);
    merge_->cost_corrections.fill(1);
    request_.set_merged_lane(1);
    load_reports_.fill({.cost = 5});
    StartRound();
    slot_ = GetFirstSlot();
  }

  // Ends the round with `report` from slot_, and returns its share count in the next round.
  int CountNextShares(LoadReport report) {
    load_reports_[slot_] = report;
    AnswerRequests(kAllSlots);
    EXPECT_TRUE(is_accepted_);
    StartRound();
    const proto::RoundRequest& request = transport_.requests.at(slot_).front();
    const auto index = static_cast<int>(slot_);
    return index < request.share_tiles_size() ? std::popcount(request.share_tiles(index)) : 0;
  }

  uint32_t slot_ = 0;
};

TEST_F(LoadReportTest, SlowDeviceLosesItsTilesInTheNextRoundOfThePass) {
  const int share_count = CountNextShares({.cost = 5});
  EXPECT_LT(CountNextShares({.cost = 20}), share_count);
}

TEST_F(LoadReportTest, DeviceThatIsBehindInAnotherLaneLosesItsTilesForOneRound) {
  const int share_count = CountNextShares({.cost = 5});
  EXPECT_EQ(CountNextShares({.cost = 5, .backlog = std::numeric_limits<float>::max()}), 0);
  EXPECT_EQ(CountNextShares({.cost = 5}), share_count);
}

TEST_F(LoadReportTest, UnusableReportsAreIgnored) {
  const int share_count = CountNextShares({.cost = 5});
  for (const float value : {NAN, INFINITY, -1e30F})
    EXPECT_EQ(CountNextShares({value, value}), share_count);
}

TEST_F(RoundRunnerTest, SendsInputRowsAsTheyComeAndHasNoDeadlineMeanwhile) {
  StartRound(1);
  scheduler_.RunFor(1s);
  for (uint32_t row = 1; row < kRowCount; ++row) AddInput(row);
  const std::vector<proto::RoundRequest>& requests = transport_.requests[GetFirstSlot()];
  ASSERT_EQ(requests.size(), kRowCount);
  for (uint32_t row = 0; row < kRowCount; ++row) EXPECT_EQ(requests[row].first_input_part(), row);
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, 0);
}

TEST_F(RoundRunnerTest, ConsumesCheckedRowsButIsAcceptedOnlyWithTheDigests) {
  sends_digests_ = false;
  StartRound();
  AnswerRequests(kAllSlots);
  EXPECT_THAT(consumed_groups_, ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(is_accepted_);
  sends_digests_ = true;
  answered_counts_.clear();
  for (auto& [slot, requests] : transport_.requests)
    for (proto::RoundRequest& request : requests) request.set_share_tiles(slot, 0);
  AnswerRequests(kAllSlots);
  EXPECT_TRUE(is_accepted_);
  EXPECT_EQ(consumed_groups_.size(), kRowCount);
}

TEST_F(RoundRunnerTest, FailsAndAccusesNobodyIfAConsumedResultIsDamaged) {
  sends_digests_ = false;
  StartRound();
  AnswerRequests(kAllSlots);
  const_cast<int32_t&>(last_result_[0]) ^= 1;
  sends_digests_ = true;
  scheduler_.RunFor(1s);
  AnswerRequests(kAllSlots);
  AnswerRequests(kAllSlots);
  scheduler_.RunFor(1s);
  EXPECT_TRUE(has_failed_);
  EXPECT_FALSE(is_accepted_);
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(RoundRunnerTest, ConsumesARowBeforeTheLaterRowsArrive) {
  StartRound();
  AnswerRequests(kAllSlots, 1);
  EXPECT_THAT(consumed_groups_, ElementsAre(0));
}

TEST_F(RoundRunnerTest, GivesOnlyTheTilesOfASilentDeviceToOthersAndThenAvoidsIt) {
  StartRound();
  const uint32_t silent = GetFirstSlot();
  const proto::RoundRequest request = transport_.requests[silent][0];
  const int tile_count = std::popcount(request.share_tiles(silent) | request.digest_tiles(silent));
  AnswerRequests(~coding::MakeSlotMask(silent));
  EXPECT_THAT(consumed_groups_, IsEmpty());
  scheduler_.RunFor(3ms);
  EXPECT_EQ(CountRequestedTiles(), 6 * 10 + tile_count);
  AnswerRequests(~coding::MakeSlotMask(silent));
  EXPECT_TRUE(is_accepted_);
  StartRound();
  EXPECT_FALSE(transport_.requests.contains(silent));
}

TEST_F(RoundRunnerTest, MissingKeepAliveIsHedgedBeforeAnyShareArrives) {
  // A slow round raises the round timeout.
  for (int count = 0; count < 5; ++count) {
    StartRound();
    KeepAlive(kAllSlots, 20ms);
    AnswerRequests(kAllSlots);
  }
  request_.set_is_bulk(true);
  StartRound();
  const uint32_t silent = GetFirstSlot();
  const uint64_t hedged_count = runner_.GetCounters().hedged_rounds;
  KeepAlive(~coding::MakeSlotMask(silent), 10ms);
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, hedged_count + 1);
  EXPECT_LT(CountRequestedTiles(), 6 * 14);
  AnswerRequests(~coding::MakeSlotMask(silent));
  EXPECT_TRUE(is_accepted_);
}

TEST_F(RoundRunnerTest, DeviceThatTricklesIsReplaced) {
  StartRound();
  const coding::SlotMask slow = coding::MakeSlotMask(GetFirstSlot());
  AnswerRequests(slow, 1);
  AnswerRequests(~slow);
  for (uint32_t row = 2; row < kRowCount; ++row) {
    scheduler_.RunFor(900us);
    AnswerRequests(slow, row);
  }
  // The silence limit is 2 ms, and deadlines are checked every 500 us.
  scheduler_.RunFor(700us);
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, 1);
  AnswerRequests(~slow);
  EXPECT_TRUE(is_accepted_);
}

TEST_F(RoundRunnerTest, DeviceThatSendsOnlyKeepAlivesIsReplaced) {
  StartRound();
  const coding::SlotMask slow = coding::MakeSlotMask(GetFirstSlot());
  AnswerRequests(slow, 1);
  AnswerRequests(~slow);
  KeepAlive(slow, 2500us);
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, 1);
}

TEST_F(RoundRunnerTest, DevicesThatWithholdTheirDigestsAndSendKeepAlivesAreReplaced) {
  StartRound();
  coding::SlotMask withholding_slots = 0;
  for (const auto& [slot, requests] : transport_.requests) {
    if (requests[0].digest_tiles(slot) != 0 && coding::CountSlots(withholding_slots) < 2)
      withholding_slots |= coding::MakeSlotMask(slot);
  }
  AnswerRequests(~withholding_slots);
  sends_digests_ = false;
  AnswerRequests(withholding_slots);
  sends_digests_ = true;
  EXPECT_THAT(consumed_groups_, ::testing::SizeIs(kRowCount));
  ASSERT_FALSE(is_accepted_);
  KeepAlive(withholding_slots, 10ms);
  AnswerRequests(~withholding_slots);
  EXPECT_TRUE(is_accepted_);
}

TEST_F(RoundRunnerTest, DeviceThatAnswersJustAfterItsDeadlinesCannotKeepExtendingThem) {
  const coding::SlotMask slow = coding::MakeSlotMask(0);
  for (int cycle = 0; cycle < 40; ++cycle) {
    StartRound();
    const uint64_t hedged_count = runner_.GetCounters().hedged_rounds;
    AnswerRequests(~slow);
    ASSERT_TRUE(scheduler_.RunUntil(
        [&] { return runner_.GetCounters().hedged_rounds > hedged_count; }, 5ms))
        << cycle;
    AnswerRequests(kAllSlots);
    StartRound();  // A timely round keeps the device from being demoted.
    AnswerRequests(kAllSlots);
  }
}

TEST_F(RoundRunnerTest, AsksEveryDeviceWhenMostAreSilent) {
  StartRound();
  scheduler_.RunFor(10ms);
  EXPECT_EQ(CountRequestedTiles(), 6 * 14);
  AnswerRequests(0x3ff0);
  EXPECT_TRUE(is_accepted_);
}

TEST_F(RoundRunnerTest, ReplacesAtOnceADeviceThatIsNotReadyRepeatsAPieceOrDisconnects) {
  const std::array<std::function<void(uint32_t)>, 3> faults = {
      [&](uint32_t slot) { SendReply(slot, round_id_); },
      [&](uint32_t slot) {
        for (int copy = 0; copy < 2; ++copy)
          SendPiece(slot, transport_.requests[slot].back(), 0, 0);
      },
      [&](uint32_t slot) { transport_.handler->OnDisconnected(slot); }};
  for (const auto& fault : faults) {
    StartRound();
    const uint32_t slot = GetFirstSlot();
    fault(slot);
    scheduler_.RunFor(10us);
    AnswerRequests(~coding::MakeSlotMask(slot));
    EXPECT_TRUE(is_accepted_);
  }
  scheduler_.RunFor(1s);
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(RoundRunnerTest, SuspensionEndsWithinAMinuteOfTheLastFault) {
  for (uint64_t tick = 0; tick < ConvertToTicks(10min); ++tick) {
    devices_.SuspendDevice(0);
    devices_.HandleTick();
  }
  while (devices_.FindSuspendedSlots() != 0) devices_.HandleTick();
  devices_.SuspendDevice(0);
  ASSERT_EQ(devices_.FindSuspendedSlots(), 1);
  for (uint64_t tick = 0; tick < ConvertToTicks(1min); ++tick) devices_.HandleTick();
  EXPECT_EQ(devices_.FindSuspendedSlots(), 0);
}

TEST_F(RoundRunnerTest, LiarThatWithholdsItsOtherTilesIsAccused) {
  StartRound();
  const uint32_t liar = GetFirstSlot();
  AnswerRequests(coding::MakeSlotMask(liar), kRowCount, 1);
  AnswerRequests(~coding::MakeSlotMask(liar));
  EXPECT_THAT(consumed_groups_, IsEmpty());
  AnswerRequests(~coding::MakeSlotMask(liar));
  scheduler_.RunFor(1s);
  EXPECT_TRUE(is_accepted_);
  EXPECT_THAT(accused_slots_, ElementsAre(liar));
  EXPECT_EQ(runner_.GetWrongShareCount(), 1);
}

TEST_F(RoundRunnerTest, LiarThatAnswersAfterAcceptanceIsAccused) {
  StartRound();
  const uint32_t liar = GetFirstSlot();
  AnswerRequests(~coding::MakeSlotMask(liar));
  scheduler_.RunFor(3ms);
  AnswerRequests(~coding::MakeSlotMask(liar));
  AnswerRequests(coding::MakeSlotMask(liar), kRowCount, 1);
  scheduler_.RunFor(1s);
  EXPECT_THAT(consumed_groups_, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(accused_slots_, ElementsAre(liar));
}

TEST_F(RoundRunnerTest, ReplacementOfAReinstatedDeviceIsReportedWithItsCertificate) {
  ScriptedDevices transport;
  std::vector<uint32_t> certificate_generations;
  DevicePool devices(loop_, transport, model_, code_, [&](uint32_t, uint32_t generation) {
    certificate_generations.push_back(generation);
  });
  records_[3] = {.generation = 1, .is_excluded = true, .reinstatement_count = 1};
  devices.SetSlotRecords(records_);
  transport.ConnectDevice({3, 1});
  EXPECT_THAT(certificate_generations, ElementsAre(1));
  records_[3] = {.generation = 2, .reinstatement_count = 1};
  devices.SetSlotRecords(records_);
  EXPECT_EQ(devices.MakeReport(3).state, DeviceState::kReady);
  EXPECT_FALSE(transport.handler->IsPeerAllowed({3, 0}));
}

TEST_F(RoundRunnerTest, ReplacementIsNotAccusedOfItsPredecessorsShare) {
  StartRound();
  const uint32_t slot = GetFirstSlot();
  AnswerRequests(coding::MakeSlotMask(slot), kRowCount, 1);
  transport_.handler->OnDisconnected(slot);
  records_[slot].generation = 1;
  devices_.SetSlotRecords(records_);
  transport_.ConnectDevice({slot, 1});
  scheduler_.RunFor(10ms);
  AnswerRequests(kAllSlots);
  scheduler_.RunFor(1s);
  EXPECT_TRUE(is_accepted_);
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(RoundRunnerTest, NobodyIsAccusedIfTheInputChangedDuringTheRound) {
  StartRound(kRowCount - 1);
  const std::span values = std::span(input_).last(kColumnCount);
  Bytes input = CopyBytes(ViewBytes(values));
  input.front() ^= 1;
  runner_.AddInput(round_id_, 1, coding::EncodeInputRows(values, kColumnCount), input);
  for (int attempt = 0; attempt < 3; ++attempt) AnswerRequests(kAllSlots);
  scheduler_.RunFor(1s);
  EXPECT_THAT(consumed_groups_, ElementsAre(0, 1, 2));
  EXPECT_THAT(accused_slots_, IsEmpty());

  // Another attempt with the same input would fail again.
  AnswerPings(250us);
  runner_.HandleTick();
  EXPECT_TRUE(has_failed_);
}

// The bit flips after the first devices have received the row, and before the input is complete.
TEST_F(RoundRunnerTest, DeviceThatWasSentADamagedInputIsNotAccused) {
  StartRound(0);
  const std::span values = std::span(input_).first(kColumnCount);
  Bytes encoded_input = coding::EncodeInputRows(values, kColumnCount);
  encoded_input[1] ^= 1;
  runner_.AddInput(round_id_, 1, encoded_input, ViewBytes(values));
  for (uint32_t row = 1; row < kRowCount; ++row) AddInput(row);
  scheduler_.RunFor(10ms);
  AnswerRequests(0x1fff);
  AnswerRequests(0x2000, kRowCount, 1);
  scheduler_.RunFor(1s);
  EXPECT_TRUE(is_accepted_);
  EXPECT_EQ(runner_.GetWrongShareCount(), 1);
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(RoundRunnerTest, AcceptedRoundDoesNotFailAfterDamageInALateCheck) {
  StartRound();
  scheduler_.RunFor(10ms);
  AnswerRequests(0x03ff);
  ASSERT_TRUE(is_accepted_);
  // The first late check finds no quorum, because two slots are gone and one share is wrong.
  for (const uint32_t slot : {8, 9}) transport_.handler->OnDisconnected(slot);
  damages_checked_results_ = true;
  AnswerRequests(0x0400, kRowCount, 1);
  AnswerRequests(0x0800);
  damages_checked_results_ = false;
  AnswerRequests(0x1000);
  scheduler_.RunFor(1s);
  EXPECT_FALSE(has_failed_);
  EXPECT_THAT(accused_slots_, ElementsAre(10));
}

TEST_F(RoundRunnerTest, StarvedLateChecksHoldALimitedNumberOfRoundsAndThenResume) {
  const auto run_round = [&](int64_t late_error) {
    StartRound();
    const coding::SlotMask late_slot = coding::MakeSlotMask(GetFirstSlot());
    for (int count = 0; count < 100 && !is_accepted_; ++count) {
      AnswerRequests(~late_slot);
      scheduler_.RunFor(100ms);
    }
    ASSERT_TRUE(is_accepted_);
    AnswerRequests(late_slot, kRowCount, late_error);
  };
  tasks_.is_starving = true;
  for (size_t count = 0; count < 2 * RoundVerifier::kMaxLateCheckRoundCount; ++count) run_round(0);
  EXPECT_EQ(tasks_.starved_tasks.size(), RoundVerifier::kMaxLateCheckRoundCount * kRowCount);
  tasks_.is_starving = false;
  for (ComputeTask& task : std::exchange(tasks_.starved_tasks, {}))
    tasks_.SubmitTask(std::move(task));
  run_round(1);
  scheduler_.RunFor(1s);
  EXPECT_EQ(accused_slots_.size(), 1);
}

TEST_F(RoundRunnerTest, CancelledRoundRunsNoCallback) {
  StartRound();
  for (const auto& [slot, requests] : transport_.requests) SendPiece(slot, requests.back(), 0, 0);
  runner_.CancelLane(0);
  AnswerRequests(kAllSlots);
  scheduler_.RunFor(1s);
  EXPECT_THAT(consumed_groups_, IsEmpty());
}

// The parameter is k, with f = 2.
class SmallCodeRoundRunnerTest : public RoundRunnerTest,
                                 public ::testing::WithParamInterface<uint32_t> {
 protected:
  SmallCodeRoundRunnerTest() : RoundRunnerTest(GetParam()) {}
};

TEST_P(SmallCodeRoundRunnerTest, TwoDevicesThatDelayTheirSharesCannotRaiseTheTimeout) {
  AnswerPings(700us);
  StartRound();
  coding::SlotMask slow_slots = 0;
  for (const auto& [slot, requests] : transport_.requests) {
    if (requests[0].share_tiles(slot) != 0 && coding::CountSlots(slow_slots) < 2)
      slow_slots |= coding::MakeSlotMask(slot);
  }
  for (Duration delay = 4ms; delay < 100ms; delay *= 2) {
    for (Duration time{}; time < delay && !is_accepted_; time += 500us) {
      ASSERT_LT(time, 12ms);
      AnswerRequests(~slow_slots);
      KeepAlive(slow_slots, 500us);
    }
    AnswerRequests(kAllSlots);
    ASSERT_TRUE(is_accepted_);
    StartRound();
  }
}

INSTANTIATE_TEST_SUITE_P(, SmallCodeRoundRunnerTest, ::testing::Values(1, 2, 3, 4));

TEST(RoundRepliesTest, KeepsNoPieceOfAReplyThatRepeatsOne) {
  const coding::TileLayout layout{{.vector_count = 1, .segment_length = 16}, 16};
  RoundReplies replies({layout, layout});
  replies.AddRequest(0, {.shares = 1});
  const auto add_reply = [&](std::initializer_list<uint32_t> groups) {
    Bytes payload;
    for (const uint32_t group : groups)
      coding::AppendPiece(layout, group, std::vector<int32_t>(16), {.shares = 1}, payload);
    return replies.AddReply(0, MakeSharedBytes(std::move(payload)));
  };
  EXPECT_FALSE(add_reply({0, 0}));
  EXPECT_TRUE(add_reply({1}));
  EXPECT_FALSE(add_reply({0, 1}));
  EXPECT_THAT(replies.GetPieces(0), IsEmpty());
}

TEST_F(RoundRunnerTest, DeviceOfAnUnsupportedReleaseIsUnavailableWithoutShards) {
  const auto report_status = [this](const char* version, uint32_t shard_count) {
    proto::DeviceMessage message;
    message.mutable_status()->set_protocol_version(protocol::kProtocolVersion);
    message.mutable_status()->set_loaded_shard_count(shard_count);
    message.mutable_status()->mutable_board()->set_version(version);
    transport_.SendMessage(0, message);
    return devices_.MakeReport(0).state;
  };
  EXPECT_EQ(report_status("0.4.0", 0), DeviceState::kUnavailable);
  EXPECT_EQ(report_status("0.4.0", 1), DeviceState::kRebuilding);
  for (const char* version : {"0.5.0", "0.10.0", ""})
    EXPECT_EQ(report_status(version, 0), DeviceState::kRebuilding) << version;
}

}  // namespace
}  // namespace codedlm::coordinator
