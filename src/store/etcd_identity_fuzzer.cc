#include "store/etcd_identity.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  codedlm::store::ParseEtcdIdentity({data, size});
  return 0;
}
