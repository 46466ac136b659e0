// Names the colors that distinguish some words or cells from the others, as in "[in red: oil]" and "[shaded green: 12]".
// The PDF and DOCX readers share it. A color is an array of three bytes, and has no name if it is black or white.

import {formatRuns, groupAdjacent, isHeader} from "./document_text.js";

// The upper limit of each hue, in degrees.
const HUES = [[15, "red"], [46, "orange"], [70, "yellow"], [170, "green"], [255, "blue"], [335, "purple"], [361, "red"]];
// These limits are byte values.
const MIN_TEXT_CHROMA = 60;
const MIN_SHADING_CHROMA = 15;
const MIN_GRAY_TEXT = 120;
const MAX_GRAY_TEXT = 200;
const MAX_GRAY_SHADING = 244;
const MIN_LIGHT_SHADING = 170;
// Of the cells in a color's rows. Other colors may cover the rest.
const MIN_PATTERN_FRACTION = 0.7;
const MIN_BODY_COLOR_FRACTION = 0.75;
// The words for each hue in the page's languages: English, Spanish, Portuguese and French.
const WORDS_BY_HUE = {
  gray: "gr[ae]y|grise?s?|cinzas?|cinzent[oa]s?",
  red: "red|roj[oa]s?|vermelh[oa]s?|rouges?",
  orange: "oranges?|naranjas?|laranjas?",
  yellow: "yellow|amarill[oa]s?|amarel[oa]s?|jaunes?",
  green: "green|verdes?|verte?s?",
  blue: "blue|azul(es)?|azuis|bleue?s?",
  purple: "purple|morad[oa]s?|rox[oa]s?|violett?e?s?",
};
const SHADING_WORDS = "shaded|shading|highlighted|sombread[oa]s?|resaltad[oa]s?|destacad[oa]s?|grisée?s?|surlignée?s?";
const COLORED_NOUNS = "rows?|lines?|cells?|text|type|background|filas?|líneas?|celdas?|texto|fondo|linhas?|células?|fundo|lignes?|cellules?|cases?|texte|fond";
// A color before one of these nouns describes it. Any other word may be a legend's verb, as in "products in red need a permit".
const DESCRIBED_NOUNS = "coffee|beans?|cherry|cherries|berry|berries|fruits?|leaf|leaves|soils?|clay|manures?|lesions?|mou?ld|rust|maize|corn|tea|pods?|peppers?|tomato(es)?|onions?|rice|wine|tissues?";

const getHue = (name) => name?.split(" ").at(-1);

function findHueName(color, minChroma) {
  const [red, green, blue] = color;
  if (Math.max(...color) - Math.min(...color) < minChroma) return undefined;
  const degrees = ((Math.atan2(Math.sqrt(3) * (green - blue), 2 * red - green - blue) * 180) / Math.PI + 360) % 360;
  return HUES.find(([limit]) => degrees < limit)?.[1];
}

export function getTextColorName(color) {
  if (!color) return undefined;
  return findHueName(color, MIN_TEXT_CHROMA) ?? (color[1] >= MIN_GRAY_TEXT && color[1] <= MAX_GRAY_TEXT ? "gray" : undefined);
}

export function getShadingName(color) {
  const name = color && (findHueName(color, MIN_SHADING_CHROMA) ?? (color[1] <= MAX_GRAY_SHADING ? "gray" : undefined));
  return name ? (Math.min(...color) >= MIN_LIGHT_SHADING ? "light " : "") + name : undefined;
}

// Light gray is the usual background of code and of form fields.
export function getHighlightName(color) {
  const name = getShadingName(color);
  return name === "light gray" ? undefined : name;
}

