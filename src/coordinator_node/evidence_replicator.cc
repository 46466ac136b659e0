#include "coordinator_node/evidence_replicator.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "base/file.h"
#include "coding/evidence.h"
#include "coordinator_node/evidence_transfer.pb.h"

namespace codedlm::coordinator_node {
namespace {

using proto::EvidenceTransfer;

constexpr Duration kFetchInterval = std::chrono::seconds(1);
constexpr Duration kIntactFileCheckInterval = std::chrono::hours(1);
// A copy shares its connection with heartbeats, so it must not be requested again while it travels.
constexpr Duration kRequestRetryDelay = std::chrono::seconds(30);
constexpr size_t kMinRedundantCoordinatorCount = 3;

Frame MakeTransferFrame(EvidenceTransfer::Kind kind, const std::string& name,
                        SharedBytes payload = nullptr) {
  EvidenceTransfer message;
  message.set_kind(kind);
  message.set_file_name(name);
  return {message.SerializeAsString(), std::move(payload)};
}

}  // namespace

EvidenceReplicator::EvidenceReplicator(std::filesystem::path directory, EventLoop& loop,
                                       Transport& peers, size_t coordinator_count,
                                       FileLister list_files)
    : directory_(std::move(directory)),
      loop_(loop),
      peers_(peers),
      coordinator_count_(coordinator_count),
      list_files_(std::move(list_files)),
      timer_(loop, kFetchInterval, [this] { FetchMissingFiles(); }) {
  peers_.SetHandler(*this);
}

void EvidenceReplicator::ReplicateFile(const std::string& name, EventLoop::Task on_done) {
  waiters_.emplace(name, std::move(on_done));
  RepeatReplication(name);
  if (coordinator_count_ < kMinRedundantCoordinatorCount)
    loop_.PostTask(guard_.WrapCallback([this, name] { FinishReplication(name); }));
}

void EvidenceReplicator::RepeatReplication(const std::string& name) {
  if (!waiters_.contains(name)) return;
  SendFile(name, peer_ids_);
  loop_.ScheduleTask(kRequestRetryDelay,
                     guard_.WrapCallback([this, name] { RepeatReplication(name); }));
}

void EvidenceReplicator::RecheckFile(const std::string& name) {
  // A file that is known to be damaged keeps its retry time.
  TimePoint& check_time = next_check_times_[name];
  if (check_time > loop_.GetTime() + kRequestRetryDelay) check_time = loop_.GetTime();
}

void EvidenceReplicator::FinishReplication(const std::string& name) {
  while (const auto waiter = waiters_.extract(name)) waiter.mapped()();
}

void EvidenceReplicator::FetchMissingFiles() {
  if (is_checking_) return;
  const auto is_intact = std::make_shared<std::map<std::string, bool>>();
  for (const std::string& name : list_files_()) {
    if (loop_.GetTime() >= next_check_times_[name]) (*is_intact)[name] = false;
  }
  if (is_intact->empty()) return;
  is_checking_ = true;
  auto check_files = [directory = directory_, is_intact] {
    for (auto& [name, result] : *is_intact)
      result = coding::ReadEvidenceFile(directory / name).IsOk();
  };
  loop_.RunInBackground(check_files, guard_.WrapCallback([this, is_intact] {
    is_checking_ = false;
    for (const auto& [name, result] : *is_intact) {
      if (result) {
        next_check_times_[name] = loop_.GetTime() + kIntactFileCheckInterval;
        continue;
      }
      next_check_times_[name] = loop_.GetTime() + kRequestRetryDelay;
      for (const uint32_t id : peer_ids_) {
        peers_.SendFrame(id, MakeTransferFrame(EvidenceTransfer::REQUEST, name));
      }
    }
  }));
}

void EvidenceReplicator::SendFile(const std::string& name, std::set<uint32_t> peer_ids) {
  const auto bytes = std::make_shared<SharedBytes>();
  auto read_file = [path = directory_ / name, bytes] {
    if (!coding::ReadEvidenceFile(path).IsOk()) return;
    if (Result<Bytes> file = ReadFile(path); file.IsOk())
      *bytes = MakeSharedBytes(*std::move(file));
  };
  loop_.RunInBackground(
      read_file, guard_.WrapCallback([this, name, peer_ids = std::move(peer_ids), bytes] {
        if (!*bytes) return;
        for (const uint32_t id : peer_ids) {
          peers_.SendFrame(id, MakeTransferFrame(EvidenceTransfer::FILE, name, *bytes));
        }
      }));
}

void EvidenceReplicator::StoreFile(uint32_t peer_id, const std::string& name, SharedBytes bytes) {
  const auto status = std::make_shared<Status>();
  auto write_file = [directory = directory_, name, bytes = std::move(bytes), status] {
    *status = CreateDirectories(directory);
    // Evidence can hold a prompt, so only the owner may read it.
    if (status->IsOk()) *status = WriteFileAtomically(directory / name, {*bytes}, 0600);
  };
  loop_.RunInBackground(write_file, guard_.WrapCallback([this, peer_id, name, status] {
    if (status->IsOk())
      return peers_.SendFrame(peer_id, MakeTransferFrame(EvidenceTransfer::STORED, name));
    spdlog::warn("cannot keep a copy of evidence: {}", status->GetMessage());
  }));
}

void EvidenceReplicator::OnConnected(const PeerIdentity& peer) {
  peer_ids_.insert(peer.index);
  next_check_times_.clear();  // The peer may have a missing file.
  for (const auto& [name, waiter] : waiters_) SendFile(name, {peer.index});
}

void EvidenceReplicator::OnFrame(uint32_t peer_index, Frame frame) {
  EvidenceTransfer message;
  if (!message.ParseFromString(frame.header)) return;
  const std::string& name = message.file_name();
  if (name.find('/') != std::string::npos || !name.ends_with(".evidence")) return;
  if (message.kind() == EvidenceTransfer::REQUEST) SendFile(name, {peer_index});
  if (message.kind() == EvidenceTransfer::FILE)
    StoreFile(peer_index, name, std::move(frame.payload));
  if (message.kind() == EvidenceTransfer::STORED) FinishReplication(name);
}

}  // namespace codedlm::coordinator_node
