#include "store/witness_client.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace codedlm::store {
namespace {

constexpr Duration kRepeatInterval = std::chrono::milliseconds(200);
constexpr size_t kMaxRecentRequests = 256;
// Also separates this use of the station secret from the others.
constexpr std::string_view kRecordMagic = "witness1";
// One per coordinator.
constexpr size_t kMaxReplyRecords = 32;

// A device accepts a record of up to 64 bytes, which leaves 16 for this.
struct EncodedTermStart {
  uint64_t first_index = 0;
  uint32_t term = 0;
  uint32_t checksum = 0;
};

// Returns the HMAC-SHA-256 of `message`. Each use of the secret has its own prefix of `message`.
Digest ComputeStationMac(const Digest& station_secret, std::string_view message) {
  Digest tag;
  CODEDLM_CHECK(HMAC(EVP_sha256(), station_secret.data(), station_secret.size(),
                     ViewBytes(message).data(), message.size(), tag.data(), nullptr) != nullptr);
  return tag;
}

// Returns nullopt unless `record` has that field.
std::optional<proto::TermStart> DecodeTermStart(const std::string& record) {
  constexpr size_t kOffset = kRecordMagic.size() + sizeof(Marker);
  EncodedTermStart encoded;
  if (record.size() != kOffset + sizeof(encoded) + sizeof(Digest)) return std::nullopt;
  std::memcpy(&encoded, record.data() + kOffset, sizeof(encoded));
  proto::TermStart start;
  start.set_first_index(encoded.first_index);
  start.set_term(encoded.term);
  start.set_checksum(encoded.checksum);
  return start;
}

}  // namespace

std::string ComputeStationId(const Digest& station_secret) {
  return std::string(ViewText(ComputeStationMac(station_secret, "store station id 1")));
}

WitnessClient::WitnessClient(const EtcdOptions& options, EventLoop& loop,
                             WitnessSender send_request, EventLoop::Task on_confirmed)
    : options_(options),
      send_request_(std::move(send_request)),
      on_confirmed_(std::move(on_confirmed)),
      stored_markers_(options.device_count),
      timer_(loop, kRepeatInterval, [this] { RepeatRequest(); }) {
  CODEDLM_CHECK(options.data_shard_count >= 1 && options.device_count <= 32);
  CODEDLM_CHECK(options.data_shard_count + options.max_faulty_count <= options.device_count);
}

// The magic text, the marker as 8 bytes, an optional EncodedTermStart, and their HMAC-SHA-256.
std::string WitnessClient::EncodeRecord(Marker marker,
                                        const std::optional<proto::TermStart>& term_start) const {
  std::string record(kRecordMagic);
  record += ViewText(ViewBytes(std::span(&marker, 1)));
  if (term_start) {
    const EncodedTermStart encoded{term_start->first_index(),
                                   static_cast<uint32_t>(term_start->term()),
                                   term_start->checksum()};
    record += ViewText(ViewBytes(std::span(&encoded, 1)));
  }
  return record += ViewText(ComputeStationMac(options_.station_secret, record));
}

void WitnessClient::WriteMarker(Marker marker, const std::optional<proto::TermStart>& term_start) {
  if (marker <= written_marker_) return;
  written_term_start_ = term_start;
  is_write_paused_ = false;
  written_marker_ = marker;
  SendRequest();
}

void WitnessClient::RefreshRecord() {
  if (written_marker_ > 0) SendRequest();
}

void WitnessClient::ResetMarker() {
  written_marker_ = 0;
  confirmed_marker_ = 0;
  recent_requests_.clear();
  std::fill(stored_markers_.begin(), stored_markers_.end(), 0);
}

void WitnessClient::RestartRead() {
  answered_mask_ = 0;
  recent_requests_.clear();
}

void WitnessClient::RepeatRequest() {
  if (!HasReadQuorum() || (confirmed_marker_ < written_marker_ && !is_write_paused_)) SendRequest();
}

void WitnessClient::SendRequest() {
  const uint64_t request_id = next_request_id_++;
  const Marker marker = is_write_paused_ ? 0 : written_marker_;
  recent_requests_[request_id] = marker;
  if (recent_requests_.size() > kMaxRecentRequests)
    recent_requests_.erase(recent_requests_.begin());
  send_request_(request_id, marker > 0 ? EncodeRecord(marker, written_term_start_) : "");
}

bool WitnessClient::HasReadQuorum() const {
  return std::cmp_greater_equal(std::popcount(answered_mask_),
                                options_.data_shard_count + options_.max_faulty_count);
}

Marker WitnessClient::FindHighestRecord(uint32_t base_epoch, uint32_t last_epoch) const {
  Marker highest = 0;
  for (const auto& [epoch, marker] : highest_markers_)
    highest = std::max(highest, RebaseMarker(marker, base_epoch, last_epoch));
  return highest;
}

void WitnessClient::OnReply(uint32_t slot, uint64_t request_id,
                            const std::vector<std::string>& records) {
  const auto request = recent_requests_.find(request_id);
  if (slot >= options_.device_count || request == recent_requests_.end() ||
      records.size() > kMaxReplyRecords) {
    return;
  }
  const bool is_reading = !HasReadQuorum();
  answered_mask_ |= 1U << slot;
  bool has_later_epoch = false;
  for (const std::string& record : records) {
    Marker marker = 0;
    const std::optional<proto::TermStart> term_start = DecodeTermStart(record);
    if (!term_start && record.size() != kRecordMagic.size() + sizeof(marker) + sizeof(Digest))
      continue;
    std::memcpy(&marker, record.data() + kRecordMagic.size(), sizeof(marker));
    const uint32_t epoch = GetMarkerEpoch(marker);
    const bool is_later = epoch > GetMarkerEpoch(request->second);
    if (!(is_reading || is_later) ||
        CRYPTO_memcmp(record.data(), EncodeRecord(marker, term_start).data(), record.size()) != 0) {
      continue;
    }
    has_later_epoch |= is_later;
    if (!is_reading) continue;
    highest_markers_[epoch] = std::max(highest_markers_[epoch], marker);
    if (marker > highest_record_.marker()) {
      highest_record_.Clear();
      highest_record_.set_marker(marker);
    }
    if (marker == highest_record_.marker() && !term_start) highest_record_.set_has_short_form(true);
    // A restart in a later term can record the same marker again, and the earlier term says more.
    if (marker == highest_record_.marker() && term_start &&
        (!highest_record_.has_term_start() ||
         term_start->term() < highest_record_.term_start().term())) {
      *highest_record_.mutable_term_start() = *term_start;
    }
  }
  if (has_later_epoch) return;
  stored_markers_[slot] = std::max(stored_markers_[slot], request->second);
  // The k-th lowest marker is the highest that n - k + 1 devices have.
  std::vector<Marker> markers = stored_markers_;
  const auto quorum_marker = markers.begin() + (options_.data_shard_count - 1);
  std::nth_element(markers.begin(), quorum_marker, markers.end());
  if (*quorum_marker <= confirmed_marker_) return;
  confirmed_marker_ = *quorum_marker;
  on_confirmed_();
}

}  // namespace codedlm::store
