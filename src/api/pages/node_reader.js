// Runs the chat page's readers under Node.js, for `codedlm library add`; see library/script_reader.cc.
// Usage: node node_reader.js pdf|docx INPUT OUTPUT MAX_TEXT_LENGTH

import {readFileSync, writeFileSync} from "node:fs";
import {createRequire} from "node:module";

import {DocumentError, listNotices} from "./document_text.js";
import {readDocx} from "./docx_reader.js";
import {readPdf} from "./pdf_reader.js";
import {PDF_SCRIPTS} from "./pdf_scripts.js";

const [format, inputPath, outputPath, maxTextLength] = process.argv.slice(2);

async function readDocument(bytes) {
  if (format === "docx") return [await readDocx(bytes)];
  [globalThis.pdfjsLib, globalThis.pdfjsWorker] = PDF_SCRIPTS.map(([path]) => createRequire(import.meta.url)(`..${path}`));
  return readPdf(bytes, Number(maxTextLength));
}

// As in a browser, a promise that PDF.js abandons in a damaged file does not end the program.
process.on("unhandledRejection", () => {});
let result;
try {
  const pages = await readDocument(new Uint8Array(readFileSync(inputPath)));
  result = {pages: pages.map((text) => text ?? ""), ...listNotices(pages, format === "pdf")};
} catch (error) {
  if (!(error instanceof DocumentError)) throw error;
  result = {error: error.reason, detail: error.message};
}
// The conversion to UTF-8 replaces an unpaired surrogate, which JSON.stringify would escape.
writeFileSync(outputPath, JSON.stringify(result, (_, value) => (typeof value === "string" ? Buffer.from(value).toString() : value)));
