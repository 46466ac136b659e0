// Groups a table's lines into rows, so that a cell of several lines stays in its row. A row has its `lines`, its
// `cells` from the left, and `isUnclear`. A cell has `left`, `right` and its `fragments` from the top.

import {findCommonColor, labelColors} from "./document_colors.js";
import {isHeader, isValue, markUnreadable} from "./document_text.js";
import {clusterHorizontally, getHeight, getWidth, overlapsHorizontally} from "./pdf_geometry.js";

// These distances are in font sizes.
const MIN_LINE_DISTANCE = 0.85;
const MAX_LINE_DISTANCE = 1.7;
const MAX_AMBIGUOUS_LINE_DISTANCE = 1.35;
// Of the distance between a cell's lines to that between rows.
const MAX_LINE_TO_ROW_RATIO = 0.93;
const MAX_PADDING_ERROR_POINTS = 0.3;
const MAX_LIST_CELL_LENGTH = 40;
const MAX_CELL_LIST_LENGTH = 4;
const MIN_WRAPPED_WORD_COUNT = 3;

const continuesPhrase = (above, below) => /^[\p{Ll}(]/u.test(below.text) || /[,/&-]$/.test(above.text);
const measureDistance = (above, below) => (below.baseline - above.baseline) / Math.max(above.size, below.size);
const listFragments = (lines) => lines.flatMap(({fragments}) => fragments);
const isOneWord = ({glyphs}) => !glyphs.some(({isSeparator}) => isSeparator);

// Returns the `freeWidth` of the line above in which the first word of `fragment` would certainly have fitted.
export function measureFirstWord({glyphs, left, right, size}) {
  return (glyphs.find(({isSeparator}) => isSeparator)?.left ?? right) - left + 2 * size;
}

// Whether `below` is another item in a cell with borders: its first word would have fitted beside `above`.
function startsItem(above, below) {
  return !above.spansColumns && above.freeWidth > measureFirstWord(below) && below.baseline > above.baseline + 1 && !continuesPhrase(above, below) && !isValue(below) && !/[\d:;.]$/.test(above.text);
}

export function createRow(lines, isUnclear = false) {
  const cells = clusterHorizontally(listFragments(lines)).map(({left, right, members}) => {
    return {left, right, fragments: members.sort((a, b) => a.baseline - b.baseline)};
  });
  return {lines, cells, isUnclear};
}

// Joins the lines of a cell, which may have several fragments each. Numbers of two lines must not become one.
function joinCellLines(fragments, isList, hasValue) {
  const separate = (above, below) => {
    const continuesNumber = /\d/.test(above.text) && /[\d.,−–-]/.test(above.glyphs.at(-1).text) && /^[-−–+.,]?\d|^[.,]$/.test(below.glyphs.slice(0, 2).map(({text}) => text).join(""));
    if (continuesNumber && isOneWord(above) && above.freeWidth < getWidth(below.glyphs[0]) + MAX_PADDING_ERROR_POINTS) return ` ${markUnreadable("number that may continue in the next line")} `;
    if (/\d[.,]?$/.test(above.text) && /^[-−+.,]?\d/.test(below.text)) return "; ";
    const isItem = isValue(below) ? /\d/.test(above.text) : !/\d$/.test(above.text) && !continuesPhrase(above, below);
    return (isList && isItem && !/[,;]$/.test(above.text)) || (hasValue && startsItem(above, below)) ? "; " : " ";
  };
  const hasCommonColor = Boolean(findCommonColor(fragments));
  return fragments.map((fragment, index) => (index > 0 ? separate(fragments[index - 1], fragment) : "") + labelColors(fragment.text, hasCommonColor ? {} : fragment)).join("");
}

// Returns the text of each of `cells`, which are lists of fragments, and `isUnclear` if two of them list values or
// names that cannot be paired.
export function formatCells(cells) {
  const isValueList = (fragments) => fragments.filter(isValue).length > 1;
  const isList = cells.some(isValueList);
  const countItems = (fragments) => joinCellLines(fragments, true).split("; ").length;
  const counts = cells.filter((fragments, index) => isValueList(fragments) || index === 0).map(countItems).filter((count) => count > 1);
  const loneValues = cells.filter((fragments) => fragments.length === 1 && isValue(fragments[0]) && !fragments[0].spansRows).flat();
  const laterItems = cells.flatMap((fragments) => fragments.filter((fragment, index) => index > 0 && startsItem(fragments[index - 1], fragment)));
  // A row that is aligned at its bottom or middle has all its single lines on one baseline. Without a first cell
  // of its own, empty lines may have moved them there.
  const singleLines = cells.filter((fragments) => fragments.length === 1 && !fragments[0].spansRows).flat();
  const isRowAligned = singleLines.some((fragment) => !isValue(fragment)) && cells[0].some(({spansRows}) => !spansRows) && singleLines.every(({baseline}) => Math.abs(baseline - singleLines[0].baseline) < 1);
  const hasValueOfOneItem = !isRowAligned && laterItems.some((item) => loneValues.some(({baseline}) => Math.abs(baseline - item.baseline) < 1));
  const isUnclear = hasValueOfOneItem || (isList && (new Set(counts).size > 1 || (countItems(cells[0]) > 1 && loneValues.length > 0)));
  return {texts: cells.map((fragments) => joinCellLines(fragments, isList, loneValues.length > 0)), isUnclear};
}

// Returns the name and size of the font of the last of `cells` that has text. They are lists of fragments.
export function getRowFont(cells) {
  const glyph = cells.flat().findLast(({isOverlay}) => !isOverlay)?.glyphs[0];
  return `${glyph?.fontName} ${glyph?.size.toFixed(1)}`;
}

// Whether `lines`, which are painted column by column, are rows of their own.
export function isRowList(lines) {
  const {cells} = createRow(lines);
  const rowLines = lines.filter(({fragments}) => fragments.length > 1);
  if (rowLines.length >= 3 && cells.slice(1).some(({fragments}) => fragments.filter(isValue).length >= Math.max(3, 0.4 * lines.length))) return true;
  const startsRow = ({fragments}, index) => fragments.every(({text}) => text.length < MAX_LIST_CELL_LENGTH) && !/^[\p{Ll}(]/u.test(fragments[0].text) &&
    (index === 0 || measureDistance(lines[index - 1], lines[index]) >= MIN_LINE_DISTANCE);
  return lines.length >= 3 && rowLines.length >= 2 && lines.filter(startsRow).length >= 0.8 * lines.length;
}

// The content returns upwards only from the last line of a cell to the next cell. Lines that overlap vertically
// also belong to one row.
function listBands(lines) {
  const startsBand = lines.map((line, index) => index === 0 || measureDistance(lines[index - 1], line) >= MIN_LINE_DISTANCE);
  const entries = lines.flatMap(({fragments}, lineIndex) => fragments.filter(({isOverlay}) => !isOverlay).map((fragment) => ({fragment, lineIndex})));
  entries.sort((a, b) => a.fragment.order - b.fragment.order);
  entries.slice(1).forEach(({fragment, lineIndex}, index) => {
    const previous = entries[index];
    const crossedLines = lines.slice(lineIndex, previous.lineIndex + 1);
    const isClear = listFragments(crossedLines).every((other) => other.right <= fragment.right || other.left >= previous.fragment.right);
    if (fragment.left >= previous.fragment.right && isClear) startsBand.fill(false, lineIndex + 1, previous.lineIndex + 1);
  });
  const bands = [];
  lines.forEach((line, index) => (startsBand[index] ? bands.push([line]) : bands.at(-1).push(line)));
  return bands;
}

// Returns one row, or a row for each line if the lines are a list of rows or their cells cannot be told apart.
function splitBand(lines, mayBeRowList, ruleIndex) {
  const row = createRow(lines);
  // A cell that spans several rows joins their lines into one band.
  const hasRuleAbove = (below, above) => {
    const box = {left: below.left, right: below.right, top: above.baseline + 0.3 * above.size, bottom: below.baseline - 0.7 * below.size};
    return box.top < box.bottom && ruleIndex.findBoxes(box).some((rule) => getWidth(rule) > getHeight(rule));
  };
  const isPaintedBetween = (above, below) => listFragments(lines).some(({order, isOverlay, baseline}) => !isOverlay && order > above.order && order < below.order && baseline > above.baseline - 1);
  const separatesRows = (above, below) => hasRuleAbove(below, above) || (isValue(above) && isValue(below) && isPaintedBetween(above, below));
  row.isUnclear = row.cells.length > 2 && row.cells.some(({fragments}) => fragments.slice(1).some((fragment, index) => separatesRows(fragments[index], fragment)));
  const hasMergedCells = lines.some(({fragments}) => row.cells.some((cell) => fragments.filter((fragment) => overlapsHorizontally(fragment, cell)).length > 1));
  if (row.cells.length > 1 && !hasMergedCells && !(mayBeRowList && isRowList(lines))) return [row];
  const overlapsNext = (index) => lines[index] && lines[index + 1] && measureDistance(lines[index], lines[index + 1]) < MIN_LINE_DISTANCE;
  return lines.map((line, index) => createRow([line], row.cells.length > 1 && (overlapsNext(index - 1) || overlapsNext(index))));
}

function hasRuleBetweenRows(above, below, cell, ruleIndex) {
  const box = {left: cell.left, right: cell.right, top: above.lines.at(-1).baseline, bottom: below.lines[0].baseline - 0.6 * below.lines[0].size};
  // An underline is no wider than its text.
  return ruleIndex.findBoxes(box).some((rule) => getWidth(rule) > getHeight(rule) && above.cells.concat(below.cells).filter((other) => overlapsHorizontally(rule, other)).length > 2);
}

// Returns the least distance between two rows that both have several cells, near the row at `index`.
function measureRowDistance(rows, index) {
  const nearRows = rows.slice(Math.max(index - 6, 0), index + 7);
  const distances = nearRows.slice(1).flatMap((row, position) => {
    const above = nearRows[position];
    const startsRow = row.cells.length > 1 && above.cells.length > 1;
    return startsRow ? [measureDistance(above.lines.at(-1), row.lines[0])] : [];
  });
  return distances.length > 0 ? Math.min(...distances) : undefined;
}

// Returns "yes", "no" or "unclear": whether the lines of `below` continue cells of `above`. One of them is `part`,
// and each of its cells lies in one cell of the other.
function continuesRow(above, below, part, rowDistance, ruleIndex) {
  const whole = part === above ? below : above;
  const partners = part.cells.map((cell) => whole.cells.filter((other) => overlapsHorizontally(cell, other)));
  const distance = measureDistance(above.lines.at(-1), below.lines[0]);
  if (whole.cells.length <= part.cells.length || partners.some(({length}) => length !== 1) || distance > MAX_LINE_DISTANCE) return "no";
  const pairs = part.cells.map((cell, index) => (part === above ? [cell, partners[index][0]] : [partners[index][0], cell]));
  const ends = pairs.map(([upper, lower]) => [upper.fragments.at(-1), lower.fragments[0]]);
  if (ends.some(([a, b]) => Math.abs(a.size - b.size) > 0.15 * a.size) || hasRuleBetweenRows(above, below, part.cells[0], ruleIndex)) return "no";
  if (distance < MAX_LINE_TO_ROW_RATIO * rowDistance) return "yes";
  const isFirstColumn = partners[0][0] === whole.cells[0];
  const isWrapped = ([a, b]) => (continuesPhrase(a, b) && !/^\p{Ll}\S*$/u.test(a.text)) || (!isFirstColumn && a.text.split(" ").length >= MIN_WRAPPED_WORD_COUNT);
  if (ends.every(isWrapped) && !(part === above && /[.:]$/.test(ends[0][0].text))) return "yes";
  const isAmbiguous = part === below && !isFirstColumn && distance <= MAX_AMBIGUOUS_LINE_DISTANCE && part.cells.length === 1 && !isValue(ends[0][1]);
  return isAmbiguous ? "unclear" : "no";
}

// Whether `part` is one cell that is centered on all of `row`, which may be the header of the values in `next`.
function mayBeCaption(part, row, next) {
  const hasValues = ({cells}) => !isHeader(cells.map(({fragments}) => fragments[0].text));
  const offset = (part.cells[0].left + part.cells[0].right - row.cells[0].left - row.cells.at(-1).right) / 2;
  return part.cells.length === 1 && Math.abs(offset) < part.lines[0].size && Boolean(next) && hasValues(next) && !hasValues(row);
}

// `lines` are from the top. A line outside a table is a row with one cell.
export function listRows(lines, ruleIndex) {
  const bands = listBands(lines);
  const hasCells = (band) => band?.some(({fragments}) => fragments.length > 1);
  // A few lines before another row are one row, because a table is painted in one manner throughout.
  const candidates = bands.flatMap((band, index) => splitBand(band, band.length > MAX_CELL_LIST_LENGTH || !hasCells(bands[index + 1]), ruleIndex));
  const rows = [];
  candidates.forEach((candidate, index) => {
    const rowDistance = measureRowDistance(candidates, index);
    const answer = rows.length > 0 ? continuesRow(rows.at(-1), candidate, candidate, rowDistance, ruleIndex) : "no";
    // A line that is closer to the next row starts that row.
    const next = candidates[index + 1];
    const isCloserToNext = answer === "yes" && next?.cells.length > candidate.cells.length &&
      measureDistance(candidate.lines.at(-1), next.lines[0]) < MAX_LINE_TO_ROW_RATIO * measureDistance(rows.at(-1).lines.at(-1), candidate.lines[0]);
    const continuesAbove = answer === "yes" && !isCloserToNext;
    let row = continuesAbove ? createRow([...rows.at(-1).lines, ...candidate.lines], rows.pop().isUnclear) : {...candidate, isUnclear: candidate.isUnclear || answer === "unclear"};
    // Only a row within a table can start with a line of its own, because any text may precede a table.
    const isInTable = () => rows.slice(-4, -1).some(({cells}) => cells.length > 1);
    while (!continuesAbove && isInTable() && continuesRow(rows.at(-1), row, rows.at(-1), rowDistance, ruleIndex) === "yes") {
      const part = rows.pop();
      row = createRow([...part.lines, ...row.lines], row.isUnclear || mayBeCaption(part, row, next));
    }
    rows.push(row);
  });
  return rows;
}
