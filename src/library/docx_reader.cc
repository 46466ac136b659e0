#include "library/docx_reader.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <charconv>
#include <set>
#include <sstream>

#include "base/utf8.h"
#include "library/zip_archive.h"

namespace codedlm::library {
namespace {

using XmlTree = boost::property_tree::ptree;

constexpr size_t kMaxDocxXmlBytes = 50'000'000;  // Of all parts.
// The XML parser and FormatDocxElement are recursive.
constexpr int kMaxDocxXmlDepth = 200;
constexpr int kMaxDocxColumnCount = 64;
// In half points. A smaller shift only aligns text.
constexpr int kMinExponentPosition = 4;
constexpr std::string_view kDocxCellSeparator = " | ";
// Until its paragraph is complete, these characters, which XML lacks, enclose the text of a run.
constexpr std::string_view kRaisedStart = "\1";
constexpr std::string_view kRaisedEnd = "\2";
constexpr std::string_view kStruckStart = "\3";
constexpr std::string_view kStruckEnd = "\4";

std::string_view GetLocalName(std::string_view name) { return name.substr(name.find(':') + 1); }

const XmlTree* FindXmlChild(const XmlTree* element, std::initializer_list<std::string_view> path) {
  for (const std::string_view name : path) {
    if (element == nullptr) break;
    const auto child = std::find_if(element->begin(), element->end(), [&](const auto& entry) {
      return GetLocalName(entry.first) == name;
    });
    element = child == element->end() ? nullptr : &child->second;
  }
  return element;
}

std::string GetXmlAttribute(const XmlTree* element, std::string_view name) {
  const XmlTree* attribute = FindXmlChild(element, {"<xmlattr>", name});
  return attribute == nullptr ? "" : Utf8Decoder().DecodeBytes(attribute->data());
}

int GetXmlInteger(const XmlTree* element, std::string_view name, int base = 10) {
  const std::string text = GetXmlAttribute(element, name);
  int value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, base);
  return value;
}

bool HasRunProperty(const XmlTree& run, std::string_view name) {
  const XmlTree* property = FindXmlChild(&run, {"rPr", name});
  const std::string value = GetXmlAttribute(property, "val");
  return property != nullptr && value != "0" && value != "false";
}

// Returns the character that the font Symbol shows for `code`.
std::string ConvertSymbolCode(int code) {
  static const auto* const kCharacters = [] {
    auto* characters = new std::map<int, std::string>();
    std::string_view symbols = "αβχδεφγηιϕκλµνοπθρστυϖωξψζΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ−°±×≤≥•";
    for (const uint8_t byte : std::string_view(
             "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-\xb0\xb1\xb4\xa3\xb3\xb7")) {
      (*characters)[byte] = TakeCharacter(symbols);
    }
    for (const char byte : std::string_view(" !#%&()+,./0123456789:;<=>?[]"))
      (*characters)[byte] = byte;
    return characters;
  }();
  const auto character = kCharacters->find(code & 0xff);
  return character == kCharacters->end() ? "\ufffd" : character->second;
}

// A character of that font is stored as its code, or as U+F000 plus its code.
std::string ConvertSymbolText(std::string_view text) {
  std::string converted;
  while (!text.empty()) {
    const std::string_view character = TakeCharacter(text);
    if (character >= "\uf000" && character <= "\uf0ff") {
      converted += ConvertSymbolCode((character[1] & 3) << 6 | (character[2] & 0x3f));
    } else if (character >= " " && character <= "~") {
      converted += ConvertSymbolCode(character[0]);
    } else {
      converted += character;
    }
  }
  return converted;
}

std::string FormatDocxElement(std::string_view name, const XmlTree& element);

std::string FormatDocxChildren(const XmlTree& element) {
  std::string text;
  for (const auto& [name, child] : element) text += FormatDocxElement(GetLocalName(name), child);
  return text;
}

std::string FormatDocxRun(const XmlTree& run) {
  if (HasRunProperty(run, "vanish")) return "";
  const bool is_symbol =
      GetXmlAttribute(FindXmlChild(&run, {"rPr", "rFonts"}), "ascii") == "Symbol";
  std::string text;
  for (const auto& [name, child] : run) {
    const std::string part = FormatDocxElement(GetLocalName(name), child);
    text += is_symbol && GetLocalName(name) == "t" ? ConvertSymbolText(part) : part;
  }
  if (text.empty()) return text;
  if (GetXmlAttribute(FindXmlChild(&run, {"rPr", "vertAlign"}), "val") == "superscript" ||
      GetXmlInteger(FindXmlChild(&run, {"rPr", "position"}), "val") >= kMinExponentPosition) {
    text = fmt::format("{}{}{}", kRaisedStart, text, kRaisedEnd);
  }
  const bool is_struck = HasRunProperty(run, "strike") || HasRunProperty(run, "dstrike");
  return is_struck ? fmt::format("{}{}{}", kStruckStart, text, kStruckEnd) : text;
}

bool StartsWithDigit(std::string_view text) {
  return !text.empty() && text[0] >= '0' && text[0] <= '9';
}

bool StartsWithSignedNumber(std::string_view text) {
  const bool has_sign = text.starts_with('-') || text.starts_with('+') || text.starts_with("−");
  if (has_sign) TakeCharacter(text);
  return StartsWithDigit(text);
}

// Word splits text into runs anywhere, so adjacent runs with one format are joined first.
std::string FormatDocxParagraph(const XmlTree& paragraph) {
  std::string runs = FormatDocxChildren(paragraph);
  boost::replace_all(runs, fmt::format("{}{}", kStruckEnd, kStruckStart), "");
  boost::replace_all(runs, fmt::format("{}{}", kRaisedEnd, kRaisedStart), "");
  boost::replace_all(runs, kStruckStart, "[struck out: ");
  boost::replace_all(runs, kStruckEnd, "]");
  std::string text = FindXmlChild(&paragraph, {"pPr", "numPr"}) != nullptr ? "- " : "";
  for (std::string_view rest = runs; !rest.empty();) {
    const std::string_view character = TakeCharacter(rest);
    if (character == kRaisedStart) {
      text += StartsWithSignedNumber(rest) ? "^" : "";
    } else if (character == kRaisedEnd) {
      text += StartsWithDigit(rest) ? " " : "";
    } else {
      text += character;
    }
  }
  return text + "\n";
}

std::string FormatCellSeparators(int count) {
  std::string text;
  for (int index = 0; index < std::min(count, kMaxDocxColumnCount); ++index)
    text += kDocxCellSeparator;
  return text;
}

// A merged cell keeps the later ones in their columns.
std::string FormatDocxCell(const XmlTree& cell) {
  std::istringstream lines(FormatDocxChildren(cell));
  std::string text;
  for (std::string line; std::getline(lines, line);) {
    boost::trim(line);
    if (!line.empty()) text += (text.empty() ? "" : " ") + line;
  }
  const int column_count = GetXmlInteger(FindXmlChild(&cell, {"tcPr", "gridSpan"}), "val");
  return text + FormatCellSeparators(std::max(column_count, 1));
}

std::string FormatDocxRow(const XmlTree& row) {
  if (FindXmlChild(&row, {"trPr", "del"}) != nullptr) return "";
  std::string text =
      FormatCellSeparators(GetXmlInteger(FindXmlChild(&row, {"trPr", "gridBefore"}), "val")) +
      FormatDocxChildren(row);
  if (text.ends_with(kDocxCellSeparator)) text.resize(text.size() - kDocxCellSeparator.size());
  return text + "\n";
}

std::string FormatDocxSymbol(const XmlTree& symbol) {
  return GetXmlAttribute(&symbol, "font") == "Symbol"
             ? ConvertSymbolCode(GetXmlInteger(&symbol, "char", 16))
             : "\ufffd";
}

// A note with a type is a separator line.
std::string FormatDocxNote(std::string_view kind, const XmlTree& note) {
  if (!GetXmlAttribute(&note, "type").empty()) return "";
  return fmt::format("[{} {}] {}", kind, GetXmlAttribute(&note, "id"), FormatDocxChildren(note));
}

std::string FormatDocxElement(std::string_view name, const XmlTree& element) {
  // Each {} is the text of the children. An element without it, such as deleted text, omits them.
  static const auto* const kPatterns = new std::map<std::string_view, std::string_view>{
      {"<xmlattr>", ""}, {"del", ""},      {"moveFrom", ""},       {"pPr", ""},
      {"rPr", ""},       {"Fallback", ""}, {"tab", "\t"},          {"ptab", "\t"},
      {"br", "\n"},      {"cr", "\n"},     {"noBreakHyphen", "-"}, {"num", "({})/"},
      {"den", "({})"},   {"sup", "^({})"}, {"rad", "√({})"}};
  if (const auto pattern = kPatterns->find(name); pattern != kPatterns->end())
    return fmt::format(fmt::runtime(pattern->second), FormatDocxChildren(element));
  if (name == "t") return Utf8Decoder().DecodeBytes(element.data());
  if (name == "r") return FormatDocxRun(element);
  if (name == "p") return FormatDocxParagraph(element);
  if (name == "tc") return FormatDocxCell(element);
  if (name == "tr") return FormatDocxRow(element);
  if (name == "sym") return FormatDocxSymbol(element);
  if (name == "footnote" || name == "endnote") return FormatDocxNote(name, element);
  if (name == "footnoteReference" || name == "endnoteReference") {
    return fmt::format("[{} {}]", name.substr(0, name.find("Reference")),
                       GetXmlAttribute(&element, "id"));
  }
  return FormatDocxChildren(element);
}

// Returns an upper bound, because only a tag that is certainly empty or an end tag lowers it.
int MeasureXmlDepth(std::string_view xml) {
  int depth = 0;
  int max_depth = 0;
  for (size_t index = 0; (index = xml.find('<', index)) != std::string_view::npos;) {
    const std::string_view tag = xml.substr(index);
    if (tag.starts_with("<!--") || tag.starts_with("<?") || tag.starts_with("<![CDATA[")) {
      index = xml.find(tag[1] == '?' ? "?>" : tag[2] == '-' ? "-->" : "]]>", index + 2);
      continue;
    }
    while ((index = xml.find_first_of("\"'>", index + 1)) < xml.size() && xml[index] != '>') {
      index = std::min(xml.find(xml[index], index + 1), xml.size());
    }
    if (tag.starts_with("</")) {
      depth = std::max(depth - 1, 0);
    } else if (index >= xml.size() || xml[index - 1] != '/') {
      max_depth = std::max(max_depth, ++depth);
    }
  }
  return max_depth;
}

Result<std::string> ReadDocxPart(const ZipMember& member) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string xml, ReadZipMember(member));
  if (!IsValidUtf8(xml) || xml.find("<!DOCTYPE") != std::string::npos)
    return MakeError(StatusCode::kCorruption, "its XML is not UTF-8, or has a DOCTYPE");
  if (MeasureXmlDepth(xml) > kMaxDocxXmlDepth)
    return MakeError(StatusCode::kCorruption, "its XML has over {} levels", kMaxDocxXmlDepth);
  XmlTree tree;
  try {
    std::istringstream input(xml);
    read_xml(input, tree, boost::property_tree::xml_parser::no_comments);
  } catch (const boost::property_tree::xml_parser_error& error) {
    return MakeError(StatusCode::kCorruption, "its XML is invalid: {}", error.message());
  }
  return FormatDocxChildren(tree);
}

