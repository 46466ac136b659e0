// Gives texts in the first of the browser's languages that is English or has translations.

import {LANGUAGES, TRANSLATIONS} from "./translations.js";

const browserLanguages = navigator.languages.map((tag) => tag.split("-")[0]);
const language = browserLanguages.find((code) => code === "en" || LANGUAGES.includes(code)) ?? "en";

function findTranslation(text) {
  return TRANSLATIONS[text]?.[LANGUAGES.indexOf(language)] ?? text;
}

// The tag of a template literal: translate`Model: ${name}`.
export function translate(parts, ...values) {
  return findTranslation(parts.join("{}")).replaceAll("{}", () => values.shift());
}

// Translates the texts and labels of the HTML file. Call it before the page shows a user's text.
export function translateDocument() {
  document.documentElement.lang = language;
  const walker = document.createTreeWalker(document, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) {
    const node = walker.currentNode;
    node.data = node.data.replace(/\S([^]*\S)?/, (text) => findTranslation(text.replace(/\s+/g, " ")));
  }
  for (const name of ["placeholder", "aria-label"]) {
    for (const element of document.querySelectorAll(`[${name}]`)) {
      element.setAttribute(name, findTranslation(element.getAttribute(name)));
    }
  }
}
