// Finds and parses the parts of a DOCX file (ECMA-376, parts 2 and 3).

import {DocumentError} from "./document_text.js";
import {parseXml} from "./xml_parser.js";
import {ZipArchive} from "./zip_reader.js";

const DEFAULT_MAIN_PART = "word/document.xml";
const DATA_PART = /^(customxml\/item\d*|docprops\/(core|app))\.xml$/;
const SUPPORTED_EXTENSIONS = new Set(["a14", "v", "w14", "w15", "wp14", "wpc", "wpg", "wps"]);
// Elements that only attach data to their content, which may be runs, paragraphs, cells or rows.
const WRAPPER_ELEMENTS = new Set(["customXml", "dir", "hyperlink", "ins", "moveTo", "sdt", "sdtContent", "smartTag"]);
// Elements that show nothing once all changes are accepted.
const INVISIBLE_ELEMENTS = new Set(
  `annotationRef bookmarkEnd bookmarkStart commentRangeEnd commentRangeStart customXmlDelRangeEnd customXmlDelRangeStart
  customXmlInsRangeEnd customXmlInsRangeStart customXmlMoveFromRangeEnd customXmlMoveFromRangeStart customXmlMoveToRangeEnd
  customXmlMoveToRangeStart customXmlPr del delInstrText delText endnoteRef footnoteRef lastRenderedPageBreak moveFrom
  moveFromRangeEnd moveFromRangeStart moveToRangeEnd moveToRangeStart permEnd permStart proofErr sdtEndPr sdtPr smartTagPr
  softHyphen`.split(/\s+/),
);

export function findChild(element, ...localNames) {
  return localNames.reduce((parent, name) => parent?.children.find(({localName}) => localName === name), element);
}

export function listChildren(element, localName) {
  return element?.children.filter((child) => child.localName === localName) ?? [];
}

export function hasDescendant(element, predicate) {
  return element?.children.some((child) => predicate(child) || hasDescendant(child, predicate)) ?? false;
}

export function getValue(element, ...localNames) {
  return findChild(element, ...localNames)?.attributes.val;
}

export function isEnabled(element) {
  return Boolean(element) && !["0", "false", "off"].includes(element.attributes.val);
}

function selectAlternative(element) {
  const choices = listChildren(element, "Choice");
  const isSupported = ({attributes}) => attributes.Requires?.split(" ").every((prefix) => SUPPORTED_EXTENSIONS.has(prefix));
  return choices.find(isSupported) ?? findChild(element, "Fallback") ?? choices[0];
}

function listTexts(element) {
  if (element.localName === "del") return [];
  return element.localName === "t" ? [element.text] : element.children.flatMap(listTexts);
}

