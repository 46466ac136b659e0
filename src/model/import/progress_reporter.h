#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <utility>

namespace codedlm::model {

// Reports the progress of consecutive phases, with an estimate of the time left.
class ProgressReporter {
 public:
  using MessageHandler = std::function<void(const std::string& message)>;

  // `total_cost` is the sum of the costs of all phases, in any unit that is proportional to time.
  ProgressReporter(MessageHandler on_message, double total_cost)
      : on_message_(std::move(on_message)), total_cost_(total_cost) {}

  // Ends the previous phase.
  void BeginPhase(std::string description, double cost);
  // Reports at most once in 5 seconds. `fraction` is the finished part of the phase, from 0 to 1.
  void ReportProgress(double fraction);
  void ReportMessage(const std::string& message) const;

 private:
  using Clock = std::chrono::steady_clock;

  void ReportCost(double finished_cost);

  MessageHandler on_message_;  // May be empty.
  double total_cost_;
  double previous_phases_cost_ = 0;
  double phase_cost_ = 0;
  std::string phase_description_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point report_time_;
};

}  // namespace codedlm::model
