#include "library/keywords.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <memory>
#include <sstream>
#include <unordered_set>

#include "base/bytes.h"

namespace codedlm::library {
namespace {

// Lacks those that are terms of farming in another of the languages, with or without their accents,
// such as "mais", "son", "ha" and "sol".
constexpr std::string_view kStopWords =
    "a about all am an and any are as at be been but by can could did do does for from had has "
    "have hello hi how i if in into is it its me much many my not of on or our please should so "
    "some t tell than thank thanks that the their them then there these they this to us was we "
    "were what when where which who why will with would you your "
    "al como cómo con cual cuál cuales cuáles cuando cuándo cuanto cuánto cuanta cuánta de debo "
    "del donde dónde el él en es esta está este esto gracias hay hola la las le lo los mi o para "
    "pero por puedo que qué se si sí sobre su sus un una y yo "
    "ao aos à às com da das devo dos e é em eu isso meu minha na nas no nos não obrigado olá onde "
    "os ou pela pelo posso quais qual quando quanto são seu sua um uma "
    "au aux avec bonjour ce ces cette combien comment dans des dois du elle est et faut il j "
    "je l les ma merci mes mon ne nous où par pas peut pour pourquoi qu quand quel quelle "
    "quelles quels qui quoi sont sur une vous";

// Each plural ending and its singular. "oes" alone also ends "potatoes" and "hoes".
constexpr auto kPluralEndings =
    std::to_array<std::pair<std::string_view, std::string_view>>({{"coes", "cao"},
                                                                  {"soes", "sao"},
                                                                  {"joes", "jao"},
                                                                  {"moes", "mao"},
                                                                  {"ioes", "iao"},
                                                                  {"lgoes", "lgao"},
                                                                  {"lhoes", "lhao"},
                                                                  {"eloes", "elao"},
                                                                  {"droes", "drao"},
                                                                  {"eaux", "eau"},
                                                                  {"aux", "al"},
                                                                  {"gens", "gem"},
                                                                  {"raices", "raiz"}});

std::string MapText(std::string_view text, int options) {
  utf8proc_uint8_t* output = nullptr;
  const utf8proc_ssize_t size =
      utf8proc_map(ViewBytes(text).data(), static_cast<utf8proc_ssize_t>(text.size()), &output,
                   static_cast<utf8proc_option_t>(options));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&free)> owner(output, free);
  return size <= 0 ? "" : std::string(ViewText({output, static_cast<size_t>(size)}));
}

bool IsStopWord(const std::string& word) {
  static const auto* const kWords = [] {
    std::istringstream stream{std::string(kStopWords)};
    return new std::unordered_set<std::string>(std::istream_iterator<std::string>(stream), {});
  }();
  return kWords->contains(word);
}

bool IsWordCharacter(utf8proc_int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_NO;
}

// Beside an apostrophe, these letters are parts of stop words. Elsewhere they name nutrients and
// products, as in "120 kg N" and "2,4-D".
bool IsElidedWord(std::string_view text, size_t start, size_t end) {
  if (end != start + 1 || std::string_view("cdns").find(text[start]) == std::string_view::npos)
    return false;
  return std::ranges::any_of(std::array{"'", "’"}, [&](std::string_view apostrophe) {
    return text.substr(0, start).ends_with(apostrophe) || text.substr(end).starts_with(apostrophe);
  });
}

void AppendKeyword(std::string word, std::vector<std::string>& keywords) {
  if (word.empty() || IsStopWord(word)) return;
  if (std::ranges::any_of(word, [](uint8_t byte) { return byte >= 0x80; })) {
    word = MapText(word, UTF8PROC_DECOMPOSE | UTF8PROC_STRIPMARK);
    boost::algorithm::replace_all(word, "œ", "oe");
  }
  for (const auto& [plural, singular] : kPluralEndings) {
    if (word.ends_with(plural)) word.replace(word.size() - plural.size(), plural.size(), singular);
  }
  if (!word.empty()) keywords.push_back(std::move(word));
}

// These symbols of elements are stop words in lower case, and before a sentence's second word.
void AppendElementSymbols(std::string_view text, std::vector<std::string>& keywords) {
  const auto is_letter = [&](size_t index) {
    if (index >= text.size()) return false;
    const auto byte = static_cast<uint8_t>(text[index]);
    return std::isalpha(byte) != 0 || byte == 0xc3;  // The first byte of an accented letter.
  };
  for (const std::string_view symbol : {"Al", "Na", "Se"}) {
    for (size_t index = text.find(symbol); index != std::string_view::npos;
         index = text.find(symbol, index + 1)) {
      if (is_letter(index - 1) || is_letter(index + 2)) continue;
      const bool follows_word = index > 1 && text[index - 1] == ' ' && is_letter(index - 2);
      const bool precedes_word = text.substr(index + 2).starts_with(' ') && is_letter(index + 3);
      if (follows_word || !precedes_word) keywords.push_back(MapText(symbol, UTF8PROC_CASEFOLD));
    }
  }
}

}  // namespace

std::vector<std::string> ListKeywords(std::string_view text) {
  const std::string folded =
      MapText(text, UTF8PROC_COMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE);
  std::vector<std::string> keywords;
  size_t word_start = 0;
  const auto finish_word = [&](size_t end) {
    if (!IsElidedWord(folded, word_start, end))
      AppendKeyword(folded.substr(word_start, end - word_start), keywords);
  };
  for (size_t index = 0; index < folded.size();) {
    utf8proc_int32_t code_point = 0;
    const size_t size = utf8proc_iterate(ViewBytes(folded).data() + index, -1, &code_point);
    if (!IsWordCharacter(code_point)) {
      finish_word(index);
      word_start = index + size;
    }
    index += size;
  }
  finish_word(folded.size());
  AppendElementSymbols(text, keywords);
  return keywords;
}

// Compatibility normalization would also change the value of "10³".
std::string NormalizeText(std::string_view text) {
  std::string normalized = MapText(text, UTF8PROC_COMPOSE | UTF8PROC_STABLE);
  for (const std::string_view ligature : {"ﬀ", "ﬁ", "ﬂ", "ﬃ", "ﬄ"}) {
    boost::algorithm::replace_all(normalized, ligature,
                                  MapText(ligature, UTF8PROC_COMPOSE | UTF8PROC_COMPAT));
  }
  return normalized;
}

}  // namespace codedlm::library
