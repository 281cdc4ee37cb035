// Polls the state of the view that the address describes, so that a view can be shared as a link.
import { createCharts, getLabelWidth } from "./charts.js";
import { createElement, getElement } from "./elements.js";
import { formatDateAndTime, formatDuration, heatGradient } from "./format.js";
import { renderPanels } from "./panels.js";

const MINUTE_MS = 60_000;
const PERIODS = { "3 min": 3 * MINUTE_MS, "15 min": 15 * MINUTE_MS, "1 h": 60 * MINUTE_MS, "24 h": 1440 * MINUTE_MS };
const DEFAULT_VIEW = { duration_ms: PERIODS["15 min"], actions: getElement("actions").value };
const MIN_ZOOM_MS = 10_000;
const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
const STALE_SECONDS = 4;
const DECISIONS_PER_PAGE = 50;

// state is the last response, and problem why the requests since then have failed.
let state = null;
let receivedAt = 0;
let problem = "";
let pollTimer = 0;
let pollCount = 0;

const getView = () => ({ ...DEFAULT_VIEW, ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) });

// getAddress removes the parameters that changes sets to null, and returns to the first page of decisions.
function getAddress(changes) {
  const view = Object.entries({ ...getView(), offset: null, ...changes }).filter(([, value]) => value !== null);
  return `#${new URLSearchParams(view)}`;
}

const changeView = (changes) => location.assign(getAddress(changes));

const renderCharts = createCharts((startMs, endMs) => {
  changeView({ end_ms: Math.round(endMs), duration_ms: Math.max(Math.round(endMs - startMs), MIN_ZOOM_MS) });
});

// renderAge has its own timer, so that the age keeps growing while no request returns.
function renderAge() {
  const hasFigures = state !== null && state.age_seconds !== null;
  const age = hasFigures ? state.age_seconds + (performance.now() - receivedAt) / 1000 : Infinity;
  const cause = problem || (state?.error ? `The catalog has no leader that answers: ${state.error}` : "");
  const isStale = cause !== "" || (hasFigures && age > STALE_SECONDS);
  const ageText = hasFigures ? `These figures are ${formatDuration(age)} old.` : "There are no current figures.";
  getElement("age").textContent = hasFigures && !isStale ? "up to date" : "";
  Object.assign(getElement("error"), { textContent: isStale ? `${ageText} ${cause}` : "", hidden: !isStale });
  document.body.classList.toggle("stale", isStale);
}

function renderControls() {
  const view = getView();
  for (const button of getElement("periods").children) {
    button.ariaPressed = !view.end_ms && Number(view.duration_ms) === PERIODS[button.textContent];
  }
  getElement("key").value = view.key ?? "";
  getElement("actions").value = view.actions;
}

function render() {
  const { period, decisions } = state;
  const end = getView().end_ms ? formatDateAndTime(period.end_ms) : "now";
  getElement("period").textContent =
    `${formatDateAndTime(period.start_ms)} to ${end}, ${formatDuration(period.step_ms / 1000)} a column`;
  getElement("newer").disabled = decisions.offset === 0;
  getElement("older").disabled = decisions.offset + decisions.items.length >= decisions.count;
  renderCharts(state);
  renderPanels(state, getAddress);
}

async function fetchState() {
  const { actions, ...view } = getView();
  const parameters = new URLSearchParams([
    ...Object.entries({ ...view, label_width: getLabelWidth() }),
    ...actions
      .split(",")
      .filter(Boolean)
      .map((action) => ["action", action]),
  ]);
  try {
    const response = await fetch(new URL(`api/state?${parameters}`, location.origin), {
      signal: AbortSignal.timeout(POLL_TIMEOUT_MS),
    });
    return response.ok
      ? { received: await response.json() }
      : { failure: `The request was refused: ${await response.text()}` };
  } catch {
    return { failure: "This catalog node does not answer. Every other one serves this page too." };
  }
}

async function poll() {
  clearTimeout(pollTimer);
  const number = ++pollCount;
  const { received, failure = "" } = await fetchState();
  if (number !== pollCount) return; // The view has changed meanwhile.
  pollTimer = setTimeout(poll, POLL_INTERVAL_MS);
  problem = failure;
  if (received) {
    state = received;
    receivedAt = performance.now();
    render();
  }
  renderAge();
}

getElement("scale").style.background = heatGradient;
getElement("periods").append(
  ...Object.entries(PERIODS).map(([name, durationMs]) =>
    createElement("button", { onclick: () => changeView({ duration_ms: durationMs, end_ms: null }) }, name),
  ),
);
getElement("search").onsubmit = (event) => {
  event.preventDefault();
  changeView({ key: getElement("key").value || null });
  scrollTo(0, 0);
};
getElement("key").onsearch = (event) => event.target.value || changeView({ key: null });
getElement("actions").onchange = (event) => changeView({ actions: event.target.value });
getElement("newer").onclick = () => changeView({ offset: Math.max(state.decisions.offset - DECISIONS_PER_PAGE, 0) });
getElement("older").onclick = () => changeView({ offset: state.decisions.offset + DECISIONS_PER_PAGE });
addEventListener("hashchange", () => {
  // The reader has asked for other contents, so nothing may keep the old ones.
  getSelection().removeAllRanges();
  document.querySelectorAll("details[open]").forEach((details) => details.removeAttribute("open"));
  renderControls();
  poll();
});
addEventListener("resize", () => state && renderCharts(state));
setInterval(renderAge, POLL_INTERVAL_MS);
renderControls();
poll();
