#include "library/passage_packer.h"

#include <algorithm>
#include <utility>

#include "base/utf8.h"
#include "library/passage.h"

namespace codedlm::library {
namespace {

constexpr std::string_view kStrikeMark = "~~";
constexpr size_t kMaxShortMarkBytes = 80;
constexpr size_t kMaxOpenMarkCount = 3;
constexpr size_t kMaxLabelBytes = 150;
// A longer context would leave room for too few rows.
constexpr size_t kMaxContextBytes = 650;

bool IsDigitByte(char byte) { return byte >= '0' && byte <= '9'; }

// Returns the starts of the enclosing marks that are open at the end of `text`, such as
// "[shaded red: [struck out: ".
std::string FindOpenMarks(std::string_view text) {
  std::vector<std::string_view>
      open_marks;  // An empty one stands for another bracket within a mark.
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == ']' && !open_marks.empty()) open_marks.pop_back();
    if (text[index] != '[') continue;
    const std::string_view mark = MatchEnclosingMark(text.substr(index));
    if (!mark.empty() || !open_marks.empty()) open_marks.push_back(mark);
  }
  std::erase(open_marks, "");
  std::string marks;
  for (size_t index = 0; index < std::min(open_marks.size(), kMaxOpenMarkCount); ++index)
    marks += open_marks[index];
  return marks;
}

// Returns the number of Markdown's marks around struck-out text. More tildes are a rule or a fence.
size_t CountStrikeMarks(std::string_view text) {
  size_t count = 0;
  for (size_t index = text.find('~'); index != std::string_view::npos;) {
    const size_t end = std::min(text.find_first_not_of('~', index), text.size());
    count += end - index == kStrikeMark.size() ? 1 : 0;
    index = text.find('~', end);
  }
  return count;
}

// Whether ending a passage before the white space at `index` keeps each value with its unit, its
// bound ("max. 2 L") and its short mark.
bool IsSafeEnd(std::string_view text, size_t index) {
  const size_t start = index - std::min(index, kMaxShortMarkBytes);
  const size_t bracket = text.substr(start, index - start).find_last_of("[]");
  const size_t next = std::min(text.find_first_not_of(" \t\n", index), text.size() - 1);
  const bool is_in_mark = bracket != std::string_view::npos && text[start + bracket] == '[';
  return !is_in_mark && !IsDigitByte(text[index - 1]) && !IsDigitByte(text[next]);
}

// Prefers the end of a sentence, then of a line, then of a word, in the second half of `max_bytes`.
size_t FindPassageEnd(std::string_view text, size_t max_bytes) {
  const std::string_view window = TruncateUtf8(text, max_bytes);
  for (const bool requires_safe_end : {true, false}) {
    for (const std::string_view separator : {".\n", ". ", "\n", " ", "\t"}) {
      size_t index = window.rfind(separator);
      for (; index != std::string_view::npos && index > window.size() / 2;
           index = window.rfind(separator, index - 1)) {
        const size_t end = index + separator.size() - 1;
        if (!requires_safe_end || IsSafeEnd(text, end)) return end;
      }
    }
  }
  return window.size();
}

std::string JoinRows(const std::vector<const TableRow*>& rows) {
  std::string text;
  for (const TableRow* row : rows) text += row->text + "\n";
  return text;
}

class PassagePacker {
 public:
  void AddRow(const TableRow& row, std::span<const TableRow> next_rows) {
    context_.AddRow(row, next_rows);
    if (row.cells.size() < 2) {
      prose_ += (prose_.empty() ? "" : "\n") + row.text;
      return;
    }
    AppendProse(std::exchange(prose_, ""), "");
    if (has_row_context_ && row.text.size() <= GetFreeBytes()) {
      AppendLine(row.text);
    } else if (!AppendWithContext(row)) {
      AppendLabeledCells(row);
    }
  }

  std::vector<std::string> TakePassages() {
    AppendProse(std::exchange(prose_, ""), "");
    ClosePassage();
    return std::move(passages_);
  }

 private:
  size_t GetFreeBytes() const {
    return kMaxPassageBytes - std::min(kMaxPassageBytes, text_.size() + (text_.empty() ? 0 : 1));
  }

  void AppendLine(std::string_view line) { text_.append(text_.empty() ? "" : "\n").append(line); }

  void ClosePassage() {
    text_.erase(text_.find_last_not_of(" \t\n") + 1);
    if (!text_.empty()) passages_.push_back(std::exchange(text_, ""));
    has_row_context_ = false;
  }

