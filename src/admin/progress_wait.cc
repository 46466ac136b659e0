#include "admin/progress_wait.h"

#include <thread>

#include "client/terminal_text.h"

namespace codedlm::admin {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
constexpr Duration kPrintInterval = std::chrono::seconds(2);

}  // namespace

void PrintProgress(std::string_view text) {
  fmt::print(stderr, "{}\n", client::ReplaceControlCharacters(text));
}

std::string FormatTokenProgress(const Json& token_count) {
  if (!token_count.is_number() || token_count == 0) return {};
  return fmt::format("; {} tokens are computed", token_count.dump());
}

Status WaitForCompletion(Duration timeout, const std::function<Result<std::string>()>& poll) {
  using Clock = std::chrono::steady_clock;
  std::string last_text;
  std::string printed_text;
  TimePoint change_time = Clock::now();
  TimePoint print_time = change_time - kPrintInterval / 2;
  while (true) {
    const Result<std::string> result = poll();
    if (result.IsOk() ? result->empty()
                      : result.GetStatus().GetCode() != StatusCode::kUnavailable) {
      return result.GetStatus();
    }
    const std::string text = result.IsOk() ? *result : result.GetStatus().GetMessage();
    const TimePoint time = Clock::now();
    if (result.IsOk() && text != std::exchange(last_text, text)) change_time = time;
    if (time - change_time >= timeout) {
      return MakeError(StatusCode::kUnavailable, "no progress for {} s: {}",
                       timeout / std::chrono::seconds(1), client::ReplaceControlCharacters(text));
    }
    if (text != printed_text && time - print_time >= kPrintInterval) {
      PrintProgress(printed_text = text);
      print_time = time;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace codedlm::admin
