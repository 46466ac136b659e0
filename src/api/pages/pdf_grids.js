// Finds the tables whose cells have borders. Their rules give the rows and columns, and the merged cells.

import {findCommonColor} from "./document_colors.js";
import {ROWS_UNCLEAR, groupAdjacent, isHeader, isValue} from "./document_text.js";
import {formatChunk} from "./pdf_chunks.js";
import {findShading} from "./pdf_colors.js";
import {containsPoint, getCenter, getHeight, getWidth, listConnectedBoxes, uniteBoxes} from "./pdf_geometry.js";
import {listLines} from "./pdf_lines.js";
import {formatCells, getRowFont, isRowList, listRows, measureFirstWord} from "./pdf_rows.js";

// These distances are in points. A double border is one border.
const MAX_RULE_GAP = 2.5;
const MAX_BORDER_WIDTH = 4.5;
const MAX_SPACER_WIDTH = 9;
const MAX_CELL_COUNT = 20_000;
// In font sizes.
const MAX_CELL_LINE_DISTANCE = 1.4;
const MAX_HEADER_DISTANCE = 0.8;

const listFragments = (lines) => lines.flatMap(({fragments}) => fragments);

// A border has the range of its positions in `min` and `max`, and the `spans` that its rules cover along it.
function listBorders(segments, limits) {
  const borders = [];
  for (const {position, span} of [...segments, ...limits.map((limit) => ({position: limit}))].sort((a, b) => a.position - b.position)) {
    if (!(position - borders.at(-1)?.min <= MAX_BORDER_WIDTH)) borders.push({min: position, spans: []});
    borders.at(-1).max = position;
    if (span) borders.at(-1).spans.push(span);
  }
  for (const border of borders) border.spans.sort((a, b) => a[0] - b[0]);
  return borders;
}

// Whether `border` is drawn all the way between the crossing borders `from` and `to`.
function isDrawn({spans}, from, to) {
  let end = from.max;
  for (const span of spans) if (span[0] <= end + MAX_RULE_GAP) end = Math.max(end, span[1]);
  return end > from.max && end >= to.min - MAX_RULE_GAP;
}

// An underline or a box in a cell is no border, because it does not reach from one border to the next.
function selectBorders(borders, crossingBorders) {
  const separatesCells = (border) => crossingBorders.slice(1).some((to, index) => to.min - crossingBorders[index].max > MAX_SPACER_WIDTH && isDrawn(border, crossingBorders[index], to));
  return borders.filter((border, index) => index === 0 || index === borders.length - 1 || separatesCells(border));
}

// Returns the grid's box, and its borders in `xs` and `ys`.
function createGrid(rules) {
  const box = uniteBoxes(rules);
  const listSegments = (isVertical) => rules.filter((rule) => getHeight(rule) > getWidth(rule) === isVertical).map((rule) => {
    return {position: getCenter(rule)[isVertical ? 0 : 1], span: isVertical ? [rule.top, rule.bottom] : [rule.left, rule.right]};
  });
  const [xs, ys] = [listBorders(listSegments(true), [box.left, box.right]), listBorders(listSegments(false), [box.top, box.bottom])];
  if (xs.length < 3 || xs.length * ys.length > MAX_CELL_COUNT) return {...box, xs: [], ys: []};
  const selectedYs = selectBorders(ys, xs);
  return {...box, xs: selectBorders(xs, selectedYs), ys: selectedYs};
}

const findInterval = (borders, position) => Math.min(Math.max(borders.findIndex(({min}) => position < min) - 1, 0), borders.length - 2);

// Returns for each row and column its merged cell, which has its `rows`, `columns` and `chunks`.
function mergeCells({xs, ys}) {
  const cells = ys.slice(1).map(() => []);
  cells.forEach((rowCells, row) => xs.slice(1).forEach((_, column) => {
    if (rowCells[column]) return;
    const cell = {rows: [row], columns: [column], chunks: []};
    for (let next = column + 1; next < xs.length - 1 && !rowCells[next] && !isDrawn(xs[next], ys[row], ys[row + 1]); ++next) cell.columns.push(next);
    const isOpenAbove = (next) => cell.columns.every((index) => !isDrawn(ys[next], xs[index], xs[index + 1]) && (index === column || !isDrawn(xs[index], ys[next], ys[next + 1])));
    for (let next = row + 1; next < ys.length - 1 && isOpenAbove(next); ++next) cell.rows.push(next);
    for (const rowIndex of cell.rows) for (const columnIndex of cell.columns) cells[rowIndex][columnIndex] = cell;
  }));
  return cells;
}

