// Converts a DOCX file's tables to lines (ECMA-376, part 1, 17.4). A block has a `text`, and may be a table (`isTable`),
// a text box (`isTextBox`) or a paragraph with its `tabStops`, its `runs` and their common `textColor`, which has no label yet.

import {findCommonColor, labelCells, labelColors} from "./document_colors.js";
import {COLUMNS_UNCLEAR, DocumentError, groupAdjacent, markUnreadable} from "./document_text.js";
import {isCutOff} from "./docx_clipping.js";
import {findChild, getValue, isEnabled, listChildren} from "./docx_package.js";

const MAX_COLUMN_COUNT = 1000;
const MAX_CELL_COUNT = 5e6;
const MAX_TABLE_LENGTH = 50e6;
const TWIPS_PER_POINT = 20;
const DEFAULT_CELL_MARGIN_TWIPS = 108;
// A grid column that is at most this part of each of its cells only results from borders that are out of line.
const MAX_SLIVER_FRACTION = 0.4;
const KNOWN_CHILDREN = new Set(["tblPr", "tblGrid", "tr", "tblPrEx", "trPr", "tc"]);

function parseCount(value, minCount) {
  return Math.max(parseInt(value) || 0, minCount);
}

function continuesMerge(cell, name) {
  const merge = findChild(cell, "tcPr", name);
  return Boolean(merge) && merge.attributes.val !== "restart";
}

// Returns the row's cells, each with its `element` and the grid columns from `start` to before `end`.
function locateCells(row) {
  const cells = [];
  let end = parseCount(getValue(row, "trPr", "gridBefore"), 0);
  for (const element of listChildren(row, "tc")) {
    const start = end;
    end += parseCount(getValue(element, "tcPr", "gridSpan"), 1);
    if (continuesMerge(element, "hMerge") && cells.length > 0) cells.at(-1).end = end;
    else cells.push({element, start, end});
  }
  return cells;
}

// A diagonal border over a number may cancel it.
function markCrossedCell(cell, blocks) {
  const isCrossed = ["tl2br", "tr2bl"].some((name) => !["nil", "none"].includes(getValue(cell, "tcPr", "tcBorders", name) ?? "none"));
  return isCrossed && blocks.some(({text}) => /\d/.test(text)) ? [...blocks, {text: markUnreadable("crossed-out cell")}] : blocks;
}

// Returns the cell's box for isCutOff, or undefined if its row grows with the text. `tableLists` are the properties
// of the table and of its styles.
function measureCell({element, start, end, isMerged}, row, offsets, tableLists) {
  const {val, hRule} = findChild(row, "trPr", "trHeight")?.attributes ?? {};
  const isTurned = !["lrTb", "tb"].includes(getValue(element, "tcPr", "textDirection") ?? "lrTb");
  if (hRule !== "exact" || isMerged || isTurned) return undefined;
  const {type, w} = findChild(element, "tcPr", "tcW")?.attributes ?? {};
  const width = Math.max(offsets[end] - offsets[start] || 0, type === "dxa" ? w : 0) || Infinity;
  const marginLists = [findChild(element, "tcPr", "tcMar"), ...[findChild(row, "tblPrEx"), ...tableLists].map((list) => findChild(list, "tblCellMar"))];
  const getMargin = (...names) => marginLists.flatMap((list) => names.map((name) => findChild(list, name))).find(Boolean)?.attributes.w;
  const [left, right] = [getMargin("left", "start"), getMargin("right", "end")].map((margin) => margin ?? DEFAULT_CELL_MARGIN_TWIPS);
  return {width: (width - left - right) / TWIPS_PER_POINT, height: (val - (getMargin("top") ?? 0)) / TWIPS_PER_POINT};
}

export function labelParagraph(block) {
  return {...block, text: block.text.replace(/[^\s](?:[^\t\n]*[^\s])?/g, (text) => labelColors(text, block)), textColor: undefined};
}

// Returns the cell's `blocks` and its `colors` for labelCells.
function readCellContent(cell, row, offsets, {readCell, tableLists}) {
  const {blocks, shading} = readCell(cell.element, row);
  const textColor = findCommonColor(blocks);
  const marks = isCutOff(blocks, measureCell(cell, row, offsets, tableLists)) ? [{text: markUnreadable("cut-off text")}] : [];
  return {blocks: markCrossedCell(cell.element, [...(textColor ? blocks : blocks.map(labelParagraph)), ...marks]), colors: {textColor, shading}};
}

