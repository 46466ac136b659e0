#include "model/import/importer.h"

#include <algorithm>
#include <limits>
#include <optional>

#include "base/json.h"
#include "model/default_precision.h"
#include "model/import/calibration_text.h"
#include "model/import/float_reference.h"
#include "model/import/precision_selection.h"
#include "model/import/source_directory.h"
#include "model/import/source_layers.h"
#include "model/import/tensor_importer.h"
#include "model/model_directory_lock.h"
#include "model/model_sections.h"
#include "request/completion_request.h"

namespace codedlm::model {
namespace {

// The relative durations of the phases, measured on layers of a model of 14 billion weights.
constexpr double kEightBitConversionCost = 20;
constexpr double kSamplingCost = 15;
constexpr double kCalibrationCost = 28;
constexpr double kRefinementCost = 12;
constexpr double kConversionCost = 22;
constexpr double kEvaluationCost = 4;
constexpr double kFloatComparisonCost = 20;  // An estimate.

double ComputeTotalCost(const ImportOptions& options) {
  if (options.weight_bits == 8) return kConversionCost + kFloatComparisonCost;
  return kEightBitConversionCost + (options.calibration_path.empty() ? kSamplingCost : 0) +
         kCalibrationCost + (options.weight_bits == 5 ? kRefinementCost : 0) + kConversionCost +
         2 * kEvaluationCost + kFloatComparisonCost;
}

// A directory for a model that is not yet, or never, the result. Is deleted with its content.
class StagingDirectory {
 public:
  explicit StagingDirectory(std::filesystem::path path) : path_(std::move(path)) {}
  StagingDirectory(const StagingDirectory&) = delete;
  StagingDirectory& operator=(const StagingDirectory&) = delete;
  ~StagingDirectory() {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Returns fewer and longer sequences, in which most positions attend to narrow blocks.
TokenSequences JoinSequences(const TokenSequences& sequences, size_t max_length) {
  TokenSequences joined(1);
  for (const std::vector<TokenId>& tokens : sequences) {
    if (joined.back().size() + tokens.size() > max_length) joined.emplace_back();
    joined.back().insert(joined.back().end(), tokens.begin(), tokens.end());
  }
  return joined;
}

std::string_view GetDivergenceAdvice(const ModelConfig& config) {
  if (config.has_narrow_cache) return ". --no-narrow-cache may help";
  if (config.has_qkv_bias && config.arithmetic_version == 1) {
    return ". With large key biases, a lower --max-context may help";
  }
  return "";
}

constexpr std::string_view kStagingDirectoryName = "import.partial";

class Importer {
 public:
  Importer(const ImportOptions& options, SourceConfig config, Checkpoint checkpoint, Bytes bundle,
           ThreadPool& pool)
      : options_(options),
        config_(std::move(config)),
        checkpoint_(std::move(checkpoint)),
        bundle_(std::move(bundle)),
        pool_(pool),
        progress_(options.on_message, ComputeTotalCost(options)) {}

  Result<ImportLoss> ImportModel() {
    // Calibration shortens its texts after encoding them, so the codec needs no context limit.
    CODEDLM_ASSIGN_OR_RETURN(const text::TextCodec codec,
                             text::TextCodec::Load(bundle_, config_.model.vocabulary_size,
                                                   std::numeric_limits<uint32_t>::max()));
    if (!codec.GetChatSupport().IsOk()) {
      progress_.ReportMessage(fmt::format("warning: chat requests will be refused: {}",
                                          codec.GetChatSupport().GetMessage()));
    }
    CODEDLM_RETURN_IF_ERROR(
        request::ParseCompletionRequest(R"({"prompt": [0], "max_tokens": 1})", codec)
            .GetStatus()
            .AddContext("the decoding settings of generation_config.json or config.json"));
    if (config_.is_multimodal)
      progress_.ReportMessage("importing the text model without the vision model");
    if (checkpoint_.has_adapter) progress_.ReportMessage("merging the directory's LoRA adapter");
    if (!options_.calibration_path.empty()) {
      Result<CalibrationText> text =
          ReadCalibrationText(options_.calibration_path, codec, config_.model.context_length);
      CODEDLM_RETURN_IF_ERROR(text.GetStatus().AddContext(
          fmt::format("calibration file {}", options_.calibration_path.string())));
      text_ = *std::move(text);
    }
    CODEDLM_ASSIGN_OR_RETURN(comparison_tokens_,
                             EncodeComparisonText(codec, config_.model.context_length));
    CODEDLM_ASSIGN_OR_RETURN(const File lock, LockModelDirectory(options_.output_directory));
    if (options_.weight_bits != 8) CODEDLM_RETURN_IF_ERROR(CalibrateModel(codec));
    progress_.BeginPhase(fmt::format("converting to {} bits", options_.weight_bits),
                         kConversionCost);
    const StagingDirectory staging(options_.output_directory / kStagingDirectoryName);
    CODEDLM_RETURN_IF_ERROR(WriteModel(config_, staging.GetPath()));
    calibrations_.clear();
    CODEDLM_ASSIGN_OR_RETURN(const auto runner, BatchRunner::Open(staging.GetPath(), pool_));
    CODEDLM_RETURN_IF_ERROR(options_.weight_bits == 8 ? CompareWithFloatModel(*runner)
                                                      : MeasureLoss(*runner));
    CODEDLM_RETURN_IF_ERROR(RenameDurably(staging.GetPath() / kModelFileName,
                                          options_.output_directory / kModelFileName));
    return std::move(loss_);
  }

  // Whether ImportModel has failed only because of the rounding to fewer than 8 bits.
  bool NeedsMoreBits() const { return needs_more_bits_; }

 private:
  Status WriteModel(const SourceConfig& config, const std::filesystem::path& directory) {
    const std::string name =
        options_.name.empty() ? GetDefaultModelName(options_.source_directory) : options_.name;
    CODEDLM_ASSIGN_OR_RETURN(const auto writer,
                             ModelFileWriter::Create(directory, name, config.model));
    CODEDLM_RETURN_IF_ERROR(writer->AddSection(kTextBundleSection, bundle_));
    CODEDLM_RETURN_IF_ERROR(
        ImportTensors(config, checkpoint_, calibrations_, pool_, progress_, *writer));
    return writer->Commit();
  }

  // The file has no name once it is open, so its space is freed however the import ends.
  Result<std::unique_ptr<BatchRunner>> CreateEightBitModel() {
    progress_.BeginPhase("converting to 8 bits for calibration", kEightBitConversionCost);
    SourceConfig config = config_;
    SetDefaultPrecision(8, config.model);
    // Calibration needs the original value channels, which the narrow cache would round coarsely.
    config.rotates_values = config.model.has_narrow_cache = false;
    const StagingDirectory staging(options_.output_directory / kStagingDirectoryName);
    CODEDLM_RETURN_IF_ERROR(WriteModel(config, staging.GetPath()));
    return BatchRunner::Open(staging.GetPath(), pool_);
  }

  Status CalibrateModel(const text::TextCodec& codec) {
    CODEDLM_ASSIGN_OR_RETURN(const auto runner, CreateEightBitModel());
    CODEDLM_RETURN_IF_ERROR(CompareWithFloatModel(*runner));
    if (options_.calibration_path.empty()) {
      progress_.BeginPhase("sampling calibration text", kSamplingCost);
      CODEDLM_ASSIGN_OR_RETURN(text_, SampleCalibrationText(codec, *runner, progress_));
    }
    progress_.BeginPhase("calibrating the matrices", kCalibrationCost);
    CODEDLM_ASSIGN_OR_RETURN(calibrations_,
                             CalibrateInputs(*runner, text_.calibration, pool_, progress_));
    if (options_.weight_bits == 5) {
      progress_.BeginPhase("searching for sensitive matrices", kRefinementCost);
      CODEDLM_RETURN_IF_ERROR(RefinePrecisions(*runner, text_.calibration, calibrations_, pool_,
                                               progress_, config_.model.matrix_precisions));
    }
    progress_.BeginPhase("running the 8-bit model on held-out text", kEvaluationCost);
    if (config_.model.has_narrow_cache) {
      text_.held_out = JoinSequences(text_.held_out, config_.model.context_length);
    }
    CODEDLM_RETURN_IF_ERROR(runner->RunSequences(text_.held_out));
    for (size_t index = 0; index < text_.held_out.size(); ++index) {
      const std::span<const int32_t> logits = runner->GetLogits(index);
      eight_bit_logits_.emplace_back(logits.begin(), logits.end());
    }
    return {};
  }

  // Queries, keys and values are rounded to 8 bits at every width, so only this comparison shows
  // their loss.
  Status CompareWithFloatModel(BatchRunner& runner) {
    progress_.BeginPhase("comparing with the float model", kFloatComparisonCost);
    CODEDLM_ASSIGN_OR_RETURN(
        const std::vector<int32_t> float_logits,
        ComputeFloatLogits(config_, checkpoint_, comparison_tokens_, pool_, progress_));
    CODEDLM_RETURN_IF_ERROR(runner.RunSequences({comparison_tokens_}));
    loss_.against_float.AddSequence(comparison_tokens_, float_logits, runner.GetLogits(0), pool_);
    const double divergence = loss_.against_float.GetDivergence();
    if (divergence <= options_.max_divergence) return {};
    return MakeError(
        StatusCode::kInvalidArgument,
        "the 8-bit model has a KL divergence of {:.4f} nats from the float model, above "
        "--max-divergence {}; this model does not fit the 8-bit activations, which "
        "every --weight-bits uses{}",
        divergence, options_.max_divergence, GetDivergenceAdvice(runner.GetConfig()));
  }

  Status MeasureLoss(BatchRunner& runner) {
    progress_.BeginPhase("measuring the loss", kEvaluationCost);
    CODEDLM_RETURN_IF_ERROR(runner.RunSequences(text_.held_out));
    QuantizationLoss& loss = loss_.against_eight_bits.emplace();
    for (size_t index = 0; index < text_.held_out.size(); ++index) {
      loss.AddSequence(text_.held_out[index], eight_bit_logits_[index], runner.GetLogits(index),
                       pool_);
    }
    const double divergence = loss_.against_float.GetDivergence() + loss.GetDivergence();
    needs_more_bits_ = divergence > options_.max_divergence;
    if (!needs_more_bits_) return {};
    return MakeError(StatusCode::kInvalidArgument,
                     "the {}-bit model has a KL divergence of {:.4f} nats from the float model, "
                     "above --max-divergence {}; --weight-bits 8 and --no-narrow-cache lose less",
                     options_.weight_bits, divergence, options_.max_divergence);
  }

  const ImportOptions& options_;
  SourceConfig config_;
  Checkpoint checkpoint_;
  Bytes bundle_;
  ThreadPool& pool_;
  ProgressReporter progress_;
  CalibrationText text_;
  std::vector<TokenId> comparison_tokens_;
  ImportLoss loss_;
  bool needs_more_bits_ = false;
  std::vector<MatrixCalibration> calibrations_;
  std::vector<std::vector<int32_t>> eight_bit_logits_;  // By held-out sequence.
};

}  // namespace

std::string GetDefaultModelName(const std::filesystem::path& source_directory) {
  std::error_code error;
  std::filesystem::path path =
      std::filesystem::absolute(source_directory, error).lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  // The cache keeps a snapshot at models--OWNER--NAME/snapshots/REVISION.
  constexpr std::string_view kPrefix = "models--";
  std::string repository = path.parent_path().parent_path().filename();
  const size_t separator = repository.find("--", kPrefix.size());
  if (path.parent_path().filename() == "snapshots" && repository.starts_with(kPrefix) &&
      separator != std::string::npos) {
    return repository.replace(separator, 2, "/").substr(kPrefix.size());
  }
  return path.filename();
}

Result<ImportLoss> ImportModel(const ImportOptions& options, ThreadPool& pool) {
  if (options.weight_bits == 8 && !options.calibration_path.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--weight-bits 8 uses no calibration; remove --calibration-file");
  }
  CODEDLM_RETURN_IF_ERROR(CheckSourceDirectory(options.source_directory));
  // Precedes config.json, which a directory with only an adapter lacks.
  CODEDLM_ASSIGN_OR_RETURN(const WeightFiles files, ListWeightFiles(options.source_directory));
  CODEDLM_ASSIGN_OR_RETURN(SourceConfig config,
                           ReadSourceConfig(options.source_directory, options.weight_bits));
  config.model.context_length = std::min(config.model.context_length, options.max_context_length);
  CODEDLM_RETURN_IF_ERROR(ChooseArithmeticVersion(options.arithmetic_version, config));
  config.rotates_values = options.arithmetic_version >= 2;
  config.model.has_narrow_cache = options.has_narrow_cache.value_or(config.model.has_narrow_cache);
  CODEDLM_ASSIGN_OR_RETURN(
      Checkpoint checkpoint,
      OpenCheckpoint(options.source_directory, files, config, options.trusts_adapter_base));
  CODEDLM_ASSIGN_OR_RETURN(Bytes bundle, text::ImportTextBundle(options.source_directory));
  Importer importer(options, std::move(config), std::move(checkpoint), std::move(bundle), pool);
  Result<ImportLoss> loss = importer.ImportModel();
  if (!importer.NeedsMoreBits() || !options.falls_back_to_eight_bits) return loss;
  if (options.on_message)
    options.on_message(
        fmt::format("importing at 8 bits, because {}", loss.GetStatus().GetMessage()));
  ImportOptions eight_bit_options = options;
  eight_bit_options.weight_bits = 8;
  eight_bit_options.calibration_path.clear();
  return ImportModel(eight_bit_options, pool);
}

}  // namespace codedlm::model
