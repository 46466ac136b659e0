#pragma once

#include <map>
#include <memory>
#include <string_view>

#include "schema/network.h"
#include "schema/schema_document.h"
#include "schema/token_matcher.h"

namespace codedlm::schema {

struct Grammar {
  struct JsonExpression {
    const Schema* schema = nullptr;
    SchemaDocument document;
  };

  std::unique_ptr<const ExactJson> source;  // Owns the schemas.
  Network network;
  std::map<NodeId, JsonExpression> json_expressions;     // By the target of the call of each.
  std::multimap<std::string, NodeId> named_expressions;  // Keys of `json_expressions`.
  std::optional<DeliveryFormat> delivery_format;
};

// Compiles the grammar `text`, which token_matcher.h describes. From every node that the result
// can reach, some tokens of `vocabulary` complete the text.
Result<Grammar> CompileGrammar(std::string_view text, const TokenVocabulary& vocabulary);

}  // namespace codedlm::schema
