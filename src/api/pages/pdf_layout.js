// Turns what a page shows into its text: lines, and tables with " | " between the cells of a row.

import {labelCells, labelColors} from "./document_colors.js";
import {COLUMNS_UNCLEAR, ROWS_UNCLEAR, isHeader, isValue, removeNumbers} from "./document_text.js";
import {createChunk, formatChunk, labelFootnotes, listChunks} from "./pdf_chunks.js";
import {isLabeledTotal, listBlocks, mayContinueGrid, mayHeadGridColumns} from "./pdf_columns.js";
import {BoxIndex, getCenter, getHeight, overlapsHorizontally, transformBox, transformPoint, uniteBoxes} from "./pdf_geometry.js";
import {extractGrids} from "./pdf_grids.js";
import {GLYPH_HEIGHT} from "./pdf_interpreter.js";
import {listLines, splitFlows} from "./pdf_lines.js";
import {listRows} from "./pdf_rows.js";
import {extractTextBoxes} from "./pdf_text_boxes.js";

// The lines of a scan are not exactly horizontal.
const ANGLE_STEP_DEGREES = 5;
const DEFAULT_FONT_SIZE = 10;
// A taller picture is no part of a line. In points.
const MAX_INLINE_HEIGHT = 45;
const MAX_HEADER_ROW_COUNT = 3;

const findDirection = ({angle}) => (Math.round((angle * 180) / Math.PI / ANGLE_STEP_DEGREES) * ANGLE_STEP_DEGREES + 360) % 360;

// Returns the matrix that makes text of the direction `degrees` horizontal.
function createRotation(degrees) {
  const [cos, sin] = [Math.cos, Math.sin].map((evaluate) => evaluate((degrees * Math.PI) / 180));
  return [cos, -sin, sin, cos, 0, 0];
}

// Returns the `chunks` and `rules` in the coordinates of text with the direction `degrees`, and the `page` for listLines.
// It moves the boxes of `glyphs` to those coordinates.
function createFrame(degrees, glyphs, graphics) {
  const rotation = createRotation(degrees);
  const [rules, fills] = [graphics.rules, graphics.fills].map((boxes) => (degrees % 90 === 0 ? boxes.map((box) => ({...box, ...transformBox(rotation, box)})) : []));
  const uprightGlyphs = glyphs.map((glyph) => {
    const [left, baseline] = transformPoint(rotation, glyph.x, glyph.y);
    return Object.assign(glyph, {left, right: left + glyph.width, top: baseline - GLYPH_HEIGHT * glyph.size, bottom: baseline, baseline});
  });
  const ruleIndex = new BoxIndex(rules);
  const chunks = listChunks(uprightGlyphs, rules, ruleIndex);
  const spaceCount = glyphs.filter(({text}) => text === " ").length;
  // TeX separates words only by their positions.
  const omitsSpaces = chunks.flatMap((chunk) => chunk.glyphs.filter(({isSeparator}) => isSeparator)).length > 2 * spaceCount;
  return {degrees, rules, chunks, page: {ruleIndex, fillIndex: new BoxIndex(fills), hasSpaceGlyphs: spaceCount > 0 && !omitsSpaces, omitsSpaces}};
}

// Returns a chunk for `label`, a box with a text, on the baseline of the nearest text beside it.
function placeLabel(label, chunkIndex) {
  const {left, right, top, bottom, text, order, rectangles} = label;
  const middle = getCenter(label)[1];
  const measureDistance = (chunk) => Math.max(chunk.left - right, left - chunk.right, 0) + 10 * Math.abs(getCenter(chunk)[1] - middle);
  const [neighbor] = chunkIndex.findBoxes({left: left - 400, right: right + 400, top, bottom}).sort((a, b) => measureDistance(a) - measureDistance(b));
  const {baseline, size} = neighbor ?? {baseline: middle + 0.3 * DEFAULT_FONT_SIZE, size: DEFAULT_FONT_SIZE};
  const glyph = {left, right, top: Math.max(top, baseline - size), bottom: Math.min(bottom, baseline), baseline, size, text, order: order ?? Infinity};
  return {...createChunk(glyph), rectangles, isLabel: true, isOverlay: true, isTall: getHeight(label) > MAX_INLINE_HEIGHT && !label.isHeading};
}

// A line of cells directly above `table`, which has a grid, may be its header. Gives `block` the empty columns of `table`,
// if it is such a line that omits only one. A line of two cells, or with a label, may be a title.
function alignWithGrid(block, table) {
  if (!table?.ys || block.sourceRows?.length !== 1 || block.columns.length !== table.columns.length - 1 || table.top - block.top > block.sourceRows[0].lines[0].size) return;
  const indexes = table.columns.map((column) => block.columns.findIndex(({left, right}) => left > column.left && right < column.right));
  const [row] = block.rows;
  if (indexes.filter((index) => index < 0).length !== 1 || row.texts.length < 3 || row.texts.some((text) => /\p{L}:( |$)/u.test(text))) return;
  Object.assign(row, {texts: indexes.map((index) => row.texts[index] ?? ""), colors: indexes.map((index) => row.colors[index])});
}

