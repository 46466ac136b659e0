// Finds the equations in a text that have numbers on the left and one number on the right. It knows
// no words except those for "percent", so a unit is only a symbol that can cancel.

const MAX_EXPRESSION_TOKEN_COUNT = 60;
const MAX_UNIT_WORD_COUNT = 3;

const TOKEN_PATTERN = new RegExp(
  [
    /(?<ignored>[ \t\u00a0\u202f$€£}]|\\[,;!]|\\(?:text|mathrm)\{|\\[()[\]])/u,
    /(?<number>\d{1,3}(?:[ \u00a0\u202f]\d{3})+(?!\d)(?:[.,]\d+)?|(?:\d+|(?<=\s)(?=\.\d))(?:[.,]\d+)*)/u,
    /(?<times>[*×·]|[xX](?!\p{L})|\\times|\\cdot)|(?<divide>[÷]|\\div|\/(?! ?\p{L}))|(?<plus>\+)|(?<minus>[-−–])/u,
    /(?<open>\()|(?<close>\))|(?<percent>\\?%|(?:per ?cent|por cie?nto|por cento|pour cent)(?!\p{L}))|(?<equals>(?<![<>!=])=(?![=>])|≈|\\approx)/u,
    /(?<word>(?:\/ ?)?[\p{L}°]+(?:[²³]|\^[23](?!\d))?)/u,
    /(?<separator>[\n"“”«»]|[,.;:!?](?![^\s"”»]))|(?<other>[^])/u,
  ].map(({source}) => source).join("|"),
  "gu",
);
const OPERATOR_TYPES = ["times", "divide", "plus", "minus"];
const EXPONENTS = {"²": 2, "³": 3, "^2": 2, "^3": 3};

function splitTokens(text) {
  const tokens = [];
  for (const {0: token, index, groups} of text.matchAll(TOKEN_PATTERN)) {
    const type = Object.keys(groups).find((name) => groups[name] !== undefined);
    const hasGap = /\s/.test(text[index - 1] ?? " ");
    if (type !== "ignored") tokens.push({type, text: token, endIndex: index + token.length, hasGap});
  }
  return tokens;
}

// Returns [symbol, exponent] pairs. Three plain words are read as a rate, such as "liters per hectare".
function parseUnit(words) {
  const isRate = words.length === 3 && words.every(({text}) => !text.startsWith("/"));
  const texts = isRate ? [words[0].text, `/${words[2].text}`] : words.map(({text}) => text);
  return texts.map((text) => {
    const [, slash, symbol, power] = /^(\/ ?)?([\p{L}°]+)(.*)$/u.exec(text);
    return [symbol, (slash ? -1 : 1) * (EXPONENTS[power] ?? 1)];
  });
}

// A recursive-descent parser whose methods return a node, or null. A node is a quantity
// {digits, isNegative, isPercent, unit}, an {operator, left, right}, or a {group} in parentheses.
class ExpressionParser {
  #tokens;
  index;

  constructor(tokens, index) {
    this.#tokens = tokens;
    this.index = index;
  }

  parseSum() {
    return this.#parseChain(["plus", "minus"], () => this.#parseChain(["times", "divide"], () => this.#parseFactor()));
  }

  parseQuantity(isInProse) {
    const isNegative = !this.#tokens[this.index + 1]?.hasGap && Boolean(this.#takeToken("minus"));
    const number = this.#takeToken("number");
    if (!number) return null;
    const isPercent = Boolean(this.#takeToken("percent"));
    const words = [];
    const continuesUnit = () => !isInProse || words.length === 0 || this.#tokens[this.index].text.startsWith("/");
    while (words.length < MAX_UNIT_WORD_COUNT && this.#tokens[this.index]?.type === "word" && continuesUnit()) {
      words.push(this.#tokens[this.index++]);
    }
    return {digits: number.text, isNegative, isPercent, unit: parseUnit(words)};
  }

  #takeToken(...types) {
    return types.includes(this.#tokens[this.index]?.type) ? this.#tokens[this.index++] : null;
  }

  #parseChain(types, parseOperand) {
    let node = parseOperand();
    for (let token; node && (token = this.#takeToken(...types)); ) {
      // "10-15" can be a range, and "6 / 1/2" can divide by a half.
      if (!token.hasGap && (token.type === "minus" || (token.type === "divide" && node.operator === "divide"))) return null;
      const right = parseOperand();
      // In "1/2 ha", the unit belongs to the fraction.
      if (!token.hasGap && token.text === "/" && node.unit?.length === 0 && right?.unit?.length > 0) [node.unit, right.unit] = [right.unit, node.unit];
      node = right && {operator: token.type, left: node, right};
    }
    return node;
  }

  #parseFactor() {
    if (!this.#takeToken("open")) return this.parseQuantity(false);
    const group = this.parseSum();
    return group && this.#takeToken("close") && {group};
  }
}

// Returns whether what precedes tokens[index] may be part of the calculation, as in "2 plus 3 * 4".
function isContinuation(tokens, index) {
  while (tokens[index - 1]?.type === "open") --index;
  // In "Plot 3 200 kg", the first group of digits may be the number of a label.
  if (tokens[index - 1]?.type === "word" && (!tokens[index].hasGap || /^\d+ /.test(tokens[index].text))) return true;
  if (tokens[index - 1]?.text === "\n" && OPERATOR_TYPES.includes(tokens[index - 2]?.type)) return true;
  const previous = tokens.slice(Math.max(index - 3, 0), index).findLast(({type}) => type !== "word");
  if (previous?.type === "other") return previous === tokens[index - 1];
  return Boolean(previous) && !["separator", "equals", "open"].includes(previous.type);
}

// Returns whether tokens[index] may be the number of a label, as in "Step 2 - 5 * 4".
function isLabelNumber(tokens, index, equalsIndex) {
  if (tokens[index - 1]?.type !== "word" || tokens[index + 1].type !== "minus") return false;
  return tokens.slice(index + 2, equalsIndex).some(({type}) => OPERATOR_TYPES.includes(type));
}

function parseLeftSide(tokens, equalsIndex) {
  for (let index = Math.max(equalsIndex - MAX_EXPRESSION_TOKEN_COUNT, 0); index < equalsIndex; ++index) {
    const parser = new ExpressionParser(tokens, index);
    const node = parser.parseSum();
    if (!node || parser.index !== equalsIndex) continue;
    return node.digits || isContinuation(tokens, index) || isLabelNumber(tokens, index, equalsIndex) ? null : node;
  }
  return null;
}

// Returns whether the result before tokens[index] is whole, unlike those of "= 1/3" and "= 2 1/2".
function isResultEnd(tokens, index, isTextComplete) {
  if (!isTextComplete && index + 1 >= tokens.length) return false;
  const token = tokens[index];
  if (!token || token.type === "other") return token?.hasGap ?? true;
  return ![...OPERATOR_TYPES, "number"].includes(token.type) && (token.type !== "open" || token.hasGap);
}

// Returns {expression, result, isApproximate, endIndex} for each equation. In a text that is still
// growing, the last result is left out until something follows it.
export function findEquations(text, isTextComplete) {
  const tokens = splitTokens(text);
  return tokens.flatMap((token, index) => {
    if (token.type !== "equals") return [];
    const parser = new ExpressionParser(tokens, index + 1);
    const result = parser.parseQuantity(true);
    const expression = result && isResultEnd(tokens, parser.index, isTextComplete) && parseLeftSide(tokens, index);
    if (!expression) return [];
    return [{expression, result, isApproximate: token.text !== "=", endIndex: tokens[parser.index - 1].endIndex}];
  });
}
