// Puts the values of a form's fields and a reader's annotations into the page's text.

import {markUnreadable} from "./document_text.js";
import {BoxIndex, containsPoint, getCenter, getHeight, getWidth, transformRectangle} from "./pdf_geometry.js";

// Their graphics hold no value.
const DECORATIONS = new Set(["Link", "Popup", "Text", "Highlight", "Underline", "Squiggly", "StrikeOut", "Caret", "Widget", "FreeText"]);
const DRAWINGS = new Set(["Ink", "Line", "Square", "Circle", "Polygon", "PolyLine", "Stamp"]);
const HIDDEN_FLAGS = 0x23; // Invisible, Hidden and NoView.
const FIELD_FONT_SIZE = 10;
const LABEL_DISTANCE = 200;

const normalizeSpaces = (text) => (text ?? "").replace(/(\d) *[\r\n]\s*(?=\d)/g, "$1; ").replace(/[\s\0-\x1f]+/g, " ").trim();
const isChoiceButton = ({checkBox, radioButton}) => checkBox || radioButton;

// Returns the text that a viewer shows for the stored value. An option's export value is never shown.
function formatStoredValue(annotation) {
  const {subtype, checkBox, fieldValue, exportValue, buttonValue, options, contentsObj} = annotation;
  if (subtype === "FreeText") return normalizeSpaces(contentsObj?.str);
  if (isChoiceButton(annotation)) return fieldValue && fieldValue !== "Off" && fieldValue === (checkBox ? exportValue : buttonValue) ? "☑" : "☐";
  const values = [fieldValue].flat().filter((value) => typeof value === "string");
  return normalizeSpaces(values.map((value) => options?.find((option) => option.exportValue === value)?.displayValue ?? value).join(", "));
}

// Returns the text of a field or a typed note, or null if its glyphs are that text. A program that fills in a
// form may leave a former value's glyphs, and viewers differ in which of the two they show.
function findFieldText(annotation, glyphs) {
  const storedText = formatStoredValue(annotation);
  const shownText = glyphs.map(({text}) => text).join("");
  const isListBox = annotation.fieldType === "Ch" && !annotation.combo;
  if (!shownText.trim() || isChoiceButton(annotation) || isListBox) return storedText;
  if (storedText.replace(/[\s;]/g, "") === shownText.replace(/[\s;\ufffd]/g, "")) return storedText;
  if (annotation.actions?.Format || !storedText || annotation.subtype === "FreeText") return null;
  return `${storedText} ${markUnreadable("form field with two values")}`;
}

// A field without a printed label gets its name.
function createFieldLabel(annotation, box, text, glyphIndex) {
  const isAlone = glyphIndex.findBoxes({...box, left: box.left - LABEL_DISTANCE, right: box.right + 2 * FIELD_FONT_SIZE}).length === 0;
  const name = normalizeSpaces(annotation.alternativeText || annotation.fieldName);
  const fullText = isAlone && name ? `${name}: ${text}` : text;
  const right = isChoiceButton(annotation) ? box.right : box.left + Math.min(getWidth(box), 0.5 * FIELD_FONT_SIZE * fullText.length);
  return {...box, right, bottom: box.top + Math.min(getHeight(box), 2.5 * FIELD_FONT_SIZE), text: fullText};
}

export function listAnnotationBoxes({quadPoints, rect}, transform) {
  const rectangles = quadPoints?.map(([, second, third]) => [third.x, third.y, second.x, second.y]) ?? [rect];
  return rectangles.map((rectangle) => transformRectangle(transform, rectangle));
}

function strikeQuadrilaterals(annotation, transform, glyphIndex) {
  for (const box of listAnnotationBoxes(annotation, transform)) {
    for (const glyph of glyphIndex.findBoxes(box)) glyph.isStruck ||= containsPoint(box, getCenter(glyph));
  }
}

// Removes the graphics of `annotations` that would count as pictures or strikes.
export function removeDecorations({glyphs, rules, areas}, annotations) {
  const ids = new Set(annotations.filter(({subtype}) => DECORATIONS.has(subtype)).map(({id}) => id));
  // A field's background hides the text behind it.
  return {glyphs, rules: rules.filter(({annotationId}) => !ids.has(annotationId)), areas: areas.filter((area) => !ids.has(area.annotationId) || area.isOpaque)};
}

// Returns the remaining `glyphs`, the `labels`, which are boxes with a `text`, and the lines of `comments`.
// `paintedGlyphs` include those that a field is too small to show.
export function applyAnnotations(glyphs, paintedGlyphs, annotations, transform) {
  const glyphIndex = new BoxIndex(glyphs.filter(({annotationId, text}) => !annotationId && /[^\s_]/.test(text)));
  const [labels, comments, replacedIds] = [[], [], new Set()];
  for (const annotation of annotations.filter(({annotationFlags}) => !(annotationFlags & HIDDEN_FLAGS))) {
    const {id, subtype, rect, contentsObj, pushButton, hasAppearance} = annotation;
    const box = transformRectangle(transform, rect);
    if (subtype === "FreeText" || (subtype === "Widget" && !pushButton)) {
      const text = findFieldText(annotation, paintedGlyphs.filter(({annotationId}) => annotationId === id));
      if (text !== null) replacedIds.add(id);
      if (text) labels.push(createFieldLabel(annotation, box, text, glyphIndex));
      continue;
    }
    if (subtype === "StrikeOut") strikeQuadrilaterals(annotation, transform, glyphIndex);
    const isUnknown = DRAWINGS.has(subtype) ? subtype === "Stamp" && !hasAppearance : !DECORATIONS.has(subtype);
    if (isUnknown) comments.push(markUnreadable("annotation"));
    const comment = ["Link", "Popup", "Widget"].includes(subtype) ? "" : normalizeSpaces(contentsObj?.str);
    if (comment) comments.push(`[comment: ${comment}]`);
  }
  return {glyphs: glyphs.filter(({annotationId}) => !replacedIds.has(annotationId)), labels, comments};
}
