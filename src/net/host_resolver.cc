#include "net/host_resolver.h"

#include <boost/asio/post.hpp>

namespace codedlm::net {
namespace {

Result<HostResolver::Addresses> LookUpSystemHost(const std::string& host) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto entries =
      tcp::resolver(context).resolve(host, "0", tcp::resolver::numeric_service, error);
  if (error) return Status(StatusCode::kUnavailable, error.message());
  return HostResolver::Addresses(entries.begin(), entries.end());
}

}  // namespace

HostResolver::HostResolver(boost::asio::io_context& context)
    : service(context), look_up_host_(LookUpSystemHost) {}

void HostResolver::ResolveEndpoint(const Endpoint& endpoint, Callback on_done) {
  if (IsIpAddress(endpoint.host)) {
    boost::asio::post(get_io_context(), [endpoint, on_done = std::move(on_done)] {
      on_done(Addresses{{boost::asio::ip::make_address(endpoint.host), endpoint.port}});
    });
    return;
  }
  Lookup& lookup = lookups_[endpoint.host];
  lookup.waiters.emplace_back(endpoint.port, std::move(on_done));
  if (lookup.waiters.size() > 1) return;
  const auto post_result = [this, host = endpoint.host](const Result<Addresses>& addresses) {
    boost::asio::post(get_io_context(), [this, host, addresses] { FinishLookup(host, addresses); });
  };
  try {
    lookup.thread = std::jthread([post_result, look_up_host = look_up_host_, host = endpoint.host] {
      post_result(look_up_host(host));
    });
  } catch (const std::system_error& error) {
    post_result(MakeError(StatusCode::kUnavailable, "cannot start a thread to resolve {}: {}",
                          endpoint.host, error.what()));
  }
}

void HostResolver::FinishLookup(const std::string& host, Result<Addresses> addresses) {
  const Lookup lookup = std::move(lookups_.extract(host).mapped());
  for (const auto& [port, on_done] : lookup.waiters) {
    if (addresses.IsOk()) {
      for (boost::asio::ip::tcp::endpoint& address : *addresses) address.port(port);
    }
    on_done(addresses);
  }
}

}  // namespace codedlm::net
