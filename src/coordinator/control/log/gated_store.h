#pragma once

#include <utility>

#include "base/check_gate.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {

// Holds each transaction until a CheckGate releases it, and forwards all other calls at once.
class GatedStore final : public store::KeyValueStore {
 public:
  // `inner` outlives this object, and uses the loop of `gate`.
  GatedStore(KeyValueStore& inner, CheckGate gate) : inner_(inner), gate_(std::move(gate)) {}

  void CommitTransaction(store::Transaction transaction,
                         Callback<store::StorePosition> on_done) override {
    gate_(guard_.WrapCallback(
        [this, transaction = std::move(transaction), on_done = std::move(on_done)]() mutable {
          inner_.CommitTransaction(std::move(transaction), std::move(on_done));
        }));
  }
  void ReadPosition(Callback<store::StorePosition> on_done) override {
    inner_.ReadPosition(std::move(on_done));
  }
  void ReadRange(std::string first_key, store::Revision revision,
                 Callback<store::RangePage> on_done) override {
    inner_.ReadRange(std::move(first_key), revision, std::move(on_done));
  }
  void WatchChanges(store::Revision first_revision,
                    Callback<std::vector<store::KeyChange>> on_changes) override {
    inner_.WatchChanges(first_revision, std::move(on_changes));
  }
  void ProtectRevision(store::Revision revision, std::function<void(Status)> on_done) override {
    inner_.ProtectRevision(revision, std::move(on_done));
  }
  void ReportDivergence() override { inner_.ReportDivergence(); }
  void RecordChecksum(store::Revision revision, uint64_t checksum) override {
    inner_.RecordChecksum(revision, checksum);
  }
  bool IsLeader() const override { return inner_.IsLeader(); }
  void TransferLeadership(uint32_t successor_id) override {
    inner_.TransferLeadership(successor_id);
  }
  Status CheckFreeSpace() const override { return inner_.CheckFreeSpace(); }
  Status CheckCommits() const override { return inner_.CheckCommits(); }
  Status CheckProtection() const override { return inner_.CheckProtection(); }
  std::string GetWaitReason() const override { return inner_.GetWaitReason(); }

 private:
  KeyValueStore& inner_;
  CheckGate gate_;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
