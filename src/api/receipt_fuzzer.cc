#include "api/receipt.h"
#include "base/base64.h"

namespace codedlm::api {
namespace {

// A JSON object replaces members of a well-formed receipt. Any other input extends its binary ones.
Json MakeFuzzedReceipt(std::string_view input) {
  const std::string parameters = sampling::EncodeInferenceParameters({.max_token_count = 9});
  Json receipt =
      Json::parse(R"({"version": 1, "id": "a", "user": "u", "created": 0, "authority": "",
    "request": {"prompt": [1]}, "token_ids": [60, 123, 34, 200], "encoded_options": "",
    "signatures": [{"station": "", "certificate": "", "signature": ""}]})");
  receipt["model_digest"] = FormatHex(Digest());
  receipt["encoded_parameters"] = EncodeBase64(parameters);
  if (const Result<Json> members = ParseJsonObject(input); members.IsOk()) {
    receipt.update(*members);
  } else if (input.size() % 2 == 0) {
    receipt["encoded_parameters"] = EncodeBase64(parameters + std::string(input));
  } else {
    receipt["encoded_options"] = EncodeBase64(input);
  }
  return receipt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const coordinator::ServedModel kModel{.codec = text::TextCodec::CreateByteLevel(512, 256)};
  const Json object = MakeFuzzedReceipt(ViewText({data, size}));
  const Result<Receipt> receipt = ParseReceipt(object);
  if (!receipt.IsOk()) return 0;
  CODEDLM_CHECK(!VerifyReceiptSignatures(*receipt).IsOk());
  // Anyone can sign a receipt with an authority of their own, so the later steps get any input too.
  if (!receipt->signatures.empty() && CheckReceiptRequest(kModel, receipt->request).IsOk())
    static_cast<void>(CheckDerivedMembers(kModel, *receipt, object));
  return 0;
}

}  // namespace codedlm::api
