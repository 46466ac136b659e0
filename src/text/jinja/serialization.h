#pragma once

#include <optional>

#include "text/jinja/value.h"

// Both functions mark all their output as content, because it holds users' strings.

namespace codedlm::text::jinja {

// As Python's json.dumps with ensure_ascii=False, which is the tojson filter of `transformers`.
MarkedText SerializeAsJson(const Value& value, std::optional<int64_t> indent = std::nullopt);

// As Python's repr.
MarkedText SerializeAsPython(const Value& value);

}  // namespace codedlm::text::jinja
