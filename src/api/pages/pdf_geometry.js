// Boxes and matrices on a PDF page. A box has `left`, `top`, `right` and `bottom`, in points, and y grows downwards.

// Cells without padding touch, and can overlap by this much.
const ROUNDING_POINTS = 0.5;
const INDEX_CELL_POINTS = 32;
const MAX_INDEX_CELL_COORDINATE = 200;

export const getWidth = ({left, right}) => right - left;
export const getHeight = ({top, bottom}) => bottom - top;
export const getCenter = ({left, top, right, bottom}) => [(left + right) / 2, (top + bottom) / 2];

// Returns the matrix that applies `inner` and then `outer`.
export function multiplyMatrices(outer, inner) {
  const multiplyColumn = (row, column) => outer[row] * inner[column] + outer[row + 2] * inner[column + 1];
  return [multiplyColumn(0, 0), multiplyColumn(1, 0), multiplyColumn(0, 2), multiplyColumn(1, 2), multiplyColumn(0, 4) + outer[4], multiplyColumn(1, 4) + outer[5]];
}

export function transformPoint([a, b, c, d, e, f], x, y) {
  return [a * x + c * y + e, b * x + d * y + f];
}

export function uniteBoxes(boxes) {
  const union = {left: Infinity, top: Infinity, right: -Infinity, bottom: -Infinity};
  for (const {left, top, right, bottom} of boxes) {
    union.left = Math.min(union.left, left);
    union.top = Math.min(union.top, top);
    union.right = Math.max(union.right, right);
    union.bottom = Math.max(union.bottom, bottom);
  }
  return union;
}

export function boundPoints(points) {
  return uniteBoxes(points.map(([x, y]) => ({left: x, top: y, right: x, bottom: y})));
}

export function transformBox(matrix, {left, top, right, bottom}) {
  return boundPoints([[left, top], [right, top], [left, bottom], [right, bottom]].map((point) => transformPoint(matrix, ...point)));
}

// Converts one of PDF's rectangles, which are arrays of two corners.
export function transformRectangle(matrix, [left, top, right, bottom]) {
  return transformBox(matrix, {left, top, right, bottom});
}

// The result has a negative width or height if the boxes are disjoint.
export function intersectBoxes(a, b) {
  return {left: Math.max(a.left, b.left), top: Math.max(a.top, b.top), right: Math.min(a.right, b.right), bottom: Math.min(a.bottom, b.bottom)};
}

export function containsPoint({left, top, right, bottom}, [x, y]) {
  return left <= x && x <= right && top <= y && y <= bottom;
}

export function touchesBox(a, b, margin = 0) {
  return a.left <= b.right + margin && b.left <= a.right + margin && a.top <= b.bottom + margin && b.top <= a.bottom + margin;
}

export function overlapsHorizontally(a, b) {
  return a.left + ROUNDING_POINTS < b.right && b.left + ROUNDING_POINTS < a.right;
}

// Returns the connected components of the horizontal extents of `boxes`, from the left. Each has `left`, `right` and `members`.
export function clusterHorizontally(boxes) {
  const clusters = [];
  for (const box of [...boxes].sort((a, b) => a.left - b.left)) {
    if (!(box.left + ROUNDING_POINTS < clusters.at(-1)?.right)) clusters.push({left: box.left, right: box.right, members: []});
    clusters.at(-1).right = Math.max(clusters.at(-1).right, box.right);
    clusters.at(-1).members.push(box);
  }
  return clusters;
}

// A spatial hash, which keeps a page with many glyphs and many paths from taking their product in time.
export class BoxIndex {
  #boxesByCell = new Map();

  constructor(boxes) {
    for (const box of boxes) {
      for (const key of BoxIndex.#listCells(box, 0)) this.#boxesByCell.get(key)?.push(box) ?? this.#boxesByCell.set(key, [box]);
    }
  }

  findBoxes(box, margin = 0) {
    const boxes = [];
    if (this.#boxesByCell.size === 0) return boxes;
    for (const key of BoxIndex.#listCells(box, margin)) {
      for (const other of this.#boxesByCell.get(key) ?? []) if (touchesBox(box, other, margin)) boxes.push(other);
    }
    return boxes.length > 1 ? [...new Set(boxes)] : boxes;
  }

  // As findBoxes, for those in the set `boxes`. Removes them from that set, and from the cells that it searches.
  takeBoxes(box, margin, boxes) {
    const takenBoxes = [];
    for (const key of BoxIndex.#listCells(box, margin)) {
      const keptBoxes = [];
      for (const other of this.#boxesByCell.get(key) ?? []) {
        if (!touchesBox(box, other, margin)) keptBoxes.push(other);
        else if (boxes.delete(other)) takenBoxes.push(other);
      }
      this.#boxesByCell.set(key, keptBoxes);
    }
    return takenBoxes;
  }

  static #listCells({left, top, right, bottom}, margin) {
    const findCell = (points) => Math.max(Math.min(Math.floor(points / INDEX_CELL_POINTS), MAX_INDEX_CELL_COORDINATE), -MAX_INDEX_CELL_COORDINATE);
    const keys = [];
    for (let x = findCell(left - margin); x <= findCell(right + margin); ++x) {
      for (let y = findCell(top - margin); y <= findCell(bottom + margin); ++y) keys.push(x * 4 * MAX_INDEX_CELL_COORDINATE + y);
    }
    return keys;
  }
}

// Returns the lists of `boxes` that touch each other within `margin`, directly or through others.
export function listConnectedBoxes(boxes, margin) {
  const index = new BoxIndex(boxes);
  const unvisited = new Set(boxes);
  const components = [];
  for (const first of unvisited) {
    unvisited.delete(first);
    const component = [first];
    for (const box of component) for (const other of index.takeBoxes(box, margin, unvisited)) component.push(other);
    components.push(component);
  }
  return components;
}
