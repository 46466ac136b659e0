#include <fmt/format.h>

#include <array>
#include <memory>

#include "api/receipt.h"
#include "base/file.h"
#include "cli/command.h"
#include "client/station_client.h"
#include "library/passage.h"
#include "model/model_text.h"
#include "model/reference_generator.h"
#include "schema/exact_json.h"
#include "station/certificates.h"

namespace codedlm::cli {
namespace {

struct VerifyOptions {
  std::filesystem::path file;
  std::filesystem::path model_directory;
  std::filesystem::path ca_file;
  size_t thread_count = GetAvailableCpuCount();
};

// What a chat template writes directly before and after each question, without outer whitespace.
struct QuestionDelimiters {
  std::string opening;
  std::string closing;
};

// Keeps what the first, a middle and the last question of a chat have in common.
Result<QuestionDelimiters> FindQuestionDelimiters(const text::TextCodec& codec) {
  const std::string marker = "Marker7391";
  const text::ChatMessage question{.role = "user", .content = marker};
  const text::ChatMessage answer{.role = "assistant", .content = "Answer"};
  const std::array messages = {question, answer, question, answer, question};
  CODEDLM_ASSIGN_OR_RETURN(const std::vector<TokenId> tokens, codec.EncodeChat(messages));
  std::string prompt;
  for (const TokenId token : tokens) prompt += codec.GetTokenSpelling(token);
  std::optional<QuestionDelimiters> common;
  for (size_t index = prompt.find(marker); index != std::string::npos;
       index = prompt.find(marker, index + 1)) {
    const std::string before = CLI::detail::trim_copy(prompt.substr(0, index));
    const std::string after = CLI::detail::trim_copy(prompt.substr(index + marker.size()));
    if (!common) common = {before, after};
    while (!before.ends_with(common->opening)) common->opening.erase(0, 1);
    while (!after.starts_with(common->closing)) common->closing.pop_back();
  }
  return common.value_or(QuestionDelimiters());
}

// The page puts attachments and library passages, which end with a line break, before a question.
bool IsLastQuestion(const std::string& prompt, const std::string& question,
                    const QuestionDelimiters& delimiters, bool may_follow_documents) {
  std::string text = CLI::detail::trim_copy(prompt.substr(0, prompt.rfind(delimiters.closing)));
  if (question.empty() || !text.ends_with(question)) return false;
  text.resize(text.size() - question.size());
  return (may_follow_documents && text.ends_with('\n')) ||
         CLI::detail::trim_copy(text).ends_with(delimiters.opening);
}

// An export repeats these members of a receipt, or has null for them.
Status CheckRepeatedMembers(const Json& request, const Json& receipt) {
  for (const char* name : {"id", "model_digest", "request", "token_ids"}) {
    const Json& value = GetMember(request, name);
    if (!value.is_null() && value != GetMember(receipt, name))
      return MakeError(StatusCode::kCorruption, "its '{}' differs from that of its receipt", name);
  }
  return {};
}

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
  Status VerifyTurn(const Json& turn, bool has_documents) {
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
      CODEDLM_RETURN_IF_ERROR(CheckRepeatedMembers(request, receipt));
    }
    CODEDLM_RETURN_IF_ERROR(CheckDocuments(turn, requests[0]["receipt"]["prompt"]));
    for (const auto& [name, receipt_name] :
         {std::pair("answer", "text"), std::pair("reasoning", "reasoning_content")}) {
      if (GetMember(turn, name) != JoinTexts(requests, receipt_name))
        return MakeError(StatusCode::kCorruption, "its '{}' differs from that of its receipts",
                         name);
    }
    return CheckQuestion(GetMember(turn, "question"), requests[0]["receipt"]["prompt"],
                         has_documents);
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

  // Fails unless `prompt` has each passage and attachment of `turn`, as the page writes them.
  Status CheckDocuments(const Json& turn, const std::string& prompt) const {
    std::vector<std::string> texts;
    for (const Json& passage : GetMember(turn, "passages")) {
      const int64_t page = ConvertToInteger(GetMember(passage, "page")).value_or(0);
      texts.push_back(
          library::FormatPassage({client::GetText(passage, "document"), static_cast<uint32_t>(page),
                                  client::GetText(passage, "text")}));
    }
    for (const Json& file : GetMember(turn, "attachments")) {
      texts.push_back(fmt::format("[File: {0}]\n{1}\n[End of file: {0}]",
                                  client::GetText(file, "name"), client::GetText(file, "text")));
    }
    for (const std::string& text : texts) {
      if (prompt.find(text) != std::string::npos) continue;
      CODEDLM_ASSIGN_OR_RETURN(const auto tokens, served_.codec.EncodeAnswerStart(text));
      std::string normalized_text;
      for (const TokenId token : tokens) normalized_text += served_.codec.GetTokenSpelling(token);
      if (prompt.find(CLI::detail::trim_copy(normalized_text)) != std::string::npos) continue;
      return MakeError(StatusCode::kCorruption, "the document text {} is not in its receipt",
                       AbbreviateJson(text));
    }
    return {};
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
  Status CheckQuestion(const Json& question, const std::string& prompt, bool has_documents) const {
    if (!question.is_string()) return MakeError(StatusCode::kInvalidArgument, "it has no question");
    const std::string text = CLI::detail::trim_copy(question.get<std::string>());
    std::string normalized_text;
    if (const auto tokens = served_.codec.EncodePrompt(text); tokens.IsOk()) {
      for (const TokenId token : *tokens) normalized_text += served_.codec.GetTokenBytes(token);
    }
    CODEDLM_ASSIGN_OR_RETURN(const auto delimiters, FindQuestionDelimiters(served_.codec));
    for (const std::string& form : {text, CLI::detail::trim_copy(normalized_text)}) {
      if (IsLastQuestion(prompt, form, delimiters, has_documents)) return {};
    }
    return MakeError(StatusCode::kCorruption, "its 'question' differs from that of its receipt");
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
  bool has_documents = false;  // A later question can carry the attachments of an earlier one.
  for (size_t index = 0; index < turns.size(); ++index) {
    has_documents |= turns[index].contains("attachments") || turns[index].contains("passages");
    const Status status = verifier.VerifyTurn(turns[index], has_documents);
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
