#include "kernels/known_answer.h"

#include "kernels/instruction_set_fixture.h"

namespace codedlm::kernels {
namespace {

using KnownAnswerTest = InstructionSetTest;

TEST_P(KnownAnswerTest, EveryKernelGivesTheRecordedResult) {
  const Status status = RunKnownAnswerTests();
  EXPECT_TRUE(status.IsOk()) << status.GetMessage();
}

CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(KnownAnswerTest);

}  // namespace
}  // namespace codedlm::kernels
