// Converts a model's Markdown to DOM nodes. Its characters become text nodes only: HTML is never
// parsed, and no image is loaded.
//
// It departs from CommonMark wherever that would change a quantity. "2*3*4" keeps its asterisks,
// quotations and list items keep their markers, because "> 5 mm" and "- 20" have signs, and a table
// row whose columns are uncertain stays as written.

import {annotateCalculations} from "./calculations.js";
import {createElement} from "./page.js";

// Deeper lists and emphasis stay plain text.
const MAX_NESTING_DEPTH = 12;

const FENCE_PATTERN = /^(\s*)(`{3,}(?=[^`]*$)|~{3,}(?=[^~]*$))(.*)$/;
// In "# of plants" and "# 5", the sign means "number".
const HEADING_PATTERN = /^ {0,3}(?!# +[\p{Ll}\p{N}])(#{1,6}) +(\S.*)$/u;
const RULE_PATTERN = /^ {0,3}([-*_])(?: *\1){2,} *$/;
const QUOTATION_PATTERN = /^ {0,3}>/;
const LIST_ITEM_PATTERN = /^(\s*)(?:[-*+]|(\d{1,2})[.)]) +/;
const TABLE_DELIMITER_PATTERN = /^:?-+:?$/;
// An asterisk next to an operand is an operator, so only white space and punctuation may surround emphasis.
const EMPHASIS_PATTERN = new RegExp([
  /(?<=^|[\s([\p{Pi}—，。：；、（]|(?:^|\s)["'])/u,
  /(?!(?<=[\p{N})\]}%] {1,8})\*[^*])/u,
  /(?!(?<=\S {1,8})\*\.?\p{N})/u, // The factor after a unit, as in "5 kg *2".
  // Two quantities with any factors, as in "5 kg *n + 3 kg* m".
  /(?!(?<=\p{N} ?[\p{L}/°²³]{1,12} {1,8})\*[^*]{0,100}\p{N})/u,
  /(?<marker>\*{1,3}|_{1,3})(?![\s*_)\]])(?<emphasized>.{1,1000}?)(?<![\s*_\\^([])\k<marker>/u,
  /(?=$|[\s)\]\p{Pf}"':;!?—，。：；、）]|[-.,](?!\p{N}))/u,
].map(({source}) => source).join(""), "u");
// The bounds on the spans keep the time linear in the length of the text.
const INLINE_PATTERN = new RegExp(
  [
    /\\(?<escaped>[*_`#|])/u,
    /(?<!`)(?<backticks>`{1,3})(?!`)(?<code>[^]{1,1000}?)(?<!`)\k<backticks>(?!`)/u,
    /!?\[(?<label>[^[\]\n]{1,300})\]\((?<target>https?:\/\/[^\s()]{1,1000})\)/u,
    EMPHASIS_PATTERN,
  ].map(({source}) => source).join("|"),
  "gu",
);

function createInlineNodes(text, depth) {
  if (depth > MAX_NESTING_DEPTH) return [text];
  const nodes = [];
  let offset = 0;
  for (const match of text.matchAll(INLINE_PATTERN)) {
    nodes.push(text.slice(offset, match.index), ...createSpanNodes(match.groups, depth));
    offset = match.index + match[0].length;
  }
  return [...nodes, text.slice(offset)];
}

function createSpanNodes({escaped, code, label, target, marker, emphasized}, depth) {
  if (escaped) return [escaped];
  if (code) return [createElement("code", {}, code)];
  if (target) {
    // The link's text is its address, so a label cannot misrepresent it.
    const link = createElement("a", {href: target, target: "_blank", rel: "noreferrer"}, target);
    return label === target ? [link] : [...createInlineNodes(label, depth + 1), " (", link, ")"];
  }
  const children = createInlineNodes(emphasized, depth + 1);
  const element = createElement(marker.length === 1 ? "em" : "strong", {}, ...children);
  return [marker.length === 3 ? createElement("em", {}, element) : element];
}

// Returns the index of the first line from `startIndex` on that fails `predicate`.
function findEndIndex(lines, startIndex, predicate) {
  let index = startIndex;
  while (index < lines.length && predicate(lines[index], index)) ++index;
  return index;
}

function getIndentation(line) {
  return line.length - line.trimStart().length;
}

function removeIndentation(line, maxWidth) {
  return line.slice(Math.min(getIndentation(line), maxWidth));
}

// Each block parser returns the element that starts at lines[index] and the index of the line after
// it, or null if no such block starts there.

function parseCodeBlock(lines, index) {
  const [, indentation, fence, information] = FENCE_PATTERN.exec(lines[index]) ?? [];
  if (!fence) return null;
  const closingPattern = new RegExp(`^\\s*${fence}+\\s*$`);
  const endIndex = findEndIndex(lines, index + 1, (line) => !closingPattern.test(line));
  const codeLines = lines.slice(index + 1, endIndex).map((line) => removeIndentation(line, indentation.length));
  // Only the name of a language is omitted.
  if (!/^([a-z][\w+#-]*)?$/i.test(information.trim())) codeLines.unshift(information);
  return [createElement("pre", {dir: "ltr"}, codeLines.join("\n")), endIndex + 1];
}

function parseHeading(lines, index, depth) {
  const [, marker, text] = HEADING_PATTERN.exec(lines[index]) ?? [];
  if (!marker) return null;
  const tag = `h${Math.min(marker.length + 1, 6)}`;
  return [createElement(tag, {}, ...createInlineNodes(text, depth)), index + 1];
}

function parseRule(lines, index) {
  return RULE_PATTERN.test(lines[index]) ? [createElement("hr"), index + 1] : null;
}

function parseQuotation(lines, index, depth) {
  const endIndex = findEndIndex(lines, index, (line) => QUOTATION_PATTERN.test(line));
  if (endIndex === index) return null;
  const text = lines.slice(index, endIndex).join("\n");
  return [createElement("blockquote", {}, createElement("p", {}, ...createInlineNodes(text, depth))), endIndex];
}

function parseList(lines, index, depth) {
  let match = LIST_ITEM_PATTERN.exec(lines[index]);
  if (!match) return null;
  const isOrdered = Boolean(match[2]);
  const list = createElement(isOrdered ? "ol" : "ul");
  while (match && Boolean(match[2]) === isOrdered) {
    const [prefix, indentation, number] = match;
    const isInItem = (line) => !line.trim() || getIndentation(line) > indentation.length;
    const endIndex = findEndIndex(lines, index + 1, isInItem);
    const itemLines = [
      lines[index].slice(prefix.length),
      ...lines.slice(index + 1, endIndex).map((line) => removeIndentation(line, prefix.length)),
    ];
    const item = createElement("li", isOrdered ? {value: number} : {}, ...createBlocks(itemLines, depth + 1));
    if (!isOrdered) item.prepend(createElement("span", {className: "bullet"}, `${prefix.trim()} `));
    list.append(item);
    index = endIndex;
    match = LIST_ITEM_PATTERN.exec(lines[index] ?? "");
  }
  return [list, index];
}

// The first cell is blank if the row starts with a pipe.
function splitAtPipes(line) {
  return line.trim().replace(/(?<!\\)\|$/, "").split(/(?<!\\)\|/).map((cell) => cell.trim());
}

function splitDelimiterRow(line) {
  return splitAtPipes(line).slice(line.trim().startsWith("|") ? 1 : 0);
}

// A leading pipe is a border, or follows a blank cell. Returns null unless the column of each cell is certain.
function splitTableRow(line, delimiterRow, hasMixedBorders = false) {
  const columnCount = splitDelimiterRow(delimiterRow).length;
  let cells = splitAtPipes(line);
  if (cells[0] === "") {
    const isComplete = cells.length === columnCount + 1;
    const hasOtherEnd = line.trim().endsWith("|") !== delimiterRow.trim().endsWith("|");
    if (!isComplete && (hasMixedBorders || hasOtherEnd)) return null;
    if (isComplete || delimiterRow.trim().startsWith("|")) cells = cells.slice(1);
  }
  return cells.length === columnCount ? cells : null;
}

function isTableStart(lines, index) {
  if (!lines[index].includes("|") || !lines[index + 1]?.includes("|")) return false;
  const delimiters = splitDelimiterRow(lines[index + 1]);
  return (
    delimiters.every((cell) => TABLE_DELIMITER_PATTERN.test(cell)) &&
    splitTableRow(lines[index], lines[index + 1]) !== null
  );
}

function parseTable(lines, index, depth) {
  if (!isTableStart(lines, index)) return null;
  const columnCount = splitDelimiterRow(lines[index + 1]).length;
  const endIndex = findEndIndex(lines, index + 2, (line) => line.includes("|"));
  const hasBorder = lines[index + 1].trim().startsWith("|");
  const hasMixedBorders = lines.slice(index, endIndex).map(splitAtPipes).some((cells) =>
    hasBorder ? cells[0] !== "" : cells[0] === "" && cells.length > columnCount);
  const createRow = (line, cellTag) => {
    const createCell = (text, properties) => createElement(cellTag, properties, ...createInlineNodes(text, depth));
    const cells = splitTableRow(line, lines[index + 1], hasMixedBorders);
    if (!cells) return createElement("tr", {}, createCell(line, {colSpan: columnCount}));
    return createElement("tr", {}, ...cells.map((text) => createCell(text, {})));
  };
  const rows = lines.slice(index + 2, endIndex).map((line) => createRow(line, "td"));
  return [createElement("table", {}, createRow(lines[index], "th"), ...rows), endIndex];
}

function parseParagraph(lines, index, depth) {
  const blockPatterns = [FENCE_PATTERN, HEADING_PATTERN, RULE_PATTERN, QUOTATION_PATTERN, LIST_ITEM_PATTERN];
  const isInParagraph = (line, lineIndex) =>
    line.trim() && !blockPatterns.some((pattern) => pattern.test(line)) && !isTableStart(lines, lineIndex);
  const endIndex = findEndIndex(lines, index + 1, isInParagraph);
  const text = lines.slice(index, endIndex).join("\n");
  return [createElement("p", {}, ...createInlineNodes(text, depth)), endIndex];
}

const BLOCK_PARSERS = [parseCodeBlock, parseHeading, parseRule, parseQuotation, parseList, parseTable, parseParagraph];

function createBlocks(lines, depth) {
  if (depth > MAX_NESTING_DEPTH) return [createElement("p", {}, lines.join("\n"))];
  const blocks = [];
  let index = 0;
  while ((index = findEndIndex(lines, index, (line) => !line.trim())) < lines.length) {
    const [block, endIndex] = BLOCK_PARSERS.reduce((result, parse) => result ?? parse(lines, index, depth), null);
    blocks.push(block);
    index = endIndex;
  }
  return blocks;
}

// Keeps the nodes that have only grown, so that the user's selection survives a new token.
function updateChildren(parent, newNodes) {
  newNodes.forEach((newNode, index) => {
    const node = parent.childNodes[index];
    if (!node) {
      parent.append(newNode);
    } else if (node instanceof Text && newNode instanceof Text && newNode.data.startsWith(node.data)) {
      node.appendData(newNode.data.slice(node.length));
    } else if (!node.cloneNode().isEqualNode(newNode.cloneNode())) {
      node.replaceWith(newNode);
    } else if (!node.isEqualNode(newNode)) {
      updateChildren(node, [...newNode.childNodes]);
    }
  });
  while (parent.childNodes.length > newNodes.length) parent.lastChild.remove();
}

export function renderMarkdown(container, text, isTextComplete = true) {
  const root = createElement("div", {}, ...createBlocks(text.split(/\r\n|[\n\r\u2028\u2029]/), 0));
  const leaves = [...root.querySelectorAll("p, h2, h3, h4, h5, h6, th, td, pre")];
  for (const leaf of leaves) annotateCalculations(leaf, isTextComplete || leaf !== leaves.at(-1));
  updateChildren(container, [...root.childNodes]);
}
