#include "coordinator/rounds/round_runner.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "coding/test_support.h"
#include "coding/weight_shard.h"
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

// A round of the gate and up matrix of `tiny`, with six tiles and groups of one row.
class RoundRunnerTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kMatrixIndex = 2;
  static constexpr uint32_t kRowCount = 4;
  static constexpr uint32_t kColumnCount = 128;
  static constexpr coding::SlotMask kAllSlots = 0x3fff;
  static constexpr RoundTuning kTuning = {.min_tile_weight_count = 0, .min_input_frame_bytes = 0};

  RoundRunnerTest() {
    spdlog::set_level(spdlog::level::off);
    kernels::MultiplyMatrix(model_.ReadMatrix(kMatrixIndex)->view, input_, product_,
                            product_.size() / kRowCount);
    devices_.SetSlotRecords(records_);
    for (uint32_t slot = 0; slot < 14; ++slot) transport_.ConnectDevice({slot});
  }

  void StartRound(uint32_t input_row_count = kRowCount) {
    transport_.requests.clear();
    answered_counts_.clear();
    accepted_groups_.clear();
    RoundSpec spec = factory_.MakeSpec(
        request_, kMatrixIndex, std::vector(kRowCount, 1U), [this](size_t row, RoundResult result) {
          EXPECT_TRUE(std::ranges::equal(result.values, GetProduct(row)));
        });
    spec.on_accepted = [this](size_t row) { accepted_groups_.push_back(row); };
    round_id_ = runner_.StartRound(std::move(spec));
    for (uint32_t row = 0; row < input_row_count; ++row) AddInput(row);
  }

  void AddInput(uint32_t row) {
    const std::span values = std::span(input_).subspan(row * kColumnCount, kColumnCount);
    runner_.AddInput(round_id_, coding::EncodeInputRows(values, kColumnCount),
                     MakeSharedBytes(CopyBytes(ViewBytes(values))));
  }

  std::span<const int32_t> GetProduct(size_t row) const {
    return std::span(product_).subspan(row * product_.size() / kRowCount,
                                       product_.size() / kRowCount);
  }

  void SendPiece(uint32_t slot, const proto::RoundRequest& request, uint32_t row, int64_t error) {
    coding::ShareValues share =
        coding::EncodeNaively(code_, shape_, GetProduct(row), code_.GetRole(slot, shape_.rotation));
    for (int64_t& value : share) value += error;
    const coding::TileSelection tiles{request.share_tiles(slot), request.digest_tiles(slot)};
    Bytes payload;
    coding::AppendPiece({shape_.segment_length, request.weights().tile_length()}, share, tiles,
                        payload);
    proto::DeviceMessage message;
    message.mutable_reply()->set_round_id(request.round_id());
    proto::RoundReply::Piece& piece = *message.mutable_reply()->add_pieces();
    piece.set_row(row);
    piece.set_share_tiles(tiles.shares);
    piece.set_digest_tiles(tiles.digests);
    piece.set_byte_count(payload.size());
    transport_.SendMessage(slot, message, std::move(payload));
  }

  // Makes `slots` answer each of their complete requests up to `end_row`, and runs the tasks.
  void AnswerRequests(coding::SlotMask slots, uint32_t end_row = kRowCount, int64_t error = 0) {
    for (const auto& [slot, requests] : std::map(transport_.requests)) {
      for (size_t index = 0; index < requests.size() && coding::HasSlot(slots, slot); ++index) {
        if (requests[index].first_input_row() + requests[index].input_row_count() < kRowCount)
          continue;
        for (uint32_t& row = answered_counts_[{slot, index}]; row < end_row; ++row) {
          SendPiece(slot, requests[index], row, error);
        }
      }
    }
    scheduler_.RunFor(10us);
  }

  // Returns the tiles that have been requested from all slots together.
  uint32_t CountRequestedTiles() const {
    uint32_t count = 0;
    for (const auto& [slot, requests] : transport_.requests) {
      for (const proto::RoundRequest& request : requests) {
        if (request.first_input_row() == 0) count += std::popcount(request.share_tiles(slot));
      }
    }
    return count;
  }
  uint32_t GetFirstSlot() const { return transport_.requests.begin()->first; }

  SplitMix64 random_{1};
  const coding::Code code_ = *coding::Code::Create(14, 8, 2);
  const model::GeneratedModel generated_model_{*model::GetPresetConfig("tiny")};
  const model::Model& model_ = generated_model_.GetModel();
  const coding::RoundShape shape_ =
      coding::GetWeightRoundShape(code_, model_.GetConfig(), kMatrixIndex, 1);
  const std::vector<int8_t> input_ =
      coding::DrawIntegers<int8_t>(random_, kRowCount* kColumnCount, 8);
  std::vector<int32_t> product_ = std::vector<int32_t>(kRowCount * 8 * shape_.segment_length);
  const WeightRoundFactory factory_{
      model_, code_, *coding::WeightKeys::Derive(code_, model_, coding::kTestSecret), kTuning};

  testing::Scheduler scheduler_{1};
  testing::SimulatedLoop loop_{scheduler_, 0};
  ThreadPool pool_{1};
  testing::SimulatedTaskRunner tasks_{scheduler_, loop_, pool_, {1us, 1us}};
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
  uint64_t round_id_ = 0;
  std::map<std::pair<uint32_t, size_t>, uint32_t> answered_counts_;  // By slot and request.
  std::vector<size_t> accepted_groups_;
};

