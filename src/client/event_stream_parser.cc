#include "client/event_stream_parser.h"

namespace codedlm::client {

Result<std::vector<StreamEvent>> EventStreamParser::ParseBytes(std::string_view bytes) {
  std::vector<StreamEvent> events;
  for (const char byte : bytes) {
    if (byte == '\n') {
      if (line_.ends_with('\r')) line_.pop_back();
      ParseLine(line_, events);
      line_.clear();
    } else if (line_.size() + data_.size() < kMaxEventBytes) {
      line_ += byte;
    } else {
      return MakeError(StatusCode::kCorruption, "a stream event exceeds {} bytes", kMaxEventBytes);
    }
  }
  return events;
}

void EventStreamParser::ParseLine(std::string_view line, std::vector<StreamEvent>& events) {
  if (line.empty()) {
    if (!data_.empty())
      events.push_back({.id = id_, .data = data_.substr(0, data_.size() - 1), .type = type_});
    data_.clear();
    type_.clear();
    return;
  }
  const std::string_view name = line.substr(0, line.find(':'));
  std::string_view value = line.substr(std::min(name.size() + 1, line.size()));
  if (value.starts_with(' ')) value.remove_prefix(1);
  if (name.empty()) events.push_back({.is_comment = true, .data = std::string(value)});
  if (name == "id") id_ = value;
  if (name == "event") type_ = value;
  if (name == "data") data_.append(value).push_back('\n');
}

}  // namespace codedlm::client
