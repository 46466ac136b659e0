#include "library/passage.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <fstream>
#include <random>

#include "base/temporary_directory.h"
#include "base/utf8.h"
#include "library/document_reader.h"

namespace codedlm::library {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr std::string_view kDoseHeader = "Product,Dose (g/ha),Days\n";

// The last row is "Lastcide,250,21".
std::string MakeDoseRows() {
  std::string rows;
  for (int index = 0; index < 99; ++index) rows += fmt::format("No. {0},{0},7\n", index);
  return rows + "Lastcide,250,21\n";
}

std::string RepeatText(std::string_view text, size_t count) {
  return boost::join(std::vector(count, std::string(text)), "");
}

std::string FindPassage(const std::vector<std::string>& passages, std::string_view word) {
  std::string result;
  for (const std::string& passage : passages) {
    EXPECT_LE(passage.size(), kMaxPassageBytes);
    if (passage.find(word) != std::string::npos) result = passage;
  }
  return result;
}

TEST(SplitTableTest, EachPassageHasTheHeaderOfItsOwnTable) {
  const std::string header(kDoseHeader);
  for (const std::string& start : {
           "Fertiliser,Dose (kg/ha),Bags\nUrea,100,2\n,,\n" + header,
           "\"Fungicides, 2026\",,\n" + header,
           "Fungicides, season 2026\n" + header,
           "Laboratory,North\nDate,2026-01-08\nSample,12\nLot,3\n" + header,
           header + "Copper,n/a,n/a\nSulfur,3,7\nOil,n/a,n/a\n\nSoap,1,2\n",
           std::string("Product,\"Dose\n(g/ha)\",\"Interval\n(days)\"\n"),
           std::string("Product,Dose,Interval\n,(g/ha),(days)\n"),
           std::string("Yield (g/ha),,\nCrop,2025,2026\n"),
           "Product,Dose (g/ha),Days" + RepeatText(",Remark of the laboratory", 16) + "\n",
           "Product,Dose (g/ha),Days" + RepeatText(",Remark of the laboratory", 50) + "\n",
       }) {
    for (const std::string delimiter : {",", ";", "\t"}) {
      std::string text = boost::replace_all_copy(start + MakeDoseRows(), ",", delimiter);
      boost::replace_all(text, "Fungicides" + delimiter, "Fungicides,");
      EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"),
                  AllOf(HasSubstr("(g/ha)"), HasSubstr("250"), Not(HasSubstr("kg/ha"))))
          << text.substr(0, 100);
    }
  }
}

TEST(SplitTableTest, SecondHeaderWithoutAnEmptyRowFollowsTheFirst) {
  const std::string text =
      fmt::format("Salt,kg/ha,Bags\nUrea,9,2\n{}{}", kDoseHeader, MakeDoseRows());
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"),
              HasSubstr(fmt::format("{}No. ", kDoseHeader)));
}

TEST(SplitTableTest, RowUnderEmptyCellsKeepsTheRowsThatNameItsGroup) {
  const std::string rows = RepeatText(",,Oil,1\n", 150);
  const std::string text = "Crop,Stage,Product,Dose\nRice,Sowing,Urea,5\n" + rows +
                           "Maize,Sowing,Urea,7\n,Tasseling,Lime,2\n" + rows + ",,Lastcide,3\n";
  EXPECT_THAT(
      FindPassage(SplitTable(text), "Lastcide"),
      ::testing::StartsWith("Crop,Stage,Product,Dose\nMaize,Sowing,Urea,7\n,Tasseling,Lime,2\n,,"));
}

TEST(SplitTableTest, LongRowBecomesLabeledCells) {
  const std::string note = RepeatText("Spray in dry weather. ", 60) + "Never during flowering.";
  const auto passages = SplitTable(fmt::format("Product,Note,Dose (g/ha)\nCopper,{},250\n", note));
  EXPECT_THAT(FindPassage(passages, "flowering"),
              AllOf(HasSubstr("Product: Copper\nNote: "), HasSubstr("\nDose (g/ha): 250")));
}

