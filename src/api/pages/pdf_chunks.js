// Joins upright glyphs that follow each other in the content and on the page into chunks, which never span two cells.
// A chunk is a box with `glyphs`, `baseline`, `size`, `order`, and the `spaceCount` before it.

import {findCommonColor, formatColoredRuns} from "./document_colors.js";
import {MIN_FONT_SIZE, groupAdjacent, markUnreadable} from "./document_text.js";
import {BoxIndex, containsPoint, getCenter, getHeight, getWidth, overlapsHorizontally, uniteBoxes} from "./pdf_geometry.js";

// These distances are in font sizes.
export const MIN_SPACE_WIDTH = 0.12;
export const MAX_SPACE_WIDTH = 0.9;
export const MAX_DIGIT_GAP = 0.5;
export const MAX_KERNING = 0.3;
const MAX_SPACE_STRETCH = 0.1;
const MAX_SCRIPT_OFFSET = 0.7;
const MIN_SUPERSCRIPT_RISE = 0.15;
const MIN_SUBSCRIPT_DROP = 0.08;
const MAX_TRACKING = 0.5;
const MIN_NUMERATOR_RISE = 0.3; // Above its bar. An underline is closer.
const MAX_UNDERLINE_DROP = 0.42; // TeX's underline lies below the descenders.
const MATH_AXIS_HEIGHT = 0.25; // Of a fraction's bar above the baseline of its formula.
const TEX_FRACTION_OFFSETS = [-0.427, 0.936]; // Of the baselines of a displayed fraction from its bar.
const MAX_TEX_OFFSET_ERROR = 0.02;
const MIN_OVERLINE_RISE = 0.65;
const MIN_LETTER_OVERLINE_RISE = 0.5;
const MAX_LETTER_OVERLINE_RISE = 0.9;
const MIN_EXPONENT_BAR_RISE = 0.45; // Above the baseline of the base.
// Of the center of a fraction's glyph from its bar.
const MAX_JOINED_GLYPH_DISTANCE = 1.1;
const MAX_MARKED_GLYPH_DISTANCE = 1.4;
const MAX_FORMULA_HEIGHT = 3;
const MAX_FRACTION_WIDTH_POINTS = 200;
const MAX_FRACTION_GAP_POINTS = 8;
const MAX_BAR_MARGIN_POINTS = 4;
const MAX_NESTED_BAR_MARGIN_POINTS = 6;
const MAX_NESTED_FRACTION_HEIGHT_POINTS = 24; // On each side of the outer bar.
// Of two font sizes.
const MAX_SCRIPT_SIZE_RATIO = 0.85;
const MIN_SCRIPT_SIZE_RATIO = 0.4;
const MAX_DECIMAL_COUNT = 12;
const RIGHT_TO_LEFT_RUN = /((?=\p{L})[\p{sc=Arabic}\p{sc=Hebrew}]\p{M}*( (?=\p{L})(?=[\p{sc=Arabic}\p{sc=Hebrew}]))?)+/gu;
// TeX prints an accent as a glyph of its own, before its letter.
const COMBINING_ACCENTS = {"´": "\u0301", "`": "\u0300", "ˆ": "\u0302", "˜": "\u0303", "¨": "\u0308", "¸": "\u0327", "˚": "\u030a", "ˇ": "\u030c"};

const isBlank = ({text}) => !text.trim();
const measureGap = (a, b) => b.left - a.right - a.letterSpacing;

export function separatesDigits(a, b) {
  return /\d$/.test(a.text) && /^[-−+]?\d/.test(b.text);
}

// A spreadsheet's accounting format puts the currency at the left edge of its cell, beside the previous amount.
export function startsAmount(a, b) {
  return /[\d)-]$/.test(a.text) && /^\p{Sc}$/u.test(b.text) && a.objectIndex !== b.objectIndex;
}

export function hasRuleBetween(a, b, ruleIndex) {
  const [[left, y], [right]] = [a, b].map(getCenter);
  const isVertical = (rule) => getHeight(rule) >= 0.8 * Math.min(a.size, b.size) && getHeight(rule) > getWidth(rule);
  return left < right && ruleIndex.findBoxes({left, right, top: y, bottom: y}).some(isVertical);
}

