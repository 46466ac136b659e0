// Parses XML with sax.js, because Node.js has no DOMParser.

import {DocumentError} from "./document_text.js";
import sax from "./sax.js";

// The readers are recursive.
const MAX_DEPTH = 200;

// Returns the root element. Each has `localName`, `namespaceURI`, `attributes` by their local names, its child
// elements in `children`, its own `text`, and `parentElement`.
export function parseXml(xml) {
  const parser = sax.parser(true, {xmlns: true, strictEntities: true, position: false});
  const stack = [{children: [], text: ""}];
  parser.onerror = parser.ondoctype = () => {
    throw new DocumentError("damaged", "its XML is invalid, or has a DOCTYPE");
  };
  parser.onopentag = ({local, uri, attributes}) => {
    if (stack.length > MAX_DEPTH) throw new DocumentError("damaged", `its XML has over ${MAX_DEPTH} levels`);
    const values = Object.fromEntries(Object.values(attributes).map((attribute) => [attribute.local, attribute.value]));
    const element = {localName: local, namespaceURI: uri, attributes: values, children: [], text: "", parentElement: stack.at(-1)};
    element.parentElement.children.push(element);
    stack.push(element);
  };
  parser.onclosetag = () => stack.pop();
  parser.ontext = parser.oncdata = (text) => (stack.at(-1).text += text);
  parser.write(xml).close();
  if (stack[0].children.length !== 1) parser.onerror();
  return stack[0].children[0];
}
