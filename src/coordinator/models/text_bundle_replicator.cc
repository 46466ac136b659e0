#include "coordinator/models/text_bundle_replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "coordinator/control/state/records.h"
#include "coordinator/models/disk_task.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kMaxBundleFileBytes = uint64_t{256} << 20;
constexpr Duration kBundleCheckInterval = std::chrono::seconds(1);
// After a failure, or a fragment request without a response.
constexpr Duration kBundleRetryDelay = std::chrono::seconds(5);

}  // namespace

TextBundleReplicator::TextBundleReplicator(EventLoop& loop, Transport& peers, TaskRunner& disk,
                                           const ModelLibrary& library,
                                           std::function<void(SharedModel)> on_loaded)
    : loop_(loop),
      peers_(peers),
      disk_(disk),
      library_(library),
      on_loaded_(std::move(on_loaded)),
      next_attempt_time_(loop.GetTime()) {}

void TextBundleReplicator::LoadBundles(const Digest& current_digest) {
  for (const SharedModel& model : library_.LoadFormerModels(current_digest)) {
    stored_digests_.insert(model->digest);
    on_loaded_(model);
  }
}

void TextBundleReplicator::RunTick(const std::map<Digest, SharedModel>& readable_models,
                                   const ProgressByPeer& progress,
                                   const std::function<std::set<Digest>()>& list_used_digests) {
  if (is_writing_ || loop_.GetTime() < next_attempt_time_) return;
  transfer_.reset();
  std::map<Digest, std::vector<uint32_t>> source_ids;  // Of the missing bundles.
  for (const auto& [digest, model] : readable_models) source_ids.try_emplace(digest);
  for (const auto& [id, peer] : progress) {
    for (const std::string& text : peer.readable_model_digests()) {
      if (const std::optional<Digest> digest = ReadDigest(text)) source_ids[*digest].push_back(id);
    }
  }
  for (const Digest& digest : stored_digests_) source_ids.erase(digest);
  if (source_ids.empty()) return;
  next_attempt_time_ = loop_.GetTime() + kBundleCheckInterval;
  const std::set<Digest> used_digests = list_used_digests();
  std::erase_if(source_ids, [&](const auto& entry) { return !used_digests.contains(entry.first); });
  if (source_ids.empty()) return;
  const auto& [digest, ids] = *std::ranges::min_element(
      source_ids, {}, [this](const auto& entry) { return attempt_counts_[entry.first]; });
  const uint32_t attempt_count = attempt_counts_[digest]++;
  ExtractBundle(digest, readable_models.contains(digest) ? readable_models.at(digest) : nullptr,
                ids.empty() ? std::nullopt : std::optional(ids[attempt_count % ids.size()]));
}

void TextBundleReplicator::ExtractBundle(const Digest& digest, SharedModel known_model,
                                         std::optional<uint32_t> source_id) {
  is_writing_ = true;
  RunDiskTask(
      disk_,
      [&library = library_, digest, known_model = std::move(known_model)]() -> Result<SharedModel> {
        CODEDLM_RETURN_IF_ERROR(library.SaveTextBundle(digest));
        return known_model ? known_model : library.LoadTextBundle(digest);
      },
      guard_.WrapCallback([this, digest, source_id](const Result<SharedModel>& model) {
        if (model.IsOk() || !source_id) return FinishAttempt(digest, model);
        is_writing_ = false;
        transfer_ = Transfer{digest, *source_id};
        RequestFragment();
      }));
}

void TextBundleReplicator::RequestFragment() {
  proto::ModelMessage message;
  proto::ModelFragment& request = *message.mutable_text_fragment_request();
  request.set_model_digest(std::string(ViewText(transfer_->digest)));
  request.set_offset(transfer_->content.size());
  peers_.SendFrame(transfer_->source_id, {.header = message.SerializeAsString()});
  next_attempt_time_ = loop_.GetTime() + kBundleRetryDelay;
}

void TextBundleReplicator::HandleMessage(uint32_t peer_id, const proto::ModelMessage& message,
                                         const SharedBytes& payload) {
  if (message.has_text_fragment_request()) SendFragment(peer_id, message.text_fragment_request());
  if (message.has_text_fragment()) AppendFragment(peer_id, message.text_fragment(), payload);
}

void TextBundleReplicator::SendFragment(uint32_t peer_id, const proto::ModelFragment& request) {
  const std::optional<Digest> digest = ReadDigest(request.model_digest());
  if (!digest || !stored_digests_.contains(*digest)) return;
  RunDiskTask(
      disk_,
      [&library = library_, digest, request] {
        return library.ReadTextFragment(*digest, request.offset());
      },
      guard_.WrapCallback([this, peer_id, digest, request](Result<FileFragment> fragment) {
        if (!fragment.IsOk()) {
          stored_digests_.erase(*digest);
          return spdlog::warn("cannot send a text bundle to coordinator {}: {}", peer_id,
                              fragment.GetStatus().GetMessage());
        }
        proto::ModelMessage message;
        *message.mutable_text_fragment() = request;
        peers_.SendFrame(
            peer_id, {message.SerializeAsString(), MakeSharedBytes(std::move(fragment->bytes))});
      }));
}

void TextBundleReplicator::AppendFragment(uint32_t peer_id, const proto::ModelFragment& fragment,
                                          const SharedBytes& payload) {
  if (!transfer_ || peer_id != transfer_->source_id ||
      ReadDigest(fragment.model_digest()) != transfer_->digest ||
      fragment.offset() != transfer_->content.size() || fragment.offset() >= kMaxBundleFileBytes) {
    return;
  }
  Bytes& content = transfer_->content;
  if (payload && !payload->empty()) {
    content.insert(content.end(), payload->begin(), payload->end());
    return RequestFragment();
  }
  is_writing_ = true;
  RunDiskTask(
      disk_,
      [&library = library_, digest = transfer_->digest,
       file = MakeSharedBytes(std::move(content))]() -> Result<SharedModel> {
        CODEDLM_RETURN_IF_ERROR(library.WriteTextBundle(digest, *file));
        return library.LoadTextBundle(digest);
      },
      guard_.WrapCallback([this, digest = transfer_->digest](const Result<SharedModel>& model) {
        FinishAttempt(digest, model);
      }));
  transfer_.reset();
}

void TextBundleReplicator::FinishAttempt(const Digest& digest, const Result<SharedModel>& model) {
  is_writing_ = false;
  next_attempt_time_ = loop_.GetTime() + (model.IsOk() ? Duration() : kBundleRetryDelay);
  if (model.IsOk()) {
    attempt_counts_.erase(digest);
    stored_digests_.insert(digest);
    on_loaded_(*model);
  } else if (std::has_single_bit(attempt_counts_[digest])) {
    spdlog::warn("cannot store the text bundle of model {}: {}", FormatModelFingerprint(digest),
                 model.GetStatus().GetMessage());
  }
}

void TextBundleReplicator::DeleteBundles(const std::set<Digest>& kept_digests) {
  disk_.SubmitTask({.work = [&library = library_,
                             kept_digests](size_t) { library.DeleteTextBundles(kept_digests); },
                    .on_done = guard_.WrapCallback([this, kept_digests] {
                      std::erase_if(stored_digests_, [&](const Digest& digest) {
                        return !kept_digests.contains(digest);
                      });
                    })});
}

}  // namespace codedlm::coordinator