// Marks the rows of `block`, which has no grid, that adjoin the grid `above` or `below` and lack some of its columns.
function markRowsBesideGrid(block, above, below) {
  const [isBelowGrid, isAboveGrid] = [above, below].map((other) => other?.ys && other.rows.length > 0 && other.columns.length > 0);
  if (block.sourceLine) {
    const isUnclear = (isBelowGrid && mayContinueGrid(block.sourceLine, above)) || (isAboveGrid && mayHeadGridColumns(block.sourceLine, below));
    if (isUnclear && !block.text.endsWith(COLUMNS_UNCLEAR)) block.text += ` ${COLUMNS_UNCLEAR}`;
  }
  if (!block.sourceRows) return;
  const markShortRows = (rows, {columns}) => rows.filter(({texts}) => texts.length < columns.length).forEach((row) => (row.mark ??= COLUMNS_UNCLEAR));
  if (isBelowGrid && mayContinueGrid(block.rows[0].sourceRow, above)) markShortRows(block.rows.filter(({sourceRow}) => !isLabeledTotal(sourceRow, above)), above);
  if (isAboveGrid && mayHeadGridColumns(block.rows.at(-1).sourceRow, below)) markShortRows(block.rows.slice(-1), below);
}

// Returns the runs of `lines` that none of `gridTables` interrupts, so that no row has lines on both sides of a grid.
function splitLinesAtGrids(lines, gridTables) {
  const runs = [[]];
  for (const line of lines) {
    if (gridTables.some(({top, bottom}) => runs.at(-1).at(-1)?.baseline < top && line.baseline > bottom)) runs.push([]);
    runs.at(-1).push(line);
  }
  return runs;
}

// Returns the blocks of one column of text from the top. A table with a grid, and a tall picture, share no line.
function layOutFlow(flow, page, context) {
  const separateBlocks = flow.filter(({table, isTall}) => table || isTall);
  const textBoxes = extractTextBoxes(listLines(flow.filter(({table, isTall}) => !table && !isTall), page));
  const gridTables = separateBlocks.flatMap(({table}) => table ?? []);
  const rows = splitLinesAtGrids(textBoxes.lines, gridTables).flatMap((lines) => listRows(lines, page.ruleIndex));
  const blocks = [...listBlocks(rows, page.fillIndex, context, gridTables), ...textBoxes.blocks];
  for (const chunk of separateBlocks) blocks.push(chunk.table ?? {top: chunk.top, text: formatChunk(chunk)});
  blocks.sort((a, b) => a.top - b.top).forEach((block, index) => alignWithGrid(block, blocks[index + 1]));
  blocks.forEach((block, index) => markRowsBesideGrid(block, blocks[index - 1], blocks[index + 1]));
  return blocks;
}

function layOutFrame({chunks, rules, page}, context) {
  labelFootnotes(chunks);
  const grids = extractGrids(chunks, rules, page);
  const tableChunks = grids.tables.map((table) => ({...table, table, baseline: table.top + DEFAULT_FONT_SIZE, size: DEFAULT_FONT_SIZE, glyphs: []}));
  const flows = splitFlows([...grids.chunks, ...tableChunks].sort((a, b) => a.order - b.order || 0));
  return flows.flatMap((flow) => layOutFlow(flow, page, context));
}

// Short turned texts within the main text are the headings of its columns or rows. Returns them as labels, or null
// if the frame has lines of its own.
function listTurnedHeadings({degrees, chunks, page}, textBox) {
  const lines = listLines(chunks, page);
  if (lines.filter(({fragments}) => fragments.length > 1).length > 1 || lines.some(({size}) => size > 2 * DEFAULT_FONT_SIZE)) return null;
  const rotation = createRotation(-degrees);
  const labels = lines.flatMap(({fragments}) => fragments).map((fragment) => {
    // A slanted heading belongs to the column in which it starts.
    const box = transformBox(rotation, degrees % 90 === 0 ? fragment : {...fragment, right: fragment.left + fragment.size});
    return {...box, text: fragment.text, order: fragment.order, isHeading: true};
  });
  return labels.every((label) => overlapsHorizontally(label, textBox) && label.text.length < 50) ? labels : null;
}

