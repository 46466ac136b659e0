#include "coordinator/control/state/other_models.h"

#include <gmock/gmock.h>

namespace codedlm::coordinator {
namespace {

TEST(OtherModelsTest, ReasonSaysWhetherAnyCoordinatorHasTheInstalledModel) {
  MaintenanceRecord record;
  record.model_digest = Digest{1};
  std::vector<CoordinatorReport> reports(2);
  reports[0].state = CoordinatorState::kReady;
  reports[0].model_digest = Digest{2};
  reports[1].state = CoordinatorState::kUnavailable;
  reports[1].model_digest = record.model_digest;
  MarkOtherModels(record, reports);
  EXPECT_THAT(reports[0].reason, ::testing::HasSubstr("codedlm model install"));

  reports[1].state = CoordinatorState::kReady;
  MarkOtherModels(record, reports);
  EXPECT_THAT(reports[0].reason, ::testing::HasSubstr("copying or loading"));
}

}  // namespace
}  // namespace codedlm::coordinator
