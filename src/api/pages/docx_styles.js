// Resolves the formats of a DOCX file's paragraphs and runs through its styles (ECMA-376, part 1, 17.7).

import {findBodyColor, findMode, getHighlightName, getTextColorName} from "./document_colors.js";
import {findChild, getValue, hasDescendant, isEnabled, listChildren} from "./docx_package.js";

const DEFAULT_FONT_SIZE = 20;
const HALF_POINTS_BY_UNIT = {pt: 2, pc: 24, pi: 24, in: 144, cm: 144 / 2.54, mm: 144 / 25.4};
// If two kinds of style set one of these, the standard toggles it, which its author may not expect.
const TOGGLE_PROPERTIES = ["strike", "vanish"];
// Run properties that are read, and then those that change no value.
const KNOWN_RUN_PROPERTIES = new Set(
  `color dstrike highlight position rFonts rStyle shd strike sz u vanish vertAlign
  b bCs bdr caps cs del eastAsianLayout effect em emboss fitText i iCs imprint kern lang moveFrom noProof oMath outline rPrChange
  rtl shadow smallCaps snapToGrid spacing specVanish szCs w webHidden
  cntxtAlts glow ligatures numForm numSpacing props3d reflection scene3d stylisticSets textFill textOutline`.split(/\s+/),
);
const HIGHLIGHT_COLORS = {
  black: "000000", blue: "0000FF", cyan: "00FFFF", darkBlue: "000080", darkCyan: "008080", darkGray: "808080", darkGreen: "008000", darkMagenta: "800080",
  darkRed: "800000", darkYellow: "808000", green: "00FF00", lightGray: "C0C0C0", magenta: "FF00FF", red: "FF0000", white: "FFFFFF", yellow: "FFFF00",
};
const PATTERN_COLOR = [128, 128, 128];

function parseHalfPoints(value) {
  return parseFloat(value) * (HALF_POINTS_BY_UNIT[value?.slice(-2)] ?? 1);
}

// Returns the first element `name` in `propertyLists`, which are in descending precedence.
export function findProperty(propertyLists, name) {
  for (const properties of propertyLists) {
    const property = findChild(properties, name);
    if (property) return property;
  }
  return undefined;
}

// Returns the color that the element `shd` paints, "unknown" for a pattern or a theme's color, or undefined for none.
export function getShadingColor(shading) {
  const {val = "clear", fill = "auto", color = "auto", themeFill} = shading?.attributes ?? {};
  if (val === "nil" || (val === "clear" && fill === "auto" && !themeFill)) return undefined;
  const paintedColor = new Map([["clear", fill], ["solid", color]]).get(val) ?? "auto";
  return paintedColor === "auto" ? "unknown" : paintedColor.toUpperCase();
}

function parseColor(value) {
  return /^[\da-f]{6}$/i.test(value) ? value.match(/../g).map((digits) => parseInt(digits, 16)) : undefined;
}

// Returns the color of the element `shd` for document_colors.js, or undefined. A pattern over no fill is gray.
export function parseShading(shading) {
  const color = getShadingColor(shading);
  return color === "unknown" ? (parseColor(shading.attributes.fill?.replace(/ffffff/i, "")) ?? parseColor(shading.attributes.color) ?? PATTERN_COLOR) : parseColor(color);
}

function listRuns(element) {
  return element.localName === "r" ? [element] : element.children.flatMap(listRuns);
}

// `slot` is "ascii" or "hAnsi". A theme's font is a text font.
function findFontName(propertyLists, slot) {
  const fonts = propertyLists.map((properties) => findChild(properties, "rFonts")?.attributes ?? {});
  const attributes = fonts.find((font) => font[slot] || font[`${slot}Theme`]);
  return attributes?.[`${slot}Theme`] ? "" : (attributes?.[slot] ?? "");
}

function changesValue(property) {
  if (["strike", "dstrike", "vanish"].includes(property.localName)) return isEnabled(property);
  if (property.localName === "rFonts") return /^symbol$|dings/i.test(property.attributes.ascii);
  return ["vertAlign", "position"].includes(property.localName) && !["baseline", "0"].includes(property.attributes.val);
}

export class StyleSheet {
  #stylesById = new Map();
  #defaultIdsByType = new Map();
  #defaults;
  #bodyColor;
  #bodySize;
  #legendHues;

  // Most of the text of the element `document` has the body's color and size.
  constructor(root, document, legendHues) {
    this.#legendHues = legendHues;
    this.#defaults = findChild(root, "docDefaults");
    for (const style of listChildren(root, "style")) {
      const {styleId, type = "paragraph", default: isDefault} = style.attributes;
      this.#stylesById.set(styleId, style);
      if (["1", "true", "on"].includes(isDefault)) this.#defaultIdsByType.set(type, styleId);
    }
    const runs = listRuns(document).map((run) => {
      return {text: findChild(run, "t")?.text ?? "", size: getValue(run, "rPr", "sz"), textColor: getTextColorName(parseColor(getValue(run, "rPr", "color")))};
    });
    this.#bodyColor = findBodyColor(runs);
    this.#bodySize = parseHalfPoints(findMode(runs, ({size}) => size, ({text}) => text.length)) || this.resolveRun([], this.listStyles(undefined, "paragraph")).size;
  }

