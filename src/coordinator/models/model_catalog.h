#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/digest.h"
#include "coordinator/remediation/code_limits.h"
#include "model/model_config.h"
#include "text/text_codec.h"

namespace codedlm::coordinator {

// What the API needs of a model.
struct ServedModel {
  std::string name;
  Digest digest{};
  text::TextCodec codec;
  // Returns an error, with the numbers, if a session of `token_count` tokens (the prompt and the
  // longest answer) can never fit in memory. May be empty for a former model.
  std::function<Status(uint32_t token_count)> check_memory_fit;
  // These two are unset for a former model.
  model::ModelConfig config;
  CodeLimits code_limits;
};

using SharedModel = std::shared_ptr<const ServedModel>;

class ModelCatalog {
 public:
  virtual ~ModelCatalog() = default;

  // Returns the model for new requests, or null if this coordinator has none.
  virtual SharedModel GetCurrentModel() const = 0;
  // Also finds a former model whose answers are still retained. Returns null for any other.
  virtual SharedModel FindModel(const Digest& digest) const = 0;
  // For a model that FindModel lacks. Returns kUnavailable, with the reason, unless it is certain
  // that no coordinator has the model or is about to get it, and then kNotFound.
  virtual Status DescribeMissingModel(const Digest& digest) const = 0;
};

}  // namespace codedlm::coordinator
