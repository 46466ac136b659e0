#pragma once

#include <memory>

#include "api/route.h"

// Each function answers one client, and keeps its state only while that client is connected. The
// request continues without the client, unless it is bound to the connection.

namespace codedlm::api {

// Sends the answer as server-sent events, one per token, starting after `streamed_token_count`
// tokens, which must be committed. A slow client reads from the record at its own pace.
void StreamAnswer(const ApiContext& context, const coordinator::SharedRequest& request,
                  size_t streamed_token_count,
                  const std::shared_ptr<net::HttpResponder>& responder);

// Waits for the outcome, and sends the whole answer or an error status.
void SendWholeAnswer(const ApiContext& context, const coordinator::SharedRequest& request,
                     const std::shared_ptr<net::HttpResponder>& responder);

}  // namespace codedlm::api
