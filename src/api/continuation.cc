#include "api/continuation.h"

#include <algorithm>

#include "api/continuation.pb.h"
#include "base/base64.h"
#include "base/parameter_error.h"
#include "station/node_signature.h"

namespace codedlm::api {
namespace {

constexpr std::string_view kContinuationPurpose = "continuation";

std::string EncodeTicket(const ContinuationSigner& signer,
                         const coordinator::RequestRecord& request) {
  proto::ContinuationTicket ticket;
  ticket.set_station_name(signer.station_name);
  ticket.set_certificate(station::FormatCertificate(*signer.key.certificate));
  ticket.set_request_id(request.id);
  ticket.set_created_unix_seconds(request.created_unix_seconds);
  ticket.set_model_digest(std::string(ViewText(request.model_digest)));
  ticket.mutable_prompt()->Add(request.spec.prompt.begin(), request.spec.prompt.end());
  ticket.set_parameters(sampling::EncodeInferenceParameters(request.spec.parameters));
  ticket.set_api_options(request.spec.api_options);
  ticket.set_cache_partition(request.spec.cache_partition);
  ticket.set_is_background(request.spec.is_background);
  ticket.set_requires_audit(request.audit.is_required);
  return ticket.SerializeAsString();
}

Digest ComputeSignedDigest(const Digest& ticket_digest, std::span<const TokenId> tokens,
                           std::span<const std::string> station_names) {
  Hasher hasher;
  hasher.AddBytes(ticket_digest).AddInteger(tokens.size()).AddBytes(ViewBytes(tokens));
  for (const std::string& name : station_names) hasher.AddInteger(name.size()).AddText(name);
  return hasher.FinishDigest();
}

Result<std::string> ReadBase64Member(const Json& object, std::string_view name) {
  const Json& value = GetMember(object, name);
  std::optional<std::string> bytes =
      value.is_string() ? DecodeBase64(value.get<std::string>()) : std::nullopt;
  if (!bytes) return MakeParameterError(name, "base64 text", value);
  return *std::move(bytes);
}

Status ReadAnswerMembers(const Json& object, coordinator::ContinuedAnswer& answer) {
  const Json& tokens = GetMember(object, "token_ids");
  const auto is_token = [](const Json& value) {
    return value.is_number_unsigned() && value <= UINT32_MAX;
  };
  if (!tokens.is_array() || !std::all_of(tokens.begin(), tokens.end(), is_token)) {
    return MakeParameterError("token_ids", "an array of token ids", tokens);
  }
  const Json& names = GetMember(object, "computed_at");
  if (!names.is_array() ||
      !std::all_of(names.begin(), names.end(), std::mem_fn(&Json::is_string))) {
    return MakeParameterError("computed_at", "an array of strings", names);
  }
  tokens.get_to(answer.tokens);
  names.get_to(answer.station_names);
  return {};
}

}  // namespace

std::optional<Json> ContinuationWriter::TakeUpdate(const coordinator::RequestRecord& request) {
  // The next station computes the last token itself, and so finds the outcome.
  const size_t token_count =
      request.answer.size() - (request.IsFinished() && !request.answer.empty() ? 1 : 0);
  if (ticket_digest_ && token_count <= token_count_) return std::nullopt;
  Json update;
  if (!ticket_digest_) {
    const std::string ticket = EncodeTicket(*signer_, request);
    ticket_digest_ = ComputeDigest(ViewBytes(ticket));
    update["ticket"] = EncodeBase64(ticket);
  }
  const std::span tokens = std::span(request.answer).first(token_count);
  update["token_ids"] = tokens.subspan(std::exchange(token_count_, token_count));
  update["computed_at"] = request.station_names;
  const Digest digest = ComputeSignedDigest(*ticket_digest_, tokens, request.station_names);
  update["signature"] =
      EncodeBase64(station::SignWithKey(*signer_->key.key, kContinuationPurpose, ViewText(digest)));
  return update;
}

void ContinuationWriter::AddUpdate(const coordinator::RequestRecord& request,
                                   std::optional<Json>& unsent_update) {
  std::optional<Json> update = TakeUpdate(request);
  if (!update) return;
  if (!unsent_update) unsent_update = Json{{"token_ids", Json::array()}};
  for (const Json& token : (*update)["token_ids"]) (*unsent_update)["token_ids"].push_back(token);
  update->erase("token_ids");
  unsent_update->update(*update);
}

Digest ComputeContinuationDigest(const std::string& user) {
  return Hasher().AddText("continuation by ").AddText(user).FinishDigest();
}

Result<Continuation> ParseContinuation(std::string_view body) {
  CODEDLM_ASSIGN_OR_RETURN(const Json object, ParseJsonObject(body));
  CODEDLM_ASSIGN_OR_RETURN(const std::string ticket_bytes, ReadBase64Member(object, "ticket"));
  CODEDLM_ASSIGN_OR_RETURN(std::string signature, ReadBase64Member(object, "signature"));
  proto::ContinuationTicket ticket;
  if (!ticket.ParseFromString(ticket_bytes) || !ReadDigest(ticket.model_digest())) {
    return MakeParameterError("ticket", "is not one that a stream has sent");
  }
  coordinator::ContinuedAnswer answer{ticket.request_id(), ticket.created_unix_seconds()};
  CODEDLM_RETURN_IF_ERROR(ReadAnswerMembers(object, answer));
  Result<sampling::InferenceParameters> parameters =
      sampling::DecodeInferenceParameters(ticket.parameters());
  if (!parameters.IsOk())
    return MakeParameterError("ticket", "has a parameter that this version lacks");
  const Digest digest = ComputeSignedDigest(ComputeDigest(ViewBytes(ticket_bytes)), answer.tokens,
                                            answer.station_names);
  return Continuation{
      ticket.station_name(),
      ticket.certificate(),
      std::move(signature),
      digest,
      {.cache_partition = ticket.cache_partition(),
       .prompt = {ticket.prompt().begin(), ticket.prompt().end()},
       .parameters = *std::move(parameters),
       .api_options = ticket.api_options(),
       .is_background = ticket.is_background(),
       .prompt_model_digest = ReadDigest(ticket.model_digest()),
       .continued_answer = std::make_shared<coordinator::ContinuedAnswer>(std::move(answer)),
       .requires_audit = ticket.requires_audit()}};
}

Status VerifyContinuation(const Continuation& continuation, std::string_view coordinator_ca) {
  const Result<station::CertificateChain> authority = station::ParseCertificates(coordinator_ca);
  const Result<station::CertificateChain> chain =
      station::ParseCertificates(continuation.certificate);
  if (!authority.IsOk() || !chain.IsOk() ||
      !station::IsSignedBy(*chain->front(), *authority->front()) ||
      !net::ReadPeerIdentity(*chain->front(), net::NodeRole::kCoordinator)) {
    return MakeError(StatusCode::kPermissionDenied,
                     "the continuation is from no coordinator of a peer station named {}",
                     AbbreviateJson(continuation.station_name));
  }
  if (!station::VerifyWithCertificate(*chain->front(), kContinuationPurpose,
                                      ViewText(continuation.signed_digest),
                                      continuation.signature)) {
    return MakeError(StatusCode::kPermissionDenied,
                     "the continuation's signature does not match its ticket and tokens");
  }
  return {};
}

}  // namespace codedlm::api
