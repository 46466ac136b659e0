// The input is a peer's bytes, of which it seals some as records with the right key.

#include <fuzzer/FuzzedDataProvider.h>

#include "net/tls_records.h"

namespace codedlm::net {
namespace {

void ReadPeerBytes(FuzzedDataProvider input) {
  RecordKeys keys{
      input.PickValueInArray({AeadAlgorithm::kAes128Gcm, AeadAlgorithm::kChaCha20Poly1305})};
  if (input.ConsumeBool()) keys.ocb_secret = TrafficSecret{1};
  keys.records_per_key = 2;
  RecordCipher peer(keys);
  RecordReader reader(keys);
  while (input.remaining_bytes() > 0) {
    const bool is_sealed = input.ConsumeBool();
    const std::string text = input.ConsumeRandomLengthString(1000);
    Bytes record = CopyBytes(ViewBytes(text));
    if (is_sealed) {
      const size_t size = text.size() + kAeadTagBytes;
      record.insert(record.begin(),
                    {23, 3, 3, static_cast<uint8_t>(size >> 8), static_cast<uint8_t>(size)});
      record.resize(kRecordHeaderBytes + size, 0);
      peer.SealRecord(record);
    }
    std::span<uint8_t> bytes = record;
    const Result<std::optional<ByteView>> content = reader.ConsumeRecord(bytes);
    if (!content.IsOk() || !content->has_value()) return;
    CODEDLM_CHECK(is_sealed && bytes.empty() && text.starts_with(ViewText(**content)));
    if (input.ConsumeBool()) peer.UpdateKey();
  }
}

}  // namespace
}  // namespace codedlm::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  codedlm::net::ReadPeerBytes({data, size});
  return 0;
}
