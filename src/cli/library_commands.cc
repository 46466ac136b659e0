#include <fmt/format.h>

#include <atomic>
#include <set>
#include <thread>

#include "admin/library_editor.h"
#include "cli/registry_command.h"
#include "client/terminal_text.h"
#include "library/keywords.h"

namespace codedlm::cli {
namespace {

// Each reader of a PDF or DOCX file is a process of its own.
constexpr unsigned kMaxDocumentReaderCount = 8;
constexpr size_t kMaxListedOutdatedCount = 10;

std::vector<Result<library::DocumentText>> ReadDocumentsInParallel(
    const std::vector<std::filesystem::path>& paths, const std::string& encoding) {
  std::vector<Result<library::DocumentText>> results(paths.size(), library::DocumentText());
  std::atomic<size_t> next_index = 0;
  std::vector<std::thread> threads(
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDocumentReaderCount));
  for (std::thread& thread : threads) {
    thread = std::thread([&] {
      for (size_t index = next_index++; index < paths.size(); index = next_index++)
        results[index] = library::ReadDocument(paths[index], encoding);
    });
  }
  for (std::thread& thread : threads) thread.join();
  return results;
}

// Reports every file that cannot be read, so that one more run can add them all.
Result<std::vector<library::DocumentText>> ReadLibraryDocuments(
    const std::vector<std::filesystem::path>& paths, const std::string& encoding) {
  std::vector<library::DocumentText> documents;
  std::set<std::string> names;
  auto results = ReadDocumentsInParallel(paths, encoding);
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::filesystem::path& path = paths[index];
    Result<library::DocumentText>& document = results[index];
    if (document.IsOk() && names.insert(document->name).second) {
      documents.push_back(*std::move(document));
      continue;
    }
    const std::string cause =
        document.IsOk() ? "an earlier file has the same name" : document.GetStatus().GetMessage();
    fmt::print(stderr, "{}\n", client::ReplaceControlCharacters(path.string() + ": " + cause));
  }
  if (documents.size() == paths.size()) return documents;
  return MakeError(StatusCode::kInvalidArgument,
                   "{} of {} files cannot be read, so the library is unchanged",
                   paths.size() - documents.size(), paths.size());
}

std::string DescribeDocumentPages(const library::DocumentText& document) {
  if (!document.has_page_numbers) return "no page numbers";
  return fmt::format("{} page{}{}", document.pages.size(), document.pages.size() == 1 ? "" : "s",
                     document.unreadable_pages.empty()
                         ? ""
                         : ". Pages without readable text: " + document.unreadable_pages);
}

bool IsOutdated(const proto::LibraryManifest::Document& document) {
  return document.reader_version() < library::kReaderVersion;
}

// The library has only a document's passages, so the operator must supply its file again.
void PrintOutdatedDocuments(const proto::LibraryManifest& manifest) {
  std::vector<std::string> names;
  for (const auto& document : manifest.documents()) {
    if (IsOutdated(document)) names.push_back(client::ReplaceControlCharacters(document.name()));
  }
  if (names.empty()) return;
  if (const size_t count = names.size(); count > kMaxListedOutdatedCount) {
    names.resize(kMaxListedOutdatedCount);
    names.push_back(fmt::format("and {} more that `codedlm library list` marks",
                                count - kMaxListedOutdatedCount));
  }
  fmt::print(stderr,
             "An earlier release read these documents, and may have changed their values. Add them "
             "again: {}\n",
             fmt::join(names, ", "));
}

CommandRegistration::Action DefineLibraryAdd(CLI::App& command) {
  const auto paths = std::make_shared<std::vector<std::filesystem::path>>();
  const auto encoding = std::make_shared<std::string>();
  command.add_option("files", *paths, "PDF, DOCX, CSV or text files")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("--encoding", *encoding, "Of text files that are not Unicode");
  return DefineRegistryAction(command, [=](station::CooperativeRegistry& cooperative) -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const auto documents, ReadLibraryDocuments(*paths, *encoding));
    admin::LibraryEditor editor(cooperative);
    CODEDLM_RETURN_IF_ERROR(editor.ChangeDocuments(documents, {}));
    for (const library::DocumentText& document : documents) {
      fmt::print("Added {}: {}.\n", client::ReplaceControlCharacters(document.name),
                 DescribeDocumentPages(document));
      for (const std::string& notice : document.notices) {
        fmt::print("  Not read exactly, so check the original: {}\n",
                   client::ReplaceControlCharacters(notice));
      }
    }
    PrintOutdatedDocuments(editor.GetManifest());
    return editor.SynchronizeLibrary();
  });
}

CommandRegistration::Action DefineLibraryRemove(CLI::App& command) {
  const auto names = std::make_shared<std::vector<std::string>>();
  command.add_option("names", *names, "Names from 'codedlm library list'")->required();
  return DefineRegistryAction(command, [=](station::CooperativeRegistry& cooperative) -> Status {
    std::ranges::transform(*names, names->begin(), library::NormalizeText);
    admin::LibraryEditor editor(cooperative);
    CODEDLM_RETURN_IF_ERROR(editor.ChangeDocuments({}, *names));
    PrintOutdatedDocuments(editor.GetManifest());
    return editor.SynchronizeLibrary();
  });
}

CommandRegistration::Action DefineLibraryList(CLI::App& command) {
  return DefineRegistryAction(command, [](station::CooperativeRegistry& cooperative) {
    const admin::LibraryEditor editor(cooperative);
    CODEDLM_RETURN_IF_ERROR(editor.CheckManifestIntact());
    std::vector<std::vector<std::string>> rows = {{"DOCUMENT", "PAGES"}};
    for (const auto& document : editor.GetManifest().documents()) {
      rows.push_back({document.name(), fmt::format("{}{}", document.page_count(),
                                                   IsOutdated(document) ? " (add again)" : "")});
    }
    fmt::print("{}Revision {}\n", client::ReplaceControlCharacters(client::FormatTable(rows)),
               editor.GetManifest().revision());
    PrintOutdatedDocuments(editor.GetManifest());
    return Status();
  });
}

CommandRegistration::Action DefineLibrarySync(CLI::App& command) {
  const auto revision_id = std::make_shared<std::string>();
  command
      .add_option("--keep", *revision_id, "After a conflict: the revision that replaces the others")
      ->type_name("ID");
  return DefineRegistryAction(command, [=](station::CooperativeRegistry& cooperative) -> Status {
    admin::LibraryEditor editor(cooperative);
    if (!revision_id->empty()) CODEDLM_RETURN_IF_ERROR(editor.KeepRevision(*revision_id));
    Status status = editor.SynchronizeLibrary();
    PrintOutdatedDocuments(editor.GetManifest());
    return status;
  });
}

const CommandRegistration kLibraryAdd(
    "library add", "Add documents to the cooperative's library, or replace those with their names",
    DefineLibraryAdd);
const CommandRegistration kLibraryRemove("library remove", "Remove documents from the library",
                                         DefineLibraryRemove);
const CommandRegistration kLibraryList("library list", "List the library's documents",
                                       DefineLibraryList);
const CommandRegistration kLibrarySync("library sync", "Exchange the library with every station",
                                       DefineLibrarySync);

}  // namespace
}  // namespace codedlm::cli
