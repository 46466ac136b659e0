#include "admin/model_installer.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "admin/drain.h"
#include "admin/progress_wait.h"
#include "client/terminal_text.h"
#include "model/model_file.h"

namespace codedlm::admin {
namespace {

// The fragment size follows the link's speed, so that no call reaches the client's timeout.
constexpr uint64_t kMinUploadFragmentBytes = 16 << 10;
constexpr uint64_t kMaxUploadFragmentBytes = 2 << 20;
constexpr Duration kTargetFragmentTime = std::chrono::seconds(1);
constexpr Duration kUploadReportInterval = std::chrono::seconds(10);
// The time for a board's restart. The upload then starts again on another coordinator.
constexpr Duration kMaxReceiverOutage = std::chrono::minutes(2);
// Once the station serves the model, the command waits no longer for nodes that make no progress.
constexpr Duration kMaxNodeStallTime = std::chrono::minutes(1);

// Without the store, a coordinator does not learn of an installation.
bool FollowsStore(const Json& coordinator) {
  return coordinator.at("state") != "unavailable" && coordinator.at("state") != "recovering";
}

// Returns a line for each node that runs, but does not serve.
std::string DescribePendingNodes(const Json& status) {
  std::string text;
  for (const StatusNode node : ListStatusNodes(status)) {
    const Json& entry = node.GetEntry(status);
    const std::string state = node.GetState(status);
    if (node.is_coordinator && state != "unavailable" && !node.IsServing(status)) {
      text += fmt::format("\n{} does not serve it yet: {}", node.GetName(),
                          client::ReplaceControlCharacters(client::GetText(entry, "reason")));
    } else if (state == "rebuilding") {
      text += fmt::format(
          "\n{} does not serve it yet: it has {} of {} shards, and its log names the cause",
          node.GetName(), entry.at("loaded_shards").dump(), entry.at("total_shards").dump());
    }
  }
  return text;
}

// The command does not wait for these.
std::string DescribeUnavailableNodes(const Json& status) {
  std::string text;
  for (const StatusNode node : ListStatusNodes(status)) {
    if (node.GetState(status) != "unavailable") continue;
    text += fmt::format(
        "\n{} does not serve it yet: it is unavailable, and gets the model when it returns",
        node.GetName());
  }
  return text;
}

class ModelInstaller {
 public:
  ModelInstaller(client::StationClient& client, const model::ModelFileReader& model,
                 uint64_t total_bytes, Duration timeout)
      : client_(client),
        model_(model),
        digest_(FormatHex(model.GetDigest())),
        path_("/v1/maintenance/models/" + digest_),
        total_bytes_(total_bytes),
        receiver_timeout_(std::min(kMaxReceiverOutage, timeout / 2)),
        stall_timeout_(std::min(kMaxNodeStallTime, timeout / 2)) {}

  // As the `poll` of WaitForCompletion.
  Result<std::string> AdvanceInstallation() {
    if (installation_count_.is_null()) CODEDLM_RETURN_IF_ERROR(StartInstallation());
    CODEDLM_ASSIGN_OR_RETURN(const Json state, client_.FetchJson({.path = "/v1/maintenance"}));
    if (state.at("installation_count") < installation_count_) return std::string("starting");
    const bool is_committed = state.at("model_digest") == digest_;
    if (!is_committed && state.at("next_model_digest") != digest_) {
      return MakeError(StatusCode::kConflict, "another 'model install' has replaced this one");
    }
    if (const std::string error = client::GetText(state, "installation_error"); !error.empty()) {
      return Status(StatusCode::kConflict, error);
    }
    const Json& coordinators = state.at("coordinators");
    for (const Json& coordinator : coordinators) {
      if (GetCopyState(coordinator) != "failed") continue;
      // Until the failure is in the store, the station could still switch to the model.
      if (!is_committed && state.contains("installation_error")) {
        return fmt::format("recording the failure of coordinator {}", coordinator.at("id").dump());
      }
      return MakeError(StatusCode::kConflict, "coordinator {} cannot use the model: {}",
                       coordinator.at("id").dump(),
                       client::GetText(coordinator.at("copy"), "error"));
    }
    const bool has_source = std::ranges::any_of(coordinators, [this](const Json& coordinator) {
      return GetCopyState(coordinator) == "checking" || GetCopyState(coordinator) == "ready";
    });
    if (!has_source) {
      CODEDLM_ASSIGN_OR_RETURN(std::string text,
                               AdvanceUpload(coordinators, state.at("coordinator_id")));
      if (!text.empty()) return text;
    }
    return DescribeProgress(state, is_committed);
  }

