#include "admin/library_editor.h"

#include <openssl/evp.h>

#include <ctime>
#include <future>
#include <mutex>
#include <thread>

#include "base/base64.h"
#include "client/station_client.h"
#include "client/terminal_text.h"
#include "station/certificates.h"

namespace codedlm::admin {
namespace {

constexpr auto kIndexTimeout = std::chrono::minutes(5);
constexpr auto kIndexPollPeriod = std::chrono::milliseconds(100);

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
Status ExchangeLibrary(client::StationClient& client, SharedLibraryStore& shared) {
  proto::LibraryMessage reply;
  // A request of either side is answered within two messages.
  for (int idle_call_count = 0; idle_call_count < 3; ++idle_call_count) {
    std::unique_lock lock(shared.mutex);
    CODEDLM_ASSIGN_OR_RETURN(const auto message, shared.store.ExchangeMessage(reply));
    lock.unlock();
    const std::string body = FormatJson({{"message", EncodeBase64(message.SerializeAsString())}});
    CODEDLM_ASSIGN_OR_RETURN(const Json response,
                             client.FetchJson({"POST", "/v1/library/exchange", {}, body}));
    if (!reply.ParseFromString(DecodeBase64(client::GetText(response, "message")).value_or("")))
      return MakeError(StatusCode::kCorruption, "its reply is not a LibraryMessage");
    if (reply.version() == message.version() && !HasLibraryRequests(reply) &&
        !HasLibraryRequests(message) && idle_call_count > 0) {
      return {};
    }
    if (HasLibraryData(message) || HasLibraryData(reply)) idle_call_count = 0;
  }
  return MakeError(StatusCode::kCorruption,
                   "a part of the library is damaged in both copies; add its document again");
}

Status WaitForLibraryIndex(client::StationClient& client, uint64_t revision) {
  const auto deadline = std::chrono::steady_clock::now() + kIndexTimeout;
  for (; std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kIndexPollPeriod)) {
    const Result<Json> summary = client.FetchJson({.path = "/v1/library"});
    if (summary.IsOk() && GetMember(*summary, "revision") >= revision) return {};
    // That route also fails while the index is built, but this one only if the station is down.
    if (!summary.IsOk()) {
      CODEDLM_RETURN_IF_ERROR(client.FetchJson({.path = "/v1/peers"}).GetStatus());
    }
  }
  return MakeError(StatusCode::kUnavailable, "it has the library, but has not indexed it yet");
}

Status SynchronizeStationLibrary(const station::StationDirectory& station,
                                 SharedLibraryStore& shared, bool waits_for_index) {
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                           client::StationClient::Create({station.GetPath()}));
  CODEDLM_RETURN_IF_ERROR(ExchangeLibrary(client, shared));
  std::unique_lock lock(shared.mutex);
  const uint64_t revision = shared.store.GetManifest().content.revision();
  lock.unlock();
  return waits_for_index ? WaitForLibraryIndex(client, revision) : Status();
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
  ExchangeWithStations(/*waits_for_index=*/false);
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
    documents_by_name[text.name] = library::EncodeDocument(text.name, text.pages, parts);
  std::vector<proto::LibraryManifest::Document> documents;
  documents.reserve(documents_by_name.size());
  for (auto& [name, document] : documents_by_name) documents.push_back(std::move(document));
  CODEDLM_ASSIGN_OR_RETURN(
      const auto signing_key,
      station::ReadPrivateKey(cooperative_.GetDirectory().GetSigningKeyFile()));
  return store_.SignRevision(*signing_key, documents, parts, std::time(nullptr));
}

Status LibraryEditor::SynchronizeLibrary() {
  std::map<std::string, Status> outcomes;
  // A station's later revision needs another round for the others.
  for (std::optional<std::string> version; version != store_.GetManifest().version;) {
    version = store_.GetManifest().version;
    outcomes = ExchangeWithStations(/*waits_for_index=*/true);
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

std::map<std::string, Status> LibraryEditor::ExchangeWithStations(bool waits_for_index) {
  SharedLibraryStore shared{store_};
  std::map<std::string, std::future<Status>> calls;
  for (const cooperative::RegistryRecord& record :
       cooperative_.GetRegistry().ListRecords(cooperative::kStationRecordPrefix)) {
    if (record.is_revoked) continue;
    calls[record.GetSubject()] =
        std::async(std::launch::async, SynchronizeStationLibrary,
                   cooperative_.GetDirectory().GetStation(record.GetSubject()), std::ref(shared),
                   waits_for_index);
  }
  std::map<std::string, Status> outcomes;
  for (auto& [name, call] : calls) outcomes[name] = call.get();
  return outcomes;
}

}  // namespace codedlm::admin
