#include "admin/library_editor.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <ctime>
#include <future>
#include <mutex>
#include <thread>

#include "base/temporary_directory.h"
#include "client/station_client.h"
#include "client/terminal_text.h"
#include "net/http/http_server.h"
#include "station/certificates.h"
#include "store/key_value_store.h"

namespace codedlm::admin {
namespace {

constexpr auto kIndexTimeout = std::chrono::minutes(5);
constexpr auto kIndexPollPeriod = std::chrono::milliseconds(100);

using StationCopies = std::vector<const LibraryCopy*>;  // By coordinator id.

// A store that the threads of all stations use.
struct SharedLibraryStore {
  library::LibraryStore& store;
  std::mutex mutex;
};

std::shared_ptr<EVP_PKEY> SharePublicKey(const cooperative::Registry& registry) {
  CODEDLM_CHECK(EVP_PKEY_up_ref(&registry.GetPublicKey()) == 1);
  return {&registry.GetPublicKey(), EVP_PKEY_free};
}

bool HasLibraryData(const proto::LibraryMessage& message) {
  return !message.signed_manifest().empty() || message.parts_size() > 0;
}

bool HasLibraryRequests(const proto::LibraryMessage& message) {
  return message.requests_manifest() || message.requested_parts_size() > 0;
}

// Returns once both copies have the same complete revision.
Status ExchangeLibrary(const client::StationClient& client, SharedLibraryStore& shared) {
  proto::LibraryMessage reply;
  // A request of either side is answered within two messages.
  for (int idle_call_count = 0; idle_call_count < 3; ++idle_call_count) {
    std::unique_lock lock(shared.mutex);
    CODEDLM_ASSIGN_OR_RETURN(const auto message, shared.store.ExchangeMessage(reply));
    lock.unlock();
    CODEDLM_ASSIGN_OR_RETURN(reply,
                             ParseLibraryReply(client.FetchJsonOnce(MakeLibraryRequest(message))));
    if (reply.version() == message.version() && !HasLibraryRequests(reply) &&
        !HasLibraryRequests(message) && idle_call_count > 0) {
      return {};
    }
    if (HasLibraryData(message) || HasLibraryData(reply)) idle_call_count = 0;
  }
  return MakeError(StatusCode::kCorruption,
                   "a part of the library is damaged in both copies; add its document again");
}

// Succeeds once one of `copies` serves `revision`, and none an earlier one. A coordinator that
// gives an error serves no search; it may be down, have no store, or be indexing.
Status WaitForLibraryIndex(const StationCopies& copies, uint64_t revision) {
  const auto deadline = std::chrono::steady_clock::now() + kIndexTimeout;
  std::string reason;
  for (; std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kIndexPollPeriod)) {
    bool is_served = false;
    bool is_outdated = false;
    bool is_indexing = false;
    for (const LibraryCopy* copy : copies) {
      if (!copy->status.IsOk()) continue;
      const Result<Json> summary = copy->client->FetchJsonOnce({.path = "/v1/library"});
      if (summary.IsOk()) {
        (GetMember(*summary, "revision") >= revision ? is_served : is_outdated) = true;
      } else if (copy->client->FetchJsonOnce({.path = "/v1/revision"}).IsOk()) {
        is_indexing = true;
        reason = ": " + summary.GetStatus().GetMessage();
      }
    }
    if (!is_outdated && (is_served || !is_indexing)) return {};
  }
  return MakeError(StatusCode::kUnavailable, "it has the library, but has not indexed it yet{}",
                   reason);
}

// The copies fetch the revision from each other meanwhile, so little is sent twice. Succeeds if a
// majority of the voters has it, so that it outlasts the loss of a coordinator.
Status SynchronizeStationLibrary(const StationCopies& copies, SharedLibraryStore& shared,
                                 bool waits_for_index) {
  StationCopies latest_first = copies;
  std::ranges::stable_sort(latest_first, std::greater(),
                           [](const LibraryCopy* copy) { return copy->manifest.version; });
  const auto voters = std::span(copies).first(store::GetVoterCount(copies.size()));
  size_t confirmed_count = 0;
  std::vector<std::string> errors;
  for (const LibraryCopy* copy : latest_first) {
    const Status status =
        copy->status.IsOk() ? ExchangeLibrary(*copy->client, shared) : copy->status;
    if (status.IsOk()) {
      confirmed_count += std::ranges::count(voters, copy);
    } else {
      errors.push_back(status.GetMessage());
    }
  }
  if (confirmed_count <= voters.size() / 2)
    return MakeError(StatusCode::kUnavailable, "{}", fmt::join(errors, "; "));
  if (!waits_for_index) return {};
  std::unique_lock lock(shared.mutex);
  const uint64_t revision = shared.store.GetManifest().content.revision();
  for (const std::string& error : errors) {
    fmt::print("A coordinator of {} lacks the library: {}\n", copies.front()->station_name,
               client::ReplaceControlCharacters(error));
  }
  lock.unlock();
  return WaitForLibraryIndex(copies, revision);
}

}  // namespace

