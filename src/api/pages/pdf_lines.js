// Arranges chunks into the page's columns of text, and into lines. A line has a `baseline`, a `size` and its
// `fragments` from the left. A fragment is a chunk with a `text`, and a line has several only across a table's cells.

import {findCommonColor} from "./document_colors.js";
import {markUnreadable} from "./document_text.js";
import {MAX_DIGIT_GAP, MAX_KERNING, MAX_SPACE_WIDTH, MIN_SPACE_WIDTH, appendChunk, formatChunk, hasRuleBetween, separatesDigits, splitChunk, startsAmount} from "./pdf_chunks.js";
import {getCenter} from "./pdf_geometry.js";

// These distances are in font sizes.
const MAX_BASELINE_OFFSET = 0.42;
const MAX_JUSTIFIED_SPACE_WIDTH = 2.5;
const MAX_NUMBER_SPACE_WIDTH = 0.7;
const MAX_ALIGNMENT_ERROR = 0.1;
const MAX_NEIGHBOR_DISTANCE = 4;
const MAX_TABLE_HEIGHT = 25;
const MAX_PROSE_LINE_DISTANCE = 1.7;
const MAX_INDENTATION = 3;
const MAX_ROW_DISTANCE = 3;
const MAX_HEADING_OFFSET = 1.2;
const MIN_WRAPPED_LINE_WIDTH = 5;
// Of a wide gap between words to the usual one beside it.
const MAX_WORD_GAP_RATIO = 1.8;
const MAX_NEIGHBOR_COUNT = 12; // On each side.
// A line whose narrow gaps continue in its neighbors this often is a table's row.
const MIN_ALIGNED_GAP_FRACTION = 0.6;
const MAX_EDGE_ERROR_POINTS = 0.35;
const MIN_COLUMN_LINE_COUNT = 8;
const MIN_PROSE_LINE_LENGTH = 25;
const BULLET = /^[•◦▪▫■●○‣∙·*►▶➢➤✓o\ufffd]$/;
const LIST_MARKER = /^(\(?(\d{1,3}|[a-z]|[ivx]+)[.)]|\[\d+\]|\[footnote \w+\]|[-–—])$/i;

const joinGlyphs = ({glyphs}) => glyphs.map(({text}) => text).join("");

function groupByBaseline(chunks) {
  const lines = [];
  for (const chunk of [...chunks].sort((a, b) => a.baseline - b.baseline)) {
    const line = lines.at(-1);
    const [minSize, maxSize] = [Math.min, Math.max].map((select) => select(chunk.size, line?.size));
    if (!(chunk.baseline - line?.baseline <= MAX_BASELINE_OFFSET * Math.min(maxSize, 1.6 * minSize))) lines.push({baseline: chunk.baseline, size: chunk.size, chunks: []});
    lines.at(-1).chunks.push(chunk);
    if (chunk.size > 1.1 * lines.at(-1).size) Object.assign(lines.at(-1), {baseline: chunk.baseline, size: chunk.size});
  }
  for (const line of lines) line.chunks.sort((a, b) => a.left - b.left);
  return lines;
}

function isProse(lines) {
  const countGlyphs = (chunks) => chunks.reduce((sum, {glyphs}) => sum + glyphs.length, 0);
  const isJustified = (chunks) => chunks.slice(1).every(({spaceCount}) => spaceCount === 1) && countGlyphs(chunks) >= MIN_PROSE_LINE_LENGTH;
  const proseLines = lines.filter(({chunks}) => isJustified(chunks) || chunks.some(({glyphs}) => glyphs.length >= MIN_PROSE_LINE_LENGTH));
  return proseLines.length >= Math.min(0.4 * lines.length, MIN_COLUMN_LINE_COUNT);
}

// Whether `lines` start with a heading, above a table with a grid or above prose in another font.
function isSection([heading, ...body]) {
  const getFontKey = ({glyphs: [{fontName, size}]}) => `${fontName} ${size.toFixed(1)}`;
  if (body.length === 0 || heading.chunks.length > 1 || heading.chunks[0].table) return false;
  return Boolean(body[0].chunks[0].table) || (isProse(body.slice(0, 1)) && getFontKey(body[0].chunks[0]) !== getFontKey(heading.chunks[0]));
}

