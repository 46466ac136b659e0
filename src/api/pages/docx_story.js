// Reads one story of a DOCX file: its body, a header, a footer, a note or a text box. An element that is neither read
// here nor listed as invisible in docx_package.js gets a mark.

import {findCommonColor, getShadingName} from "./document_colors.js";
import {markUnreadable} from "./document_text.js";
import {isCutOff} from "./docx_clipping.js";
import {inspectDrawing} from "./docx_drawings.js";
import {formatEquation} from "./docx_equations.js";
import {FieldStack} from "./docx_fields.js";
import {formatLabel} from "./docx_numbering.js";
import {findChild, listChildren} from "./docx_package.js";
import {convertCharacter, convertText, formatParagraphRuns} from "./docx_runs.js";
import {findProperty, getShadingColor, parseShading} from "./docx_styles.js";
import {joinLines, labelParagraph, markTabbedRows, readTable} from "./docx_tables.js";

const CHARACTERS_BY_ELEMENT = new Map(Object.entries({tab: "\t", ptab: "\t", br: "\n", cr: "\n", noBreakHyphen: "-", pgNum: " "}));
const NOTE_REFERENCE = /^(footnote|endnote|comment)Reference$/;
const DRAWING_ELEMENTS = new Set(["drawing", "pict", "object"]);
const CONSTRUCTS_BY_ELEMENT = new Map(
  Object.entries({
    altChunk: "embedded document",
    subDoc: "linked document",
    contentPart: "handwriting",
    bdo: "reversed text",
    staleText: "form field with two values",
  }),
);

function markElement({localName}) {
  return markUnreadable(CONSTRUCTS_BY_ELEMENT.get(localName) ?? `element ${localName}`);
}

// An empty line separates a table or a text box from a neighbor that could be taken for a part of it.
export function joinBlocks(blocks) {
  const needsEmptyLine = (block, previous) => block.isTextBox || previous.isTextBox || ((block.isTable || previous.isTable) && block.text.includes("|") && previous.text.includes("|"));
  return blocks.map((block, index) => (index > 0 && needsEmptyLine(block, blocks[index - 1]) ? "\n" : "") + block.text).join("\n");
}

// Returns the positions of the tab stops, or undefined for a line with leaders, as in a table of contents.
function listTabStops(propertyLists) {
  const stopsByPosition = new Map(propertyLists.flatMap((list) => listChildren(findChild(list, "tabs"), "tab")).reverse().map(({attributes}) => [attributes.pos, attributes]));
  const stops = [...stopsByPosition.values()].filter(({val}) => val !== "clear" && val !== "bar");
  return stops.some(({leader = "none"}) => leader !== "none") ? undefined : stops.map(({pos}) => pos).sort();
}

export class StoryReader {
  #context;
  #isInMargin;
  #fields = new FieldStack();

  // `context` has the file's `styleSheet`, `numbering`, `notes` and `legendHues`.
  constructor(context, isInMargin = false) {
    this.#context = context;
    this.#isInMargin = isInMargin;
  }

