#include "coordinator/control/heartbeats/coordinator_view.h"

#include <gtest/gtest.h>

namespace codedlm::coordinator {
namespace {

TEST(CoordinatorViewTest, CoordinatorWithOlderMaskRulesGetsNoNewConstrainedRequest) {
  CoordinatorView view{.report = {.state = CoordinatorState::kReady}, .mask_version = 1};
  RequestRecord request;
  EXPECT_TRUE(view.CanRun(request));
  request.spec.parameters.grammar = R"({"json":{}})";
  EXPECT_FALSE(view.CanRun(request));
  request.spec.parameters.mask_version = 1;
  EXPECT_TRUE(view.CanRun(request));
}

TEST(CoordinatorViewTest, FirstMaskVersionGetsNoRequestWithReasoningStart) {
  CoordinatorView view{.report = {.state = CoordinatorState::kReady}, .mask_version = 1};
  RequestRecord request;
  request.spec.parameters.reasoning_start = text::ReasoningStart::kInPrompt;
  EXPECT_FALSE(view.CanRun(request));
  view.mask_version = 2;
  EXPECT_TRUE(view.CanRun(request));
}

}  // namespace
}  // namespace codedlm::coordinator