// Whether `chunks` end directly above `first`, with a row of a table that has cells to the left of `first` and in its column.
function followsTableRow(chunks, first) {
  const lines = groupByBaseline(chunks.filter(({baseline}) => baseline < first.baseline));
  const isLeft = ({right}) => right < first.left;
  const isRight = ({left}) => left > first.left - first.size;
  const endsTable = (line, index) => !line.chunks.every((chunk) => !chunk.table && (isLeft(chunk) || isRight(chunk))) || (lines[index + 1] ?? first).baseline - line.baseline > MAX_ROW_DISTANCE * first.size;
  return lines.slice(lines.findLastIndex(endsTable) + 1).some((line) => line.chunks.some(isLeft) && line.chunks.some(isRight));
}

// Whether the content moves from the bottom of a column of text to the top of the next at `index`. A table that is
// painted column by column does so too, but its cells are short and share their baselines. A short column
// counts only if it has a heading beside that of the next, and no row of a table above it.
function startsColumn(chunks, index, flowStart) {
  const [previous, first] = [chunks[index - 1], chunks[index]];
  const rise = (previous.baseline - first.baseline) / first.size;
  if (rise < (previous.table ? 0 : 1) || previous.right > first.left + first.size) return false;
  let [start, end] = [index, index];
  while (start > flowStart && chunks[start - 1].right <= first.left + first.size && chunks[start - 1].left < first.left) --start;
  const gutter = Math.max(...chunks.slice(start, index).map(({left}) => left));
  while (end < chunks.length && chunks[end].left > gutter) ++end;
  const [leftLines, rightLines] = [chunks.slice(start, index), chunks.slice(index, end)].map(groupByBaseline);
  const headingIndex = leftLines.findIndex(({baseline}) => Math.abs(baseline - first.baseline) < MAX_HEADING_OFFSET * first.size);
  const areSections = headingIndex >= 0 && rightLines[0]?.chunks[0] === first && isSection(leftLines.slice(headingIndex)) && isSection(rightLines);
  if (areSections && (previous.table || !followsTableRow(chunks.slice(flowStart, start), first))) return true;
  if (rise < 0.5 * MIN_COLUMN_LINE_COUNT || leftLines.length < MIN_COLUMN_LINE_COUNT || rightLines.length < 3) return false;
  const hasPartner = ({baseline, size}) => leftLines.some((line) => Math.abs(line.baseline - baseline) < MAX_BASELINE_OFFSET * size);
  return (isProse(leftLines) && isProse(rightLines)) || rightLines.filter(hasPartner).length < 0.9 * rightLines.length;
}

// Splits `chunks`, which are in the order of the content, at each start of a column of text. Overlays, such as a
// form's values, go to the flow of the nearest chunk before them.
export function splitFlows(chunks) {
  const printedChunks = chunks.filter(({isOverlay}) => !isOverlay);
  const flows = [[]];
  printedChunks.forEach((chunk, index) => {
    if (index > 0 && startsColumn(printedChunks, index, index - flows.at(-1).length)) flows.push([]);
    flows.at(-1).push(chunk);
  });
  for (const overlay of chunks.filter(({isOverlay}) => isOverlay)) {
    const measureDistance = (chunk) => 10 * Math.abs(chunk.baseline - overlay.baseline) + Math.abs(overlay.left - chunk.right) * (chunk.left < overlay.left ? 1 : 5);
    const distances = flows.map((flow) => flow.reduce((min, chunk) => Math.min(min, measureDistance(chunk)), Infinity));
    flows[distances.indexOf(Math.min(...distances))].push(overlay);
  }
  return flows;
}

// Returns the indexes of the glyphs that start a text object directly after another glyph. An exponent, struck-out
// text, an overline and, in Word, a dash start one within a cell.
function listJunctions({glyphs}) {
  const isJunction = (a, b) => a.objectIndex < b.objectIndex && b.size > 0.95 * a.size && a.isStruck === b.isStruck && !/[-–—−.,/\u0305]/.test(a.text + b.text);
  return [...glyphs.keys()].filter((index) => index > 0 && isJunction(glyphs[index - 1], glyphs[index]));
}

// Returns 2 if, in the rows around the line at `lineIndex`, texts both end and start at `x`, 1 for either of these, and
// 0 for neither. Returns undefined outside a table, or if a row has a text across `x`.
function countColumnEdges(lines, lineIndex, x) {
  const isAtEdge = (position) => Math.abs(position - x) < MAX_EDGE_ERROR_POINTS;
  const hasJunction = (chunk) => listJunctions(chunk).some((index) => isAtEdge(chunk.glyphs[index].left));
  const startsObject = (glyph, index, glyphs) => isAtEdge(glyph.left) && glyphs[index - 1]?.objectIndex !== glyph.objectIndex;
  const isAcross = (chunk) => chunk.left < x - 1 && chunk.right > x + 1 && !chunk.glyphs.some(startsObject);
  const chunks = [];
  for (const step of [-1, 1]) {
    let index = lineIndex + step;
    for (; lines[index] && !lines[index].chunks.some(isAcross) && Math.abs(index - lineIndex) <= MAX_NEIGHBOR_COUNT; index += step) chunks.push(...lines[index].chunks);
    if (lines[index]?.chunks.length > 1 && lines[index].chunks.some(isAcross)) return undefined;
  }
  const isInTable = lines.slice(Math.max(lineIndex - 3, 0), lineIndex + 4).some((line) => line.chunks.length > 1);
  return isInTable ? ["left", "right"].filter((side) => chunks.some((chunk) => isAtEdge(chunk[side]) || hasJunction(chunk))).length : undefined;
}

