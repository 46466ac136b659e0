#include "client/event_stream_parser.h"
#include "net/http/http_client.h"
#include "net/http/path_pattern.h"

// The events must not depend on where the input is split. The URL parsers get the same input.
// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  codedlm::net::MatchPath("/**", text);
  if (const auto url = codedlm::net::ParseServerUrl(text); url.IsOk()) {
    CODEDLM_CHECK(*codedlm::net::ParseServerUrl(codedlm::net::FormatServerUrl(*url)) == *url);
  }
  const auto expected_events = codedlm::client::EventStreamParser().ParseBytes(text);
  if (!expected_events.IsOk()) return 0;
  codedlm::client::EventStreamParser parser;
  auto events = *parser.ParseBytes(text.substr(0, size / 2));
  for (const auto& event : *parser.ParseBytes(text.substr(size / 2))) events.push_back(event);
  CODEDLM_CHECK(events == *expected_events);
  return 0;
}