// Returns the lines of a merged cell that belong to its `row` and `column`. It is several cells without borders if
// its text is spread over its columns or rows, and otherwise its text applies to all of them.
function selectCellLines(cell, row, column, {xs, ys}, chunks) {
  const findColumn = (fragment) => findInterval(xs, getCenter(fragment)[0]);
  const findRow = ({baseline, size}) => findInterval(ys, baseline - 0.3 * size);
  const rowGroups = groupAdjacent(cell.lines, findRow);
  // The lines of one cell are painted without another cell's text between them.
  const isInterrupted = (above, below) => chunks.some((chunk) => !chunk.isOverlay && chunk.order > above.fragments[0].order && chunk.order < below.fragments[0].order && !cell.chunks.includes(chunk));
  const areApart = (above, below) => below.baseline - above.baseline > MAX_CELL_LINE_DISTANCE * below.size || [above, below].every((line) => isValue(line.fragments[0])) || isInterrupted(above, below);
  const hasRows = rowGroups.length > 1 && rowGroups.slice(1).every((group, index) => areApart(rowGroups[index].at(-1), group[0]));
  const hasColumns = cell.lines.some(({fragments}) => new Set(fragments.map(findColumn)).size > 1);
  const lines = cell.lines.filter((line) => !hasRows || findRow(line) === row);
  for (const fragment of listFragments(lines)) fragment.spansRows = !hasRows && cell.rows.length > 1;
  // A title across the whole table is given once.
  if (!hasColumns) return cell.columns.length === xs.length - 1 && column > 0 ? [] : lines;
  return lines.map((line) => ({...line, fragments: line.fragments.filter((fragment) => findColumn(fragment) === column)}));
}