// Returns the hues to which `text` gives a meaning, as in "gray: banned", "red rows" or "in green". Such a color is
// never decoration. A legend such as "shaded rows" names no hue, so the set then has "shaded". A quantity such as
// "shading: 40%" is no legend.
export function listLegendHues(text) {
  const plainText = text.replace(/\[(in \w+: |shaded [\w ]+)|shading: ?\d+ ?%(?! ?\p{L})/giu, "");
  const hasLegend = ([hue, words]) => {
    const prefixes = hue === "shaded" ? COLORED_NOUNS : `in|en|em|${COLORED_NOUNS}|${SHADING_WORDS}`;
    const forms = [`(${words})(\\)? ?[:=]|\\s(${COLORED_NOUNS})(?!\\p{L}))`, `(${prefixes})\\s((are|is|light)\\s)?(${words})(?!\\p{L}| (${DESCRIBED_NOUNS})(?!\\p{L}))`];
    return new RegExp(`(?<!\\p{L})(${forms.join("|")})`, "iu").test(plainText);
  };
  return new Set(Object.entries({...WORDS_BY_HUE, shaded: SHADING_WORDS}).filter(hasLegend).map(([hue]) => hue));
}

// Returns the most frequent key of `elements`, of which each counts `getWeight(element)` times.
export function findMode(elements, getKey, getWeight = () => 1) {
  const weights = new Map();
  for (const element of elements) weights.set(getKey(element), (weights.get(getKey(element)) ?? 0) + getWeight(element));
  return [...weights].reduce((mode, entry) => (entry[1] > mode[1] ? entry : mode), [undefined, 0])[0];
}

// Returns the `textColor` that nearly all of the `text` of `parts` has, which distinguishes nothing.
export function findBodyColor(parts) {
  const color = findMode(parts, ({textColor}) => textColor, ({text}) => text.length);
  const countCharacters = (list) => list.reduce((sum, {text}) => sum + text.length, 0);
  return countCharacters(parts.filter(({textColor}) => textColor === color)) >= MIN_BODY_COLOR_FRACTION * countCharacters(parts) ? color : undefined;
}

// Returns the `textColor` that all of `parts` with a visible `text` share, or undefined.
export function findCommonColor(parts) {
  const colors = new Set(parts.filter(({text}) => text.trim()).map(({textColor}) => textColor));
  return colors.size === 1 ? [...colors][0] : undefined;
}

export function labelColors(text, {textColor, shading}) {
  const label = textColor && text ? `[in ${textColor}: ${text}]` : text;
  return shading ? `[shaded ${shading}${label ? ": " : ""}${label}]` : label;
}

// As formatRuns, for runs that may also have the names `textColor` and `shading`. A label encloses whole words, so it
// never splits a number. The caller labels `commonColor`, if that is no decoration.
export function formatColoredRuns(runs, commonColor) {
  if (runs.every(({textColor, shading}) => !shading && (!textColor || textColor === commonColor))) return formatRuns(runs);
  const tokens = runs.flatMap((run) => (run.text.match(/\s+|(\[[^\]]*\]|\S)+/g) ?? []).map((text) => ({...run, text})));
  const words = groupAdjacent(tokens, ({text}) => !text.trim()).map((parts) => {
    const findColor = (key) => parts.find((part) => part[key] && /[^\s•]/.test(part.text))?.[key];
    const colors = {textColor: commonColor ? undefined : findColor("textColor"), shading: findColor("shading")};
    return {parts, colors, key: JSON.stringify(colors)};
  });
  words.forEach((word, index) => {
    const isInPhrase = word.parts.every(({text}) => /^[ \xa0]+$/.test(text)) && words[index - 1]?.key === words[index + 1]?.key;
    if (isInPhrase && index > 0) word.key = words[index - 1].key;
  });
  const texts = groupAdjacent(words, ({key}) => key).map((phrase) => {
    const [, content, punctuation] = /^([^]+?)([.,;:]?)$/.exec(formatRuns(phrase.flatMap(({parts}) => parts)));
    return labelColors(content, phrase[0].colors) + punctuation;
  });
  return texts.join("");
}

