// Shows the exact result beside a written one that differs from it beyond rounding. It skips an
// equation that has another reading.

import {findEquations} from "./equation_parser.js";
import {createElement} from "./page.js";
import {addRationals, areClose, expandDecimal, invertRational, multiplyRationals, negateRational} from "./rational.js";

const NUMBER_FORMATS = [
  {decimalMark: ".", groupMark: ",", pattern: /^(\d*|[1-9]\d{0,2}(?:[,\s]\d{3})+)(?:\.(\d+))?$/},
  {decimalMark: ",", groupMark: ".", pattern: /^(\d+|[1-9]\d{0,2}(?:[.\s]\d{3})+)(?:,(\d+))?$/},
];
const OPERATOR_TEXTS = {times: "×", divide: "÷", plus: "+", minus: "−"};
const MAX_NUMBER_LENGTH = 40;
const PERCENT = [1n, 100n];
// Of the exact value: how far "about 1,800" can be from it.
const MAX_APPROXIMATION_ERROR = [1n, 20n];

function listQuantities(node) {
  return node.digits ? [node] : [node.group, node.left, node.right].filter(Boolean).flatMap(listQuantities);
}

// Returns the written number without its percent sign, and the value of one in its last digit.
function readNumber({digits, isNegative}, format) {
  const [, integer, fraction = ""] = format.pattern.exec(digits);
  const denominator = 10n ** BigInt(fraction.length);
  const numerator = BigInt(integer.replace(/\D/g, "") + fraction);
  return {value: [isNegative ? -numerator : numerator, denominator], step: [1n, denominator]};
}

// Returns null after a division by zero.
function evaluateNode(node, format) {
  if (node.group) return evaluateNode(node.group, format);
  if (node.digits) return multiplyRationals(readNumber(node, format).value, node.isPercent ? PERCENT : [1n, 1n]);
  const left = evaluateNode(node.left, format);
  let right = evaluateNode(node.right, format);
  if (right && node.operator === "divide") right = invertRational(right);
  if (!left || !right) return null;
  if (node.operator === "minus") right = negateRational(right);
  return isSum(node) ? addRationals(left, right) : multiplyRationals(left, right);
}

function isSum({operator}) {
  return operator === "plus" || operator === "minus";
}

// A word also equals its plural, and an abbreviation that has its first letter and some of the others.
function isSameSymbol(first, second) {
  const [short, long] = [first, second].sort((left, right) => left.length - right.length);
  if (long.length < 4 || short.startsWith("°")) return short === long;
  const [abbreviation, word] = [short.toLowerCase(), long.toLowerCase()];
  // A word of four letters can be an abbreviation itself: "tsp" is not "tbsp".
  if (word.length === 4) return word.startsWith(abbreviation);
  let index = 0;
  return word[0] === abbreviation[0] && [...abbreviation].every((letter) => (index = word.indexOf(letter, index) + 1) > 0);
}

// Returns the symbols of `left` times `right` to the power of `sign` that do not cancel.
function combineUnits(left, right, sign) {
  const unit = [];
  for (const [symbol, exponent] of [...left, ...right.map(([symbol, exponent]) => [symbol, sign * exponent])]) {
    const entry = unit.find(([other]) => isSameSymbol(symbol, other));
    entry ? (entry[1] += exponent) : unit.push([symbol, exponent]);
  }
  return unit.filter(([, exponent]) => exponent !== 0);
}

// Returns null for a sum of different units, and for "200 + 10%", which may mean 220.
function findUnit(node) {
  if (node.group) return findUnit(node.group);
  if (node.digits) return node.unit;
  const [left, right] = [node.left, node.right].map(findUnit);
  if (!left || !right) return null;
  if (!isSum(node)) return combineUnits(left, right, node.operator === "times" ? 1 : -1);
  return node.left.isPercent || node.right.isPercent || combineUnits(left, right, -1).length > 0 ? null : left;
}