  const std::string& GetReport() const { return report_; }

 private:
  Status StartInstallation() {
    const Result<Json> state = client_.SendCommand(
        {"POST", path_, {}, model::SerializeModelConfig(model_.GetIndex().config)});
    // Release 0.4.0 gives this error for the configuration of arithmetic version 2.
    const bool is_too_new =
        state.GetStatus().GetMessage().find("feed_forward_size is missing") != std::string::npos;
    if (state.GetStatus().GetCode() == StatusCode::kNotFound || is_too_new) {
      return state.GetStatus().AddContext("upgrade the station first, with 'codedlm upgrade'");
    }
    if (state.IsOk()) installation_count_ = state->at("installation_count");
    return state.GetStatus();
  }

  // Returns an empty text unless the coordinator's report belongs to this installation.
  std::string GetCopyState(const Json& coordinator) const {
    const Json& copy = coordinator.at("copy");
    const bool is_current = FollowsStore(coordinator) && !copy.is_null() &&
                            copy.at("digest") == digest_ &&
                            copy.at("installation_count") >= installation_count_;
    return is_current ? client::GetText(copy, "state") : "";
  }

  std::string FormatByteProgress(uint64_t byte_count) const {
    return fmt::format("{:.1f} of {:.1f} MB", byte_count / 1e6, total_bytes_ / 1e6);
  }

  // Returns -1 unless the coordinator expects a chunk of the model.
  int64_t GetCopyOffset(const Json& coordinator) const {
    if (GetCopyState(coordinator) != "copying") return -1;
    return coordinator.at("copy").at("copied_bytes");
  }

  // A coordinator that lacks the station's model gets that one first.
  bool IsPreparingOtherModel(const Json& coordinator) const {
    const Json& copy = coordinator.at("copy");
    return !copy.is_null() && copy.at("digest") != digest_ &&
           copy.at("installation_count") >= installation_count_;
  }

  // Whether the coordinator may have a longer partial copy than any that is reported.
  bool MayHaveLongestCopy(const Json& coordinator) const {
    if (GetCopyOffset(coordinator) >= 0) return false;
    if (receiver_id_) return coordinator.at("id") == *receiver_id_;
    return FollowsStore(coordinator) && !IsPreparingOtherModel(coordinator);
  }

  // Continues the longest partial copy. Returns an empty text if no coordinator expects a chunk.
  Result<std::string> AdvanceUpload(const Json& coordinators, size_t current_id) {
    const auto pending = std::ranges::find_if(
        coordinators, [this](const Json& coordinator) { return MayHaveLongestCopy(coordinator); });
    if (pending != coordinators.end() &&
        std::chrono::steady_clock::now() - upload_time_ < receiver_timeout_) {
      return fmt::format("waiting for the partial copy of coordinator {}",
                         pending->at("id").dump());
    }
    const int64_t offset = GetCopyOffset(coordinators.at(current_id));
    const Json& longest = *std::ranges::max_element(
        coordinators, {}, [this](const Json& coordinator) { return GetCopyOffset(coordinator); });
    if (GetCopyOffset(longest) > offset &&
        SelectCoordinatorById(client_, longest.at("id")).IsOk()) {
      return fmt::format("continuing the copy of coordinator {}", longest.at("id").dump());
    }
    if (offset < 0) return std::string();
    receiver_id_ = current_id;
    Result<std::string> progress = UploadFragments(offset);
    upload_time_ = std::chrono::steady_clock::now();
    return progress;
  }

