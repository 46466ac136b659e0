#include "coordinator/self_check/stored_digests.h"

#include <link.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>

#include <cstring>
#include <map>
#include <span>
#include <sstream>

#include "base/digest.h"
#include "base/file.h"

namespace codedlm::coordinator {
namespace {

// Text: a SHA-256 digest, then the address and the size of each section that it covers, all in
// hexadecimal. It is volatile because scripts/stamp-program writes it after linking.
[[gnu::section(".codedlm_stamp"), gnu::used]] const volatile char kProgramStamp[1024] = "unstamped";

std::string ReadProgramStamp() {
  std::string stamp;
  for (size_t i = 0; i < sizeof(kProgramStamp) && kProgramStamp[i] != '\0'; ++i)
    stamp += kProgramStamp[i];
  return stamp;
}

// Stripping keeps a section's address, but can change its file offset.
Status HashSection(const File& program, uint64_t address, uint64_t size, Hasher& hasher) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const std::span headers(reinterpret_cast<const Elf64_Phdr*>(getauxval(AT_PHDR)),
                          getauxval(AT_PHNUM));
  for (const Elf64_Phdr& header : headers) {
    if (header.p_type != PT_LOAD || address < header.p_vaddr || size > header.p_filesz ||
        address - header.p_vaddr > header.p_filesz - size) {
      continue;
    }
    Bytes buffer;
    for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
      buffer.resize(std::min<uint64_t>(size - offset, 64 << 10));
      CODEDLM_RETURN_IF_ERROR(
          program.ReadBytes(header.p_offset + address - header.p_vaddr + offset, buffer));
      hasher.AddBytes(buffer);
    }
    return {};
  }
  return MakeError(StatusCode::kCorruption,
                   "the program file has no section of {} bytes at address {:#x}; reinstall it",
                   size, address);
}

std::string ComputeLibraryChecksum(const CodeImage::Object& library) {
  Hasher hasher;
  for (const CodeImage::Segment& segment : library.segments) {
    if (!segment.is_relocated) hasher.AddInteger(segment.checksum);
  }
  return FormatHex(hasher.FinishDigest());
}

// Stripping a library again keeps its build ID, but changes e_shoff in its first segment.
std::string FormatLibraryId(const CodeImage::Object& library) {
  Elf64_Ehdr header{};
  if (!library.segments.empty() && library.segments[0].bytes.size() >= sizeof(header))
    std::memcpy(&header, library.segments[0].bytes.data(), sizeof(header));
  return fmt::format("{}-{:x}", library.build_id, header.e_shoff);
}

// The third field keeps a damaged line from failing an intact library.
std::string FormatRecordLine(const std::string& build_id, const std::string& checksum) {
  const std::string fields = fmt::format("{} {}", build_id, checksum);
  return fmt::format("{} {:016x}", fields, ComputeCodeChecksum(ViewBytes(fields)));
}

// Returns the checksums by FormatLibraryId.
std::map<std::string, std::string> ParseLibraryRecord(const std::string& text) {
  std::map<std::string, std::string> checksums;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    std::string build_id;
    std::string checksum;
    std::istringstream(line) >> build_id >> checksum;
    if (line == FormatRecordLine(build_id, checksum)) checksums[build_id] = checksum;
  }
  return checksums;
}

}  // namespace

Status VerifyProgramStamp() {
  CODEDLM_ASSIGN_OR_RETURN(const File program, File::OpenForReading("/proc/self/exe"));
  std::istringstream stamp(ReadProgramStamp());
  std::string expected_digest;
  stamp >> expected_digest >> std::hex;
  Hasher hasher;
  for (uint64_t address = 0, size = 0; stamp >> address >> size;)
    CODEDLM_RETURN_IF_ERROR(HashSection(program, address, size, hasher));
  const std::string digest = FormatHex(hasher.FinishDigest());
  if (digest == expected_digest) return {};
  return MakeError(StatusCode::kCorruption,
                   "the program file has the digest {}, but was built with {}; reinstall it",
                   digest, expected_digest);
}

Status VerifyLibraryChecksums(const CodeImage& image, const std::filesystem::path& record_path) {
  const Result<Bytes> bytes = ReadFile(record_path);
  const std::string old_text(bytes.IsOk() ? ViewText(*bytes) : "");
  const std::map<std::string, std::string> recorded_checksums = ParseLibraryRecord(old_text);
  std::string new_text;
  for (const CodeImage::Object& library : std::span(image.GetObjects()).subspan(1)) {
    if (library.build_id.empty()) continue;
    const std::string checksum = ComputeLibraryChecksum(library);
    const auto recorded = recorded_checksums.find(FormatLibraryId(library));
    if (recorded != recorded_checksums.end() && recorded->second != checksum) {
      return MakeError(StatusCode::kCorruption,
                       "library {} differs from its checksum in {}; reinstall its package and "
                       "reboot, and delete that file if this error remains",
                       library.path.string(), record_path.string());
    }
    new_text += FormatRecordLine(FormatLibraryId(library), checksum) + "\n";
  }
  if (new_text == old_text) return {};
  if (const Status status = WriteFileAtomically(record_path, {ViewBytes(new_text)}); !status.IsOk())
    spdlog::warn("the checksums of the libraries are not saved: {}", status.GetMessage());
  return {};
}

}  // namespace codedlm::coordinator