// Spaced-out text has one gap between all its glyphs, spaces included. Without spaces, gaps are what separates words.
function detectTracking(glyphs) {
  if (!glyphs.some(isBlank)) return;
  for (const run of groupAdjacent(glyphs, ({objectIndex, baseline}) => `${objectIndex} ${baseline.toFixed(1)}`)) {
    const gaps = run.slice(1).map((glyph, index) => glyph.left - run[index].right).sort((a, b) => a - b);
    const tracking = gaps[gaps.length >> 1];
    const isTracked = gaps[0] > 0.3 * tracking && tracking > 0.05 * run[0].size && tracking < MAX_TRACKING * run[0].size;
    if (isTracked) for (const glyph of run) glyph.letterSpacing = tracking;
  }
}

function combineAccents(glyphs) {
  return glyphs.filter((accent, index) => {
    const mark = COMBINING_ACCENTS[accent.text];
    const isBelow = (glyph) => /^\p{L}$/u.test(glyph?.text) && Math.abs(getCenter(glyph)[0] - getCenter(accent)[0]) < 0.25 * accent.size;
    const letter = mark && [glyphs[index + 1], glyphs[index - 1]].find(isBelow);
    if (letter) letter.text = (letter.text.replace("ı", "i") + mark).normalize();
    return !letter;
  });
}

// Returns "" or " " if `glyph` continues `chunk` after `spaces`, and otherwise null.
function findSeparator(chunk, spaces, glyph, ruleIndex) {
  const last = chunk.glyphs.at(-1);
  const size = Math.max(chunk.size, glyph.size);
  const sizeRatio = Math.min(chunk.size, glyph.size) / size;
  const offset = Math.abs(glyph.baseline - chunk.baseline) / size;
  const gap = measureGap(last, glyph) / size;
  if (offset > MAX_SCRIPT_OFFSET || sizeRatio < MIN_SCRIPT_SIZE_RATIO) return null;
  // A subscript and a superscript may share their position.
  if (gap < (Math.abs(glyph.baseline - last.baseline) > 0.3 * size && glyph.size < size ? -2 : -MAX_KERNING)) return null;
  if (gap > 0.02 && hasRuleBetween(last, glyph, ruleIndex)) return null;
  if (gap > MIN_SPACE_WIDTH && spaces.length > 1 && startsAmount(last, glyph)) return null;
  // A space can lie behind the text that follows it.
  if (gap < MIN_SPACE_WIDTH) return spaces.length > 0 && gap > 0.05 ? " " : "";
  if (offset > 0.3 && sizeRatio > MAX_SCRIPT_SIZE_RATIO) return null;
  const isOneString = glyph.operatorIndex === last.operatorIndex;
  if (spaces.length === 0) return isOneString && gap < (separatesDigits(last, glyph) ? MAX_DIGIT_GAP : MAX_SPACE_WIDTH) ? " " : null;
  // Justification widens a space, and so does the padding after a cell that ends with one.
  const isStretched = measureGap(spaces.at(-1), glyph) > MAX_SPACE_STRETCH * size;
  const trackedGap = gap - spaces[0].letterSpacing / size;
  return trackedGap < MAX_SPACE_WIDTH && (glyph.objectIndex === last.objectIndex || !isStretched) ? " " : null;
}

// Appends the glyphs of `part` to `chunk`. The largest font gives the baseline.
export function appendChunk(chunk, part, separator) {
  if (separator) chunk.glyphs.push({text: separator, isSeparator: true});
  chunk.glyphs.push(...part.glyphs);
  Object.assign(chunk, uniteBoxes([chunk, part]), {order: Math.min(chunk.order, part.order)});
  if (part.size * MAX_SCRIPT_SIZE_RATIO > chunk.size) Object.assign(chunk, {size: part.size, baseline: part.baseline});
}

export function createChunk(glyph, spaceCount = 0) {
  const {left, top, right, bottom, baseline, size, order, annotationId} = glyph;
  return {left, top, right, bottom, baseline, size, order, spaceCount, isOverlay: Boolean(annotationId), glyphs: [glyph]};
}

// Returns the parts of `chunk`. Each of `indexes` is that of a glyph that starts a cell.
export function splitChunk(chunk, indexes) {
  return [0, ...indexes].map((start, position) => {
    const [first, ...others] = chunk.glyphs.slice(start, indexes[position]);
    const part = {...createChunk(first, start === 0 ? chunk.spaceCount : 0), startsCell: start > 0};
    for (const glyph of others) glyph.isSeparator ? part.glyphs.push(glyph) : appendChunk(part, createChunk(glyph), "");
    return part;
  });
}