  Result<std::string> UploadFragments(uint64_t offset) {
    using Clock = std::chrono::steady_clock;
    for (const TimePoint deadline = Clock::now() + kUploadReportInterval;
         offset < total_bytes_ && Clock::now() < deadline;) {
      Bytes fragment(std::min(fragment_bytes_, total_bytes_ - offset));
      CODEDLM_RETURN_IF_ERROR(model_.GetFile().ReadBytes(offset, fragment));
      const net::HttpHeaders headers = {{"upload-offset", std::to_string(offset)},
                                        {"upload-length", std::to_string(total_bytes_)}};
      const TimePoint start_time = Clock::now();
      Status status =
          client_.StartCall({"POST", path_ + "/chunks", headers, std::string(ViewText(fragment))})
              .GetStatus();
      const bool is_fast = status.IsOk() && Clock::now() - start_time < kTargetFragmentTime;
      fragment_bytes_ = std::clamp(is_fast ? 2 * fragment_bytes_ : fragment_bytes_ / 2,
                                   kMinUploadFragmentBytes, kMaxUploadFragmentBytes);
      // The next poll finds the offset to continue from, or the coordinator's failure.
      if (!status.IsOk()) return Status(StatusCode::kUnavailable, status.GetMessage());
      offset += fragment.size();
      uploaded_bytes_ += fragment.size();
    }
    return "uploading: " + FormatByteProgress(offset);
  }

  std::string DescribeCopies(const Json& coordinators) const {
    std::vector<std::string> parts;
    for (const Json& coordinator : coordinators) {
      const std::string state = GetCopyState(coordinator);
      if (!FollowsStore(coordinator) || state == "ready") continue;
      std::string text = state == "checking" ? "checks the model" : "has not started to copy";
      if (state == "copying") {
        text = "has " + FormatByteProgress(coordinator.at("copy").at("copied_bytes"));
      } else if (IsPreparingOtherModel(coordinator) &&
                 coordinator.at("copy").at("state") == "copying") {
        text = fmt::format("has {:.1f} MB of the current model",
                           coordinator.at("copy").at("copied_bytes").get<double>() / 1e6);
      }
      parts.push_back(fmt::format("coordinator {} {}", coordinator.at("id").dump(), text));
    }
    return fmt::format("{}", fmt::join(parts, "; "));
  }

  // After the upload.
  Result<std::string> DescribeProgress(const Json& state, bool is_committed) {
    const Json& coordinators = state.at("coordinators");
    const bool awaits_switch = state.at("former_model_requests") != 0;
    if (std::string text = DescribeCopies(coordinators); !text.empty()) {
      return awaits_switch ? text + FormatTokenProgress(GetMember(state, "running_tokens")) : text;
    }
    const auto ready_count = std::ranges::count_if(coordinators, [this](const Json& coordinator) {
      return GetCopyState(coordinator) == "ready";
    });
    // Without such a request, the station abandons the switch of an earlier installation.
    const bool follows_switch = awaits_switch && state.value("has_current_model_request", true);
    if (!is_committed && (!follows_switch || ready_count <= std::ssize(coordinators) / 2))
      return std::string("waiting for a majority of the coordinators");
    return awaits_switch ? DescribeFormerRequests(state, is_committed) : DescribeSwitch(state);
  }

