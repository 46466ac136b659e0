// Computes the automatic numbers and bullets of a DOCX file's paragraphs (ECMA-376, part 1, 17.9).

import {markUnreadable} from "./document_text.js";
import {findChild, getValue, isEnabled, listChildren} from "./docx_package.js";
import {convertText} from "./docx_runs.js";

const LEVEL_COUNT = 9;
const MAX_LABEL_LENGTH = 200;
const MAX_ALPHABETIC_NUMBER = 3999;
const ROMAN_DIGITS = Object.entries({m: 1000, cm: 900, d: 500, cd: 400, c: 100, xc: 90, l: 50, xl: 40, x: 10, ix: 9, v: 5, iv: 4, i: 1});
// Formats that show the number itself, in digits or in the words of a language.
const NUMERIC_FORMAT = /^(decimal|ordinal|cardinalText|numberInDash|custom)|Counting|Digital|Numbers$/;
// Any other bullet becomes "•", because a dash would read as the sign of a number.
const MEANINGFUL_BULLET = /^[☐☑☒✓✔✗✘]$|^[^[]*(\d|\p{L}{2})/u;

function formatRoman(number) {
  const [digits, value] = ROMAN_DIGITS.find(([, digitValue]) => digitValue <= number) ?? [];
  return digits ? digits + formatRoman(number - value) : "";
}

function repeatSymbol(symbols, number) {
  return symbols[(number - 1) % symbols.length].repeat(Math.ceil(number / symbols.length));
}

const ALPHABETIC_FORMATTERS = new Map([
  ["lowerRoman", formatRoman],
  ["lowerLetter", (number) => repeatSymbol("abcdefghijklmnopqrstuvwxyz", number)],
  ["upperRoman", (number) => formatRoman(number).toUpperCase()],
  ["upperLetter", (number) => repeatSymbol("ABCDEFGHIJKLMNOPQRSTUVWXYZ", number)],
  ["chicago", (number) => repeatSymbol("*†‡§", number)],
]);

export function formatNumber(number, format = "decimal") {
  if (format === "none" || format === "bullet") return "";
  if (format === "decimalZero") return String(number).padStart(2, "0");
  if (NUMERIC_FORMAT.test(format)) return String(number);
  const formatter = number >= 1 && number <= MAX_ALPHABETIC_NUMBER && ALPHABETIC_FORMATTERS.get(format);
  return formatter ? formatter(number) : `${number}${markUnreadable("number format")}`;
}

// `label` is a result of Numbering.advance, and `format` one of StyleSheet.resolveRun.
export function formatLabel({text, isBullet}, format) {
  const converted = convertText(text, format).trim();
  return isBullet && text.trim() && !MEANINGFUL_BULLET.test(converted) ? "•" : converted;
}

function findLevel(parent, localName, index) {
  return listChildren(parent, localName).find(({attributes}) => Number(attributes.ilvl) === index);
}

export class Numbering {
  #listsById = new Map();

  constructor(root, styleSheet) {
    const indexChildren = (name) => new Map(listChildren(root, name).map((child) => [child.attributes[`${name}Id`], child]));
    const [instances, definitions] = ["num", "abstractNum"].map(indexChildren);
    const getDefinition = (id) => definitions.get(getValue(instances.get(id), "abstractNumId"));
    // The instances of one definition continue each other's numbers.
    const countersByDefinition = new Map([...definitions.values()].map((definition) => [definition, []]));
    for (const [id, instance] of instances) {
      const [linkedStyle] = styleSheet.listStyles(getValue(getDefinition(id), "numStyleLink"));
      const definition = getDefinition(getValue(linkedStyle, "pPr", "numPr", "numId")) ?? getDefinition(id);
      const levels = Array.from({length: LEVEL_COUNT}, (_, index) => {
        const override = findLevel(instance, "lvlOverride", index);
        const element = findChild(override, "lvl") ?? findLevel(definition, "lvl", index);
        const startOverride = getValue(override, "startOverride");
        return {element, start: parseInt(startOverride ?? getValue(element, "start")) || 0, needsRestart: startOverride !== undefined};
      });
      this.#listsById.set(id, {levels, counters: countersByDefinition.get(definition)});
    }
  }

  // Counts a paragraph, given as a result of StyleSheet.resolveParagraph. Returns its label's `text`, `isBullet` and
  // run `properties`, or undefined.
  advance({styles, propertyLists}) {
    const getSetting = (name) => propertyLists.map((properties) => getValue(properties, "numPr", name)).find(Boolean);
    const id = getSetting("numId") ?? "0";
    if (id === "0") return undefined;
    const {levels = [], counters} = this.#listsById.get(id) ?? {};
    const linkedIndexes = styles.map(({attributes}) => levels.findIndex(({element}) => getValue(element, "pStyle") === attributes.styleId));
    const index = Number(getValue(propertyLists[0], "numPr", "ilvl") ?? linkedIndexes.find((linked) => linked >= 0) ?? getSetting("ilvl") ?? 0);
    const level = levels[index];
    const pattern = getValue(level?.element, "lvlText") ?? "";
    if (!level?.element || !counters || pattern.length > MAX_LABEL_LENGTH) return {text: markUnreadable("list number")};
    counters[index] = level.needsRestart || counters[index] === undefined ? level.start : counters[index] + 1;
    level.needsRestart = false;
    levels.forEach(({element, start}, otherIndex) => {
      if (otherIndex < index) counters[otherIndex] ??= start;
      if (otherIndex > index && index < Number(getValue(element, "lvlRestart") ?? otherIndex)) counters[otherIndex] = undefined;
    });
    const text = pattern.replace(/%([1-9])/g, (_, digit) => {
      const format = isEnabled(findChild(level.element, "isLgl")) ? "decimal" : getValue(levels[digit - 1].element, "numFmt");
      return formatNumber(counters[digit - 1] ?? levels[digit - 1].start, format);
    });
    return {text, isBullet: getValue(level.element, "numFmt") === "bullet", properties: findChild(level.element, "rPr")};
  }
}
