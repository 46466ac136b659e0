#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/status.h"
#include "net/endpoint.h"

namespace codedlm::net {

// Resolves each host name on its own thread. Asio's resolver has one thread for all names, and the
// name of a board that is off can take seconds to fail. Get a context's instance with
// boost::asio::use_service, and use it only on that context's thread.
class HostResolver : public boost::asio::io_context::service {
 public:
  using Addresses = std::vector<boost::asio::ip::tcp::endpoint>;
  using Callback = std::function<void(const Result<Addresses>&)>;
  using LookupFunction = std::function<Result<Addresses>(const std::string& host)>;

  static inline boost::asio::io_context::id id;

  explicit HostResolver(boost::asio::io_context& context);

  // Calls `on_done` later, from the context. Concurrent calls for one host share a lookup, and an
  // IP address needs none.
  void ResolveEndpoint(const Endpoint& endpoint, Callback on_done);
  // Replaces getaddrinfo, for tests.
  void SetLookupFunction(LookupFunction look_up_host) { look_up_host_ = std::move(look_up_host); }

 private:
  struct Lookup {
    std::vector<std::pair<uint16_t, Callback>> waiters;  // Each with its port.
    std::jthread thread;
  };

  void shutdown() override { lookups_.clear(); }
  void FinishLookup(const std::string& host, Result<Addresses> addresses);

  LookupFunction look_up_host_;
  std::map<std::string, Lookup> lookups_;  // By host.
};

}  // namespace codedlm::net