TEST_F(RoundRunnerTest, AsksForAQuorumOfEachTileAndNoSpare) {
  StartRound();
  EXPECT_EQ(CountRequestedTiles(), 6 * 10);
  AnswerRequests(kAllSlots);
  scheduler_.RunFor(1s);
  EXPECT_THAT(accepted_groups_, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(CountRequestedTiles(), 6 * 10);
}

TEST_F(RoundRunnerTest, SendsInputRowsAsTheyComeAndHasNoDeadlineMeanwhile) {
  StartRound(1);
  scheduler_.RunFor(1s);
  for (uint32_t row = 1; row < kRowCount; ++row) AddInput(row);
  const std::vector<proto::RoundRequest>& requests = transport_.requests[GetFirstSlot()];
  ASSERT_EQ(requests.size(), kRowCount);
  for (uint32_t row = 0; row < kRowCount; ++row) EXPECT_EQ(requests[row].first_input_row(), row);
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, 0);
}

TEST_F(RoundRunnerTest, AcceptsARowBeforeTheLaterRowsArrive) {
  StartRound();
  AnswerRequests(kAllSlots, 1);
  EXPECT_THAT(accepted_groups_, ElementsAre(0));
}

TEST_F(RoundRunnerTest, GivesOnlyTheTilesOfASilentDeviceToOthersAndThenAvoidsIt) {
  StartRound();
  const uint32_t silent = GetFirstSlot();
  const uint32_t tile_count = std::popcount(transport_.requests[silent][0].share_tiles(silent));
  AnswerRequests(~coding::MakeSlotMask(silent));
  EXPECT_THAT(accepted_groups_, IsEmpty());
  scheduler_.RunFor(2ms);
  EXPECT_EQ(CountRequestedTiles(), 6 * 10 + tile_count);
  AnswerRequests(~coding::MakeSlotMask(silent));
  EXPECT_EQ(accepted_groups_.size(), kRowCount);
  StartRound();
  EXPECT_FALSE(transport_.requests.contains(silent));
}

