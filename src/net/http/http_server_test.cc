#include "net/http/http_server.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "net/asio_event_loop.h"

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
using std::chrono::milliseconds;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

// Echoes each body, except that "/held" leaves the response to the test.
class EchoHandler : public HttpHandler {
 public:
  void CheckHeaders(const HttpRequest& request, bool /*has_body*/,
                    const std::string& /*client_address*/, CheckCallback on_checked) override {
    ++checked_count;
    on_checked(request.path == "/refused" ? std::optional(HttpResponse{401}) : std::nullopt);
  }
  void HandleRequest(HttpRequest request, std::shared_ptr<HttpResponder> responder) override {
    if (request.path == "/held") return held_responders.push_back(std::move(responder));
    responder->SendResponse({200, {{"x-value", "a\r\nb"}}, "echo " + request.body});
  }
  HttpResponse MakeProtocolError(unsigned status, std::string message) override {
    return {status, {}, std::move(message)};
  }

  int checked_count = 0;
  std::vector<std::shared_ptr<HttpResponder>> held_responders;
};

// The server and the clients all run on the test's thread.
class HttpServerTest : public ::testing::Test {
 protected:
  using Socket = asio::ip::tcp::socket;

  void StartServer(HttpLimits limits = {}) {
    server_ = *HttpServer::Start(loop_, {.endpoint = {"127.0.0.1", 0}, .limits = limits}, handler_);
  }

  Socket SendBytes(std::string_view bytes) {
    Socket socket(loop_.GetIoContext());
    socket.connect({asio::ip::address_v4::loopback(), server_->GetPort()});
    asio::write(socket, asio::buffer(bytes));
    socket.non_blocking(true);
    return socket;
  }

  void RunUntil(const std::function<bool()>& is_done) {
    const TimePoint deadline = loop_.GetTime() + std::chrono::seconds(60);
    while (!is_done()) {
      ASSERT_LT(loop_.GetTime(), deadline);
      loop_.RunReadyTasks(milliseconds(1));
    }
  }

  // Reads until the text ends with `suffix`, or else until the server closes the connection.
  std::string ReadText(Socket& socket, std::string_view suffix = "never sent") {
    std::string text;
    RunUntil([&] {
      std::array<char, 4096> bytes{};
      boost::system::error_code error;
      text.append(bytes.data(), socket.read_some(asio::buffer(bytes), error));
      return text.ends_with(suffix) || (error && error != asio::error::would_block);
    });
    return text;
  }

  std::string ExchangeBytes(std::string_view request) {
    Socket socket = SendBytes(request);
    return ReadText(socket);
  }

  HttpResponder& AwaitHeldRequest() {
    RunUntil([&] { return !handler_.held_responders.empty(); });
    return *handler_.held_responders.at(0);
  }

  AsioEventLoop loop_;
  EchoHandler handler_;
  std::unique_ptr<HttpServer> server_;
};

TEST_F(HttpServerTest, ServesPipelinedRequestsInOrder) {
  StartServer();
  const std::string text = ExchangeBytes(
      "POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\none"
      "HEAD / HTTP/1.1\r\n\r\n"
      "GET /refused?query HTTP/1.1\r\n\r\n"
      "POST / HTTP/1.1\r\nConnection: close\r\nTransfer-Encoding: "
      "chunked\r\n\r\n3\r\ntwo\r\n0\r\n\r\n");
  EXPECT_THAT(text, HasSubstr("x-value: ab\r\n\r\necho oneHTTP/1.1 200"));
  EXPECT_THAT(text, HasSubstr("x-value: ab\r\n\r\nHTTP/1.1 401"));
  EXPECT_THAT(text, EndsWith("echo two"));
}