TEST(SplitTableTest, RowOfTextIsNoHeadingOfLaterRows) {
  const std::string long_row = "Cutworm," + RepeatText("Stems are cut. ", 60) + ",Do not spray\n";
  for (const std::string& symptom : {std::string("Curled leaves"), RepeatText("Curled. ", 30)}) {
    const std::string first_rows =
        fmt::format("Pest,Symptom,Control\nAphid,{0},Use soap\nMite,{0},Use oil\n", symptom);
    const std::string text_rows = RepeatText("Thrips,Silver leaves,Use traps\n", 40);
    // Only a second row with short cells may be a header, so it is repeated as a whole row.
    const std::string repeated_row = symptom.size() < 100 ? "Aphid,Curled leaves,Use soap\n" : "";
    EXPECT_THAT(FindPassage(SplitTable(first_rows + text_rows + "Rat,Holes,Keep a cat"), "Rat"),
                ::testing::StartsWith("Pest,Symptom,Control\n" + repeated_row + "Thrips"));
    for (const std::string last_row : {"", "Slug,Slime,5 traps"}) {
      EXPECT_THAT(FindPassage(SplitTable(fmt::format("{}{}{}", first_rows, long_row, last_row)),
                              "Do not spray"),
                  AllOf(HasSubstr("Pest: Cutworm\n"), HasSubstr("Control: Do not spray")));
    }
  }
  const std::string advice = "Pest,Control\nRust,2 L\nBorer," + RepeatText("Spray. ", 130);
  EXPECT_THAT(FindPassage(SplitTable(advice + "\nWorm,1 L"), "Worm"), Not(HasSubstr("Spray")));
}

TEST(SplitTableTest, SecondRowThatMayBeAHeaderIsRepeated) {
  const std::string units = "Units,litres of the commercial product for each hectare,days\n";
  const std::string text = "Product,Dose,Interval\n" + units + "Copper,n/a,n/a\n" + MakeDoseRows();
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"), HasSubstr(units));
  const std::string short_units = "Product,Dose,Interval\nUnits,g/ha,days\nCopper,n/a,n/a\n";
  EXPECT_THAT(FindPassage(SplitTable(short_units + MakeDoseRows()), "Lastcide"), HasSubstr("g/ha"));
  const std::string markets = "Product,Status,Use\nMarket,Europe,Japan\n";
  EXPECT_THAT(
      FindPassage(SplitTable(markets + RepeatText("Oil,legal,legal\n", 99) + "Tar,no,no"), "Tar"),
      ::testing::StartsWith(markets));
}

TEST(SplitTableTest, KnownIssueShortFirstRowOfTextIsRepeatedAsAHeader) {
  const std::string text =
      "Pest,Control\nAphid,Use soap\n" + RepeatText("Mite,Use oil\n", 99) + "Rat,Keep a cat";
  const std::string passage = FindPassage(SplitTable(text), "Rat");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(passage, Not(HasSubstr("Aphid"))), "Aphid");
}

TEST(SplitTableTest, RowWithoutNumbersIsRepeatedWithItsGroup) {
  const std::string text = "Crop,Product,Dose,Days\nMaize,Oil,1,7\n,Tar,banned,none\n" +
                           RepeatText("Rice,Soap,2,7\n", 99) + "Tea,Lastcide,3,7";
  const std::string passage = FindPassage(SplitTable(text), "Lastcide");
  EXPECT_THAT(passage, ::testing::StartsWith(
                           "Crop,Product,Dose,Days\nMaize,Oil,1,7\n,Tar,banned,none\nRice,"));
}

TEST(SplitTableTest, GroupThatStartsWithoutNumbersKeepsItsName) {
  const std::string rows = RepeatText(",Soap,2,7\n", 99);
  const std::string text = "Crop,Product,Dose,Days\nMaize,Oil,1,7\nBeans,Tar,banned,none\n" + rows +
                           ",Lead,banned,none\n" + rows + ",Tin,banned,none\n" + rows +
                           ",Lastcide,3,7";
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"), HasSubstr("Beans"));
}

