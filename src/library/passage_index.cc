#include "library/passage_index.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/file.h"
#include "library/keywords.h"
#include "library/sqlite_database.h"

namespace codedlm::library {
namespace {

// Raise the number with a change of the schema or of ListKeywords.
constexpr std::string_view kIndexFileName = "index-2.sqlite";
constexpr std::string_view kIndexFilePrefix = "index-";

// `words` stores no text, so deleting a row needs the keywords with which it was inserted.
constexpr const char* kSchema = R"(
  PRAGMA secure_delete = ON;
  BEGIN IMMEDIATE;
  CREATE TABLE IF NOT EXISTS summary (revision, document_count, page_count);
  CREATE TABLE IF NOT EXISTS passages (id INTEGER PRIMARY KEY, part, digest, name, page, text);
  CREATE INDEX IF NOT EXISTS passages_by_part ON passages (part);
  CREATE INDEX IF NOT EXISTS passages_by_digest ON passages (digest);
  CREATE VIRTUAL TABLE IF NOT EXISTS words USING fts5(keywords, content='', tokenize='porter ascii');
)";

// These two bound the time of a search, for any size of the library.
constexpr size_t kMaxQueryWordCount = 48;
constexpr int64_t kMaxRankedRowCount = 20'000;
constexpr double kMinRelativeScore = 0.5;
constexpr size_t kMaxPrefixPassageCount = 16;

std::string ComputeHexDigest(std::string_view text) {
  return FormatHex(ComputeDigest(ViewBytes(text)));
}

std::string JoinKeywords(const Passage& passage) {
  return fmt::format("{}",
                     fmt::join(ListKeywords(passage.document_name + "\n" + passage.text), " "));
}

// Reads the columns name, page, text and digest.
Result<Passage> ReadPassage(const SqliteRow& row) {
  Passage passage{std::string(row.GetText(0)), static_cast<uint32_t>(row.GetInteger(1)),
                  std::string(row.GetText(2))};
  if (ComputeHexDigest(FormatPassage(passage)) == row.GetText(3)) return passage;
  return MakeError(StatusCode::kCorruption, "a passage in the library's index fails its digest");
}

Status InsertPart(SqliteDatabase& database, LibraryStore& store, const Digest& digest) {
  const Result<std::string> bytes = store.ReadPart(digest);
  proto::LibraryPart part;
  if (!bytes.IsOk() || !part.ParseFromString(*bytes)) {
    return MakeError(StatusCode::kUnavailable, "part {} of the library is missing",
                     FormatHex(digest));
  }
  for (const proto::LibraryPart::Passage& entry : part.passages()) {
    const Passage passage{part.document_name(), entry.page(), entry.text()};
    CODEDLM_RETURN_IF_ERROR(
        database.RunStatement("INSERT INTO passages VALUES (NULL, ?, ?, ?, ?, ?)",
                              {FormatHex(digest), ComputeHexDigest(FormatPassage(passage)),
                               passage.document_name, int64_t{passage.page}, passage.text}));
    CODEDLM_RETURN_IF_ERROR(
        database.RunStatement("INSERT INTO words (rowid, keywords) VALUES (last_insert_rowid(), ?)",
                              {JoinKeywords(passage)}));
  }
  return {};
}

Status DeletePart(SqliteDatabase& database, const std::string& part) {
  std::vector<std::pair<int64_t, Result<Passage>>> passages;
  CODEDLM_RETURN_IF_ERROR(database.RunStatement(
      "SELECT name, page, text, digest, id FROM passages WHERE part = ?", {part},
      [&](const SqliteRow& row) { passages.emplace_back(row.GetInteger(4), ReadPassage(row)); }));
  for (const auto& [id, passage] : passages) {
    CODEDLM_RETURN_IF_ERROR(passage.GetStatus());
    CODEDLM_RETURN_IF_ERROR(
        database.RunStatement("INSERT INTO words (words, rowid, keywords) VALUES ('delete', ?, ?)",
                              {id, JoinKeywords(*passage)}));
  }
  return database.RunStatement("DELETE FROM passages WHERE part = ?", {part});
}

// `index_bytes` is 0 for a new index.
Status UpdateParts(SqliteDatabase& database, LibraryStore& store, uint64_t index_bytes) {
  std::set<std::string> former_parts;
  CODEDLM_RETURN_IF_ERROR(
      database.RunStatement("SELECT DISTINCT part FROM passages", {},
                            [&](const SqliteRow& row) { former_parts.emplace(row.GetText(0)); }));
  std::vector<Digest> new_parts;
  uint64_t bytes = 0;
  for (const Digest& digest : store.GetManifest().part_digests) {
    if (former_parts.erase(FormatHex(digest)) > 0) continue;
    new_parts.push_back(digest);
    bytes += kIndexSizeFactor * store.GetPartBytes(digest);
  }
  // An update writes each page twice. The space for a new index was checked with its parts.
  bytes = 2 * bytes + (former_parts.empty() ? 0 : 2 * index_bytes);
  if (index_bytes > 0 && bytes > 0) CODEDLM_RETURN_IF_ERROR(store.CheckDiskSpace(bytes));
  for (const Digest& digest : new_parts)
    CODEDLM_RETURN_IF_ERROR(InsertPart(database, store, digest));
  for (const std::string& part : former_parts) CODEDLM_RETURN_IF_ERROR(DeletePart(database, part));
  // A deletion only adds markers, and leaves the words in their segments.
  return former_parts.empty() ? Status()
                              : database.RunScript("INSERT INTO words (words) VALUES ('optimize')");
}

Result<IndexSummary> QuerySummary(SqliteDatabase& database) {
  IndexSummary summary;
  CODEDLM_RETURN_IF_ERROR(
      database.RunStatement("SELECT * FROM summary", {}, [&](const SqliteRow& row) {
        summary = {static_cast<uint64_t>(row.GetInteger(0)),
                   static_cast<uint64_t>(row.GetInteger(1)),
                   static_cast<uint64_t>(row.GetInteger(2))};
      }));
  return summary;
}

// Returns an FTS5 query for any of the rarest keywords. A keyword has no quote, so it stays a
// string. Of a long question, the keywords at its start and its end count.
Result<std::string> BuildQuery(SqliteDatabase& database, std::string_view question) {
  std::vector<std::string> words = ListKeywords(question);
  if (words.size() > kMaxQueryWordCount)
    words.erase(words.begin() + kMaxQueryWordCount / 2, words.end() - kMaxQueryWordCount / 2);
  std::set<std::pair<int64_t, std::string>> phrases_by_row_count;
  for (const std::string& word : std::set(words.begin(), words.end())) {
    const std::string phrase = fmt::format("\"{}\"", word);
    CODEDLM_RETURN_IF_ERROR(database.RunStatement(
        "SELECT count(*) FROM (SELECT 1 FROM words WHERE words MATCH ? LIMIT ?)",
        {phrase, kMaxRankedRowCount}, [&](const SqliteRow& row) {
          if (row.GetInteger(0) > 0) phrases_by_row_count.emplace(row.GetInteger(0), phrase);
        }));
  }
  std::string query;
  int64_t total_row_count = 0;
  for (const auto& [row_count, phrase] : phrases_by_row_count) {
    if ((total_row_count += row_count) > kMaxRankedRowCount) break;
    query += (query.empty() ? "" : " OR ") + phrase;
  }
  return query;
}

}  // namespace