// Sets the `blocks` and `colors` of each cell. A merged cell shows those of its first row, unless that row is deleted.
function readRows(table, offsets, context) {
  let cellsAbove = new Map();
  return listChildren(table, "tr").flatMap((row) => {
    const cells = locateCells(row).filter(({element}) => !findChild(element, "tcPr", "cellDel"));
    if (findChild(row, "trPr", "del")) {
      for (const {element, start} of cells) if (!continuesMerge(element, "vMerge")) cellsAbove.delete(start);
      return [];
    }
    for (const cell of cells) {
      const isContinuation = continuesMerge(cell.element, "vMerge") || findChild(cell.element, "tcPr", "cellMerge")?.attributes.vMerge === "cont";
      const above = isContinuation && cellsAbove.get(cell.start);
      cell.isMerged = Boolean(findChild(cell.element, "tcPr", "vMerge") ?? findChild(cell.element, "tcPr", "cellMerge"));
      Object.assign(cell, above ? {blocks: above.blocks, colors: above.colors} : readCellContent(cell, row, offsets, context));
      cell.isUnclear = Boolean(above) && (above.end !== cell.end || !above.isMerged);
    }
    cellsAbove = new Map(cells.map((cell) => [cell.start, cell]));
    const isHidden = isEnabled(findChild(row, "trPr", "hidden")) && cells.every(({blocks}) => blocks.every(({text}) => !text));
    return cells.length > 0 && !isHidden ? [cells] : [];
  });
}

function listGridOffsets(table) {
  const offsets = [0];
  for (const {attributes} of listChildren(findChild(table, "tblGrid"), "gridCol")) offsets.push(offsets.at(-1) + parseFloat(attributes.w));
  return offsets;
}

// In a row that lacks cells, Word may widen one to its `tcW` and move the later ones, although it spans one column.
function hasOversizedCell(cells, offsets) {
  const isOversized = ({element, start, end}) => {
    const {type, w} = findChild(element, "tcPr", "tcW")?.attributes ?? {};
    return type === "dxa" && parseFloat(w) > (1 + MAX_SLIVER_FRACTION) * (offsets[end] - offsets[start]);
  };
  return cells.at(-1).end < offsets.length - 1 && cells.slice(0, -1).some(isOversized);
}

// Returns the indexes of the grid columns that become columns of the text.
function selectColumns(rows, offsets) {
  const spans = [...new Map(rows.flat().map((cell) => [`${cell.start} ${cell.end}`, cell])).values()];
  const borders = [...new Set(spans.flatMap(({start, end}) => [start, end]))].sort((left, right) => left - right);
  if (borders.at(-1) > MAX_COLUMN_COUNT || borders.length * Math.max(rows.length, spans.length) > MAX_CELL_COUNT) {
    throw new DocumentError("tooLong", `a table has over ${MAX_COLUMN_COUNT} columns or ${MAX_CELL_COUNT} cells`);
  }
  const columns = borders.slice(0, -1).filter((column, index) => {
    const width = offsets[borders[index + 1]] - offsets[column];
    const isSliverOf = ({start, end}) => width < MAX_SLIVER_FRACTION * (offsets[end] - offsets[start]);
    return !spans.filter(({start, end}) => start <= column && column < end).every(isSliverOf);
  });
  const lacksColumn = ({start, end}) => !columns.some((column) => start <= column && column < end);
  return spans.some(lacksColumn) ? borders.slice(0, -1) : columns;
}

// Joins lines. Numbers on different lines never read as one number, a range or a difference.
export function joinLines(lines) {
  const texts = lines.map((line) => line.trim()).filter(Boolean);
  const needsSemicolon = (text, previous) => /\d/.test(text) && /\d|^[-−–+]$/.test(previous) && !/[;:]$/.test(previous);
  return texts.map((text, index) => (index === 0 ? text : (needsSemicolon(text, texts[index - 1]) ? "; " : " ") + text)).join("");
}

// The format demands a paragraph after a nested table, which is no line if it is empty.
function listCellLines(allBlocks) {
  const blocks = allBlocks.at(-2)?.isTable && !allBlocks.at(-1).text ? allBlocks.slice(0, -1) : allBlocks;
  const texts = blocks.map(({text, isTable, isTextBox}) => {
    if (isTable) return `[table: (${text.replaceAll("\n", ") (")})]`;
    return isTextBox ? `[text box: ${joinLines(text.split("\n"))}]` : text;
  });
  const lines = texts.join("\n").replaceAll("|", "¦").split("\n");
  return lines.map((line) => line.trim().replace(/\s*\t\s*/g, "; "));
}

// If several cells have several lines, the lines may correspond, so the empty ones keep their positions.
// Those at the end of a cell count only if another cell has text in as many lines, which are not one phrase.
function formatCells(cells) {
  const fullLists = cells.map(({blocks}) => listCellLines(blocks));
  const lineCounts = fullLists.map((lines) => lines.findLastIndex(Boolean) + 1);
  // One or two words in lower case may name another product.
  const continuesPhrase = (above, below) => /^\p{Lu}.* /u.test(above) && /^\S+ \p{Ll}+ \p{Ll}/u.test(below) && (/^\p{Ll}/u.test(below) || (/ \p{Ll}+$/u.test(above) && /^\d/.test(below)));
  const isPhrase = (lines) => lines.slice(1).every((line, index) => continuesPhrase(lines[index], line));
  const itemCounts = lineCounts.filter((count, index) => !isPhrase(fullLists[index].slice(0, count)));
  const lineLists = fullLists.map((lines, index) => (lineCounts[index] > 0 && itemCounts.includes(lines.length) ? lines : lines.slice(0, lineCounts[index])));
  const tallCells = lineLists.filter((lines) => lines.length > 1);
  const areParallel = tallCells.length > 1 && tallCells.flat().some((line) => /\d/.test(line));
  return lineLists.map((lines) => (areParallel ? lines.join("; ") : joinLines(lines)));
}

