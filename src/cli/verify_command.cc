#include <fmt/format.h>

#include <memory>

#include "api/receipt.h"
#include "base/file.h"
#include "cli/command.h"
#include "model/model_text.h"
#include "model/reference_generator.h"
#include "station/certificates.h"

namespace codedlm::cli {
namespace {

struct VerifyOptions {
  std::filesystem::path file;
  std::filesystem::path model_directory;
  std::filesystem::path ca_file;
  size_t thread_count = GetAvailableCpuCount();
};

class ReceiptVerifier {
 public:
  // An empty `authority_fingerprint` accepts every station.
  ReceiptVerifier(const model::Model& model, text::TextCodec codec, size_t thread_count,
                  std::string authority_fingerprint)
      : model_(model),
        served_{model.GetName(), model.GetDigest(), std::move(codec)},
        pool_(thread_count),
        authority_fingerprint_(std::move(authority_fingerprint)) {}

  Status VerifyReceipt(const Json& object) {
    CODEDLM_ASSIGN_OR_RETURN(const api::Receipt receipt, api::ParseReceipt(object));
    CODEDLM_ASSIGN_OR_RETURN(const std::vector<uint32_t> ids, VerifyReceiptSignatures(receipt));
    CODEDLM_ASSIGN_OR_RETURN(const auto authority, station::ParseCertificates(receipt.authority));
    const std::string fingerprint = GetAuthorityFingerprint(*authority.front());
    if (!authority_fingerprint_.empty() && fingerprint != authority_fingerprint_)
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
        authority_fingerprint_.empty() ? " Give --ca-file to check that authority." : "");
    return {};
  }

  // For a turn of the chat page's export.
  Status VerifyTurn(const Json& turn) {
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
    }
    for (const auto& [name, receipt_name] :
         {std::pair("answer", "text"), std::pair("reasoning", "reasoning_content")}) {
      if (GetMember(turn, name) != JoinTexts(requests, receipt_name))
        return MakeError(StatusCode::kCorruption, "its '{}' differs from that of its receipts",
                         name);
    }
    return CheckQuestion(GetMember(turn, "question"), requests[0]["receipt"]["prompt"]);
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

  // As the page does, which removes a character that the limit has cut before it continues.
  static std::string JoinTexts(const Json& requests, const char* name) {
    constexpr std::string_view kReplacementCharacter = "\uFFFD";
    std::string text;
    for (const Json& request : requests) {
      if (text.ends_with(kReplacementCharacter))
        text.resize(text.size() - kReplacementCharacter.size());
      text += request["receipt"].value(name, "");
    }
    return text;
  }

  // A template may trim the question, and a tokenizer may normalize it.
  Status CheckQuestion(const Json& question, const std::string& prompt) const {
    if (!question.is_string()) return MakeError(StatusCode::kInvalidArgument, "it has no question");
    const std::string text = CLI::detail::trim_copy(question.get<std::string>());
    std::string normalized_text;
    if (const auto tokens = served_.codec.EncodePrompt(text); tokens.IsOk()) {
      for (const TokenId token : *tokens) normalized_text += served_.codec.GetTokenBytes(token);
    }
    for (const std::string& form : {text, CLI::detail::trim_copy(normalized_text)}) {
      if (!form.empty() && prompt.find(form) != std::string::npos) return {};
    }
    return MakeError(StatusCode::kCorruption, "its 'question' is not in the prompt of its receipt");
  }

  const model::Model& model_;
  coordinator::ServedModel served_;
  ThreadPool pool_;
  std::string authority_fingerprint_;
  std::optional<model::ReferenceGenerator> reference_;
};

// Checks every turn, so that one without a receipt does not hide the result of the others.
Status VerifyExport(const Json& turns, ReceiptVerifier& verifier) {
  if (!turns.is_array() || turns.empty())
    return MakeError(StatusCode::kInvalidArgument, "the export has no turns");
  size_t failure_count = 0;
  for (size_t index = 0; index < turns.size(); ++index) {
    const Status status = verifier.VerifyTurn(turns[index]);
    if (status.IsOk()) continue;
    fmt::print("turn {} is not verified: {}\n", index + 1, status.GetMessage());
    ++failure_count;
  }
  if (failure_count == 0) return {};
  return MakeError(StatusCode::kCorruption, "{} of {} turns failed", failure_count, turns.size());
}

Status VerifyFile(const VerifyOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(options.file));
  CODEDLM_ASSIGN_OR_RETURN(const Json root, ParseJsonObject(ViewText(bytes)));
  const bool is_export = GetMember(root, "format") == "codedlm-chat";
  if (!is_export && GetMember(root, "object") != "receipt") {
    return MakeError(StatusCode::kInvalidArgument,
                     "it is neither a receipt nor an export of the chat page");
  }
  std::string fingerprint;
  if (!options.ca_file.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(const auto authority, station::ReadCertificate(options.ca_file));
    fingerprint = ReceiptVerifier::GetAuthorityFingerprint(*authority);
  }
  CODEDLM_ASSIGN_OR_RETURN(const model::Model model, model::Model::Open(options.model_directory));
  CODEDLM_ASSIGN_OR_RETURN(text::TextCodec codec, model::LoadTextCodec(model));
  ReceiptVerifier verifier(model, std::move(codec), options.thread_count, fingerprint);
  return is_export ? VerifyExport(GetMember(root, "turns"), verifier)
                   : verifier.VerifyReceipt(root);
}

CommandRegistration::Action DefineVerify(CLI::App& command) {
  auto options = std::make_shared<VerifyOptions>();
  command.add_option("FILE", options->file, "A receipt, or an export of the chat page")->required();
  command.add_option("--model", options->model_directory, "Model directory")->required();
  command.add_option("--ca-file", options->ca_file,
                     "The station's coordinator-ca.pem; without it, any station may have signed");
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