LibraryEditor::LibraryEditor(station::CooperativeRegistry& cooperative)
    : cooperative_(cooperative),
      store_(cooperative.GetDirectory().GetPath() / "library",
             SharePublicKey(cooperative.GetRegistry())) {}

Status LibraryEditor::CheckManifestIntact() const {
  if (!store_.HasDamagedManifest()) return {};
  return MakeError(StatusCode::kCorruption,
                   "library/manifest in the cooperative's directory is damaged; run `codedlm "
                   "library sync` when a station is reachable");
}

Status LibraryEditor::ChangeDocuments(const std::vector<library::DocumentText>& added_documents,
                                      const std::vector<std::string>& removed_names) {
  const std::vector<LibraryCopy> copies = FetchCopies();
  CODEDLM_RETURN_IF_ERROR(CheckLibraryConflict(copies));
  const std::map<std::string, Status> outcomes =
      ExchangeWithStations(copies, /*waits_for_index=*/false);
  for (const LibraryCopy& copy : copies) {
    if (copy.manifest.version <= store_.GetManifest().version) continue;
    return MakeError(StatusCode::kUnavailable,
                     "the library is unchanged, because the later revision {} of station {} could "
                     "not be fetched: {}",
                     FormatRevisionId(copy.manifest), copy.station_name,
                     outcomes.at(copy.station_name).GetMessage());
  }
  CODEDLM_RETURN_IF_ERROR(CheckManifestIntact());
  std::map<std::string, proto::LibraryManifest::Document> documents_by_name;
  for (const auto& document : GetManifest().documents())
    documents_by_name[document.name()] = document;
  for (const std::string& name : removed_names) {
    if (documents_by_name.erase(name) == 0)
      return MakeError(StatusCode::kNotFound, "the library has no document {}", name);
  }
  std::vector<std::string> parts;
  for (const library::DocumentText& text : added_documents)
    documents_by_name[text.name] =
        library::EncodeDocument(text.name, text.pages, parts, text.has_page_numbers);
  std::vector<proto::LibraryManifest::Document> documents;
  documents.reserve(documents_by_name.size());
  for (auto& [name, document] : documents_by_name) documents.push_back(std::move(document));
  return SignRevision(documents, parts, {});
}

Status LibraryEditor::KeepRevision(const std::string& revision_id) {
  const std::vector<LibraryCopy> copies = FetchCopies();
  const auto kept = std::ranges::find_if(copies, [&](const LibraryCopy& copy) {
    return !copy.manifest.version.empty() && FormatRevisionId(copy.manifest) == revision_id;
  });
  if (kept == copies.end())
    return MakeError(StatusCode::kNotFound, "no reachable copy has the revision {}", revision_id);
  std::vector<std::string> parts;
  if (kept->client) {
    const TemporaryDirectory directory;
    library::LibraryStore source(directory.GetPath(), SharePublicKey(cooperative_.GetRegistry()));
    SharedLibraryStore shared{source};
    CODEDLM_RETURN_IF_ERROR(ExchangeLibrary(*kept->client, shared));
    for (const Digest& digest : kept->manifest.part_digests) {
      CODEDLM_ASSIGN_OR_RETURN(parts.emplace_back(), source.ReadPart(digest));
    }
  }
  std::vector<library::Manifest> manifests;
  manifests.reserve(copies.size());
  for (const LibraryCopy& copy : copies) manifests.push_back(copy.manifest);
  const auto& documents = kept->manifest.content.documents();
  return SignRevision({documents.begin(), documents.end()}, parts, manifests);
}

