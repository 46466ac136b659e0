#include <gmock/gmock.h>

#include <future>
#include <map>

#include "client/station_client.h"
#include "net/asio_event_loop.h"
#include "net/http/http_server.h"

namespace codedlm::client {
namespace {

// A coordinator that answers the first two calls of each route with 503.
class CommandRetryTest : public ::testing::Test, public net::HttpHandler {
 protected:
  void CheckHeaders(const net::HttpRequest& /*request*/, bool /*has_body*/,
                    const std::string& /*client_address*/, CheckCallback on_checked) override {
    on_checked(std::nullopt);
  }

  void HandleRequest(net::HttpRequest request,
                     std::shared_ptr<net::HttpResponder> responder) override {
    std::vector<net::HttpHeaders>& calls = headers_by_path_[request.path];
    calls.push_back(request.headers);
    responder->SendResponse(
        {calls.size() <= 2 ? 503U : 200U, {}, FormatJson({{"revision", ++revision_}})});
  }

  net::HttpResponse MakeProtocolError(unsigned status, std::string message) override {
    return {status, {}, std::move(message)};
  }

  Status SendCommand(std::chrono::seconds retry_timeout) {
    net::AsioEventLoop loop;
    CODEDLM_ASSIGN_OR_RETURN(const auto server,
                             net::HttpServer::Start(loop, {.endpoint = {"127.0.0.1", 0}}, *this));
    const std::string url = net::FormatServerUrl({false, {"127.0.0.1", server->GetPort()}});
    CODEDLM_ASSIGN_OR_RETURN(StationClient client,
                             StationClient::Create({.urls = {url}, .api_key = "key"}));
    auto status = std::async(std::launch::async, [&] {
      const Result<Json> reply = client.SendCommand({"POST", "/write"}, retry_timeout);
      loop.StopLoop();
      return reply.GetStatus();
    });
    loop.RunLoop();
    return status.get();
  }

  std::map<std::string, std::vector<net::HttpHeaders>> headers_by_path_;
  int revision_ = 0;
};

TEST_F(CommandRetryTest, EveryAttemptHasTheSameRevisionAndIdempotencyKey) {
  const Status status = SendCommand(std::chrono::minutes(10));
  ASSERT_TRUE(status.IsOk()) << status.GetMessage();
  const std::vector<net::HttpHeaders>& writes = headers_by_path_["/write"];
  ASSERT_EQ(writes.size(), 3);
  for (const net::HttpHeaders& headers : writes) {
    EXPECT_EQ(headers.at("x-expected-revision"), "3");
    EXPECT_EQ(headers.at("idempotency-key"), writes[0].at("idempotency-key"));
  }
}

TEST_F(CommandRetryTest, FailsAfterTheRetryTimeout) {
  EXPECT_EQ(SendCommand(std::chrono::seconds(0)).GetCode(), StatusCode::kUnavailable);
  EXPECT_EQ(headers_by_path_["/v1/revision"].size(), 1);
  EXPECT_FALSE(headers_by_path_.contains("/write"));
}

}  // namespace
}  // namespace codedlm::client
