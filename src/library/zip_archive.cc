#include "library/zip_archive.h"

#include <boost/beast/zlib/inflate_stream.hpp>
#include <boost/crc.hpp>
#include <cstring>

namespace codedlm::library {
namespace {

constexpr size_t kZipCentralHeaderBytes = 46;
constexpr size_t kZipLocalHeaderBytes = 30;

// Returns the part of the range that lies within `bytes`.
std::string_view SliceZipBytes(std::string_view bytes, size_t offset, size_t size) {
  return bytes.substr(std::min(offset, bytes.size()), size);
}

// Bytes beyond the end count as 0.
size_t ReadZipInteger(std::string_view bytes, size_t offset, size_t size) {
  uint32_t value = 0;
  const std::string_view slice = SliceZipBytes(bytes, offset, size);
  if (!slice.empty()) std::memcpy(&value, slice.data(), slice.size());
  return value;
}

}  // namespace

Result<std::map<std::string, ZipMember>> ListZipMembers(std::string_view bytes) {
  const size_t end = bytes.rfind("PK\5\6");
  if (end == std::string_view::npos)
    return MakeError(StatusCode::kCorruption, "the archive has no central directory");
  std::map<std::string, ZipMember> members;
  size_t offset = ReadZipInteger(bytes, end + 16, 4);
  for (size_t count = ReadZipInteger(bytes, end + 10, 2); count > 0; --count) {
    if (SliceZipBytes(bytes, offset, 4) != "PK\1\2")
      return MakeError(StatusCode::kCorruption, "the archive has no header at offset {}", offset);
    const auto read_field = [&](size_t field_offset, size_t size) {
      return static_cast<uint32_t>(ReadZipInteger(bytes, offset + field_offset, size));
    };
    const size_t local_offset = read_field(42, 4);
    const size_t data_offset = local_offset + kZipLocalHeaderBytes +
                               ReadZipInteger(bytes, local_offset + 26, 2) +
                               ReadZipInteger(bytes, local_offset + 28, 2);
    const std::string name(
        SliceZipBytes(bytes, offset + kZipCentralHeaderBytes, read_field(28, 2)));
    members[name] = {.is_encrypted = (read_field(8, 2) & 1) != 0,
                     .is_compressed = read_field(10, 2) != 0,
                     .crc = read_field(16, 4),
                     .size_bytes = read_field(24, 4),
                     .data = SliceZipBytes(bytes, data_offset, read_field(20, 4))};
    offset += kZipCentralHeaderBytes + name.size() + read_field(30, 2) + read_field(32, 2);
  }
  return members;
}

Result<std::string> ReadZipMember(const ZipMember& member) {
  std::string content(member.data);
  if (member.is_compressed) {
    // Beast's decoder reads ahead, and would withhold the last symbols of unpadded input.
    const std::string input = content + std::string(8, '\0');
    content.assign(member.size_bytes, '\0');
    boost::beast::zlib::z_params stream{.next_in = input.data(),
                                        .avail_in = input.size(),
                                        .next_out = content.data(),
                                        .avail_out = content.size()};
    boost::beast::error_code error;  // The size and the CRC detect every error.
    boost::beast::zlib::inflate_stream().write(stream, boost::beast::zlib::Flush::sync, error);
    content.resize(stream.total_out);
  }
  boost::crc_32_type crc;
  crc.process_bytes(content.data(), content.size());
  if (content.size() == member.size_bytes && crc.checksum() == member.crc) return content;
  return MakeError(StatusCode::kCorruption, "a member of the archive fails its CRC");
}

}  // namespace codedlm::library
