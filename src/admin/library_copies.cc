#include "admin/library_copies.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>

#include "base/base64.h"
#include "client/terminal_text.h"

namespace codedlm::admin {
namespace {

constexpr size_t kRevisionIdSize = 8;

// A revision from which no other copy descends.
struct HeadRevision {
  const library::Manifest* manifest = nullptr;
  std::set<std::string> locations;
};

Status FetchCopyManifest(const library::LibraryStore& store, LibraryCopy& copy) {
  CODEDLM_RETURN_IF_ERROR(copy.status);
  proto::LibraryMessage message;
  message.set_requests_manifest(true);
  CODEDLM_ASSIGN_OR_RETURN(
      const auto reply, ParseLibraryReply(copy.client->FetchJsonOnce(MakeLibraryRequest(message))));
  if (reply.signed_manifest().empty()) return {};
  CODEDLM_ASSIGN_OR_RETURN(copy.manifest, store.ParseManifest(reply.signed_manifest()));
  return {};
}

// `head_counts` has the number of heads with each encoded document.
std::string DescribeHeadRevision(const HeadRevision& head,
                                 const std::map<std::string, size_t>& head_counts,
                                 size_t total_head_count) {
  const proto::LibraryManifest& content = head.manifest->content;
  std::vector<std::string> names;
  for (const auto& document : content.documents()) {
    if (head_counts.at(document.SerializeAsString()) < total_head_count)
      names.push_back(document.name());
  }
  if (names.empty()) names.emplace_back("none");
  return fmt::format("  {} of {:%F %R} UTC, in {}. Documents that differ: {}\n",
                     FormatRevisionId(*head.manifest),
                     fmt::gmtime(static_cast<std::time_t>(content.revision())),
                     fmt::join(head.locations, " and "), fmt::join(names, ", "));
}

}  // namespace

net::HttpRequest MakeLibraryRequest(const proto::LibraryMessage& message) {
  const std::string body = FormatJson({{"message", EncodeBase64(message.SerializeAsString())}});
  return {"POST", "/v1/library/exchange", {}, body};
}

Result<proto::LibraryMessage> ParseLibraryReply(const Result<Json>& response) {
  CODEDLM_RETURN_IF_ERROR(response.GetStatus());
  proto::LibraryMessage reply;
  if (!reply.ParseFromString(DecodeBase64(client::GetText(*response, "message")).value_or("")))
    return MakeError(StatusCode::kCorruption, "its reply is not a LibraryMessage");
  return reply;
}

std::vector<LibraryCopy> FetchLibraryCopies(station::CooperativeRegistry& cooperative,
                                            const library::LibraryStore& store) {
  std::vector<LibraryCopy> copies;
  for (const cooperative::RegistryRecord& record :
       cooperative.GetRegistry().ListRecords(cooperative::kStationRecordPrefix)) {
    if (record.is_revoked) continue;
    const std::string name = record.GetSubject();
    Result<client::StationClient> client =
        client::StationClient::Create({cooperative.GetDirectory().GetStation(name).GetPath()});
    if (!client.IsOk()) copies.push_back({.station_name = name, .status = client.GetStatus()});
    for (size_t index = 0; client.IsOk() && index < client->GetUrlCount(); ++index) {
      copies.push_back({.station_name = name, .client = *client});
      client->SelectNextCoordinator();
    }
  }
  std::vector<std::future<void>> calls;
  calls.reserve(copies.size());
  for (LibraryCopy& copy : copies) {
    calls.push_back(std::async(std::launch::async,
                               [&store, &copy] { copy.status = FetchCopyManifest(store, copy); }));
  }
  for (std::future<void>& call : calls) call.get();
  return copies;
}

std::string FormatRevisionId(const library::Manifest& manifest) {
  return manifest.version.substr(manifest.version.find('-') + 1, kRevisionIdSize);
}

Status CheckLibraryConflict(const std::vector<LibraryCopy>& copies) {
  std::map<std::string, HeadRevision> heads;
  for (const LibraryCopy& copy : copies) {
    const bool has_descendant = std::ranges::any_of(copies, [&](const LibraryCopy& other) {
      return other.manifest.version > copy.manifest.version &&
             library::DescendsFrom(other.manifest, copy.manifest);
    });
    if (has_descendant) continue;
    HeadRevision& head = heads[copy.manifest.version];
    head.manifest = &copy.manifest;
    head.locations.insert(copy.station_name.empty() ? "this directory"
                                                    : "station " + copy.station_name);
  }
  if (heads.size() <= 1) return {};
  std::map<std::string, size_t> head_counts;
  for (const auto& [version, head] : heads) {
    for (const auto& document : head.manifest->content.documents())
      ++head_counts[document.SerializeAsString()];
  }
  std::string text;
  for (const auto& [version, head] : heads)
    text += DescribeHeadRevision(head, head_counts, heads.size());
  return MakeError(StatusCode::kConflict,
                   "the library has {} conflicting revisions, as after a change in a directory "
                   "from a backup, and none was replaced:\n{}Run `codedlm library sync --keep ID`, "
                   "and then repeat the changes that this revision lacks",
                   heads.size(), client::ReplaceControlCharacters(text));
}

}  // namespace codedlm::admin
