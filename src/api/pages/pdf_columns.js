// Finds the tables among rows without a grid of rules, and each cell's column. A PDF has no empty cells, so they are
// restored from the positions, and a row whose columns are uncertain is marked.
// A table has its `columns`, each with `left` and `right`, and its `rows`, each with `texts`, `colors` and an optional `mark`.

import {findCommonColor, labelColors} from "./document_colors.js";
import {COLUMNS_UNCLEAR, ROWS_UNCLEAR, isHeader, isValue} from "./document_text.js";
import {findShading} from "./pdf_colors.js";
import {clusterHorizontally, overlapsHorizontally, uniteBoxes} from "./pdf_geometry.js";
import {formatCells, getRowFont} from "./pdf_rows.js";

// These distances are in font sizes.
const MAX_CLOSE_ROW_DISTANCE = 3;
const MAX_ROW_DISTANCE = 10;
const MAX_GRID_ROW_DISTANCE = 1.7; // Of a baseline from the border above it.
const MAX_ALIGNMENT_ERROR = 0.3;
// Of a distance between rows to the usual one.
const MAX_ROW_DISTANCE_RATIO = 1.45;
const MAX_HEADING_LENGTH = 40;
const MIN_EXPLANATION_WORD_COUNT = 6;
const DOT_LEADER = /\.{5}|(\. ){3}\./;
const DATE = /\b\d\d?\b\D+(19|20)\d\d\b|\b(19|20)\d\d-\d\d-\d\d\b|\b\d\d?\/\d\d?\/\d\d\b/;

const listOverlapping = (cell, others) => others.filter((other) => overlapsHorizontally(cell, other));
const listTexts = ({cells}) => cells.map(({fragments}) => fragments[0].text);
const getFont = ({cells}) => getRowFont(cells.map(({fragments}) => fragments));

function measureDistance(above, below) {
  return (below.lines[0].baseline - above.lines.at(-1).baseline) / below.lines[0].size;
}

function spansColumns(cell, rows) {
  return rows.some(({cells}) => listOverlapping(cell, cells).length > 1);
}

// Whether each cell of `row` lies in exactly one of the columns of `rows`.
function isAligned(row, rows) {
  const fitsColumn = (cell) => !spansColumns(cell, rows) && rows.some(({cells}) => listOverlapping(cell, cells).length > 0);
  return row.cells.every(fitsColumn) && !rows.some(({cells}) => cells.some((cell) => spansColumns(cell, [row])));
}

// An entry of a table of contents has a leader and one number, at any indentation.
function isContentsEntry(row) {
  const texts = listTexts(row);
  return texts.some((text) => DOT_LEADER.test(text)) && texts.slice(1).filter((text) => isValue({text})).length <= 1;
}

// A single cell to the right of the first column is a row with empty cells.
function extendsTable(rows, row) {
  const distance = measureDistance(rows.at(-1), row);
  const hasHeader = rows[0].cells.length > 2 && isHeader(listTexts(rows[0]));
  if (distance > MAX_ROW_DISTANCE || (isContentsEntry(row) && !hasHeader)) return false;
  if (row.cells.length > 1) return true;
  const [cell] = row.cells;
  const usualDistance = rows.length > 1 ? MAX_ROW_DISTANCE_RATIO * measureDistance(rows.at(-2), rows.at(-1)) : MAX_CLOSE_ROW_DISTANCE;
  return distance < usualDistance && isAligned(row, rows) && rows.every(({cells}) => cell.left > cells[0].right || cells[0].left > rows[0].cells[0].right);
}

// Splits adjacent rows at an unusual distance, if a header or other columns follow it.
function splitTables(rows) {
  const distances = rows.slice(1).map((row, index) => measureDistance(rows[index], row));
  const tables = [[rows[0]]];
  distances.forEach((distance, index) => {
    const neighbors = [distances[index - 1], distances[index + 1]].filter(Boolean);
    const [above, row] = [tables.at(-1), rows[index + 1]];
    const isUnusual = distance > MAX_ROW_DISTANCE_RATIO * (neighbors.length > 0 ? Math.min(...neighbors) : MAX_CLOSE_ROW_DISTANCE);
    const hasConflict = above.some(({cells}) => cells.some((cell) => spansColumns(cell, [row]))) || row.cells.some((cell) => spansColumns(cell, above));
    const followsHeader = above.length === 1 && isHeader(listTexts(above[0])) && !isHeader(listTexts(row));
    const followsRunningHead = above.length === 1 && above[0].cells.length < row.cells.length - 1;
    const startsTable = hasConflict || followsRunningHead || (!followsHeader && (isHeader(listTexts(row)) || !isAligned(row, above)));
    if (isUnusual && startsTable) tables.push([]);
    tables.at(-1).push(row);
  });
  return tables;
}