  // Returns the text of `elements`, which are painted over the color `background`. `box` is as for isCutOff.
  readText(elements, background, box) {
    const blocks = this.#readBlocks(elements, background);
    const needsLabel = ({isBodyText, textColor}) => (isBodyText || this.#context.legendHues.has(textColor)) && !this.#isInMargin;
    const text = joinBlocks(blocks.map((block) => (needsLabel(block) ? labelParagraph(block) : block))) + (isCutOff(blocks, box) ? ` ${markUnreadable("cut-off text")}` : "");
    return this.#fields.isInInstruction() ? `${text}\n${markUnreadable("text in an unclosed field")}` : text;
  }

  #readBlocks(elements, background) {
    const blocks = [];
    // The content of paragraphs that continue in the next one.
    let content = {runs: [], floats: []};
    const flushContent = (paragraph) => {
      if (paragraph || content.runs.length + content.floats.length > 0) blocks.push(this.#finishParagraph(content, paragraph));
      content = {runs: [], floats: []};
    };
    for (const element of elements.filter(({localName}) => !localName.endsWith("Pr"))) {
      if (element.localName === "p") {
        const paragraph = this.#readParagraph(element, content, background);
        if (!this.#continuesInNextParagraph(paragraph)) flushContent(paragraph);
      } else {
        flushContent();
        blocks.push(this.#readOtherBlock(element, background));
      }
    }
    flushContent();
    return markTabbedRows(blocks.flat());
  }

  #readOtherBlock(element, background) {
    if (element.localName.startsWith("oMath")) return this.#readBlocks([{localName: "p", children: [element]}], background);
    if (element.localName !== "tbl") return [{text: markElement(element)}];
    const {changesValues, hasShading, tableLists} = this.#context.styleSheet.inspectTableStyle(element);
    const readCell = (cell, row) => {
      const shading = findProperty([findChild(cell, "tcPr"), findChild(row, "tblPrEx"), findChild(element, "tblPr")], "shd");
      const cellBlocks = this.#readBlocks(cell.children, getShadingColor(shading) ?? (hasShading ? "unknown" : background));
      return {blocks: cellBlocks, shading: getShadingName(parseShading(shading) ?? parseShading(findChild(cell, "p", "pPr", "shd")))};
    };
    const blocks = readTable(element, {readCell, tableLists, legendHues: this.#context.legendHues});
    return changesValues ? [...blocks, {text: markUnreadable("table style")}] : blocks;
  }

  // Appends to the `runs` and `floats` of `content`. Returns the paragraph's state.
  #readParagraph(element, content, background) {
    const {styleSheet} = this.#context;
    const {styles, propertyLists} = styleSheet.resolveParagraph(element);
    const shading = getShadingColor(findProperty(propertyLists, "shd")) ?? background;
    const resolveRun = (...directLists) => styleSheet.resolveRun(directLists, styles, shading);
    const paragraph = {...content, styles, propertyLists, resolveRun, markProperties: findChild(element, "pPr", "rPr")};
    this.#readInlines(element, paragraph);
    return paragraph;
  }

  #continuesInNextParagraph({runs, propertyLists, markProperties, resolveRun}) {
    if (findChild(markProperties, "del") || findChild(markProperties, "moveFrom") || this.#fields.isInInstruction()) return true;
    if (["drop", "margin"].includes(findProperty(propertyLists, "framePr")?.attributes.dropCap)) {
      for (const run of runs) Object.assign(run, {size: undefined, position: 0});
      return true;
    }
    if (!resolveRun(markProperties).isHidden) return false;
    // Word joins the paragraphs at a hidden break, and LibreOffice does not.
    if (/\d[.,]?$/.test(runs.at(-1)?.text)) runs.push({text: markUnreadable("hidden paragraph break")});
    return runs.length === 0;
  }

  // Returns the paragraph's block, followed by those of the objects that are anchored in it.
  #finishParagraph({runs, floats}, paragraph) {
    const textColor = findCommonColor(runs);
    const text = formatParagraphRuns(runs, textColor);
    const isSectionBreak = !text && findChild(paragraph?.propertyLists[0], "sectPr");
    const label = paragraph && !isSectionBreak ? this.#formatLabel(paragraph, text) : "";
    const {x, y} = findProperty(paragraph?.propertyLists ?? [], "framePr")?.attributes ?? {};
    const frameMark = parseFloat(x) || parseFloat(y) ? this.#markBareValue(text) : "";
    // In a paragraph with text, a rule may strike that out.
    const shownFloats = floats.filter(({isRule}) => !isRule || text.trim());
    // A list's item is no heading, whatever its font.
    const isListItem = Boolean(label) && !findProperty(paragraph.propertyLists, "outlineLvl");
    const block = {text: label + text + frameMark, runs, textColor, isBodyText: isListItem || runs.some((run) => run.hasBodyFont && run.text.trim())};
    return [{...block, tabStops: paragraph && listTabStops(paragraph.propertyLists)}, ...shownFloats];
  }

  #formatLabel(paragraph, text) {
    const label = this.#context.numbering.advance(paragraph);
    if (!label) return "";
    const format = paragraph.resolveRun(label.properties, paragraph.markProperties);
    const labelText = format.isHidden || (label.isBullet && !text.trim()) ? "" : formatLabel(label, format);
    if (!labelText) return "";
    // The parenthesis keeps "2" and "500 g" from reading as 2 500 g.
    const suffix = /\d$/.test(labelText) && /^\s*[-−–+.,]?\d/.test(text) ? ")" : "";
    return `${formatParagraphRuns([{text: labelText + suffix, isStruck: format.isStruck && !label.isBullet}])} `;
  }

  // Only the position of a floating number without words says what it belongs to.
  #markBareValue(text) {
    return !this.#isInMargin && /\d/.test(text) && !/\p{L}{4}/u.test(text) ? ` ${markUnreadable("position of a text box")}` : "";
  }