// Returns for each of `columns` the index of its cell, or -1.
function assignColumns(cells, columns) {
  return columns.map((column) => cells.findIndex(({start, end}) => start <= column && column < end));
}

// Whether a cell with a number covers a part of a header cell, and also extends past it.
function straddlesHeader(indexes, headerIndexes, texts) {
  const continues = (list, column) => list[column] >= 0 && list[column] === list[column - 1];
  return indexes.some((index, column) => {
    if (!continues(indexes, column) || !/\d/.test(texts[index]) || continues(headerIndexes, column)) return false;
    const [first, last] = [indexes.indexOf(index), indexes.lastIndexOf(index)];
    return continues(headerIndexes, first) || continues(headerIndexes, last + 1);
  });
}

function formatGrid(rows, columns, offsets, legendHues) {
  // The second row may subdivide the merged cells of the first.
  const headers = rows.slice(0, rows[1]?.length > rows[0].length ? 2 : 1).map((cells) => assignColumns(cells, columns));
  let length = 0;
  const gridRows = rows.map((cells) => {
    const [texts, indexes] = [formatCells(cells), assignColumns(cells, columns)];
    // A cell that is as wide as the table belongs to no column, and is not repeated.
    const values = indexes.every((index) => index === 0) ? columns.map((_, column) => (column === 0 ? texts[0] : "")) : indexes.map((index) => texts[index] ?? "");
    length += values.reduce((sum, value) => sum + value.length, 0);
    if (length > MAX_TABLE_LENGTH) throw new DocumentError("tooLong", `a table has over ${MAX_TABLE_LENGTH} characters`);
    const isUnclear = cells.some((cell) => cell.isUnclear) || hasOversizedCell(cells, offsets) || headers.some((header) => straddlesHeader(indexes, header, texts));
    return {cells: values.map((text, column) => ({...cells[indexes[column]]?.colors, text})), isUnclear};
  });
  const lines = labelCells(gridRows.map(({cells}) => cells), legendHues).map((texts, index) => texts.join(" | ") + (gridRows[index].isUnclear ? ` ${COLUMNS_UNCLEAR}` : ""));
  return {text: lines.join("\n"), isTable: true};
}

// Returns the table's blocks. Rows of one cell above the header are titles. `context` has the `tableLists` for measureCell,
// the `legendHues` for labelCells, and `readCell(cell, row)`, which returns a cell's `blocks` and `shading`.
export function readTable(table, context) {
  const offsets = listGridOffsets(table);
  const rows = readRows(table, offsets, context);
  const columns = selectColumns(rows, offsets);
  const headerIndex = rows.findIndex((cells) => columns.length > 1 && assignColumns(cells, columns).some((index) => index !== 0));
  const blocks = rows.slice(0, headerIndex < 0 ? rows.length : headerIndex).flatMap(([cell]) => cell.blocks);
  if (headerIndex >= 0) blocks.push(formatGrid(rows.slice(headerIndex), columns, offsets, context.legendHues));
  const children = [table, ...listChildren(table, "tr")].flatMap((element) => element.children);
  if (children.some(({localName}) => !KNOWN_CHILDREN.has(localName))) blocks.push({text: markUnreadable("part of a table")});
  return blocks;
}

// Marks the incomplete rows of tables that are typed with tabs. The number of tabs locates a value only if all rows
// have the same tab stops, and one for each tab.
export function markTabbedRows(blocks) {
  const listFields = ({text}) => text.trim().split(/\s*\t\s*/);
  for (const rows of groupAdjacent(blocks, ({text, tabStops}) => Boolean(tabStops) && text.includes("\t") && !text.includes("\n"))) {
    if (!rows[0].tabStops || !rows[0].text.includes("\t")) continue;
    const fullRow = rows.reduce((widest, row) => (listFields(row).length > listFields(widest).length ? row : widest));
    const columnCount = listFields(fullRow).length;
    for (const row of columnCount > 2 ? rows : []) {
      const isLocated = String(row.tabStops) === String(fullRow.tabStops) && row.tabStops.length >= columnCount - 1;
      const hasNumber = listFields(row).slice(1).some((field) => /^[-−–+<>]?\d/.test(field));
      if (!isLocated && hasNumber && listFields(row).length < columnCount) row.text += ` ${COLUMNS_UNCLEAR}`;
    }
  }
  return blocks;
}
