// The marks and notices that the PDF and DOCX readers share. Both the chat page and `codedlm library add` run
// these readers, so they must not use the DOM or the translator.

// The font Symbol's characters, and their codes.
const SYMBOLS = "αβχδεφγηιϕκλµνοπθρστυϖωξψζΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ−°±×≤≥• !#%&()+,./0123456789:;<=>?[]≈≠÷→←↑↓↔⇒∞√⋅∈′″∼∝∑≡⁄*_|{}®®©©™™";
const SYMBOL_CODES = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-\xb0\xb1\xb4\xa3\xb3\xb7 !#%&()+,./0123456789:;<=>?[]\xbb\xb9\xb8\xae\xac\xad\xaf\xab\xde\xa5\xd6\xd7\xce\xa2\xb2\x7e\xb5\xe5\xba\xa4*_|{}\xd2\xe2\xd3\xe3\xd4\xe4";
const WINGDINGS = "☐☐☐☒☑✗✓•••••→";
const WINGDINGS_CODES = "\x6f\x71\xa8\xfd\xfe\xfb\xfc\x6c\x6e\x76\xa7\xd8\xe0";
// Raised text that changes no value: the suffix of an ordinal, or a sign that is always raised.
const UNMARKED_SUPERSCRIPT = /^(st|nd|rd|th|er|re|ère|e|ème|[ºª°◦∘®™©*†‡§'′″’]+)$/;
const NOTICE_MARK = /\[(unreadable: [^\]\n]+|columns unclear|rows unclear)\]/g;
// Any other word before a number may be a heading's, as in "Plot 2". library/table_context.cc has the same currencies.
const CURRENCY = /\p{Lu}{0,3}\p{Sc}|(Sh|[KTU][Ss]h)s?\.?|Rs\.?|Rp\.?|Bs\.?|Gs\.?|S\/\.?|F?CFA|Birr|BOB|BRL|COP|ETB|EUR|GHS|GTQ|HNL|INR|KES|MWK|MXN|MZN|NGN|PEN|PHP|RWF|TZS|UGX|USD|XAF|XOF|ZAR|ZMW/u;
const VALUE = new RegExp(String.raw`^(\[(struck out|in \w+|shaded [\w ]+): )*[-−–+<>≤≥~]?(${CURRENCY.source})?\s?\d[\d.,\s]*(\S*\s?\S*)$`, "u");
const MAX_EXCERPT_COUNT = 3;
const EXCERPT_LENGTH = 30;

export const UNDERLINED_SIGNS = {"+": "±", "<": "≤", ">": "≥"};
// In points. Smaller text prints as a smudge.
export const MIN_FONT_SIZE = 2;
export const COLUMNS_UNCLEAR = "[columns unclear]";
export const ROWS_UNCLEAR = "[rows unclear]";

// `reason` is "damaged", "encrypted", "tooLong", "unsupported" or "scanned". The caller words the message, and
// gives an operator the `detail` too.
export class DocumentError extends Error {
  constructor(reason, detail = "") {
    super(detail);
    this.reason = reason;
  }
}

// Returns the mark that stands for a construct which may hold a value, such as "picture".
export function markUnreadable(construct) {
  return `[unreadable: ${construct}]`;
}

// Whether `text` is a number, with at most a currency before it and a unit after it, in any marks that enclose it.
export function isValue({text}) {
  return VALUE.test(text);
}

export function removeNumbers(text) {
  return text.replace(/[\d.,\s]/g, "");
}

// A header has no values, except for years. A number with other words, such as "max. 2 L", is a value if one of
// `bodyTexts` has the same words beside a number.
export function isHeader(texts, bodyTexts = []) {
  const hasFormOfBody = (text) => /\d/.test(text) && bodyTexts.some((other) => /\d/.test(other) && removeNumbers(other) === removeNumbers(text));
  return !texts.slice(1).some((text) => (isValue({text}) || hasFormOfBody(text)) && !/^(19|20)\d\d$/.test(text));
}

// Returns the character with the code `code & 0xff` in the font Symbol or Wingdings, or undefined.
export function convertSymbolCode(fontName, code) {
  const character = String.fromCharCode(code & 0xff);
  if (/wingdings(?![ -]?[23])/i.test(fontName)) return WINGDINGS[WINGDINGS_CODES.indexOf(character)];
  return /symbol/i.test(fontName) ? SYMBOLS[SYMBOL_CODES.indexOf(character)] : undefined;
}

// Returns the lists of adjacent elements for which `getKey` gives one value.
export function groupAdjacent(elements, getKey) {
  const groups = [];
  elements.forEach((element, index) => {
    if (index === 0 || getKey(element) !== getKey(elements[index - 1])) groups.push([]);
    groups.at(-1).push(element);
  });
  return groups;
}

// `before` and `after` are the text on each side of the raised or lowered `text`.
function formatScript(text, script, before, after) {
  if (text === "*" || (script === "super" && UNMARKED_SUPERSCRIPT.test(text))) return /^\d/.test(after) ? `${text} ` : text;
  const precedesNumber = /^[.,]?\d/.test(after);
  // A chemical formula keeps its usual spelling, as in P2O5.
  if (script === "sub" && /[\p{L})]$/u.test(before) && !precedesNumber) return text;
  const isDelimited = /^([-−–+]?\d+([.,]\d+)?|\p{L}|\(.*\))$/u.test(text) && !precedesNumber && !/^\p{L}/u.test(after);
  return (script === "super" ? "^" : "_") + (isDelimited ? text : `(${text})`);
}

