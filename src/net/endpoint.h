#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace codedlm::net {

struct Endpoint {
  std::string host;  // A DNS name, or an IPv4 or IPv6 address without brackets.
  uint16_t port = 0;
  bool operator==(const Endpoint&) const = default;
};

// Returns "host:port" as a URL has it, with an IPv6 address in brackets.
std::string FormatEndpoint(const Endpoint& endpoint);

bool IsIpAddress(std::string_view host);
// Whether `host` is an IP address or a syntactically valid DNS name.
bool IsValidHost(std::string_view host);
// Whether `host` is "localhost" or a loopback address.
bool IsLoopbackHost(std::string_view host);

}  // namespace codedlm::net
