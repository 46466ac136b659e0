// Converts an equation of a DOCX file to one line (ECMA-376, part 1, 22.1).

import {markUnreadable} from "./document_text.js";
import {findChild, getValue, hasDescendant, isEnabled, listChildren} from "./docx_package.js";
import {formatParagraphRuns} from "./docx_runs.js";

const ENDS_WITH_OPERATOR = /(^|[-−+=<>≤≥≈(×·*])\s*$/;
const STARTS_WITH_OPERATOR = /^\s*([-−+=<>≤≥≈)×·*]|$)/;

function getProperty(element, name) {
  return findChild(element, `${element.localName}Pr`, name);
}

function getCharacter(element, name, defaultCharacter) {
  const property = getProperty(element, name);
  return property ? (property.attributes.val ?? "") : defaultCharacter;
}

// Each function takes an element and an ArgumentFormatter.
const STRUCTURE_FORMATTERS = new Map(
  Object.entries({
    acc: (element, parts) => `${parts.formatBase()}${getCharacter(element, "chr", "\u0302")}`,
    bar: (element, parts) => `${getProperty(element, "pos")?.attributes.val === "top" ? "overline" : "underline"}(${parts.format("e")})`,
    borderBox: (element, parts) => {
      const isStruck = ["strikeH", "strikeV", "strikeBLTR", "strikeTLBR"].some((name) => isEnabled(getProperty(element, name)));
      return isStruck ? `[struck out: ${parts.format("e")}]` : `(${parts.format("e")})`;
    },
    box: (_, parts) => parts.format("e"),
    d: (element, parts) => {
      const content = parts.formatAll(element).join(getCharacter(element, "sepChr", "|"));
      return getCharacter(element, "begChr", "(") + content + getCharacter(element, "endChr", ")");
    },
    eqArr: (element, parts) => `(${parts.formatAll(element).join("; ").replaceAll("&", "")})`,
    f: (element, parts) => `(${parts.format("num")})${getValue(element, "fPr", "type") === "noBar" ? " above " : "/"}(${parts.format("den")})`,
    func: (element, parts) => parts.format("fName") + (findChild(element, "e", "d") ? ` ${parts.formatBase()}` : `(${parts.format("e")})`),
    groupChr: (element, parts) => `${getCharacter(element, "chr", "⏟")}(${parts.format("e")})`,
    limLow: (_, parts) => parts.formatBase() + parts.formatScript("_", "lim"),
    limUpp: (_, parts) => parts.formatBase() + parts.formatScript("^", "lim"),
    m: (element, parts) => `(${listChildren(element, "mr").map((row) => parts.formatAll(row).join(", ")).join("; ")})`,
    nary: (element, parts) => `${getCharacter(element, "chr", "∫")}${parts.formatScripts()}(${parts.format("e")})`,
    oMath: (element, parts) => parts.formatContent(element),
    phant: (element, parts) => (getProperty(element, "show") && !isEnabled(getProperty(element, "show")) ? " " : parts.format("e")),
    rad: (_, parts) => (parts.format("deg") ? `((${parts.format("e")})^(1/(${parts.format("deg")})))` : `√(${parts.format("e")})`),
    sPre: (_, parts) => ` ${parts.formatScripts()}${parts.formatBase()}`,
    sSub: (_, parts) => parts.formatBase() + parts.formatScripts(),
    sSubSup: (_, parts) => parts.formatBase() + parts.formatScripts(),
    sSup: (_, parts) => parts.formatBase() + parts.formatScripts(),
  }),
);

// Formats each argument of one structure, such as a fraction's `num`, at most once.
class ArgumentFormatter {
  #element;
  #texts = new Map();

  constructor(element, readRun) {
    this.#element = element;
    this.formatContent = (argument) => formatEquation(argument, readRun);
  }

  format(name) {
    const argument = !isEnabled(getProperty(this.#element, `${name}Hide`)) && findChild(this.#element, name);
    if (!this.#texts.has(name)) this.#texts.set(name, argument ? this.formatContent(argument) : "");
    return this.#texts.get(name);
  }

  formatAll(parent) {
    return listChildren(parent, "e").map(this.formatContent);
  }

  // A script follows the last character of a base that is plain text or ends with a delimiter.
  formatBase() {
    const lastName = findChild(this.#element, "e")?.children.findLast(({localName}) => !localName.endsWith("Pr"))?.localName;
    return [undefined, "r", "d"].includes(lastName) ? this.format("e") : `(${this.format("e")})`;
  }

  formatScript(operator, name) {
    return this.format(name) && `${operator}(${this.format(name)})`;
  }

  formatScripts() {
    return this.formatScript("_", "sub") + this.formatScript("^", "sup");
  }
}

function formatStructure(element, readRun) {
  const parts = new ArgumentFormatter(element, readRun);
  const formatter = STRUCTURE_FORMATTERS.get(element.localName);
  if (!formatter) return markUnreadable("equation");
  if (!hasDescendant(getProperty(element, "ctrlPr"), ({localName}) => localName === "del")) return formatter(element, parts);
  return hasDescendant(element, ({localName, text}) => localName === "t" && text) ? markUnreadable("equation") : "";
}

// Keeps a fraction apart from the operands in `before` and `after`. After a digit, it may be part of a mixed number.
function delimitFraction(fraction, before, after) {
  if (/\d\s*$/.test(before) && /^\(\d+\)\/\(\d+\)$/.test(fraction)) return ` ${fraction.replace(/[()]/g, "")} `;
  return ENDS_WITH_OPERATOR.test(before) && STARTS_WITH_OPERATOR.test(after) ? fraction : `(${fraction})`;
}

// `readRun` returns the runs of an element `r`. `precedingText` is the paragraph's text before the equation.
export function formatEquation(element, readRun, precedingText = "") {
  const children = element.children.filter(({localName}) => !localName.endsWith("Pr"));
  const runLists = children.map((child) => (child.localName === "r" ? readRun(child) : [{text: formatStructure(child, readRun)}]));
  children.forEach(({localName}, index) => {
    const [run] = runLists[index];
    if (localName !== "f" || !run.text) return;
    const before = index === 0 ? precedingText : (runLists[index - 1].at(-1)?.text ?? "");
    run.text = delimitFraction(run.text, before.slice(-2), runLists[index + 1]?.[0]?.text ?? "");
  });
  return formatParagraphRuns(runLists.flat());
}
