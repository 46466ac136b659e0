#pragma once

#include <span>
#include <string_view>

namespace codedlm::api {

struct PageAsset {
  std::string_view path;  // In a URL.
  std::string_view media_type;
  std::string_view content;
};

// Returns the web pages' files, which the build embeds from this directory.
std::span<const PageAsset> ListPageAssets();
// Returns the digests of the outside libraries, each after a space, for a security policy.
std::string_view GetScriptHashSources();

}  // namespace codedlm::api