function formatScripts(runs, prefix, suffix) {
  const groups = groupAdjacent(runs, ({script}) => script).map((group) => ({script: group[0].script, text: group.map(({text}) => text).join("")}));
  let result = "";
  for (let index = 0; index < groups.length; ++index) {
    const [{script, text}, next, denominator] = groups.slice(index, index + 3);
    const [, leadingSpace, content, trailingSpace] = /^(\s*)([^]*\S)?(\s*)$/.exec(script ? text : "");
    if (!content) {
      result += text;
    } else if (script === "super" && /^[/⁄]$/.test(next?.text) && denominator?.script === "sub") {
      result += `${/\d$/.test(result) ? " " : leadingSpace}${content}/${denominator.text}${/^\d/.test(groups[index + 3]?.text) ? " " : ""}`;
      index += 2;
    } else {
      const after = trailingSpace || (next?.script ? "" : (next?.text ?? suffix));
      result += leadingSpace + formatScript(content, script, leadingSpace || result.slice(-1) || prefix, after) + trailingSpace;
    }
  }
  return result;
}

// Joins runs, each with a `text`, an optional `script` ("super" or "sub") and an optional `isStruck`. Digits of
// different scripts never form one number.
export function formatRuns(runs) {
  const groups = groupAdjacent(runs.filter(({text}) => text), ({isStruck}) => Boolean(isStruck));
  const texts = groups.map((group, index) => {
    const text = formatScripts(group, groups[index - 1]?.at(-1).text ?? "", groups[index + 1]?.[0].text ?? "");
    return group[0].isStruck ? text.replace(/\S(.*\S)?/g, "[struck out: $&]") : text;
  });
  return texts.join("");
}

// Returns a text such as "2, 5-7".
function formatRanges(numbers) {
  const starts = numbers.filter((number, index) => numbers[index - 1] !== number - 1);
  const ends = numbers.filter((number, index) => numbers[index + 1] !== number + 1);
  return starts.map((start, index) => (start === ends[index] ? start : `${start}-${ends[index]}`)).join(", ");
}

// Returns the words before the mark at `index`, or those after it at the start of `text`.
function quoteExcerpt(text, index) {
  const removeMarks = (part) => [...part.replace(NOTICE_MARK, "").replace(/\s+/g, " ").trim()];
  const before = removeMarks(text.slice(Math.max(index - 10 * EXCERPT_LENGTH, 0), index)).slice(-EXCERPT_LENGTH);
  const characters = before.length > 0 ? before : removeMarks(text.slice(index, index + 10 * EXCERPT_LENGTH)).slice(0, EXCERPT_LENGTH);
  return `"${characters.join("").trim()}"`;
}

// Returns what the user must be told about `pages`, in which null is a page without readable text:
// `unreadablePages`, and for each distinct mark a notice with the `mark` and its `pages` or, without page
// numbers, its `excerpts`. The notices are derived from the text, so no mark lacks one.
export function listNotices(pages, hasPageNumbers) {
  const locationsByMark = new Map();
  pages.forEach((text, pageIndex) => {
    for (const {0: mark, index} of text?.matchAll(NOTICE_MARK) ?? []) {
      if (!locationsByMark.has(mark)) locationsByMark.set(mark, new Set());
      locationsByMark.get(mark).add(hasPageNumbers ? pageIndex + 1 : quoteExcerpt(text, index));
    }
  });
  const notices = [...locationsByMark].map(([mark, [...locations]]) => {
    if (hasPageNumbers) return {mark, pages: formatRanges(locations)};
    return {mark, excerpts: locations.slice(0, MAX_EXCERPT_COUNT).join(", ") + (locations.length > MAX_EXCERPT_COUNT ? ", …" : "")};
  });
  return {unreadablePages: formatRanges(pages.flatMap((text, index) => (text === null ? [index + 1] : []))), notices};
}