function measureColumns(rows) {
  return clusterHorizontally(rows.flatMap(({cells}) => cells.filter((cell) => !spansColumns(cell, rows))));
}

// Whether the first heading, which overlaps no cell of `body`, is centered over the first column. It may also
// belong to an empty column after an empty corner.
function isCenteredCorner({cells: [first, ...others]}, body) {
  const cells = body.flatMap((row) => row.cells);
  const isCenteredOver = (heading, cell) => Math.abs(heading.left + heading.right - cell.left - cell.right) < 2;
  const isLeftAligned = others.some((heading) => cells.some((cell) => Math.abs(heading.left - cell.left) < 0.5 && !isCenteredOver(heading, cell)));
  const columnRight = first.left + first.right - Math.min(...cells.map(({left}) => left));
  return !isLeftAligned && [...others, ...cells].every(({left}) => left < first.left || left > columnRight);
}

// A centered heading need not overlap the values of its column. Returns the columns of `body`, each widened to its
// heading, if the headings lie in their order. The first column may lack one.
function matchHeader({cells}, body) {
  const columns = measureColumns(body);
  const offset = columns.length - cells.length;
  if (offset < 0 || offset > 1) return undefined;
  if (offset === 0 && !overlapsHorizontally(cells[0], columns[0]) && !isCenteredCorner({cells}, body)) return undefined;
  const widenedColumns = columns.map((column, index) => {
    const {left, right} = cells[index - offset] ?? column;
    return {left: Math.min(left, column.left), right: Math.max(right, column.right)};
  });
  return clusterHorizontally(widenedColumns).length === columns.length ? widenedColumns : undefined;
}

// Returns the `columns`, without any that may be a part of its neighbor: one that has no heading, and no row in
// common with that neighbor.
function findColumns(rows) {
  const columns = measureColumns(rows);
  const leadingRows = rows.slice(0, Math.max(rows.findIndex(({cells}) => cells.some(({fragments}) => fragments.some(({text}) => /(^| )\d/.test(text)))), 1));
  const header = leadingRows.reduce((best, row) => (row.cells.length > best.cells.length ? row : best));
  const hasCell = ({cells}, column) => listOverlapping(column, cells).length > 0;
  const isDoubtful = (column, index) => index > 0 && !leadingRows.some((row) => hasCell(row, column)) &&
    [columns[index - 1], columns[index + 1]].some((other) => other && !rows.some((row) => hasCell(row, column) && hasCell(row, other)));
  const hasOnlyHeading = (column) => rows.every((row) => leadingRows.includes(row) || !hasCell(row, column));
  const hasCenteredCorner = columns.length > 2 && !hasCell(header, columns[0]) && hasOnlyHeading(columns[1]) && isCenteredCorner(header, rows.slice(leadingRows.length));
  if (hasCenteredCorner) columns.splice(0, 2, {left: columns[0].left, right: columns[1].right});
  if (!columns.some(isDoubtful)) return columns;
  const matchedColumns = isHeader(listTexts(header)) && matchHeader(header, rows.slice(leadingRows.length));
  return matchedColumns || columns.filter((column, index) => !isDoubtful(column, index));
}

// A short heading over several columns overlaps only some of them, or none. Returns the indexes of the `columns` on which
// `heading` is centered, or none if that is uncertain. `headings` are the cells of its row.
function locateUpperHeading(heading, headings, columns) {
  const overlapped = listOverlapping(heading, columns);
  const isFree = (column) => column && column !== columns[0] && listOverlapping(column, headings).every((other) => other === heading);
  const [first, last] = [columns.findIndex(({right}) => right > heading.left), columns.findLastIndex(({left}) => left < heading.right)];
  const tolerance = MAX_ALIGNMENT_ERROR * heading.fragments[0].size;
  const isCentered = (span) => Math.abs(span[0].left + span.at(-1).right - heading.left - heading.right) < 2 * tolerance;
  const isAtEdge = ["left", "right"].some((side) => overlapped.some((column) => Math.abs(column[side] - heading[side]) < tolerance));
  const isOwnSpan = overlapped.length > 0 && (isAtEdge || isCentered(overlapped) || ![columns[first - 1], columns[last + 1]].some(isFree));
  const spans = isOwnSpan ? [overlapped] : [...columns.keys()].flatMap((start) => columns.slice(start + 1).map((_, index) => columns.slice(start, start + index + 2)));
  const matches = spans.filter((span) => isOwnSpan || (span.every(isFree) && isCentered(span)));
  return matches.length === 1 ? matches[0].map((column) => columns.indexOf(column)) : [];
}

