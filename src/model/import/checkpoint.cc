#include "model/import/checkpoint.h"

#include <fmt/format.h>

#include <utility>

#include "base/json.h"
#include "model/import/adapter_base.h"
#include "model/import/lora_adapter.h"
#include "model/import/pytorch_copy.h"

namespace codedlm::model {
namespace {

// Removes tensors from a set, and remembers the first failure.
class TensorSelector {
 public:
  explicit TensorSelector(SourceTensors tensors) : tensors_(std::move(tensors)) {}

  bool HasFailed() const { return !status_.IsOk(); }
  bool HasTensor(const std::string& name) const { return tensors_.contains(name); }

  SourceTensor TakeTensor(const std::string& name, const std::vector<uint64_t>& shape) {
    auto node = tensors_.extract(name);
    if (!status_.IsOk()) return {};
    if (node.empty()) {
      status_ = MakeError(StatusCode::kNotFound, "tensor {} is missing", name);
      return {};
    }
    if (node.mapped().shape != shape) {
      status_ = MakeError(StatusCode::kInvalidArgument,
                          "tensor {} has shape {}, and config.json implies [{}]", name,
                          AbbreviateJson(node.mapped().shape), fmt::join(shape, ","));
    }
    return std::move(node.mapped());
  }

  std::vector<float> TakeVector(const std::string& name, uint32_t size) {
    const SourceTensor tensor = TakeTensor(name, {size});
    std::vector<float> values(size);
    if (status_.IsOk()) status_ = tensor.ReadValues(0, values);
    return values;
  }

  // Ignoring a tensor could silently change the model, so any that remains is an error.
  Status CheckComplete() const {
    CODEDLM_RETURN_IF_ERROR(status_);
    for (const auto& [name, tensor] : tensors_) {
      // Old checkpoints store RoPE frequencies, which transformers also recomputes.
      if (name.ends_with(".rotary_emb.inv_freq")) continue;
      return MakeError(StatusCode::kInvalidArgument,
                       "tensor {} is not part of the architecture in config.json",
                       AbbreviateJson(name));
    }
    return {};
  }

