#pragma once

namespace codedlm::library {

inline constexpr int kIndexPageBytes = 4096;
inline constexpr int kPageChecksumBytes = 8;

// Returns the name of a SQLite VFS that keeps a checksum in the last bytes of each page of a
// database, and fails the read of a damaged page with SQLITE_CORRUPT. The database must have pages
// of kIndexPageBytes, of which kPageChecksumBytes are reserved.
const char* GetChecksumVfsName();

}  // namespace codedlm::library
