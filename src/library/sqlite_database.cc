#include "library/sqlite_database.h"

#include <sqlite3.h>

#include "library/checksum_vfs.h"

namespace codedlm::library {
namespace {

// With a write-ahead log, a reader waits only for its recovery or its last checkpoint.
constexpr int kBusyTimeoutMilliseconds = 1000;

}  // namespace

int64_t SqliteRow::GetInteger(int column) const { return sqlite3_column_int64(statement_, column); }

double SqliteRow::GetReal(int column) const { return sqlite3_column_double(statement_, column); }

std::string_view SqliteRow::GetText(int column) const {
  const auto* text = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {text, static_cast<size_t>(sqlite3_column_bytes(statement_, column))};
}

void SqliteDatabase::Deleter::operator()(sqlite3* connection) const {
  sqlite3_close_v2(connection);
}

void SqliteDatabase::Deleter::operator()(sqlite3_stmt* statement) const {
  sqlite3_finalize(statement);
}

Result<SqliteDatabase> SqliteDatabase::Open(const std::filesystem::path& path, bool creates_file) {
  SqliteDatabase database;
  sqlite3* connection = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &connection,
                                   SQLITE_OPEN_READWRITE | (creates_file ? SQLITE_OPEN_CREATE : 0),
                                   GetChecksumVfsName());
  database.connection_.reset(connection);
  CODEDLM_RETURN_IF_ERROR(database.ConvertResultCode(code));
  sqlite3_busy_timeout(connection, kBusyTimeoutMilliseconds);
  if (!creates_file) return database;
  CODEDLM_RETURN_IF_ERROR(
      database.RunScript(fmt::format("PRAGMA page_size = {}", kIndexPageBytes).c_str()));
  int reserved_bytes = kPageChecksumBytes;
  CODEDLM_RETURN_IF_ERROR(database.ConvertResultCode(
      sqlite3_file_control(connection, "main", SQLITE_FCNTL_RESERVE_BYTES, &reserved_bytes)));
  return database;
}

Status SqliteDatabase::RunScript(const char* sql) {
  return ConvertResultCode(sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr));
}

Status SqliteDatabase::RunStatement(const char* sql, std::initializer_list<Value> values,
                                    const std::function<void(const SqliteRow&)>& on_row) {
  sqlite3_stmt* statement = statements_[sql].get();
  if (statement == nullptr) {
    CODEDLM_RETURN_IF_ERROR(
        ConvertResultCode(sqlite3_prepare_v2(connection_.get(), sql, -1, &statement, nullptr)));
    statements_[sql].reset(statement);
  }
  for (int index = 0; const Value& value : values) {
    const auto* text = std::get_if<std::string_view>(&value);
    CODEDLM_RETURN_IF_ERROR(ConvertResultCode(
        text == nullptr ? sqlite3_bind_int64(statement, ++index, std::get<int64_t>(value))
                        : sqlite3_bind_text64(statement, ++index, text->data(), text->size(),
                                              SQLITE_STATIC, SQLITE_UTF8)));
  }
  while (sqlite3_step(statement) == SQLITE_ROW) {
    if (on_row) on_row(SqliteRow(statement));
  }
  return ConvertResultCode(sqlite3_reset(statement));
}

Status SqliteDatabase::ConvertResultCode(int code) const {
  if (code == SQLITE_OK) return {};
  // The statements are constants, so SQLITE_ERROR comes from a damaged schema.
  const bool is_damaged = code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR ||
                          code == SQLITE_CANTOPEN || code == SQLITE_CONSTRAINT;
  return MakeError(is_damaged ? StatusCode::kCorruption : StatusCode::kUnavailable,
                   "the library's index: {}", sqlite3_errmsg(connection_.get()));
}

}  // namespace codedlm::library
