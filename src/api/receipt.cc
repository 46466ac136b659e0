#include "api/receipt.h"

#include <algorithm>
#include <set>

#include "api/answer_format.h"
#include "base/base64.h"
#include "base/parameter_error.h"
#include "coordinator/control/state/audit_schema.h"
#include "sampling/token_sampler.h"
#include "station/certificates.h"
#include "station/node_signature.h"

namespace codedlm::api {
namespace {

Result<std::string> ReadReceiptText(const Json& object, std::string_view name) {
  const Json& value = GetMember(object, name);
  if (!value.is_string()) return MakeParameterError(name, "a string", value);
  return value.get<std::string>();
}

Result<std::string> ReadReceiptBytes(const Json& object, std::string_view name) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, ReadReceiptText(object, name));
  std::optional<std::string> bytes = DecodeBase64(text);
  if (!bytes) return MakeParameterError(name, "base64 text", Json(text));
  return *std::move(bytes);
}

Result<std::vector<TokenId>> ReadReceiptTokens(const Json& object, std::string_view name) {
  const Json& value = GetMember(object, name);
  const auto is_token = [](const Json& token) {
    return token.is_number_unsigned() && token <= UINT32_MAX;
  };
  if (!value.is_array() || value.empty() || !std::all_of(value.begin(), value.end(), is_token))
    return MakeParameterError(name, "an array of token ids", value);
  return value.get<std::vector<TokenId>>();
}

Result<coordinator::RequestSpec> ReadReceiptSpec(const Json& object) {
  coordinator::RequestSpec spec;
  CODEDLM_ASSIGN_OR_RETURN(spec.user, ReadReceiptText(object, "user"));
  CODEDLM_ASSIGN_OR_RETURN(spec.prompt, ReadReceiptTokens(GetMember(object, "request"), "prompt"));
  CODEDLM_ASSIGN_OR_RETURN(spec.api_options, ReadReceiptBytes(object, "encoded_options"));
  CODEDLM_ASSIGN_OR_RETURN(const std::string bytes, ReadReceiptBytes(object, "encoded_parameters"));
  CODEDLM_ASSIGN_OR_RETURN(spec.parameters, sampling::DecodeInferenceParameters(bytes));
  return spec;
}

Result<coordinator::RequestRecord> ReadReceiptRequest(const Json& object) {
  coordinator::RequestRecord request;
  CODEDLM_ASSIGN_OR_RETURN(request.id, ReadReceiptText(object, "id"));
  CODEDLM_ASSIGN_OR_RETURN(request.spec, ReadReceiptSpec(object));
  CODEDLM_ASSIGN_OR_RETURN(request.answer, ReadReceiptTokens(object, "token_ids"));
  CODEDLM_ASSIGN_OR_RETURN(const std::string digest_text, ReadReceiptText(object, "model_digest"));
  const std::optional<Digest> digest = ParseHexDigest(digest_text);
  if (!digest)
    return MakeParameterError("model_digest", "64 hexadecimal digits", Json(digest_text));
  request.model_digest = *digest;
  const Json& created = GetMember(object, "created");
  if (!created.is_number_integer()) return MakeParameterError("created", "an integer", created);
  request.created_unix_seconds = created.get<int64_t>();
  request.state = GetMember(object, "finish_reason") == "length"
                      ? coordinator::RequestState::kLengthReached
                      : coordinator::RequestState::kStopped;
  return request;
}

// No signature covers a certificate's PEM text, so only one form of it is valid.
Result<station::CertificateChain> ParseReceiptCertificate(const std::string& text) {
  CODEDLM_ASSIGN_OR_RETURN(station::CertificateChain chain, station::ParseCertificates(text));
  if (station::FormatCertificate(*chain.front()) == text) return chain;
  return MakeError(StatusCode::kCorruption, "the PEM text of a certificate was changed");
}

}  // namespace

std::optional<ApiError> FindReceiptError(const coordinator::RequestRecord& request) {
  const coordinator::AuditState state = request.GetAuditState();
  if (state == coordinator::AuditState::kFailed)
    return ApiError{409, "audit_failed", request.audit.reason};
  if (request.IsFinished() && !request.HasResult())
    return ApiError{409, "no_receipt", "only a completed request has a receipt"};
  if (state == coordinator::AuditState::kPending)
    return ApiError{409, "audit_pending", "the answer has not been audited yet"};
  if (state == coordinator::AuditState::kPassed) return std::nullopt;
  const std::string& reason = request.audit.reason;
  return ApiError{409, "no_receipt", reason.empty() ? "the answer is not audited" : reason};
}

Receipt MakeReceipt(const coordinator::RequestRecord& request,
                    const std::vector<coordinator::AuditSigner>& signers, std::string authority) {
  Receipt receipt{.request = request, .authority = std::move(authority)};
  for (const auto& [id, report] : request.audit.reports) {
    if (!report.signature.empty() && report.signer_index < signers.size())
      receipt.signatures.push_back({signers[report.signer_index], report.signature});
  }
  return receipt;
}