// Without padding, a right-aligned cell touches a left-aligned one. Returns the chunks of `lines`, split there.
function splitTouchingCells(lines) {
  return lines.flatMap(({chunks}, lineIndex) => chunks.flatMap((chunk) => {
    const junctions = listJunctions(chunk);
    const indexes = junctions.filter((index) => {
      const [before, glyph] = chunk.glyphs.slice(index - 1, index + 1);
      const edgeCount = countColumnEdges(lines, lineIndex, glyph.left);
      // Without an edge, a change of the format explains a new text object, and so does a program that starts one for each glyph.
      const isUnexplained = before.fontName === glyph.fontName && String(before.color) === String(glyph.color) && junctions.length === 1 && chunks.length > 1;
      // An edit also splits a word of prose, so only a table's row is suspected.
      const isRow = chunk.glyphs.length < MIN_PROSE_LINE_LENGTH && ![BULLET, LIST_MARKER].some((pattern) => pattern.test(joinGlyphs(chunks[0])));
      if (edgeCount === 2 || edgeCount === undefined) return edgeCount === 2;
      if (separatesDigits(before, glyph)) glyph.cellDoubt = (edgeCount === 1 || isUnexplained) && "digits";
      else glyph.cellDoubt = isUnexplained && isRow && /^[\p{L}\d]+$/u.test(before.text + glyph.text) && "words";
      return false;
    });
    return indexes.length > 0 ? splitChunk(chunk, indexes) : [chunk];
  }));
}

// Returns "none", "space", "cell", "overlap", or "narrow" for a gap that is a space unless other lines have it too.
function classifyGap(left, right, {ruleIndex, hasSpaceGlyphs, omitsSpaces}) {
  const [last, first] = [left.glyphs.at(-1), right.glyphs[0]];
  const gap = (right.left - left.right) / Math.max(left.size, right.size);
  if (right.startsCell || hasRuleBetween(last, first, ruleIndex)) return "cell";
  if (right.spaceCount > 1 && startsAmount(last, first)) return "cell";
  if (/^\p{Sc}$/u.test(joinGlyphs(left)) && last.objectIndex === first.objectIndex && right.spaceCount > 0) return "space";
  if (/[☐☑☒]$/.test(last.text) && /^\p{L}/u.test(first.text) && gap < MAX_JUSTIFIED_SPACE_WIDTH / 2) return "space";
  if (left.isLabel || right.isLabel) return gap > MAX_SPACE_WIDTH || separatesDigits(last, first) ? "cell" : "space";
  if (gap < -MAX_KERNING) return "overlap";
  if (gap < MIN_SPACE_WIDTH) return "none";
  if (gap > MAX_DIGIT_GAP && (left.endsWrappedLine || right.startsWrappedLine)) return "cell";
  if (right.spaceCount === 1) return gap > MAX_JUSTIFIED_SPACE_WIDTH ? "cell" : "narrow";
  if (omitsSpaces && gap < MAX_NUMBER_SPACE_WIDTH) return "space";
  // TeX prints no spaces, not even in justified text.
  if (omitsSpaces || (!hasSpaceGlyphs && first.objectIndex === last.objectIndex)) return gap > MAX_JUSTIFIED_SPACE_WIDTH ? "cell" : "narrow";
  return gap > (separatesDigits(last, first) ? MAX_DIGIT_GAP : MAX_SPACE_WIDTH) ? "cell" : "narrow";
}

// A stretched space is as wide as a gap between cells, so the text after it must also align with another line's.
function continuesGap(left, right, neighbor) {
  const tolerance = MAX_ALIGNMENT_ERROR * right.size;
  const isAligned = (chunk) => Math.abs(chunk.left - right.left) < tolerance || Math.abs(getCenter(chunk)[0] - getCenter(right)[0]) < tolerance || Math.abs(chunk.right - right.right) < tolerance;
  if (right.spaceCount > 0 && !neighbor.chunks.some(isAligned)) return false;
  return neighbor.chunks.slice(1).some((chunk, index) => Math.min(chunk.left, right.left) - Math.max(neighbor.chunks[index].right, left.right) > tolerance);
}

