#pragma once

#include <algorithm>

#include "kernels/matrix_reader.h"

namespace codedlm::kernels {

// Returns a source that reads `bytes`, which must outlive it, and has their present digest.
inline MatrixSource MakeMemoryMatrixSource(const Bytes& bytes) {
  return {"test matrix", bytes.size(), ComputeDigest(bytes),
          [&bytes](uint64_t offset, std::span<uint8_t> output) {
            std::copy_n(bytes.data() + offset, output.size(), output.data());
            return Status();
          }};
}

}  // namespace codedlm::kernels