TEST_F(HttpServerTest, SendsContinueOnlyAfterTheHeadersPass) {
  StartServer();
  const std::string headers = " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
  EXPECT_THAT(ExchangeBytes("POST /refused" + headers), StartsWith("HTTP/1.1 401"));
  Socket socket = SendBytes("POST /" + headers);
  EXPECT_THAT(ReadText(socket, "\r\n\r\n"), StartsWith("HTTP/1.1 100"));
  asio::write(socket, asio::buffer("ok", 2));
  EXPECT_THAT(ReadText(socket, "echo ok"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, RefusesMalformedAndOversizedRequests) {
  StartServer({.max_header_bytes = 1024, .max_body_bytes = 10});
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_THAT(ExchangeBytes("\x16\x03\x01 x\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(ExchangeBytes("GET /" + std::string(2000, 'a')), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(ExchangeBytes("POST / HTTP/1.1\r\nContent-Length: 11\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(ExchangeBytes(chunked + "b\r\n"), StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(ExchangeBytes(chunked + "1;" + std::string(9000, 'a')), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, BoundsPendingBodiesForEachKeyAndInTotal) {
  StartServer({.buffered_bytes = {2, 6, 12}});
  const auto format_headers = [](std::string_view key, size_t size) {
    return fmt::format("POST / HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n",
                       key, size);
  };
  Socket slow_writer = SendBytes(format_headers("a", 7) + "123456");
  RunUntil([&] { return handler_.checked_count == 1; });
  EXPECT_THAT(ExchangeBytes(format_headers("a", 3) + "two"), HasSubstr("key already has 6 bytes"));
  EXPECT_THAT(ExchangeBytes("POST / HTTP/1.1\r\nAuthorization: BEARER a\r\n"
                            "Transfer-Encoding: chunked\r\n\r\n3\r\ntwo\r\n"),
              StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(ExchangeBytes(format_headers("b", 3) + "two"), EndsWith("echo two"));
  Socket second_slow_writer = SendBytes(format_headers("b", 7) + "123456");
  RunUntil([&] { return handler_.checked_count == 5; });
  EXPECT_THAT(ExchangeBytes(format_headers("c", 3) + "two"), HasSubstr("holds 12 bytes"));
  EXPECT_THAT(ExchangeBytes(format_headers("a", 2) + "ok"), EndsWith("echo ok"));
  slow_writer.close();
  RunUntil([&] { return server_->GetConnectionCount() == 1; });
  EXPECT_THAT(ExchangeBytes(format_headers("a", 3) + "two"), EndsWith("echo two"));
}

TEST_F(HttpServerTest, BodyThatHasNotArrivedTakesNoQuota) {
  StartServer({.buffered_bytes = {2, 6, 6}});
  const Socket stalled_writer = SendBytes("POST / HTTP/1.0\r\nContent-Length: 6\r\n\r\n");
  RunUntil([&] { return handler_.checked_count == 1; });
  EXPECT_THAT(ExchangeBytes("POST / HTTP/1.0\r\nContent-Length: 3\r\n\r\ntwo"),
              EndsWith("echo two"));
}

TEST_F(HttpServerTest, UnfinishedStreamWithoutChunksEndsInAReset) {
  const std::vector<std::function<void(HttpResponder&)>> endings = {
      &HttpResponder::FinishStream, &HttpResponder::AbortStream,
      [this](HttpResponder&) { server_.reset(); }};
  for (size_t index = 0; index < endings.size(); ++index) {
    StartServer();
    handler_.held_responders.clear();
    Socket socket = SendBytes("GET /held HTTP/1.0\r\n\r\n");
    AwaitHeldRequest().StartStream({.body = "abc"});
    EXPECT_THAT(ReadText(socket, "abc"), EndsWith("abc"));
    endings[index](AwaitHeldRequest());
    boost::system::error_code error;
    RunUntil([&] {
      char byte = 0;
      socket.read_some(asio::buffer(&byte, 1), error);
      return error != asio::error::would_block;
    });
    EXPECT_EQ(error == asio::error::eof, index == 0) << index;
  }
}

TEST_F(HttpServerTest, BoundsUnreadResponsesForEachKey) {
  StartServer({.buffered_bytes = {.max_uncounted_bytes = 0}});
  const auto format_request = [](std::string_view path, std::string_view key) {
    return fmt::format("GET {} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", path, key);
  };
  Socket slow_reader = SendBytes(format_request("/held", "a"));
  AwaitHeldRequest().SendResponse({.body = std::string(32 << 20, 'a')});
  EXPECT_THAT(ExchangeBytes(format_request("/", "a")), StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(ExchangeBytes(format_request("/", "b")), StartsWith("HTTP/1.1 200"));
  slow_reader.close();
  RunUntil([&] { return server_->GetConnectionCount() == 0; });
  EXPECT_THAT(ExchangeBytes(format_request("/", "a")), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, NewConnectionReplacesOneWhoseClientNeitherSendsNorReads) {
  StartServer({.max_connection_count = 1});
  Socket slow_writer = SendBytes("POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\na");
  RunUntil([&] { return handler_.checked_count == 1; });
  const Socket slow_reader = SendBytes("GET /held HTTP/1.1\r\n\r\n");
  AwaitHeldRequest().SendResponse({.body = std::string(32 << 20, 'a')});
  EXPECT_THAT(ExchangeBytes("GET / HTTP/1.0\r\n\r\n"), EndsWith("echo "));
}

TEST_F(HttpServerTest, ClosesConnectionsThatStopSending) {
  StartServer({.header_timeout = milliseconds(1), .body_timeout = milliseconds(1)});
  EXPECT_EQ(ExchangeBytes("GET / HT"), "");
  EXPECT_EQ(ExchangeBytes("POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\na"), "");
}

TEST_F(HttpServerTest, NewConnectionReplacesAnIdleOneButNeverABusyOne) {
  StartServer({.max_connection_count = 2, .header_timeout = std::chrono::hours(1)});
  const Socket busy = SendBytes("GET /held HTTP/1.1\r\n\r\n");
  const HttpResponder& responder = AwaitHeldRequest();
  Socket idle = SendBytes("GET");
  const Socket second_busy = SendBytes("GET /held HTTP/1.1\r\n\r\n");
  EXPECT_EQ(ReadText(idle), "");
  RunUntil([&] { return handler_.held_responders.size() == 2; });
  EXPECT_EQ(ExchangeBytes("GET / HTTP/1.0\r\n\r\n"), "");
  EXPECT_TRUE(responder.IsWritable());
}

TEST_F(HttpServerTest, SlowReaderBlocksNobodyAndTimesOut) {
  StartServer({.write_timeout = std::chrono::seconds(1)});
  const Socket slow_reader = SendBytes("GET /held HTTP/1.1\r\n\r\n");
  HttpResponder& responder = AwaitHeldRequest();
  const auto written_size = std::make_shared<size_t>();
  responder.StartStream({});
  responder.SetWritableCallback([&responder, written_size] {
    for (; responder.IsWritable(); *written_size += 4096)
      responder.WriteStream(std::string(4096, 'a'));
  });
  RunUntil([&] { return *written_size > 0; });
  EXPECT_THAT(ExchangeBytes("GET / HTTP/1.0\r\n\r\n"), EndsWith("echo "));
  RunUntil([&] { return written_size.use_count() == 1; });
  EXPECT_LT(*written_size, 64 << 20);
}

TEST_F(HttpServerTest, ReleasesTheStateOfAClientThatLeftWhileWaiting) {
  StartServer();
  Socket socket = SendBytes("GET /held HTTP/1.1\r\n\r\n");
  const auto state = std::make_shared<int>();
  AwaitHeldRequest().SetWritableCallback([state] {});
  socket.close();
  RunUntil([&] { return state.use_count() == 1; });
  EXPECT_FALSE(AwaitHeldRequest().IsWritable());
}

TEST_F(HttpServerTest, OnlyAFinishedStreamHasTheFinalChunk) {
  StartServer();
  for (const bool is_finished : {true, false}) {
    handler_.held_responders.clear();
    Socket socket = SendBytes("GET /held HTTP/1.1\r\nConnection: close\r\n\r\n");
    HttpResponder& responder = AwaitHeldRequest();
    responder.StartStream({});
    responder.WriteStream("");
    responder.WriteStream("abc");
    is_finished ? responder.FinishStream() : responder.AbortStream();
    responder.WriteStream("late");
    EXPECT_THAT(ReadText(socket),
                EndsWith(is_finished ? "\r\n\r\n3\r\nabc\r\n0\r\n\r\n" : "abc\r\n"));
  }
}

TEST_F(HttpServerTest, OnlyAResponseThatTheClientHasReadIsDelivered) {
  enum class Client { kReads, kClosesWithUnreadBytes, kClosesBeforeTheResponse, kGetsAnAbort };
  StartServer();
  for (const std::string connection : {"keep-alive", "close"}) {
    for (const Client client : {Client::kReads, Client::kClosesWithUnreadBytes,
                                Client::kClosesBeforeTheResponse, Client::kGetsAnAbort}) {
      handler_.held_responders.clear();
      Socket socket = SendBytes("GET /held HTTP/1.1\r\nConnection: " + connection + "\r\n\r\n");
      HttpResponder& responder = AwaitHeldRequest();
      bool is_delivered = false;
      responder.SetDeliveryCallback([&] { is_delivered = true; });
      if (client == Client::kClosesBeforeTheResponse) socket.close();
      responder.StartStream({.body = "abc"});
      client == Client::kGetsAnAbort ? responder.AbortStream() : responder.FinishStream();
      if (client == Client::kClosesWithUnreadBytes) {
        RunUntil([&] { return socket.available() > 0; });
      } else if (socket.is_open()) {
        ReadText(socket, "0\r\n\r\n");
      }
      socket.close();
      RunUntil([&] { return server_->GetConnectionCount() == 0; });
      EXPECT_EQ(is_delivered, client == Client::kReads) << connection << static_cast<int>(client);
    }
  }
}

TEST_F(HttpServerTest, HalfCloseBeforeTheResponseConfirmsNoDelivery) {
  StartServer();
  for (const std::string connection : {"keep-alive", "close"}) {
    handler_.held_responders.clear();
    Socket socket = SendBytes("GET /held HTTP/1.1\r\nConnection: " + connection + "\r\n\r\n");
    HttpResponder& responder = AwaitHeldRequest();
    bool is_delivered = false;
    responder.SetDeliveryCallback([&] { is_delivered = true; });
    socket.shutdown(Socket::shutdown_send);
    while (responder.IsClientWaiting()) std::this_thread::yield();
    responder.SendResponse({.body = "abc"});
    RunUntil([&] { return server_->GetConnectionCount() == 0; });
    EXPECT_FALSE(is_delivered) << connection;
  }
}

TEST_F(HttpServerTest, OnlyTheClientConfirmsADeliveryAfterTheServerHasEndedTheConnection) {
  StartServer({.keep_alive_timeout = milliseconds(1)});
  bool is_delivered = false;
  const auto send_response = [&](const std::string& connection) {
    handler_.held_responders.clear();
    is_delivered = false;
    Socket socket = SendBytes("GET /held HTTP/1.1\r\nConnection: " + connection + "\r\n\r\n");
    AwaitHeldRequest().SetDeliveryCallback([&] { is_delivered = true; });
    AwaitHeldRequest().SendResponse({.body = "abc"});
    pollfd descriptor{.fd = socket.native_handle(), .events = POLLRDHUP};
    RunUntil([&] { return poll(&descriptor, 1, 0) > 0; });
    return socket;
  };
  for (const std::string connection : {"keep-alive", "close"}) {
    for (const bool reads_response : {true, false}) {
      Socket socket = send_response(connection);
      EXPECT_FALSE(is_delivered) << connection;
      if (reads_response) ReadText(socket);
      socket.close();
      RunUntil([&] { return server_->GetConnectionCount() == 0; });
      EXPECT_EQ(is_delivered, reads_response) << connection;
    }
  }
  const Socket socket = send_response("close");
  server_.reset();
  EXPECT_FALSE(is_delivered);
}

TEST_F(HttpServerTest, PortInUseIsAnError) {
  StartServer();
  const auto second = HttpServer::Start(loop_, {{"127.0.0.1", server_->GetPort()}}, handler_);
  EXPECT_THAT(second.GetStatus().GetMessage(), HasSubstr("cannot listen for HTTP on 127.0.0.1:"));
}

}  // namespace
}  // namespace codedlm::net