function isSeparateText(left, right) {
  return right.spaceCount === 0 && left.glyphs.at(-1).objectIndex !== right.glyphs[0].objectIndex;
}

// Returns the median width of the spaces within `chunks` in points, or 0 if they have none.
function measureWordGap(chunks) {
  const widths = chunks.flatMap(({glyphs}) => glyphs.flatMap(({isSeparator}, index) => (isSeparator ? [glyphs[index + 1].left - glyphs[index - 1].right] : [])));
  return widths.sort((a, b) => a - b)[widths.length >> 1] ?? 0;
}

function isFreeInLines(left, right, lines) {
  const margin = MAX_ALIGNMENT_ERROR * right.size;
  const freeLines = lines.filter(({chunks}) => chunks.every((chunk) => chunk.right < right.left - margin || chunk.left > left.right + margin));
  return freeLines.length > MIN_ALIGNED_GAP_FRACTION * lines.length;
}

function resolveNarrowGaps({chunks, baseline, size}, gaps, neighbors, {hasSpaceGlyphs, omitsSpaces}) {
  const listWithin = (distance) => neighbors.filter((line) => line.chunks.length > 1 && Math.abs(line.baseline - baseline) < distance * size);
  // Tall rows put the next line with cells far away.
  const hasColumnsOf = (lines) => chunks.length > 2 && lines.filter((line) => line.chunks.length === chunks.length && chunks.slice(1).every((chunk, index) => continuesGap(chunks[index], chunk, line))).length > 1;
  const isColumnGap = (left, right) => {
    const tableLines = listWithin(MAX_TABLE_HEIGHT);
    if ((isSeparateText(left, right) || hasColumnsOf(tableLines)) && isFreeInLines(left, right, tableLines)) return true;
    return listWithin(MAX_NEIGHBOR_DISTANCE).some((line) => continuesGap(left, right, line));
  };
  const narrowIndexes = [...gaps.keys()].filter((index) => gaps[index] === "narrow");
  const measureWidth = (index) => (chunks[index + 1].left - chunks[index].right) / size;
  const measureMaxWordGap = (index) => {
    const wordGap = measureWordGap(chunks.slice(index, index + 2)) / size;
    // TeX stretches the space after a sentence three times as much as the others.
    return Math.max(MAX_WORD_GAP_RATIO * wordGap, /\p{Ll}[.:?!]$/u.test(joinGlyphs(chunks[index])) ? 3 * wordGap - 0.5 : 0);
  };
  const otherIndexes = narrowIndexes.filter((index) => (!omitsSpaces && isSeparateText(chunks[index], chunks[index + 1])) || measureWidth(index) > measureMaxWordGap(index));
  const alignedIndexes = otherIndexes.filter((index) => isColumnGap(chunks[index], chunks[index + 1]));
  const isRow = gaps.includes("cell") || alignedIndexes.length >= MIN_ALIGNED_GAP_FRACTION * otherIndexes.length;
  const widths = narrowIndexes.map(measureWidth);
  const isJustified = widths.length > 1 && Math.max(...widths) - Math.min(...widths) < MAX_ALIGNMENT_ERROR && chunks.filter((chunk) => /^\p{Ll}/u.test(joinGlyphs(chunk))).length > 1;
  for (const index of narrowIndexes) {
    const [left, right] = chunks.slice(index, index + 2);
    const isSpace = hasSpaceGlyphs && isSeparateText(left, right) ? false : isJustified || measureWidth(index) < Math.max(MAX_NUMBER_SPACE_WIDTH, measureMaxWordGap(index));
    const separatesNumbers = separatesDigits(left.glyphs.at(-1), right.glyphs[0]) && !isSpace;
    gaps[index] = separatesNumbers || (isRow && alignedIndexes.includes(index)) ? "cell" : "space";
  }
}