// Returns the factors by which a correct result may differ from the value of the numbers, or null if
// any factor is possible: "10 acres * 2 L/ha" needs a conversion, and "3y * 2" has a variable.
function listResultFactors({expression, result}) {
  const unit = findUnit(expression);
  const residue = unit && combineUnits(unit, result.unit, -1);
  if (!residue || new Set(residue.map(([, exponent]) => exponent > 0)).size > 1) return null;
  if (residue.some(([symbol, exponent]) => exponent > 0 && /^[a-z]$/.test(symbol))) return null;
  const quantities = listQuantities(expression);
  const hasHundred = quantities.some(({digits}) => digits === "100");
  // In "27% / 100", the division takes the place of the percent sign.
  if (hasHundred && quantities.some(({isPercent}) => isPercent)) return null;
  if (result.isPercent) return hasHundred ? [[1n, 1n], [100n, 1n]] : [[100n, 1n], [1n, 1n]];
  // A word that remains may be "million", or a unit with a prefix.
  const powers = residue.length > 0 ? [10n ** 3n, 10n ** 6n, 10n ** 9n] : [];
  // A result in hectares may be the product of two sides in meters.
  const areaFactors = residue.some(([symbol, exponent]) => exponent < 0 && /^(ha$|hect)/i.test(symbol)) ? [[1n, 10n ** 4n]] : [];
  return [[1n, 1n], ...areaFactors, ...powers.flatMap((power) => [[power, 1n], [1n, power]])];
}

function isRounded(exactValue, {result, isApproximate}, format) {
  const {value, step} = readNumber(result, format);
  if (areClose(exactValue, value, step)) return true;
  const zeroCount = step[1] === 1n ? /0*$/.exec(value[0])[0].length : 0;
  return (
    (isApproximate || areClose(exactValue, value, [10n ** BigInt(zeroCount) + 1n, 2n])) &&
    areClose(exactValue, value, multiplyRationals(exactValue, MAX_APPROXIMATION_ERROR)) &&
    (isApproximate || zeroCount > 0)
  );
}

function formatNode(node) {
  if (node.group) return `(${formatNode(node.group)})`;
  if (node.digits) return `${node.isNegative ? "−" : ""}${node.digits}${node.isPercent ? "%" : ""}`;
  return `${formatNode(node.left)} ${OPERATOR_TEXTS[node.operator]} ${formatNode(node.right)}`;
}

// Returns null if the equation holds in `format`, or has no value.
function formatExactEquation(equation, factors, format, isGrouped) {
  const value = evaluateNode(equation.expression, format);
  const candidates = value && factors.map((factor) => multiplyRationals(value, factor));
  if (!value || candidates.some((candidate) => isRounded(candidate, equation, format))) return null;
  const {isExact, isNegative, integer, fraction} = expandDecimal(candidates[0]);
  const number = [
    isNegative && "−",
    isGrouped ? integer.replace(/\B(?=(\d{3})+$)/g, format.groupMark) : integer,
    fraction && format.decimalMark + fraction,
    equation.result.isPercent && "%",
  ];
  return `${formatNode(equation.expression)} ${isExact ? "=" : "≈"} ${number.filter(Boolean).join("")}`;
}

// "1,500" is a valid number in both formats, so both must give the same text.
function findExactEquation(equation) {
  const numbers = [...listQuantities(equation.expression), equation.result].map(({digits}) => digits);
  const factors = listResultFactors(equation);
  if (!factors || numbers.some((digits) => digits.length > MAX_NUMBER_LENGTH)) return null;
  const formats = NUMBER_FORMATS.filter(({pattern}) => numbers.every((digits) => pattern.test(digits)));
  const hasMark = (mark) => numbers.some((digits) => digits.includes(mark));
  const texts = formats
    .slice(0, hasMark(".") || hasMark(",") ? 2 : 1)
    .map((format) => formatExactEquation(equation, factors, format, hasMark(format.groupMark)));
  return texts.every((text) => text === texts[0]) ? texts[0] : null;
}

// Inserts a note after each such result in `element`, whose text is one block of an answer.
export function annotateCalculations(element, isTextComplete) {
  for (const equation of findEquations(element.textContent, isTextComplete).reverse()) {
    const text = findExactEquation(equation);
    if (!text) continue;
    const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
    let offset = equation.endIndex;
    while (walker.nextNode().length < offset) offset -= walker.currentNode.length;
    walker.currentNode.splitText(offset).before(createElement("span", {className: "calculation", dir: "ltr"}, text));
  }
}
