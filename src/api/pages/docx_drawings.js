// Classifies the DrawingML and VML objects of a DOCX file.

import {markUnreadable} from "./document_text.js";
import {findChild, hasDescendant} from "./docx_package.js";

const CONSTRUCTS_BY_ELEMENT = new Map(
  Object.entries({
    OLEObject: "embedded object",
    objectEmbed: "embedded object",
    objectLink: "embedded object",
    control: "form field",
    chart: "chart",
    relIds: "diagram",
    contentPart: "handwriting",
    pic: "picture",
    blip: "picture",
    imagedata: "picture",
  }),
);
const SHAPE_ELEMENTS = new Set(["wsp", "shape", "rect", "roundrect", "line", "oval", "polyline", "curve", "arc"]);
const LINE_GEOMETRY = /^(line|straightConnector1|#_x0000_t32)$/;
const RECTANGLE_GEOMETRY = /^(rect|roundrect|#_x0000_t202)$/i;
const EMUS_PER_POINT = 12700;
const POINTS_BY_UNIT = {pt: 1, px: 0.75, pc: 12, in: 72, cm: 72 / 2.54, mm: 72 / 25.4};
// These distances are in points. The insets are the left, top and right ones.
const DEFAULT_INSETS = [7.2, 3.6, 7.2];
const MIN_RULE_OFFSET = -6;
const MAX_RULE_OFFSET = 24;

// Lists the descendants of `element`, except those of text boxes, shape templates and hidden shapes.
function listGraphicElements(element) {
  return element.children.flatMap((child) => {
    if (child.localName === "shapetype" || /visibility:\s*hidden/.test(child.attributes.style)) return [];
    return child.localName === "txbxContent" ? child : [child, ...listGraphicElements(child)];
  });
}

function getGeometry(shape) {
  return findChild(shape, "spPr", "prstGeom")?.attributes.prst ?? shape.attributes.type ?? shape.localName;
}

function isSet(value) {
  return value === "1" || value === "true";
}

// Returns the property `name` of a VML shape's style in points, or NaN.
function getStyleLength({attributes}, name) {
  return parseLength(new RegExp(`(?:^|;)\\s*${name}:([^;]*)`).exec(attributes.style)?.[1]);
}

function parseLength(text) {
  return text?.trim() === "0" ? 0 : parseFloat(text) * POINTS_BY_UNIT[text?.trim().slice(-2)];
}

// Returns the `width` and `height` that `shape` leaves for its text, or undefined if it grows with its text.
function measureTextArea(shape) {
  const body = findChild(shape, "bodyPr");
  const textBox = findChild(shape, "textbox");
  if (findChild(body, "spAutoFit") || (body?.attributes.vert ?? "horz") !== "horz" || /fit-shape-to-text:\s*t|layout-flow/.test(textBox?.attributes.style)) return undefined;
  const {cx, cy} = findChild(shape, "spPr", "xfrm", "ext")?.attributes ?? {};
  const [width, height] = body ? [cx / EMUS_PER_POINT, cy / EMUS_PER_POINT] : ["width", "height"].map((name) => getStyleLength(shape, name));
  const insets = body ? ["lIns", "tIns", "rIns"].map((name) => body.attributes[name] / EMUS_PER_POINT) : (textBox?.attributes.inset ?? "").split(",").map(parseLength);
  const [left, top, right] = DEFAULT_INSETS.map((inset, index) => (insets[index] >= 0 ? insets[index] : inset));
  return {width: body?.attributes.wrap === "none" ? Infinity : width - left - right, height: height - top};
}

// Whether the line `shape` stays within the paragraph of its `anchor`. Elsewhere it may cross a value.
function isInOwnParagraph(shape, anchor) {
  const position = findChild(anchor, "positionV");
  const isRelative = anchor ? ["paragraph", "line"].includes(position?.attributes.relativeFrom) : !/vertical-relative:\s*(?!text|line)\w/.test(shape.attributes.style);
  const top = anchor ? findChild(position, "posOffset")?.text / EMUS_PER_POINT : getStyleLength(shape, "margin-top");
  const height = anchor ? findChild(anchor, "extent")?.attributes.cy / EMUS_PER_POINT : getStyleLength(shape, "height");
  const ends = ["from", "to"].map((name) => parseLength(shape.attributes[name]?.split(",")[1]));
  return isRelative && ![top, top + height, ...ends].some((offset) => offset < MIN_RULE_OFFSET || offset > MAX_RULE_OFFSET);
}

export function isBehindText({localName, attributes}) {
  return (localName === "anchor" && isSet(attributes.behindDoc)) || /z-index:\s*-/.test(attributes.style);
}

// Returns `isFloating`, the `textBoxes`, the `textArea` of a single one, the `captions` of WordArt, the `mark` for the rest
// of the object, and whether that `isRule`. A plain shape has no mark unless it may cover text. `isInMargin` is true in headers and footers.
export function inspectDrawing(drawing, isInMargin) {
  const elements = listGraphicElements(drawing);
  const select = (name) => elements.filter(({localName}) => localName === name);
  if (select("docPr").some(({attributes}) => isSet(attributes.hidden))) return {textBoxes: [], captions: []};
  const isFloating = select("anchor").length > 0 || drawing.children.some(({attributes}) => /position:\s*absolute/.test(attributes.style));
  const textBoxes = select("txbxContent").filter((box) => hasDescendant(box, ({localName}) => localName !== "p" && localName !== "pPr"));
  const captions = select("textpath").map(({attributes}) => attributes.string).filter(Boolean);
  const shapes = elements.filter(({localName}) => SHAPE_ELEMENTS.has(localName));
  const isLine = shapes.length === 1 && LINE_GEOMETRY.test(getGeometry(shapes[0]));
  const isPlain = isLine || (shapes.length === 1 && RECTANGLE_GEOMETRY.test(getGeometry(shapes[0])));
  const isBackground = elements.some(isBehindText);
  let construct = [...CONSTRUCTS_BY_ELEMENT].find(([name]) => select(name).length > 0)?.[1];
  const isOneText = textBoxes.length + captions.length === 1 && shapes.length <= 1;
  const isDecoration = (isInMargin && shapes.length > 0) || (isPlain && (!isFloating || (isBackground && !isLine)));
  if (elements.length > 0 && !isOneText && !isDecoration) construct ??= "drawing";
  const isLogo = construct === "picture" && (isInMargin || select("decorative").some(({attributes}) => isSet(attributes.val)));
  const isRule = isLine && isInOwnParagraph(shapes[0], select("anchor")[0]);
  const textArea = shapes.length === 1 ? measureTextArea(shapes[0]) : undefined;
  return {isFloating, textBoxes, textArea, captions, isRule, mark: isLogo ? "[picture]" : construct && markUnreadable(construct)};
}
