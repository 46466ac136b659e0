#pragma once

#include <memory>

#include "api/api_options.h"
#include "base/worker_pool.h"
#include "coordinator/control/log/request_log.h"
#include "net/http/http_server.h"

namespace codedlm::api {

class ApiHandler;
class BoardService;
class HttpsCertificate;
class RolloutController;
class SpecReplica;

// A coordinator's HTTP interface (docs/reference/api.md). Use and destroy it on the thread of its
// loop.
class ApiServer {
 public:
  // Listens on the API port of `options.config`. `loop` and `log` must outlive the server.
  static Result<std::unique_ptr<ApiServer>> Start(net::AsioEventLoop& loop,
                                                  coordinator::RequestLog& log, ApiOptions options);
  ~ApiServer();

  uint16_t GetPort() const { return http_server_->GetPort(); }
  std::optional<int64_t> GetCertificateExpiry() const;  // In Unix seconds.
  // As BoardService::PlanTakeover.
  Result<std::vector<coordinator::AdmissionRecord>> PlanTakeover(
      const coordinator::SpareRecord& spare, coordinator::NodeKey node) const;

 private:
  ApiServer(EventLoop& loop, coordinator::RequestLog& log, const ApiOptions& options,
            std::unique_ptr<SpecReplica> spec);

  WorkerPool worker_;  // Its work uses no other member.
  std::unique_ptr<HttpsCertificate> certificate_;
  std::unique_ptr<SpecReplica> spec_;
  std::unique_ptr<BoardService> boards_;
  std::unique_ptr<RolloutController> rollout_;
  std::unique_ptr<ApiHandler> handler_;
  std::unique_ptr<net::HttpServer> http_server_;
};

}  // namespace codedlm::api
