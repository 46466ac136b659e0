// Extracts the text that a PDF's pages show, for the chat page and for `codedlm library add`. PDF.js must be loaded.

import {listLegendHues} from "./document_colors.js";
import {DocumentError, markUnreadable} from "./document_text.js";
import {applyAnnotations, removeDecorations} from "./pdf_annotations.js";
import {applyColors} from "./pdf_colors.js";
import {installPdfHooks, parserState} from "./pdf_hooks.js";
import {interpretPage} from "./pdf_interpreter.js";
import {formatBlocks, layOutPage, repeatHeader} from "./pdf_layout.js";
import {applyStrikes, applyUnderlinedSigns, listPictures, selectShownGlyphs} from "./pdf_visibility.js";

// Less text than this beside an image is a scanner's stamp or a page number.
const MIN_IMAGE_PAGE_LETTER_COUNT = 40;
const MIN_SCAN_AREA_FRACTION = 0.25;
// The hooks have one state, so documents are read one after the other.
let lastReading = Promise.resolve();

// A font without a Unicode mapping gives replacement characters, and letters only by chance.
function hasReadableText(items, areas, {width, height}) {
  const text = items.map((item) => item.text).join("");
  const letterCount = text.match(/[\p{L}\p{N}]/gu)?.length ?? 0;
  const imageArea = areas.reduce((sum, {kind, left, top, right, bottom}) => sum + (kind === "image" ? (right - left) * (bottom - top) : 0), 0);
  const isScan = letterCount < MIN_IMAGE_PAGE_LETTER_COUNT && imageArea >= MIN_SCAN_AREA_FRACTION * width * height;
  return !isScan && letterCount > (text.match(/\ufffd/g)?.length ?? 0) / 4;
}

// Returns the page's blocks, or null if it has no readable text.
async function readPage(page, layers, context) {
  const annotations = await page.getAnnotations();
  const viewport = page.getViewport({scale: 1});
  const content = removeDecorations(interpretPage(await page.getOperatorList(), viewport, layers), annotations);
  const shownGlyphs = selectShownGlyphs(content);
  const rules = applyUnderlinedSigns(shownGlyphs, applyStrikes(shownGlyphs, content));
  const {glyphs, labels, comments} = applyAnnotations(shownGlyphs, content.glyphs, annotations, viewport.transform);
  if (!hasReadableText([...glyphs, ...labels], content.areas, viewport)) return null;
  const pictures = listPictures(content.areas, shownGlyphs, {left: 0, top: 0, right: viewport.width, bottom: viewport.height});
  const fills = applyColors(glyphs, content.areas, annotations, viewport.transform);
  if (parserState.isDamaged) comments.push(markUnreadable("damaged part of the page"));
  return [...layOutPage(glyphs, {rules, fills}, [...labels, ...pictures], context), ...comments.map((text) => ({text}))];
}

async function readPages(pdf, maxTextLength) {
  const layers = await pdf.getOptionalContentConfig();
  const blockLists = [];
  let [previousBlocks, textLength] = [[], 0];
  for (let pageNumber = 1; pageNumber <= pdf.numPages; ++pageNumber) {
    parserState.isDamaged = false;
    const table = previousBlocks.findLast(({sourceRows}) => sourceRows?.length > 1);
    const context = {table: table && {...table, isOpen: previousBlocks.slice(-3).includes(table)}};
    const page = await pdf.getPage(pageNumber).catch(() => null);
    const blocks = page && (await readPage(page, layers, context).catch(() => null));
    page?.cleanup();
    if (blocks) repeatHeader(blocks, previousBlocks);
    // A later page can complete a row or have a legend. The copies do not keep the page's glyphs in memory.
    blockLists.push(blocks?.map(({text, headingColor, rows}) => ({text, headingColor, rows})));
    previousBlocks = blocks ?? [];
    if ((textLength += formatBlocks(previousBlocks, new Set()).length) > maxTextLength) throw new DocumentError("tooLong");
  }
  const formatPages = (legendHues) => blockLists.map((blocks) => (blocks ? formatBlocks(blocks, legendHues) : null));
  return formatPages(listLegendHues(formatPages(new Set()).join("\n")));
}

async function readDocument(bytes, maxTextLength) {
  installPdfHooks();
  parserState.hasDamagedStream = false;
  const task = globalThis.pdfjsLib.getDocument({data: bytes, isEvalSupported: false, disableFontFace: true, useSystemFonts: false, verbosity: 0});
  try {
    const pdf = await task.promise.catch(({name}) => {
      throw new DocumentError(name === "PasswordException" ? "encrypted" : "damaged");
    });
    const texts = await readPages(pdf, maxTextLength);
    if (texts.every((text) => text === null)) throw new DocumentError(parserState.isDamaged || parserState.hasDamagedStream ? "damaged" : "scanned");
    return texts;
  } finally {
    await task.destroy();
  }
}

// Resolves to the text of each page, which is null for a page without readable text.
export function readPdf(bytes, maxTextLength) {
  const reading = lastReading.then(() => readDocument(bytes, maxTextLength));
  lastReading = reading.catch(() => {});
  return reading;
}