  #readInlines(parent, paragraph) {
    for (const element of parent.children) {
      if (element.localName === "r") this.#readRun(element, paragraph);
      else if (element.localName === "fldSimple") this.#readSimpleField(element, paragraph);
      else if (!element.localName.endsWith("Pr") && this.#fields.admitContent()) paragraph.runs.push({text: this.#formatInline(element, paragraph)});
    }
  }

  #formatInline(element, paragraph) {
    const readRun = (run) => {
      const runs = [];
      this.#readRun(run, {...paragraph, runs});
      return runs;
    };
    if (element.localName === "oMath") return formatEquation(element, readRun, paragraph.runs.at(-1)?.text);
    if (element.localName !== "oMathPara") return markElement(element);
    return `\n${listChildren(element, "oMath").map((equation) => formatEquation(equation, readRun)).join("\n")}\n`;
  }

  #readSimpleField(element, paragraph) {
    this.#fields.beginField();
    this.#fields.appendInstruction(element.attributes.instr ?? "");
    this.#fields.beginResult();
    this.#readInlines({children: element.children.filter(({localName}) => localName !== "fldData")}, paragraph);
    this.#endField(paragraph.resolveRun(), paragraph);
  }

  #endField(format, {runs}) {
    const text = this.#fields.endField(format.asciiFont);
    if (text && this.#fields.admitContent() && !format.isHidden) runs.push({...format, text});
  }

  #readRun(run, paragraph) {
    // A run of an equation also has an `rPr` in the namespace of equations.
    const format = paragraph.resolveRun(listChildren(run, "rPr").find(({namespaceURI}) => !namespaceURI.endsWith("/math")));
    for (const element of run.children.filter(({localName}) => localName !== "rPr")) {
      const {localName, attributes} = element;
      if (localName === "instrText") this.#fields.appendInstruction(element.text);
      else if (attributes.fldCharType === "begin") this.#fields.beginField(findChild(element, "ffData"));
      else if (attributes.fldCharType === "separate") this.#fields.beginResult();
      else if (attributes.fldCharType === "end") this.#endField(format, paragraph);
      else if (this.#fields.admitContent() && !format.isHidden) {
        const runs = this.#readRunContent(element, format, paragraph);
        for (const result of runs) if (result.text) paragraph.runs.push(result);
      }
    }
  }

  // Returns the runs for a child of a run.
  #readRunContent(element, format, paragraph) {
    const {localName, attributes} = element;
    const makeMark = (text) => [{text, isStruck: format.isStruck}];
    if (CHARACTERS_BY_ELEMENT.has(localName)) return [{...format, text: CHARACTERS_BY_ELEMENT.get(localName)}];
    if (NOTE_REFERENCE.test(localName)) return makeMark(this.#context.notes.addReference(element));
    if (DRAWING_ELEMENTS.has(localName)) return makeMark(this.#readDrawing(element, paragraph));
    if (localName === "ruby") {
      this.#readInlines(findChild(element, "rubyBase"), paragraph);
      paragraph.runs.push({text: " ("});
      this.#readInlines(findChild(element, "rt"), paragraph);
      return [{text: ")"}];
    }
    if (localName === "sym" || localName === "symEx") {
      return [{...format, text: convertCharacter(String.fromCodePoint(parseInt(attributes.char, 16)), attributes.font ?? format.asciiFont)}];
    }
    if (localName !== "t") return makeMark(markElement(element));
    const text = convertText(element.text, format);
    return format.script === "super" && this.#fields.getInnermostType() === "NOTEREF" ? makeMark(`[note ${text}]`) : [{...format, text}];
  }

  // Returns the text of an object in the line. A floating one follows its paragraph instead.
  #readDrawing(element, {floats}) {
    const {isFloating, textBoxes, captions, mark, isRule, textArea} = inspectDrawing(element, this.#isInMargin);
    const readTextBox = ({children}) => new StoryReader(this.#context, this.#isInMargin).readText(children, "unknown", textArea).trim();
    const texts = [...textBoxes.map(readTextBox), ...captions].filter(Boolean);
    if (!isFloating && !texts.some((text) => text.includes(" | "))) {
      return texts.map((text) => `[text box: ${joinLines(text.split("\n"))}]`).join("") + (mark ?? "");
    }
    for (const text of texts) floats.push({text: text + this.#markBareValue(text), isTextBox: true});
    if (mark) floats.push({text: mark, isRule});
    return isFloating ? "" : " ";
  }
}
