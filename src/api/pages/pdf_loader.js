// Loads PDF.js into the page, for the first PDF.

import {createElement} from "./page.js";
import {PDF_SCRIPTS} from "./pdf_scripts.js";
import {translate} from "./translator.js";

const SCRIPT_TIMEOUT_MS = 15_000;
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
export async function loadPdfLibrary(origins) {
  for (const [path, integrity] of PDF_SCRIPTS) {
    for (const origin of origins) {
      if (!loadedPaths.has(path) && (await loadScript(origin + path, integrity))) loadedPaths.add(path);
    }
    if (!loadedPaths.has(path)) throw new Error(translate`no coordinator has sent the PDF reader`);
  }
}
