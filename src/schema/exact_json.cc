#include "schema/exact_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <deque>
#include <vector>

namespace codedlm::schema {
namespace {

constexpr size_t kMaxQuotedSize = 100;
constexpr int64_t kMaxExponent = int64_t{1} << 60;

// Returns the numbers of `text`, and shortens them in `parsed_text` to two digits before the point
// and an exponent of zeros, which keeps their syntax errors. The parser refuses a number that
// overflows a double.
std::deque<std::string_view> ExtractNumbers(std::string_view text, std::string& parsed_text) {
  std::deque<std::string_view> numbers;
  for (size_t index = 0; (index = text.find_first_of("\"-0123456789", index)) < text.size();) {
    const size_t size = FindValueSize(text.substr(index));
    const size_t end = index + std::min(size, text.size() - index);
    if (text[index] != '"') {
      numbers.push_back(text.substr(index, size));
      const size_t letter_index = std::min(numbers.back().find_first_of("eE"), end - index);
      std::replace_if(&parsed_text[index + letter_index], &parsed_text[end], isdigit, '0');
      const size_t first_digit = index + (text[index] == '-' ? 1 : 0);
      const size_t digit_end = std::min(text.find_first_not_of("0123456789", first_digit), end);
      if (digit_end > first_digit + 2) {
        parsed_text.replace(
            index, digit_end - index,
            fmt::format("{:>{}}", text.substr(index, first_digit + 2 - index), digit_end - index));
      }
    }
    index = end;
  }
  return numbers;
}

class ExactJsonBuilder final : public nlohmann::json_sax<ExactJson> {
 public:
  ExactJsonBuilder(ExactJson& root, std::deque<std::string_view> numbers, size_t max_depth,
                   MemberInfo* members)
      : numbers_(std::move(numbers)),
        next_member_(&root),
        max_depth_(max_depth),
        members_(members) {}