// Whether `name` fills all of `rows`, which have `colors`, or is a stripe: the header's hue, gray
// or a light color other than red, in every second row.
function isPattern(name, rows, isThemeColor) {
  const coloredRows = rows.filter(({colors}) => colors.includes(name));
  const colors = coloredRows.flatMap((row) => row.colors.slice(1));
  const fillsRows = colors.every(Boolean) && colors.filter((color) => color === name).length >= MIN_PATTERN_FRACTION * colors.length;
  const alternates = rows.every((row, index) => !row.followsBodyRow || row.colors.includes(name) !== rows[index - 1].colors.includes(name));
  if (coloredRows.length === rows.length) return fillsRows && (rows.length > 1 || isThemeColor);
  return fillsRows && alternates && (isThemeColor || (coloredRows.length > 1 && /^light (?!red)/.test(name)));
}

// Returns for each cell of `rows` its member `key`, or undefined if that is the color of a header, a subheading, a
// total or a pattern. The last two keep a color that is in `legendHues`.
function selectCellColors(rows, key, legendHues) {
  const hasLegend = (name) => legendHues.has(getHue(name)) || (key === "shading" && legendHues.has("shaded"));
  const entries = rows.map((cells) => ({texts: cells.map(({text}) => text), colors: cells.map((cell) => cell[key])}));
  const themeHues = new Set(["gray", ...rows[0].flatMap(({textColor, shading}) => [textColor, shading].filter(Boolean).map(getHue))]);
  let isInHeader = true;
  const isHeading = entries.map(({texts, colors}, index) => {
    const isColored = colors.every((color, column) => !texts[column] || (index === 0 ? color : themeHues.has(getHue(color))));
    const continuesHeader = !texts[0] || texts[0] === entries[0].texts[0] || String(colors) === String(entries[0].colors);
    isInHeader &&= isHeader(texts) && (isColored ? continuesHeader : index === 0 && !colors.some(Boolean));
    const isUniform = colors[0] && colors.every((color, column) => color === colors[0] || (key === "textColor" && !texts[column]));
    const isSubheading = texts.every((text) => !text || text === texts[0]);
    const isTotal = index === rows.length - 1 && !hasLegend(colors[0]) && colors[0] !== "red" && themeHues.has(getHue(colors[0])) && entries.slice(1, -1).every((other) => other.colors.at(-1) !== colors[0]);
    // A table may lack a header. Red text that a legend names, or that a later row shares, is a warning.
    const isWarning = key === "textColor" && colors[0] === "red" && (hasLegend("red") || entries.slice(2).some((other) => String(other.colors) === String(colors)));
    return (isInHeader && !isWarning) || (isUniform && (isSubheading || isTotal));
  });
  const body = entries.map((entry, index) => ({...entry, followsBodyRow: index > 0 && !isHeading[index - 1]})).filter((_, index) => !isHeading[index]);
  // A first column in one color has the headings of the rows. A form has more such columns, between those of its values.
  const headingColor = body.length > 1 || entries[0].colors[0] ? body[0]?.colors[0] : undefined;
  const hasHeadings = (column) => body.every(({colors}) => colors[column] === headingColor && (column === 0 || (colors[column - 1] !== headingColor && column + 1 < colors.length)));
  const headingColumns = hasHeadings(0) ? [...entries[0].colors.keys()].filter(hasHeadings) : [];
  for (const {colors} of body) for (const column of headingColumns) colors[column] = undefined;
  const names = [...new Set(body.flatMap(({colors}) => colors))].filter((name) => name && (hasLegend(name) || !isPattern(name, body, themeHues.has(getHue(name)))));
  return entries.map(({colors}, index) => colors.map((color) => (!isHeading[index] && names.includes(color) ? color : undefined)));
}

// Returns the texts of a table's `rows` with labels. A cell has a `text`, and may have a `textColor` and a `shading`.
export function labelCells(rows, legendHues) {
  if (rows.length === 0) return [];
  const [textColors, shadings] = ["textColor", "shading"].map((key) => selectCellColors(rows, key, legendHues));
  return rows.map((cells, row) => cells.map(({text}, column) => labelColors(text, {textColor: textColors[row][column], shading: shadings[row][column]})));
}
