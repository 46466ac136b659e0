#include "sampling/delivery_checker.h"

#include "sampling/answer_parser.h"
#include "schema/exact_json.h"
#include "text/text_search.h"

namespace codedlm::sampling {
namespace {

std::vector<schema::NamedValue> TakeCallValues(AnswerDelta& delta) {
  std::vector<schema::NamedValue> values;
  values.reserve(delta.tool_calls.size());
  for (text::ToolCall& call : delta.tool_calls)
    values.push_back({std::move(call.name), std::move(call.arguments)});
  return values;
}

}  // namespace

Status CheckDelivery(const text::TextCodec& codec, const InferenceParameters& parameters,
                     const schema::TokenMatcher& matcher, std::span<const TokenId> answer,
                     bool is_truncated) {
  const std::optional<schema::DeliveryFormat>& format = matcher.GetDeliveryFormat();
  if (!format) return {};
  AnswerParser parser(codec, parameters, DecodeResponseOptions(format->options));
  AnswerDelta delta;
  for (size_t index = 0; index < answer.size(); ++index)
    parser.ParseToken(answer[index], index + 1 == answer.size(), delta);
  std::vector<schema::NamedValue> values = TakeCallValues(delta);
  if (is_truncated || format->content_kind == schema::ContentKind::kText)
    return matcher.CheckNamedValues(values);
  if (values.empty() && format->content_kind == schema::ContentKind::kJson) {
    values.push_back({"", std::move(delta.content)});
  } else if (values.empty() || text::SkipWhitespace(delta.content, 0) < delta.content.size()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer has a tool call that is incomplete, or that nests more than {} "
                     "levels",
                     schema::kMaxAnswerDepth);
  }
  return matcher.CheckNamedValues(values);
}

Status CheckReleasedCalls(const text::TextCodec& codec, const InferenceParameters& parameters,
                          const schema::TokenMatcher& matcher, std::span<const TokenId> answer,
                          TokenId last_token) {
  const std::optional<schema::DeliveryFormat>& format = matcher.GetDeliveryFormat();
  if (!format) return {};
  const ResponseOptions response = DecodeResponseOptions(format->options);
  if (response.holds_tool_calls || response.tool_call_format == text::ToolCallFormat::kNone)
    return {};
  AnswerParser parser(codec, parameters, response);
  AnswerDelta delta;
  for (const TokenId token : answer) parser.ParseToken(token, /*is_last=*/false, delta);
  delta.tool_calls.clear();
  parser.ParseToken(last_token, /*is_last=*/false, delta);
  return matcher.CheckNamedValues(TakeCallValues(delta));
}

}  // namespace codedlm::sampling