// Returns the page's blocks, each with a `text`, or with the `rows` and `columns` of a table. `graphics` has the
// `rules` and `fills`, and `labels` are boxes with a text. `context.table` is the last table of the previous page, if any, and is updated.
export function layOutPage(glyphs, graphics, labels, context) {
  const glyphsByDirection = new Map([[0, []]]);
  for (const glyph of glyphs) glyphsByDirection.get(findDirection(glyph))?.push(glyph) ?? glyphsByDirection.set(findDirection(glyph), [glyph]);
  const groups = [...glyphsByDirection].sort((a, b) => b[1].length - a[1].length);
  const textBox = uniteBoxes(groups[0][1]);
  const [main, ...turnedFrames] = groups.map(([degrees, frameGlyphs]) => createFrame(degrees, frameGlyphs, graphics));
  const headings = turnedFrames.map((frame) => listTurnedHeadings(frame, textBox));
  const chunkIndex = new BoxIndex(main.chunks);
  const rotation = createRotation(main.degrees);
  for (const label of [...labels, ...headings.flatMap((list) => list ?? [])]) {
    main.chunks.push(placeLabel({...label, ...transformBox(rotation, label), rectangles: label.rectangles?.map((box) => transformBox(rotation, box))}, chunkIndex));
  }
  return [main, ...turnedFrames.filter((_, index) => !headings[index])].flatMap((frame) => layOutFrame(frame, frame === main ? context : {}));
}

function formatTable({rows}, legendHues) {
  const cells = rows.map(({texts, colors}) => texts.map((text, index) => ({...colors[index], text: text.replaceAll("|", "¦")})));
  return labelCells(cells, legendHues).map((texts, index) => texts.join(" | ") + (rows[index].mark ? ` ${rows[index].mark}` : "")).join("\n");
}

function formatBlock(block, legendHues) {
  if (block.rows) return formatTable(block, legendHues);
  return labelColors(block.text, {textColor: legendHues.has(block.headingColor) && block.headingColor});
}

const isTable = (block) => block.rows?.length > 1;
const removeDigits = (block) => formatBlock(block, new Set()).replace(/\d+/g, "");

const isSubheading = ({texts}) => texts.slice(1).every((text) => !text || text === texts[0]);
const listValueTexts = (rows) => rows.flatMap(({texts}) => texts.slice(1));

// Whether each value of `row` has a unit that its column of `table` lacks, as the headings "25 kg" and "50 kg" do. A single
// value only changes the unit of a column that has units.
function hasOtherUnits({texts}, table) {
  const valueIndexes = [...texts.keys()].filter((index) => index > 0 && /\d/.test(texts[index]));
  if (valueIndexes.length === 1 && table.rows.slice(1).some((row) => /\d.*\p{L}/u.test(row.texts[valueIndexes[0]] ?? ""))) return false;
  const isNewUnit = (text, index) => /\p{L}/u.test(text) && table.rows.every((row) => removeNumbers(row.texts[index] ?? "") !== removeNumbers(text));
  return texts.every((text, index) => index === 0 || !/\d/.test(text) || isNewUnit(text, index));
}

// Returns the rows that apply to the `nextRows` of `table`: its header, any later header, and the latest subheading.
function listCurrentHeadings({rows}, nextRows) {
  const bodyIndex = rows.findIndex(({texts}, index) => !isHeader(texts, index > 0 ? listValueTexts([...rows.slice(index + 1), ...nextRows]) : []));
  const header = rows.slice(0, Math.max(bodyIndex, 0)).filter((row) => !isSubheading(row));
  if (header.length === 0 || header.length > MAX_HEADER_ROW_COUNT) return [];
  const laterHeader = rows.slice(bodyIndex).findLast((row) => isHeader(row.texts, listValueTexts([...rows.slice(bodyIndex).filter((other) => other !== row), ...nextRows])) && !isSubheading(row) && row.texts.slice(1).every(Boolean));
  const replacesHeader = header.length === 1 && laterHeader?.texts.some((text, index) => text === header[0].texts[index]);
  const headings = [...(replacesHeader ? [] : header), laterHeader, rows.findLast(isSubheading)];
  return rows.filter((row) => headings.includes(row));
}