// Returns the column of each cell, or null if one is uncertain. A heading may span columns that have `lowerHeadings`.
function locateCells({cells}, columns, lowerHeadings) {
  const locateCell = (cell) => listOverlapping(cell, columns).map((column) => columns.indexOf(column));
  const indexes = cells.map((cell) => (lowerHeadings.length > 0 ? locateUpperHeading(cell, cells, columns) : locateCell(cell)));
  const isDistinct = new Set(indexes.flat()).size === indexes.flat().length;
  const hasLowerHeading = (index) => listOverlapping(columns[index], lowerHeadings).length > 0;
  return isDistinct && indexes.every((span) => span.length === 1 || (span.length > 1 && span.every(hasLowerHeading))) ? indexes : null;
}

// The order decides in a row with a cell for each heading, none of which is under another heading, and in a list of
// labels with one value each.
function isFullRow({cells}, rows, columns) {
  const headings = rows[0].cells;
  if (rows.some((row) => row.cells.length > cells.length) || !overlapsHorizontally(cells[0], headings[0])) return false;
  const isLabelList = cells.length === 2 && rows.every((row) => /:$/.test(listTexts(row)[0]) || isHeader(listTexts(row)));
  const isInOrder = cells.every((cell, index) => listOverlapping(cell, headings).every((heading) => heading === headings[index]));
  return isLabelList || (isHeader(listTexts(rows[0])) && headings.length === cells.length && cells.length >= columns.length && isInOrder);
}

// The values of a form have their labels beside them.
function hasLabels(texts) {
  return texts.filter((text) => /\p{L}\)?:( |$)|[☐☑☒] \p{L}/u.test(text)).length > 1;
}

// The same holds for a term with its explanation.
function needsNoColumns(texts) {
  return hasLabels(texts) || (texts.length === 2 && texts[1].split(" ").length >= MIN_EXPLANATION_WORD_COUNT);
}

// A merged cell is centered on all its columns. Returns whether a cell of `row` beside an empty one lacks the
// alignment that the other cells of its column share.
function maySpanColumns(row, rows, columns) {
  const isEmpty = (column) => column && listOverlapping(column, row.cells).length === 0;
  return row !== rows[0] && columns.some((column, index) => {
    const [cell] = listOverlapping(column, row.cells);
    if (!cell || index === 0 || !((index > 1 && isEmpty(columns[index - 1])) || isEmpty(columns[index + 1]))) return false;
    const others = rows.slice(1).flatMap(({cells}) => (cells.length > row.cells.length ? listOverlapping(column, cells) : []));
    const tolerance = MAX_ALIGNMENT_ERROR * row.lines[0].size;
    const isAlignedWith = (first, boxes) => [({left}) => left, ({right}) => right, ({left, right}) => (left + right) / 2].some((getEdge) => boxes.every((box) => Math.abs(getEdge(box) - getEdge(first)) < tolerance));
    const sharesStart = rows.some((other) => other !== row && other.cells.some(({left}) => Math.abs(left - cell.left) < 0.1 * tolerance));
    return others.length > 0 && !sharesStart && isAlignedWith(others[0], others) && !isAlignedWith(cell, others);
  });
}

// It may also be aligned like a single cell. Returns whether `row` has one phrase without a number in place of several values, in a table
// whose other rows have a value in each of those columns.
function mayReplaceValues(row, rows, columns) {
  const getText = ({cells}, column) => listOverlapping(column, cells)[0]?.fragments.map(({text}) => text).join(" ") ?? "";
  const otherRows = rows.slice(1).filter(({cells}) => cells.length > row.cells.length);
  const valueColumns = columns.slice(1).filter((column) => otherRows.every((other) => isValue({text: getText(other, column)})));
  const texts = valueColumns.map((column) => getText(row, column));
  const isPhrase = (text) => /\p{L}{2}/u.test(text) && !/\d/.test(text);
  // The label of a total starts its row directly before the value, and a row of units has several phrases without a gap.
  const labelIndex = texts.findIndex(Boolean);
  const isTotal = !getText(row, columns[0]) && row.cells.length === 2 && isValue({text: texts[labelIndex + 1] ?? ""});
  const hasUnits = row === rows[1] && texts.filter(isPhrase).length > 1 && texts.slice(labelIndex).every((text) => /^[^\d ]+$/.test(text));
  return row !== rows[0] && !isTotal && !hasUnits && otherRows.length > 0 && texts.some((text, index) => isPhrase(text) && (texts[index - 1] === "" || texts[index + 1] === ""));
}

