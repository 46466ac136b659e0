// Extracts a PDF's text with PDF.js, which is loaded for the first PDF.

import {FILE_ERRORS, FileError, MAX_TEXT_LENGTH} from "./file_error.js";
import {createElement} from "./page.js";
import {PDF_SCRIPTS} from "./pdf_scripts.js";
import {translate} from "./translator.js";

const SCRIPT_TIMEOUT_MS = 15_000;
// Less text than this beside an image is a scanner's stamp or a page number.
const MIN_IMAGE_PAGE_LETTER_COUNT = 40;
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

function joinItems(items) {
  const visibleItems = items.filter(({str}) => str);
  return visibleItems.map((item, index) => (index > 0 ? findSeparator(visibleItems[index - 1], item) : "") + item.str).join("");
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
