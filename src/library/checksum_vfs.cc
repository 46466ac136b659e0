#include "library/checksum_vfs.h"

#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/digest.h"

namespace codedlm::library {
namespace {

constexpr size_t kPageContentBytes = kIndexPageBytes - kPageChecksumBytes;

// The default VFS gives all database files the same methods.
struct FileMethods {
  std::once_flag initialization;
  sqlite3_io_methods unchecked{};
  sqlite3_io_methods checked{};
};

FileMethods& GetFileMethods() {
  static FileMethods methods;
  return methods;
}

Digest ComputePageDigest(const uint8_t* page, sqlite3_int64 offset) {
  return Hasher().AddInteger(offset).AddBytes({page, kPageContentBytes}).FinishDigest();
}

// SQLite reads less than a page only for the header, which it then reads again with page 1.
int ReadCheckedPage(sqlite3_file* file, void* output, int size, sqlite3_int64 offset) {
  const int code = GetFileMethods().unchecked.xRead(file, output, size, offset);
  if (code != SQLITE_OK || size != kIndexPageBytes) return code;
  const auto* page = static_cast<const uint8_t*>(output);
  const Digest digest = ComputePageDigest(page, offset);
  return std::equal(page + kPageContentBytes, page + size, digest.begin()) ? code : SQLITE_CORRUPT;
}

int WriteCheckedPage(sqlite3_file* file, const void* input, int size, sqlite3_int64 offset) {
  if (size != kIndexPageBytes) return SQLITE_CORRUPT;  // The header's page size is damaged.
  std::array<uint8_t, kIndexPageBytes> page{};
  std::copy_n(static_cast<const uint8_t*>(input), kPageContentBytes, page.begin());
  std::copy_n(ComputePageDigest(page.data(), offset).begin(), kPageChecksumBytes,
              page.begin() + kPageContentBytes);
  return GetFileMethods().unchecked.xWrite(file, page.data(), size, offset);
}

int OpenCheckedFile(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags,
                    int* output_flags) {
  sqlite3_vfs* default_vfs = sqlite3_vfs_find(nullptr);
  const int code = default_vfs->xOpen(default_vfs, name, file, flags, output_flags);
  if (code != SQLITE_OK || (flags & SQLITE_OPEN_MAIN_DB) == 0) return code;
  FileMethods& methods = GetFileMethods();
  std::call_once(methods.initialization, [&] {
    methods.checked = methods.unchecked = *file->pMethods;
    methods.checked.iVersion = 2;  // Version 3 can map pages instead of reading them.
    methods.checked.xRead = ReadCheckedPage;
    methods.checked.xWrite = WriteCheckedPage;
  });
  file->pMethods = &methods.checked;
  return code;
}

}  // namespace

const char* GetChecksumVfsName() {
  static sqlite3_vfs vfs = *sqlite3_vfs_find(nullptr);
  static std::once_flag registration;
  std::call_once(registration, [] {
    vfs.zName = "codedlm-checksums";
    vfs.xOpen = OpenCheckedFile;
    sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
  });
  return vfs.zName;
}

}  // namespace codedlm::library
