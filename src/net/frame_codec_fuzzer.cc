// Decodes arbitrary bytes, and checks that the frames encode back to the same bytes.

#include <array>

#include "net/frame_codec.h"

namespace codedlm::net {
namespace {

void CheckEncoding(const Frame& frame, ByteView expected) {
  CODEDLM_CHECK(GetEncodedSize(frame) == expected.size());
  std::array<uint8_t, 13> scratch{};
  for (size_t offset = 0; offset < expected.size(); offset += scratch.size()) {
    const auto part = std::span(scratch).first(std::min(scratch.size(), expected.size() - offset));
    EncodeFramePart(frame, offset, part);
    CODEDLM_CHECK(std::ranges::equal(part, expected.subspan(offset, part.size())));
  }
}

void DecodeStream(ByteView stream) {
  FrameDecoder decoder(/*max_header_bytes=*/300, /*max_payload_bytes=*/1000);
  size_t frame_start = 0;
  for (size_t offset = 0; offset < stream.size();) {
    const size_t size = std::min(stream.size() - offset, size_t{stream[offset]} + 1);
    ByteView input = stream.subspan(offset, size);
    const Result<std::optional<Frame>> frame = decoder.ConsumeBytes(input);
    offset += size - input.size();
    if (!frame.IsOk()) return;
    if (!frame->has_value()) continue;
    CheckEncoding(**frame, stream.subspan(frame_start, offset - frame_start));
    frame_start = offset;
  }
}

}  // namespace
}  // namespace codedlm::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  codedlm::net::DecodeStream({data, size});
  return 0;
}