  bool null() override { return AddValue(nullptr); }
  bool boolean(bool value) override { return AddValue(value); }
  bool number_integer(int64_t /*value*/) override { return AddNumber(); }
  bool number_unsigned(uint64_t /*value*/) override { return AddNumber(); }
  bool number_float(double /*value*/, const std::string& /*text*/) override { return AddNumber(); }
  bool string(std::string& value) override { return AddValue(value); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_object(size_t /*size*/) override { return AddValue(ExactJson::object()); }
  bool start_array(size_t /*size*/) override { return AddValue(ExactJson::array()); }
  bool end_object() override { return end_array(); }
  bool end_array() override {
    open_values_.pop_back();
    return true;
  }
  bool key(std::string& name) override {
    const bool is_repeated = open_values_.back()->contains(name);
    next_member_ = &(*open_values_.back())[name];
    if (members_ == nullptr) return true;
    members_->indexes[next_member_] = member_count_++;
    if (is_repeated && !members_->repeated_name) members_->repeated_name = name;
    return true;
  }
  bool parse_error(size_t /*offset*/, const std::string& /*token*/,
                   const ExactJson::exception& /*error*/) override {
    return false;
  }

 private:
  bool AddNumber() {
    if (numbers_.empty()) return false;
    const std::string_view text = numbers_.front();
    numbers_.pop_front();
    return AddValue(ExactJson::binary({text.begin(), text.end()}));
  }

  bool AddValue(ExactJson value) {
    const bool is_item = !open_values_.empty() && open_values_.back()->is_array();
    ExactJson& destination = is_item ? open_values_.back()->emplace_back() : *next_member_;
    destination = std::move(value);
    if (destination.is_structured()) open_values_.push_back(&destination);
    return open_values_.size() <= max_depth_;
  }

  std::deque<std::string_view> numbers_;
  std::vector<ExactJson*> open_values_;
  ExactJson* next_member_;
  size_t max_depth_;
  MemberInfo* members_;
  size_t member_count_ = 0;
};

void AppendValueText(const ExactJson& value, bool is_canonical, std::string& text) {
  if (IsNumber(value) && is_canonical) {
    const Decimal number(value);
    text += fmt::format("{}*{}e{}", number.sign, number.digits, number.exponent);
  } else if (IsNumber(value)) {
    text += GetNumberText(value);
  } else if (value.is_structured()) {
    text += value.is_object() ? '{' : '[';
    for (auto member = value.begin(); member != value.end(); ++member) {
      if (member != value.begin()) text += ',';
      if (value.is_object()) text += ExactJson(member.key()).dump() + ':';
      AppendValueText(*member, is_canonical, text);
    }
    text += value.is_object() ? '}' : ']';
  } else {
    text += value.dump(-1, ' ', false, ExactJson::error_handler_t::replace);
  }
}

std::optional<std::string> FindLocation(const ExactJson& value, const ExactJson& target) {
  if (&value == &target) return "";
  if (!value.is_structured()) return std::nullopt;
  for (const auto& member : value.items()) {
    if (const auto location = FindLocation(member.value(), target)) {
      return (ExactJson::json_pointer() / member.key()).to_string() + *location;
    }
  }
  return std::nullopt;
}

}  // namespace

size_t FindValueSize(std::string_view text) {
  for (const std::string_view literal : {"null", "true", "false"}) {
    if (text.starts_with(literal)) return literal.size();
    if (literal.starts_with(text)) return std::string_view::npos;
  }
  if (std::string_view("\"[{").find(text[0]) == std::string_view::npos)
    return text.find_first_not_of("0123456789+-.eE");
  size_t depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const char byte = text[index];
    if (byte == '\\') ++index;
    if (byte == '"') is_in_string = !is_in_string;
    if (is_in_string) continue;
    if (byte == '[' || byte == '{') ++depth;
    if (byte == ']' || byte == '}') --depth;
    if (depth == 0) return index + 1;
  }
  return std::string_view::npos;
}

std::optional<ExactJson> ParseExactJson(std::string_view text, size_t max_depth,
                                        MemberInfo* members) {
  // The parser would take a NUL byte for the end of `text`.
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  std::optional<ExactJson> root(std::in_place);
  std::string parsed_text(text);
  ExactJsonBuilder builder(*root, ExtractNumbers(text, parsed_text), max_depth, members);
  if (!ExactJson::sax_parse(parsed_text, &builder)) root.reset();
  return root;
}

std::string_view GetNumberText(const ExactJson& number) {
  return {reinterpret_cast<const char*>(number.get_binary().data()), number.get_binary().size()};
}

std::string FormatExactJson(const ExactJson& value) {
  std::string text;
  AppendValueText(value, false, text);
  return text;
}

std::string FormatCanonicalValue(const ExactJson& value) {
  std::string text;
  AppendValueText(value, true, text);
  return text;
}

std::string FormatLocation(const ExactJson& root, const ExactJson& target) {
  return "#" + AbbreviateText(FindLocation(root, target).value_or(""));
}

std::string AbbreviateText(std::string_view text) {
  const std::string quoted_text = ExactJson(text.substr(0, kMaxQuotedSize))
                                      .dump(-1, ' ', false, ExactJson::error_handler_t::ignore);
  return quoted_text.substr(1, quoted_text.size() - 2) +
         (text.size() > kMaxQuotedSize ? "..." : "");
}

Decimal::Decimal(const ExactJson& number) {
  const std::string text(GetNumberText(number));
  const size_t letter_index = std::min(text.find_first_of("eE"), text.size());
  digits = text.substr(0, letter_index);
  if (letter_index < text.size()) {
    exponent = std::clamp<int64_t>(std::strtoll(&text[letter_index + 1], nullptr, 10),
                                   -kMaxExponent, kMaxExponent);
  }
  if (const size_t point_index = digits.find('.'); point_index != std::string::npos) {
    digits.erase(point_index, 1);
    exponent -= static_cast<int64_t>(digits.size() - point_index);
  }
  digits.erase(0, digits.find_first_not_of("-0"));
  for (; digits.ends_with('0'); ++exponent) digits.pop_back();
  if (digits.empty()) exponent = 0;
  if (!digits.empty()) sign = text.starts_with('-') ? -1 : 1;
}

bool Decimal::IsMultipleOf(const Decimal& divisor) const {
  if (sign == 0) return true;
  if (exponent < divisor.exponent) return false;
  // The divisor has fewer than 64 factors of 2 or 5, so further zeros change nothing.
  const std::string zeros(std::min<int64_t>(exponent - divisor.exponent, 64), '0');
  const uint64_t modulus = std::stoull(divisor.digits);
  uint64_t remainder = 0;
  for (const char digit : digits + zeros) remainder = (remainder * 10 + (digit - '0')) % modulus;
  return remainder == 0;
}

int Decimal::CompareTo(const Decimal& other) const {
  if (sign != other.sign) return sign < other.sign ? -1 : 1;
  const auto get_magnitude = [](const Decimal& number) {
    return std::pair<int64_t, std::string_view>(std::ssize(number.digits) + number.exponent,
                                                number.digits);
  };
  if (get_magnitude(*this) == get_magnitude(other)) return 0;
  return get_magnitude(*this) < get_magnitude(other) ? -sign : sign;
}

std::optional<uint32_t> ReadCount(const ExactJson& value) {
  if (!IsNumber(value)) return std::nullopt;
  if (const Decimal number(value); number.sign < 0 || !number.IsInteger()) return std::nullopt;
  const double count = std::strtod(std::string(GetNumberText(value)).c_str(), nullptr);
  return static_cast<uint32_t>(std::min<double>(count, UINT32_MAX));
}

}  // namespace codedlm::schema