// Moves each radical sign to the baseline of the glyphs under its bar, and puts those in parentheses. A root with
// an index becomes a power, as in "(8)^(1/3)".
// With `skipsFractions`, it leaves a root that has another bar under its own.
function joinRadicals(glyphs, rules, skipsFractions = false) {
  const result = [...glyphs];
  for (let index = result.length - 2; index >= 0; --index) {
    const sign = result[index];
    if (sign.text !== "√") continue;
    const startsAtSign = (rule) => getWidth(rule) > getHeight(rule) && Math.abs(rule.left - sign.right) < MAX_KERNING * sign.size && Math.abs(rule.top - sign.baseline) < sign.size;
    const isCovered = (glyph, bar) => glyph && containsPoint({...bar, bottom: bar.top + MAX_FORMULA_HEIGHT * sign.size}, getCenter(glyph));
    const bar = rules.find((rule) => startsAtSign(rule) && isCovered(result[index + 1], rule));
    if (!bar) continue;
    const lowerBars = rules.filter((rule) => rule.top > bar.bottom && rule.top < bar.top + MAX_FORMULA_HEIGHT * sign.size && overlapsHorizontally(rule, bar));
    if (skipsFractions && lowerBars.some(({left}) => left >= bar.left)) continue;
    // A root in a numerator ends above the fraction's bar.
    const bottom = Math.min(...lowerBars.filter(({left}) => left < sign.left + 1).map(({top}) => top));
    let end = index + 2;
    while (isCovered(result[end], bar) && result[end].baseline < bottom) ++end;
    const first = result[index + 1];
    const isSmallAndRaised = (glyph) => glyph?.size < MAX_SCRIPT_SIZE_RATIO * sign.size && glyph.baseline < first.baseline && glyph.baseline > bar.top - sign.size;
    // The index ends above the sign, and an exponent of the factor before it does not.
    const continuesIndex = (glyph, next) => isSmallAndRaised(glyph) && (next === sign ? glyph.right > sign.left + MAX_KERNING * sign.size && glyph.right < sign.right : Math.abs(glyph.baseline - next.baseline) < MIN_SUBSCRIPT_DROP * glyph.size);
    let start = index;
    while (continuesIndex(result[start - 1], result[start])) --start;
    const degree = result.slice(start, index).map(({text}) => text).join("").replace(/^.*[^\p{L}\d].*$/u, "($&)");
    const [open, close] = degree && isSmallAndRaised(result[end]) ? "()" : ["", ""];
    result.splice(end, 0, {...first, left: result[end - 1].right, right: result[end - 1].right, text: degree ? `)^(1/${degree})${close}` : ")", operatorIndex: result[end - 1].operatorIndex});
    result.splice(start, index + 1 - start, {...first, left: Math.min(sign.left, result[start].left), right: first.left, text: degree ? `${open}(` : "√(", order: sign.order});
    index = start;
  }
  return result;
}

const hasCells = (glyphs, size) => glyphs.slice(1).some((glyph, index) => glyph.left - glyphs[index].right > MAX_DIGIT_GAP * size);

// Whether the two `parts`, which are lists of glyphs, are centered on `bar`, and one is narrower by less than `maxMargin`.
function areCenteredOn(parts, bar, maxMargin = MAX_BAR_MARGIN_POINTS) {
  const boxes = parts.map(uniteBoxes);
  return boxes.every((box) => Math.abs(getCenter(box)[0] - getCenter(bar)[0]) < 1.5) && getWidth(bar) < Math.max(...boxes.map(getWidth)) + maxMargin;
}

