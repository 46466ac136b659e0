#include <fmt/format.h>

#include <memory>
#include <set>

#include "api/chat_export.h"
#include "api/receipt.h"
#include "base/file.h"
#include "cli/command.h"
#include "model/model_text.h"
#include "model/reference_generator.h"
#include "schema/exact_json.h"
#include "station/certificates.h"

namespace codedlm::cli {
namespace {

struct VerifyOptions {
  std::filesystem::path file;
  std::filesystem::path model_directory;
  std::vector<std::filesystem::path> ca_files;
  std::string system_prompt;
  size_t thread_count = GetAvailableCpuCount();
};

class ReceiptVerifier {
 public:
  // An empty `authority_fingerprints` accepts every station.
  ReceiptVerifier(const model::Model& model, text::TextCodec codec, size_t thread_count,
                  std::set<std::string> authority_fingerprints)
      : model_(model),
        served_{model.GetName(), model.GetDigest(), std::move(codec)},
        pool_(thread_count),
        authority_fingerprints_(std::move(authority_fingerprints)) {}

  Status VerifyReceipt(const Json& object) {
    CODEDLM_ASSIGN_OR_RETURN(const api::Receipt receipt, api::ParseReceipt(object));
    CODEDLM_ASSIGN_OR_RETURN(const std::vector<uint32_t> ids, VerifyReceiptSignatures(receipt));
    CODEDLM_ASSIGN_OR_RETURN(const auto authority, station::ParseCertificates(receipt.authority));
    const std::string fingerprint = GetAuthorityFingerprint(*authority.front());
    if (!authority_fingerprints_.empty() && !authority_fingerprints_.contains(fingerprint))
      return MakeError(StatusCode::kCorruption, "it is from another station than --ca-file");
    const coordinator::RequestRecord& request = receipt.request;
    CODEDLM_RETURN_IF_ERROR(api::CheckReceiptRequest(served_, request));
    CODEDLM_RETURN_IF_ERROR(CheckDerivedMembers(served_, receipt, object));
    CODEDLM_RETURN_IF_ERROR(ReplayAnswer(request));
    fmt::print(
        "verified: request {} of user {} at station {}, created at Unix time {}\n"
        "  The model gives the same {} tokens.\n"
        "  Coordinators {} of the authority {} have signed it.{}\n",
        AbbreviateJson(request.id), FormatJson(request.spec.user), FormatJson(object["station"]),
        request.created_unix_seconds, request.answer.size(), fmt::join(ids, " and "), fingerprint,
        authority_fingerprints_.empty() ? " Give --ca-file to check that authority." : "");
    return {};
  }

  // For a turn of the chat page's export.
  Status VerifyTurn(const Json& turns, size_t turn_index, std::string_view system_prompt) {
    const Json& turn = turns[turn_index];
    const Json& requests = GetMember(turn, "requests");
    if (!requests.is_array() || requests.empty())
      return MakeError(StatusCode::kInvalidArgument, "it has no request");
    for (const Json& request : requests) {
      const Json& receipt = GetMember(request, "receipt");
      if (!receipt.is_object()) {
        return MakeError(StatusCode::kInvalidArgument,
                         "request {} has no receipt, so its answer cannot be checked",
                         AbbreviateJson(GetMember(request, "id")));
      }
      CODEDLM_RETURN_IF_ERROR(VerifyReceipt(receipt));
      CODEDLM_RETURN_IF_ERROR(api::CheckExportedRequest(request));
      if (!request_ids_.insert(FormatJson(receipt["id"])).second) {
        return MakeError(StatusCode::kCorruption, "the export repeats request {}",
                         AbbreviateJson(receipt["id"]));
      }
    }
    CODEDLM_RETURN_IF_ERROR(api::CheckExportedAnswer(turn));
    if (turn["outcome"] == "incomplete")
      fmt::print("  Turn {} is incomplete, and no receipt proves its error.\n", turn_index + 1);
    for (size_t index = 0; index < requests.size(); ++index) {
      CODEDLM_RETURN_IF_ERROR(
          api::CheckExportedPrompt(served_.codec, system_prompt, turns, turn_index, index));
    }
    if (const size_t count = requests[0]["first_turn_index"]; count > 0) {
      fmt::print("  The prompt of turn {} starts at turn {}, and proves no turn before that.\n",
                 turn_index + 1, count + 1);
    }
    return {};
  }

  static std::string GetAuthorityFingerprint(const X509& authority) {
    return FormatHex(ComputeDigest(ViewBytes(station::FormatCertificate(authority))));
  }

