// Keys reach the page only as text nodes and canvas text, never as markup.
const MAX_KEY_LENGTH = 100;

export const getElement = (id) => document.getElementById(id);

// createElement takes children that are nodes or text, also in arrays.
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat(Infinity));
  return element;
}

// splitKey returns the characters and escapes of an escaped key. Trailing spaces become escapes, so that they show.
const splitKey = (key) =>
  key.replace(/ +$/, (spaces) => "\\x20".repeat(spaces.length)).match(/\\(?:x..|u.{4}|U.{8}|.)|./gsu) ?? [];

// abbreviateKey shows both ends of a long key, and the characters around its first difference from otherKey.
function abbreviateKey(key, otherKey) {
  const [characters, others] = [splitKey(key), splitKey(otherKey)];
  if (characters.length <= MAX_KEY_LENGTH) return characters.join("");
  const difference = characters.findIndex((character, index) => character !== others[index]);
  const radius = MAX_KEY_LENGTH / 4;
  const isShown = (index) =>
    [0, difference, characters.length].some((position) => Math.abs(index - position) < radius);
  return characters.map((character, index) => (isShown(index) ? character : isShown(index - 1) ? "…" : "")).join("");
}

// createKey shows an escaped key whole, or else its label, which opens to the whole key.
export function createKey(key, label = abbreviateKey(key, "")) {
  const whole = splitKey(key).join("");
  if (label === whole) return createElement("span", { className: "key" }, whole);
  return createElement("details", { className: "key" }, createElement("summary", {}, label), whole);
}

export function createSpan({ start = "", end = "" }) {
  return createElement(
    "span",
    {},
    start ? createKey(start, abbreviateKey(start, end)) : "(start)",
    " to ",
    end ? createKey(end, abbreviateKey(end, start)) : "(end)",
  );
}

// isInUse reports whether replacing the contents of container would take a selection, an opened key or the
// keyboard's focus from the reader.
function isInUse(container) {
  const selection = getSelection();
  const hasSelection = !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(container);
  return hasSelection || container.querySelector("details[open], :focus-visible") !== null;
}

// replaceContents keeps a container that is in use as it is. If that is outdated, it marks it and returns false.
export function replaceContents(container, children) {
  const next = createElement(container.tagName, {}, children);
  const isKept = isInUse(container);
  if (!isKept && next.innerHTML !== container.innerHTML) container.replaceChildren(...next.childNodes);
  return !container.classList.toggle("outdated", isKept && next.textContent !== container.textContent);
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

// renderFacts replaces each fact by itself, so that one that is in use does not keep the others outdated.
export function renderFacts(id, facts) {
  const list = getElement(id);
  const entries = Object.entries(facts);
  while (list.children.length > entries.length) list.lastChild.remove();
  entries.forEach(([name, value], index) => {
    const fact = list.children[index] ?? list.appendChild(createElement("div", {}));
    replaceContents(fact, [createElement("dt", {}, name), createElement("dd", {}, value)]);
  });
}
