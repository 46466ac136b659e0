#include "base/version.h"

namespace codedlm {

std::string_view GetVersion() { return CODEDLM_VERSION; }

}  // namespace codedlm