// Returns the members that have text, in the order of reading.
std::vector<ZipMember> SelectDocxParts(const std::map<std::string, ZipMember>& members) {
  std::vector<ZipMember> parts;
  for (const std::string kind : {"header", "document", "footnotes", "endnotes", "footer"}) {
    const std::string prefix = "word/" + kind;
    const size_t former_count = parts.size();
    for (const auto& [name, member] : members) {
      const size_t end = std::min(name.find_first_not_of("0123456789", prefix.size()), name.size());
      if (name.starts_with(prefix) && name.substr(end) == ".xml") parts.push_back(member);
    }
    if (kind == "document" && parts.size() == former_count) return {};
  }
  return parts;
}

}  // namespace

Result<std::string> ExtractDocxText(std::string_view bytes) {
  constexpr std::string_view kDamageContext = "the DOCX file is damaged";
  const auto members = ListZipMembers(bytes);
  CODEDLM_RETURN_IF_ERROR(members.GetStatus().AddContext(kDamageContext));
  const std::vector<ZipMember> parts = SelectDocxParts(*members);
  if (parts.empty())
    return MakeError(StatusCode::kInvalidArgument, "it is not a DOCX file; save it as a PDF");
  std::set<std::string> part_texts;  // The headers of several sections may be equal.
  std::string text;
  size_t xml_bytes = 0;
  for (const ZipMember& part : parts) {
    if (part.is_encrypted) {
      return MakeError(StatusCode::kInvalidArgument,
                       "it is encrypted; save a copy without a password");
    }
    if ((xml_bytes += part.size_bytes) > kMaxDocxXmlBytes) {
      return MakeError(StatusCode::kInvalidArgument,
                       "it has over {} bytes of XML; save it as a PDF", kMaxDocxXmlBytes);
    }
    const Result<std::string> part_text = ReadDocxPart(part);
    CODEDLM_RETURN_IF_ERROR(part_text.GetStatus().AddContext(kDamageContext));
    if (part_texts.insert(*part_text).second) text += *part_text + "\n";
  }
  return text;
}

}  // namespace codedlm::library
