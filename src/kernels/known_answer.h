#pragma once

#include "base/status.h"

namespace codedlm::kernels {

// Runs every kernel on fixed inputs, on the calling thread and with the instruction set in use.
// Returns kCorruption, with the names of the kernels, if a result differs from the recorded one.
Status RunKnownAnswerTests();

}  // namespace codedlm::kernels
