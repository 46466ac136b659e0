#pragma once

#include <map>

#include "base/transport.h"
#include "coordinator/models/model_preparer.h"
#include "coordinator/models/text_bundle_replicator.h"

namespace codedlm::coordinator {

// Tells the other coordinators the preparer's progress, feeds the preparer from one that has
// checked the model, and serves their copies.
class ModelExchange final : private TransportHandler {
 public:
  // Becomes the handler of `peers`, and forwards the messages of `text_bundles`.
  ModelExchange(EventLoop& loop, Transport& peers, TaskRunner& disk, const ModelLibrary& library,
                ModelPreparer& preparer, TextBundleReplicator& text_bundles);

  // `engine_digest` is kNoModel unless the other coordinators may copy the engine's model.
  void RunTick(const std::map<Digest, SharedModel>& readable_models, const Digest& engine_digest);
  // By coordinator id, for the connected ones. One that has reported nothing has no digest.
  const std::map<uint32_t, proto::ModelProgress>& GetCoordinatorProgress() const {
    return peer_progress_;
  }

 private:
  void RequestFragment();
  void SendFragment(uint32_t peer_id, const proto::ModelFragment& request);

  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override { peer_progress_.erase(peer_index); }

  EventLoop& loop_;
  Transport& peers_;
  TaskRunner& disk_;
  const ModelLibrary& library_;
  ModelPreparer& preparer_;
  TextBundleReplicator& text_bundles_;
  std::map<uint32_t, proto::ModelProgress> peer_progress_;
  std::string sent_message_;
  std::optional<TimePoint> request_time_;  // Of the one outstanding fragment.
  size_t source_index_ = 0;  // Among the peers that have the model. A failure advances it.
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
