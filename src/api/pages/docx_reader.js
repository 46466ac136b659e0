// Extracts the text of a DOCX file as Word shows it with all changes accepted, and marks what it cannot read. The chat
// page and `codedlm library add` both run it.

import {listLegendHues} from "./document_colors.js";
import {DocumentError, markUnreadable} from "./document_text.js";
import {isBehindText} from "./docx_drawings.js";
import {Numbering, formatNumber} from "./docx_numbering.js";
import {findChild, getValue, hasDescendant, isEnabled, listChildren, readPackage} from "./docx_package.js";
import {StoryReader} from "./docx_story.js";
import {StyleSheet} from "./docx_styles.js";

const DEFAULT_NUMBER_FORMATS = {footnote: "decimal", endnote: "lowerRoman", comment: "decimal"};
const PAGES_BY_MARGIN_TYPE = {first: "the first page", even: "even pages", default: "any other pages"};

// Numbers the notes and comments that the shown text refers to. A number never restarts, so that it names one note.
class NoteList {
  #parts;
  #notesByKind = new Map();
  #counts = {footnote: 0, endnote: 0, comment: 0};
  #labelsByNote = new Map();
  #pendingNotes = [];
  #customCount = 0;
  sectionProperties;

  constructor(parts) {
    this.#parts = parts;
    for (const kind of Object.keys(this.#counts)) {
      this.#notesByKind.set(kind, new Map(listChildren(parts[`${kind}s`], kind).map((note) => [note.attributes.id, note])));
    }
  }

  // Returns the text that stands for `reference`.
  addReference({localName, attributes}) {
    const kind = localName.replace("Reference", "");
    const note = this.#notesByKind.get(kind).get(attributes.id);
    if (!note) return markUnreadable(kind);
    if (!this.#labelsByNote.has(note)) {
      const hasCustomMark = ["1", "true", "on"].includes(attributes.customMarkFollows);
      this.#labelsByNote.set(note, `[${kind} ${hasCustomMark ? `*${++this.#customCount}` : this.#advanceNumber(kind)}]`);
      this.#pendingNotes.push(note);
    }
    return this.#labelsByNote.get(note);
  }

  // Returns the texts of the notes that were added since the last call.
  readPendingNotes(context, background) {
    const texts = [];
    // A note may refer to a comment, which this loop then reaches too.
    for (const note of this.#pendingNotes) {
      const text = new StoryReader(context).readText(note.children, background).trim();
      texts.push(this.#labelsByNote.get(note) + (text.includes(" | ") ? "\n" : " ") + text);
    }
    this.#pendingNotes = [];
    return texts;
  }

  #advanceNumber(kind) {
    const getSetting = (name) => getValue(this.sectionProperties, `${kind}Pr`, name) ?? getValue(this.#parts.settings, `${kind}Pr`, name);
    this.#counts[kind] = Math.max(this.#counts[kind] + 1, parseInt(getSetting("numStart")) || 1);
    return formatNumber(this.#counts[kind], getSetting("numFmt") ?? DEFAULT_NUMBER_FORMATS[kind]);
  }
}

// Returns the body's sections, each with its `elements` and `properties`. A deleted section break ends none.
function listSections(body) {
  const sections = [{elements: []}];
  for (const element of body.children) {
    sections.at(-1).elements.push(element);
    const properties = !findChild(element, "pPr", "rPr", "del") && findChild(element, "pPr", "sectPr");
    if (!properties) continue;
    sections.at(-1).properties = properties;
    sections.push({elements: []});
  }
  sections.at(-1).properties = findChild(body, "sectPr");
  return sections;
}

// Returns for each section the text of the headers or footers (`kind`) that it shows. It inherits those that it lacks.
function readMargins(kind, sections, parts, readMargin) {
  const idsByType = new Map();
  const textsById = new Map([[undefined, ""]]);
  const getText = (id) => {
    if (!textsById.has(id)) textsById.set(id, parts.marginsById.get(id) ? readMargin(parts.marginsById.get(id)).trim() : markUnreadable(kind));
    return textsById.get(id);
  };
  const hasEvenPages = isEnabled(findChild(parts.settings, "evenAndOddHeaders"));
  return sections.map(({properties}) => {
    for (const {attributes} of listChildren(properties, `${kind}Reference`)) idsByType.set(attributes.type ?? "default", attributes.id);
    const types = [isEnabled(findChild(properties, "titlePg")) && "first", hasEvenPages && "even", "default"].filter(Boolean);
    const texts = types.map((type) => getText(idsByType.get(type)));
    if (new Set(texts).size === 1) return texts[0];
    // The file does not say whether the section has such pages.
    return texts.flatMap((text, index) => (text ? `[${kind} of ${PAGES_BY_MARGIN_TYPE[types[index]]}]\n${text}` : [])).join("\n\n");
  });
}

// Returns the color behind the text, or "unknown" if a picture or a shape may lie there.
function findPageColor({document, marginsById}) {
  const hasBackdrop = [document, ...marginsById.values()].some((root) => hasDescendant(root, isBehindText));
  const background = findChild(document, "background");
  return hasBackdrop || background?.children.length > 0 ? "unknown" : (background?.attributes.color?.toUpperCase() ?? "FFFFFF");
}

function formatDocument(parts, legendHues) {
  const styleSheet = new StyleSheet(parts.styles, parts.document, legendHues);
  const context = {styleSheet, legendHues, numbering: new Numbering(parts.numbering, styleSheet), notes: new NoteList(parts)};
  const background = findPageColor(parts);
  const sections = listSections(findChild(parts.document, "body"));
  const bodyReader = new StoryReader(context);
  const bodies = sections.map(({elements, properties}) => {
    context.notes.sectionProperties = properties;
    return [bodyReader.readText(elements, background), ...context.notes.readPendingNotes(context, background)];
  });
  const readMargin = ({children}) => new StoryReader(context, true).readText(children, background);
  const [headers, footers] = ["header", "footer"].map((kind) => readMargins(kind, sections, parts, readMargin));
  const texts = bodies.flatMap((body, index) => [headers[index] !== headers[index - 1] && headers[index], ...body, footers[index] !== footers[index + 1] && footers[index]]);
  return `${[...texts, ...context.notes.readPendingNotes(context, background)].filter(Boolean).join("\n\n")}\n`;
}

export async function readDocx(bytes) {
  try {
    const parts = await readPackage(bytes);
    const text = formatDocument(parts, new Set());
    const legendHues = listLegendHues(text);
    return legendHues.size > 0 ? formatDocument(parts, legendHues) : text;
  } catch (error) {
    throw error instanceof DocumentError ? error : new DocumentError("damaged");
  }
}