// Returns those of `bars` that divide the numerator or the denominator of the fraction at `bar`.
function listInnerBars(bar, bars, glyphs) {
  const isWithin = (box, outer) => box.left >= outer.left - 1 && box.right <= outer.right + 1;
  const narrowerBars = bars.filter((other) => isWithin(other, bar) && getWidth(other) < getWidth(bar) - 1 && Math.abs(other.top - bar.top) < MAX_NESTED_FRACTION_HEIGHT_POINTS);
  if (narrowerBars.length === 0) return [];
  const measureDistance = (glyph) => (isWithin(glyph, bar) ? Math.abs(getCenter(glyph)[1] - bar.top) : Infinity);
  const runs = groupAdjacent(glyphs, (glyph) => measureDistance(glyph) < MAX_NESTED_FRACTION_HEIGHT_POINTS);
  const splitAt = (run, {top}) => groupAdjacent(run, (glyph) => getCenter(glyph)[1] < top);
  const isFraction = (run, rule) => splitAt(run, rule).length === 2 && areCenteredOn(splitAt(run, rule), rule, MAX_NESTED_BAR_MARGIN_POINTS);
  const fraction = runs.find((run) => run.some((glyph) => measureDistance(glyph) < glyph.size) && isFraction(run, bar)) ?? [];
  const dividesPart = (other, part) => isFraction(part, other) && !splitAt(part, other).some((side) => hasCells(side, part[0].size));
  return narrowerBars.filter((other) => splitAt(fraction, bar).some((part) => dividesPart(other, part.filter((glyph) => isWithin(glyph, other)))));
}

function findNearestGlyph(glyphs, bar) {
  const measureDistance = (glyph) => Math.hypot(Math.max(glyph.left - bar.right, bar.left - glyph.right, 0), glyph.baseline - bar.top);
  return glyphs.filter((other) => !isBlank(other)).reduce((nearest, other) => (measureDistance(other) <= measureDistance(nearest) ? other : nearest));
}

// Whether the fraction that has `bar` and the glyph `first` is smaller than `base`, and raised directly after it.
function isExponentOf(base, bar, first) {
  const rise = (base?.baseline - bar.top) / base?.size;
  return rise > MIN_EXPONENT_BAR_RISE && rise < 1 && first.size < MAX_SCRIPT_SIZE_RATIO * base.size && Math.abs(bar.left - base.right) < MAX_DIGIT_GAP * base.size;
}

