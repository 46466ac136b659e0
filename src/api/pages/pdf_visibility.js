// Decides which of the painted glyphs a viewer shows, which are struck out, and which graphics are pictures.

import {getTextColorName, labelColors} from "./document_colors.js";
import {UNDERLINED_SIGNS, markUnreadable} from "./document_text.js";
import {BoxIndex, containsPoint, getCenter, getHeight, getWidth, listConnectedBoxes, uniteBoxes} from "./pdf_geometry.js";

const WHITE = [255, 255, 255];
const MAX_INVISIBLE_COLOR_DIFFERENCE = 8;
// These distances are in font sizes.
const MAX_OVERPRINT_OFFSET = 0.12;
const MAX_STRIKE_OVERHANG = 1.5;
const MAX_STRIKE_THICKNESS = 0.5;
// In heights of a digit, from its middle.
const MAX_STRIKE_OFFSET = 0.36;
// These sizes are in points.
const MAX_SHAPE_DISTANCE = 3;
const MAX_UNDERLINE_DISTANCE = 4;
const MIN_BULLET_SIZE = 2;
const MAX_BULLET_SIZE = 8;
const MAX_BULLET_INDENT = 30;
const MAX_DOT_SIZE = 3;
const MAX_LOGO_HEIGHT = 90;
// An image with this much text on it, by area, is a background.
const MIN_BACKGROUND_TEXT_FRACTION = 0.02;
// These are fractions of the page.
const MIN_SCAN_AREA_FRACTION = 0.5;
const MARGIN_FRACTION = 0.1;
const MAX_LOGO_WIDTH_FRACTION = 0.35;

const isBlank = ({text}) => !text.trim();
const getArea = (box) => getWidth(box) * getHeight(box);

function hasSameColor(a, b) {
  return Boolean(a && b) && a.every((value, index) => Math.abs(value - b[index]) <= MAX_INVISIBLE_COLOR_DIFFERENCE);
}

// Text recognition puts invisible text on the scan, or ordinary text behind it.
function isShown(glyph, areaIndex) {
  const center = getCenter(glyph);
  const areas = areaIndex.findBoxes(glyph).filter((area) => area.isFilled && containsPoint(area, center));
  if (glyph.isClipped || areas.some(({isOpaque, order}) => isOpaque && order > glyph.order)) return false;
  if (glyph.isInvisible) return areas.some(({kind}) => kind !== "rectangle");
  const backgrounds = areas.filter(({order}) => order < glyph.order).sort((a, b) => b.order - a.order);
  const opaqueIndex = backgrounds.findIndex(({isOpaque}) => isOpaque);
  const colors = opaqueIndex < 0 ? [...backgrounds, {color: WHITE}] : backgrounds.slice(0, opaqueIndex + 1);
  return !colors.every(({color}) => hasSameColor(color, glyph.color));
}

// Some programs print a glyph several times, for bold text or a shadow.
function removeOverprints(glyphs) {
  const index = new BoxIndex(glyphs);
  return glyphs.filter((glyph) => {
    const isCopy = ({text, x, y, order}) => text === glyph.text && order < glyph.order && Math.hypot(x - glyph.x, y - glyph.y) < MAX_OVERPRINT_OFFSET * glyph.size;
    // The glyphs of a font without widths all have one position.
    return Math.abs(glyph.width) < MAX_OVERPRINT_OFFSET * glyph.size || !index.findBoxes(glyph).some(isCopy);
  });
}

// A cell's border can cut a number, whose visible digits are then another number.
function markCutNumber(glyph, neighbors) {
  const continuesNumber = (other) =>
    other?.isClipped && /[\d.,]/.test(other.text) && Math.hypot(other.x - glyph.x, other.y - glyph.y) < glyph.size && other.operatorIndex === glyph.operatorIndex;
  if (!/[\d.,]/.test(glyph.text)) return glyph;
  const [before, after] = neighbors.map((other) => (continuesNumber(other) ? markUnreadable("cut-off text") : ""));
  return before || after ? {...glyph, text: before + glyph.text + after} : glyph;
}

// Underscores in a row are the blank of a form, and may lie under its value.
function isBlankOfForm(glyphs, index) {
  return glyphs[index].text === "_" && [-2, -1, 0].some((start) => [0, 1, 2].every((offset) => glyphs[index + start + offset]?.text === "_"));
}

