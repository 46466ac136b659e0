#include "device/file_header.h"

#include <array>
#include <cstring>

namespace codedlm::device {
namespace {

struct FileHeader {
  std::array<char, 8> magic{'C', 'D', 'L', 'M', 'D', 'E', 'V', '\0'};
  uint32_t format_version = 1;
  std::array<uint8_t, 20> padding{};
  Digest body_digest{};
};
static_assert(sizeof(FileHeader) == kFileHeaderBytes);

}  // namespace

void WriteFileHeader(const Digest& body_digest, std::span<uint8_t> file) {
  const FileHeader header{.body_digest = body_digest};
  std::memcpy(file.data(), &header, sizeof(header));
}

Result<ByteView> CheckFileBody(ByteView file) {
  const FileHeader expected;
  FileHeader header;
  if (file.size() < sizeof(header)) {
    return MakeError(StatusCode::kCorruption, "the file has only {} bytes", file.size());
  }
  std::memcpy(&header, file.data(), sizeof(header));
  if (header.magic != expected.magic || header.format_version != expected.format_version) {
    return MakeError(StatusCode::kCorruption, "the file is not in format version {}",
                     expected.format_version);
  }
  const ByteView body = file.subspan(sizeof(header));
  if (ComputeDigest(body) != header.body_digest) {
    return MakeError(StatusCode::kCorruption, "the file does not match its digest");
  }
  return body;
}

}  // namespace codedlm::device
