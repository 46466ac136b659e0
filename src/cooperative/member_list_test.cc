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

TEST(MemberListTest, SpreadsheetDialectsGiveTheSameNames) {
  for (const char* text : {
           "name\nJosé García\nAna O'Neil\n",
           "\ufeff\"Name\",\"Station\"\r\n\"José García\",\"a, \"\"b\"\"\r\nc\"\r\nAna O'Neil,d",
           "sep=;\rMembers of 2027;;\r;;\rId;Full Name;\r1;José García;\r;;\r2;Ana O'Neil;\r",
           "id\tNAME \n1\t Jose\u0301\u00a0 García\u200b\nid\tNAME\n\tAna O'Neil\n",
           "Last name, First name\nGarcía, José\n\"O'Neil\", \"Ana\"\n",
           ";Nombre;Apellidos;Notas, dudas\n;José;García;a,b\n;Ana;O'Neil\n",
           "user,hectares\nJosé García,1\nAna O'Neil,2\nTotal,3\n",
           "Nom;Prénom\nGarcía;José\nO'Neil;Ana\n",
       }) {
    const auto names = ParseMemberList(text, {});
    ASSERT_TRUE(names.IsOk()) << text << names.GetStatus().GetMessage();
    EXPECT_THAT(*names, ElementsAre("José García", "Ana O'Neil")) << text;
  }
}

TEST(MemberListTest, ASingleColumnKeepsTheCommaOfAName) {
  EXPECT_THAT(*ParseMemberList("name\nGarcía, José\n\"Li, Na\"\n", {}),
              ElementsAre("García, José", "Li, Na"));
}

TEST(MemberListTest, OptionsSelectTheColumnsAndTheEncoding) {
  EXPECT_THAT(*ParseMemberList("Finca;T\xe9"
                               "cnico\nSur;Jos\xe9\n",
                               {"windows-1252", {"técnico", "finca"}}),
              ElementsAre("José Sur"));
  EXPECT_THAT(*ParseMemberList("\xff\xfen\0o\0m\0\n\0\xc9\0"s, {"utf-16"}), ElementsAre("É"));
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
