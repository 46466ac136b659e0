// Executes a page's operator list, and records what it paints. Each record is a box with its `order` of painting:
//   glyphs   `text`, the origin `x` and `y`, `angle`, `width`, `size`, `color`, `isInvisible`, `isClipped`, `isStruck`,
//            `annotationId`, `fontName`, `unreadableConstruct`, `letterSpacing`, and the indexes of its text object and operator in `objectIndex` and `operatorIndex`
//   rules    horizontal and vertical lines, with their `color`
//   areas    `kind` ("rectangle", "shape" or "image"), `color` (null if unknown), `isOpaque`, `isFilled` and `annotationId`

import {
  boundPoints, containsPoint, getCenter, getHeight, getWidth, intersectBoxes, multiplyMatrices, transformPoint, transformRectangle, uniteBoxes,
} from "./pdf_geometry.js";

const IDENTITY = [1, 0, 0, 1, 0, 0];
const BLACK = [0, 0, 0];
const MAX_RULE_THICKNESS = 3.1;
const MAX_RULE_SLANT = 0.6;
// A smaller spacing between the glyphs of a string is tracking, and a larger one lays out columns. In font sizes.
const MAX_LETTER_SPACING = 0.5;
export const GLYPH_HEIGHT = 0.66; // Of a digit, in font sizes.
const STROKE_MODES = [1, 5];
const INVISIBLE_MODES = [3, 7];
const COORDINATE_COUNTS = {moveTo: 2, lineTo: 2, curveTo: 6, curveTo2: 4, curveTo3: 4, closePath: 0, rectangle: 4};

const isThin = (box) => Math.min(getWidth(box), getHeight(box)) <= MAX_RULE_THICKNESS;
const isAxisParallel = ([a, b]) => Math.min(Math.abs(a[0] - b[0]), Math.abs(a[1] - b[1])) <= MAX_RULE_SLANT;

function isRectangle({points, segments, isCurved}) {
  return !isCurved && points.length >= 4 && points.length <= 6 && segments.every(isAxisParallel) && isAxisParallel([points[0], points.at(-1)]);
}

// Has a method for each operator that affects text, lines or pictures, under its name in PDF.js.
class Interpreter {
  glyphs = [];
  rules = [];
  areas = [];
  #operatorNames;
  #layers;
  #initialState;
  #state;
  #savedStates = [];
  #markedContents = [];
  #subpaths = [];
  #hasPendingClip = false;
  #textMatrix = IDENTITY;
  #lineMatrix = IDENTITY;
  #order = 0;
  #objectIndex = 0;

