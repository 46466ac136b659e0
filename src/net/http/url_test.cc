#include <gtest/gtest.h>

#include "net/http/http_client.h"
#include "net/http/path_pattern.h"

namespace codedlm::net {
namespace {

TEST(ServerUrlTest, ParsesHostsAndPorts) {
  EXPECT_EQ(FormatServerUrl(*ParseServerUrl("https://station.test/v1/")),
            "https://station.test:443");
  EXPECT_EQ(FormatServerUrl(*ParseServerUrl("http://[::1]:8080")), "http://[::1]:8080");
  for (const char* text :
       {"", "ftp://a", "http://", "http://a:65536", "http://a/b", "http://a b"}) {
    EXPECT_FALSE(ParseServerUrl(text).IsOk()) << text;
  }
}

TEST(PathPatternTest, WildcardMatchesOneSegmentOrTheRest) {
  EXPECT_EQ(MatchPath("/a", "/a"), "");
  EXPECT_EQ(MatchPath("/a/*/b", "/a/x%40%2f%4%/b"), "x@/%4%");
  EXPECT_EQ(MatchPath("/a/**", "/a/x/y"), "x/y");
  for (const char* path : {"/a", "/a/", "/a/x/y", "/b/x"}) {
    EXPECT_EQ(MatchPath("/a/*", path), std::nullopt) << path;
  }
}

}  // namespace
}  // namespace codedlm::net
