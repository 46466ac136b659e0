#pragma once

#include <memory>

#include "api/route.h"

// Each function answers one client, and keeps its state only while that client is connected. The
// request continues without the client, unless it is bound to the connection. The catalog must
// have the request's model.

namespace codedlm::api {

// Sends the answer as server-sent events, one per token, starting after `streamed_token_count`
// tokens, for which it waits if necessary. With HasNumberedEvents, that count is one of events. A
// slow client reads from the record at its own pace.
void StreamAnswer(ApiContext& context, const RouteCall& call,
                  const coordinator::SharedRequest& request, size_t streamed_token_count);

// Waits for the outcome, and sends the whole answer or an error status.
void SendWholeAnswer(ApiContext& context, const RouteCall& call,
                     const coordinator::SharedRequest& request);

// Sends the body of GET /v1/requests/{id}.
void SendRequestState(ApiContext& context, const RouteCall& call,
                      const coordinator::SharedRequest& request);

// Sends the body of GET /v1/requests/{id}/receipt, or why there is none.
void SendReceipt(ApiContext& context, const RouteCall& call,
                 const coordinator::SharedRequest& request);

}  // namespace codedlm::api
