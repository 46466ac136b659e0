#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace codedlm::kernels::internal {

// AccumulateValueSums for AVX2, whose 16-bit multiplication takes half the instructions of the
// micro-kernel's byte products. `sums` is shaped [query_count][head_size]. Defined only on x86-64.
void AccumulateValueSumsWithAvx2(std::span<const int8_t* const> tiles, size_t head_size,
                                 const uint16_t* weights, size_t weight_stride, size_t query_count,
                                 int32_t* sums);

}  // namespace codedlm::kernels::internal
