#include "api/continuation.h"

#include <gmock/gmock.h>

#include "api/peer_referrals.h"
#include "base/base64.h"

namespace codedlm::api {
namespace {

class ContinuationTest : public ::testing::Test {
 protected:
  static ContinuationWriter CreateWriter(const station::CertifiedKey& authority,
                                         net::NodeRole role = net::NodeRole::kCoordinator) {
    return ContinuationWriter(std::make_shared<ContinuationSigner>(
        ContinuationSigner{"north", station::IssueCertificate(authority, role, {}, "127.0.0.1")}));
  }

  Status VerifyBody(const Json& body) const {
    CODEDLM_ASSIGN_OR_RETURN(const Continuation continuation, ParseContinuation(FormatJson(body)));
    return VerifyContinuation(continuation, station::FormatCertificate(*authority_.certificate));
  }

  station::CertifiedKey authority_ = station::CreateAuthority(net::NodeRole::kCoordinator);
  ContinuationWriter writer_ = CreateWriter(authority_);
  coordinator::RequestRecord request_{
      .id = "id",
      .spec = {.user = "ana",
               .cache_partition = "ab",
               .prompt = {1, 2, 3},
               .parameters = {.max_token_count = 9, .sampling = {.seed = 5}},
               .api_options = "cs"},
      .model_digest = {7},
      .created_unix_seconds = 77,
      .state = coordinator::RequestState::kRunning,
      .answer = {4, 5},
      .station_names = {"south"}};
};

TEST_F(ContinuationTest, MergedUpdatesRestoreTheRequestWithoutItsUserAndItsLastToken) {
  Json body = *writer_.TakeUpdate(request_);
  EXPECT_FALSE(writer_.TakeUpdate(request_));
  request_.answer = {4, 5, 6, 7};
  request_.state = coordinator::RequestState::kStopped;
  const Json update = *writer_.TakeUpdate(request_);
  EXPECT_EQ(update["token_ids"], Json({6}));
  body.update(update);
  body["token_ids"] = {4, 5, 6};
  ASSERT_TRUE(VerifyBody(body).IsOk());
  const coordinator::RequestSpec spec = ParseContinuation(FormatJson(body))->spec;
  EXPECT_EQ(spec.user, "");
  EXPECT_EQ(spec.cache_partition, "ab");
  EXPECT_EQ(spec.prompt, request_.spec.prompt);
  EXPECT_EQ(spec.parameters, request_.spec.parameters);
  EXPECT_EQ(spec.api_options, "cs");
  EXPECT_EQ(spec.prompt_model_digest, request_.model_digest);
  EXPECT_EQ(spec.continued_answer->request_id, "id");
  EXPECT_EQ(spec.continued_answer->created_unix_seconds, 77);
  EXPECT_THAT(spec.continued_answer->tokens, ::testing::ElementsAre(4, 5, 6));
  EXPECT_THAT(spec.continued_answer->station_names, ::testing::ElementsAre("south"));
}

TEST_F(ContinuationTest, FlexRequestStaysInTheBackground) {
  request_.spec.is_background = true;
  const Json body = writer_.TakeUpdate(request_).value_or(Json());
  EXPECT_TRUE(ParseContinuation(FormatJson(body))->spec.is_background);
}

TEST_F(ContinuationTest, UnsentUpdateCoversTheLaterTokensToo) {
  std::optional<Json> update;
  writer_.AddUpdate(request_, update);
  request_.answer = {4, 5, 6, 7};
  writer_.AddUpdate(request_, update);
  ASSERT_TRUE(update);
  EXPECT_EQ(update.value_or(Json())["token_ids"], Json({4, 5, 6, 7}));
  EXPECT_TRUE(VerifyBody(update.value_or(Json())).IsOk());
}

TEST_F(ContinuationTest, EveryChangeIsRefused) {
  const Json body = *writer_.TakeUpdate(request_);
  ASSERT_TRUE(VerifyBody(body).IsOk());
  std::vector<Json> changes = {
      {{"token_ids", {4, 6}}}, {{"token_ids", {4, 5, 6}}},
      {{"token_ids", {4}}},    {{"token_ids", {4, 5 + (uint64_t{1} << 32)}}},
      {{"token_ids", "45"}},   {{"computed_at", {"west"}}},
      {{"computed_at", {1}}},  {{"signature", ""}},
      {{"signature", 1}},      {{"ticket", "?"}}};
  const std::string ticket = *DecodeBase64(body["ticket"].get<std::string>());
  for (size_t index = 0; index < ticket.size(); ++index) {
    std::string changed = ticket;
    changed[index] ^= 1;
    changes.push_back({{"ticket", EncodeBase64(changed)}});
  }
  for (const Json& change : changes) {
    Json changed = body;
    changed.update(change);
    EXPECT_FALSE(VerifyBody(changed).IsOk()) << "accepted " << AbbreviateJson(change);
  }
}

TEST_F(ContinuationTest, OnlyACoordinatorOfTheNamedStationCanSign) {
  const station::CertifiedKey other_authority =
      station::CreateAuthority(net::NodeRole::kCoordinator);
  EXPECT_FALSE(VerifyBody(*CreateWriter(other_authority).TakeUpdate(request_)).IsOk())
      << "accepted another CA";
  EXPECT_FALSE(
      VerifyBody(*CreateWriter(authority_, net::NodeRole::kDevice).TakeUpdate(request_)).IsOk());
  EXPECT_FALSE(
      VerifyContinuation(*ParseContinuation(FormatJson(*writer_.TakeUpdate(request_))), "").IsOk());
}

class PeerReferralTest : public ::testing::Test {
 protected:
  void AddPeer(const std::string& name, const std::string& api_key,
               coordinator::PeerStationState state = coordinator::PeerStationState::kReady) {
    station::CoordinatorConfig config;
    config.coordinators = {{.host = "10.0.0.1"}};
    config.api_key = api_key;
    config.fleet_file = "fleet.toml";
    DescribeClientAccess(config, name,
                         members_.emplace_back(coordinator::FleetMember{name}).summary);
    reports_.push_back({name, state});
  }

