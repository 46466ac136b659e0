#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

struct x509_st;

namespace codedlm::net {

// Header values by lower-case name.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

// Returns an empty string if the header `name` is absent.
inline std::string_view GetHeader(const HttpHeaders& headers, std::string_view name) {
  const auto header = headers.find(name);
  return header == headers.end() ? std::string_view() : header->second;
}

struct HttpRequest {
  std::string method = "GET";
  std::string path;  // Without the query string.
  HttpHeaders headers;
  std::string body;
  std::string client_address;  // On a server.
  // On a server: counts `body` against the client's quota. Release it on the server's loop.
  std::shared_ptr<void> body_reservation;
  // On a server that asks for one: the certificate whose key the client has proved to hold.
  std::shared_ptr<x509_st> client_certificate;
  std::string query;  // What follows the path: empty, or starting with "?".
};

struct HttpResponse {
  unsigned status = 200;
  HttpHeaders headers;  // Framing headers are added when it is sent.
  std::string body;
};

}  // namespace codedlm::net
