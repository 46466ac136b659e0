#pragma once

#include <memory>

#include "base/check_gate.h"
#include "net/http/http_server.h"

namespace codedlm::net {

// Returns a responder whose output reaches `inner` in order, as `gate` releases it. `gate`
// outlives the last call to the result.
std::shared_ptr<HttpResponder> MakeGatedResponder(std::shared_ptr<HttpResponder> inner,
                                                  const CheckGate& gate);

}  // namespace codedlm::net
