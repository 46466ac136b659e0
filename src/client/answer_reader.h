#pragma once

#include <functional>
#include <string>

#include "client/station_client.h"

namespace codedlm::client {

struct AnswerListener {
  // Gets each chunk exactly once, in order.
  std::function<void(const Json& chunk)> on_chunk;
  std::function<void(std::string_view comment)> on_comment;
  // Gets one line about a failover.
  std::function<void(std::string_view notice)> on_notice;
  // Polled after each read. Returning true cancels the request.
  std::function<bool()> is_interrupted;
};

// Submits the streaming request `body` to `path` and reads its answer, resuming on the other
// coordinators after a failure, or at a peer station, to which `client` then switches. Returns the
// id of the completed request. Fails if the request is invalid, refused or cancelled, or if no
// coordinator serves it for `retry_timeout`.
Result<std::string> ReadAnswer(StationClient& client, const std::string& path, const Json& body,
                               const AnswerListener& listener, Duration retry_timeout);

}  // namespace codedlm::client
