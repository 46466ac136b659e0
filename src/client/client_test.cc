#include <gmock/gmock.h>

#include "client/event_stream_parser.h"
#include "client/station_client.h"
#include "client/terminal_text.h"

namespace codedlm::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(EventStreamParserTest, ResultDoesNotDependOnHowBytesArrive) {
  constexpr std::string_view kStream =
      ": paused\nid: 1\r\ndata: a\ndata:b\n\n\nevent: error\ndata: c\n\nid: 2\ndata: cut\n";
  for (size_t offset = 0; offset <= kStream.size(); ++offset) {
    EventStreamParser parser;
    std::vector<StreamEvent> events = *parser.ParseBytes(kStream.substr(0, offset));
    for (const StreamEvent& event : *parser.ParseBytes(kStream.substr(offset))) {
      events.push_back(event);
    }
    EXPECT_THAT(events,
                ElementsAre(StreamEvent{true, "", "paused"}, StreamEvent{false, "1", "a\nb"},
                            StreamEvent{false, "1", "c", "error"}));
  }
}

TEST(EventStreamParserTest, RefusesAnOversizedEvent) {
  const std::string line(EventStreamParser::kMaxEventBytes + 1, 'a');
  EXPECT_FALSE(EventStreamParser().ParseBytes(line).IsOk());
}

TEST(TerminalTextTest, ReplacesControlCharactersOnly) {
  EXPECT_EQ(ReplaceControlCharacters("\x1b[2J\r\u009b\u00a0\u20ac\t\n"),
            "\ufffd[2J\ufffd\ufffd\u00a0\u20ac\t\n");
}

TEST(StationClientTest, IncompleteLocationSaysWhatIsMissing) {
  const auto get_error = [](const StationLocation& location) {
    return StationClient::Create(location).GetStatus().GetMessage();
  };
  EXPECT_THAT(get_error({}), HasSubstr("--url"));
  EXPECT_THAT(get_error({.urls = {"http://127.0.0.1:1"}}), HasSubstr("--api-key"));
  EXPECT_THAT(get_error({.urls = {"127.0.0.1:1"}}), HasSubstr("invalid URL"));
  EXPECT_THAT(get_error({.urls = {"http://127.0.0.1:1"}, .api_key = "a\r\nb"}), HasSubstr("ASCII"));
  EXPECT_THAT(get_error({.directory = "/nonexistent"}), HasSubstr("has no station"));
}

}  // namespace
}  // namespace codedlm::client
