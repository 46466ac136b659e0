// Turns a file into text, in the browser. Its content decides the format, and its name does not.

import {DocumentError, listNotices} from "./document_text.js";
import {readDocx} from "./docx_reader.js";
import {FILE_ERRORS, FileError, MAX_TEXT_LENGTH} from "./file_error.js";
import {loadPdfLibrary} from "./pdf_loader.js";
import {readPdf} from "./pdf_reader.js";
import {translate} from "./translator.js";

const MAX_FILE_MEGABYTES = 50;
// The container of Office's encrypted files, and of its formats before 2007.
const COMPOUND_FILE_SIGNATURE = "\xd0\xcf\x11\xe0";
const CONTROL_CHARACTER = /[\0-\x08\x0e-\x19\x1b-\x1f]/g;
const COLOR_CODE = /\x1b\[[\d;]*m/g;
// The page's languages have no such runs in Windows-1252, whereas another script or damaged UTF-8 has.
const OTHER_ENCODING = /[^\0-\x7f\xa0…–—•·¯×“”‘’«»]{4}|[ÂÃÎ][\xa1-\xbf]|Â\xa0|â[€ˆ‰]/;
const MAX_CONTROL_CHARACTER_FRACTION = 0.02;

// Excel and Notepad write UTF-8, UTF-16 with a byte order mark, or the system's code page.
function decodeText(bytes, start) {
  const encoding = {"\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be"}[start.slice(0, 2)] ?? "utf-8";
  try {
    return new TextDecoder(encoding, {fatal: true}).decode(bytes);
  } catch {
    const text = new TextDecoder("windows-1252").decode(bytes);
    if (text.match(CONTROL_CHARACTER)) throw FILE_ERRORS.unsupported();
    if (OTHER_ENCODING.test(text)) throw new FileError(translate`The file's encoding is unknown. Save it as UTF-8.`);
    return text;
  }
}

function readPlainText(bytes, start) {
  const text = decodeText(bytes, start).replace(COLOR_CODE, "");
  const isBinary = text.match(CONTROL_CHARACTER)?.length > MAX_CONTROL_CHARACTER_FRACTION * text.length;
  if (isBinary || text.startsWith("{\\rtf")) throw FILE_ERRORS.unsupported();
  // The first is Excel's hint of the delimiter, and the second DOS's end of a file.
  return {text: text.replace(/^sep=.\r?\n|\x1a$/g, "").replace(CONTROL_CHARACTER, " ")};
}

// Compatibility normalization would also change the value of "10³".
function normalizeText(text) {
  const lines = text.normalize("NFC").replace(/[ﬀ-ﬆ]/g, (ligature) => ligature.normalize("NFKC")).split(/\r\n?|\n/);
  // Spreadsheets write an empty row as its delimiters.
  const trimmedLines = lines.map((line) => (/^[,;\s]*$/.test(line) ? "" : line.trimEnd()));
  return trimmedLines.join("\n").replace(/\n{3,}/g, "\n\n").replace(/^\n+|\n+$/g, "");
}

async function readPdfFile(bytes, origins) {
  await loadPdfLibrary(origins);
  const pages = await readPdf(bytes, MAX_TEXT_LENGTH);
  const text = pages.map((pageText, index) => `[Page ${index + 1}]\n${pageText ?? "(no readable text)"}\n\n`).join("");
  return {text, ...listNotices(pages, true)};
}

async function readDocxFile(bytes) {
  const text = await readDocx(bytes);
  return {text, notices: listNotices([text], false).notices};
}

function selectReader(file, bytes, start) {
  if (start.includes("%PDF-")) return readPdfFile;
  if (start.startsWith("PK\x03\x04")) return readDocxFile;
  if (start.startsWith(COMPOUND_FILE_SIGNATURE)) {
    const isEncrypted = new TextDecoder("utf-16le").decode(bytes).includes("EncryptedPackage");
    throw isEncrypted ? FILE_ERRORS.encrypted() : FILE_ERRORS.unsupported();
  }
  if (/\.(pdf|docx)$/i.test(file.name)) throw FILE_ERRORS.damaged();
  return async () => readPlainText(bytes, start);
}

// Returns `text` and, for a PDF or DOCX file, the results of listNotices. `origins` are the coordinators'.
export async function readFile(file, origins) {
  if (file.size > MAX_FILE_MEGABYTES * 1e6) throw new FileError(translate`The file is larger than ${MAX_FILE_MEGABYTES} MB.`);
  const bytes = new Uint8Array(await file.arrayBuffer());
  const start = String.fromCharCode(...bytes.subarray(0, 1024));
  const content = await selectReader(file, bytes, start)(bytes, origins).catch((error) => {
    throw error instanceof DocumentError ? FILE_ERRORS[error.reason]() : error;
  });
  const text = normalizeText(content.text);
  if (!text) throw new FileError(translate`The file has no text.`);
  if (text.length > MAX_TEXT_LENGTH) throw FILE_ERRORS.tooLong();
  return {...content, text};
}
