#include "api/receipt.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace codedlm;
  static const coordinator::ServedModel kModel{.codec = text::TextCodec::CreateByteLevel(512, 256)};
  const Result<Json> object = ParseJsonObject(ViewText({data, size}));
  if (!object.IsOk()) return 0;
  const Result<api::Receipt> receipt = api::ParseReceipt(*object);
  if (!receipt.IsOk()) return 0;
  CODEDLM_CHECK(!api::VerifyReceiptSignatures(*receipt).IsOk());
  // Anyone can sign a receipt with an authority of their own, so the later steps get any input too.
  if (!receipt->signatures.empty() && api::CheckReceiptRequest(kModel, receipt->request).IsOk())
    static_cast<void>(api::CheckDerivedMembers(kModel, *receipt, *object));
  return 0;
}
