#include "protocol/frames.h"

namespace codedlm::protocol {

std::optional<std::vector<Digest>> SplitBlockNames(std::string_view names) {
  if (names.size() % sizeof(Digest) != 0 || names.size() > kMaxBlockListNames * sizeof(Digest)) {
    return std::nullopt;
  }
  std::vector<Digest> digests;
  for (; !names.empty(); names.remove_prefix(sizeof(Digest))) {
    digests.push_back(*ReadDigest(names.substr(0, sizeof(Digest))));
  }
  return digests;
}

}  // namespace codedlm::protocol