TEST(SplitTableTest, RowWithoutNumbersFollowsTheNameOfItsGroup) {
  const std::string text =
      "Crop,Product,Dose,Days\nMaize,Oil,1,7\nBeans,Tar,banned,none\n"
      "Rice,Oil,1,7\n,Lead,banned,none\n" +
      RepeatText(",Soap,2,7\n", 99) + ",Lastcide,3,7";
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"), HasSubstr("Rice,Oil,1,7\n,Lead"));
}

TEST(SplitTableTest, RowWithoutNumbersDoesNotEndItsGroup) {
  const std::string text = "Crop,Product,Dose,Days\nMaize,Oil,1,7\n,Tar,banned,none\n" +
                           RepeatText(",Soap,2,7\n", 99) + ",Lastcide,3,7";
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"), HasSubstr("Maize"));
}

TEST(SplitTableTest, GroupRowsThatDoNotFitAreRepeatedAsNames) {
  const std::string text = fmt::format(
      "Crop,Product,Dose,Notes\nMaize,Urea,120,{0}\n,Tar,banned\nBeans,DAP,60,{0}\n,Lead,banned\n"
      "Rice,Potash,40,{0}\n{1},Lastcide,3",
      RepeatText("Cover it. ", 22), RepeatText(",Soap,2\n", 99));
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"),
              ::testing::StartsWith(
                  "Crop,Product,Dose,Notes\nMaize\n,Tar,banned\nBeans\n,Lead,banned\nRice\n,"));
}

TEST(SplitTableTest, KnownIssueGroupIsOmittedBelowALongHeader) {
  const std::string text = "Crop,Product,Dose" + RepeatText(",Remark", 90) + "\nMaize,Urea,120\n" +
                           RepeatText(",Soap,2\n", 99) + ",Lastcide,3";
  const std::string passage = FindPassage(SplitTable(text), "Lastcide");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(passage, HasSubstr("Maize")), "Maize");
}

TEST(SplitTableTest, RepeatedRowKeepsItsSubheading) {
  const std::string text = "Product,Dose,Days\nMaize,,\nUrea,120,7\nLime,500,7\nRice,,\n" +
                           RepeatText("Soap,2,7\n", 99) + "Lastcide,3,7";
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"),
              ::testing::StartsWith("Product,Dose,Days\nMaize,,\nUrea,120,7\nRice,,\n"));
}

TEST(SplitTableTest, EndedSubheadingDoesNotDisplaceTheCurrentOne) {
  const std::string long_line = RepeatText("Maize ", 32) + "\n";
  const std::string start = "Product,Dose,Days" + RepeatText(",Remark", 40) + "\n" + long_line +
                            long_line + "Urea,120,7\nLime,500,7\nRice\n";
  EXPECT_THAT(
      FindPassage(SplitTable(start + RepeatText("Soap,2,7\n", 99) + "Lastcide,3,7"), "Lastcide"),
      HasSubstr("Rice"));
  const std::string long_row = "Soap,2,7," + RepeatText("Cover it. ", 90) + "Done.";
  EXPECT_THAT(FindPassage(SplitTable(start + long_row), "Done"),
              ::testing::StartsWith("Rice\nSoap\n"));
}

TEST(SplitTableTest, LongRowKeepsItsGroupAndGetsNoLabelFromAnotherRow) {
  const std::string start = "Crop,Product,Dose,Notes\nMaize,Urea,120\n";
  const std::string end = "Rice,Potash,40\n,Lastcide,3," + RepeatText("Cover it. ", 90) + "Done.";
  EXPECT_THAT(FindPassage(SplitTable(start + end), "Lastcide"),
              ::testing::StartsWith("Rice\nProduct: Lastcide\nDose: 3"));
  const std::vector<std::string> passages = SplitTable(start + ",Tar,banned\n" + end);
  EXPECT_THAT(
      FindPassage(passages, "Lastcide"),
      ::testing::StartsWith("Crop,Product,Dose,Notes\nMaize\n,Tar,banned\nRice\n,Lastcide,3,"));
  EXPECT_THAT(FindPassage(passages, "Done"), ::testing::StartsWith("Rice\n"));
}

