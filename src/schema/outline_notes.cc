#include "schema/outline_notes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <set>

namespace codedlm::schema {
namespace {

struct LimitPhrase {
  std::string_view keyword;
  TypeSet types;
  std::string_view prefix;
  std::string_view suffix;
};

constexpr std::array<LimitPhrase, 13> kLimitPhrases = {{
    {"minimum", kNumberTypes, "at least ", ""},
    {"exclusiveMinimum", kNumberTypes, "above ", ""},
    {"maximum", kNumberTypes, "at most ", ""},
    {"exclusiveMaximum", kNumberTypes, "below ", ""},
    {"multipleOf", kNumberTypes, "a multiple of ", ""},
    {"format", kStringType, "", ""},
    {"pattern", kStringType, "matching ", ""},
    {"minLength", kStringType, "at least ", " characters"},
    {"maxLength", kStringType, "at most ", " characters"},
    {"minItems", kArrayType, "at least ", " items"},
    {"maxItems", kArrayType, "at most ", " items"},
    {"minProperties", kObjectType, "at least ", " members"},
    {"maxProperties", kObjectType, "at most ", " members"},
}};

// Models know these formats better by their form than by their names.
std::string_view DescribeFormat(std::string_view format) {
  if (format == "date") return "YYYY-MM-DD";
  if (format == "time") return "HH:MM:SSZ";
  if (format == "date-time") return "YYYY-MM-DDTHH:MM:SSZ";
  return format == "duration" ? "ISO 8601 duration" : format;
}

// Returns an empty string if `schema` lacks the limit.
std::string FormatLimit(const Schema& schema, const LimitPhrase& phrase) {
  const Schema* value = FindKeyword(schema, phrase.keyword);
  if (value == nullptr || value->is_boolean()) return "";
  std::string_view text =
      IsNumber(*value) ? GetNumberText(*value) : value->get_ref<const std::string&>();
  // Zod gives every integer the bounds of a double's exact range.
  if (text.ends_with("9007199254740991")) return "";
  if (phrase.keyword == "format") text = DescribeFormat(text);
  // In draft 4, a flag makes a bound exclusive.
  std::string_view prefix = phrase.prefix;
  if (phrase.keyword == "minimum" && GetKeyword(schema, "exclusiveMinimum") == true)
    prefix = "above ";
  if (phrase.keyword == "maximum" && GetKeyword(schema, "exclusiveMaximum") == true)
    prefix = "below ";
  return fmt::format("{}{}{}", prefix, text, phrase.suffix);
}

bool NeedsKeywordNote(std::string_view keyword) {
  static const std::set<std::string_view> kOtherKeywords = {
      // The outline has these.
      "$ref", "additionalItems", "additionalProperties", "allOf", "anyOf", "const", "enum", "items",
      "nullable", "oneOf", "patternProperties", "prefixItems", "properties", "propertyNames",
      "required", "type", "uniqueItems", "description", "title",
      // These are for programs. A model would copy a default in place of an unknown value.
      "$anchor", "$comment", "$defs", "$dynamicAnchor", "$id", "$recursiveAnchor", "$schema",
      "$vocabulary", "default", "definitions", "discriminator", "id", "propertyOrdering",
      "readOnly", "writeOnly"};
  return !kOtherKeywords.contains(keyword) &&
         std::ranges::count(kLimitPhrases, keyword, &LimitPhrase::keyword) == 0;
}

std::string NormalizeName(std::string_view name) {
  std::string letters;
  for (const uint8_t byte : name) {
    if (byte != '"' && byte != ' ' && byte != '_' && byte != '-')
      letters += static_cast<char>(std::tolower(byte));
  }
  return letters;
}

// Generators give each property its own name as a title, and each class its name.
bool IsGeneratedTitle(const Schema& schema, const std::string& title, std::string_view label) {
  const Schema& values = GetKeyword(schema, "enum");
  const bool is_class = label.empty() || schema.contains("properties") ||
                        (values.is_array() && !values.empty() && values.front().is_string());
  const bool is_identifier = std::ranges::all_of(
      title, [](uint8_t byte) { return std::isalnum(byte) != 0 || byte == '_'; });
  return (is_class && is_identifier) || NormalizeName(title) == NormalizeName(label);
}

// Returns a copy of `value` in which each reference is its target, which the model cannot look up.
// `open_targets` has the targets that enclose `value`.
Schema InlineReferences(const SchemaDocument& document, const Schema& value,
                        SchemaList& open_targets, StepBudget& budget) {
  constexpr size_t kMaxInlinedDepth = 8;
  if (!budget.ChargeSteps(10 * kStepsPerLookup)) return nullptr;
  if (!value.is_structured()) {
    budget.ChargeSteps(FormatExactJson(value).size());
    return value;
  }
  Schema copy = value.is_array() ? Schema::array() : Schema::object();
  for (auto child = value.begin(); child != value.end(); ++child) {
    if (value.is_object()) budget.ChargeSteps(child.key().size());
    (value.is_array() ? copy.emplace_back() : copy[child.key()]) =
        InlineReferences(document, *child, open_targets, budget);
  }
  const Schema* target = document.FindReferenceTarget(value);
  if (target == nullptr || open_targets.size() == kMaxInlinedDepth ||
      std::ranges::count(open_targets, target) > 0) {
    return copy;
  }
  open_targets.push_back(target);
  Schema inlined_target = InlineReferences(document, *target, open_targets, budget);
  open_targets.pop_back();
  copy.erase("$ref");
  if (copy.empty() || budget.IsExceeded()) return inlined_target;
  copy["allOf"].push_back(std::move(inlined_target));
  return copy;
}

std::string FormatKeywordValue(const SchemaDocument& document, const Schema& value,
                               StepBudget& budget) {
  if (value.is_string()) return value.get<std::string>();
  SchemaList open_targets;
  return FormatExactJson(InlineReferences(document, value, open_targets, budget));
}

}  // namespace

void AddLimitNotes(const SchemaList& schemas, TypeSet types, std::vector<std::string>& notes) {
  std::set<std::string> seen_notes = {""};
  for (const LimitPhrase& phrase : kLimitPhrases) {
    if ((phrase.types & types) == 0) continue;
    for (const Schema* schema : schemas) {
      std::string note = FormatLimit(*schema, phrase);
      if (seen_notes.insert(note).second) notes.push_back(std::move(note));
    }
  }
  const auto is_set = [](const Schema* schema) {
    return GetKeyword(*schema, "uniqueItems") == true;
  };
  if ((types & kArrayType) != 0 && std::ranges::any_of(schemas, is_set))
    notes.emplace_back("no duplicates");
}

std::vector<std::string> ListKeywordNotes(const SchemaDocument& document, const SchemaList& schemas,
                                          std::string_view label, StepBudget& budget) {
  std::vector<std::string> notes;
  std::set<std::string> seen_notes = {""};
  const auto add_note = [&](std::string note) {
    if (budget.ChargeSteps(kStepsPerLookup + note.size()) && seen_notes.insert(note).second)
      notes.push_back(std::move(note));
  };
  for (const Schema* schema : document.ListConjuncts(schemas, budget)) {
    if (!schema->is_object() || !budget.ChargeSteps(3 * kStepsPerLookup * schema->size())) continue;
    if (const Schema* title = FindKeyword(*schema, "title")) {
      const std::string text = FormatKeywordValue(document, *title, budget);
      budget.ChargeSteps(text.size() + label.size());
      if (!IsGeneratedTitle(*schema, text, label)) add_note(text);
    }
    if (const Schema* description = FindKeyword(*schema, "description"))
      add_note(FormatKeywordValue(document, *description, budget));
    for (auto member = schema->begin(); member != schema->end(); ++member) {
      if (member->is_null() || !NeedsKeywordNote(member.key())) continue;
      add_note(fmt::format("{}: {}", member.key(), FormatKeywordValue(document, *member, budget)));
    }
  }
  return notes;
}

}  // namespace codedlm::schema
