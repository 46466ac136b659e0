#include "schema/string_formats.h"

#include <fmt/format.h>

#include <algorithm>

namespace codedlm::schema {
namespace {

constexpr size_t kDateSize = 11;  // With the "T" that follows it.
constexpr size_t kMaxHostnameSize = 253;
constexpr size_t kMaxLabelSize = 63;
constexpr size_t kMaxLocalPartSize = 64;

// RFC 3339.
std::string MakeDatePattern() {
  return fmt::format(
      R"((\d{{4}}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31))"
      R"(|(\d\d{0}|({0}|00)00)-02-29))",
      "(0[48]|[2468][048]|[13579][26])");
}

std::string MakeTimePattern() {
  return fmt::format(R"({0}:([0-5]\d|60)(\.\d+)?([Zz]|[+-]{0}))", R"(([01]\d|2[0-3]):[0-5]\d)");
}

// ISO 8601, which unlike RFC 3339 allows fractions of a second and the omission of any unit.
std::string MakeDurationPattern() {
  return R"((?!.*[PT]$)-?P(\d+W|(\d+Y)?(\d+M)?(\d+D)?(T(\d+H)?(\d+M)?(\d+(\.\d+)?S)?)?))";
}

std::string MakeIpv4Pattern() {
  return fmt::format(R"({0}(\.{0}){{3}})", R"((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d))");
}

// RFC 3986, section 3.2.2. "::" stands for at least one of the eight groups.
std::string MakeIpv6Pattern() {
  constexpr std::string_view kGroup = "[0-9A-Fa-f]{1,4}";
  const auto make_prefix = [&](int max_count) {
    return max_count == 0 ? "::" : fmt::format("({0}(:{0}){{0,{1}}})?::", kGroup, max_count - 1);
  };
  std::string heads = fmt::format("({}:){{6}}", kGroup);
  for (int count = 0; count <= 5; ++count)
    heads += fmt::format("|{}({}:){{{}}}", make_prefix(count), kGroup, 5 - count);
  return fmt::format("(({1})({0}:{0}|{2})|{3}{0}|{4})", kGroup, heads, MakeIpv4Pattern(),
                     make_prefix(6), make_prefix(7));
}

// RFC 1123, section 2.1, without its limits of length.
std::string MakeHostnamePattern() {
  return fmt::format(R"({0}(\.{0})*)", "[A-Za-z0-9](-*[A-Za-z0-9])*");
}

// RFC 3986, section 3.
std::string MakeUriPattern() {
  const auto make_text = [](std::string_view more_characters) {
    return fmt::format(R"(([\w.~!$&'()*+,;={}-]|%[0-9A-Fa-f]{{2}}))", more_characters);
  };
  return fmt::format(
      R"([A-Za-z][A-Za-z0-9+.-]*:(//({1}*@)?({0}*|\[({5}|[Vv][0-9A-Fa-f]+\.{1}+)\])(:\d*)?)"
      R"((/{3}*)?|/?({2}{3}*)?)(\?{4}*)?(#{4}*)?)",
      make_text(""), make_text(":"), make_text(":@"), make_text(":@/"), make_text(":@/?"),
      MakeIpv6Pattern());
}

// RFC 5321, section 4.1.2.
std::string MakeEmailPattern() {
  return fmt::format(R"(({0}(\.{0})*|"([ !#-\[\]-~]|\\[ -~])*")@({1}|\[({2}|IPv6:{3})\]))",
                     R"([\w!#$%&'*+/=?^`{|}~-]+)", MakeHostnamePattern(), MakeIpv4Pattern(),
                     MakeIpv6Pattern());
}

std::string MakeUuidPattern(std::string_view version, std::string_view variant) {
  return fmt::format("{0}{{8}}-{0}{{4}}-{1}{0}{{3}}-{2}{0}{{3}}-{0}{{12}}", "[0-9A-Fa-f]", version,
                     variant);
}

std::string MakeUnanchoredPattern(std::string_view format) {
  if (format == "date") return MakeDatePattern();
  if (format == "time") return MakeTimePattern();
  if (format == "date-time") return MakeDatePattern() + "[Tt]" + MakeTimePattern();
  if (format == "duration") return MakeDurationPattern();
  if (format == "uuid") return MakeUuidPattern("[0-9A-Fa-f]", "[0-9A-Fa-f]");
  if (format == "uuid4") return MakeUuidPattern("4", "[89ABab]");
  if (format == "ipv4") return MakeIpv4Pattern();
  if (format == "ipv6") return MakeIpv6Pattern();
  if (format == "hostname") return MakeHostnamePattern();
  if (format == "email") return MakeEmailPattern();
  return format == "uri" ? MakeUriPattern() : "";
}

// Reads "HH:MM".
int ReadMinutes(std::string_view text) {
  const auto read_pair = [&](size_t index) {
    return (text[index] - '0') * 10 + text[index + 1] - '0';
  };
  return read_pair(0) * 60 + read_pair(3);
}

}  // namespace

std::string GetFormatPattern(std::string_view format) {
  const std::string pattern = MakeUnanchoredPattern(format);
  return pattern.empty() ? "" : "^" + pattern + "$";
}

bool MeetsFormatConditions(std::string_view format, std::string_view text) {
  constexpr int kMinutesPerDay = 24 * 60;
  if (format == "email") {
    const size_t at_index = text.rfind('@');
    return at_index <= kMaxLocalPartSize &&
           MeetsFormatConditions("hostname", text.substr(at_index + 1));
  }
  if (format == "hostname") {
    size_t label_size = 0;
    return text.size() <= kMaxHostnameSize && std::ranges::all_of(text, [&](char byte) {
             label_size = byte == '.' ? 0 : label_size + 1;
             return label_size <= kMaxLabelSize;
           });
  }
  if (format != "time" && format != "date-time") return true;
  if (format == "date-time") text.remove_prefix(kDateSize);
  if (text.substr(5, 3) != ":60") return true;
  // A leap second follows 23:59 UTC.
  const size_t sign_index = text.find_first_of("+-");
  int minutes = ReadMinutes(text);
  if (sign_index != std::string_view::npos)
    minutes += (text[sign_index] == '-' ? 1 : -1) * ReadMinutes(text.substr(sign_index + 1));
  return (minutes + 1) % kMinutesPerDay == 0;
}

}  // namespace codedlm::schema