TEST(SplitTableTest, LongRowKeepsItsHeadingsAfterAnUncertainHeader) {
  const std::string header = "Sample" + RepeatText(",Residue of a pesticide", 40) + ",Lead\n";
  const std::string values = RepeatText(",0.1", 40);
  const std::string wide_table = header + "North" + values + ",2\n" + header + "South" + values;
  EXPECT_THAT(FindPassage(SplitTable(wide_table + ",777"), "777"), HasSubstr("Lead: 777"));
  const std::string start = "Product,Dose,Notes,Never on\nUrea,120\nTar,banned\nLime,5\n";
  const std::string note = RepeatText("Cover it. ", 90);
  EXPECT_THAT(FindPassage(SplitTable(start + "Soap,3," + note + ",Beans"), "Beans"),
              HasSubstr("Never on: Beans"));
  EXPECT_THAT(FindPassage(SplitTable(start + "Soap,3,," + note + "Beans"), "Beans"),
              HasSubstr("Never on: "));
}

TEST(SplitTableTest, LongRowGetsNoLabelFromTheFirstRowOfASubheading) {
  const std::string text = "Product,Dose,Notes,Days\nMaize\nUrea,120,,7\nLime,5,,7\nSoap,777," +
                           RepeatText("Cover it. ", 90) + ",3";
  EXPECT_THAT(FindPassage(SplitTable(text), "777"), HasSubstr("Product: Soap\nDose: 777"));
}

TEST(SplitTableTest, KnownIssueLongRowGetsALabelFromARowWithoutNumbers) {
  const std::string text = "Product,Dose,Notes,Never on\nUrea,120\nTar,banned\nLime,5\nSoap,777," +
                           RepeatText("Cover it. ", 90) + ",Beans";
  const std::string passage = FindPassage(SplitTable(text), "777");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(passage, Not(HasSubstr("Dose banned"))), "Dose banned");
}

TEST(SplitTableTest, RowsWithoutNumbersKeepTheSubheadingAndTheHeader) {
  const std::string text =
      "Product,Dose,Days\nMaize\nUrea,120,7\nCoffee\nParaquat,banned,none\nCopper,2,14\nRice\n" +
      RepeatText("Oil,4,7\nTar,banned,none\n", 3) + RepeatText("Soap,2,7\n", 99) + "Lastcide,3,21";
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"),
              ::testing::StartsWith("Product,Dose,Days\nRice\nTar,banned,none\n"));
}

TEST(SplitTableTest, KnownIssueCapitalizedRowAfterASubheadingReplacesTheHeader) {
  const std::string text = "Product,Dose,Days\nMaize\nUrea,120,7\nRice\nTar,Banned,None\n" +
                           RepeatText("Soap,2,7\n", 99) + "Lastcide,3,21";
  const std::string passage = FindPassage(SplitTable(text), "Lastcide");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(passage, HasSubstr("Dose")), "Dose");
}

std::string FindPassageOfSecondTable(const std::string& header) {
  const std::string text = "Fertilizer,Dose,Days\nSowing\nUrea,120,7\nHerbicides\n" + header +
                           "\nBefore\nAtrazine,3,4\nAfter\n" + RepeatText("Soap,2,7\n", 99) +
                           "Lastcide,5,21";
  return FindPassage(SplitTable(text), "Lastcide");
}

TEST(SplitTableTest, SecondTableWithLowercaseHeadingsKeepsItsHeader) {
  for (const char* header : {"Name,ml per knapsack,Days", "Sample,pH,meq/kg", "Name,litres,Days"}) {
    EXPECT_THAT(FindPassageOfSecondTable(header),
                ::testing::AllOf(HasSubstr(header), Not(HasSubstr("Dose"))));
  }
}

