// Exact fractions as [numerator, denominator], two BigInts of which the second is positive.

const ROUNDED_DIGIT_COUNT = 6;
const MAX_EXACT_DECIMAL_COUNT = 12;

const getMagnitude = (value) => (value < 0n ? -value : value);

export const negateRational = ([numerator, denominator]) => [-numerator, denominator];
export const addRationals = ([a, b], [c, d]) => [a * d + c * b, b * d];
export const multiplyRationals = ([a, b], [c, d]) => [a * c, b * d];

// Returns null for zero.
export function invertRational([numerator, denominator]) {
  if (numerator === 0n) return null;
  return numerator < 0n ? [-denominator, -numerator] : [denominator, numerator];
}

// Returns whether `left` and `right` differ by less than the magnitude of `tolerance`.
export function areClose(left, right, tolerance) {
  const [numerator, denominator] = addRationals(left, negateRational(right));
  return getMagnitude(numerator) * tolerance[1] < getMagnitude(tolerance[0]) * denominator;
}

// Returns the digits before and after the decimal mark. A long fraction is rounded.
export function expandDecimal([numerator, denominator]) {
  const scale = (count) => getMagnitude(numerator) * 10n ** BigInt(count);
  let count = 0;
  while (count <= MAX_EXACT_DECIMAL_COUNT && scale(count) % denominator !== 0n) ++count;
  const isExact = count <= MAX_EXACT_DECIMAL_COUNT;
  if (!isExact) {
    for (count = 2; String(scale(count) / denominator).length < ROUNDED_DIGIT_COUNT; ) ++count;
  }
  const digits = String((2n * scale(count) + denominator) / (2n * denominator)).padStart(count + 1, "0");
  const integerLength = digits.length - count;
  return {isExact, isNegative: numerator < 0n, integer: digits.slice(0, integerLength), fraction: digits.slice(integerLength)};
}
