// Keys reach the page only as text nodes and canvas text, never as markup.
const MAX_KEY_LENGTH = 100;

export const getElement = (id) => document.getElementById(id);

// createElement takes children that are nodes or text, also in arrays.
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat(Infinity));
  return element;
}

// createKey shows an escaped key whole, or else its label, which opens to the whole key.
export function createKey(key, label) {
  if (label === undefined) {
    const characters = key.match(/\\(?:x..|u.{4}|U.{8}|.)|./gsu) ?? [];
    const half = MAX_KEY_LENGTH / 2;
    label =
      characters.length > MAX_KEY_LENGTH
        ? [...characters.slice(0, half), "…", ...characters.slice(-half)].join("")
        : key;
  }
  if (label === key) return createElement("span", { className: "key" }, key);
  return createElement("details", { className: "key" }, createElement("summary", {}, label), key);
}

export function createSpan(span) {
  return createElement(
    "span",
    {},
    span.start ? createKey(span.start) : "(start)",
    " to ",
    span.end ? createKey(span.end) : "(end)",
  );
}

// isInUse reports whether replacing the contents of container would take a selection, an opened key or the
// keyboard's focus from the reader.
function isInUse(container) {
  const selection = getSelection();
  const hasSelection = !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(container);
  return hasSelection || container.querySelector("details[open], :focus-visible") !== null;
}

// replaceContents keeps a container that is in use as it is, and then returns false.
export function replaceContents(container, children) {
  const next = createElement(container.tagName, {}, children);
  if (next.innerHTML === container.innerHTML) return true;
  if (isInUse(container)) return false;
  container.replaceChildren(...next.childNodes);
  return true;
}

// renderTable shows a listing of the state. describeItem returns the cells of an item.
export function renderTable(id, listing, headings, describeItem) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  const rows = listing.items.map((item) => createRow("td", describeItem(item)));
  const isCurrent = replaceContents(getElement(id), rows.length > 0 ? [createRow("th", headings), rows] : []);
  const total = listing.count.toLocaleString("en");
  const range =
    rows.length < listing.count ? `${listing.offset + 1} to ${listing.offset + rows.length} of ${total}` : total;
  const count = listing.count === 0 ? "none" : range;
  getElement(`${id}-count`).textContent = isCurrent ? count : "not updated while you select or open a key";
}

export function renderFacts(id, facts) {
  const createFact = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  replaceContents(getElement(id), Object.entries(facts).map(createFact));
}
