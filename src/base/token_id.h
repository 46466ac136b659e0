#pragma once

#include <cstdint>

namespace codedlm {

// An index into a model's vocabulary.
using TokenId = uint32_t;

}  // namespace codedlm
