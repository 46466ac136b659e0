#include <filesystem>
#include <memory>
#include <optional>

#include "cli/command.h"
#include "model/default_precision.h"
#include "model/import/importer.h"
#include "model/model.h"
#include "model/presets.h"

namespace codedlm::cli {
namespace {

Status PrintModelSummary(const std::filesystem::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const model::Model model, model::Model::Open(directory));
  const model::ModelConfig& config = model.GetConfig();
  fmt::print("wrote {} to {}: {}-bit weights, context of {} tokens, digest {}\n", model.GetName(),
             directory.string(), config.weight_bits, config.context_length,
             FormatHex(model.GetDigest()));
  return {};
}

void DefineArithmeticOptions(CLI::App& command, uint32_t& version,
                             std::optional<bool>& has_narrow_cache) {
  command
      .add_option("--arithmetic-version", version,
                  "Version 1 is slower, and is the only one that releases before 0.5.0 run. "
                  "An import uses version 3 only if the model needs it")
      ->check(CLI::Range(1U, model::kLatestArithmeticVersion))
      ->capture_default_str();
  // Bound to the variable itself, an absent flag would set it to false.
  command.add_flag_function(
      "--narrow-cache,!--no-narrow-cache",
      [&has_narrow_cache](int64_t count) { has_narrow_cache = count > 0; },
      "Whether the attention cache has 5-bit keys and 4-bit values (default), or 8 bits");
}

struct GenerateOptions {
  std::string preset;
  uint64_t seed = 1;
  uint32_t weight_bits = 4;
  uint32_t arithmetic_version = model::kDefaultArithmeticVersion;
  std::optional<bool> has_narrow_cache;
  std::optional<uint32_t> layer_count;
  std::optional<uint32_t> vocabulary_size;
  std::filesystem::path output_directory;
};

Status RunGenerate(const GenerateOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(
      model::ModelConfig config,
      model::GetPresetConfig(options.preset, options.weight_bits, options.arithmetic_version));
  config.has_narrow_cache = options.has_narrow_cache.value_or(config.has_narrow_cache);
  config.layer_count = options.layer_count.value_or(config.layer_count);
  config.vocabulary_size = options.vocabulary_size.value_or(config.vocabulary_size);
  model::SetDefaultPrecision(options.weight_bits, config);
  model::SetPresetLayerDescriptions(config);
  ThreadPool pool;
  CODEDLM_RETURN_IF_ERROR(
      model::GenerateModel(options.preset, config, options.seed, options.output_directory, pool));
  return PrintModelSummary(options.output_directory);
}

CommandRegistration::Action DefineGenerate(CLI::App& command) {
  auto options = std::make_shared<GenerateOptions>();
  command.add_option("--preset", options->preset, "tiny, small, 13b or 14b")->required();
  command.add_option("--seed", options->seed, "Seed of the weights")->capture_default_str();
  command
      .add_option("--weight-bits", options->weight_bits,
                  "Bits per weight; 5 and 8 have the widths and the distribution of an import")
      ->check(CLI::IsMember({4, 5, 8}))
      ->capture_default_str();
  DefineArithmeticOptions(command, options->arithmetic_version, options->has_narrow_cache);
  command.add_option("--layer-count", options->layer_count, "Replaces the preset's layer count")
      ->check(CLI::Range(1U, model::ModelConfig::kMaxLayerCount));
  command
      .add_option("--vocabulary-size", options->vocabulary_size,
                  "Replaces the preset's vocabulary size")
      ->check(CLI::Range(512U, 1U << 18));
  command.add_option("--output", options->output_directory, "Model directory to write")->required();
  return [options] { return RunGenerate(*options); };
}

void PrintLoss(std::string_view subject, std::string_view text_kind,
               const model::QuantizationLoss& loss) {
  fmt::print(
      "loss {} on {} {} tokens: KL divergence {:.4f} nats, perplexity {:+.1f}%, same top token "
      "{:.1f}%\n",
      subject, loss.GetTokenCount(), text_kind, loss.GetDivergence(),
      100 * (loss.GetPerplexityRatio() - 1), 100 * loss.GetTopTokenAgreement());
}

void PrintImportLoss(const model::ImportLoss& loss) {
  PrintLoss("of the 8-bit model against the float model", "built-in", loss.against_float);
  if (loss.against_eight_bits)
    PrintLoss("against the 8-bit model", "held-out", *loss.against_eight_bits);
}

Status RunImport(const model::ImportOptions& options) {
  ThreadPool pool;
  CODEDLM_ASSIGN_OR_RETURN(const model::ImportLoss loss, model::ImportModel(options, pool));
  CODEDLM_RETURN_IF_ERROR(PrintModelSummary(options.output_directory));
  PrintImportLoss(loss);
  return {};
}

CommandRegistration::Action DefineImport(CLI::App& command) {
  auto options = std::make_shared<model::ImportOptions>();
  options->on_message = [](const std::string& message) { fmt::print(stderr, "{}\n", message); };
  command.add_option("source", options->source_directory, "Hugging Face safetensors directory")
      ->required();
  command.add_option("--weight-bits", options->weight_bits, "Bits per weight")
      ->check(CLI::IsMember({4, 5, 8}))
      ->capture_default_str();
  DefineArithmeticOptions(command, options->arithmetic_version, options->has_narrow_cache);
  command.add_option("--calibration-file", options->calibration_path,
                     "UTF-8 text to calibrate on; default: text that the model samples");
  command
      .add_option("--max-divergence", options->max_divergence,
                  "Fail if the model's KL divergence from the float model exceeds these nats")
      ->check(CLI::Range(1e-6, 1e3))
      ->capture_default_str();
  command
      .add_option("--max-context", options->max_context_length,
                  "Limit the model's context to this many tokens; default: the source's context")
      ->check(CLI::Range(2U, model::ModelConfig::kMaxContextLength));
  command.add_flag("--trust-adapter-base", options->trusts_adapter_base,
                   "Merge a LoRA adapter without comparing the weights with its base model");
  command.add_option("--name", options->name, "Model name in the API; default: from the source");
  command.add_option("--output", options->output_directory, "Model directory to write")->required();
  return [options, width_option = command.get_option("--weight-bits")] {
    options->falls_back_to_eight_bits = width_option->empty();
    return RunImport(*options);
  };
}

const CommandRegistration kGenerateCommand("model generate", "Write a model with random weights",
                                           DefineGenerate);
const CommandRegistration kImportCommand("model import", "Convert a Hugging Face model",
                                         DefineImport);

}  // namespace
}  // namespace codedlm::cli