PassageIndex::PassageIndex(const std::filesystem::path& directory)
    : path_(directory / kIndexFileName) {}

Status PassageIndex::UpdateIndex(LibraryStore& store) const {
  const Manifest& manifest = store.GetManifest();
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(path_.parent_path()));
  std::error_code error;
  const uint64_t file_bytes = file_size(path_, error);
  const bool is_new = error || file_bytes == 0;
  if (is_new) DeleteIndex();
  CODEDLM_ASSIGN_OR_RETURN(auto database, SqliteDatabase::Open(path_, /*creates_file=*/is_new));
  // A new index has no readers, and its rollback journal stays empty.
  if (!is_new) CODEDLM_RETURN_IF_ERROR(database.RunScript("PRAGMA journal_mode = WAL"));
  CODEDLM_RETURN_IF_ERROR(database.RunScript(kSchema));
  CODEDLM_RETURN_IF_ERROR(UpdateParts(database, store, is_new ? 0 : file_bytes));
  int64_t page_count = 0;
  for (const auto& document : manifest.content.documents()) page_count += document.page_count();
  CODEDLM_RETURN_IF_ERROR(
      database.RunStatement("REPLACE INTO summary (rowid, revision, document_count, page_count) "
                            "VALUES (1, ?, ?, ?)",
                            {static_cast<int64_t>(manifest.content.revision()),
                             int64_t{manifest.content.documents_size()}, page_count}));
  CODEDLM_RETURN_IF_ERROR(database.RunScript("COMMIT"));
  // Until a checkpoint, the file still has the pages of removed documents.
  return database.RunScript(is_new ? "PRAGMA journal_mode = WAL"
                                   : "PRAGMA wal_checkpoint(TRUNCATE)");
}

