#include "device/witness.h"

#include <spdlog/spdlog.h>

#include <array>
#include <memory>
#include <utility>

#include "device/file_header.h"
#include "protocol/frames.h"

namespace codedlm::device {
namespace {

using Records = std::map<uint32_t, std::string>;

// The body is, for each record: one byte of coordinator id, one byte of size, and the record.
Bytes SerializeRecords(const Records& records) {
  Bytes file(kFileHeaderBytes);
  for (const auto& [coordinator_id, record] : records) {
    AppendBytes(file, std::array{static_cast<uint8_t>(coordinator_id),
                                 static_cast<uint8_t>(record.size())});
    AppendBytes(file, ViewBytes(record));
  }
  WriteFileHeader(ComputeDigest(ByteView(file).subspan(kFileHeaderBytes)), file);
  return file;
}

Result<Records> ReadRecords(DeviceStorage& storage) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes file, storage.ReadWitnessFile());
  CODEDLM_ASSIGN_OR_RETURN(ByteView body, CheckFileBody(file));
  Records records;
  while (!body.empty()) {
    if (body.size() < 2 || body.size() - 2 < body[1]) {
      return MakeError(StatusCode::kCorruption, "the file ends inside a record");
    }
    records[body[0]] = ViewText(body.subspan(2, body[1]));
    body = body.subspan(2 + body[1]);
  }
  return records;
}

}  // namespace

Witness::Witness(EventLoop& loop, Transport& transport, DeviceStorage& storage)
    : loop_(loop), transport_(transport), storage_(storage) {
  const auto records = std::make_shared<Records>();
  loop_.RunInBackground(
      [&storage, records] {
        Result<Records> stored = ReadRecords(storage);
        if (stored.IsOk()) {
          *records = std::move(*stored);
        } else if (stored.GetStatus().GetCode() != StatusCode::kNotFound) {
          spdlog::warn("discarding the witness file: {}", stored.GetStatus().GetMessage());
        }
      },
      guard_.WrapCallback([this, records] {
        synced_records_ = std::move(*records);
        is_file_busy_ = false;
        StartRequests();
      }));
}

void Witness::HandleRequest(uint32_t coordinator_id, const proto::WitnessRequest& request) {
  if (request.record().size() > kMaxRecordBytes) return;
  // Merging keeps a waiting record if `request` is only a read.
  waiting_requests_[coordinator_id].MergeFrom(request);
  waiting_requests_[coordinator_id].set_request_id(request.request_id());
  StartRequests();
}

void Witness::HandleDisconnect(uint32_t coordinator_id) {
  waiting_requests_.erase(coordinator_id);
  started_requests_.erase(coordinator_id);
}

void Witness::StartRequests() {
  if (is_file_busy_) return;
  started_requests_ = std::exchange(waiting_requests_, {});
  Records records = synced_records_;
  for (const auto& [coordinator_id, request] : started_requests_) {
    if (!request.record().empty()) records[coordinator_id] = request.record();
  }
  if (records == synced_records_) {
    SendReplies(true);
    return;
  }
  is_file_busy_ = true;
  const auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      [&storage = storage_, status, file = SerializeRecords(records)] {
        *status = storage.WriteWitnessFile(file);
      },
      guard_.WrapCallback([this, status, records] {
        if (status->IsOk()) {
          synced_records_ = records;
        } else {
          spdlog::warn("cannot save a witness record: {}", status->GetMessage());
        }
        SendReplies(status->IsOk());
        is_file_busy_ = false;
        StartRequests();
      }));
}

void Witness::SendReplies(bool is_synced) {
  proto::DeviceMessage message;
  proto::WitnessReply& reply = *message.mutable_witness_reply();
  for (const auto& [coordinator_id, record] : synced_records_) reply.add_records(record);
  for (const auto& [coordinator_id, request] : std::exchange(started_requests_, {})) {
    if (!is_synced && !request.record().empty()) continue;
    reply.set_request_id(request.request_id());
    transport_.SendFrame(coordinator_id, protocol::MakeFrame(message));
  }
}

}  // namespace codedlm::device
