#include "library/passage_index.h"

#include <gmock/gmock.h>

#include <random>

#include "base/utf8.h"
#include "library/library_fixture.h"
#include "library/sqlite_database.h"

namespace codedlm::library {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class PassageIndexTest : public ::testing::Test, protected LibraryFixture {
 protected:
  void SetUp() override {
    IndexDocuments(
        {{"a.pdf",
          {"Spraying weeds with glyphosate.", "Las enfermedades del maíz.",
           "Aplicações de calcário no solo.", "Les animaux et le bœuf.", "What is the way?"}}});
  }

  void IndexDocuments(const std::map<std::string, std::vector<std::string>>& documents) {
    SignDocuments(documents);
    ASSERT_TRUE(index_.UpdateIndex(store).IsOk());
  }

  std::vector<uint32_t> FindPages(std::string_view question) const {
    const SearchResult result = *index_.SearchPassages(question, 3);
    std::vector<uint32_t> pages;
    for (const Passage& passage : result.passages) pages.push_back(passage.page);
    return pages;
  }

  PassageIndex index_{directory.GetPath()};
};

TEST_F(PassageIndexTest, MatchesInflectionsInFourLanguagesAndIgnoresFunctionWords) {
  EXPECT_THAT(FindPages("What is the weed?"), ElementsAre(1));
  EXPECT_THAT(FindPages("sprayed"), ElementsAre(1));
  EXPECT_THAT(FindPages("¿Qué enfermedad?"), ElementsAre(2));
  EXPECT_THAT(FindPages("MAIZ"), ElementsAre(2));
  EXPECT_THAT(FindPages("Qual é a aplicação?"), ElementsAre(3));
  EXPECT_THAT(FindPages("l’animal"), ElementsAre(4));
  EXPECT_THAT(FindPages("boeufs"), ElementsAre(4));
  EXPECT_THAT(FindPages("What is the capital of Peru?"), IsEmpty());
}

TEST_F(PassageIndexTest, PortuguesePluralsAndElementsThatSpellStopWordsAreFound) {
  IndexDocuments({{"a.pdf",
                   {"Pulgões", "Limões", "pH | Al | Ca", "Excess of Na in soil", "Potatoes",
                    "Na lavoura. Se aplica al sembrar. Alto"}}});
  for (const auto& [question, page] : std::map<std::string, uint32_t>{
           {"pulgão", 1}, {"limao", 2}, {"How much Al?", 3}, {"Na", 4}, {"potato", 5}}) {
    EXPECT_THAT(FindPages(question), ElementsAre(page)) << question;
  }
  EXPECT_THAT(FindPages("Na sua? Se puede al"), IsEmpty());
}

TEST_F(PassageIndexTest, QuestionIsNeverQuerySyntax) {
  for (const char* question : {"\"glyphosate", "weeds NOT glyphosate", "keywords:weeds AND zzz",
                               "NEAR(weeds", "-weeds^ {x}", "weeds'); DROP TABLE words; --"}) {
    EXPECT_THAT(FindPages(question), ElementsAre(1)) << question;
  }
  for (const char* question : {"", "*", "gly*", "\"\""})
    EXPECT_THAT(FindPages(question), IsEmpty());
}

TEST_F(PassageIndexTest, UpdateReplacesAndRemovesPassages) {
  IndexDocuments({{"a.pdf", {"", "Glyphosate is banned."}}});
  EXPECT_THAT(FindPages("glyphosate"), ElementsAre(2));
  EXPECT_THAT(FindPages("maíz"), IsEmpty());
  EXPECT_EQ(index_.ReadSummary()->revision, 2);
}

TEST_F(PassageIndexTest, RecognizesOnlyExactPassagesOfTheLibrary) {
  std::vector<Passage> passages = index_.SearchPassages("weeds maíz", 3)->passages;
  ASSERT_EQ(passages.size(), 2);
  const std::string prefix = FormatPromptPrefix(passages);
  EXPECT_EQ(*index_.FindPromptPrefix("user: " + prefix + "Private\n\ntext"), prefix);
  ++passages[1].page;
  EXPECT_EQ(*index_.FindPromptPrefix(FormatPromptPrefix(passages)),
            FormatPromptPrefix(std::span(passages).first(1)));
  passages[0].text += " Private";
  EXPECT_EQ(*index_.FindPromptPrefix(FormatPromptPrefix(passages)), "");
}

TEST_F(PassageIndexTest, ChangedPassageIsNeverReturned) {
  auto database = SqliteDatabase::Open(directory.GetPath() / "index-2.sqlite", false);
  ASSERT_TRUE(database->RunScript("UPDATE passages SET page = 7").IsOk());
  EXPECT_EQ(index_.SearchPassages("weeds", 3).GetStatus().GetCode(), StatusCode::kCorruption);
}

TEST(SplitTableTest, EachPassageHasTheHeaderAndWholeRows) {
  for (const std::string header : {"\tN\tK\n", "Doses;;\n\"Crop\";N;K\n"}) {
    std::string rows;
    for (int index = 0; index < 200; ++index) rows += fmt::format("No. {};;{}\n", index, index);
    std::string passage_rows;
    for (const std::string& text : SplitTable(header + rows)) {
      const std::vector<std::string> passages = SplitPage(text);
      ASSERT_THAT(passages, ElementsAre(::testing::StartsWith(header + "No. ")));
      passage_rows += passages[0].substr(header.size()) + "\n";
    }
    EXPECT_EQ(passage_rows, rows);
  }
  EXPECT_THAT(SplitTable("a\r\nb\r\n"), ElementsAre("a\nb"));
}

TEST(SplitPageTest, KeepsEveryCharacterInBoundedPassagesWithoutEmptyLines) {
  const std::array<std::string, 8> pieces = {"é", "dose", "2.5", ". ", "\n\n", "\t", " ", "\r\n"};
  const auto remove_whitespace = [](std::string text) {
    std::erase_if(text, [](uint8_t byte) { return byte <= ' '; });
    return text;
  };
  std::mt19937 random(1);
  for (size_t round = 0; round < 500; ++round) {
    std::string page;
    for (size_t count = random() % 2000; count > 0; --count)
      page += pieces[random() % (1 + round % pieces.size())];
    std::string joined;
    for (const std::string& passage : SplitPage(page)) {
      ASSERT_TRUE(!passage.empty() && passage.size() <= kMaxPassageBytes && IsValidUtf8(passage));
      ASSERT_EQ(("\n" + passage + "\n").find("\n\n"), std::string::npos);
      joined += passage;
    }
    ASSERT_EQ(remove_whitespace(joined), remove_whitespace(page));
  }
}

}  // namespace
}  // namespace codedlm::library