// Word shows a text control's value from the data part that it is bound to. Returns whether the control's own text differs.
function hasStaleText(control, dataRoots) {
  const path = findChild(control, "sdtPr", "text") && findChild(control, "sdtPr", "dataBinding")?.attributes.xpath;
  if (!path || !findChild(control, "sdtContent")) return false;
  const steps = [...path.matchAll(/\/(@?)(?:[\w.-]+:)?([^/[]+)(?:\[(\d+)\])?/g)];
  const followStep = (node, [, isAttribute, name, position = 1]) => (isAttribute ? {text: node?.attributes[name]} : listChildren(node, name)[position - 1]);
  const values = dataRoots.map((root) => steps.reduce(followStep, {children: [root], attributes: {}})?.text?.replace(/\s/g, "")).filter(Boolean);
  return values.length > 0 && !values.includes(listTexts(findChild(control, "sdtContent")).join("").replace(/\s/g, ""));
}

// Appends an element `staleText` to the last run of each such control.
function flagStaleControls(element, dataRoots) {
  const findLastRun = (parent) => (parent.localName === "r" ? parent : parent.children.map(findLastRun).findLast(Boolean));
  if (element.localName === "sdt" && hasStaleText(element, dataRoots)) {
    (findLastRun(element) ?? findChild(element, "sdtContent")).children.push({localName: "staleText", attributes: {}, children: []});
  }
  for (const child of element.children) flagStaleControls(child, dataRoots);
}

// Returns the children of `element` with alternatives selected, wrappers replaced by their content and invisible
// elements removed, at every depth. Among properties, `del` and `moveFrom` are flags and remain.
function normalizeChildren(element) {
  return (element?.children ?? []).flatMap((child) => {
    if (child.localName === "AlternateContent") return normalizeChildren(selectAlternative(child));
    if (WRAPPER_ELEMENTS.has(child.localName)) return element.localName.endsWith("Pr") ? [] : normalizeChildren(child);
    if (INVISIBLE_ELEMENTS.has(child.localName) && !element.localName.endsWith("Pr")) return [];
    child.children = normalizeChildren(child);
    return child;
  });
}

class PartReader {
  #archive;
  #memberNames; // By part name, which ignores case.
  #roots = new Map();
  #dataRoots;

  constructor(bytes) {
    this.#archive = new ZipArchive(bytes);
    this.#memberNames = new Map(this.#archive.listNames().map((name) => [name.toLowerCase().replaceAll("\\", "/"), name]));
  }

  hasPart(name) {
    return this.#memberNames.has(name);
  }

  // Returns the root element, or undefined if the part is missing.
  async readPart(name) {
    if (this.hasPart(name) && !this.#roots.has(name)) {
      const root = await this.#parsePart(name);
      if (hasDescendant(root, ({localName}) => localName === "dataBinding")) flagStaleControls(root, (this.#dataRoots ??= await this.#readDataParts()));
      this.#roots.set(name, Object.assign(root, {children: normalizeChildren(root)}));
    }
    return this.#roots.get(name);
  }

  // Returns the `id`, the `type` and the target's `name` for each relationship of the part `sourceName`.
  async listRelationships(sourceName) {
    const root = await this.readPart(sourceName.replace(/[^/]*$/, "_rels/$&.rels"));
    return listChildren(root, "Relationship")
      .filter(({attributes}) => attributes.TargetMode !== "External" && !attributes.Type.endsWith("/hyperlink"))
      .map(({attributes: {Id, Type, Target}}) => ({
        id: Id,
        type: Type.split("/").at(-1),
        name: new URL(Target, `file:///${sourceName}`).pathname.slice(1).toLowerCase(),
      }));
  }

  async #parsePart(name) {
    return parseXml(await this.#archive.readText(this.#memberNames.get(name)));
  }

  // Other programs store data here in any encoding, so a part that cannot be parsed is no damage.
  async #readDataParts() {
    const roots = [];
    for (const name of [...this.#memberNames.keys()].filter((candidate) => DATA_PART.test(candidate))) roots.push(await this.#parsePart(name).catch(() => undefined));
    return roots.filter(Boolean);
  }
}

// Returns the root elements of the parts by their types, and those of headers and footers in `marginsById`.
export async function readPackage(bytes) {
  const reader = new PartReader(bytes);
  const mainName = (await reader.listRelationships("")).find(({type}) => type === "officeDocument")?.name ?? DEFAULT_MAIN_PART;
  const parts = {document: await reader.readPart(mainName), marginsById: new Map()};
  if (parts.document?.localName !== "document") throw new DocumentError("unsupported");
  const relationships = await reader.listRelationships(mainName);
  for (const type of ["styles", "numbering", "settings", "footnotes", "endnotes", "comments"]) {
    const name = relationships.find((relationship) => relationship.type === type)?.name;
    parts[type] = await reader.readPart(name ?? `word/${type}.xml`);
    if (name && !parts[type]) throw new DocumentError("damaged", `${name} is missing`);
  }
  for (const {id, type, name} of relationships) {
    if (type === "header" || type === "footer") parts.marginsById.set(id, await reader.readPart(name));
  }
  return parts;
}
