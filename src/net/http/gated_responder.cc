#include "net/http/gated_responder.h"

namespace codedlm::net {
namespace {

constexpr size_t kMaxHeldBytes = HttpLimits().max_queued_stream_bytes;

class GatedResponder final : public HttpResponder {
 public:
  GatedResponder(std::shared_ptr<HttpResponder> inner, const CheckGate& gate)
      : inner_(std::move(inner)), gate_(gate) {}

  void SendResponse(HttpResponse response) override {
    has_ended_ = true;
    HoldCall(&HttpResponder::SendResponse, std::move(response));
  }
  void StartStream(HttpResponse response) override {
    const size_t byte_count = response.body.size();
    HoldCall(&HttpResponder::StartStream, std::move(response), byte_count);
  }
  void WriteStream(std::string_view bytes) override {
    HoldCall(&HttpResponder::WriteStream, std::string(bytes), bytes.size());
  }
  void FinishStream() override {
    has_ended_ = true;
    gate_([inner = inner_] { inner->FinishStream(); });
  }
  void AbortStream() override {
    has_ended_ = true;
    gate_([inner = inner_] { inner->AbortStream(); });
  }
  // Held bytes are sent eventually, and `inner_` then calls the writable callback.
  bool IsWritable() const override {
    return !has_ended_ && *held_bytes_ < kMaxHeldBytes && inner_->IsWritable();
  }
  bool IsClientWaiting() const override { return !has_ended_ && inner_->IsClientWaiting(); }
  void SetWritableCallback(std::function<void()> callback) override {
    inner_->SetWritableCallback(std::move(callback));
  }
  void SetDeliveryCallback(std::function<void()> callback) override {
    inner_->SetDeliveryCallback(std::move(callback));
  }

 private:
  template <typename Method, typename Argument>
  void HoldCall(Method method, Argument argument, size_t byte_count = 0) {
    *held_bytes_ += byte_count;
    gate_([inner = inner_, held_bytes = held_bytes_, method, argument = std::move(argument),
           byte_count]() mutable {
      *held_bytes -= byte_count;
      std::invoke(method, *inner, std::move(argument));
    });
  }

  // Held calls share these two, and can outlive this object.
  const std::shared_ptr<HttpResponder> inner_;
  const std::shared_ptr<size_t> held_bytes_ = std::make_shared<size_t>();
  const CheckGate& gate_;
  bool has_ended_ = false;
};

}  // namespace

std::shared_ptr<HttpResponder> MakeGatedResponder(std::shared_ptr<HttpResponder> inner,
                                                  const CheckGate& gate) {
  return std::make_shared<GatedResponder>(std::move(inner), gate);
}

}  // namespace codedlm::net
