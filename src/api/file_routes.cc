#include "api/record_routes.h"
#include "base/utf8.h"
#include "batch/batch_input.h"
#include "batch/batch_mutations.h"

namespace codedlm::api {
namespace {

constexpr size_t kMaxUploadBytes = batch::kMaxFileBytes + (64 << 10);  // With the rest of its form.
constexpr size_t kMaxFilenameBytes = 255;
// The largest file takes 86 transactions.
constexpr Duration kUploadTimeout = std::chrono::seconds(120);

struct Upload {
  std::string filename;
  size_t byte_count = 0;
  Digest digest{};
  Json expires_after;
  batch::InputFile input;
};

std::string_view GetPurpose(const proto::FileValue& file) {
  return file.is_output() ? "batch_output" : "batch";
}

Json FormatFile(const proto::FileValue& file) {
  const proto::RecordHeader& header = file.header();
  return {{"id", header.id()},
          {"object", "file"},
          {"bytes", file.byte_count()},
          {"created_at", header.created_unix_seconds()},
          {"expires_at", header.created_unix_seconds() + header.retention_seconds()},
          {"filename", file.filename()},
          {"purpose", GetPurpose(file)},
          {"status", "processed"},
          {"user", header.user()}};
}

Result<Upload> ParseUpload(const net::HttpRequest& request) {
  CODEDLM_ASSIGN_OR_RETURN(
      batch::Form form,
      batch::ParseForm(net::GetHeader(request.headers, "content-type"), request.body));
  constexpr std::array<std::string_view, 4> kFieldNames = {
      "file", "purpose", "expires_after[seconds]", "expires_after[anchor]"};
  for (const auto& [name, field] : form) {
    if (std::ranges::count(kFieldNames, name) == 0) return MakeUnknownParameterError(name);
  }
  if (const std::string_view purpose = form["purpose"].content; purpose != "batch")
    return MakeParameterError("purpose", "\"batch\"", purpose);
  if (!form.contains("file")) return MakeParameterError("file", "is required");
  const batch::FormField& field = form["file"];
  const std::string filename = Utf8Decoder().DecodeBytes(field.filename);
  Upload upload{std::string(TruncateUtf8(filename, kMaxFilenameBytes)), field.content.size(),
                ComputeDigest(ViewBytes(field.content))};
  if (form.contains("expires_after[seconds]")) {
    const Result<Json> value = ParseJsonObject(
        fmt::format(R"({{"seconds":{:.20}}})", form["expires_after[seconds]"].content));
    upload.expires_after = value.IsOk() ? *value : Json::object();
  }
  CODEDLM_ASSIGN_OR_RETURN(upload.input, batch::ParseInputFile(field.content));
  return upload;
}

Status SendFile(const ApiContext& context, const RouteCall& call, const std::string& id) {
  CODEDLM_ASSIGN_OR_RETURN(const auto file,
                           FindVisibleRecord<proto::FileValue>(context, call.user, id));
  call.responder->SendResponse(MakeJsonResponse(FormatFile(file)));
  return {};
}

Status StoreUpload(ApiContext& context, const RouteCall& call, Result<Upload> upload) {
  if (!upload.IsOk()) return upload.GetStatus();
  if (RejectRevokedKey(context, call)) return {};
  proto::FileValue file;
  CODEDLM_ASSIGN_OR_RETURN(*file.mutable_header(),
                           MakeRecordHeader(context, call, "file-", upload->digest, "expires_after",
                                            upload->expires_after));
  file.set_filename(upload->filename);
  file.set_byte_count(upload->byte_count);
  file.set_request_count(upload->input.request_count);
  file.set_endpoint(upload->input.endpoint);
  file.set_content_digest(std::string(ViewText(upload->digest)));
  // The SDKs repeat an upload without a key, and the first attempt's chunks count towards the
  // quota.
  if (net::GetHeader(call.request.headers, "idempotency-key").empty()) {
    CODEDLM_RETURN_IF_ERROR(
        batch::AdoptIncompleteUpload(context.log.GetState().GetBatchValues(), file));
  }
  coordinator::Mutation mutation = batch::MakeUpload(
      file, std::make_shared<std::vector<std::string>>(std::move(upload->input.chunks)));
  mutation.deadline = context.loop.GetTime() + kUploadTimeout;
  CommitRecordChange(context, call, std::move(mutation), [&context, call, id = file.header().id()] {
    return SendFile(context, call, id);
  });
  return {};
}

// The body's reservation stays until the response, and so covers the chunks.
void UploadFile(ApiContext& context, RouteCall original_call) {
  const auto call = std::make_shared<RouteCall>(std::move(original_call));
  const auto upload = std::make_shared<Result<Upload>>(Upload());
  context.scheduler.RunOnWorker(call->user, [=, &context]() -> ComputeTask {
    if (!call->responder->IsWritable()) return {};
    return {.work = [=](size_t) { *upload = ParseUpload(call->request); },
            .on_done =
                [=, &context] {
                  std::string().swap(call->request.body);
                  SendRouteError(context, *call, StoreUpload(context, *call, std::move(*upload)));
                }};
  });
}

Result<std::string> JoinChunks(const std::vector<coordinator::ValueTree::Entry>& chunks) {
  std::string content;
  for (const coordinator::ValueTree::Entry& chunk : chunks) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string_view text, chunk.DecodeContent());
    content += text;
  }
  return content;
}

