#include "net/endpoint.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>
#include <optional>

namespace codedlm::net {
namespace {

constexpr size_t kMaxDnsNameLength = 253;
constexpr size_t kMaxDnsLabelLength = 63;

std::optional<boost::asio::ip::address> ParseAddress(std::string_view host) {
  // The parser would stop at a NUL, and accepts any text as an IPv6 scope.
  if (host.find_first_not_of("0123456789abcdefABCDEF.:") != std::string_view::npos) return {};
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(std::string(host), error);
  return error ? std::nullopt : std::optional(address);
}

bool IsDnsLabel(std::string_view label) {
  return !label.empty() && label.size() <= kMaxDnsLabelLength && label.front() != '-' &&
         label.back() != '-' && std::ranges::all_of(label, [](unsigned char character) {
           return std::isalnum(character) != 0 || character == '-';
         });
}

}  // namespace

std::string FormatEndpoint(const Endpoint& endpoint) {
  const bool is_ipv6 = endpoint.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", endpoint.host, endpoint.port)
                 : fmt::format("{}:{}", endpoint.host, endpoint.port);
}

bool IsIpAddress(std::string_view host) { return ParseAddress(host).has_value(); }

bool IsValidHost(std::string_view host) {
  if (IsIpAddress(host)) return true;
  if (host.size() > kMaxDnsNameLength) return false;
  for (size_t dot = host.find('.'); dot != std::string_view::npos; dot = host.find('.')) {
    if (!IsDnsLabel(host.substr(0, dot))) return false;
    host.remove_prefix(dot + 1);
  }
  // A numeric last label is a mistyped IPv4 address.
  return IsDnsLabel(host) && host.find_first_not_of("0123456789") != std::string_view::npos;
}

bool IsLoopbackHost(std::string_view host) {
  const auto address = ParseAddress(host);
  return address ? address->is_loopback() : host == "localhost";
}

}  // namespace codedlm::net
