#include "model/grammar/schema_merging.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <set>

namespace codedlm::model::grammar {
namespace {

uint32_t ReadCount(const Schema& value) {
  return static_cast<uint32_t>(std::min<double>(value.get<double>(), kUnlimitedCount));
}

NumberBound ReadBound(const Schema& number, bool is_exclusive) {
  std::string magnitude = number.dump();
  if (number.is_number_float()) {
    std::array<char, 400> buffer{};  // The shortest fixed form of a double has up to 327 bytes.
    magnitude.assign(buffer.data(), std::to_chars(buffer.begin(), buffer.end(),
                                                  number.get<double>(), std::chars_format::fixed)
                                        .ptr);
  }
  std::erase(magnitude, '-');
  return {number.get<long double>(), magnitude, is_exclusive};
}

// `direction` is 1 for a minimum and -1 for a maximum.
std::optional<NumberBound> MergeBounds(const SchemaList& schemas, const std::string& keyword,
                                       const std::string& exclusive_keyword, int direction) {
  std::optional<NumberBound> tightest;
  const auto add_bound = [&](const NumberBound& bound) {
    if (!tightest || std::pair(bound.value * direction, bound.is_exclusive) >
                         std::pair(tightest->value * direction, tightest->is_exclusive)) {
      tightest = bound;
    }
  };
  for (const Schema* schema : schemas) {
    // In draft 4, the exclusive keyword is a flag that modifies the other one.
    const Schema* exclusive = FindKeyword(*schema, exclusive_keyword);
    if (exclusive != nullptr && exclusive->is_number()) add_bound(ReadBound(*exclusive, true));
    if (const Schema* number = FindKeyword(*schema, keyword)) {
      add_bound(ReadBound(*number, exclusive != nullptr && *exclusive == true));
    }
  }
  return tightest;
}

// Before draft 2020-12, an array in "items" held the prefix, and "additionalItems" the rest.
bool HasItemsArray(const Schema& schema) {
  const Schema* items = FindKeyword(schema, "items");
  return items != nullptr && items->is_array();
}

const Schema* FindPrefixItems(const Schema& schema) {
  return FindKeyword(schema, HasItemsArray(schema) ? "items" : "prefixItems");
}

}  // namespace

std::optional<SchemaList> IntersectEnums(const SchemaList& schemas) {
  std::optional<SchemaList> values;
  const auto intersect_values = [&](const SchemaList& listed_values) {
    if (!values) {
      values = listed_values;
      return;
    }
    // Unlike Schema, this type ignores the order of members.
    std::set<nlohmann::json> listed_set;
    for (const Schema* value : listed_values) listed_set.emplace(*value);
    std::erase_if(
        *values, [&](const Schema* value) { return !listed_set.contains(nlohmann::json(*value)); });
  };
  for (const Schema* schema : schemas) {
    if (const Schema* value = FindKeyword(*schema, "const")) intersect_values({value});
    if (const Schema* array = FindKeyword(*schema, "enum")) {
      SchemaList listed_values;
      for (const Schema& value : *array) listed_values.push_back(&value);
      intersect_values(listed_values);
    }
  }
  if (values) {
    const TypeSet types = IntersectTypes(schemas);
    std::erase_if(*values,
                  [&](const Schema* value) { return (GetValueType(*value) & types) == 0; });
  }
  return values;
}

uint32_t GetMinCount(const SchemaList& schemas, const std::string& keyword) {
  uint32_t count = 0;
  for (const Schema* schema : schemas) {
    if (const Schema* value = FindKeyword(*schema, keyword))
      count = std::max(count, ReadCount(*value));
  }
  return count;
}

uint32_t GetMaxCount(const SchemaList& schemas, const std::string& keyword) {
  uint32_t count = kUnlimitedCount;
  for (const Schema* schema : schemas) {
    if (const Schema* value = FindKeyword(*schema, keyword))
      count = std::min(count, ReadCount(*value));
  }
  return count;
}

NumberLimits MergeNumberLimits(const SchemaList& schemas, bool is_integer) {
  return {is_integer, MergeBounds(schemas, "minimum", "exclusiveMinimum", 1),
          MergeBounds(schemas, "maximum", "exclusiveMaximum", -1)};
}

SchemaList ListItemSchemas(const SchemaList& schemas, size_t index) {
  SchemaList item_schemas;
  for (const Schema* schema : schemas) {
    const Schema* prefix = FindPrefixItems(*schema);
    const Schema* item =
        prefix != nullptr && index < prefix->size()
            ? &(*prefix)[index]
            : FindKeyword(*schema, HasItemsArray(*schema) ? "additionalItems" : "items");
    if (item != nullptr) item_schemas.push_back(item);
  }
  return item_schemas;
}

size_t CountPrefixItems(const SchemaList& schemas) {
  size_t count = 0;
  for (const Schema* schema : schemas) {
    if (const Schema* prefix = FindPrefixItems(*schema)) count = std::max(count, prefix->size());
  }
  return count;
}

std::vector<Property> ListProperties(const SchemaList& schemas) {
  std::vector<Property> properties;
  std::map<std::string, size_t> indexes;
  const auto add_property = [&](const std::string& name) -> Property& {
    const auto [entry, is_new] = indexes.try_emplace(name, properties.size());
    if (is_new) properties.push_back({name});
    return properties[entry->second];
  };
  for (const Schema* schema : schemas) {
    if (const Schema* declared = FindKeyword(*schema, "properties")) {
      for (const auto& member : declared->items()) add_property(member.key());
    }
  }
  for (const Schema* schema : schemas) {
    if (const Schema* names = FindKeyword(*schema, "required")) {
      for (const Schema& name : *names) add_property(name.get<std::string>()).is_required = true;
    }
  }
  return properties;
}

SchemaList ListPropertySchemas(const SchemaList& schemas, const std::string* name) {
  SchemaList property_schemas;
  for (const Schema* schema : schemas) {
    const Schema* declared = name != nullptr ? FindKeyword(*schema, "properties") : nullptr;
    const Schema* property = declared != nullptr ? FindKeyword(*declared, *name) : nullptr;
    if (property == nullptr) property = FindKeyword(*schema, "additionalProperties");
    if (property != nullptr) property_schemas.push_back(property);
  }
  return property_schemas;
}

}  // namespace codedlm::model::grammar
