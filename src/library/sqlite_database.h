#pragma once

#include <filesystem>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <variant>

#include "base/status.h"

struct sqlite3;
struct sqlite3_stmt;

namespace codedlm::library {

// The current row of a query. A view is valid until the next row.
class SqliteRow {
 public:
  explicit SqliteRow(sqlite3_stmt* statement) : statement_(statement) {}

  int64_t GetInteger(int column) const;
  double GetReal(int column) const;
  std::string_view GetText(int column) const;

 private:
  sqlite3_stmt* statement_;
};

// A connection for one thread. Closing it rolls an open transaction back. An error that the file's
// content causes is kCorruption, and any other is kUnavailable.
class SqliteDatabase {
 public:
  using Value = std::variant<int64_t, std::string_view>;

  static Result<SqliteDatabase> Open(const std::filesystem::path& path, bool creates_file);

  // `sql` may have several statements, but no parameters.
  Status RunScript(const char* sql);
  // Binds `values` to the parameters of the string literal `sql`, and calls `on_row` for each row.
  Status RunStatement(const char* sql, std::initializer_list<Value> values,
                      const std::function<void(const SqliteRow&)>& on_row = {});

 private:
  struct Deleter {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  Status ConvertResultCode(int code) const;

  std::unique_ptr<sqlite3, Deleter> connection_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, Deleter>> statements_;
};

}  // namespace codedlm::library