Json FormatReceipt(const coordinator::ServedModel& model, const Receipt& receipt) {
  const coordinator::RequestSpec& spec = receipt.request.spec;
  std::string prompt;
  for (const TokenId token : spec.prompt) prompt += model.codec.GetTokenSpelling(token);
  Json body = {
      {"object", "receipt"},
      {"version", kReceiptVersion},
      {"user", spec.user},
      {"station", receipt.signatures.front().signer.station_name},
      {"prompt", prompt},
      {"encoded_parameters", EncodeBase64(sampling::EncodeInferenceParameters(spec.parameters))},
      {"encoded_options", EncodeBase64(spec.api_options)},
      {"authority", receipt.authority}};
  const Json state = FormatRequestState(model, receipt.request);
  for (const char* name : {"id", "created", "model_digest", "request", "token_ids", "text",
                           "reasoning_content", "tool_calls", "finish_reason"}) {
    if (state.contains(name)) body[name] = state[name];
  }
  for (const auto& [signer, signature] : receipt.signatures) {
    body["signatures"].push_back({{"station", signer.station_name},
                                  {"certificate", signer.certificate},
                                  {"signature", EncodeBase64(signature)}});
  }
  return body;
}

Result<Receipt> ParseReceipt(const Json& object) {
  if (const Json& version = GetMember(object, "version"); version != kReceiptVersion)
    return MakeParameterError("version", fmt::format("{}", kReceiptVersion), version);
  Receipt receipt;
  CODEDLM_ASSIGN_OR_RETURN(receipt.request, ReadReceiptRequest(object));
  CODEDLM_ASSIGN_OR_RETURN(receipt.authority, ReadReceiptText(object, "authority"));
  const Json& signatures = GetMember(object, "signatures");
  if (!signatures.is_array()) return MakeParameterError("signatures", "an array", signatures);
  for (const Json& entry : signatures) {
    auto& [signer, signature] = receipt.signatures.emplace_back();
    CODEDLM_ASSIGN_OR_RETURN(signer.station_name, ReadReceiptText(entry, "station"));
    CODEDLM_ASSIGN_OR_RETURN(signer.certificate, ReadReceiptText(entry, "certificate"));
    CODEDLM_ASSIGN_OR_RETURN(signature, ReadReceiptBytes(entry, "signature"));
  }
  return receipt;
}

Result<std::vector<uint32_t>> VerifyReceiptSignatures(const Receipt& receipt) {
  CODEDLM_ASSIGN_OR_RETURN(const auto authority, ParseReceiptCertificate(receipt.authority));
  if (!station::IsSignedBy(*authority.front(), *authority.front()))
    return MakeError(StatusCode::kCorruption, "'authority' does not match its own signature");
  std::set<uint32_t> ids;
  for (const auto& [signer, signature] : receipt.signatures) {
    CODEDLM_ASSIGN_OR_RETURN(const auto chain, ParseReceiptCertificate(signer.certificate));
    X509& certificate = *chain.front();
    const auto identity = net::ReadPeerIdentity(certificate, net::NodeRole::kCoordinator);
    if (!identity || !station::IsSignedBy(certificate, *authority.front())) {
      return MakeError(StatusCode::kCorruption,
                       "a signature is from no coordinator of the station's authority");
    }
    const Digest digest = coordinator::ComputeReceiptDigest(receipt.request, signer.station_name);
    if (!station::VerifyWithCertificate(certificate, kReceiptPurpose, ViewText(digest),
                                        signature)) {
      return MakeError(StatusCode::kCorruption,
                       "the signature of coordinator {} does not match the receipt's content",
                       identity->index);
    }
    ids.insert(identity->index);
  }
  if (ids.size() < 2) {
    return MakeError(StatusCode::kCorruption,
                     "a receipt needs the signatures of 2 coordinators, but this has {}",
                     ids.size());
  }
  return std::vector(ids.begin(), ids.end());
}

Status CheckReceiptRequest(const coordinator::ServedModel& model,
                           const coordinator::RequestRecord& request) {
  if (request.model_digest != model.digest) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer is from model {}, but the given model is {}",
                     FormatHex(request.model_digest), FormatHex(model.digest));
  }
  const coordinator::RequestSpec& spec = request.spec;
  CODEDLM_RETURN_IF_ERROR(sampling::CheckInferenceParameters(model.codec, spec.parameters));
  if (std::max(std::ranges::max(spec.prompt), std::ranges::max(request.answer)) >=
          model.codec.GetVocabularySize() ||
      request.answer.size() > spec.parameters.max_token_count ||
      spec.prompt.size() + spec.parameters.max_token_count > model.codec.GetContextLength()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the tokens exceed the model's vocabulary, its context or max_tokens");
  }
  return {};
}

Status CheckDerivedMembers(const coordinator::ServedModel& model, const Receipt& receipt,
                           const Json& object) {
  // Formatting replaces the bytes of a text that are not UTF-8.
  CODEDLM_ASSIGN_OR_RETURN(const Json expected,
                           ParseJsonObject(FormatJson(FormatReceipt(model, receipt))));
  for (const Json* members : {&expected, &object}) {
    for (const auto& [name, value] : members->items()) {
      if (GetMember(expected, name) != GetMember(object, name)) {
        return MakeError(StatusCode::kCorruption, "the member {} differs from what was signed",
                         AbbreviateJson(name));
      }
    }
  }
  return {};
}

}  // namespace codedlm::api