  std::vector<std::string> ListAcceptingPeers(std::string_view api_key) const {
    std::vector<std::string> names;
    const auto is_in_cooperative = [](const std::string& name) {
      return name.starts_with("member");
    };
    const Json body = FormatReferrals({members_, reports_, is_in_cooperative, api_key});
    for (const Json& peer : body.at("peers")) {
      if (peer["accepts_key"] == true) names.push_back(peer["name"]);
    }
    return names;
  }

  std::vector<coordinator::FleetMember> members_ = {{.name = "own", .is_local = true}};
  std::vector<coordinator::PeerStationReport> reports_;
};

TEST_F(PeerReferralTest, KeyGoesOnlyToStationsThatKnowItOrBelongToItsCooperative) {
  AddPeer("member", "other key");
  AddPeer("same key", "key");
  AddPeer("copied proof", "other key");
  members_[3].summary = members_[2].summary;
  AddPeer("member with another model", "key", coordinator::PeerStationState::kOtherModel);
  members_.back().summary.set_model_digest("other");
  AddPeer("member of version 0.4.0", "key");
  members_.back().summary.clear_coordinator_urls();
  EXPECT_THAT(ListAcceptingPeers("key"), ::testing::ElementsAre("same key"));
  EXPECT_THAT(ListAcceptingPeers("cdlm-coop1-ana"), ::testing::ElementsAre("member"));
  EXPECT_THAT(ListAcceptingPeers("cdlm-user-ana"), ::testing::IsEmpty());
}

TEST_F(PeerReferralTest, ListFollowsTheModelsWithoutAConnectionOrAnEngine) {
  AddPeer("member that re-encodes", "key", coordinator::PeerStationState::kOtherModel);
  AddPeer("member that is dark", "key", coordinator::PeerStationState::kUnreachable);
  members_.back().summary.set_model_digest("other");
  EXPECT_THAT(ListAcceptingPeers("cdlm-coop1-ana"),
              ::testing::ElementsAre("member that re-encodes"));
}

}  // namespace
}  // namespace codedlm::api
