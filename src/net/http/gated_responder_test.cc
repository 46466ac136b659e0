#include "net/http/gated_responder.h"

#include <gtest/gtest.h>

namespace codedlm::net {
namespace {

struct RecordingResponder final : HttpResponder {
  void SendResponse(HttpResponse response) override { output += response.body + " sent"; }
  void StartStream(HttpResponse response) override { output += response.body; }
  void WriteStream(std::string_view bytes) override { output += bytes; }
  void FinishStream() override { output += " finished"; }
  void AbortStream() override { output += " aborted"; }
  bool IsWritable() const override { return true; }
  bool IsClientWaiting() const override { return true; }
  void SetWritableCallback(std::function<void()> /*callback*/) override {}
  void SetDeliveryCallback(std::function<void()> /*callback*/) override {}

  std::string output;
};

class GatedResponderTest : public ::testing::Test {
 protected:
  void PassCheck() {
    for (const EventLoop::Task& task : std::exchange(held_tasks_, {})) task();
  }

  std::vector<EventLoop::Task> held_tasks_;
  CheckGate gate_ = [this](EventLoop::Task task) { held_tasks_.push_back(std::move(task)); };
  std::shared_ptr<RecordingResponder> inner_ = std::make_shared<RecordingResponder>();
  std::shared_ptr<HttpResponder> responder_ = MakeGatedResponder(inner_, gate_);
};

TEST_F(GatedResponderTest, StreamWaitsForTheGateAndOutlivesItsWriter) {
  responder_->StartStream({200, {}, "a"});
  responder_->WriteStream("b");
  responder_->FinishStream();
  EXPECT_FALSE(responder_->IsWritable());
  responder_.reset();
  EXPECT_EQ(inner_->output, "");
  PassCheck();
  EXPECT_EQ(inner_->output, "ab finished");
}

TEST_F(GatedResponderTest, WholeResponseWaitsForTheGate) {
  responder_->SendResponse({200, {}, "answer"});
  EXPECT_EQ(inner_->output, "");
  PassCheck();
  EXPECT_EQ(inner_->output, "answer sent");
}

TEST_F(GatedResponderTest, HeldBytesLimitTheWriter) {
  responder_->WriteStream(std::string(HttpLimits().max_queued_stream_bytes - 1, 'a'));
  EXPECT_TRUE(responder_->IsWritable());
  responder_->WriteStream("a");
  EXPECT_FALSE(responder_->IsWritable());
  PassCheck();
  EXPECT_TRUE(responder_->IsWritable());
}

}  // namespace
}  // namespace codedlm::net
