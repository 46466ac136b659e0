#pragma once

#include <filesystem>
#include <initializer_list>

#include "base/bytes.h"
#include "base/status.h"

namespace codedlm {

// Returns the error for the current errno: "cannot `action` `path`: reason".
Status MakeFileError(std::string_view action, const std::filesystem::path& path);

// An open file descriptor. Reads are thread-safe.
class File {
 public:
  static Result<File> OpenForReading(const std::filesystem::path& path);
  // Creates or truncates `path`.
  static Result<File> OpenForWriting(const std::filesystem::path& path, mode_t mode = 0644);
  // Creates `path`, or keeps its content.
  static Result<File> OpenForUpdate(const std::filesystem::path& path);

  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  int GetDescriptor() const { return descriptor_; }
  const std::filesystem::path& GetPath() const { return path_; }
  Result<uint64_t> GetSize() const;
  // Fills all of `output`; a file that ends earlier is kCorruption.
  Status ReadBytes(uint64_t offset, std::span<uint8_t> output) const;
  Status WriteBytes(uint64_t offset, ByteView bytes) const;
  Status SyncToDisk() const;

 private:
  File(int descriptor, std::filesystem::path path);
  static Result<File> OpenWithFlags(const std::filesystem::path& path, int flags, mode_t mode);

  int descriptor_;
  std::filesystem::path path_;
};

Result<Bytes> ReadFile(const std::filesystem::path& path);

// Returns the entries of `directory` up to the first error, which in /proc and /sys is normal.
std::vector<std::filesystem::path> ListReadableEntries(const std::filesystem::path& directory);

// Creates `path` and its missing parents.
Status CreateDirectories(const std::filesystem::path& path);
// The same, but only the owner has access to a new `path`.
Status CreatePrivateDirectory(const std::filesystem::path& path);

// Returns the absolute path of a program. A name without a slash is searched in PATH and /usr/sbin.
Result<std::filesystem::path> FindExecutable(const std::filesystem::path& name);

// Renames `source` to `destination` and syncs the destination's directory.
Status RenameDurably(const std::filesystem::path& source, const std::filesystem::path& destination);

// Replaces `path` with the concatenated `parts`. After a power loss it holds the old content or
// the new content, and the new content once this returns successfully.
Status WriteFileAtomically(const std::filesystem::path& path, std::initializer_list<ByteView> parts,
                           mode_t mode = 0644);

}  // namespace codedlm
