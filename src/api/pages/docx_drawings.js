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

export function isBehindText({localName, attributes}) {
  return (localName === "anchor" && isSet(attributes.behindDoc)) || /z-index:\s*-/.test(attributes.style);
}

// Returns `isFloating`, the `textBoxes`, the `captions` of WordArt, the `mark` for the rest of the object, and whether
// that `isLine`. A plain shape has no mark unless it may cover text. `isInMargin` is true in headers and footers.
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
  return {isFloating, textBoxes, captions, isLine, mark: isLogo ? "[picture]" : construct && markUnreadable(construct)};
}
