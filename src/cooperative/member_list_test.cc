#include "cooperative/member_list.h"

#include <gmock/gmock.h>

namespace codedlm::cooperative {
namespace {

using namespace std::string_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string GetListError(const std::string& bytes, const MemberListOptions& options = {}) {
  return ParseMemberList(bytes, options).GetStatus().GetMessage();
}

// Returns the names of a list that needs no confirmation.
std::vector<std::string> ReadCertainNames(const std::string& bytes,
                                          const MemberListOptions& options = {}) {
  const Result<MemberList> list = ParseMemberList(bytes, options);
  if (!list.IsOk()) return {list.GetStatus().GetMessage()};
  EXPECT_THAT(list->ambiguities, ::testing::IsEmpty()) << bytes;
  std::vector<std::string> names;
  for (const ListedMember& member : list->members) names.push_back(member.name);
  return names;
}

std::string GetAmbiguities(const std::string& bytes, const MemberListOptions& options = {}) {
  const Result<MemberList> list = ParseMemberList(bytes, options);
  return list.IsOk() ? ::testing::PrintToString(list->ambiguities) : "error";
}

TEST(MemberListTest, SpreadsheetDialectsGiveTheSameNames) {
  for (const char* text : {
           "name\nJosé García\nAna O'Neil\n",
           "\ufeff\"Name\",\"Station\"\r\n\"José García\",\"a, \"\"b\"\" c\"\r\nAna O'Neil,d",
           "sep=;\rMembers of 2027;;\r;;\rId;Full Name;\r;;\r1;José García;\r2;Ana O'Neil;\r;;\r",
           "id\tNAME \n1\t Jose\u0301\u00a0 García\u200b\nid\tNAME\n2\tAna O'Neil\n",
           "Last name, First name\nGarcía, José\n\"O'Neil\", \"Ana\"\n",
           ";Nombre completo;Notas, dudas\n;José García;a,b\n;Ana O'Neil;c\n",
           "user,mail\nJosé García,jose1@farm.example\nAna O'Neil,ana@farm.example\n",
           "Nom;Prénom\nGarcía;José\nO'Neil;Ana\n",
       }) {
    EXPECT_THAT(
        ReadCertainNames(text, {.line_ranges = {fmt::format(
                                    "{}-", ParseMemberList(text, {})->members[0].line_number)}}),
        ElementsAre("José García", "Ana O'Neil"))
        << text;
  }
}

TEST(MemberListTest, ASingleColumnKeepsTheCommaOfAName) {
  EXPECT_THAT(ReadCertainNames("name\nGarcía, José\n\"Li, Na\"\n", {.line_ranges = {"2-"}}),
              ElementsAre("García, José", "Li, Na"));
}

TEST(MemberListTest, EmptyRowsRemarksAndAttributesNeedNoOption) {
  for (const char* text : {
           "Name;Village\n\nRosa Quispe;North\n\nJuan Flores;North\n",
           "Name;Village\nRosa Quispe;North\nJuan Flores;Km 12\n",
           "Name,Town,Remarks\nRosa Quispe,N,paid 2026\nJuan Flores,S,\n,\n",
           "Nombre;Apellido;Zona;Observaciones\nRosa;Quispe;N;\nJuan;Flores;S;nuevo socio\n",
           "Name;Group\nRosa Quispe;1\nJuan Flores;1\n",
           "Name;No.\nRosa Quispe;17\nJuan Flores;4\n",
           "Name;Bemerkung\nRosa Quispe;neu\nJuan Flores;Vorstand\n",
           "Nom;Prenom;Village;Téléphone\nQuispe;Rosa;Nord;0612\nFlores;Juan;Sud;\n",
           "Member no,Name,Village name,Notes\n998,Rosa Quispe,N,\n1004,Juan Flores,S,new\n",
       }) {
    EXPECT_THAT(ReadCertainNames(text), ElementsAre("Rosa Quispe", "Juan Flores")) << text;
  }
}

TEST(MemberListTest, AnotherColumnMayBeAPartOfTheNames) {
  for (const char* text : {
           "Nombre;Paterno;Materno\nAna María;Soto;Vega\n",
           "Nombre;Apellido paterno;Apellido materno;Comunidad\nRosa;Quispe;Mamani;Norte\n",
           "First name;Familie\nAna Maria;Soto\n",
           "Name;Ukoo\nAna;Soto\n",
           "Nombre;Primer apellido;Segundo apellido\nAna;Soto;Vega\n",
           "First name,Middle name,Last name\nAna,,Soto\nLi,Na,Wang\n",
           "Vorname;Name\nAna;Soto\n",
           "Nombre;Apellido;Apellido\nAna;Soto;Vega\n",
           "Full name;Full name\nAna Soto;Li Na\n",
       }) {
    EXPECT_THAT(GetAmbiguities(text), HasSubstr("--column")) << text;
  }
  const std::string text = "Nombre;Apellido;Apellido;Finca\nAna;Soto;Vega;Sur\n";
  EXPECT_THAT(GetAmbiguities(text, {.name_columns = {"Nombre", "Apellido"}}),
              HasSubstr("--column"));
  EXPECT_THAT(ReadCertainNames(text, {.name_columns = {"Nombre", "Apellido", "Apellido"}}),
              ElementsAre("Ana Soto Vega"));
}

TEST(MemberListTest, TotalsHeadingsNotesAndFormsNeedLinesInAnyLanguage) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> lists = {
      {"Name;ha\nAna;1\nLi;2\nGesamt;3\n", {"2-3"}},
      {"Name;ha\n平均;２\nAna;３\nLi;１\n", {"3-"}},
      {"Name;ha\nAna;1,5 ha\nJumla ndogo;1,5 ha\nLi;2 ha\n", {"4", "2"}},
      {"No;Name\n1;Ana\n2;Li\n2;Socios\n", {"1-3"}},
      {"No;Name\n1;Ana\n2;Li\nSuma;2\n", {"2-3"}},
      {"Name;Station\nUpper valley\nAna;north\nLi;north\n", {"3-4"}},
      {"Name;Village\nAna;north\nLi;north\nNumber of members;2\n", {"2-3"}},
      {"Name;Remarks\nAna;\nSuma parcial;1\nLi;\n", {"2", "4"}},
      {"Name;Phone\nAna;0612\nLi;0613\nAnzahl Mitglieder;2\n", {"2-3"}},
      {"Name\nAna\nLi\n2 members\n", {"2-3"}},
      {"Name\nAna\nLi\nSubtotal\n", {"2-3"}},
      {"Name;Village\nLos Andes;\nAna;north\nLi;north\n", {"3-4"}},
      {"Name;Remarks\nSector Norte;\nAna;\nLi;new\n", {"3-4"}},
      {"Name\nAna\nLi\n\nSigned by the secretary\n", {"2-3"}},
      {"Full name,Eva Ruiz\nRole,Secretary\nStation,Name\nnorth,Ana\nsouth,Li\n", {"4-"}},
      {"Full name,Eva Ruiz\n\nStation,Full name\nnorth,Ana\nsouth,Li\n", {"4-"}},
      {"Eva\nName\nAna\nLi\n", {"3-"}},
  };
  for (const auto& [text, line_ranges] : lists) {
    EXPECT_THAT(GetAmbiguities(text), HasSubstr("--lines")) << text;
    EXPECT_THAT(
        ReadCertainNames(
            text, {.name_columns = {text.ends_with("Full name\nnorth,Ana\nsouth,Li\n") ? "Full name"
                                                                                       : "Name"},
                   .line_ranges = line_ranges}),
        ElementsAre("Ana", "Li"))
        << text;
  }
  EXPECT_THAT(GetAmbiguities("Name;Phone\nAna Soto;0612\nGesamt;1\n"),
              HasSubstr("line 3 has only one word"));
  for (const char* range : {"", "0", "-3", "3-2", "2-x", "2..3", "2-99999999999999999999x"}) {
    EXPECT_THAT(GetListError("name\nAna\n", {.line_ranges = {range}}),
                HasSubstr("expected a range"))
        << range;
  }
}

TEST(MemberListTest, ARowThatIsSetApartIsAmbiguousWhateverItsWords) {
  for (const char* text : {
           "Name\nAna Ruiz\nEva Huber\n\nPrepared by the Secretary\n",
           "Nombre;Cargo\nAna Ruiz;socia\nEva Huber;socia\n;\nFirma Uno;Firma Dos\n",
           "Name\nRicardo Palma\n\nAna Ruiz\nEva Huber\n",
           "Name\nRicardo Palma\nAna Ruiz\n\nTres Cruces\nEva Huber\n",
           "Name\n\nAna Ruiz\n\nEva Huber\n\n\nMwenyekiti Wetu\n",
       }) {
    EXPECT_THAT(GetAmbiguities(text), HasSubstr("follows an empty row")) << text;
  }
  EXPECT_THAT(GetAmbiguities("Name;Village\nAna Ruiz;a\nvacant;a\nEva Huber;b\n"),
              HasSubstr("line 3 has only one word"));
  EXPECT_THAT(GetAmbiguities("Name\n\nAna Ruiz\n\nEva Huber\n\nPrepared by the secretary\n"),
              HasSubstr("--lines"));
}

TEST(MemberListTest, ACellOverSeveralLinesMayHideMembers) {
  for (const char* text : {"Name,Station\nAna,\"north\nBo,south\nCy,\"east\"\n",
                           "Name,Station\nAna,\"\nBo,\"\n", "Name\n\"Ana\nBo\"\n"}) {
    EXPECT_THAT(GetAmbiguities(text), HasSubstr("a quote in line 2 ends")) << text;
    EXPECT_THAT(GetAmbiguities(text, {.line_ranges = {"2-"}}), HasSubstr("a quote in")) << text;
  }
  EXPECT_THAT(ReadCertainNames("Name,Station\r\nAna,\"a\r\nb\"\r\nLi,c",
                               {.name_columns = {"Name"}, .line_ranges = {"2", "4"}}),
              ElementsAre("Ana", "Li"));
  EXPECT_THAT(GetListError("Name\nAna Ruiz\tnorth\n"), HasSubstr("the row has 2 cells"));
}

TEST(MemberListTest, AHeaderOverSeveralLinesMayHideMembers) {
  const std::string text =
      "Name,\"Mail\nAna,a@farm.example\nBo,\"b@farm.example\nLi,l@farm.example\n";
  EXPECT_THAT(GetAmbiguities(text), HasSubstr("a quote in line 1 ends only in line 3"));
  EXPECT_THAT(GetAmbiguities(text, {.line_ranges = {"2-"}}), HasSubstr("a quote in line 1"));
  EXPECT_THAT(ReadCertainNames("Name,\"Area\n(ha)\"\nAna,1\nLi,2\n", {.line_ranges = {"3-"}}),
              ElementsAre("Ana", "Li"));
}

// Ricardo Palma is a district and a person, so no rule on the words can decide such a row.
TEST(MemberListTest, ARowWithOnlyANameMayBeAHeading) {
  for (const char* text : {
           "Name\nRicardo Palma\nAna Ruiz\nEva Huber\n",
           "Name;Remarks\nRicardo Palma;\nAna Ruiz;new\nEva Huber;new\n",
           "Nombre;Apellido\nRicardo Palma;\nAna;Ruiz\nEva;Huber\n",
           "Name;Phone\nRicardo Palma;\nAna Ruiz;\nEva Huber;0612\n",
       }) {
    EXPECT_THAT(GetAmbiguities(text), HasSubstr("line 2 has only a name")) << text;
    EXPECT_THAT(ReadCertainNames(text, {.line_ranges = {"3-"}}),
                ElementsAre("Ana Ruiz", "Eva Huber"));
  }
  EXPECT_THAT(ReadCertainNames("Name\nRicardo Palma\n"), ElementsAre("Ricardo Palma"));
}

TEST(MemberListTest, ACellThatMayNotBeTheWholeNameIsAmbiguousAlsoWithLines) {
  for (const MemberListOptions& options : {MemberListOptions{}, {.line_ranges = {"2-"}}}) {
    EXPECT_THAT(
        GetAmbiguities("Name,Station,Notes\nAna Ruiz,south\nSoto Vega, Eva,north\nLi Na,east\n",
                       options),
        HasSubstr("line 3 has a space after only some delimiters"));
    EXPECT_THAT(GetAmbiguities("Name;Station\n1. Ana Ruiz;north\n2. Li Na;south\n", options),
                HasSubstr("line 2 starts with a number"));
    EXPECT_THAT(GetAmbiguities("Name;Family group\nAna;Ruiz\nEva;Huber\n", options),
                HasSubstr("--column"));
  }
  EXPECT_THAT(ReadCertainNames("Name, Station, Notes\nAna Ruiz, south, new\nLi Na, east,\n"),
              ElementsAre("Ana Ruiz", "Li Na"));
  for (const char* text : {"Name,Station,Phone\n\"Ana Ruiz\", south,987\nLi Na,east,654\n",
                           "Name;Station;Phone\nAna Ruiz; south;987\nLi Na;east;654\n",
                           "First name,Last name,Station\nAna, Ruiz,south\nLi,Na,east\n",
                           "Name,Phone,Station\nAna Ruiz, 987,south\nLi Na,654,east\n"}) {
    EXPECT_THAT(ReadCertainNames(text), ElementsAre("Ana Ruiz", "Li Na")) << text;
  }
}

TEST(MemberListTest, LinesOfASecondTableNeedTheSameColumns) {
  const std::string text = "Name,Station\nAna,north\n\nStation,Name\nsouth,Li\n";
  EXPECT_THAT(GetAmbiguities(text, {.line_ranges = {"2", "5"}}),
              HasSubstr("line 4 may be the header"));
  EXPECT_THAT(ReadCertainNames(text, {.name_columns = {"Name"}, .line_ranges = {"2"}}),
              ElementsAre("Ana"));
  EXPECT_THAT(ReadCertainNames(text, {.name_columns = {"Name"}, .line_ranges = {"5"}}),
              ElementsAre("Li"));
}

TEST(MemberListTest, TurkishCapitalsDoNotTellNamesApart) {
  EXPECT_THAT(GetListError("Name\nIşık\nIŞIK\n"), HasSubstr("lines 2 and 3"));
  EXPECT_THAT(GetListError("Name\nİpek\nipek\n"), HasSubstr("lines 2 and 3"));
}

TEST(MemberListTest, OptionsSelectTheColumnsAndTheEncoding) {
  EXPECT_THAT(ReadCertainNames("Finca;T\xe9"
                               "cnico\nSur;Jos\xe9\n",
                               {"windows-1252", {"técnico", "finca"}}),
              ElementsAre("José Sur"));
  EXPECT_THAT(ReadCertainNames("\xff\xfen\0o\0m\0\n\0\xc9\0"s, {"utf-16"}), ElementsAre("É"));
}

TEST(MemberListTest, ErrorsNameTheLineAndTheCause) {
  EXPECT_THAT(GetListError("name\nAna\nJos\xe9 Garc\xed"
                           "a\n"),
              HasSubstr("line 3 is not UTF-8"));
  EXPECT_THAT(GetListError("name\nAna\n", {"utf-9"}), HasSubstr("utf-9 is unknown"));
  EXPECT_THAT(GetListError("Ana\nJosé\n"), HasSubstr("--column"));
  EXPECT_THAT(GetListError("name\n"), HasSubstr("no row follows"));
  EXPECT_THAT(GetListError("name\nJosé\n\nJOSE\u0301\n"), HasSubstr("lines 2 and 4"));
  EXPECT_THAT(GetListError("name,x\nAna,\"a\nb\"\n,c\n"), HasSubstr("line 4: the row has no name"));
  EXPECT_THAT(GetListError("name,x\nLi, Na,c\n"), HasSubstr("line 2: the row has 3 cells"));
  EXPECT_THAT(GetListError("name\nAna\n\"José\nLi\n"),
              HasSubstr("line 3: a quote is never closed"));
  EXPECT_THAT(GetListError("name\n=SUM(A1)\n"), HasSubstr("must start with a letter"));
  EXPECT_THAT(GetListError("name\nJosÃ©\n"), HasSubstr("U+00A9"));
  EXPECT_THAT(GetListError("name\nAna\x1b\n"), HasSubstr("U+001B"));
  EXPECT_THAT(GetListError("name\n" + std::string(129, 'a')), HasSubstr("more than 128 bytes"));
}

}  // namespace
}  // namespace codedlm::cooperative
