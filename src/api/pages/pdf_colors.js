// Finds the colors of a page's glyphs and the shading behind its cells, for document_colors.js.

import {findBodyColor, findMode, getHighlightName, getShadingName, getTextColorName} from "./document_colors.js";
import {listAnnotationBoxes} from "./pdf_annotations.js";
import {BoxIndex, containsPoint, getCenter, getHeight, getWidth, uniteBoxes} from "./pdf_geometry.js";

// These distances are in font sizes.
const MAX_HIGHLIGHT_HEIGHT = 1.7;
const MAX_HIGHLIGHT_MARGIN = 0.6;
const MAX_BADGE_HEIGHT = 2.2;
const MAX_BADGE_MARGIN = 3;
const DEFAULT_HIGHLIGHT_COLOR = [255, 255, 0];

const getFontKey = ({fontName, size}) => `${fontName} ${size.toFixed(1)}`;

// Sets each glyph's `textColor` unless that is the page's usual one or a link's, its `shading` if it is highlighted,
// and `hasBodyFont`. Returns the other filled rectangles, each with the name of its color in `shading`.
export function applyColors(glyphs, areas, annotations, transform) {
  const inkedGlyphs = glyphs.filter(({text}) => text.trim());
  const index = new BoxIndex(inkedGlyphs);
  const listGlyphs = (box) => index.findBoxes(box).filter((glyph) => containsPoint(box, getCenter(glyph)));
  for (const glyph of inkedGlyphs) glyph.textColor = getTextColorName(glyph.color);
  const [bodyColor, bodyFontKey] = [findBodyColor(inkedGlyphs), findMode(inkedGlyphs, getFontKey)];
  for (const glyph of inkedGlyphs) {
    if (glyph.textColor === bodyColor) glyph.textColor = undefined;
    glyph.hasBodyFont = getFontKey(glyph) === bodyFontKey;
  }
  for (const annotation of annotations.filter(({subtype}) => subtype === "Link" || subtype === "Highlight")) {
    const colors = annotation.subtype === "Link" ? {textColor: undefined} : {shading: getShadingName(annotation.color ?? DEFAULT_HIGHLIGHT_COLOR)};
    for (const glyph of listAnnotationBoxes(annotation, transform).flatMap(listGlyphs)) Object.assign(glyph, colors);
  }
  const fills = areas.filter(({kind, color, isFilled, annotationId}) => kind !== "image" && isFilled && color && !annotationId).map((area) => ({...area, glyphs: listGlyphs(area)}));
  const fitsText = (fill) => getHeight(fill) < MAX_HIGHLIGHT_HEIGHT * fill.glyphs[0].size && getWidth(fill) < getWidth(uniteBoxes(fill.glyphs)) + MAX_HIGHLIGHT_MARGIN * fill.glyphs[0].size;
  // A badge has round corners, so it is no cell.
  const isBadge = (fill) => fill.kind === "shape" && getHeight(fill) < MAX_BADGE_HEIGHT * fill.glyphs[0].size && getWidth(fill) < getWidth(uniteBoxes(fill.glyphs)) + MAX_BADGE_MARGIN * fill.glyphs[0].size;
  // The widest text of a column can fill its cell, but the other cells of that color have more room.
  const cellColors = new Set(fills.filter((fill) => fill.glyphs.length > 0 && !fitsText(fill)).map(({color}) => String(color)));
  return fills.flatMap((fill) => {
    const {left, top, right, bottom, kind, order, color, glyphs: coveredGlyphs} = fill;
    const isHighlight = coveredGlyphs.length > 0 && (!cellColors.has(String(color)) || isBadge(fill));
    if (isHighlight) for (const glyph of coveredGlyphs) glyph.shading = getHighlightName(color);
    return isHighlight || kind !== "rectangle" ? [] : [{left, top, right, bottom, order, shading: getShadingName(color)}];
  });
}

// Returns the name of the color at the center of `box`. `fillIndex` has the results of applyColors.
export function findShading(box, fillIndex) {
  const [x, y] = getCenter(box);
  return fillIndex.findBoxes({left: x, top: y, right: x, bottom: y}).reduce((top, fill) => (top?.order > fill.order ? top : fill), undefined)?.shading;
}
