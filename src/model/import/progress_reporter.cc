#include "model/import/progress_reporter.h"

#include <fmt/format.h>

#include <cmath>

namespace codedlm::model {

void ProgressReporter::BeginPhase(std::string description, double cost) {
  previous_phases_cost_ += std::exchange(phase_cost_, cost);
  phase_description_ = std::move(description);
  ReportCost(previous_phases_cost_);
}

void ProgressReporter::ReportProgress(double fraction) {
  if (Clock::now() - report_time_ < std::chrono::seconds(5)) return;
  ReportCost(previous_phases_cost_ + fraction * phase_cost_);
}

void ProgressReporter::ReportMessage(const std::string& message) const {
  if (on_message_) on_message_(message);
}

void ProgressReporter::ReportCost(double finished_cost) {
  report_time_ = Clock::now();
  const double fraction = finished_cost / total_cost_;
  std::string message = fmt::format("{:3.0f}% {}", 100 * fraction, phase_description_);
  if (fraction > 0) {
    const std::chrono::duration<double> elapsed = report_time_ - start_time_;
    const double seconds = elapsed.count() * (1 - fraction) / fraction;
    message += seconds < 90 ? fmt::format(", about {} s left", std::ceil(seconds))
                            : fmt::format(", about {} min left", std::round(seconds / 60));
  }
  ReportMessage(message);
}

}  // namespace codedlm::model