// A body without rules between its rows is one band of the grid, and is split by its lines. The text of a cell that
// spans several bands belongs to each row.
function splitBand(cells, isBody, page) {
  const listOwnFragments = (lines) => listFragments(lines).filter(({spansRows}) => !spansRows);
  const fragments = cells.flatMap((lines, column) => listOwnFragments(lines).map((fragment) => ({...fragment, column})));
  const lines = groupAdjacent(fragments.sort((a, b) => a.baseline - b.baseline), ({baseline}) => Math.round(baseline)).map((group) => {
    return {baseline: group[0].baseline, size: group[0].size, fragments: group.sort((a, b) => a.left - b.left)};
  });
  const paintedFragments = fragments.filter(({isOverlay}) => !isOverlay).sort((a, b) => a.order - b.order);
  const isPaintedByLine = paintedFragments.slice(1).some(({column, baseline}, index) => column < paintedFragments[index].column && baseline > paintedFragments[index].baseline);
  const startsRow = ({fragments: [first, second]}) => second && !/^[\p{Ll}(]/u.test(first.text);
  const hasRows = (isPaintedByLine && (isBody || lines.filter(startsRow).length > 1)) || (isBody && lines.length > 2 && isRowList(lines));
  if (!hasRows || lines.length < 2) return [{cells: cells.map(listFragments)}];
  return listRows(lines, page.ruleIndex).map((row) => {
    const listCell = (cellLines, index) => [...listFragments(cellLines).filter(({spansRows}) => spansRows), ...listFragments(row.lines).filter(({column}) => column === index)];
    return {cells: cells.map(listCell), isUnclear: row.isUnclear};
  });
}

// A word processor breaks a number that is wider than its cell. Sets `freeWidth`, the room in its cell, and
// `spansColumns` for each fragment.
function detectFilledCells(cells, {xs}) {
  const entries = cells.flatMap(({lines, columns}) => {
    return listFragments(lines).map((fragment) => ({fragment, spansColumns: columns.length > 1, left: fragment.left - xs[columns[0]].max, right: xs[columns.at(-1) + 1].min - fragment.right}));
  });
  const padding = entries.reduce((min, {left, right}) => Math.min(min, left, right), Infinity);
  for (const {fragment, spansColumns, left, right} of entries) Object.assign(fragment, {spansColumns, freeWidth: left + right - 2 * padding});
}

// Whether `chunk` is the mark for rectangles that are only the shading of empty cells.
function isCellShading({rectangles}, {xs, ys}) {
  const isOnBorder = (borders, position) => borders.some(({min, max}) => position > min - MAX_RULE_GAP && position < max + MAX_RULE_GAP);
  const fillsCells = ({left, top, right, bottom}) => [left, right].every((x) => isOnBorder(xs, x)) && [top, bottom].every((y) => isOnBorder(ys, y));
  // Word paints the shading again behind each line of the cell.
  const cellRectangles = rectangles?.filter(fillsCells) ?? [];
  return rectangles?.every((rectangle) => cellRectangles.some((cell) => containsPoint(cell, getCenter(rectangle))));
}

// Returns the table, or null if the rules only frame text or other tables.
function buildGridTable(grid, chunks, page) {
  const cells = mergeCells(grid);
  for (const chunk of chunks.filter((other) => !isCellShading(other, grid))) cells[findInterval(grid.ys, getCenter(chunk)[1])][findInterval(grid.xs, getCenter(chunk)[0])].chunks.push(chunk);
  const distinctCells = [...new Set(cells.flat())];
  for (const cell of distinctCells) cell.lines = listLines(cell.chunks, page);
  detectFilledCells(distinctCells, grid);
  const bands = cells.map((rowCells, row) => rowCells.map((cell, column) => selectCellLines(cell, row, column, grid, chunks)));
  const hasInnerColumns = (lines) => lines.filter(({fragments}) => fragments.length > 1).length > 1;
  const innerColumnCount = (column) => bands.flatMap((band) => band[column]).filter(({fragments}) => fragments.length > 1).length;
  const hasBorderlessColumns = grid.xs.slice(1).some((_, column) => innerColumnCount(column) > Math.max(bands.length / 2, 1));
  if (distinctCells.filter((cell) => cell.chunks.length > 0).length < 2 || hasBorderlessColumns || bands.flat().some(hasInnerColumns)) return null;
  const lineCounts = bands.map((band) => Math.max(...band.map(({length}) => length)));
  const lineCount = lineCounts.reduce((sum, count) => sum + count);
  // The space between separate borders is no column.
  const columnIndexes = [...grid.xs.slice(1).keys()].filter((index) => grid.xs[index + 1].min - grid.xs[index].max > MAX_SPACER_WIDTH || cells.some((row) => row[index].columns.length === 1 && row[index].chunks.length > 0));
  const isSpacerRow = (index) => grid.ys[index + 1].min - grid.ys[index].max < MAX_BORDER_WIDTH;
  const columns = columnIndexes.map((index) => ({left: grid.xs[index].max, right: grid.xs[index + 1].min}));
  const rows = bands.flatMap((band, index) => {
    if (lineCounts[index] === 0 || isSpacerRow(index)) return [];
    const bandRows = splitBand(columnIndexes.map((column) => band[column]), lineCounts[index] >= lineCount / 2, page);
    return bandRows.map((row) => {
      const {texts, isUnclear} = formatCells(row.cells);
      const {top, bottom} = bandRows.length > 1 ? uniteBoxes(row.cells.flat().filter(({spansRows}) => !spansRows)) : {top: grid.ys[index].max, bottom: grid.ys[index + 1].min};
      const colors = row.cells.map((fragments, column) => ({textColor: findCommonColor(fragments), shading: findShading({...columns[column], top, bottom}, page.fillIndex)}));
      const widths = row.cells.map((fragments) => fragments[0] && {firstWord: measureFirstWord(fragments[0]), free: fragments.at(-1).freeWidth});
      return {texts, colors, widths, font: getRowFont(row.cells), mark: isUnclear || row.isUnclear ? ROWS_UNCLEAR : undefined};
    });
  });
  return {columns, rows};
}

// Returns those of `outerChunks` that are beside `grid` and are painted between its `innerChunks`, as the cells of its rows are.
function listOuterCells(grid, innerChunks, outerChunks) {
  const orders = innerChunks.filter(({isOverlay}) => !isOverlay).map(({order}) => order).sort((a, b) => a - b);
  return outerChunks.filter((chunk) => chunk.order > orders[0] && chunk.order < orders.at(-1) && chunk.baseline > grid.top && chunk.top < grid.bottom);
}

// Whether `outerCells` are notes to the right of a few rows of the body. Otherwise they are a column without borders.
function areRowNotes(outerCells, {right, ys}) {
  const rowIndexes = new Set(outerCells.map((chunk) => findInterval(ys, getCenter(chunk)[1])));
  return outerCells.every(({left}) => left > right) && !rowIndexes.has(0) && rowIndexes.size < (ys.length - 1) / 2;
}

// Returns `grid` with another column, which has all borders and encloses `notes`.
function appendNoteColumn(grid, notes) {
  const right = uniteBoxes(notes).right + MAX_SPACER_WIDTH;
  const createBorder = (min, max) => ({min, max, spans: [[grid.top, grid.bottom]]});
  const xs = [...grid.xs.slice(0, -1), createBorder(grid.xs.at(-1).min, grid.xs.at(-1).max), createBorder(right, right)];
  return {...grid, right, xs, ys: grid.ys.map((border) => ({...border, spans: [...border.spans, [grid.right, right]]}))};
}

// Whether the table's header stands directly on the top border of `grid`. A form's line, as "Date: 12 May", is none unless it
// labels each column of a row of values. Nor is a line that omits a column after the first, above a row that has a heading for each.
function hasOuterHeader(grid, innerChunks, outerChunks, page) {
  const isAbove = (chunk) => chunk.baseline < grid.top && grid.top - chunk.baseline < MAX_HEADER_DISTANCE * chunk.size && chunk.left > grid.left && chunk.right < grid.right;
  const headings = listFragments(listLines(outerChunks.filter(isAbove), page));
  const isInOneColumn = ({left, right}) => findInterval(grid.xs, left) === findInterval(grid.xs, right);
  if (headings.length < Math.max(grid.xs.length - 2, 2) || !headings.every(isInOneColumn)) return false;
  const firstRow = listFragments(listLines(innerChunks.filter((chunk) => getCenter(chunk)[1] < grid.ys[1].min), page));
  const fillsColumns = (fragments) => grid.xs.slice(2).every((_, index) => fragments.some(({left}) => findInterval(grid.xs, left) === index + 1));
  const isFormLine = headings.every(({text}) => /\p{L}: \S/u.test(text));
  if (isFormLine) return fillsColumns(headings) && !isHeader(firstRow.map(({text}) => text));
  return fillsColumns(headings) || !fillsColumns(firstRow) || firstRow.some(isValue);
}

// Whether `other` is a separate table beside `grid`, which a spreadsheet paints row by row. Two blocks are one table
// if only a spacer separates them, or if the right one has only values in place of the names of its rows.
function isNeighborTable(other, grid, chunks) {
  const [first, second] = [grid, other].sort((a, b) => a.left - b.left);
  const sharesRows = other.ys.filter((border) => grid.ys.some(({min}) => Math.abs(border.min - min) < MAX_RULE_GAP)).length > 1;
  if (!sharesRows || second.left - first.right <= MAX_SPACER_WIDTH) return false;
  const firstColumn = {...second, top: second.ys[1].max, right: second.xs[1].min};
  const cells = chunks.filter((chunk) => containsPoint(firstColumn, getCenter(chunk)));
  return cells.length === 0 || !cells.every((chunk) => isValue({text: formatChunk(chunk)}));
}

// Returns the `table`, which is also a box with an `order`, and the set of its `chunks`. Returns null
// if `grid` encloses no table, or only a part of one.
function readGrid(grid, chunks, grids, page) {
  const isInside = (box, chunk) => containsPoint(box, getCenter(chunk));
  const innerChunks = chunks.filter((chunk) => isInside(grid, chunk));
  if (innerChunks.length < 2) return null;
  const neighborGrids = grids.filter((other) => isNeighborTable(other, grid, chunks));
  const outerChunks = chunks.filter((chunk) => !chunk.isOverlay && ![grid, ...neighborGrids].some((box) => isInside(box, chunk)));
  const isBeyondNeighbor = (chunk) => neighborGrids.some((other) => other.left > grid.right && chunk.left > other.right && chunk.baseline > other.top && chunk.top < other.bottom);
  const outerCells = listOuterCells(grid, innerChunks, outerChunks).filter((chunk) => !isBeyondNeighbor(chunk));
  if (!areRowNotes(outerCells, grid) || hasOuterHeader(grid, innerChunks, outerChunks, page)) return null;
  const fullGrid = outerCells.length > 0 ? appendNoteColumn(grid, outerCells) : grid;
  const tableChunks = [...innerChunks, ...outerCells];
  const table = buildGridTable(fullGrid, tableChunks, page);
  const {left, top, right, bottom} = fullGrid;
  // The table's next page may lack the notes, so `columns` omits them.
  return table && {table: {...table, columns: table.columns.filter((column) => column.left < grid.right - MAX_BORDER_WIDTH), left, top, right, bottom, ys: grid.ys, order: innerChunks[0].order}, chunks: new Set(tableChunks)};
}

// Returns the `tables`, each also a box with an `order`, and the `chunks` outside them. A grid within another one's
// cell is a part of that cell.
export function extractGrids(chunks, rules, page) {
  const grids = listConnectedBoxes(rules, MAX_RULE_GAP).filter(({length}) => length > 2).map(createGrid).filter(({xs, ys}) => xs.length > 2 && ys.length > 1);
  const tables = [];
  let otherChunks = chunks;
  for (const grid of grids.sort((a, b) => getWidth(b) * getHeight(b) - getWidth(a) * getHeight(a))) {
    const result = readGrid(grid, otherChunks, grids, page);
    if (!result) continue;
    tables.push(result.table);
    otherChunks = otherChunks.filter((chunk) => !result.chunks.has(chunk));
  }
  return {tables, chunks: otherChunks};
}
