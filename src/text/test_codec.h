#pragma once

#include "base/json.h"
#include "text/text_codec.h"

namespace codedlm::text {

// For tests. Ids below 128 are ASCII, `special_names` follow from id 128, and `added_names` after
// those. The first special token starts a prompt and the second ends an answer.
inline TextCodec CreateTestCodec(const std::vector<std::string>& special_names,
                                 const std::vector<std::string>& added_names = {},
                                 const Json& bundle_members = Json::object()) {
  Json tokenizer =
      Json::parse(R"({"model": {"type": "BPE", "merges": []}, "decoder": {"type": "Fuse"}})");
  TokenId token = 0;
  for (; token < 128; ++token)
    tokenizer["model"]["vocab"][std::string(1, static_cast<char>(token))] = token;
  for (const auto* names : {&special_names, &added_names}) {
    for (const std::string& name : *names) {
      tokenizer["added_tokens"].push_back(
          {{"id", token++}, {"content", name}, {"special", names == &special_names}});
    }
  }
  Json bundle = {
      {"version", 1},
      {"tokenizer", tokenizer},
      {"leading_tokens", {128}},
      {"end_tokens", {129}},
      {"special_tokens", {{"bos_token", special_names[0]}, {"eos_token", special_names[1]}}},
      {"chat_template", ""}};
  bundle.update(bundle_members);
  return *TextCodec::Load(ViewBytes(FormatJson(bundle)), token, 4096);
}

}  // namespace codedlm::text
