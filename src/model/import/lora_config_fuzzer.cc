#include "base/bytes.h"
#include "model/import/lora_config.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto config = codedlm::model::ParseLoraConfig(codedlm::ViewText({data, size}));
  if (!config.IsOk()) return 0;
  const auto rank = config->rank.GetValue("model.layers.0.self_attn.q_proj");
  CODEDLM_CHECK(!rank.IsOk() || *rank > 0);
  return 0;
}