// Whether the line at `index` has single words at equal distances, in a sentence of a justified paragraph. A line of
// ordinary text near it gives the paragraph's margins.
function isStretchedProse(lines, index, neighbors, {ruleIndex, hasSpaceGlyphs}) {
  const {chunks, baseline, size} = lines[index];
  const tolerance = MAX_ALIGNMENT_ERROR * size;
  const pairs = chunks.slice(1).map((right, position) => [chunks[position], right]);
  const isWordGap = ([left, right]) => {
    const [last, first] = [left.glyphs.at(-1), right.glyphs[0]];
    return right.spaceCount === Number(hasSpaceGlyphs) && last.objectIndex === first.objectIndex && !separatesDigits(last, first) && !hasRuleBetween(last, first, ruleIndex);
  };
  if (pairs.length === 0 || !pairs.every(isWordGap) || chunks.some(({glyphs}) => glyphs.some(({isSeparator}) => isSeparator))) return false;
  // TeX stretches the space after a punctuation mark more.
  const widths = pairs.filter(([left]) => hasSpaceGlyphs || !/[.,;:?!]$/.test(joinGlyphs(left))).map(([left, right]) => right.left - left.right);
  const hasLeftMargin = ({chunks: [{left}]}) => left < chunks[0].left + tolerance && left > chunks[0].left - MAX_INDENTATION * size;
  const givesMargins = (line) => line.chunks.length === 1 && joinGlyphs(line.chunks[0]).split(" ").length > 2 && hasLeftMargin(line) && Math.abs(line.chunks[0].right - chunks.at(-1).right) < tolerance;
  const continuesSentence = (line) => line && Math.abs(line.baseline - baseline) < MAX_PROSE_LINE_DISTANCE * size && hasLeftMargin(line) && /^\p{Ll}/u.test(joinGlyphs(line.chunks[0]));
  return Math.max(...widths) - Math.min(...widths) < tolerance && neighbors.some(givesMargins) && [lines[index], lines[index + 1]].some(continuesSentence);
}

// A dash before a number would be its sign, so it stays a cell.
function joinListMarker(fragments) {
  const [marker, item] = fragments;
  const text = joinGlyphs(marker);
  if (item && text === "\ufffd" && /^\p{L}/u.test(joinGlyphs(item))) marker.glyphs[0].text = "•";
  const isMarker = item && (BULLET.test(text) || LIST_MARKER.test(text)) && !(/^[-–—]$/.test(text) && /^[\d.,]/.test(joinGlyphs(item)));
  if (!isMarker || fragments.length > 2 || item.left - marker.left > 4 * item.size) return fragments;
  appendChunk(marker, item, " ");
  return [marker];
}

function buildFragments({chunks}, gaps) {
  const fragments = [];
  chunks.forEach((chunk, index) => {
    const gap = gaps[index - 1] ?? "cell";
    if (gap === "cell") return fragments.push({...chunk, glyphs: [...chunk.glyphs]});
    const hidesDigits = gap === "overlap" && [chunks[index - 1], chunk].every((other) => /\d/.test(joinGlyphs(other)));
    appendChunk(fragments.at(-1), chunk, hidesDigits ? ` ${markUnreadable("overlapping text")} ` : gap === "none" ? "" : " ");
  });
  return joinListMarker(fragments).map((fragment) => ({...fragment, text: formatChunk(fragment), textColor: findCommonColor(fragment.glyphs)}));
}

// Sets `endsWrappedLine` and `startsWrappedLine` where the content returns to the start of the next line. Any text
// beyond those chunks belongs to another cell or column, however narrow the gap is.
function detectWrappedLines(chunks) {
  const paintedChunks = chunks.filter(({isOverlay}) => !isOverlay).sort((a, b) => a.order - b.order);
  paintedChunks.slice(1).forEach((chunk, index) => {
    const previous = paintedChunks[index];
    const distance = (chunk.baseline - previous.baseline) / chunk.size;
    const isText = [previous, chunk].every(({size}) => size > 0.9 * Math.max(previous.size, chunk.size)) && previous.right - chunk.left > MIN_WRAPPED_LINE_WIDTH * chunk.size;
    previous.endsWrappedLine = chunk.startsWrappedLine = isText && distance > 0.85 && distance < 2;
  });
  return chunks;
}

// Returns the lines of `chunks` from the top. `page` has the `ruleIndex`, `hasSpaceGlyphs` and `omitsSpaces`.
export function listLines(chunks, page) {
  const lines = groupByBaseline(detectWrappedLines(splitTouchingCells(groupByBaseline(chunks))));
  return lines.map((line, index) => {
    const neighbors = lines.slice(Math.max(index - MAX_NEIGHBOR_COUNT, 0), index + MAX_NEIGHBOR_COUNT + 1).filter((other) => other !== line);
    const isProseLine = isStretchedProse(lines, index, neighbors, page);
    const gaps = line.chunks.slice(1).map((chunk, position) => (isProseLine ? "space" : classifyGap(line.chunks[position], chunk, page)));
    resolveNarrowGaps(line, gaps, neighbors, page);
    return {baseline: line.baseline, size: line.size, fragments: buildFragments(line, gaps)};
  });
}
