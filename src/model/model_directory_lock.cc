#include "model/model_directory_lock.h"

#include <sys/file.h>

#include <cerrno>

namespace codedlm::model {

Result<File> LockModelDirectory(const std::filesystem::path& directory) {
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory));
  CODEDLM_ASSIGN_OR_RETURN(File lock, File::OpenForReading(directory));
  if (flock(lock.GetDescriptor(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return MakeFileError("lock", directory);
  return MakeError(StatusCode::kConflict,
                   "another process is writing to {}; wait for it, or choose another directory",
                   directory.string());
}

}  // namespace codedlm::model
