#include "base/version.h"

#include <cstring>

namespace codedlm {

std::string_view GetVersion() { return CODEDLM_VERSION; }

bool IsBeforeMinRollingVersion(const std::string& version) {
  return strverscmp(version.c_str(), kMinRollingVersion) < 0;
}

}  // namespace codedlm