  // Returns the style `id`, or else the default of `type`, followed by its ancestors.
  listStyles(id, type) {
    const styles = new Set();
    let style = this.#stylesById.get(id ?? "") ?? this.#stylesById.get(this.#defaultIdsByType.get(type) ?? "");
    for (; style && !styles.has(style); style = this.#stylesById.get(getValue(style, "basedOn") ?? "")) styles.add(style);
    return [...styles];
  }

  // Returns the paragraph's `styles`, and its `propertyLists` in descending precedence.
  resolveParagraph(paragraph) {
    const styles = this.listStyles(getValue(paragraph, "pPr", "pStyle"), "paragraph");
    const owners = [paragraph, ...styles, findChild(this.#defaults, "pPrDefault")];
    return {styles, propertyLists: owners.map((owner) => findChild(owner, "pPr"))};
  }

  // A table's style is not applied to its cells. Returns whether it could change a value or a background, and the
  // `tableLists`, which are the properties of the table and its styles in descending precedence.
  inspectTableStyle(table) {
    const root = {children: this.listStyles(getValue(table, "tblPr", "tblStyle"), "table")};
    return {
      tableLists: [table, ...root.children].map((owner) => findChild(owner, "tblPr")),
      changesValues: hasDescendant(root, changesValue),
      hasShading: hasDescendant(root, (element) => element.localName === "shd" && getShadingColor(element)),
    };
  }

  // `directLists` are `rPr` elements in descending precedence. `doubt` names what prevents an exact reading.
  resolveRun(directLists, paragraphStyles, background) {
    const listProperties = (styles) => styles.map((style) => findChild(style, "rPr"));
    const characterLists = listProperties(this.listStyles(findProperty(directLists, "rStyle")?.attributes.val, "character"));
    const paragraphLists = listProperties([...paragraphStyles, findChild(this.#defaults, "rPrDefault")]);
    const lists = [...directLists, ...characterLists, ...paragraphLists].filter(Boolean);
    const getProperty = (name) => findProperty(lists, name)?.attributes.val;
    const isToggled = (name) =>
      !findProperty(directLists, name) && findProperty(characterLists, name) && isEnabled(findProperty(paragraphLists, name));
    const hasConflict = TOGGLE_PROPERTIES.some(isToggled);
    const unknownProperty = lists.flatMap(({children}) => children).find(({localName}) => !KNOWN_RUN_PROPERTIES.has(localName));
    const highlight = getProperty("highlight") ?? "none";
    const shading = highlight === "none" ? getShadingColor(findProperty(lists, "shd")) : (HIGHLIGHT_COLORS[highlight] ?? "unknown");
    const size = parseHalfPoints(getProperty("sz")) || DEFAULT_FONT_SIZE;
    const isBold = isEnabled(findProperty(lists, "b"));
    const isUnderlined = (getProperty("u") ?? "none") !== "none";
    // The colors of a paragraph's style are decoration unless a legend names them, and so is that of a link.
    const ownLists = [...directLists, ...characterLists];
    const color = getTextColorName(parseColor(getProperty("color")));
    const textColor = findProperty(ownLists, "color") || this.#legendHues.has(color) ? color : undefined;
    return {
      textColor: textColor === this.#bodyColor || (isUnderlined && textColor === "blue") ? undefined : textColor,
      shading: getHighlightName(parseColor(HIGHLIGHT_COLORS[highlight]) ?? parseShading(findProperty(ownLists, "shd"))),
      hasBodyFont: size === this.#bodySize && !isBold,
      isBold,
      isHidden: isEnabled(findProperty(lists, "vanish")) && !hasConflict,
      isInvisible: getProperty("color")?.toUpperCase() === (shading ?? background),
      isWhite: getProperty("color")?.toUpperCase() === "FFFFFF",
      isStruck: isEnabled(findProperty(lists, "strike")) || isEnabled(findProperty(lists, "dstrike")),
      isUnderlined,
      script: {superscript: "super", subscript: "sub"}[getProperty("vertAlign")],
      position: parseHalfPoints(getProperty("position")) || 0,
      size,
      asciiFont: findFontName(lists, "ascii"),
      otherFont: findFontName(lists, "hAnsi"),
      doubt: hasConflict ? "conflicting styles" : unknownProperty && `format ${unknownProperty.localName}`,
    };
  }
}