TEST_F(RoundRunnerTest, MissingReceiptIsHedgedBeforeAnyShareArrives) {
  // A slow round raises the round timeout.
  for (int count = 0; count < 5; ++count) {
    StartRound();
    scheduler_.RunFor(20ms);
    AnswerRequests(kAllSlots);
  }
  request_.set_is_bulk(true);
  StartRound();
  const uint32_t silent = GetFirstSlot();
  proto::DeviceMessage message;
  message.mutable_reply()->set_round_id(round_id_);
  message.mutable_reply()->set_is_receipt(true);
  const uint64_t hedged_count = runner_.GetCounters().hedged_rounds;
  coding::ForEachSlot(kAllSlots & ~coding::MakeSlotMask(silent), [&](uint32_t slot) {
    transport_.handler->OnFrame(slot, protocol::MakeFrame(message, MakeSharedBytes({})));
  });
  scheduler_.RunFor(10ms);
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, hedged_count + 1);
  EXPECT_LT(CountRequestedTiles(), 6 * 14);
  AnswerRequests(~coding::MakeSlotMask(silent));
  EXPECT_EQ(accepted_groups_.size(), kRowCount);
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
  scheduler_.RunFor(600us);
  EXPECT_EQ(runner_.GetCounters().hedged_rounds, 1);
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
  EXPECT_EQ(accepted_groups_.size(), kRowCount);
}

TEST_F(RoundRunnerTest, ReplacesAtOnceADeviceThatIsNotReadyRepeatsAPieceOrDisconnects) {
  const std::array<std::function<void(uint32_t)>, 3> faults = {
      [&](uint32_t slot) {
        proto::DeviceMessage message;
        message.mutable_reply()->set_round_id(round_id_);
        transport_.SendMessage(slot, message);
      },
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
    EXPECT_EQ(accepted_groups_.size(), kRowCount);
  }
  scheduler_.RunFor(1s);
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(RoundRunnerTest, LiarThatWithholdsItsOtherTilesIsAccused) {
  StartRound();
  const uint32_t liar = GetFirstSlot();
  AnswerRequests(coding::MakeSlotMask(liar), kRowCount, 1);
  AnswerRequests(~coding::MakeSlotMask(liar));
  EXPECT_THAT(accepted_groups_, IsEmpty());
  AnswerRequests(~coding::MakeSlotMask(liar));
  scheduler_.RunFor(1s);
  EXPECT_EQ(accepted_groups_.size(), kRowCount);
  EXPECT_THAT(accused_slots_, ElementsAre(liar));
  EXPECT_EQ(runner_.GetCounters().wrong_shares, 1);
}

TEST_F(RoundRunnerTest, LiarThatAnswersAfterAcceptanceIsAccused) {
  StartRound();
  const uint32_t liar = GetFirstSlot();
  AnswerRequests(~coding::MakeSlotMask(liar));
  scheduler_.RunFor(2ms);
  AnswerRequests(~coding::MakeSlotMask(liar));
  AnswerRequests(coding::MakeSlotMask(liar), kRowCount, 1);
  scheduler_.RunFor(1s);
  EXPECT_THAT(accepted_groups_, ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(accused_slots_, ElementsAre(liar));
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
  EXPECT_EQ(accepted_groups_.size(), kRowCount);
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(RoundRunnerTest, NobodyIsAccusedIfTheInputChangedDuringTheRound) {
  StartRound(kRowCount - 1);
  const std::span values = std::span(input_).last(kColumnCount);
  const SharedBytes input = MakeSharedBytes(CopyBytes(ViewBytes(values)));
  runner_.AddInput(round_id_, coding::EncodeInputRows(values, kColumnCount), input);
  const_cast<uint8_t&>(input->front()) ^= 1;
  for (int attempt = 0; attempt < 3; ++attempt) AnswerRequests(kAllSlots);
  scheduler_.RunFor(1s);
  EXPECT_THAT(accepted_groups_, ElementsAre(0, 1, 2));
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(RoundRunnerTest, CancelledRoundRunsNoCallback) {
  StartRound();
  for (const auto& [slot, requests] : transport_.requests) SendPiece(slot, requests.back(), 0, 0);
  runner_.CancelLane(0);
  AnswerRequests(kAllSlots);
  scheduler_.RunFor(1s);
  EXPECT_THAT(accepted_groups_, IsEmpty());
}

}  // namespace
}  // namespace codedlm::coordinator
