// Extracts the text of a DOCX file as Word shows it with all changes accepted. A table's row is one
// line, with " | " between its cells.

import {FILE_ERRORS, FileError} from "./file_error.js";
import {ZipArchive} from "./zip_reader.js";

// Deleted text, properties, and the second copy of a text box.
const SKIPPED_ELEMENTS = new Set(["del", "moveFrom", "pPr", "rPr", "Fallback"]);
const CHARACTER_ELEMENTS = {tab: "\t", br: "\n", cr: "\n", noBreakHyphen: "-"};
// The characters of the font Symbol that occur in doses, by their code.
const SYMBOLS = {F06D: "µ", F0B0: "°", F0B1: "±", F0B4: "×", F0A3: "≤", F0B3: "≥", F02D: "−", F0B7: "•"};

function findChild(element, ...localNames) {
  return localNames.reduce((parent, name) => [...(parent?.children ?? [])].find(({localName}) => localName === name), element);
}

function getAttribute(element, name) {
  return element?.getAttributeNS(element.namespaceURI, name);
}

function formatChildren(element) {
  return [...element.children].map(formatElement).join("");
}

function formatRun(run) {
  const hidingProperty = findChild(run, "rPr", "vanish");
  if (hidingProperty && !["0", "false"].includes(getAttribute(hidingProperty, "val"))) return "";
  const text = formatChildren(run);
  const isSuperscript = getAttribute(findChild(run, "rPr", "vertAlign"), "val") === "superscript";
  return isSuperscript && /^[-−+]?\d/.test(text) ? `^${text}` : text;
}

// A merged cell keeps the later ones in their columns.
function formatCell(cell) {
  const columnCount = Math.min(Number(getAttribute(findChild(cell, "tcPr", "gridSpan"), "val")) || 1, 64);
  return formatChildren(cell).trim().replace(/\s*\n\s*/g, " ") + " | ".repeat(columnCount);
}

const FORMATTERS = {
  t: ({textContent}) => textContent,
  r: formatRun,
  p: (paragraph) => `${findChild(paragraph, "pPr", "numPr") ? "- " : ""}${formatChildren(paragraph)}\n`,
  tc: formatCell,
  tr: (row) => (findChild(row, "trPr", "del") ? "" : `${formatChildren(row).slice(0, -" | ".length)}\n`),
  sym: (symbol) => SYMBOLS[getAttribute(symbol, "char")?.toUpperCase()] ?? "\ufffd",
  // The parts of an equation.
  num: (numerator) => `(${formatChildren(numerator)})/`,
  den: (denominator) => `(${formatChildren(denominator)})`,
  sup: (exponent) => `^(${formatChildren(exponent)})`,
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
  const xml = new DOMParser().parseFromString(await archive.readText(name), "application/xml");
  if (xml.querySelector("parsererror")) throw FILE_ERRORS.damaged();
  return formatElement(xml.documentElement);
}

export async function readDocx(bytes) {
  try {
    const archive = new ZipArchive(bytes);
    const listParts = (kind) => archive.listNames().filter((name) => new RegExp(`^word/${kind}\\d*\\.xml$`).test(name)).sort();
    if (listParts("document").length === 0) throw FILE_ERRORS.unsupported();
    const texts = new Set();
    for (const name of ["header", "document", "footnotes", "endnotes", "footer"].flatMap(listParts)) {
      texts.add(await readPart(archive, name));
    }
    return {text: [...texts].join("\n")};
  } catch (error) {
    throw error instanceof FileError ? error : FILE_ERRORS.damaged();
  }
}