// The file is looked up when the worker is free, so that waiting calls hold no list of chunks.
ComputeTask MakeContentTask(ApiContext& context, const RouteCall& call) {
  const auto file = FindVisibleRecord<proto::FileValue>(context, call.user, call.path_argument);
  SendRouteError(context, call, file.GetStatus());
  if (!file.IsOk() || !call.responder->IsWritable()) return {};
  const auto content = std::make_shared<Result<std::string>>(std::string());
  return {
      .work = [content,
               chunks = context.log.GetState().GetBatchValues().ListEntries(
                   batch::UserKeys(file->header().user()).MakeDataDirectory(file->header().id()))](
                  size_t) { *content = JoinChunks(chunks); },
      .on_done =
          [&context, call, content] {
            if (!content->IsOk()) return SendRouteError(context, call, content->GetStatus());
            call.responder->SendResponse({200,
                                          {{"content-type", "application/jsonl; charset=utf-8"}},
                                          std::move(**content)});
          }};
}

Status ListFiles(const ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(auto files, ListVisibleRecords<proto::FileValue>(context, call.user));
  if (const std::string purpose = FindQueryValue(call.request.query, "purpose"); !purpose.empty())
    std::erase_if(files, [&](const proto::FileValue& file) { return GetPurpose(file) != purpose; });
  return SendObjectList(context, call, ListRecordHeaders(files), /*default_limit=*/10000,
                        [&](size_t index) { return FormatFile(files[index]); });
}

// The proxy and the SDKs repeat a deletion whose response they have not received.
Result<proto::FileValue> FindDeletionTarget(const ApiContext& context, const RouteCall& call) {
  const std::string& id = call.path_argument;
  Result<proto::FileValue> file = FindVisibleRecord<proto::FileValue>(context, call.user, id);
  if (file.GetStatus().GetCode() != StatusCode::kNotFound || !id.starts_with("file-")) return file;
  const auto tombstone = FindVisibleRecord<proto::TombstoneValue>(context, call.user, id);
  if (tombstone.GetStatus().GetCode() == StatusCode::kNotFound) return file;
  if (!tombstone.IsOk()) return tombstone.GetStatus();
  proto::FileValue deleted_file;
  *deleted_file.mutable_header() = tombstone->header();
  return deleted_file;
}

Status DeleteFile(ApiContext& context, const RouteCall& call) {
  CODEDLM_ASSIGN_OR_RETURN(const auto file, FindDeletionTarget(context, call));
  CommitRecordChange(context, call, batch::MakeFileDeletion(file), [call] {
    call.responder->SendResponse(
        MakeJsonResponse({{"id", call.path_argument}, {"object", "file"}, {"deleted", true}}));
    return Status();
  });
  return {};
}

}  // namespace

std::optional<size_t> FindUploadLimit(const net::HttpRequest& request) {
  const bool is_upload = request.method == "POST" &&
                         (request.path.ends_with("/files") || request.path.ends_with("/files/"));
  return is_upload ? std::optional(kMaxUploadBytes) : std::nullopt;
}

void AddFileRoutes(ApiContext& context, std::vector<Route>& routes) {
  const auto add_route = [&](std::string_view method, std::string_view path, auto handle) {
    routes.push_back(
        MakeRecordRoute(context, method, path, std::bind_front(handle, std::ref(context))));
  };
  routes.push_back({"POST", "/v1/files", Access::kUser,
                    std::bind_front(UploadFile, std::ref(context)), kMaxUploadBytes});
  add_route("GET", "/v1/files", ListFiles);
  add_route("GET", "/v1/files/*", [](const ApiContext& api, const RouteCall& call) {
    return SendFile(api, call, call.path_argument);
  });
  add_route("GET", "/v1/files/*/content", [](ApiContext& api, const RouteCall& call) {
    api.scheduler.RunOnWorker(call.user, [&api, call] { return MakeContentTask(api, call); });
    return Status();
  });
  add_route("DELETE", "/v1/files/*", DeleteFile);
}

}  // namespace codedlm::api