// It is also centered on all its rows. Returns whether a cell of `row` lies between the baselines of two rows, which
// have no other text in its column.
function maySpanRows(row, rows) {
  const [above, below] = [-1, 1].map((offset) => rows[rows.indexOf(row) + offset]);
  const hasRoomFor = (cell, other) => other?.cells.length > 1 && listOverlapping(cell, other.cells).length === 0;
  if (row === rows[0] || row.cells.some(({fragments}) => fragments.length > 1 || fragments[0].isOverlay)) return false;
  if (row.lines.length > 1) return row.cells.some((cell) => cell.fragments[0].baseline > row.lines[0].baseline + row.lines[0].size / 2 && hasRoomFor(cell, below));
  if (!row.cells.every((cell) => hasRoomFor(cell, above) && hasRoomFor(cell, below))) return false;
  const distances = rows.slice(1).flatMap((other, index) => (other === row || other === below ? [] : [Math.abs(measureDistance(rows[index], other))]));
  return measureDistance(above, below) < MAX_ROW_DISTANCE_RATIO * Math.min(...distances);
}

function formatRow(row, rows, columns, fillIndex) {
  const {texts, isUnclear} = formatCells(row.cells.map(({fragments}) => fragments));
  const colors = row.cells.map(({fragments}) => ({textColor: findCommonColor(fragments), shading: findShading(fragments[0], fillIndex)}));
  const mark = row.isUnclear || isUnclear || maySpanRows(row, rows) ? ROWS_UNCLEAR : undefined;
  const isUpperHeader = row === rows[0] && !needsNoColumns(texts) && rows.length > 2 && [texts, listTexts(rows[1])].every((headings) => isHeader(headings) && headings.every(({length}) => length <= MAX_HEADING_LENGTH));
  if (rows.every((other) => hasLabels(listTexts(other)))) return {texts, colors, mark};
  const indexes = locateCells(row, columns, isUpperHeader ? rows[1].cells : []);
  if (!indexes) return {texts, colors, mark: needsNoColumns(texts) || isFullRow(row, rows, columns) ? mark : COLUMNS_UNCLEAR};
  const cellIndexes = columns.map((_, index) => indexes.findIndex((span) => span.includes(index)));
  const {top, bottom} = uniteBoxes(row.lines[0].fragments);
  return {
    texts: cellIndexes.map((index) => texts[index] ?? ""),
    colors: cellIndexes.map((index, column) => colors[index] ?? {shading: findShading({...columns[column], top, bottom}, fillIndex)}),
    mark: maySpanColumns(row, rows, columns) || mayReplaceValues(row, rows, columns) ? COLUMNS_UNCLEAR : mark,
  };
}

function buildTable(rows, fillIndex, contextRows = []) {
  const allRows = [...contextRows, ...rows];
  const columns = findColumns(allRows);
  return {columns, rows: rows.map((row) => ({...formatRow(row, allRows, columns, fillIndex), font: getFont(row), sourceRow: row})), sourceRows: allRows.length > 60 ? [...allRows.slice(0, 10), ...allRows.slice(-50)] : allRows};
}

// Rows without a header may continue `previous` after a subheading or a page break, and lack one of its columns.
// If they have values but do not fit it, they are marked.
function continueTable(rows, fillIndex, previous) {
  const table = buildTable(rows, fillIndex);
  if (!previous?.sourceRows || isHeader(listTexts(rows[0]), [previous.sourceRows.at(-1), ...rows.slice(1)].flatMap((row) => listTexts(row).slice(1)))) return table;
  const continuation = buildTable(rows, fillIndex, previous.sourceRows);
  const fits = continuation.columns.length === previous.columns.length && continuation.rows.every(({mark}) => mark !== COLUMNS_UNCLEAR);
  if (fits) return continuation;
  if (!previous.isOpen || rows.length < 2 || table.columns.length >= previous.columns.length) return table;
  return {...table, rows: table.rows.map((row) => ({...row, mark: COLUMNS_UNCLEAR}))};
}

// The color of a whole line in another font than the body's is that of a heading or a caption, so it gets no label yet.
// Returns the line's `text` and that `headingColor`.
function formatLine({cells}) {
  const {texts} = formatCells(cells.map(({fragments}) => fragments));
  const findColor = ({fragments}) => (fragments[0].glyphs.some(({hasBodyFont}) => hasBodyFont) ? findCommonColor(fragments) : undefined);
  const headingColor = cells.length === 1 && !findColor(cells[0]) ? findCommonColor(cells[0].fragments) : undefined;
  return {text: texts.map((text, index) => labelColors(text, {textColor: findColor(cells[index])})).join(" | "), headingColor};
}

