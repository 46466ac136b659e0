// HostResolver, through the two clients that use it.

#include <gmock/gmock.h>

#include <atomic>
#include <future>

#include "net/host_resolver.h"
#include "net/http/pooled_https_client.h"
#include "net/tcp_dialer.h"

namespace codedlm::net {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(NameLookupTest, SlowLookupDelaysNoOtherHostAndIsShared) {
  std::atomic<int> lookup_count = 0;
  AsioEventLoop loop;
  std::promise<void> release;
  auto& resolver = boost::asio::use_service<HostResolver>(loop.GetIoContext());
  resolver.SetLookupFunction([&, released = release.get_future().share()](const std::string& host) {
    ++lookup_count;
    if (host == "slow.test") released.wait();
    return Result<HostResolver::Addresses>(Status(StatusCode::kUnavailable, "unknown " + host));
  });
  std::vector<std::string> errors;
  const auto record_error = [&](const auto& result) {
    errors.push_back(result.GetStatus().GetMessage());
    if (errors.size() == 2) release.set_value();
    if (errors.size() == 4) loop.StopLoop();
  };
  constexpr Duration kLookupTimeout = std::chrono::minutes(1);
  std::vector<std::unique_ptr<PooledHttpsClient>> clients;
  for (const char* host : {"slow.test", "fast.test"}) {
    DialTcp(loop, {host, 1}, kLookupTimeout, record_error);
    clients.push_back(
        PooledHttpsClient::Create(loop, TlsContext(SSL_CTX_new(TLS_method())), {host, 2}));
    clients.back()->PostRequest("/", "", kLookupTimeout, record_error);
  }
  loop.ScheduleTask(kLookupTimeout, [&] { loop.StopLoop(); });
  loop.RunLoop();
  EXPECT_THAT(errors, ElementsAre(HasSubstr("unknown fast"), HasSubstr("unknown fast"),
                                  HasSubstr("unknown slow"), HasSubstr("unknown slow")));
  EXPECT_EQ(lookup_count, 2);
}

TEST(NameLookupTest, EachCallerGetsItsOwnPort) {
  for (const char* host : {"localhost", "127.0.0.1"}) {
    AsioEventLoop loop;
    std::vector<uint16_t> ports;
    for (const uint16_t port : {1, 2}) {
      boost::asio::use_service<HostResolver>(loop.GetIoContext())
          .ResolveEndpoint({host, port}, [&](const Result<HostResolver::Addresses>& addresses) {
            ports.push_back(addresses.IsOk() ? addresses->at(0).port() : 0);
            if (ports.size() == 2) loop.StopLoop();
          });
    }
    EXPECT_TRUE(ports.empty());
    loop.RunLoop();
    EXPECT_THAT(ports, ElementsAre(1, 2)) << host;
  }
}

}  // namespace
}  // namespace codedlm::net