  // Without `is_committed`, the requests precede the switch of an earlier installation.
  std::string DescribeFormerRequests(const Json& state, bool is_committed) {
    const std::string count = state.at("former_model_requests").dump();
    if (state.at("is_station_drained") == false || state.at("running_requests") != 0) {
      return fmt::format("draining: {} requests of the former model remain{}", count,
                         FormatTokenProgress(GetMember(state, "running_tokens")));
    }
    report_ = fmt::format(
        "The station has {} (digest {}), but is drained. After 'codedlm resume', it answers {} "
        "waiting requests with the former model, {}and then switches. Uploaded {}.",
        model_.GetIndex().name, digest_, count,
        is_committed
            ? ""
            : "finishes the earlier installation, whose model new requests get meanwhile, ",
        FormatByteProgress(uploaded_bytes_));
    return {};
  }

  Result<std::string> DescribeSwitch(const Json& state) {
    CODEDLM_ASSIGN_OR_RETURN(const Json status, client_.FetchJson({.path = "/v1/status"}));
    const auto count_nodes = [&](const char* role, std::string_view name) {
      return std::ranges::count_if(status.at(role), [&](const Json& node) {
        return client::GetText(node, "state") == name;
      });
    };
    uint64_t shard_count = 0;
    for (const Json& device : status.at("devices")) {
      shard_count += device.at("loaded_shards").get<uint64_t>();
    }
    const auto serving_count =
        count_nodes("coordinators", "ready") + count_nodes("coordinators", "impaired");
    const auto coordinator_count = std::ssize(status.at("coordinators"));
    const bool is_serving = state.at("is_switching_model") == false && serving_count > 0;
    const std::string pending_nodes = DescribePendingNodes(status);
    const TimePoint time = std::chrono::steady_clock::now();
    if (!is_serving || shard_count > max_shard_count_) {
      max_shard_count_ = shard_count;
      stall_start_time_.reset();
    }
    if (is_serving && !stall_start_time_) stall_start_time_ = time;
    if (!is_serving || (!pending_nodes.empty() && time - *stall_start_time_ < stall_timeout_)) {
      return fmt::format("switching: {} of {} devices are ready, and {} shards are loaded",
                         count_nodes("devices", "ready"), status.at("devices").size(), shard_count);
    }
    report_ = fmt::format(
        "The station serves {} (digest {}) with {} of {} coordinators and {} of {} devices. "
        "Uploaded {}.{}",
        model_.GetIndex().name, digest_, serving_count, coordinator_count,
        count_nodes("devices", "ready"), status.at("devices").size(),
        FormatByteProgress(uploaded_bytes_), pending_nodes + DescribeUnavailableNodes(status));
    return std::string();
  }

  client::StationClient& client_;
  const model::ModelFileReader& model_;
  std::string digest_;
  std::string path_;
  uint64_t total_bytes_;
  Duration receiver_timeout_;
  Duration stall_timeout_;
  uint64_t max_shard_count_ = 0;  // Of all devices, since the station serves the model.
  std::optional<TimePoint> stall_start_time_;                 // When that count was reached.
  std::optional<size_t> receiver_id_;                         // Of the last upload.
  TimePoint upload_time_ = std::chrono::steady_clock::now();  // The end of the last upload.
  uint64_t uploaded_bytes_ = 0;
  uint64_t fragment_bytes_ = 4 * kMinUploadFragmentBytes;
  Json installation_count_;
  std::string report_;
};

}  // namespace

Result<std::string> InstallModel(client::StationClient& client,
                                 const std::filesystem::path& model_directory, Duration timeout) {
  CODEDLM_ASSIGN_OR_RETURN(const model::ModelFileReader model,
                           model::ModelFileReader::Open(model_directory));
  CODEDLM_RETURN_IF_ERROR(model.VerifySections());
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t total_bytes, model.GetFile().GetSize());
  // The longest partial copy may be on a coordinator that the user has not named.
  static_cast<void>(client.DiscoverCoordinators());
  ModelInstaller installer(client, model, total_bytes, timeout);
  CODEDLM_RETURN_IF_ERROR(
      WaitForCompletion(timeout, [&] { return installer.AdvanceInstallation(); }));
  return installer.GetReport();
}

}  // namespace codedlm::admin
