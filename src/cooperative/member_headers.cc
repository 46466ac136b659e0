#include "cooperative/member_headers.h"

#include <algorithm>
#include <array>
#include <regex>

#include "cooperative/member_key.h"

namespace codedlm::cooperative {
namespace {

using namespace std::string_view_literals;

constexpr std::array kFullNameHeaders = {"fullname"sv, "nombrecompleto"sv, "nomecompleto"sv,
                                         "nomcomplet"sv};
// Each of these is the whole name in one list, and a part of it in another.
constexpr std::array kNameHeaders = {"name"sv, "nombre"sv, "nombres"sv, "nome"sv, "nom"sv};
constexpr std::array kGivenNameHeaders = {"firstname"sv, "givenname"sv, "prénom"sv, "prenom"sv};
constexpr std::array kFamilyNameHeaders = {"lastname"sv, "familyname"sv, "surname"sv,
                                           "apellido"sv, "apellidos"sv,  "sobrenome"sv};
constexpr std::array kUserHeaders = {"user"sv, "username"sv, "usuario"sv};

// Bounds the recursion of std::regex.
constexpr size_t kMaxMatchedBytes = kMaxMemberNameBytes;

bool MatchesPattern(std::string_view text, const std::regex& pattern) {
  return std::regex_search(FoldName(text).substr(0, kMaxMatchedBytes), pattern);
}

}  // namespace

std::string FoldHeader(std::string_view header) {
  std::string folded = FoldName(header);
  std::erase_if(folded, [](char byte) { return byte == ' ' || byte == '_' || byte == '-'; });
  return folded;
}

ColumnKind ClassifyHeader(std::string_view header) {
  static const std::regex kRemarks(R"(\b(remar[kq]|not[ae]s?\b|comm?ent|obs(erva|\b)))");
  static const std::regex kContact(
      R"(phone|\b(t(e|é)l(\b|(e|é)(f|ph))|mobile|celular|correo|e?mail|ad+ress|direcci|endere|)"
      R"((date|fecha|role|cargo)\b))");
  static const std::regex kMemberNumber(
      R"(^(member ?)?(no?|n°|nr|#|id|number|n(u|ú)mero|code|c(o|ó)digo|dni)\.?$)");
  static const std::regex kNamePart(R"(name|nom|apell?ido|[pm]aterno|middle|^ap\b)");
  if (MatchesPattern(header, kRemarks)) return ColumnKind::kRemarks;
  if (MatchesPattern(header, kMemberNumber)) return ColumnKind::kMemberNumber;
  if (MatchesPattern(header, kContact) ||
      (ContainsGroupWord(header) && FoldName(header).find("total") == std::string::npos)) {
    return ColumnKind::kAttribute;
  }
  return MatchesPattern(header, kNamePart) ? ColumnKind::kNamePart : ColumnKind::kUnknown;
}

bool ContainsGroupWord(std::string_view text) {
  static const std::regex kGroupWord(
      "total|(^|[ _(])(station|estaci(o|ó)n|estação|village|aldea|aldeia|town|valley|district|"
      "distrito|r(e|é)gi(on|ón|ão)|zon[ae]|sect(o|eu)r|setor|community|commune|comunidade?|"
      "municipio|province|provincia|groupe?|grupo)($|[ _)])");
  return MatchesPattern(text, kGroupWord);
}

NameColumns FindNameColumns(const std::vector<std::string>& cells,
                            const std::vector<std::string>& requested) {
  std::vector<std::string> headers(cells.size());
  std::ranges::transform(cells, headers.begin(), FoldHeader);
  std::vector<size_t> columns;
  const auto add_column = [&](const auto& candidates) {
    const auto header = std::ranges::find_first_of(headers, candidates);
    if (header == headers.end()) return false;
    columns.push_back(header - headers.begin());
    *header = "-";  // No folded header equals this, so a repeated --column selects the next one.
    return true;
  };
  for (const std::string& header : requested) {
    if (!add_column(std::array{header})) return {};
  }
  if (!requested.empty() || add_column(kFullNameHeaders)) return {columns, true};
  const bool has_given_name = add_column(kGivenNameHeaders);
  if (!has_given_name) add_column(kNameHeaders);
  if (!add_column(kFamilyNameHeaders) && has_given_name) add_column(kNameHeaders);
  if (columns.empty()) add_column(kUserHeaders);
  return {columns, false, has_given_name && columns.size() == 1};
}

}  // namespace codedlm::cooperative