// Replaces a fraction's numerator and denominator, which are centered on their bar, with one glyph at the
// baseline of the text beside them, if there is any. An uncertain or nested fraction that it leaves gets a mark.
function joinFractions(glyphs, rules) {
  const result = [...glyphs];
  const glyphIndex = new BoxIndex(rules.length > 0 ? glyphs : []);
  const mayBeBar = (rule) => getWidth(rule) > getHeight(rule) && glyphIndex.findBoxes(rule, MAX_FRACTION_GAP_POINTS).length > 1;
  const allBars = rules.filter(mayBeBar);
  const bars = allBars.filter((rule) => getWidth(rule) < MAX_FRACTION_WIDTH_POINTS);
  const [joinedBars, foundBars] = [new Set(), new Set()];
  // The second pass only marks the fractions that are too wide or too tall for the first.
  for (const [bar, marksOnly] of [...bars.map((rule) => [rule, false]), ...allBars.map((rule) => [rule, true])]) {
    if (foundBars.has(bar)) continue;
    const maxDistance = marksOnly ? MAX_MARKED_GLYPH_DISTANCE : MAX_JOINED_GLYPH_DISTANCE;
    const isNear = (glyph, size) => glyph.left >= bar.left - 1 && glyph.right <= bar.right + 1 && Math.abs(getCenter(glyph)[1] - bar.top) < maxDistance * size;
    const start = result.findIndex((glyph) => isNear(glyph, glyph.size));
    let end = start;
    // An exponent is small, and further from the bar than its base.
    while (end >= 0 && end < result.length && isNear(result[end], Math.max(result[end].size, result[start].size))) ++end;
    const parts = groupAdjacent(result.slice(start, end), (glyph) => getCenter(glyph)[1] < bar.top);
    if (parts.length !== 2 || parts[0][0].baseline > bar.top) continue;
    if (!areCenteredOn(parts, bar)) {
      // The radical sign of a numerator may be too far from the bar to be a glyph of that part.
      const sign = result[start - 1];
      if (marksOnly && sign?.text === "√" && sign.left >= bar.left - 1 && areCenteredOn([[sign, ...parts[0]], parts[1]], bar)) parts[1].at(-1).unreadableConstruct ??= "fraction or underline";
      continue;
    }
    foundBars.add(bar);
    const isBeside = (glyph) => glyph && Math.abs(getCenter(glyph)[1] - bar.top) < 0.25 * glyph.size && (glyph.right <= bar.left + 1 || glyph.left >= bar.right - 1);
    const neighbor = [result[start - 1], result[end]].find(isBeside);
    const [first] = parts[0];
    const sharesLine = (glyph) => [first, parts[1][0]].some(({baseline, size}) => Math.abs(glyph?.baseline - baseline) < 0.5 * size);
    // A narrow table has gaps between its cells, or more such rules.
    const isNextRule = (rule) => rule !== bar && Math.abs(rule.top - bar.top) < MAX_FORMULA_HEIGHT * first.size && Math.abs(rule.left - bar.left) + Math.abs(rule.right - bar.right) < 1;
    // Words above a rule may be an underlined heading or a signature, so they need a distance of TeX. An exponent changes the other.
    const hasWords = parts.some((part) => /\p{L}\p{Ll}{2}/u.test(part.map(({text}) => text).join("")));
    const hasTexOffset = parts.some(([{baseline, size}], index) => Math.abs((baseline - getCenter(bar)[1]) / size - TEX_FRACTION_OFFSETS[index]) < MAX_TEX_OFFSET_ERROR);
    const isDisplayed = !parts.some((part) => hasCells(part, first.size)) && !rules.some(isNextRule) && bar.top - first.baseline > MIN_NUMERATOR_RISE * first.size && ![result[start - 1], result[end]].some(sharesLine);
    const isExponent = isExponentOf(result[start - 1], bar, first) && !(neighbor?.size < MAX_SCRIPT_SIZE_RATIO * result[start - 1].size);
    const unreadableConstruct = isExponent ? "fraction in an exponent" : undefined;
    parts[1].at(-1).unreadableConstruct ??= unreadableConstruct;
    if (marksOnly && (neighbor || (isDisplayed && hasTexOffset))) parts[0].at(-1).unreadableConstruct ??= "fraction or underline";
    if (marksOnly || (!neighbor && !isDisplayed)) continue;
    if (!neighbor && hasWords && !hasTexOffset) {
      const hasOperator = [result[start - 1], result[end]].some((glyph) => /^[\p{Sm}:]$/u.test(glyph?.text));
      if (hasOperator && bar.top - first.baseline > MAX_UNDERLINE_DROP * first.size) parts[0].at(-1).unreadableConstruct = "fraction or underline";
      continue;
    }
    joinedBars.add(bar);
    const mayBeUnderline = hasWords && bar.top - first.baseline < MIN_NUMERATOR_RISE * first.size && !/^\p{Sm}$/u.test(neighbor?.text);
    if (isExponent) parts[1].at(-1).unreadableConstruct = undefined;
    const [numerator, denominator] = parts.map((part) => buildChunks(joinRadicals(part, rules), new BoxIndex([])).map(formatChunk).join(" "));
    const isSimple = /^\d+$/.test(numerator) && /^\d+$/.test(denominator);
    const text = (/\d$/.test(result[start - 1]?.text) && neighbor === result[start - 1] ? " " : "") + (isSimple ? `${numerator}/${denominator}` : `(${numerator})/(${denominator})`);
    // A radical sign takes the baseline of its radicand.
    const baseline = result[start - 1]?.text === "√" ? bar.top + MATH_AXIS_HEIGHT * first.size : first.baseline;
    result.splice(start, end - start, {...(neighbor ?? {...first, baseline, top: first.top + baseline - first.baseline, bottom: baseline}), left: bar.left - 1, right: bar.right + 1, text, order: parts[0][0].order, isStruck: false, unreadableConstruct: mayBeUnderline ? "fraction or underline" : unreadableConstruct});
  }
  for (const bar of bars) {
    if (listInnerBars(bar, bars, glyphs).some((other) => !joinedBars.has(bar) || !joinedBars.has(other))) findNearestGlyph(result, bar).unreadableConstruct = "nested fraction";
  }
  return result;
}

