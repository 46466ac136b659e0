#include <set>

#include "admin/library_editor.h"
#include "cli/registry_command.h"
#include "client/terminal_text.h"
#include "library/keywords.h"

namespace codedlm::cli {
namespace {

// Reports every file that cannot be read, so that one more run can add them all.
Result<std::vector<library::DocumentText>> ReadLibraryDocuments(
    const std::vector<std::filesystem::path>& paths, const std::string& encoding) {
  std::vector<library::DocumentText> documents;
  std::set<std::string> names;
  for (const std::filesystem::path& path : paths) {
    Result<library::DocumentText> document = library::ReadDocument(path, encoding);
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
    }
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
    return editor.SynchronizeLibrary();
  });
}

CommandRegistration::Action DefineLibraryList(CLI::App& command) {
  return DefineRegistryAction(command, [](station::CooperativeRegistry& cooperative) {
    const admin::LibraryEditor editor(cooperative);
    CODEDLM_RETURN_IF_ERROR(editor.CheckManifestIntact());
    std::vector<std::vector<std::string>> rows = {{"DOCUMENT", "PAGES"}};
    for (const auto& document : editor.GetManifest().documents())
      rows.push_back({document.name(), std::to_string(document.page_count())});
    fmt::print("{}Revision {}\n", client::ReplaceControlCharacters(client::FormatTable(rows)),
               editor.GetManifest().revision());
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
    return editor.SynchronizeLibrary();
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