// Returns the glyphs that the page shows.
export function selectShownGlyphs({glyphs, areas}) {
  const areaIndex = new BoxIndex(areas);
  const shownGlyphs = glyphs.flatMap((glyph, index) => {
    return isShown(glyph, areaIndex) && !isBlankOfForm(glyphs, index) ? [markCutNumber(glyph, [glyphs[index - 1], glyphs[index + 1]])] : [];
  });
  return removeOverprints(shownGlyphs);
}

// Sets `isStruck` for the glyphs that a rule crosses lengthwise, and returns the other rules. A rule that is much
// longer than its text and lies behind it is a chart's grid line.
export function applyStrikes(glyphs, {rules, areas}) {
  const index = new BoxIndex(glyphs.filter((glyph) => !isBlank(glyph)));
  // Returns whether `rule` has struck out a glyph.
  const tryStrike = (rule) => {
    const isHorizontal = getWidth(rule) >= getHeight(rule);
    const [along, across, getLength, getThickness] = isHorizontal ? [0, 1, getWidth, getHeight] : [1, 0, getHeight, getWidth];
    const center = getCenter(rule);
    const crossedGlyphs = index.findBoxes(rule).filter((glyph) => {
      const offsets = getCenter(glyph).map((value, axis) => Math.abs(value - center[axis]));
      const isParallel = Math.abs((isHorizontal ? Math.sin : Math.cos)(glyph.angle)) < 0.05;
      return isParallel && offsets[along] <= getLength(rule) / 2 && offsets[across] <= MAX_STRIKE_OFFSET * getThickness(glyph);
    });
    const first = crossedGlyphs.find(({text}) => /[\p{L}\p{N}\ufffd]/u.test(text));
    if (!first || getLength(rule) < 0.25 * first.size || (hasSameColor(rule.color, WHITE) && !hasSameColor(first.color, WHITE))) return false;
    if (rule.order < first.order && getLength(rule) > getLength(uniteBoxes(crossedGlyphs)) + 2 * MAX_STRIKE_OVERHANG * first.size) return false;
    if (getThickness(rule) > Math.max(MAX_STRIKE_THICKNESS * first.size, MAX_DOT_SIZE + 1) || (rule.kind === "rectangle" && rule.order < first.order)) return false;
    for (const glyph of crossedGlyphs) glyph.isStruck = true;
    return true;
  };
  // A dotted line consists of rules, and a wavy one is a rectangle with a pattern.
  const dots = rules.filter((rule) => Math.max(getWidth(rule), getHeight(rule)) <= MAX_DOT_SIZE);
  const dottedLines = listConnectedBoxes(dots, MAX_SHAPE_DISTANCE).filter(({length}) => length > 1).map((members) => ({...members[0], ...uniteBoxes(members)}));
  [...dottedLines, ...areas.filter(({kind, color}) => kind === "rectangle" && !color)].forEach(tryStrike);
  return rules.filter((rule) => !tryStrike(rule));
}

// Replaces a sign that has an underline of its own, as people type ±, and returns the other rules.
export function applyUnderlinedSigns(glyphs, rules) {
  const signs = glyphs.filter(({text, angle}) => Object.hasOwn(UNDERLINED_SIGNS, text) && Math.abs(angle) < 0.05);
  const index = new BoxIndex(signs);
  return rules.filter((rule) => {
    const isAbove = ({x, y, width, size}) => Math.abs(rule.left - x) + Math.abs(rule.right - x - width) < 0.3 * size && Math.abs(rule.top - y) < 0.25 * size;
    const sign = signs.length > 0 && index.findBoxes(rule, MAX_UNDERLINE_DISTANCE).find(isAbove);
    if (sign) sign.text = UNDERLINED_SIGNS[sign.text] ?? sign.text;
    return !sign;
  });
}