  // Starts a passage with `row`. Returns false if the table's header does not fit beside it.
  bool AppendWithContext(const TableRow& row) {
    for (const std::string& context :
         {JoinRows(context_.ListRows(row, /*includes_titles=*/true)),
          context_.FormatShortContext(row, /*includes_ended_subheadings=*/true),
          context_.FormatShortContext(row, /*includes_ended_subheadings=*/false),
          context_.FormatShortContext(row, /*includes_ended_subheadings=*/false,
                                      /*includes_titles=*/false),
          JoinRows(context_.ListRows(row, /*includes_titles=*/false))}) {
      if (context.size() > kMaxContextBytes || context.size() + row.text.size() > kMaxPassageBytes)
        continue;
      // A caption need not be repeated directly after itself.
      const bool follows_context = ("\n" + text_ + "\n").ends_with("\n" + context);
      if (follows_context && row.text.size() <= GetFreeBytes()) {
        AppendLine(row.text);
      } else {
        ClosePassage();
        text_ = context + row.text;
      }
      has_row_context_ = true;
      return true;
    }
    return false;
  }

  // Each passage of the row starts with its first cell, after the titles and the names of its
  // groups if they fit. With uncertain headings, the row keeps its form and gets no labels, if
  // all its cells start in the passage that has those headings.
  void AppendLabeledCells(const TableRow& row) {
    const auto format_label = [&](size_t index) {
      const std::string heading = context_.FormatHeading(row, index);
      return heading.empty() ? "" : std::string(TruncateUtf8(heading, kMaxLabelBytes)) + ": ";
    };
    if (context_.ListRows(row, /*includes_titles=*/false).empty()) {
      AppendProse(row.text, "");
      has_row_context_ = false;
      return;
    }
    std::string context = context_.FormatShortContext(row, /*includes_ended_subheadings=*/true);
    if (context.size() > kMaxPassageBytes / 2)
      context = context_.FormatShortContext(row, /*includes_ended_subheadings=*/false);
    const bool has_labels =
        !context_.HasInnerHeader(row) ||
        context.size() + row.text.size() > kMaxPassageBytes / 2 + row.cells.back().size();
    std::string name(TruncateUtf8(row.cells[0], kMaxLabelBytes));
    if (has_labels && !name.empty()) name.insert(0, format_label(0));
    if (!name.empty()) name += "\n";
    std::string titles = context_.FormatTitles(row);
    if (titles.size() + name.size() > 2 * kMaxLabelBytes) titles.clear();
    name.insert(0, titles);
    ClosePassage();
    if (!has_labels) {
      AppendProse(context + row.text, name + format_label(row.cells.size() - 1));
      ClosePassage();
      return;
    }
    for (size_t index = 0; index < row.cells.size(); ++index) {
      if (row.cells[index].empty()) continue;
      const std::string line = format_label(index) + row.cells[index];
      if (line.size() > GetFreeBytes()) ClosePassage();
      const std::string& start = index > 0 ? name : titles;
      AppendProse((text_.empty() ? start : "") + line, name + format_label(index));
    }
    ClosePassage();
  }

  // Each further passage starts with `prefix`.
  void AppendProse(std::string_view text, const std::string& prefix) {
    std::string start;  // Precedes the rest of `text` in its passage.
    while (!text.empty()) {
      if (start.size() + text.size() <= GetFreeBytes()) {
        AppendLine(start.append(text));
        return;
      }
      if (GetFreeBytes() < kMaxPassageBytes / 2) ClosePassage();
      if (start.size() + text.size() <= GetFreeBytes()) continue;
      const size_t end = FindPassageEnd(
          text, GetFreeBytes() - start.size() - kStrikeMark.size() - kMaxOpenMarkCount);
      const std::string part = start.append(text.substr(0, end));
      const std::string open_marks = FindOpenMarks(part);
      const bool is_struck =
          CountStrikeMarks(part) % 2 == 1 && text.find(kStrikeMark, end) != std::string_view::npos;
      const std::string strike_mark(is_struck ? kStrikeMark : "");
      AppendLine(part + strike_mark + std::string(std::ranges::count(open_marks, '['), ']'));
      ClosePassage();
      text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t\n", end)));
      start.assign(prefix).append(open_marks).append(strike_mark);
    }
  }

  TableContext context_;
  std::vector<std::string> passages_;
  std::string text_;              // Of the open passage.
  std::string prose_;             // The lines since the last row of several cells.
  bool has_row_context_ = false;  // Whether `text_` has the header of the current table.
};

}  // namespace

std::vector<std::string> PackPassages(std::span<const TableRow> rows) {
  // The packer would only repeat what such a page already has.
  size_t text_bytes = 0;
  for (const TableRow& row : rows) text_bytes += row.text.size() + 1;
  if (!rows.empty() && text_bytes <= kMaxPassageBytes + 1) {
    std::string text;
    for (const TableRow& row : rows) text += (text.empty() ? "" : "\n") + row.text;
    return {text};
  }
  PassagePacker packer;
  for (size_t index = 0; index < rows.size(); ++index)
    packer.AddRow(rows[index], rows.subspan(index + 1));
  return packer.TakePassages();
}

}  // namespace codedlm::library