// Also deletes the journals, and the index of an earlier release.
void PassageIndex::DeleteIndex() const {
  std::error_code error;
  for (const std::filesystem::path& path : ListReadableEntries(path_.parent_path())) {
    if (path.filename().string().starts_with(kIndexFilePrefix)) remove(path, error);
  }
}

Result<IndexSummary> PassageIndex::ReadSummary() const {
  CODEDLM_ASSIGN_OR_RETURN(auto database, SqliteDatabase::Open(path_, /*creates_file=*/false));
  return QuerySummary(database);
}

Result<SearchResult> PassageIndex::SearchPassages(std::string_view question,
                                                  size_t max_count) const {
  CODEDLM_ASSIGN_OR_RETURN(auto database, SqliteDatabase::Open(path_, /*creates_file=*/false));
  CODEDLM_RETURN_IF_ERROR(database.RunScript("BEGIN"));
  CODEDLM_ASSIGN_OR_RETURN(const IndexSummary summary, QuerySummary(database));
  CODEDLM_ASSIGN_OR_RETURN(const std::string query, BuildQuery(database, question));
  SearchResult result{summary.revision};
  if (query.empty()) return result;
  // bm25 is negative, and the best match has the lowest value.
  std::vector<std::pair<double, Result<Passage>>> matches;
  CODEDLM_RETURN_IF_ERROR(database.RunStatement(
      "SELECT name, page, text, digest, score FROM (SELECT rowid AS match_id, bm25(words) AS score "
      "FROM words WHERE words MATCH ? ORDER BY score LIMIT ?) JOIN passages ON id = match_id "
      "ORDER BY score, name, page, digest",
      {query, static_cast<int64_t>(4 * max_count)},
      [&](const SqliteRow& row) { matches.emplace_back(-row.GetReal(4), ReadPassage(row)); }));
  for (const auto& [score, passage] : matches) {
    if (score < kMinRelativeScore * matches.front().first || result.passages.size() == max_count)
      break;
    CODEDLM_RETURN_IF_ERROR(passage.GetStatus());
    if (std::ranges::count(result.passages, passage->text, &Passage::text) == 0)
      result.passages.push_back(*passage);
  }
  return result;
}

Result<std::string_view> PassageIndex::FindPromptPrefix(std::string_view text) const {
  const size_t start = text.find(kPromptHeader);
  if (start == std::string_view::npos) return std::string_view();
  CODEDLM_ASSIGN_OR_RETURN(auto database, SqliteDatabase::Open(path_, /*creates_file=*/false));
  size_t end = start + kPromptHeader.size();
  for (size_t count = 0; count < kMaxPrefixPassageCount; ++count) {
    const size_t separator = text.find("\n\n", end);
    if (separator == std::string_view::npos) break;
    const std::string_view candidate = text.substr(end, separator + 2 - end);
    bool is_known = false;
    CODEDLM_RETURN_IF_ERROR(database.RunStatement("SELECT 1 FROM passages WHERE digest = ? LIMIT 1",
                                                  {ComputeHexDigest(candidate)},
                                                  [&](auto&) { is_known = true; }));
    if (!is_known) break;
    end += candidate.size();
  }
  return text.substr(start, end == start + kPromptHeader.size() ? 0 : end - start);
}

}  // namespace codedlm::library