// Adds an overline to the digits of a repeating decimal, which lie under a bar of their width.
function labelRepeatingDigits(glyphs, ruleIndex) {
  glyphs.forEach((glyph, index) => {
    if (!/^\d$/.test(glyph.text)) return;
    const box = {left: getCenter(glyph)[0], right: getCenter(glyph)[0], top: glyph.baseline - glyph.size, bottom: glyph.baseline - MIN_OVERLINE_RISE * glyph.size};
    const getNearGlyphs = () => glyphs.slice(Math.max(index - MAX_DECIMAL_COUNT, 0), index + MAX_DECIMAL_COUNT);
    const isOverline = (bar) => {
      if (getWidth(bar) < getHeight(bar) || getWidth(bar) > MAX_DECIMAL_COUNT * getWidth(glyph)) return false;
      const line = getNearGlyphs().filter(({baseline}) => Math.abs(baseline - glyph.baseline) < MIN_SUBSCRIPT_DROP * glyph.size);
      const start = line.findIndex(({left}) => Math.abs(left - bar.left) < MIN_SPACE_WIDTH * glyph.size);
      const followsPoint = start > 0 && /\d[.,]\d*$/.test(line.slice(0, start).map(({text}) => text).join(""));
      return followsPoint && line[start].left - line[start - 1].right < MIN_SPACE_WIDTH * glyph.size && line.some(({right}) => Math.abs(right - bar.right) < MIN_SPACE_WIDTH * glyph.size);
    };
    if (ruleIndex.findBoxes(box).some(isOverline)) glyph.text += "\u0305";
  });
}

// Marks a letter under a bar of its own width, as that of a mean. The bar of a root or a fraction is no overline.
function markOverlinedLetters(glyphs, ruleIndex) {
  glyphs.forEach((glyph, index) => {
    if (!/^\p{L}$/u.test(glyph.text) || glyphs[index - 1]?.text === "√") return;
    const [x] = getCenter(glyph);
    const box = {left: x, right: x, top: glyph.baseline - MAX_LETTER_OVERLINE_RISE * glyph.size, bottom: glyph.baseline - MIN_LETTER_OVERLINE_RISE * glyph.size};
    const hasGlyphWidth = (bar) => getWidth(bar) > getHeight(bar) && ["left", "right"].every((side) => Math.abs(bar[side] - glyph[side]) < MIN_SPACE_WIDTH * glyph.size);
    const hasNumerator = (bar) => [glyphs[index - 1], glyphs[index + 1]].some((other) => other?.baseline < bar.top && overlapsHorizontally(other, bar));
    if (ruleIndex.findBoxes(box).some((bar) => hasGlyphWidth(bar) && !hasNumerator(bar))) glyph.unreadableConstruct ??= "overline";
  });
}

function buildChunks(glyphs, ruleIndex) {
  const chunks = [];
  let spaces = [];
  for (const glyph of glyphs) {
    if (isBlank(glyph)) {
      spaces.push(glyph);
      continue;
    }
    const separator = chunks.length > 0 ? findSeparator(chunks.at(-1), spaces, glyph, ruleIndex) : null;
    if (separator === null) chunks.push(createChunk(glyph, spaces.length));
    else appendChunk(chunks.at(-1), createChunk(glyph), separator);
    spaces = [];
  }
  return chunks;
}

// `glyphs` are in the order of the content.
export function listChunks(glyphs, rules, ruleIndex) {
  const printedGlyphs = combineAccents(glyphs.filter(({text}) => /[^\u200b\u200c\u200d\ufeff]/.test(text)));
  detectTracking(printedGlyphs);
  labelRepeatingDigits(printedGlyphs, ruleIndex);
  markOverlinedLetters(printedGlyphs, ruleIndex);
  return buildChunks(joinRadicals(joinFractions(joinRadicals(printedGlyphs, rules, true), rules), rules), ruleIndex);
}

// A smaller digit after a digit is set apart even on the same baseline.
function findScript(glyph, previousRun, {baseline, size}) {
  const rise = (baseline - glyph.baseline) / size;
  const isSmaller = glyph.size < MAX_SCRIPT_SIZE_RATIO * size;
  if (rise > MIN_SUPERSCRIPT_RISE) return "super";
  if (rise < -(isSmaller ? MIN_SUBSCRIPT_DROP : MIN_SUPERSCRIPT_RISE)) return "sub";
  const followsNumber = previousRun && (previousRun.script === "sub" || /\d$/.test(previousRun.text)) && previousRun.glyphSize !== undefined;
  const continuesScript = previousRun?.script === "sub" || glyph.size < MAX_SCRIPT_SIZE_RATIO * previousRun?.glyphSize;
  return isSmaller && /^\d/.test(glyph.text) && followsNumber && continuesScript ? "sub" : undefined;
}

