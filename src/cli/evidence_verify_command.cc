#include <filesystem>
#include <memory>

#include "cli/command.h"
#include "coding/evidence.h"
#include "model/model.h"

namespace codedlm::cli {
namespace {

struct EvidenceVerifyOptions {
  std::filesystem::path evidence_file;
  std::filesystem::path model_directory;
};

Status VerifyEvidenceFile(const EvidenceVerifyOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const coding::Evidence evidence,
                           coding::ReadEvidenceFile(options.evidence_file));
  CODEDLM_ASSIGN_OR_RETURN(const model::Model model, model::Model::Open(options.model_directory));
  const Result<coding::EvidenceVerdict> verdict = coding::VerifyEvidence(evidence, model);
  if (!verdict.IsOk()) {
    return verdict.GetStatus().AddContext(
        fmt::format("{} is not verified", options.evidence_file.string()));
  }
  fmt::print(
      "verified: {}\n"
      "The shares of {} other devices decode to the result recomputed from the {}.\n"
      "The accused share differs in {} of {} values; value {} is {} instead of {}.\n",
      coding::SummarizeEvidence(evidence), verdict->witness_count,
      verdict->has_miscomputed_blocks ? "stored cache blocks" : "model", verdict->wrong_value_count,
      verdict->value_count, verdict->first_wrong_index, verdict->received_value,
      verdict->expected_value);
  if (verdict->has_miscomputed_blocks) {
    fmt::print(
        "The device was given shares of those blocks, which a coordinator had miscomputed.\n");
  } else if (const auto* round = std::get_if<coding::CacheRoundDescription>(&evidence.round)) {
    fmt::print("{}\n",
               round->given_checksums.empty()
                   ? "The file does not say whether the device was given correct cache shares."
                   : "The device was given the correct cache shares.");
  }
  return {};
}

CommandRegistration::Action DefineEvidenceVerify(CLI::App& command) {
  auto options = std::make_shared<EvidenceVerifyOptions>();
  command.add_option("FILE", options->evidence_file, "Evidence file")->required();
  command.add_option("--model", options->model_directory, "Model directory of the station")
      ->required();
  return [options] { return VerifyEvidenceFile(*options); };
}

const CommandRegistration kEvidenceVerifyCommand(
    "evidence verify", "Check offline that an excluded device sent a wrong share",
    DefineEvidenceVerify);

}  // namespace
}  // namespace codedlm::cli