  constructor(operatorNames, {transform, width, height}, layers) {
    this.#operatorNames = operatorNames;
    this.#layers = layers;
    this.#initialState = {
      matrix: transform, clip: {left: 0, top: 0, right: width, bottom: height}, fillColor: BLACK, strokeColor: BLACK, fillAlpha: 1, strokeAlpha: 1,
      lineWidth: 1, fontSize: 0, charSpacing: 0, wordSpacing: 0, horizontalScale: 1, leading: 0, rise: 0, renderingMode: 0,
    };
    this.#state = {...this.#initialState};
  }

  save() {
    this.#savedStates.push({...this.#state});
  }

  restore() {
    this.#state = this.#savedStates.pop() ?? this.#state;
  }

  transform(...matrix) {
    this.#state.matrix = multiplyMatrices(this.#state.matrix, matrix);
  }

  setGState(entries) {
    for (const [key, value] of entries) {
      if (key === "Font") this.setFont(...value);
      if (key === "LW") this.setLineWidth(value);
      if (key === "ca") this.#state.fillAlpha = value;
      if (key === "CA") this.#state.strokeAlpha = value;
      if (key === "BM") this.#state.isBlended = value !== "source-over";
      if (key === "SMask") this.#state.isMasked = Boolean(value);
    }
  }

  setLineWidth(width) {
    this.#state.lineWidth = width;
  }

  setFillRGBColor(...color) {
    this.#state.fillColor = color;
  }

  setStrokeRGBColor(...color) {
    this.#state.strokeColor = color;
  }

  setFillColorN() {
    this.#state.fillColor = null;
  }

  setStrokeColorN() {
    this.#state.strokeColor = null;
  }

  paintFormXObjectBegin(matrix, rectangle) {
    this.save();
    if (matrix) this.transform(...matrix);
    if (rectangle) this.#clipToRectangle(this.#state.matrix, rectangle);
  }

  paintFormXObjectEnd() {
    this.restore();
  }

  // The content of a soft mask is not shown.
  beginGroup({matrix, bbox, smask}) {
    this.save();
    if (bbox) this.#clipToRectangle(multiplyMatrices(this.#state.matrix, matrix ?? IDENTITY), bbox);
    this.#state.isHidden ||= Boolean(smask) || this.#state.fillAlpha === 0;
    this.#state.isTranslucent = !this.#isOpaque();
  }

  endGroup() {
    this.restore();
  }

  beginAnnotation(annotationId, rectangle, transform, matrix) {
    this.#state = {...this.#initialState, annotationId};
    this.#markedContents = [];
    this.#clipToRectangle(this.#state.matrix, rectangle);
    this.transform(...transform);
    this.transform(...matrix);
  }

  beginMarkedContent() {
    this.#markedContents.push({});
  }

  beginMarkedContentProps(tag, value) {
    if (tag === "OC") this.#markedContents.push({isHidden: Boolean(value) && !this.#layers.isVisible(value)});
    else this.#markedContents.push({actualText: value, glyphCount: this.glyphs.length});
  }

  // A replacement text may differ from what is shown, so it is used only for glyphs without a character.
  endMarkedContent() {
    const {actualText, glyphCount} = this.#markedContents.pop() ?? {};
    const glyphs = actualText ? this.glyphs.slice(glyphCount) : [];
    if (!glyphs.some(({text}) => text.includes("\ufffd"))) return;
    const width = Math.hypot(glyphs.at(-1).x - glyphs[0].x, glyphs.at(-1).y - glyphs[0].y) + glyphs.at(-1).width;
    this.glyphs.splice(glyphCount, Infinity, {...glyphs[0], ...uniteBoxes(glyphs), width, text: actualText.replace(/[\0-\x1f]/g, " ")});
  }

  beginText() {
    ++this.#objectIndex;
    this.setTextMatrix(...IDENTITY);
  }

  setTextMatrix(...matrix) {
    this.#textMatrix = this.#lineMatrix = matrix;
  }

  moveText(x, y) {
    this.setTextMatrix(...multiplyMatrices(this.#lineMatrix, [1, 0, 0, 1, x, y]));
  }

  setLeadingMoveText(x, y) {
    this.setLeading(-y);
    this.moveText(x, y);
  }

  nextLine() {
    this.moveText(0, -this.#state.leading);
  }

  setFont(fontName, fontSize) {
    Object.assign(this.#state, {fontName, fontSize});
  }

  setLeading(leading) {
    this.#state.leading = leading;
  }

  setCharSpacing(spacing) {
    this.#state.charSpacing = spacing;
  }

  setWordSpacing(spacing) {
    this.#state.wordSpacing = spacing;
  }

  setHScale(percent) {
    this.#state.horizontalScale = percent / 100;
  }

  setTextRise(rise) {
    this.#state.rise = rise;
  }

  setTextRenderingMode(mode) {
    this.#state.renderingMode = mode;
  }

  // An element is a glyph, or a displacement in thousandths of the font size.
  showText(elements) {
    const {fontSize, charSpacing, wordSpacing, horizontalScale, rise} = this.#state;
    const matrix = multiplyMatrices(this.#state.matrix, this.#textMatrix);
    const operatorIndex = this.#order;
    const isTracked = charSpacing / fontSize < MAX_LETTER_SPACING && elements.every((element) => typeof element !== "number" || Math.abs(element) < 150);
    let offset = 0;
    for (const element of elements) {
      if (typeof element === "number") {
        offset -= (element / 1000) * fontSize * horizontalScale;
        continue;
      }
      const glyphMatrix = multiplyMatrices(matrix, [fontSize * horizontalScale, 0, 0, fontSize, offset, rise]);
      if (!this.#isHidden()) this.#addGlyph(element, glyphMatrix, isTracked ? Math.max(charSpacing / fontSize, 0) : 0, operatorIndex);
      offset += (element.width * fontSize + charSpacing + (element.isSpace ? wordSpacing : 0)) * horizontalScale;
    }
    this.#textMatrix = multiplyMatrices(this.#textMatrix, [1, 0, 0, 1, offset, 0]);
  }

  constructPath(operators, coordinates) {
    let index = 0;
    for (const name of operators.map((code) => this.#operatorNames[code])) {
      const values = coordinates.slice(index, (index += COORDINATE_COUNTS[name]));
      if (name === "rectangle") this.#addRectangle(...values);
      else if (name === "closePath") this.closePath();
      else this.#addPathPoints(name, values);
    }
  }

  closePath() {
    const subpath = this.#subpaths.at(-1);
    subpath?.segments.push([subpath.points.at(-1), subpath.points[0]]);
    subpath?.points.push(subpath.points[0]);
  }

  clip() {
    this.#hasPendingClip = true;
  }

  eoClip() {
    this.clip();
  }

  endPath() {
    if (this.#hasPendingClip && this.#subpaths.length > 0) {
      this.#state.clip = intersectBoxes(this.#state.clip, boundPoints(this.#subpaths.flatMap(({points}) => points)));
      this.#state.hasIrregularClip ||= this.#subpaths.length > 1 || !isRectangle(this.#subpaths[0]);
    }
    this.#hasPendingClip = false;
    this.#subpaths = [];
  }

  // `name` is that of an operator which fills or strokes the path.
  paintPath(name) {
    if (name.startsWith("close")) this.closePath();
    if (/fill/i.test(name) && this.#state.fillAlpha > 0) this.#fillPath();
    if (/stroke/i.test(name) && this.#state.strokeAlpha > 0) this.#strokePath();
    this.endPath();
  }

  shadingFill() {
    this.#addRecord(this.areas, this.#state.clip, {kind: "rectangle", color: null, isFilled: true});
  }

  paintImageXObject() {
    const box = transformRectangle(this.#state.matrix, [0, 0, 1, 1]);
    this.#addRecord(isThin(box) ? this.rules : this.areas, box, {kind: "image", color: null, isFilled: true});
  }

  #isHidden() {
    return this.#state.isHidden || this.#markedContents.some(({isHidden}) => isHidden);
  }

  #isOpaque() {
    const {fillAlpha, isBlended, isMasked, isTranslucent} = this.#state;
    return fillAlpha === 1 && !isBlended && !isMasked && !isTranslucent;
  }

  #clipToRectangle(matrix, rectangle) {
    this.#state.clip = intersectBoxes(this.#state.clip, transformRectangle(matrix, rectangle));
  }

  #addGlyph({text, width, size, unreadableConstruct}, matrix, letterSpacing, operatorIndex) {
    const [a, b, c, d, x, y] = matrix;
    const scale = Math.hypot(a, b);
    const height = (Math.abs(a * d - b * c) / scale) * size;
    if (!(height > 0)) return;
    const {renderingMode, fillColor, strokeColor, fillAlpha, strokeAlpha, clip, annotationId, fontName} = this.#state;
    // The matrix of a Type 3 font may mirror its glyphs, so their top is taken from the direction of the line.
    const [upX, upY] = [(GLYPH_HEIGHT * height * b) / scale, (-GLYPH_HEIGHT * height * a) / scale];
    const [left, right] = [Math.min(a * width, 0) + Math.min(upX, 0) + x, Math.max(a * width, 0) + Math.max(upX, 0) + x];
    const [top, bottom] = [Math.min(b * width, 0) + Math.min(upY, 0) + y, Math.max(b * width, 0) + Math.max(upY, 0) + y];
    const isStroked = STROKE_MODES.includes(renderingMode);
    this.glyphs.push({
      left, top, right, bottom, baseline: y, text, x, y, angle: Math.atan2(b, a), width: width * scale, size: height, letterSpacing: letterSpacing * scale,
      color: renderingMode === 0 ? fillColor : isStroked ? strokeColor : null,
      isInvisible: INVISIBLE_MODES.includes(renderingMode) || (isStroked ? strokeAlpha : fillAlpha) === 0,
      isStruck: false, isClipped: !containsPoint(clip, [(left + right) / 2, (top + bottom) / 2]),
      order: this.#order++, objectIndex: this.#objectIndex, operatorIndex, annotationId, fontName, unreadableConstruct,
    });
  }

  #addRectangle(x, y, width, height) {
    this.#addPathPoints("moveTo", [x, y]);
    for (const point of [[x + width, y], [x + width, y + height], [x, y + height]]) this.#addPathPoints("lineTo", point);
    this.closePath();
  }

  #addPathPoints(name, coordinates) {
    if (name === "moveTo" || this.#subpaths.length === 0) this.#subpaths.push({points: [], segments: [], isCurved: false});
    const subpath = this.#subpaths.at(-1);
    for (let index = 0; index < coordinates.length; index += 2) {
      subpath.points.push(transformPoint(this.#state.matrix, coordinates[index], coordinates[index + 1]));
    }
    if (name === "lineTo" && subpath.points.length > 1) subpath.segments.push(subpath.points.slice(-2));
    subpath.isCurved ||= name.startsWith("curve");
  }

  #addRecord(records, box, properties) {
    const visibleBox = intersectBoxes(box, this.#state.clip);
    if (this.#isHidden() || !(getWidth(visibleBox) >= 0 && getHeight(visibleBox) >= 0)) return;
    records.push(Object.assign(visibleBox, properties, {order: this.#order++, annotationId: this.#state.annotationId}));
  }

  #addRules(segments, color) {
    for (const segment of segments.filter(isAxisParallel)) this.#addRecord(this.rules, boundPoints(segment), {color});
  }

  #fillPath() {
    const {fillColor: color, clip, hasIrregularClip} = this.#state;
    const subpaths = this.#subpaths.filter(({points}) => points.length > 2);
    const boxes = subpaths.map(({points}) => intersectBoxes(boundPoints(points), clip));
    // A border is two rectangles, of which the inner one is a hole.
    if (subpaths.length === 2 && subpaths.every(isRectangle) && containsPoint(boxes[0], getCenter(boxes[1])) && !boxes.some(isThin)) {
      return this.#addRules(subpaths[0].segments, color);
    }
    subpaths.forEach((subpath, index) => {
      if (isThin(boxes[index]) && (!subpath.isCurved || Math.max(getWidth(boxes[index]), getHeight(boxes[index])) > 4 * MAX_RULE_THICKNESS)) {
        return this.#addRecord(this.rules, boxes[index], {color});
      }
      const kind = isRectangle(subpath) ? "rectangle" : "shape";
      const isOpaque = kind === "rectangle" && subpaths.length === 1 && Boolean(color) && !hasIrregularClip && this.#isOpaque();
      this.#addRecord(this.areas, boxes[index], {kind, color, isOpaque, isFilled: true});
    });
  }

  // A frame with rounded corners is no shape. A thick line is a background, such as a highlight, and no strike.
  #strokePath() {
    const {strokeColor: color, lineWidth, matrix} = this.#state;
    const radius = (lineWidth * Math.sqrt(Math.abs(matrix[0] * matrix[3] - matrix[1] * matrix[2]))) / 2;
    for (const {points, segments, isCurved} of this.#subpaths) {
      if (radius <= MAX_RULE_THICKNESS) this.#addRules(segments, color);
      for (const {left, top, right, bottom} of radius > MAX_RULE_THICKNESS ? segments.map(boundPoints) : []) {
        const box = {left: left - radius, top: top - radius, right: right + radius, bottom: bottom + radius};
        this.#addRecord(this.areas, box, {kind: "rectangle", color, isFilled: true});
      }
      const box = boundPoints(points);
      const ruleLength = segments.filter(isAxisParallel).reduce((sum, [a, b]) => sum + Math.hypot(a[0] - b[0], a[1] - b[1]), 0);
      const isFrame = (!isCurved && segments.every(isAxisParallel)) || ruleLength >= getWidth(box) + getHeight(box);
      if (!isFrame) this.#addRecord(this.areas, box, {kind: "shape", color});
    }
  }
}

// `viewport` has the scale 1, and `layers` is the document's configuration of optional content.
export function interpretPage({fnArray, argsArray}, viewport, layers) {
  const operatorNames = Object.fromEntries(Object.entries(globalThis.pdfjsLib.OPS).map(([name, code]) => [code, name]));
  const interpreter = new Interpreter(operatorNames, viewport, layers);
  fnArray.forEach((code, index) => {
    const name = operatorNames[code];
    if (/^(close)?(eo)?(fill|stroke|fillStroke)$/i.test(name)) interpreter.paintPath(name);
    else interpreter[name]?.(...(argsArray[index] ?? []));
  });
  return {glyphs: interpreter.glyphs, rules: interpreter.rules, areas: interpreter.areas};
}