std::vector<LibraryCopy> LibraryEditor::FetchCopies() const {
  std::vector<LibraryCopy> copies = FetchLibraryCopies(cooperative_, store_);
  copies.insert(copies.begin(), {.manifest = store_.GetManifest()});
  return copies;
}

Status LibraryEditor::SignRevision(const std::vector<proto::LibraryManifest::Document>& documents,
                                   const std::vector<std::string>& new_parts,
                                   const std::vector<library::Manifest>& replaced_manifests) {
  CODEDLM_ASSIGN_OR_RETURN(
      const auto signing_key,
      station::ReadPrivateKey(cooperative_.GetDirectory().GetSigningKeyFile()));
  return store_.SignRevision(*signing_key, documents, new_parts, std::time(nullptr),
                             replaced_manifests);
}

Status LibraryEditor::SynchronizeLibrary() {
  std::map<std::string, Status> outcomes;
  // A station's later revision needs another round for the others.
  for (std::optional<std::string> version; version != store_.GetManifest().version;) {
    version = store_.GetManifest().version;
    const std::vector<LibraryCopy> copies = FetchCopies();
    CODEDLM_RETURN_IF_ERROR(CheckLibraryConflict(copies));
    outcomes = ExchangeWithStations(copies, /*waits_for_index=*/true);
  }
  const auto confirmed_count =
      std::ranges::count_if(outcomes, [](const auto& entry) { return entry.second.IsOk(); });
  fmt::print("{} of {} stations have the current library.\n", confirmed_count, outcomes.size());
  for (const auto& [name, status] : outcomes) {
    if (status.IsOk()) continue;
    fmt::print("Pending at {}: {}\n", name, client::ReplaceControlCharacters(status.GetMessage()));
  }
  if (confirmed_count == 0 && !outcomes.empty()) {
    return MakeError(StatusCode::kUnavailable,
                     "the library is saved, but no station has it; run `codedlm library sync` "
                     "when one is reachable");
  }
  if (confirmed_count < std::ssize(outcomes))
    fmt::print("A pending station gets the library as soon as it reaches another station.\n");
  return {};
}

Status LibraryEditor::SynchronizeStation(const std::string& station_name) {
  const std::vector<LibraryCopy> copies = FetchCopies();
  CODEDLM_RETURN_IF_ERROR(CheckLibraryConflict(copies));
  return ExchangeWithStations(copies, /*waits_for_index=*/false)[station_name];
}

std::map<std::string, Status> LibraryEditor::ExchangeWithStations(
    const std::vector<LibraryCopy>& copies, bool waits_for_index) {
  std::map<std::string, StationCopies> copies_by_station;
  for (const LibraryCopy& copy : copies) {
    if (!copy.station_name.empty()) copies_by_station[copy.station_name].push_back(&copy);
  }
  SharedLibraryStore shared{store_};
  std::map<std::string, std::future<Status>> calls;
  for (const auto& [name, station_copies] : copies_by_station) {
    calls[name] = std::async(std::launch::async, SynchronizeStationLibrary,
                             std::cref(station_copies), std::ref(shared), waits_for_index);
  }
  std::map<std::string, Status> outcomes;
  for (auto& [name, call] : calls) outcomes[name] = call.get();
  return outcomes;
}

Status RestoreStationLibrary(const station::StationDirectory& station) {
  const auto directory = station::CooperativeDirectory::FindForStation(station);
  std::error_code error;
  if (!directory || !std::filesystem::exists(directory->GetPath() / "library/manifest", error))
    return {};
  net::RaiseOpenFileLimit();
  Result<station::CooperativeRegistry> cooperative = station::CooperativeRegistry::Open(*directory);
  const Status status =
      cooperative.IsOk()
          ? LibraryEditor(*cooperative).SynchronizeStation(station.GetPath().filename())
          : cooperative.GetStatus();
  return status.AddContext(
      "the station may serve replaced or removed documents until you run `codedlm library sync`");
}

}  // namespace codedlm::admin
