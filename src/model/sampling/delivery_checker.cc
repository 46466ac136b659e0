#include "model/sampling/delivery_checker.h"

#include "model/grammar/exact_json.h"
#include "model/sampling/answer_parser.h"
#include "model/text/text_search.h"

namespace codedlm::model {
namespace {

std::vector<NamedValue> TakeCallValues(AnswerDelta& delta) {
  std::vector<NamedValue> values;
  values.reserve(delta.tool_calls.size());
  for (ToolCall& call : delta.tool_calls)
    values.push_back({std::move(call.name), std::move(call.arguments)});
  return values;
}

}  // namespace

Status CheckDelivery(const TextCodec& codec, const InferenceParameters& parameters,
                     const TokenMatcher& matcher, std::span<const TokenId> answer,
                     bool is_truncated) {
  const std::optional<DeliveryFormat>& format = matcher.GetDeliveryFormat();
  if (!format) return {};
  AnswerParser parser(codec, parameters, DecodeResponseOptions(format->options));
  AnswerDelta delta;
  for (size_t index = 0; index < answer.size(); ++index)
    parser.ParseToken(answer[index], index + 1 == answer.size(), delta);
  std::vector<NamedValue> values = TakeCallValues(delta);
  if (is_truncated || format->content_kind == ContentKind::kText)
    return matcher.CheckNamedValues(values);
  if (values.empty() && format->content_kind == ContentKind::kJson) {
    values.push_back({"", std::move(delta.content)});
  } else if (values.empty() || SkipWhitespace(delta.content, 0) < delta.content.size()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer has a tool call that is incomplete, or that nests more than {} "
                     "levels",
                     grammar::kMaxAnswerDepth);
  }
  return matcher.CheckNamedValues(values);
}

Status CheckReleasedCalls(const TextCodec& codec, const InferenceParameters& parameters,
                          const TokenMatcher& matcher, std::span<const TokenId> answer,
                          TokenId last_token) {
  const std::optional<DeliveryFormat>& format = matcher.GetDeliveryFormat();
  if (!format) return {};
  const ResponseOptions response = DecodeResponseOptions(format->options);
  if (response.holds_tool_calls || response.tool_call_format == ToolCallFormat::kNone) return {};
  AnswerParser parser(codec, parameters, response);
  AnswerDelta delta;
  for (const TokenId token : answer) parser.ParseToken(token, /*is_last=*/false, delta);
  delta.tool_calls.clear();
  parser.ParseToken(last_token, /*is_last=*/false, delta);
  return matcher.CheckNamedValues(TakeCallValues(delta));
}

}  // namespace codedlm::model