// Returns the chunk's runs for formatRuns.
export function listRuns(chunk) {
  const runs = [];
  const fullSizeGlyph = chunk.glyphs.find((glyph) => glyph.size >= MAX_SCRIPT_SIZE_RATIO * chunk.size && glyph.baseline > chunk.baseline + 0.2 * chunk.size);
  // A chunk may start with raised text of the full size.
  const isStartRaised = fullSizeGlyph && chunk.glyphs.filter(({baseline}) => baseline > chunk.baseline + 0.2 * chunk.size).length > chunk.glyphs.length / 2;
  const reference = isStartRaised ? fullSizeGlyph : chunk;
  chunk.glyphs.forEach((glyph, index) => {
    const previousRun = runs.at(-1);
    if (glyph.isSeparator) return runs.push({text: glyph.text, isStruck: previousRun.isStruck && chunk.glyphs[index + 1].isStruck});
    const script = findScript(glyph, previousRun, reference);
    const growsWithinNumber = !script && previousRun?.glyphSize < MAX_SCRIPT_SIZE_RATIO * glyph.size && !previousRun.script && separatesDigits(previousRun, glyph);
    if (growsWithinNumber) runs.push({text: "; ", isStruck: glyph.isStruck});
    if (glyph.cellDoubt) runs.push({text: markUnreadable(`${glyph.cellDoubt} that may be in two cells`)});
    runs.push({text: glyph.text, script, isStruck: glyph.isStruck, textColor: glyph.textColor, shading: glyph.shading, glyphSize: glyph.size, glyph});
    if (glyph.unreadableConstruct) runs.push({text: markUnreadable(glyph.unreadableConstruct), isStruck: glyph.isStruck});
  });
  return runs;
}

// Glyphs are painted from the left, whatever their script. A color that all of them share gets no label.
export function formatChunk(chunk) {
  const mark = chunk.size < MIN_FONT_SIZE && chunk.glyphs.some(({text}) => /[\p{L}\p{N}]/u.test(text)) ? markUnreadable("tiny text") : "";
  const text = (formatColoredRuns(listRuns(chunk), findCommonColor(chunk.glyphs)) + mark).replace(/\u00ad/g, "-").replace(/[ﬀ-ﬆ]/g, (ligature) => ligature.normalize("NFKC"));
  return text.replace(RIGHT_TO_LEFT_RUN, (run) => [...run].reverse().join("")).replace(/\ufffd([\s\ufffd]*\ufffd)?/g, markUnreadable("characters"));
}

// Replaces a raised mark with "[footnote N]" where a note of the page starts with the same mark. After "10" or a
// unit of length it stays an exponent, and gets a mark if that note has no other reference.
export function labelFootnotes(chunks) {
  const superscripts = chunks.flatMap((chunk) => {
    const groups = groupAdjacent(listRuns(chunk), ({script}) => script);
    return groups.flatMap((runs, index) => {
      const before = groups[index - 1]?.map(({text}) => text).join("") ?? "";
      const mayBeExponent = /(^|[^\d.,])10$|(^|\P{L})([kcdm]?m|ft|in)$/u.test(before);
      return runs[0].script === "super" ? [{runs, chunk, label: runs.map(({text}) => text).join(""), startsNote: index === 0, mayBeExponent}] : [];
    });
  });
  const marks = superscripts.filter(({label, mayBeExponent}) => /^(\d{1,3}|[a-z])$/.test(label) && !mayBeExponent);
  // A reference may list several notes, as in "1,2".
  const referencedLabels = superscripts.filter(({startsNote, mayBeExponent}) => !startsNote && !mayBeExponent).flatMap(({label}) => label.split(","));
  const isPaired = (mark) => marks.some((other) => other.label === mark.label && other.startsNote !== mark.startsNote);
  for (const {runs, chunk, label} of superscripts.filter((mark) => mark.mayBeExponent && isPaired(mark))) {
    if (referencedLabels.includes(label)) continue;
    const {glyph} = runs.at(-1);
    chunk.glyphs.splice(chunk.glyphs.indexOf(glyph) + 1, 0, {...glyph, left: glyph.right, text: markUnreadable("exponent or footnote"), baseline: chunk.baseline, size: chunk.size});
  }
  for (const {runs, chunk, label, startsNote} of marks.filter(isPaired)) {
    const next = chunk.glyphs[chunk.glyphs.indexOf(runs.at(-1).glyph) + 1];
    const text = `[footnote ${label}]${startsNote && next && !next.isSeparator ? " " : ""}`;
    runs.forEach(({glyph}, index) => Object.assign(glyph, {text: index === 0 ? text : "", baseline: chunk.baseline, size: chunk.size}));
  }
}
