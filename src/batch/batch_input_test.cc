#include "batch/batch_input.h"

#include <gmock/gmock.h>

#include <numeric>

namespace codedlm::batch {
namespace {

using ::testing::HasSubstr;

std::string MakeInputLine(int id, std::string_view body = "{}") {
  return fmt::format(R"({{"custom_id":"{}","method":"POST","url":"/v1/responses","body":{}}})", id,
                     body);
}

TEST(BatchInputTest, LineEndsByteOrderMarksAndEmptyLinesChangeNoRequest) {
  const std::string body = "{\"z\":89014103211118510721,\"a\":\"\xe2\x80\xa8\"}";
  for (const std::string end : {"\n", "\r\n", "\r", " \t\n"}) {
    const std::string text = fmt::format("\xef\xbb\xbf{}{}{}\xef\xbb\xbf{}", MakeInputLine(1, body),
                                         end, end, R"({"custom_id":7,"body":{}})");
    uint32_t line_count = 0;
    const std::vector<InputLine> lines = *ParseInputLines(text, line_count);
    ASSERT_EQ(lines.size(), 2);
    EXPECT_EQ(lines[0].body, body);
    EXPECT_EQ(lines[1].number, 3);
    EXPECT_EQ(lines[1].custom_id, "7");
  }
}

TEST(BatchInputTest, LinesThatAnEarlierReleaseStoredStayReadable) {
  const std::string text = R"({"custom_id":7,"body":{},"metadata":{}})"
                           "\n" +
                           MakeInputLine(1) + std::string(kMaxLineBytes, ' ');
  uint32_t line_count = 0;
  const Result<std::vector<InputLine>> lines = ParseInputLines(text, line_count);
  ASSERT_TRUE(lines.IsOk());
  EXPECT_EQ(lines->size(), 2);
}

TEST(BatchInputTest, ErrorNamesItsLineAlsoInALaterChunk) {
  std::string start;
  for (int id = 1; id <= 1000; ++id) start += MakeInputLine(id) + "\r\n";
  const InputFile file = *ParseInputFile(start);
  EXPECT_EQ(file.request_count, 1000);
  EXPECT_GT(file.chunks.size(), 1);
  EXPECT_EQ(std::accumulate(file.chunks.begin(), file.chunks.end(), std::string()), start);
  const std::vector<std::pair<std::string, std::string>> cases = {
      {MakeInputLine(5), R"('custom_id' is "5", as in line 5)"},
      {MakeInputLine(0) + ",", "one whole JSON object on each line"},
      {"[", "one whole JSON object on each line"},
      {MakeInputLine(0, "{\"input\":\"caf\xe9\"}"), "UTF-8"},
      {std::string("{\0}\0", 4), "UTF-8"},
      {MakeInputLine(0, R"({"stream":true})"), "'body.stream' must be false"},
      {MakeInputLine(0, R"("{}")"), "'body' must be an object"},
      {MakeInputLine(0, std::string(kMaxLineBytes, ' ') + "{}"), "the limit is 524288"},
      {MakeInputLine(0) + std::string(kMaxLineBytes, ' '), "the limit is 524288"},
      {std::string(kMaxLineBytes + 1, '\t'), "the limit is 524288"},
      {R"({"custom_id":0,"body":{},"temperature":0})", "'temperature' is not implemented"},
      {R"({"body":{}})", "'custom_id' must be"},
      {R"({"custom_id":0,"method":"GET","body":{}})", "'method' must be POST"},
      {R"({"custom_id":0,"url":"/v1/keys","body":{}})", "'url' must be one of"},
      {R"({"custom_id":0,"url":"/v1/messages","body":{}})", "earlier lines have /v1/responses"}};
  for (const auto& [line, message] : cases) {
    EXPECT_THAT(ParseInputFile(start + line).GetStatus().GetMessage(),
                ::testing::AllOf(::testing::StartsWith("line 1001: "), HasSubstr(message)));
  }
  EXPECT_THAT(ParseInputFile("\n").GetStatus().GetMessage(), HasSubstr("no request"));
}

TEST(BatchInputTest, FormKeepsTheBytesOfItsFile) {
  const std::string body =
      "--b\r\nContent-Type: text/plain; name=x\r\ncontent-disposition: form-data; name=purpose\r\n"
      "\r\nbatch\r\n--b\r\nContent-Disposition: form-data; filename=\"a; name=b\"; "
      "name=\"file\"\r\n"
      "Content-Type: application/jsonl\r\n\r\n1\r\n\r\n2\r\n\r\n--b--\r\n";
  Form form = *ParseForm("Multipart/Form-Data; charset=utf-8; boundary=\"b\"", body);
  EXPECT_EQ(form["purpose"].content, "batch");
  EXPECT_EQ(form["file"].filename, "a; name=b");
  EXPECT_EQ(form["file"].content, "1\r\n\r\n2\r\n");
  for (size_t size = 0; size < body.size() - 2; ++size)
    EXPECT_FALSE(ParseForm("multipart/form-data; boundary=b", body.substr(0, size)).IsOk()) << size;
  EXPECT_FALSE(ParseForm("application/json", body).IsOk());
  const std::string two_forms = body.substr(0, body.size() - 7) + body;
  EXPECT_THAT(ParseForm("multipart/form-data; boundary=b", two_forms).GetStatus().GetMessage(),
              HasSubstr(R"(repeats the field "purpose")"));
}

}  // namespace
}  // namespace codedlm::batch
