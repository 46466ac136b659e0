#pragma once

#include <string>
#include <vector>

#include "schema/exact_json.h"
#include "schema/text_rules.h"

// The JSON syntax of numbers and objects. Each function adds paths from `rule` to its return.

namespace codedlm::schema {

// Adds every JSON number. To forbid one would make the model write another, such as 1808 for
// 18080, so the validator alone checks bounds and integers.
void AddAnyNumber(Network& network, NodeId rule);
// Adds `number` without an exponent. Unless `is_literal_integer`, it may also have trailing zeros
// in its fraction, or be in scientific notation.
void AddNumberSpellings(Network& network, NodeId rule, const Decimal& number,
                        bool is_literal_integer);

struct ObjectShape {
  struct Property {
    std::string name;
    bool is_required = false;
    NodeId value_rule = 0;
  };
  // Applies to a name unless a property or a class with a higher priority has it.
  struct NameClass {
    NodeId name_rule = 0;
    NodeId value_rule = 0;
    uint8_t priority = 0;  // Below UINT8_MAX.
  };

  std::vector<Property> properties;
  std::vector<NameClass> name_classes;
  bool may_be_empty = true;
};

// Adds the objects of `shape`, with their members in any order. A flag for each of the first 64
// properties, of which the required ones come first, records whether the object has it.
//
// A model that does not know a required name could add other members forever. So while one is
// missing, "}" leads to kEarlyEndNode, and white space and a comma lead to the missing names only.
void AddObject(Network& network, TextRules& text_rules, NodeId rule, ObjectShape shape);

}  // namespace codedlm::schema
