// Extracts the text of a DOCX file as Word shows it with all changes accepted. A table's row is one
// line, with " | " between its cells. The chat page and `codedlm library add` both run it.

import {DocumentError, convertSymbolCode, markUnreadable} from "./document_text.js";
import {parseXml} from "./xml_parser.js";
import {ZipArchive} from "./zip_reader.js";

// Deleted text, properties, and the second copy of a text box.
const SKIPPED_ELEMENTS = new Set(["del", "moveFrom", "pPr", "rPr", "Fallback"]);
const CHARACTER_ELEMENTS = {tab: "\t", ptab: "\t", br: "\n", cr: "\n", noBreakHyphen: "-"};
// In half points. A smaller shift only aligns text.
const MIN_EXPONENT_POSITION = 4;
const MAX_COLUMN_COUNT = 64;

function findChild(element, ...localNames) {
  return localNames.reduce((parent, name) => [...(parent?.children ?? [])].find(({localName}) => localName === name), element);
}

function getAttribute(element, name) {
  return element?.attributes[name];
}

function formatChildren(element) {
  return [...element.children].map(formatElement).join("");
}

function hasProperty(run, name) {
  const property = findChild(run, "rPr", name);
  return Boolean(property) && !["0", "false"].includes(getAttribute(property, "val"));
}

function formatSymbol(fontName, code) {
  return convertSymbolCode(fontName, code) ?? markUnreadable("characters");
}

// A character of the font Symbol is stored as its code, or as U+F000 plus its code.
function formatText({text, parentElement}) {
  if (getAttribute(findChild(parentElement, "rPr", "rFonts"), "ascii") !== "Symbol") return text;
  return text.replace(/[ -~\uf000-\uf0ff]/g, (character) => formatSymbol("Symbol", character.charCodeAt(0)));
}

// Until the paragraph is complete, characters that XML lacks enclose raised and struck text.
function formatRun(run) {
  let text = hasProperty(run, "vanish") ? "" : formatChildren(run);
  if (!text) return "";
  const getValue = (name) => getAttribute(findChild(run, "rPr", name), "val");
  if (getValue("vertAlign") === "superscript" || parseInt(getValue("position")) >= MIN_EXPONENT_POSITION) text = `\x01${text}\x02`;
  return hasProperty(run, "strike") || hasProperty(run, "dstrike") ? `\x03${text}\x04` : text;
}

// Word splits text into runs anywhere, so adjacent runs with one format are joined first.
function formatParagraph(paragraph) {
  const text = formatChildren(paragraph)
    .replaceAll("\x04\x03", "")
    .replaceAll("\x02\x01", "")
    .replaceAll("\x03", "[struck out: ")
    .replaceAll("\x04", "]")
    .replace(/\x01(?=[-−+]?\d)/g, "^")
    .replace(/\x02(?=\d)/g, " ")
    .replace(/[\x01\x02]/g, "");
  return `${findChild(paragraph, "pPr", "numPr") ? "- " : ""}${text}\n`;
}

function formatSeparators(countElement, minCount) {
  return " | ".repeat(Math.min(Math.max(parseInt(getAttribute(countElement, "val")) || 0, minCount), MAX_COLUMN_COUNT));
}

function formatRow(row) {
  if (findChild(row, "trPr", "del")) return "";
  return `${(formatSeparators(findChild(row, "trPr", "gridBefore"), 0) + formatChildren(row)).slice(0, -" | ".length)}\n`;
}

// A merged cell keeps the later ones in their columns.
function formatCell(cell) {
  return formatChildren(cell).trim().replace(/\s*\n\s*/g, " ") + formatSeparators(findChild(cell, "tcPr", "gridSpan"), 1);
}

const FORMATTERS = {
  t: formatText,
  r: formatRun,
  p: formatParagraph,
  tc: formatCell,
  tr: formatRow,
  sym: (symbol) => formatSymbol(getAttribute(symbol, "font"), parseInt(getAttribute(symbol, "char"), 16)),
  // The parts of an equation.
  num: (numerator) => `(${formatChildren(numerator)})/`,
  den: (denominator) => `(${formatChildren(denominator)})`,
  sup: (exponent) => `^(${formatChildren(exponent)})`,
  rad: (root) => `√(${formatChildren(root)})`,
  footnoteReference: (reference) => `[footnote ${getAttribute(reference, "id")}]`,
  endnoteReference: (reference) => `[endnote ${getAttribute(reference, "id")}]`,
  footnote: formatNote,
  endnote: formatNote,
};

// A note with a type is a separator line.
function formatNote(note) {
  return getAttribute(note, "type") ? "" : `[${note.localName} ${getAttribute(note, "id")}] ${formatChildren(note)}`;
}

function formatElement(element) {
  const name = element.localName;
  if (SKIPPED_ELEMENTS.has(name)) return "";
  if (Object.hasOwn(CHARACTER_ELEMENTS, name)) return CHARACTER_ELEMENTS[name];
  return Object.hasOwn(FORMATTERS, name) ? FORMATTERS[name](element) : formatChildren(element);
}

async function readPart(archive, name) {
  return formatElement(parseXml(await archive.readText(name)));
}

export async function readDocx(bytes) {
  try {
    const archive = new ZipArchive(bytes);
    const listParts = (kind) => archive.listNames().filter((name) => new RegExp(`^word/${kind}\\d*\\.xml$`).test(name)).sort();
    if (listParts("document").length === 0) throw new DocumentError("unsupported");
    const texts = new Set();
    for (const name of ["header", "document", "footnotes", "endnotes", "footer"].flatMap(listParts)) {
      texts.add(await readPart(archive, name));
    }
    return [...texts].join("\n");
  } catch (error) {
    throw error instanceof DocumentError ? error : new DocumentError("damaged");
  }
}
