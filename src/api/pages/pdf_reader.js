// Extracts a PDF's text with PDF.js, which is loaded for the first PDF. library/pdf_reader.cc has the same rules.

import {FILE_ERRORS, FileError, MAX_TEXT_LENGTH} from "./file_error.js";
import {createElement} from "./page.js";
import {PDF_SCRIPTS} from "./pdf_scripts.js";
import {translate} from "./translator.js";

const SCRIPT_TIMEOUT_MS = 15_000;
// Less text than this beside an image is a scanner's stamp or a page number.
const MIN_IMAGE_PAGE_LETTER_COUNT = 40;
// These distances are in font sizes.
const MIN_CELL_DISTANCE = 1.2;
const MAX_ROW_DISTANCE = 3;
const loadedPaths = new Set();

// Resolves to whether the script has run.
function loadScript(src, integrity) {
  return new Promise((resolve) => {
    const handlers = {onload: () => resolve(true), onerror: () => resolve(false)};
    document.head.append(createElement("script", {src, integrity, crossOrigin: "anonymous", ...handlers}));
    setTimeout(handlers.onerror, SCRIPT_TIMEOUT_MS);
  });
}

// A worker can come only from the page's own coordinator, which may be down. With both scripts in
// the page, PDF.js runs without one.
async function loadPdfLibrary(origins) {
  for (const [path, integrity] of PDF_SCRIPTS) {
    for (const origin of origins) {
      if (!loadedPaths.has(path) && (await loadScript(origin + path, integrity))) loadedPaths.add(path);
    }
    if (!loadedPaths.has(path)) throw new Error(translate`no coordinator has sent the PDF reader`);
  }
  return globalThis.pdfjsLib;
}

// Numbers must not merge. PDF.js marks only some ends of lines, and no exponents: "10" followed by
// a smaller, raised "3" would become "103".
function findSeparator(previous, {str, transform}) {
  const [, , upX, upY, x, y] = previous.transform;
  const fontSize = Math.hypot(upX, upY);
  const rise = ((transform[4] - x) * upX + (transform[5] - y) * upY) / fontSize ** 2;
  if (previous.hasEOL || Math.abs(rise) > 0.7) return "\n";
  return rise > 0.15 && /^[-−+]?\d/.test(str) && /\d$/.test(previous.str) ? "^" : "";
}

// Returns the item's position along and across its own direction, which may be rotated.
function measureItem({transform: [, , upX, upY, x, y], width}) {
  const fontSize = Math.hypot(upX, upY);
  const left = (x * upY - y * upX) / fontSize;
  return {left, right: left + width, baseline: (x * upX + y * upY) / fontSize, fontSize};
}

// Returns the cells of each line. Only a table's row has more than one.
function groupItems(items) {
  const lines = [];
  const visibleItems = items.filter(({str}) => str);
  visibleItems.forEach((item, index) => {
    const separator = index > 0 ? findSeparator(visibleItems[index - 1], item) : "\n";
    if (separator === "\n") lines.push([]);
    const cell = lines.at(-1).at(-1);
    const box = measureItem(item);
    if (!item.str.trim()) {
      if (cell) cell.text += item.str;
    } else if (!cell || box.left - cell.right > MIN_CELL_DISTANCE * box.fontSize) {
      lines.at(-1).push({...box, text: item.str});
    } else {
      const hasGap = Math.abs(box.left - cell.right) > 0.5 * box.fontSize && !/\s$/.test(cell.text);
      Object.assign(cell, {text: cell.text + (hasGap ? " " : separator) + item.str, right: box.right});
    }
  });
  return lines;
}

function continuesTable(previous, line) {
  if (!(previous?.length > 1 && line.length > 1)) return false;
  const distance = (previous[0].baseline - line[0].baseline) / line[0].fontSize;
  return distance > 0 && distance < MAX_ROW_DISTANCE;
}