 private:
  Status ReplayAnswer(const coordinator::RequestRecord& request) {
    if (!reference_) {
      CODEDLM_ASSIGN_OR_RETURN(reference_, model::ReferenceGenerator::Create(model_, pool_));
    }
    std::vector<TokenId> answer;
    std::optional<sampling::FinishReason> finish_reason;
    reference_->AddJob(
        {.prompt = request.spec.prompt,
         .parameters = request.spec.parameters,
         .expected_answer = request.answer,
         .on_token = [&](const auto& sampled) { finish_reason = sampled.finish_reason; },
         .on_answer = [&](std::vector<TokenId> tokens) { answer = std::move(tokens); }});
    while (reference_->GetUnfinishedJobCount() > 0) CODEDLM_RETURN_IF_ERROR(reference_->RunStep());
    const bool is_stopped = request.state == coordinator::RequestState::kStopped;
    if (answer == request.answer &&
        finish_reason ==
            (is_stopped ? sampling::FinishReason::kStop : sampling::FinishReason::kLength)) {
      return {};
    }
    return MakeError(StatusCode::kCorruption,
                     "the model gives another answer from token index {} on",
                     std::ranges::mismatch(answer, request.answer).in1 - answer.begin());
  }

  const model::Model& model_;
  coordinator::ServedModel served_;
  ThreadPool pool_;
  std::set<std::string> authority_fingerprints_;
  std::optional<model::ReferenceGenerator> reference_;
  std::set<std::string> request_ids_;  // Of the turns so far.
};

// Checks every turn, so that one without a receipt does not hide the result of the others.
Status VerifyExport(const Json& turns, std::string_view system_prompt, ReceiptVerifier& verifier) {
  if (!turns.is_array() || turns.empty())
    return MakeError(StatusCode::kInvalidArgument, "the export has no turns");
  size_t failure_count = 0;
  for (size_t index = 0; index < turns.size(); ++index) {
    const Status status = verifier.VerifyTurn(turns, index, system_prompt);
    if (status.IsOk()) continue;
    fmt::print("turn {} is not verified: {}\n", index + 1, status.GetMessage());
    ++failure_count;
  }
  if (failure_count == 0) return {};
  return MakeError(StatusCode::kCorruption, "{} of {} turns failed", failure_count, turns.size());
}

// A reader of the file may see the first value of a repeated name, whereas the parser keeps the
// last.
Status CheckUniqueNames(std::string_view text) {
  schema::MemberInfo members;
  if (!schema::ParseExactJson(text, schema::kMaxAnswerDepth, &members))
    return MakeError(StatusCode::kInvalidArgument, "it is not exactly one JSON value");
  if (!members.repeated_name) return {};
  return MakeError(StatusCode::kCorruption, "an object repeats the name {}",
                   AbbreviateJson(*members.repeated_name));
}

Status VerifyFile(const VerifyOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(options.file));
  CODEDLM_ASSIGN_OR_RETURN(const Json root, ParseJsonObject(ViewText(bytes)));
  CODEDLM_RETURN_IF_ERROR(CheckUniqueNames(ViewText(bytes)));
  const bool is_export = GetMember(root, "format") == "codedlm-chat";
  if (!is_export && GetMember(root, "object") != "receipt") {
    return MakeError(StatusCode::kInvalidArgument,
                     "it is neither a receipt nor an export of the chat page");
  }
  std::set<std::string> fingerprints;
  for (const std::filesystem::path& path : options.ca_files) {
    CODEDLM_ASSIGN_OR_RETURN(const auto authority, station::ReadCertificate(path));
    fingerprints.insert(ReceiptVerifier::GetAuthorityFingerprint(*authority));
  }
  CODEDLM_ASSIGN_OR_RETURN(const model::Model model, model::Model::Open(options.model_directory));
  CODEDLM_ASSIGN_OR_RETURN(text::TextCodec codec, model::LoadTextCodec(model));
  ReceiptVerifier verifier(model, std::move(codec), options.thread_count, fingerprints);
  return is_export ? VerifyExport(GetMember(root, "turns"), options.system_prompt, verifier)
                   : verifier.VerifyReceipt(root);
}

CommandRegistration::Action DefineVerify(CLI::App& command) {
  auto options = std::make_shared<VerifyOptions>();
  command.add_option("FILE", options->file, "A receipt, or an export of the chat page")->required();
  command.add_option("--model", options->model_directory, "Model directory")->required();
  command
      .add_option(
          "--ca-file", options->ca_files,
          "A station's coordinator-ca.pem; repeatable. Without it, any station may have signed")
      ->allow_extra_args(false);
  command.add_option("--system-prompt", options->system_prompt,
                     "The station's system_prompt, if the chat template puts it into a question");
  command.add_option("--threads", options->thread_count, "Thread count; default: all CPUs")
      ->check(CLI::Range(1, 1024));
  return [options] {
    return VerifyFile(*options).AddContext(
        fmt::format("{} is not verified", options->file.string()));
  };
}

const CommandRegistration kVerifyCommand(
    "verify", "Check an answer's receipt offline, and compute the answer again", DefineVerify);

}  // namespace
}  // namespace codedlm::cli
