#include <vector>

#include "base/status.h"
#include "coding/attention_weights.h"

// The first byte gives the shape. Valid bytes must decode to weights that survive a round trip.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace coding = codedlm::coding;
  using codedlm::Bytes;
  using codedlm::ByteView;
  if (size == 0) return 0;
  const size_t row_count = 1 + data[0] % 4;
  std::vector<uint16_t> weights(row_count * (1 + data[0] / 4 % 8) * 64);
  const ByteView bytes(data + 1, size - 1);
  if (!coding::AreAttentionWeightsValid(bytes, row_count, weights.size())) return 0;
  coding::DecodeAttentionWeights(bytes, row_count, weights);
  const Bytes encoded = coding::EncodeAttentionWeights(weights, row_count);
  CODEDLM_CHECK(coding::AreAttentionWeightsValid(encoded, row_count, weights.size()));
  std::vector<uint16_t> decoded(weights.size());
  coding::DecodeAttentionWeights(encoded, row_count, decoded);
  CODEDLM_CHECK(decoded == weights);
  return 0;
}
