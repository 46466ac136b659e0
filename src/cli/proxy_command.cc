#include <iostream>

#include "cli/client_command.h"
#include "proxy/proxy_server.h"

namespace codedlm::cli {
namespace {

struct ProxyArguments {
  net::Endpoint endpoint{"127.0.0.1", 8400};
  bool allows_plain_http = false;
  uint32_t retry_seconds = 60;
};

Status StartProxy(client::StationClient& client, const ProxyArguments& arguments) {
  const std::string& address = arguments.endpoint.host;
  if (!net::IsIpAddress(address)) {
    return MakeError(StatusCode::kInvalidArgument, "--listen-address '{}' is not an IP address",
                     address);
  }
  if (!net::IsLoopbackHost(address) && !arguments.allows_plain_http) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the proxy serves plain HTTP, so keys and prompts sent to {} would not be "
                     "encrypted; add --allow-plain-http if that network is private",
                     address);
  }
  return proxy::RunProxy(client, {.endpoint = arguments.endpoint,
                                  .retry_timeout = std::chrono::seconds(arguments.retry_seconds),
                                  .on_listening = [](const std::string& url) {
                                    std::cout << "The proxy's base URL is " << url << "/v1"
                                              << std::endl;
                                  }});
}

CommandRegistration::Action DefineProxy(CLI::App& command) {
  const auto arguments = std::make_shared<ProxyArguments>();
  command
      .add_option("--port", arguments->endpoint.port, "The port to listen on; 0 selects a free one")
      ->capture_default_str();
  command.add_option("--listen-address", arguments->endpoint.host, "The IP address to listen on")
      ->capture_default_str();
  command.add_flag("--allow-plain-http", arguments->allows_plain_http,
                   "Allow a --listen-address beyond loopback, such as that of a container bridge");
  command
      .add_option("--retry-seconds", arguments->retry_seconds,
                  "How long to retry while no coordinator serves a request")
      ->capture_default_str();
  return DefineClientAction(command, [arguments](client::StationClient& client) {
    return StartProxy(client, *arguments);
  });
}

const CommandRegistration kProxyCommand(
    "proxy", "Serve a station at one local address that hides coordinator failures", DefineProxy);

}  // namespace
}  // namespace codedlm::cli
