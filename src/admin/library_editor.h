#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/library_copies.h"
#include "library/document_reader.h"
#include "library/library_store.h"
#include "station/cooperative_registry.h"

namespace codedlm::admin {

// The library in a cooperative's directory. `cooperative` must outlive this object. While two
// reachable copies conflict, each method but KeepRevision fails with kConflict and changes nothing.
class LibraryEditor {
 public:
  explicit LibraryEditor(station::CooperativeRegistry& cooperative);

  const proto::LibraryManifest& GetManifest() const { return store_.GetManifest().content; }
  Status CheckManifestIntact() const;

  // Signs one revision without `removed_names`, and with `added_documents`, each of which replaces
  // a document with its name. It first takes any later revision from the stations, so that a
  // directory from a backup deletes no document.
  Status ChangeDocuments(const std::vector<library::DocumentText>& added_documents,
                         const std::vector<std::string>& removed_names);
  // Exchanges the library with the coordinators of each station, and prints the result. Fails if no
  // station has the revision afterwards, although the cooperative has one.
  Status SynchronizeLibrary();
  // Exchanges the library with each station, and fails unless `station_name` has it afterwards.
  Status SynchronizeStation(const std::string& station_name);
  // Signs a revision that has the documents of the copy with `revision_id`, a result of
  // FormatRevisionId, and that replaces every reachable copy.
  Status KeepRevision(const std::string& revision_id);

 private:
  // Returns the directory's copy, and then that of each coordinator.
  std::vector<LibraryCopy> FetchCopies() const;
  Status SignRevision(const std::vector<proto::LibraryManifest::Document>& documents,
                      const std::vector<std::string>& new_parts,
                      const std::vector<library::Manifest>& replaced_manifests);
  // Returns the outcome by the station's name.
  std::map<std::string, Status> ExchangeWithStations(const std::vector<LibraryCopy>& copies,
                                                     bool waits_for_index);

  station::CooperativeRegistry& cooperative_;
  library::LibraryStore store_;
};

// For a station that continues from older or blank disks. Gives it the library of its cooperative's
// directory, if there is one. An error names the command that repeats this.
Status RestoreStationLibrary(const station::StationDirectory& station);

}  // namespace codedlm::admin
