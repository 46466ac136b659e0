#include "coding/checksummed_file.h"

#include <algorithm>
#include <array>

#include "base/digest.h"
#include "base/file.h"

namespace codedlm::coding {
namespace {

struct FileHeader {
  std::array<char, 8> signature{};
  uint64_t version = 0;
};

ByteView ViewHeader(const FileHeader& header) { return ViewBytes(std::span(&header, 1)); }

Digest ComputeChecksum(const FileHeader& header, ByteView content) {
  return Hasher().AddBytes(ViewHeader(header)).AddBytes(content).FinishDigest();
}

}  // namespace

Status WriteChecksummedFile(const std::filesystem::path& path, const ChecksummedFileFormat& format,
                            ByteView content) {
  FileHeader header{.version = format.version};
  CODEDLM_CHECK(format.signature.size() == header.signature.size());
  std::ranges::copy(format.signature, header.signature.begin());
  return WriteFileAtomically(path, {ViewHeader(header), content, ComputeChecksum(header, content)},
                             0600);
}

Result<Bytes> ReadChecksummedFile(const std::filesystem::path& path,
                                  const ChecksummedFileFormat& format, size_t max_content_size) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(path));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  FileHeader header;
  Digest checksum;
  if (file_size >= sizeof(header) + sizeof(checksum)) {
    CODEDLM_RETURN_IF_ERROR(
        file.ReadBytes(0, {reinterpret_cast<uint8_t*>(&header), sizeof(header)}));
  }
  if (!std::ranges::equal(header.signature, format.signature)) {
    return MakeError(StatusCode::kCorruption, "{} is not {}", path.string(), format.description);
  }
  if (header.version < format.min_version || header.version > format.version) {
    return MakeError(StatusCode::kCorruption, "{} has format version {}; this program reads {}",
                     path.string(), header.version, format.version);
  }
  const uint64_t content_size = file_size - sizeof(header) - sizeof(checksum);
  if (content_size > max_content_size) {
    return MakeError(StatusCode::kCorruption, "{} has {} bytes of content; the limit is {}",
                     path.string(), content_size, max_content_size);
  }
  Bytes content(content_size);
  CODEDLM_RETURN_IF_ERROR(file.ReadBytes(sizeof(header), content));
  CODEDLM_RETURN_IF_ERROR(file.ReadBytes(sizeof(header) + content_size, checksum));
  if (checksum != ComputeChecksum(header, content)) {
    return MakeError(StatusCode::kCorruption, "{} is damaged: its checksum does not match",
                     path.string());
  }
  return content;
}

}  // namespace codedlm::coding