// A PDF has no empty cells. They are restored if each cell of a row lies below exactly one column,
// and a row that is still shorter is marked, because its values would change columns.
function formatTable(rows) {
  const columnCount = Math.max(...rows.map(({length}) => length));
  const fullRows = rows.filter(({length}) => length === columnCount);
  const columns = fullRows[0].map((_, index) => ({
    left: Math.min(...fullRows.map((row) => row[index].left)),
    right: Math.max(...fullRows.map((row) => row[index].right)),
  }));
  return rows.map((row) => {
    const texts = columns.map(() => "");
    for (const cell of row) {
      const overlapping = columns.filter(({left, right}) => left < cell.right && cell.left < right);
      if (overlapping.length === 1) texts[columns.indexOf(overlapping[0])] = cell.text.trim();
    }
    if (texts.filter(Boolean).length === row.length) return texts.join(" | ");
    return row.map(({text}) => text.trim()).join(" | ") + (row.length < columnCount ? " [columns unclear]" : "");
  });
}

function joinItems(items) {
  const tables = [];
  for (const line of groupItems(items)) {
    continuesTable(tables.at(-1)?.at(-1), line) ? tables.at(-1).push(line) : tables.push([line]);
  }
  return tables.flatMap(formatTable).join("\n");
}

async function hasImage(library, page) {
  const {paintImageXObject, paintImageMaskXObject, paintInlineImageXObject} = library.OPS;
  const {fnArray} = await page.getOperatorList();
  return [paintImageXObject, paintImageMaskXObject, paintInlineImageXObject].some((code) => fnArray.includes(code));
}

// The values that a user has typed into a form are not part of the page's text.
async function listFormValues(page) {
  const fields = (await page.getAnnotations()).filter(({fieldValue}) => fieldValue?.length > 0 && fieldValue !== "Off");
  return [...new Set(fields.map(({fieldName, alternativeText, fieldValue}) => `${alternativeText || fieldName}: ${fieldValue}`))];
}

// Returns null for a page without readable text. A font without a Unicode mapping gives control,
// private or replacement characters.
async function readPage(library, pdf, pageNumber) {
  try {
    const page = await pdf.getPage(pageNumber);
    const {items} = await page.getTextContent();
    const text = [joinItems(items), ...(await listFormValues(page))].join("\n");
    const letterCount = text.match(/[\p{L}\p{N}]/gu)?.length ?? 0;
    const invalidCount = text.match(/[\0-\x08\x0e-\x1f\ufffd\p{Co}]/gu)?.length ?? 0;
    if (letterCount <= 4 * invalidCount) return null;
    return letterCount < MIN_IMAGE_PAGE_LETTER_COUNT && (await hasImage(library, page)) ? null : text;
  } catch {
    return null;
  }
}

// Returns a text such as "2, 5-7".
function formatRanges(numbers) {
  const starts = numbers.filter((number, index) => numbers[index - 1] !== number - 1);
  const ends = numbers.filter((number, index) => numbers[index + 1] !== number + 1);
  return starts.map((start, index) => (start === ends[index] ? start : `${start}-${ends[index]}`)).join(", ");
}

export async function readPdf(bytes, origins) {
  const library = await loadPdfLibrary(origins);
  const task = library.getDocument({data: bytes, isEvalSupported: false, disableFontFace: true, stopAtErrors: true, verbosity: 0});
  try {
    const pdf = await task.promise.catch(({name}) => {
      throw name === "PasswordException" ? FILE_ERRORS.encrypted() : FILE_ERRORS.damaged();
    });
    const unreadablePages = [];
    let text = "";
    for (let pageNumber = 1; pageNumber <= pdf.numPages; ++pageNumber) {
      const pageText = await readPage(library, pdf, pageNumber);
      if (pageText === null) unreadablePages.push(pageNumber);
      text += `[Page ${pageNumber}]\n${pageText ?? "(no readable text)"}\n\n`;
      if (text.length > MAX_TEXT_LENGTH) throw FILE_ERRORS.tooLong();
    }
    if (unreadablePages.length === pdf.numPages) {
      throw new FileError(translate`The PDF has no readable text. If it is scanned, it needs text recognition (OCR) first.`);
    }
    return {text, unreadablePages: formatRanges(unreadablePages)};
  } finally {
    task.destroy();
  }
}