// Returns the rectangles that are no background or border of any text, such as a chart's bars and filled boxes.
function listBars(areas, glyphIndex, textBox) {
  const rectangles = areas.filter(({kind, color, annotationId}) => kind === "rectangle" && !annotationId && color && !hasSameColor(color, WHITE));
  const hasText = (area) => glyphIndex.findBoxes(area).some((glyph) => containsPoint(area, getCenter(glyph)));
  const isBesideText = (box) => glyphIndex.findBoxes({...box, left: textBox.left, right: textBox.right}).length > 0;
  const groups = [...new Set(rectangles.map(({color}) => String(color)))].flatMap((key) => listConnectedBoxes(rectangles.filter(({color}) => String(color) === key), MAX_SHAPE_DISTANCE));
  return groups.filter((members) => !members.some(hasText) && isBesideText(uniteBoxes(members))).flat();
}

function isBackground(area, glyphIndex, pageBox) {
  const glyphs = glyphIndex.findBoxes(area).filter((glyph) => containsPoint(area, getCenter(glyph)));
  if (glyphs.some(({isInvisible}) => isInvisible)) return true;
  const isScan = area.kind === "image" && getArea(area) >= MIN_SCAN_AREA_FRACTION * getArea(pageBox);
  const textArea = glyphs.reduce((sum, glyph) => sum + (isScan || glyph.order > area.order ? getArea(glyph) : 0), 0);
  return textArea > (area.kind === "image" ? MIN_BACKGROUND_TEXT_FRACTION * getArea(area) : 0);
}

// A logo is in the top or bottom margin, or small and not within the text.
function isLogo(box, pageBox, textBox, glyphIndex) {
  const margin = MARGIN_FRACTION * getHeight(pageBox);
  if (glyphIndex.findBoxes({...box, left: box.left - 12}).length > 0) return false;
  if (box.bottom <= margin || box.top >= pageBox.bottom - margin) return true;
  const isSmall = getHeight(box) <= MAX_LOGO_HEIGHT && getWidth(box) <= MAX_LOGO_WIDTH_FRACTION * getWidth(pageBox);
  return isSmall && box.top <= Math.min(textBox.top + 12, 1.5 * margin);
}

// Gives each of `dots` its `text`. A bullet's color means nothing if its item or every other bullet has it.
function labelDots(dots, glyphIndex) {
  const hasOneColor = dots.every(({textColor}) => textColor === dots[0].textColor);
  for (const dot of dots) {
    const isDecoration = glyphIndex.findBoxes({...dot, right: dot.right + MAX_BULLET_INDENT}).some(({color}) => hasOneColor || getTextColorName(color) === dot.textColor);
    dot.text = labelColors(dot.isFilled ? "•" : "◦", isDecoration ? {} : dot);
  }
}

// Returns a box with a `text` for each image or drawing that is no background. Only a logo's text has no notice.
// It has `rectangles` if it consists only of those.
export function listPictures(areas, glyphs, pageBox) {
  const inkedGlyphs = glyphs.filter((glyph) => !isBlank(glyph));
  const glyphIndex = new BoxIndex(inkedGlyphs);
  const textBox = uniteBoxes(inkedGlyphs);
  const parts = areas.filter((area) => area.kind !== "rectangle" && !hasSameColor(area.color, WHITE) && !isBackground(area, glyphIndex, pageBox));
  const pictures = listConnectedBoxes([...parts, ...listBars(areas, glyphIndex, textBox)], MAX_SHAPE_DISTANCE).flatMap((members) => {
    const box = {...uniteBoxes(members), order: members[0].order};
    const [minSize, maxSize] = [Math.min, Math.max].map((select) => select(getWidth(box), getHeight(box)));
    if (maxSize < MIN_BULLET_SIZE) return [];
    const isBullet = maxSize <= MAX_BULLET_SIZE && minSize > 0.9 * maxSize && glyphIndex.findBoxes(box).length === 0;
    const fill = members.findLast(({isFilled}) => isFilled);
    if (isBullet) return [{...box, isDot: true, isFilled: Boolean(fill), textColor: getTextColorName((fill ?? members[0]).color)}];
    const rectangles = members.every(({kind}) => kind === "rectangle") ? members : undefined;
    return [{...box, rectangles, text: isLogo(box, pageBox, textBox, glyphIndex) ? "[picture]" : markUnreadable("picture")}];
  });
  labelDots(pictures.filter(({isDot}) => isDot), glyphIndex);
  return pictures;
}