TEST(SplitTableTest, KnownIssueSecondTableWithOnlyLowercaseWordsGetsTheFirstHeader) {
  const std::string passage = FindPassageOfSecondTable("Name,litres,days");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(passage, Not(HasSubstr("Dose"))), "Dose");
}

TEST(SplitTableTest, GroupStaysIfItsSubheadingDoesNotFit) {
  const std::string text = "Crop,Product,Dose,Notes\n" + RepeatText("Zone ", 38) +
                           "\nRice,Urea,120\nBeans,Lime,5\n,Lastcide,3," +
                           RepeatText("Cover it. ", 62);
  EXPECT_THAT(FindPassage(SplitTable(text), "Lastcide"), HasSubstr("Beans"));
}

TEST(SplitTableTest, EachPassageHasAllTitleLines) {
  const std::string titles = "Doses for maize\nAll values per plant\nSource: trial\nRevised\n";
  const std::string long_row = "Longcide," + RepeatText("Read the label. ", 60) + ",77\n";
  const auto passages = SplitTable(titles + std::string(kDoseHeader) + MakeDoseRows() + long_row);
  EXPECT_THAT(passages, ::testing::Each(::testing::StartsWith(titles)));
}

TEST(SplitPageTest, LongTableKeepsItsCaptionHeaderAndWholeRows) {
  for (const std::string separator : {" | ", "\t", "    "}) {
    const auto convert = [&](const std::string& csv) {
      return boost::replace_all_copy(csv, ",", separator);
    };
    const std::string header = convert("Table 2\n" + std::string(kDoseHeader));
    const std::string page =
        convert("Salt,Dose (kg/ha),Bags\nUrea,100,2\n") + header + convert(MakeDoseRows());
    const std::vector<std::string> passages = SplitPage(page);
    ASSERT_GT(passages.size(), 1);
    std::string joined = passages[0] + "\n";
    for (const std::string& passage : std::span(passages).subspan(1)) {
      ASSERT_THAT(passage, ::testing::StartsWith(header + "No. "));
      joined += passage.substr(header.size()) + "\n";
    }
    EXPECT_EQ(joined, page);
  }
}

TEST(SplitPageTest, HeadingsThatAreQuantitiesAreRepeated) {
  const std::string page =
      "Copper\nProduct | 15 L | 20 L\nOxide | 30 g | 40 g\nWeeds\n"
      "Herbicide | 100 L | 200 L\n" +
      RepeatText("No. 1 | 1 L | 2 L\n", 99) + "Lastcide | 3 L | 6 L";
  EXPECT_THAT(FindPassage(SplitPage(page), "Lastcide"), HasSubstr("| 100 L | 200 L\nNo. 1"));
}

TEST(SplitPageTest, MarkdownKeepsItsHeaderAndItsStrike) {
  const std::string table =
      "|Product|g/ha|\n|-|-|\n" + RepeatText("|Oil|1|\n", 200) + "|Lastcide|2|";
  EXPECT_THAT(FindPassage(SplitPage(table), "Lastcide"), HasSubstr("|Product|g/ha|"));
  const std::string prose = "~~" + RepeatText("Hoe well. ", 200) + "Use Lastcide.~~ Mulch.";
  EXPECT_THAT(FindPassage(SplitPage(prose), "Lastcide"), ::testing::StartsWith("~~Hoe"));
}

TEST(SplitPageTest, KeepsTheSpacesThatAlignColumns) {
  const std::string table = "        N     P\nMaize   120\nBeans         60";
  EXPECT_THAT(SplitPage(table + "  \r\n"), ElementsAre(table));
}

