// Converts a DOCX paragraph's runs to text. A run has a `text`, and the members of StyleSheet.resolveRun unless it is a mark.

import {formatColoredRuns} from "./document_colors.js";
import {MIN_FONT_SIZE, UNDERLINED_SIGNS, convertSymbolCode, groupAdjacent, markUnreadable} from "./document_text.js";

// These fonts store a character as its code, or as U+F000 plus its code.
const SYMBOL_FONT = /^(symbol( ?mt)?|w[ie](ng|b)dings.*|.*dingbats.*|marlett|monotype sorts|mt extra|bookshelf symbol.*|ms reference specialty)$/i;
const WINGDINGS_2_CHARACTERS = {0x4f: "✗", 0x50: "✓", 0x51: "☒", 0x52: "☑", 0x53: "☒", 0x54: "☒", 0xa3: "☐"};
// Private use characters, and overrides that reverse the order of digits.
const UNREADABLE_CHARACTER = /[\p{Co}\u202e]/u;
// In half points. A smaller shift of text in the same size only aligns it.
const MIN_SCRIPT_POSITION = 4;
const MAX_SCRIPT_SIZE_RATIO = 0.85;
const MAX_DISTINCT_SIZE_RATIO = 0.75;

export function convertCharacter(character, fontName) {
  const code = character.codePointAt(0);
  if (character === " " || character === "\xa0") return character;
  if (SYMBOL_FONT.test(fontName) && (code <= 0xff || code >> 8 === 0xf0)) {
    const converted = /^wingdings 2/i.test(fontName) ? WINGDINGS_2_CHARACTERS[code & 0xff] : convertSymbolCode(fontName, code);
    return converted ?? markUnreadable("characters");
  }
  return UNREADABLE_CHARACTER.test(character) ? markUnreadable("characters") : character;
}

export function convertText(text, {asciiFont, otherFont}) {
  const line = text.replace(/[\r\n]/g, " ");
  if (!SYMBOL_FONT.test(asciiFont) && !SYMBOL_FONT.test(otherFont) && !UNREADABLE_CHARACTER.test(line)) return line;
  const selectFont = (character) => (character < "\x80" || !otherFont || (character >= "\uf000" && SYMBOL_FONT.test(asciiFont)) ? asciiFont : otherFont);
  return line.replace(/[^\t]/gu, (character) => convertCharacter(character, selectFont(character)));
}

// Sets the `script` of runs that are shifted from the baseline. A paragraph may be shifted as a whole.
function applyPositions(runs) {
  const textRuns = runs.filter(({text, size}) => size && text.trim());
  const baselineRun = textRuns.find(({position}) => position === 0) ?? textRuns.reduce((first, run) => (run.size > first.size ? run : first), textRuns[0]);
  let baselineSize = baselineRun?.size;
  for (const run of textRuns) {
    const shift = run.position - baselineRun.position;
    if (shift === 0) baselineSize = run.size;
    else if (Math.abs(shift) >= MIN_SCRIPT_POSITION || run.size <= MAX_SCRIPT_SIZE_RATIO * baselineSize) run.script ??= shift > 0 ? "super" : "sub";
  }
}

function applyUnderlinedSigns(runs) {
  for (const group of groupAdjacent(runs, ({isUnderlined}) => Boolean(isUnderlined))) {
    if (!group[0].isUnderlined || !/^\s*[+<>]\s*$/.test(group.map(({text}) => text).join(""))) continue;
    for (const run of group) run.text = run.text.replace(/[+<>]/, (sign) => UNDERLINED_SIGNS[sign]);
  }
}

// Returns the mark between two runs whose digits may not form one number, or "".
function markDigitBoundary(left, right) {
  if (!left?.size || !right.size || left.script !== right.script || left.isStruck !== right.isStruck) return "";
  if (!/\d[.,]?\d/.test(/\d?[.,]?$/.exec(left.text.slice(-2))[0] + /^[.,]?\d?/.exec(right.text)[0])) return "";
  if (left.isWhite !== right.isWhite) return markUnreadable("digits of two colors");
  return Math.min(left.size, right.size) <= MAX_DISTINCT_SIZE_RATIO * Math.max(left.size, right.size) ? markUnreadable("digits of two sizes") : "";
}

function markDoubts(runs) {
  const findDoubt = ({doubt, size}) => doubt ?? (size < 2 * MIN_FONT_SIZE ? "tiny text" : undefined);
  return groupAdjacent(runs, (run) => (run.isInvisible ? "invisible text" : findDoubt(run))).flatMap((group) => {
    const [{isInvisible}] = group;
    const doubt = findDoubt(group[0]);
    if (!group.some(({text}) => text.trim())) return group;
    if (isInvisible) return {text: markUnreadable("invisible text")};
    return doubt ? [...group, {text: markUnreadable(doubt)}] : group;
  });
}

// `commonColor` gets no label.
export function formatParagraphRuns(allRuns, commonColor) {
  const runs = markDoubts(allRuns.filter(({text}) => text));
  applyPositions(runs);
  applyUnderlinedSigns(runs);
  return formatColoredRuns(runs.flatMap((run, index) => [{text: markDigitBoundary(runs[index - 1], run)}, run]), commonColor);
}
