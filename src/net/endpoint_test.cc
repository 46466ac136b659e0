#include "net/endpoint.h"

#include <gtest/gtest.h>

namespace codedlm::net {
namespace {

TEST(EndpointTest, AcceptsNamesAndAddresses) {
  for (const char* host : {"pi-1", "c0.station.example", "192.0.2.1", "2001:db8::1", "beef"}) {
    EXPECT_TRUE(IsValidHost(host)) << host;
  }
}

TEST(EndpointTest, RefusesPortsUrlsAndCertificateSyntax) {
  for (const char* host : {"", "pi:8443", "https://pi", "pi,DNS:other", "192.0.2", "192.0.2.256",
                           "-pi", "a..b", "[::1]", "fe80::1%x,DNS:other", "p i", "*.example"}) {
    EXPECT_FALSE(IsValidHost(host)) << host;
  }
  EXPECT_FALSE(IsValidHost(std::string("192.0.2.1\0x", 11)));
  EXPECT_FALSE(IsValidHost(std::string(64, 'a')));
}

TEST(EndpointTest, RecognizesLoopback) {
  for (const char* host : {"localhost", "127.0.0.1", "127.9.9.9", "::1"}) {
    EXPECT_TRUE(IsLoopbackHost(host)) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "127.example"}) EXPECT_FALSE(IsLoopbackHost(host));
}

TEST(EndpointTest, BracketsIpv6Addresses) {
  EXPECT_EQ(FormatEndpoint({"::1", 80}), "[::1]:80");
  EXPECT_EQ(FormatEndpoint({"pi", 80}), "pi:80");
}

}  // namespace
}  // namespace codedlm::net