TEST(SplitPageTest, StruckOutTextIsMarkedInEachPassage) {
  for (size_t count = 0; count < 90; ++count) {
    const std::string struck = RepeatText("Use old [footnote 1] at max. 3 L. ", 60);
    const std::string page =
        RepeatText("Hoe well. ", count) + "[struck out: " + struck + "] Mulch.";
    for (const std::string& passage : SplitPage(page)) {
      ASSERT_LE(passage.size(), kMaxPassageBytes);
      ASSERT_EQ(std::ranges::count(passage, '['), std::ranges::count(passage, ']')) << passage;
      ASSERT_FALSE(passage.ends_with("max.]") || passage.ends_with("3]")) << passage;
      if (const size_t index = passage.find("3 L"); index != std::string::npos) {
        ASSERT_LT(passage.find("[struck out: "), index) << passage;
      }
    }
  }
}

TEST(SplitPageTest, NestedMarksAreRepeatedInEachPassage) {
  const std::string marks = "[shaded light red: [in blue: [struck out: ";
  const std::vector<std::string> passages =
      SplitPage(marks + RepeatText("Use old [footnote 1] at 3 L. ", 90) + "End]]]");
  EXPECT_GT(passages.size(), 2);
  for (const std::string& passage : passages) {
    EXPECT_LE(passage.size(), kMaxPassageBytes);
    EXPECT_TRUE(passage.starts_with(marks) && passage.ends_with("]]]")) << passage;
  }
}

TEST(SplitPageTest, PriceOrColoredNumberIsNoHeading) {
  for (const std::string value :
       {"KSh 100", "R$ 1,50", "S/. 7", "Rs. 20", "[shaded red: [in blue: 3]]"}) {
    const std::string page = fmt::format("Item | Price\nFirst | {}\n{}Last | {}", value,
                                         RepeatText("Seed | " + value + "\n", 99), value);
    EXPECT_THAT(FindPassage(SplitPage(page), "Last"),
                AllOf(HasSubstr("Item | Price\n"), Not(HasSubstr("First"))));
  }
}

TEST(SplitPageTest, RandomTablesKeepEveryWordInBoundedPassages) {
  const std::array<std::string, 12> pieces = {"é",  "7",  " | ", "\n", ",",  "\"",
                                              "\t", "  ", ". ",  "]",  "\r", "[struck out: "};
  std::mt19937 random(1);
  for (size_t round = 0; round < 600; ++round) {
    std::string page;
    std::vector<std::string> words;
    for (size_t count = random() % 1500; count > 0; --count) {
      const bool is_word = random() % (2 + round % 5) == 0;
      if (is_word) words.push_back(fmt::format("w{}w", count));
      page += is_word ? " " + words.back() + " " : pieces[random() % (1 + round % pieces.size())];
      if (random() % 500 == 0) page += std::string(900, ' ');
    }
    for (const auto split : {SplitPage, SplitTable}) {
      const std::vector<std::string> passages = split(page);
      for (const std::string& passage : passages) {
        ASSERT_TRUE(!passage.empty() && passage.size() <= kMaxPassageBytes && IsValidUtf8(passage));
        ASSERT_EQ(("\n" + passage + "\n").find("\n\n"), std::string::npos);
      }
      const std::string joined = boost::join(passages, "\n");
      for (const std::string& word : words) ASSERT_THAT(joined, HasSubstr(word)) << round;
    }
  }
}

TEST(ReadDocumentTest, RemovesTheColorCodesOfATerminal) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "log.txt";
  std::ofstream(path) << "The dose of the northern plot is \x1b[1;31m5\x1b[0m kg [3m]";
  EXPECT_THAT(ReadDocument(path, "")->pages,
              ElementsAre("The dose of the northern plot is 5 kg [3m]"));
}

TEST(ReadDocumentTest, RefusesTextThatMixesTwoEncodings) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "limits.txt";
  std::ofstream(path) << "≥ 5 kg of ma\xedz";
  EXPECT_THAT(ReadDocument(path, "windows-1252").GetStatus().GetMessage(),
              HasSubstr("mixes UTF-8"));
}

}  // namespace
}  // namespace codedlm::library
