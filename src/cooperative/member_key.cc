#include "cooperative/member_key.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <memory>

#include "base/base64.h"
#include "base/digest.h"
#include "base/json.h"
#include "base/random.h"
#include "base/utf8.h"
#include "cooperative/signature.h"

namespace codedlm::cooperative {
namespace {

constexpr std::string_view kMemberKeyPurpose = "member key 1";
constexpr size_t kRandomDigitCount = 8;
constexpr char kKeyIdSeparator = 'x';
// The last two are the zero-width non-joiner and joiner, which Persian and Indic names need.
constexpr std::u32string_view kNamePunctuation = U" .,'’ʼ_-+@()·\u200c\u200d";
// The soft hyphen, the zero-width space, the direction marks, the word joiner and the BOM.
constexpr std::u32string_view kInvisibleMarks = U"\u00ad\u200b\u200e\u200f\u2060\ufeff";

// `text` is valid UTF-8.
std::string MapUnicode(std::string_view text, int options) {
  utf8proc_uint8_t* output = nullptr;
  const utf8proc_ssize_t size =
      utf8proc_map(ViewBytes(text).data(), std::ssize(text), &output,
                   static_cast<utf8proc_option_t>(options | UTF8PROC_STABLE | UTF8PROC_COMPOSE));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(output, std::free);
  CODEDLM_CHECK(size >= 0);
  return {output, output + size};
}

int32_t DecodeCodePoint(std::string_view character) {
  int32_t code_point = 0;
  utf8proc_iterate(ViewBytes(character).data(), std::ssize(character), &code_point);
  return code_point;
}

bool IsLetterOrDigit(int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_ND;  // With the marks.
}

// The alphabet of RFC 4648, section 5, needs no escaping in a link.
std::string FormatMemberKey(std::string_view signed_user) {
  std::string text = EncodeBase64(signed_user);
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  std::erase(text, '=');
  return std::string(kMemberKeyPrefix) + text;
}

}  // namespace

Result<std::string> NormalizeText(std::string_view text) {
  if (!IsValidUtf8(text)) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not UTF-8", AbbreviateJson(text));
  }
  std::string result;
  while (!text.empty()) {
    const std::string_view character = TakeCharacter(text);
    const int32_t code_point = DecodeCodePoint(character);
    if (utf8proc_category(code_point) == UTF8PROC_CATEGORY_ZS ||
        (code_point >= '\t' && code_point <= '\r')) {
      if (!result.empty() && result.back() != ' ') result += ' ';
    } else if (kInvisibleMarks.find(code_point) == std::u32string_view::npos) {
      result += character;
    }
  }
  if (result.ends_with(' ')) result.pop_back();
  return MapUnicode(result, 0);
}

Result<std::string> ParseMemberName(std::string_view text) {
  CODEDLM_ASSIGN_OR_RETURN(std::string name, NormalizeText(text));
  const auto make_error = [&](std::string_view problem) {
    return MakeError(StatusCode::kInvalidArgument, "the name {} {}", AbbreviateJson(name), problem);
  };
  if (name.size() > kMaxMemberNameBytes) {
    return make_error(fmt::format("has more than {} bytes", kMaxMemberNameBytes));
  }
  // This also keeps a spreadsheet from reading the name as a formula.
  if (name.empty() || !IsLetterOrDigit(DecodeCodePoint(name))) {
    return make_error("must start with a letter or digit");
  }
  for (std::string_view rest = name; !rest.empty();) {
    const int32_t code_point = DecodeCodePoint(TakeCharacter(rest));
    if (code_point == ',' && !rest.starts_with(' '))
      return make_error("needs a space after its comma");
    if (!IsLetterOrDigit(code_point) &&
        kNamePunctuation.find(code_point) == std::u32string_view::npos) {
      return make_error(
          fmt::format("has the character U+{:04X}; expected letters, digits, spaces and .,'_-+@()",
                      code_point));
    }
  }
  return name;
}

std::string FoldName(std::string_view name) {
  return MapUnicode(name, UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE | UTF8PROC_LUMP);
}

std::string GetMemberId(std::string_view name) {
  std::string folded = FoldName(name);
  for (const char* variant : {"\u0131", "i\u0307"})
    boost::algorithm::replace_all(folded, variant, "i");
  return folded;
}

bool ContainsDigit(std::string_view text) {
  while (!text.empty()) {
    if (utf8proc_category(DecodeCodePoint(TakeCharacter(text))) == UTF8PROC_CATEGORY_ND)
      return true;
  }
  return false;
}

std::string GenerateMemberUser(std::string_view name, uint32_t legacy_serial,
                               const std::vector<uint32_t>& revocation_ids) {
  std::array<uint8_t, kRandomDigitCount / 2> random_bytes{};
  FillSecureRandom(random_bytes);
  std::string user = fmt::format("{}#{}{:08x}", name, FormatHex(random_bytes), legacy_serial);
  if (!revocation_ids.empty())
    user += fmt::format("{}{:x}", kKeyIdSeparator, revocation_ids.size());
  for (const uint32_t id : revocation_ids) user += fmt::format("{}{:x}", kKeyIdSeparator, id);
  return user;
}

KeyIdFields ParseKeyId(std::string_view user) {
  const std::string_view id = GetKeyId(user);
  KeyIdFields fields;
  const char* next = id.begin() + std::min(id.size(), kRandomDigitCount);
  next = std::from_chars(next, id.end(), fields.legacy_serial, 16).ptr;
  while (next != id.end()) {
    uint32_t& number = fields.revocation_count ? fields.revocation_ids.emplace_back()
                                               : fields.revocation_count.emplace();
    next = std::from_chars(next + 1, id.end(), number, 16).ptr;
  }
  return fields;
}

bool KeySelector::MatchesUser(std::string_view user) const {
  return GetMemberName(user) != user &&
         (GetKeyId(user) == id || GetMemberId(GetMemberName(user)) == member_id);
}

Result<KeySelector> ParseKeySelector(std::string_view text) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string user, NormalizeText(text));
  KeySelector selector{.id = FoldName(GetKeyId(user))};
  const size_t digit_count = std::min(selector.id.size(), selector.id.find(kKeyIdSeparator));
  if ((selector.id.size() != kRandomDigitCount && digit_count != 2 * kRandomDigitCount) ||
      selector.id.find_first_not_of("0123456789abcdefx") != std::string::npos ||
      digit_count < kRandomDigitCount) {
    selector.id.clear();
  }
  if (GetMemberName(user) == user) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string name, ParseMemberName(user));
    selector.member_id = GetMemberId(name);
  } else if (selector.id.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{}: expected a whole id after '#', with at least 8 hexadecimal digits",
                     AbbreviateJson(user));
  }
  return selector;
}

std::string IssueMemberKey(EVP_PKEY& signing_key, std::string_view user) {
  return FormatMemberKey(SignMessage(signing_key, kMemberKeyPurpose, user));
}

std::optional<std::string> VerifyMemberKey(EVP_PKEY& public_key, std::string_view key) {
  if (!key.starts_with(kMemberKeyPrefix)) return std::nullopt;
  std::string text(key.substr(kMemberKeyPrefix.size()));
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  text.resize(DivideRoundingUp(text.size(), 4) * 4, '=');
  const std::optional<std::string> signed_user = DecodeBase64(text);
  if (!signed_user || FormatMemberKey(*signed_user) != key) return std::nullopt;
  const auto user = VerifyMessage(public_key, kMemberKeyPurpose, *signed_user);
  return user ? std::optional<std::string>(*user) : std::nullopt;
}

}  // namespace codedlm::cooperative
