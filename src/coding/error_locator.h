#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "coding/code.h"
#include "coding/field.h"
#include "coding/result_check.h"

namespace codedlm::coding {

// Finds the correct shares from their fingerprints, which are indexed by role.
//
// Returns `required_count` >= k or more members of `roles` that agree with the result that
// satisfies `equations`, or 0. With k equations that takes one test per share, and 0 means that too
// few are correct. With fewer it takes a search, which is complete if at most f shares are wrong or
// n <= 18. Otherwise a bounded number of random subsets is tried, and the search can miss.
RoleMask LocateCorrectRoles(const Code& code, RoleMask roles,
                            const std::array<FieldElement, kMaxDeviceCount>& fingerprints,
                            std::span<const FingerprintEquation> equations,
                            uint32_t required_count);

}  // namespace codedlm::coding