 private:
  SourceTensors tensors_;
  Status status_;
};

// Returns the factors by which the norm multiplies.
std::vector<float> TakeNorm(const SourceConfig& source, const std::string& module, uint32_t size,
                            TensorSelector& selector) {
  std::vector<float> weights = selector.TakeVector(module + ".weight", size);
  if (source.has_gemma_layers) {
    for (float& weight : weights) weight += 1;
  }
  return weights;
}

// Drops the vision model's tensors, and names the others as in a checkpoint of the text model.
Result<SourceTensors> SelectTextTensors(SourceTensors tensors) {
  SourceTensors selected;
  for (auto& [name, tensor] : tensors) {
    const std::string inner_name = name.substr(name.starts_with("model.") ? 6 : 0);
    if (inner_name.starts_with("vision_tower.") || inner_name.starts_with("multi_modal_projector."))
      continue;
    std::string text_name = name;
    if (constexpr std::string_view kPrefix = "language_model."; inner_name.starts_with(kPrefix)) {
      text_name = inner_name.substr(kPrefix.size());
      if (name != inner_name && !text_name.starts_with("model.")) text_name.insert(0, "model.");
    }
    if (!selected.emplace(text_name, std::move(tensor)).second) {
      return MakeError(StatusCode::kInvalidArgument, "tensor {} is stored under two names",
                       AbbreviateJson(text_name));
    }
  }
  return selected;
}

// Adds the prefix that a checkpoint of the model without its head lacks, and gives a tied matrix
// the name of the embeddings.
SourceTensors RestoreTensorNames(SourceTensors tensors, bool has_tied_embeddings) {
  if (!tensors.contains(kEmbeddingsName) && tensors.contains("embed_tokens.weight")) {
    for (auto& [name, tensor] : std::exchange(tensors, {}))
      tensors.emplace(name == kLanguageModelHeadName ? name : "model." + name, std::move(tensor));
  }
  if (const auto head = tensors.find(kLanguageModelHeadName);
      has_tied_embeddings && head != tensors.end()) {
    tensors.emplace(kEmbeddingsName, head->second);
    if (tensors.at(kEmbeddingsName).name == head->second.name) tensors.erase(head);
  }
  return tensors;
}

SourceLayer TakeLayer(const SourceConfig& source, uint32_t index, TensorSelector& selector) {
  const ModelConfig& config = source.model;
  const auto take_matrix = [&](std::string_view name, uint64_t row_count, uint64_t column_count) {
    return selector.TakeTensor(fmt::format("model.layers.{}.{}.weight", index, name),
                               {row_count, column_count});
  };
  const auto take_vector = [&](std::string_view name, uint32_t size) {
    return selector.TakeVector(fmt::format("model.layers.{}.{}", index, name), size);
  };
  const auto take_norm = [&](std::string_view name, uint32_t size) {
    return TakeNorm(source, fmt::format("model.layers.{}.{}", index, name), size, selector);
  };
  SourceLayer layer = {
      .index = index,
      .output = take_matrix("self_attn.o_proj", config.hidden_size, config.GetQuerySize()),
      .down = take_matrix("mlp.down_proj", config.hidden_size, config.feed_forward_size),
      .attention_norm = take_norm("input_layernorm", config.hidden_size),
      .feed_forward_norm = take_norm(
          source.has_gemma_layers ? "pre_feedforward_layernorm" : "post_attention_layernorm",
          config.hidden_size)};
  if (source.has_gemma_layers) {
    layer.attention_output_norm = take_norm("post_attention_layernorm", config.hidden_size);
    layer.feed_forward_output_norm = take_norm("post_feedforward_layernorm", config.hidden_size);
  }
  const uint64_t query_size = config.GetQuerySize();
  const uint64_t key_size = config.GetKeySize();
  const uint64_t gate_size = config.feed_forward_size;
  if (source.has_fused_matrices) {
    const SourceTensor qkv =
        take_matrix("self_attn.qkv_proj", query_size + 2 * key_size, config.hidden_size);
    const SourceTensor gate_up = take_matrix("mlp.gate_up_proj", 2 * gate_size, config.hidden_size);
    if (selector.HasFailed()) return layer;
    layer.query = qkv.SliceRows(0, query_size);
    layer.key = qkv.SliceRows(query_size, key_size);
    layer.value = qkv.SliceRows(query_size + key_size, key_size);
    layer.gate = gate_up.SliceRows(0, gate_size);
    layer.up = gate_up.SliceRows(gate_size, gate_size);
  } else {
    layer.query = take_matrix("self_attn.q_proj", query_size, config.hidden_size);
    layer.key = take_matrix("self_attn.k_proj", key_size, config.hidden_size);
    layer.value = take_matrix("self_attn.v_proj", key_size, config.hidden_size);
    layer.gate = take_matrix("mlp.gate_proj", gate_size, config.hidden_size);
    layer.up = take_matrix("mlp.up_proj", gate_size, config.hidden_size);
  }
  if (config.has_qk_norm) {
    layer.query_norm = take_norm("self_attn.q_norm", config.head_size);
    layer.key_norm = take_norm("self_attn.k_norm", config.head_size);
  }
  if (config.has_qkv_bias) {
    layer.query_bias = take_vector("self_attn.q_proj.bias", config.GetQuerySize());
    layer.key_bias = take_vector("self_attn.k_proj.bias", config.GetKeySize());
    layer.value_bias = take_vector("self_attn.v_proj.bias", config.GetKeySize());
  }
  return layer;
}

}  // namespace

Result<Checkpoint> OpenCheckpoint(const std::filesystem::path& directory, const WeightFiles& files,
                                  const SourceConfig& config, bool trusts_adapter_base) {
  CODEDLM_ASSIGN_OR_RETURN(SourceTensors tensors, OpenSourceTensors(directory, files.base_names));
  CODEDLM_RETURN_IF_ERROR(CheckPytorchCopy(directory, "pytorch_model", tensors));
  if (config.is_multimodal) {
    if (files.has_adapter) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{}: an adapter of a model with a vision part is not supported; merge it "
                       "with PEFT's merge_and_unload",
                       directory.string());
    }
    CODEDLM_ASSIGN_OR_RETURN(tensors, SelectTextTensors(std::move(tensors)));
  }
  if (files.has_adapter && !trusts_adapter_base)
    CODEDLM_RETURN_IF_ERROR(CheckAdapterBase(directory, tensors));
  tensors = RestoreTensorNames(std::move(tensors), config.has_tied_embeddings);
  Checkpoint checkpoint{.has_adapter = files.has_adapter};
  if (files.has_adapter) {
    CODEDLM_RETURN_IF_ERROR(ApplyLoraAdapter(directory, config.has_tied_embeddings, tensors));
  }
  TensorSelector selector(std::move(tensors));
  const ModelConfig& model = config.model;
  const std::vector<uint64_t> embedding_shape = {model.vocabulary_size, model.hidden_size};
  checkpoint.embeddings = selector.TakeTensor(kEmbeddingsName, embedding_shape);
  checkpoint.language_model_head =
      config.has_tied_embeddings && !selector.HasTensor(kLanguageModelHeadName)
          ? checkpoint.embeddings
          : selector.TakeTensor(kLanguageModelHeadName, embedding_shape);
  checkpoint.final_norm = TakeNorm(config, "model.norm", model.hidden_size, selector);
  for (uint32_t index = 0; index < model.layer_count; ++index) {
    checkpoint.layers.push_back(TakeLayer(config, index, selector));
  }
  CODEDLM_RETURN_IF_ERROR(selector.CheckComplete().AddContext(directory.string()));
  return checkpoint;
}

}  // namespace codedlm::model