// Whether `line`, a row of one cell, may be a heading of some columns of the table that has `rows`. It then stands directly above
// the header in the same font, and starts with a later column or is centered on later columns, but not on the table.
function mayHeadColumns(line, rows) {
  const [{cells: [cell]}, [header]] = [line, rows];
  if (rows.length < 3 || !isHeader(listTexts(header)) || rows.every((row) => isHeader(listTexts(row))) || getFont(line) !== getFont(header) || DATE.test(listTexts(line)[0])) return false;
  const columns = measureColumns(rows);
  const tolerance = MAX_ALIGNMENT_ERROR * line.lines[0].size;
  const isCentered = (first, last) => Math.abs(first.left + last.right - cell.left - cell.right) < 2 * tolerance;
  const isClose = measureDistance(line, header) < MAX_ROW_DISTANCE_RATIO * measureDistance(rows[1], rows[2]);
  const startsSpan = (first, index) => index > 0 && (Math.abs(first.left - cell.left) < tolerance || columns.slice(index).some((last) => isCentered(first, last)));
  return isClose && columns.some(startsSpan) && cell.left > columns[0].right && cell.right < columns.at(-1).right + tolerance && !isCentered(columns[0], columns.at(-1));
}

// Whether `row` lies within the width of `table`, which has a grid, and is no line of a form.
function mayBelongToGrid(row, table) {
  return row.cells[0].left > table.left && row.cells.at(-1).right < table.right && !listTexts(row).some((text) => /\p{L}:( |$)/u.test(text) || DATE.test(text));
}

// Whether `row`, which has no borders, stands directly on `table` and may have headings of its later columns. A single cell
// then has the header's font, and is not centered on the table.
export function mayHeadGridColumns(row, table) {
  const [{left, right}] = row.cells;
  const {baseline, size} = row.lines.at(-1);
  const isTitle = row.cells.length === 1 && (getFont(row) !== table.rows[0].font || Math.abs(left + right - table.left - table.right) < size);
  return baseline < table.top && table.top - baseline < size && left > table.columns[0].right && !isTitle && mayBelongToGrid(row, table);
}

// Whether `row` has only a label and its value, as an invoice's total has, below the last two columns of `table`.
export function isLabeledTotal({cells}, {columns}) {
  const endsInColumn = (cell, column) => cell.right > column?.left && cell.right < column.right;
  return cells.length === 2 && /^\p{L}/u.test(cells[0].fragments[0].text) && endsInColumn(cells[0], columns.at(-2)) && endsInColumn(cells[1], columns.at(-1));
}

// Whether `row`, which has no borders, has a value and stands directly below `table`, as a further row does.
export function mayContinueGrid(row, table) {
  const {baseline, size} = row.lines[0];
  const hasValue = row.cells.some(({left, fragments}) => left > table.columns[0].right && isValue(fragments[0]));
  return baseline > table.bottom && baseline - table.bottom < MAX_GRID_ROW_DISTANCE * size && hasValue && mayBelongToGrid(row, table);
}

// Returns a block for each table and for each other row, with its `top`. Such a row's block has its `text`, and the row in `sourceLine`.
// `context.table` is the last table before them, if any, and is updated. No table continues across one of `gridTables`.
export function listBlocks(rows, fillIndex, context, gridTables = []) {
  const hasGridBetween = (above, below) => gridTables.some(({top, bottom}) => above.lines.at(-1).baseline < top && below.lines[0].baseline > bottom);
  const groups = [];
  for (const row of rows) {
    const group = groups.at(-1);
    if (group?.isTable && !hasGridBetween(group.rows.at(-1), row) && extendsTable(group.rows, row)) group.rows.push(row);
    else groups.push({rows: [row], isTable: row.cells.length > 1 && !isContentsEntry(row)});
  }
  return groups.flatMap(({rows: groupRows, isTable}, index) => (isTable ? splitTables(groupRows) : [groupRows]).map((tableRows) => {
    const top = tableRows[0].lines[0].baseline;
    if (!isTable) {
      const line = formatLine(tableRows[0]);
      const isUnclear = tableRows[0].cells.length === 1 && groups[index + 1]?.isTable && mayHeadColumns(tableRows[0], splitTables(groups[index + 1].rows)[0]);
      return {...line, top, sourceLine: tableRows[0], text: isUnclear ? `${line.text} ${COLUMNS_UNCLEAR}` : line.text};
    }
    const table = {...continueTable(tableRows, fillIndex, context.table), top};
    if (table.sourceRows.length > 1) context.table = table;
    return table;
  }));
}
