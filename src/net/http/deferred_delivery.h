#pragma once

namespace codedlm::net {

// Keeps a client's connection open after its call has ended. An HttpServer takes an orderly close
// for the delivery of its response, so the connection is reset unless ConfirmDelivery is called,
// also if this process is killed.
class DeferredDelivery {
 public:
  // Duplicates `socket`. Without a free descriptor, the connection is reset when `socket` closes.
  explicit DeferredDelivery(int socket);
  ~DeferredDelivery();
  DeferredDelivery(const DeferredDelivery&) = delete;
  DeferredDelivery& operator=(const DeferredDelivery&) = delete;

  void ConfirmDelivery() const;

 private:
  int socket_;
};

}  // namespace codedlm::net
