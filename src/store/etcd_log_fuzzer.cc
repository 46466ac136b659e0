#include <sstream>
#include <string>

#include "base/bytes.h"
#include "store/etcd_log.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::istringstream file{std::string(codedlm::ViewText({data, size}))};
  codedlm::store::LogSummary summary;
  codedlm::store::ScanLogFile(file, summary);
  return 0;
}
