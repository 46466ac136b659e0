// Follows the fields of a DOCX file (ECMA-376, part 1, 17.16). A field shows the result that the file stores.

import {markUnreadable} from "./document_text.js";
import {findChild, getValue, isEnabled, listChildren} from "./docx_package.js";
import {convertCharacter} from "./docx_runs.js";

// Without a stored result, these show nothing, or a page number.
const OPTIONAL_RESULT_TYPES = new Set(
  "ADDIN ASK BIBLIOGRAPHY FORMTEXT HYPERLINK INDEX NEXT NUMPAGES PAGE PAGEREF PRIVATE RD SECTIONPAGES SET TA TC TOA TOC XE".split(" "),
);
// The stored result of these may be empty.
const EMPTY_RESULT_TYPES = new Set(["", "AUTHOR", "COMMENTS", "DOCPROPERTY", "FILLIN", "IF", "KEYWORDS", "MERGEFIELD", "SUBJECT", "TITLE"]);

function formatFormField(data) {
  const checkBox = findChild(data, "checkBox");
  if (checkBox) return isEnabled(findChild(checkBox, "checked") ?? findChild(checkBox, "default")) ? "☒" : "☐";
  const list = findChild(data, "ddList");
  if (!list) return undefined;
  const entries = listChildren(list, "listEntry");
  const choice = getValue(entries[Number(getValue(list, "result") ?? getValue(list, "default") ?? 0)]);
  return choice ?? (entries.length > 0 ? markUnreadable("form field") : "");
}

function getFieldType({instruction}) {
  return /^\s*(\S*)/.exec(instruction)[1].toUpperCase();
}

// Returns what a field without a stored result shows.
function formatInstruction(field, fontName) {
  const [type, {instruction}] = [getFieldType(field), field];
  if (type === "MACROBUTTON" || type === "GOTOBUTTON") return instruction.replace(/^\s*\S+\s+\S+\s*/, "").trimEnd();
  const code = Number(/^\s*SYMBOL\s+(\w+)/i.exec(instruction)?.[1]);
  if (code >= 0x20 && code <= 0xffff) return convertCharacter(String.fromCharCode(code), /\\f\s*"([^"]*)"/.exec(instruction)?.[1] ?? fontName);
  const isHiddenSequence = type === "SEQ" && /\\h/.test(instruction);
  return OPTIONAL_RESULT_TYPES.has(type) || isHiddenSequence || (field.isSeparated && EMPTY_RESULT_TYPES.has(type)) ? "" : markUnreadable("field");
}

// The open fields of one story. A field may span paragraphs, and contain other fields.
export class FieldStack {
  #fields = [];

  // `data` is the element `ffData` of a form field.
  beginField(data) {
    this.#fields.push({instruction: "", formValue: formatFormField(data), isSeparated: false, hasResult: false});
  }

  appendInstruction(text) {
    if (this.#fields.length > 0) this.#fields.at(-1).instruction += text;
  }

  beginResult() {
    if (this.#fields.length > 0) this.#fields.at(-1).isSeparated = true;
  }

  // Returns the text that the field shows in place of a stored result.
  endField(fontName) {
    const field = this.#fields.pop();
    return field?.formValue ?? (!field || field.hasResult ? "" : formatInstruction(field, fontName));
  }

  // Records that content occurs here, and returns whether it is shown.
  admitContent() {
    if (this.isInInstruction()) return false;
    for (const field of this.#fields) field.hasResult = true;
    return true;
  }

  isInInstruction() {
    return this.#fields.some(({isSeparated, formValue}) => !isSeparated || formValue !== undefined);
  }

  getInnermostType() {
    return this.#fields.length > 0 ? getFieldType(this.#fields.at(-1)) : undefined;
  }
}
