#include "coordinator/models/model_exchange.h"

#include <spdlog/spdlog.h>

#include "coordinator/models/disk_task.h"

namespace codedlm::coordinator {
namespace {

constexpr Duration kFragmentTimeout = std::chrono::seconds(5);

}  // namespace

ModelExchange::ModelExchange(EventLoop& loop, Transport& peers, TaskRunner& disk,
                             const ModelLibrary& library, ModelPreparer& preparer,
                             TextBundleReplicator& text_bundles)
    : loop_(loop),
      peers_(peers),
      disk_(disk),
      library_(library),
      preparer_(preparer),
      text_bundles_(text_bundles) {
  peers_.SetHandler(*this);
}

void ModelExchange::RunTick(const std::map<Digest, SharedModel>& readable_models,
                            const Digest& engine_digest) {
  proto::ModelMessage message;
  proto::ModelProgress& progress = *message.mutable_progress() = preparer_.GetProgress();
  for (const auto& [digest, model] : readable_models) {
    progress.add_readable_model_digests(std::string(ViewText(digest)));
  }
  if (engine_digest != kNoModel)
    progress.set_engine_model_digest(std::string(ViewText(engine_digest)));
  const std::string header = message.SerializeAsString();
  if (header != std::exchange(sent_message_, header)) {
    for (const auto& [id, peer] : peer_progress_) peers_.SendFrame(id, {.header = header});
    if (progress.state() == proto::ModelProgress::FAILED) ++source_index_;
  }
  if (request_time_ && loop_.GetTime() - *request_time_ < kFragmentTimeout) return;
  if (request_time_) ++source_index_;
  RequestFragment();
}

void ModelExchange::RequestFragment() {
  request_time_.reset();
  const proto::ModelProgress& own = preparer_.GetProgress();
  if (own.state() != proto::ModelProgress::COPYING) return;
  std::vector<uint32_t> source_ids;
  for (const auto& [id, peer] : peer_progress_) {
    // A new installation makes each coordinator check its file again.
    if (peer.installation_count() < own.installation_count()) continue;
    if (peer.engine_model_digest() == own.model_digest() ||
        (peer.state() == proto::ModelProgress::READY &&
         peer.model_digest() == own.model_digest())) {
      source_ids.push_back(id);
    }
  }
  if (source_ids.empty()) return;
  const uint32_t source_id = source_ids[source_index_ % source_ids.size()];
  proto::ModelMessage message;
  proto::ModelFragment& request = *message.mutable_fragment_request();
  request.set_model_digest(own.model_digest());
  request.set_offset(own.copied_bytes());
  peers_.SendFrame(source_id, {.header = message.SerializeAsString()});
  request_time_ = loop_.GetTime();
}

void ModelExchange::SendFragment(uint32_t peer_id, const proto::ModelFragment& request) {
  const std::optional<Digest> digest = ReadDigest(request.model_digest());
  if (!digest) return;
  RunDiskTask(
      disk_, [this, digest, request] { return library_.ReadFragment(*digest, request.offset()); },
      guard_.WrapCallback([this, peer_id, request](Result<FileFragment> fragment) {
        if (!fragment.IsOk()) {
          return spdlog::warn("cannot send the model to coordinator {}: {}", peer_id,
                              fragment.GetStatus().GetMessage());
        }
        proto::ModelMessage message;
        *message.mutable_fragment() = request;
        message.mutable_fragment()->set_total_bytes(fragment->file_bytes);
        peers_.SendFrame(
            peer_id, {message.SerializeAsString(), MakeSharedBytes(std::move(fragment->bytes))});
      }));
}

void ModelExchange::OnConnected(const PeerIdentity& peer) {
  peer_progress_[peer.index].Clear();
  sent_message_.clear();  // The next tick sends it.
}

void ModelExchange::OnFrame(uint32_t peer_index, Frame frame) {
  proto::ModelMessage message;
  if (!message.ParseFromString(frame.header)) return;
  if (message.has_progress()) peer_progress_[peer_index] = message.progress();
  if (message.has_fragment_request()) SendFragment(peer_index, message.fragment_request());
  text_bundles_.HandleMessage(peer_index, message, frame.payload);
  if (!message.has_fragment()) return;
  preparer_.AppendFragment(message.fragment(), std::move(frame.payload),
                           guard_.WrapCallback([this](const Status& status) {
                             if (status.IsOk()) RequestFragment();
                           }));
}

}  // namespace codedlm::coordinator