// A page break can split a row. If `row`, the first of a page, may be the rest of the last of `previousRows`, both get
// the whole text if each cell continues a sentence, and otherwise a mark. Returns whether `row` is known to continue the table.
function joinSplitRow(row, previousRows) {
  const {texts} = row;
  const previousRow = previousRows.at(-1);
  // Lower case proves nothing in a column whose cells start with it.
  const continuesSentence = (text, index) => /^\p{Ll}[\p{L},]*( |[.,;]?$)/u.test(text) && /^\p{Lu}/u.test(previousRow.texts[index]);
  const hasOnlyRemainders = texts.every((text, index) => !text || (!isValue({text}) && /\p{L}\S* \S*\p{L}/u.test(previousRow.texts[index] ?? "")));
  if (!hasOnlyRemainders || texts.length !== previousRow.texts.length || (texts[0] && !continuesSentence(texts[0], 0))) return false;
  if (texts.every(Boolean) && !texts.every(continuesSentence)) return false;
  const filledIndexes = [...texts.keys()].filter((index) => texts[index]);
  // Only a table with a grid has `widths`.
  const endsEarly = (index) => previousRow.widths?.[index]?.free > row.widths?.[index]?.firstWord;
  const isWrapped = (index) => continuesSentence(texts[index], index) && !endsEarly(index);
  const isWholeRow = filledIndexes.length > 1 && filledIndexes.some(endsEarly) && !filledIndexes.some(isWrapped);
  // A break between two paragraphs of a cell looks the same, so another row must have an empty first cell.
  if (isWholeRow && previousRows.slice(1).some((other) => !other.texts[0])) return true;
  if (filledIndexes.every(isWrapped)) row.texts = previousRow.texts = texts.map((text, index) => `${previousRow.texts[index]} ${text}`.trim());
  else row.mark = previousRow.mark = ROWS_UNCLEAR;
  return true;
}

// Whether `row`, which has no values and starts a page, may as well continue the body of the table that has `rows`: it has the
// format of that body, and the header has another, or stands above values and has a capital letter that `row` lacks.
// A table of text in one format may have no header to lose.
function mayContinueBody(row, [header, ...body]) {
  const getFormat = ({font, colors}) => JSON.stringify([font, colors.at(-1)]);
  const hasBodyFormat = (other) => body.some((bodyRow) => getFormat(bodyRow) === getFormat(other));
  const hasValues = body.filter(({texts}) => !isHeader(texts)).length > body.length / 2;
  const lacksCapital = row.texts.some((text, index) => /^[\p{Ll}\p{Pd}]/u.test(text) && /^\p{Lu}/u.test(header.texts[index] ?? ""));
  return isHeader(header.texts) && ((hasValues && lacksCapital) || !hasBodyFormat(header)) && hasBodyFormat(row);
}

const hasSameColumns = (table, other) => table?.columns?.length === other.columns.length && table.columns.every((column, index) => overlapsHorizontally(column, other.columns[index]));

// Marks each table of `blocks` that starts with values, and may continue one of the tables side by side that end with `previous`.
function markContinuedNeighbors(blocks, previous, previousBlocks) {
  const neighbors = previousBlocks.filter((block) => isTable(block) && block.top < previous.bottom && block.bottom > previous.top);
  if (neighbors.length < 2) return;
  for (const table of blocks.filter(isTable).slice(0, neighbors.length)) {
    const isContinued = neighbors.some((other) => hasSameColumns(table, other) && isHeader(other.rows[0].texts));
    if (isContinued && !isHeader(table.rows[0].texts)) table.rows[0].mark ??= COLUMNS_UNCLEAR;
  }
}

// A table that continues from the previous page, with only a running head before it, gets its headings again, or a
// mark if its first row may be either a header or a row.
export function repeatHeader(blocks, previousBlocks) {
  const previous = previousBlocks.slice(-3).findLast(({rows}) => rows?.length > 1);
  const runningTexts = new Set(previousBlocks.filter((block) => !isTable(block)).map(removeDigits));
  const table = blocks.find((block) => isTable(block) || !runningTexts.has(removeDigits(block)));
  if (!previous) return;
  if (!hasSameColumns(table, previous)) return markContinuedNeighbors(blocks, previous, previousBlocks);
  const isRepeatedHeader = (row, index) => String(row.texts) === String(previous.rows[index]?.texts);
  const firstIndex = table.rows.findIndex((row, index) => !isRepeatedHeader(row, index));
  const continuesTable = firstIndex >= 0 && joinSplitRow(table.rows[firstIndex], previous.rows);
  const startsTable = () => isHeader(table.rows[0].texts, listValueTexts([previous.rows.at(-1), ...table.rows.slice(1)])) || hasOtherUnits(table.rows[0], previous);
  if (firstIndex !== 0) return;
  if (continuesTable || !startsTable()) table.rows.unshift(...listCurrentHeadings(previous, table.rows));
  else if (isHeader(table.rows[0].texts) && mayContinueBody(table.rows[0], previous.rows)) table.rows[0].mark ??= COLUMNS_UNCLEAR;
}

// Returns the text of `blocks`. An empty line separates two tables, so the first row of each is its header.
export function formatBlocks(blocks, legendHues) {
  return blocks.map((block, index) => (block.rows && blocks[index - 1]?.rows ? "\n" : "") + formatBlock(block, legendHues)).join("\n");
}
