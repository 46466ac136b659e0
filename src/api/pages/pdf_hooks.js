// Adapts PDF.js 2.14, which recovers from errors silently and omits some data from its operator list. The build
// exposes the modules of pdf.worker.js as `pdfjsWorkerModules`, and that script runs in the reader's thread.

import {convertSymbolCode} from "./document_text.js";

// Any other warning means that PDF.js has skipped a part of the page.
const HARMLESS_WARNING = new RegExp(
  [
    "^Encountered path operator", "^fetchStandardFontData", "^loadFont - translateFont failed", "^TT: ", "^Indexing all PDF objects",
    "^Unimplemented (annotation|widget field|border) ", "^Unsupported (blend mode|ShadingType|header)", "ColorSpace", "^Invalid (URL|absolute docBaseUrl)",
    "^parseDestDictionary", "^AnnotationBorderStyle", "^Name token is longer", "^Type3 font resource", "^getOperatorList - ignoring operator",
  ].join("|"),
);
const MIN_ZEROED_SECTOR_BYTES = 256;
const ADLER_MODULUS = 65521;
const UNKNOWN_GLYPH_WIDTH = 0.5;
const TEX_CHARACTERS = {16: "“", 17: "”", 21: "–", 22: "—", 27: "ff", 28: "fi", 29: "fl", 30: "ffi", 31: "ffl", 189: "¡", 190: "¿", 191: "£", 215: "Œ", 247: "œ", 255: "ß"};
// The codes that TeX's symbol encoding TS1 has, and those of them that mean the same in Latin-1.
const TEX_SYMBOL_CODE = /[\0-\x0d\x12\x15-\x20$'*,-9<=>MOW[\]^_`b-dl-n~-\xbf\xd6\xf6]/;
const TEX_COMMON_CODE = /[$'*,-9MOb-dl-n\xa2-\xaa\xac\xae-\xb7\xb9\xba\xbc-\xbe]/;
// The predefined CMaps whose character codes are Unicode, and those from a collection's glyphs to Unicode.
// TeX's large brackets and operators hang below their baseline, so they arrive apart from their operands.
const MATH_EXTENSION_FONT = /(^|\+)(CMEX\d|LMMathExtension|(tx|px|ntx|npx)ex)/i;
const UNICODE_CMAP_NAME = /^Uni\w+-UCS2-H$|^Uni\w+-UTF16-H$/;
const COLLECTION_CMAP_NAME = /^Adobe-\w+-UCS2$/;
// Each collection starts with the printable ASCII characters.
const UNICODE_CMAP = "begincodespacerange <0000> <ffff> endcodespacerange begincidrange <0020> <007e> 1 endcidrange";
const COLLECTION_CMAP = "beginbfrange <0001> <005f> <0020> endbfrange";

// The reader resets `isDamaged` before each page, and `hasDamagedStream` before each document.
export const parserState = {isDamaged: false, hasDamagedStream: false};
let areHooksInstalled = false;

// Returns the exports of the module that exports `name`.
function findModule(name) {
  return Object.values(globalThis.pdfjsWorkerModules).find(({exports}) => Object.hasOwn(exports, name)).exports;
}

// `wrapper` gets the original method, bound to the object, and then the arguments.
function wrapMethod(className, methodName, wrapper) {
  const {prototype} = findModule(className)[className];
  const method = prototype[methodName];
  prototype[methodName] = function (...parameters) {
    return wrapper.call(this, method.bind(this), ...parameters);
  };
}

// PDF.js ignores the Adler-32 at the end of a compressed stream. Some writers omit it.
function hasWrongChecksum({buffer, bufferLength, codeBuf, codeSize, str}) {
  const trailer = [];
  for (let shift = codeSize % 8; shift < codeSize; shift += 8) trailer.push((codeBuf >> shift) & 0xff);
  while (trailer.length < 4) trailer.push(str.getByte());
  let [low, high] = [1, 0];
  for (let index = 0; index < bufferLength; ++index) {
    low = (low + buffer[index]) % ADLER_MODULUS;
    high = (high + low) % ADLER_MODULUS;
  }
  return !trailer.includes(-1) && (trailer[0] * 256 + trailer[1] !== high || trailer[2] * 256 + trailer[3] !== low);
}

// The parser takes zeros as white space. Only an inline image has them legitimately.
function hasZeroedSector(bytes) {
  if (!bytes.includes(0)) return false;
  const content = new TextDecoder("latin1").decode(bytes).replace(/\sID\s[^]*?EI\s/g, "");
  return content.includes("\0".repeat(MIN_ZEROED_SECTOR_BYTES));
}

function installDamageHooks() {
  const utilities = findModule("warn");
  const fonts = findModule("Font");
  const {IdentityToUnicodeMap} = findModule("IdentityToUnicodeMap");
  utilities.warn = (message) => (parserState.isDamaged ||= !HARMLESS_WARNING.test(message));
  // The text does not depend on the outlines of a font.
  fonts.Font = new Proxy(fonts.Font, {
    construct(Font, parameters) {
      const {isDamaged} = parserState;
      const font = new Font(...parameters);
      parserState.isDamaged = isDamaged;
      font.hasUnknownCharacters = font.composite && font.toUnicode instanceof IdentityToUnicodeMap && !parameters[2].hasIncludedToUnicodeMap;
      return font;
    },
  });
  wrapMethod("FlateStream", "readBlock", function (readBlock) {
    if (this.damage) throw this.damage;
    try {
      readBlock();
      if (this.eof && hasWrongChecksum(this)) throw new utilities.FormatError("Wrong checksum in flate stream");
    } catch (error) {
      // None of the stream's data can be trusted.
      Object.assign(this, {bufferLength: 0, eof: false, damage: error});
      parserState.hasDamagedStream = true;
      throw error;
    }
  });
  wrapMethod("PartialEvaluator", "getOperatorList", (getOperatorList, options) => {
    parserState.isDamaged ||= hasZeroedSector(options.stream.getBytes());
    options.stream.reset();
    return getOperatorList(options);
  });
  wrapMethod("Page", "getOperatorList", (getOperatorList, options) =>
    getOperatorList(options).catch((error) => {
      parserState.isDamaged = true;
      throw error;
    }),
  );
  // A font with a damaged ToUnicode map must fail, and not fall back to its codes.
  const {prototype} = findModule("PartialEvaluator").PartialEvaluator;
  const {readToUnicode} = prototype;
  prototype.readToUnicode = function (cmap) {
    return readToUnicode.call(Object.assign(Object.create(this), {options: {...this.options, ignoreErrors: false}}), cmap);
  };
}

// A bitmap font does not name its encoding. It is one of text, T1, only if it has a code that TS1 lacks.
function findTexCharacter(font, code) {
  font.isTexText ??= Object.keys(font.differences).some((key) => font.differences[key] === `a${key}` && !TEX_SYMBOL_CODE.test(String.fromCharCode(key)));
  const character = String.fromCharCode(code);
  if (font.isTexText) return TEX_CHARACTERS[code] ?? (code >= 128 && code < 192 ? "\ufffd" : character);
  // Code 21 is a dash in both. T1's is as wide as a digit, unlike the sign with that code in a math font.
  if (code === 21 && [..."0123456789"].some((digit) => font.differences[digit.charCodeAt(0)] && font.widths[digit.charCodeAt(0)] === font.widths[code])) return TEX_CHARACTERS[code];
  return code === 136 ? "•" : TEX_COMMON_CODE.test(character) ? character : "\ufffd";
}

// Returns U+FFFD where PDF.js would take a glyph's code for its character.
function findGlyphText(font, {originalCharCode: code, unicode}) {
  if (UNICODE_CMAP_NAME.test(font.cMap?.name)) return String.fromCharCode(code);
  if (font.hasUnknownCharacters) return "\ufffd";
  if (/dingbats/i.test(font.name) && !/[^\0-\xff]/.test(unicode)) {
    return String.fromCharCode(findModule("getDingbatsGlyphsUnicode").getDingbatsGlyphsUnicode()[font.differences[code] || font.defaultEncoding[code]] ?? 0xfffd);
  }
  if (!font.toUnicode.has(code)) {
    // TeX names a glyph of a bitmap font by its code.
    if (font.differences[code] === `a${code}`) return findTexCharacter(font, code);
    if (font.composite || font.differences[code]) return "\ufffd";
  }
  const isSymbolCode = /^[\uf020-\uf0ff]$/.test(unicode) || (/wingdings|webdings/i.test(font.name) && /^[!-\xff]$/.test(unicode));
  return isSymbolCode ? (convertSymbolCode(font.name, unicode.charCodeAt(0)) ?? "\ufffd") : unicode;
}

// Returns glyphs with their `text`, `isSpace` if word spacing applies, `width` and `size` in font sizes, and
// `unreadableConstruct` if they need a mark.
function convertGlyphs({font}, codes) {
  if (font.error) return [...codes].map(() => ({text: "\ufffd", width: UNKNOWN_GLYPH_WIDTH, size: 1}));
  const scale = font.fontMatrix?.[0] ?? 0.001;
  // The size of a Type 3 font may have any unit.
  const maxWidth = font.isType3Font ? Math.max(...Object.values(font.widths)) * Math.abs(scale) : 1;
  const size = maxWidth > 3 || (maxWidth > 0 && maxWidth < 0.2) ? maxWidth : 1;
  return font.charsToGlyphs(codes).map((glyph) => {
    const text = findGlyphText(font, glyph).replace(/[\0-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f\p{Co}\p{Cs}]/gu, "\ufffd");
    const unreadableConstruct = MATH_EXTENSION_FONT.test(font.name) && /[^\s√\ufffd]/.test(text) ? "large symbol" : undefined;
    return {text, isSpace: glyph.isSpace, width: glyph.width * scale, size, unreadableConstruct};
  });
}

function installContentHooks() {
  const {CMapCompressionType, OPS, stringToBytes, stringToPDFString} = findModule("warn");
  wrapMethod("PartialEvaluator", "handleText", (_, codes, state) => convertGlyphs(state, codes));
  // Only an image's position matters, so it is not decoded.
  wrapMethod("PartialEvaluator", "buildPaintImageXObject", async function (_, {image: {dict}, operatorList, resources}) {
    const layer = dict.has("OC") ? await this.parseMarkedContentProps(dict.get("OC"), resources) : null;
    operatorList.addOp(OPS.beginMarkedContentProps, ["OC", layer]);
    operatorList.addOp(OPS.paintImageXObject, []);
    operatorList.addOp(OPS.endMarkedContent, []);
  });
  // The predefined CMaps have megabytes. A font that needs another one fails, and its text is marked.
  wrapMethod("PartialEvaluator", "fetchBuiltInCMap", async (_, name) => {
    if (!UNICODE_CMAP_NAME.test(name) && !COLLECTION_CMAP_NAME.test(name)) throw new Error(`The CMap ${name} is unavailable`);
    const source = UNICODE_CMAP_NAME.test(name) ? `/CMapName /${name} def ${UNICODE_CMAP}` : COLLECTION_CMAP;
    return {cMapData: stringToBytes(source), compressionType: CMapCompressionType.NONE};
  });
  wrapMethod("PartialEvaluator", "fetchStandardFontData", async () => null);
  // Of the properties of marked content, the operator list has only the MCID, which then carries ActualText.
  wrapMethod("EvaluatorPreprocessor", "read", (read, operation) => {
    const hasOperation = read(operation);
    const properties = hasOperation && operation.fn === OPS.beginMarkedContentProps ? operation.args[1] : null;
    const actualText = properties?.get?.("ActualText");
    properties?.set?.("MCID", typeof actualText === "string" ? stringToPDFString(actualText) : null);
    return hasOperation;
  });
}

export function installPdfHooks() {
  if (areHooksInstalled) return;
  areHooksInstalled = true;
  installDamageHooks();
  installContentHooks();
}
