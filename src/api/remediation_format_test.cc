#include "api/remediation_format.h"

#include <gmock/gmock.h>

#include "coordinator/control/state/store_schema.h"

namespace codedlm::api {
namespace {

TEST(RemediationFormatTest, ActionsHaveTheOrderOfTheirCommitsWhateverTheClock) {
  constexpr int64_t kUnixSeconds = 1'800'000'000;
  const auto encode_takeover = [](uint32_t slot) {
    return coordinator::EncodeAdmission({.node_id = slot,
                                         .generation = 1,
                                         .created_unix_seconds = slot == 1 ? 60 : kUnixSeconds,
                                         .is_automatic = true});
  };
  const store::Transaction::Put exclusion = coordinator::EncodeExclusion(
      {.accusation = {.slot = 1}, .created_unix_seconds = kUnixSeconds});
  // A mirror that reloads applies the keys in this order, which is not that of the revisions.
  const std::vector<std::pair<store::Transaction::Put, store::Revision>> commits = {
      {encode_takeover(1), 7}, {encode_takeover(2), 5}, {exclusion, 6}};
  coordinator::StationState state;
  coordinator::ChangeSummary summary;
  for (const auto& [put, revision] : commits) {
    ASSERT_TRUE(state.ApplyChange({put.key, put.value, revision}, {}, summary).IsOk());
  }
  ASSERT_TRUE(state.IndexRequests(summary).IsOk());
  const AdmissionPolicy policy = {{.exclusions = state.ListExclusions()}, state.GetAdmissions()};

  std::vector<std::string> actions;
  for (const Json& action : ListAutomaticActions(policy, state)) {
    actions.push_back(action["kind"].get<std::string>() + " " + action["node"].get<std::string>());
  }
  EXPECT_THAT(actions, ::testing::ElementsAre("takeover device-2", "exclusion device-1",
                                              "takeover device-1"));
}

}  // namespace
}  // namespace codedlm::api
