#include "device/device.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "kernels/checksum.h"
#include "protocol/board_codec.h"
#include "protocol/frames.h"

namespace codedlm::device {

Device::Device(EventLoop& loop, Transport& transport, DeviceStorage& storage,
               const ShareService::Options& options, BoardReader read_board, disk_cache::Disk disk)
    : loop_(loop),
      transport_(transport),
      storage_(storage),
      options_(options),
      read_board_(std::move(read_board)),
      connections_(options.coordinator_count),
      liveness_(options.coordinator_count, kCoordinatorSilenceTimeout),
      rounds_(loop, transport, options.slot, options.coordinator_count, options.pool),
      witness_(loop, transport, storage),
      station_timer_(loop, std::chrono::seconds(1), [this] { FollowMajorityStation(); }) {
  transport_.SetHandler(*this);
  if (disk.directory == nullptr) return;
  archive_.emplace(loop, disk,
                   [this](const Digest& name) { return service_->GetBlocks().FindShare(name); });
}

void Device::OnConnected(const PeerIdentity& peer) {
  spdlog::info("connected to coordinator {}", peer.index);
}

void Device::OnFrame(uint32_t coordinator_id, Frame frame) {
  liveness_.RecordMessage(coordinator_id, loop_.GetTime());
  proto::CoordinatorMessage message;
  if (!message.ParseFromString(frame.header)) {
    spdlog::warn("coordinator {} sent a malformed frame header", coordinator_id);
    transport_.CloseConnection(coordinator_id);
  } else if (message.has_round()) {
    rounds_.HandleRequest(coordinator_id, message.round(), frame.payload,
                          connections_[coordinator_id].is_served ? service_.get() : nullptr);
  } else if (message.has_ping()) {
    HandlePing(coordinator_id, message.ping());
  } else if (message.has_hello()) {
    HandleHello(coordinator_id, message.hello());
  } else if (message.has_witness_request()) {
    witness_.HandleRequest(coordinator_id, message.witness_request());
  } else if (connections_[coordinator_id].is_served) {
    HandleDataMessage(coordinator_id, message, std::move(frame.payload));
  } else if (message.has_shard_fragment() && IsStaged(coordinator_id)) {
    staged_service_->GetShards().GetDownloader().HandleFragment(
        coordinator_id, message.shard_fragment(), *frame.payload);
  }
}

void Device::OnDisconnected(uint32_t coordinator_id) {
  spdlog::info("disconnected from coordinator {}", coordinator_id);
  connections_[coordinator_id] = {};
  rounds_.DropRounds(coordinator_id);
  witness_.HandleDisconnect(coordinator_id);
  if (!service_) return;
  service_->GetBlocks().ReleaseAllBlocks(coordinator_id);
  UpdateDownloadSources();
  if (staged_service_) FollowMajorityStation();
}

void Device::HandlePing(uint32_t coordinator_id, const proto::Ping& ping) {
  connections_[coordinator_id].ping_sequence = ping.sequence();
  connections_[coordinator_id].lacks_store = ping.lacks_store();
  SendStatus(coordinator_id);
  if (!ping.is_excluded() || std::exchange(connections_[coordinator_id].is_excluded, true)) return;
  spdlog::error("coordinator {} has excluded this device; see `codedlm evidence list`",
                coordinator_id);
  // The cause may be a flipped bit in a shard, which would fail every test for a probation.
  if (service_ && !std::exchange(has_reloaded_shards_, true))
    ReplaceService(CreateService(service_->GetSpec()));
}

void Device::HandleHello(uint32_t coordinator_id, const proto::StationHello& hello) {
  Connection& connection = connections_[coordinator_id];
  if (connection.spec) {
    spdlog::warn("coordinator {} sent a second hello", coordinator_id);
    transport_.CloseConnection(coordinator_id);
    return;
  }
  Result<ServiceSpec> spec = ParseStationHello(hello, options_.slot);
  const uint64_t shard_bytes =
      spec.IsOk() ? coding::EstimateWeightShardBytes(spec->code, spec->config, options_.slot) : 0;
  if (!spec.IsOk()) {
    spdlog::error("cannot serve coordinator {}: {}", coordinator_id, spec.GetStatus().GetMessage());
  } else if (shard_bytes > options_.memory_bytes) {
    spdlog::error("cannot serve coordinator {}: shards need {} bytes, but memory_bytes leaves {}",
                  coordinator_id, shard_bytes, options_.memory_bytes);
  } else {
    connection.spec = *spec;
    if (!service_) StartService(CreateService(*spec));
    connection.is_served = *spec == service_->GetSpec();
    if (!connection.is_served) {
      spdlog::warn("coordinator {} names another model or code than the one in use",
                   coordinator_id);
      if (hello.requests_staging()) StartStaging(*spec, shard_bytes);
    }
    UpdateDownloadSources();
  }
  SendStatus(coordinator_id);
}

void Device::HandleDataMessage(uint32_t coordinator_id, const proto::CoordinatorMessage& message,
                               SharedBytes payload) {
  if (message.has_shard_fragment()) {
    service_->GetShards().GetDownloader().HandleFragment(coordinator_id, message.shard_fragment(),
                                                         *payload);
  } else if (message.has_retain_blocks()) {
    RetainBlocks(coordinator_id, message.retain_blocks().names());
  } else if (message.has_release_blocks()) {
    ReleaseBlocks(coordinator_id, message.release_blocks().names());
  } else if (message.has_pin_blocks()) {
    SetBlocksPinned(coordinator_id, message.pin_blocks().names(), true);
  } else if (message.has_unpin_blocks()) {
    SetBlocksPinned(coordinator_id, message.unpin_blocks().names(), false);
  } else if (message.has_store_block()) {
    StoreBlock(coordinator_id, message.store_block(), std::move(payload));
  } else if (archive_) {
    HandleDiskMessage(coordinator_id, message);
  }
}

void Device::HandleDiskMessage(uint32_t coordinator_id, const proto::CoordinatorMessage& message) {
  if (message.has_disk_cache_limits()) {
    archive_->SetLimits(message.disk_cache_limits());
    SendMissingShares(coordinator_id, "");
  }
  archive_->SaveShares(message.save_shares());
  archive_->LoadShares(
      message.load_shares(), service_->GetBlockShareSizeBound(),
      [this, coordinator_id](const Digest& name, SharedBytes share) {
        if (!connections_[coordinator_id].is_served) return;
        if (share == nullptr || !AcceptShare(coordinator_id, name, std::move(share)))
          SendMissingShares(coordinator_id, std::string(ViewText(name)));
      });
}

void Device::RetainBlocks(uint32_t coordinator_id, const std::string& names) {
  BlockStore& blocks = service_->GetBlocks();
  std::string stored_names;
  for (const Digest& name : protocol::SplitBlockNames(names).value_or(std::vector<Digest>())) {
    if (blocks.RetainBlock(name, coordinator_id) && blocks.FindShare(name) != nullptr) {
      protocol::AppendBlockName(stored_names, name);
    }
  }
  if (!stored_names.empty()) SendStoredBlocks(coordinator_id, std::move(stored_names));
}

void Device::ReleaseBlocks(uint32_t coordinator_id, const std::string& names) {
  for (const Digest& name : protocol::SplitBlockNames(names).value_or(std::vector<Digest>())) {
    service_->GetBlocks().ReleaseBlock(name, coordinator_id);
  }
}

void Device::SetBlocksPinned(uint32_t coordinator_id, const std::string& names, bool is_pinned) {
  for (const Digest& name : protocol::SplitBlockNames(names).value_or(std::vector<Digest>())) {
    service_->GetBlocks().SetPinned(name, coordinator_id, is_pinned);
  }
}

void Device::StoreBlock(uint32_t coordinator_id, const proto::BlockList& block, SharedBytes share) {
  if (block.part_offset() > 0 || block.has_more_parts()) {
    Bytes& parts = connections_[coordinator_id].share_parts;
    if (block.part_offset() == 0) parts.clear();
    if (block.part_offset() != parts.size() ||
        parts.size() + share->size() > service_->GetBlockShareSizeBound())
      return;
    parts.reserve(service_->GetBlockShareSizeBound());
    AppendBytes(parts, *share);
    if (block.has_more_parts()) return;
    share = MakeSharedBytes(CopyBytes(parts));
  }
  if (block.has_share_checksum() && block.share_checksum() != kernels::ComputeChecksum(*share)) {
    spdlog::warn("ignoring a block share from coordinator {}: its checksum does not match",
                 coordinator_id);
    return;
  }
  if (const std::optional<Digest> name = ReadDigest(block.names()))
    AcceptShare(coordinator_id, *name, std::move(share));
}

bool Device::AcceptShare(uint32_t coordinator_id, const Digest& name, SharedBytes share) {
  service_->GetBlocks().SetSilentHolders(FindSilentCoordinators());
  if (!service_->StoreBlock(name, std::move(share))) return false;
  coding::ForEachSlot(
      service_->GetBlocks().GetHolders(name) | 1U << coordinator_id,
      [&](uint32_t holder) { SendStoredBlocks(holder, std::string(ViewText(name))); });
  return true;
}

uint32_t Device::FindSilentCoordinators() const {
  uint32_t coordinators = 0;
  for (uint32_t id = 0; id < connections_.size(); ++id) {
    if (!liveness_.IsAlive(id, loop_.GetTime())) coordinators |= 1U << id;
  }
  return coordinators;
}

std::unique_ptr<ShareService> Device::CreateService(const ServiceSpec& spec) {
  return std::make_unique<ShareService>(loop_, transport_, storage_, spec, options_, [this, spec] {
    spdlog::info("all shards are loaded for k = {}", spec.code.GetDataShardCount());
    for (uint32_t id = 0; id < connections_.size(); ++id) {
      if (connections_[id].spec == spec) SendStatus(id);
    }
  });
}

void Device::StartStaging(const ServiceSpec& spec, uint64_t shard_bytes) {
  if (staged_service_ || !service_->GetBlocks().SetReservedBytes(shard_bytes)) return;
  spdlog::info("staging the shards for k = {}", spec.code.GetDataShardCount());
  staged_service_ = CreateService(spec);
}

bool Device::IsStaged(uint32_t coordinator_id) const {
  return staged_service_ && connections_[coordinator_id].spec == staged_service_->GetSpec();
}

void Device::StartService(std::unique_ptr<ShareService> service) {
  const ServiceSpec& spec = service->GetSpec();
  spdlog::info("serving slot {} of model {} with n = {}, k = {}", options_.slot,
               FormatHex(spec.model_digest), spec.code.GetDeviceCount(),
               spec.code.GetDataShardCount());
  service_confirmation_time_ = loop_.GetTime();
  service_ = std::move(service);
  staged_service_.reset();
  service_->GetBlocks().SetEvictionHandler(std::bind_front(&Device::ReportEviction, this));
}

void Device::UpdateDownloadSources() {
  uint32_t sources = 0;
  uint32_t staged_sources = 0;
  for (uint32_t id = 0; id < connections_.size(); ++id) {
    if (connections_[id].is_served) sources |= 1U << id;
    if (IsStaged(id)) staged_sources |= 1U << id;
  }
  service_->GetShards().GetDownloader().SetSources(sources);
  if (staged_sources != 0) {
    staged_service_->GetShards().GetDownloader().SetSources(staged_sources);
  } else if (staged_service_) {
    staged_service_.reset();
    service_->GetBlocks().SetReservedBytes(0);
  }
}

void Device::FollowMajorityStation() {
  if (!service_) return;
  // Among equal counts, the spec with more coordinators that have the store wins.
  const auto count_coordinators = [&](const ServiceSpec& spec) {
    return std::pair(std::ranges::count(connections_, std::optional(spec), &Connection::spec),
                     std::ranges::count_if(connections_, [&](const Connection& connection) {
                       return connection.spec == spec && !connection.lacks_store;
                     }));
  };
  const ServiceSpec* majority = &service_->GetSpec();
  for (const Connection& connection : connections_) {
    if (connection.spec && count_coordinators(*connection.spec) > count_coordinators(*majority)) {
      majority = &*connection.spec;
    }
  }
  if (majority == &service_->GetSpec()) service_confirmation_time_ = loop_.GetTime();
  const bool is_staged = staged_service_ && *majority == staged_service_->GetSpec();
  if (!is_staged && loop_.GetTime() - service_confirmation_time_ < kStationChangeDelay) return;

  ReplaceService(is_staged ? std::move(staged_service_) : CreateService(*majority));
}

void Device::ReplaceService(std::unique_ptr<ShareService> service) {
  StartService(std::move(service));
  // Reconnecting resets what each coordinator believes about shards, holders and queued rounds.
  for (uint32_t id = 0; id < connections_.size(); ++id) {
    connections_[id].is_served = false;
    rounds_.DropRounds(id);
    transport_.CloseConnection(id);
  }
}

void Device::SendStatus(uint32_t coordinator_id) {
  proto::DeviceMessage message;
  proto::DeviceStatus& status = *message.mutable_status();
  status.set_protocol_version(protocol::kProtocolVersion);
  status.set_ping_sequence(connections_[coordinator_id].ping_sequence);
  if (connections_[coordinator_id].is_served) {
    status.set_has_all_shards(service_->GetShards().HasAllShards());
    status.set_loaded_shard_count(service_->GetShards().GetLoadedCount());
    status.set_cache_bytes(service_->GetBlocks().GetUsedBytes());
  } else if (IsStaged(coordinator_id)) {
    status.set_loaded_shard_count(staged_service_->GetShards().GetLoadedCount());
  }
  if (read_board_) *status.mutable_board() = protocol::EncodeBoardReadings(read_board_());
  transport_.SendFrame(coordinator_id, protocol::MakeFrame(message));
}

void Device::SendStoredBlocks(uint32_t coordinator_id, std::string names) {
  proto::DeviceMessage message;
  message.mutable_stored_blocks()->set_names(std::move(names));
  transport_.SendFrame(coordinator_id, protocol::MakeFrame(message));
}

void Device::SendMissingShares(uint32_t coordinator_id, std::string names) {
  proto::DeviceMessage message;
  message.mutable_missing_shares()->set_names(std::move(names));
  transport_.SendFrame(coordinator_id, protocol::MakeFrame(message));
}

void Device::ReportEviction(const Digest& name, uint32_t holders) {
  proto::DeviceMessage message;
  protocol::AppendBlockName(*message.mutable_evicted_blocks()->mutable_names(), name);
  coding::ForEachSlot(holders, [&](uint32_t holder) {
    transport_.SendFrame(holder, protocol::MakeFrame(message));
  });
}

}  // namespace codedlm::device
