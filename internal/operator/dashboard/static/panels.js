// The parts of the page other than the charts.
import {
  createElement,
  createKey,
  createSpan,
  getElement,
  renderFacts,
  renderTable,
  replaceContents,
} from "./elements.js";
import {
  formatAmount,
  formatBytes,
  formatCount,
  formatDateAndTime,
  formatDuration,
  formatLatency,
  formatPercent,
  getHeatColor,
} from "./format.js";

const MAX_LISTED_PROBLEMS = 8;
const MAX_LARGE_TILES = 24;
const MAX_OPEN_PIECES = 8;
const OVERLOAD_MARGIN_MS = 30_000;

function renderSummary({ status, warnings }) {
  renderFacts("summary", {
    "catalog leader": status.catalog.leader,
    "catalog version": status.catalog.version,
    groups: status.groups.length,
    routes: status.route_count.toLocaleString("en"),
    scheduler: status.scheduler_paused ? "paused" : "running",
    moved: formatBytes(status.bytes_moved),
  });
  replaceContents(
    getElement("warnings"),
    (warnings ?? []).map((warning) => createElement("li", {}, warning)),
  );
}

function listProblems(group) {
  const replicas = (group.replicas ?? []).filter((replica) => replica.state !== "voter");
  const problems = replicas.map((replica) => `${replica.name}: ${replica.state}`);
  return group.leader ? problems : [`group ${group.id} has no leader`, ...problems];
}

function createTile(group, utilization, isLarge) {
  const problems = listProblems(group);
  const routes = formatAmount(group.route_count, "route");
  const title = [`group ${group.id}`, routes, ...(group.leader ? [`leader ${group.leader}`] : []), ...problems].join(
    "\n",
  );
  const figure = createElement("b", {}, utilization === undefined ? "?" : formatPercent(utilization));
  const tile = createElement("div", { title }, isLarge ? [`group ${group.id}`, figure, routes] : [group.id, figure]);
  tile.classList.toggle("unhealthy", problems.length > 0);
  tile.classList.toggle("unmeasured", utilization === undefined);
  if (utilization !== undefined) {
    Object.assign(tile.style, { background: getHeatColor(utilization), color: utilization > 0.8 ? "#fff" : "" });
  }
  return tile;
}

function renderGroups({ status, utilizations }) {
  const isLarge = status.groups.length <= MAX_LARGE_TILES;
  getElement("groups").classList.toggle("few", isLarge);
  getElement("groups").replaceChildren(
    ...status.groups.map((group) => createTile(group, utilizations?.[group.id], isLarge)),
  );
  const problems = [status.catalog, ...status.groups].flatMap(listProblems);
  const rest = problems.length > MAX_LISTED_PROBLEMS ? `, and ${problems.length - MAX_LISTED_PROBLEMS} more` : "";
  replaceContents(
    getElement("unhealthy"),
    problems.length > 0 ? problems.slice(0, MAX_LISTED_PROBLEMS).join(", ") + rest : [],
  );
}

// renderUsers lists the users that have connections or load, busiest first.
function renderUsers({ status }) {
  const getAttempts = (user) => user.load + user.throttled_load + user.denied_load;
  const items = (status.users ?? []).filter((user) => user.connections > 0 || getAttempts(user) > 0);
  items.sort((left, right) => getAttempts(right) - getAttempts(left));
  getElement("active-users").hidden = items.length === 0;
  const headings = ["user", "role", "operations/s", "rate", "throttled/s", "denied/s", "connections"];
  renderTable("users", { items, offset: 0, count: items.length }, headings, (user) => [
    user.name,
    user.role,
    formatCount(user.load),
    user.rate > 0 ? formatCount(user.rate) : "unlimited",
    formatCount(user.throttled_load),
    formatCount(user.denied_load),
    user.connections,
  ]);
}

function renderTransfers({ status }) {
  const items = status.transfers ?? [];
  getElement("active-transfers").hidden = items.length === 0;
  const headings = ["job", "of", "bytes left", "rate", "time left"];
  renderTable("transfers", { items, offset: 0, count: items.length }, headings, (transfer) => [
    transfer.kind,
    transfer.node ?? (transfer.group ? `group ${transfer.group}` : "the cluster"),
    formatBytes(transfer.remaining_bytes),
    `${formatBytes(transfer.bytes_per_second)}/s`,
    transfer.remaining_seconds === null ? "no recent progress" : formatDuration(transfer.remaining_seconds),
  ]);
}

function renderExplanation({ explanation, explanation_error: error, utilizations }) {
  getElement("found").hidden = !explanation && !error;
  if (!explanation) {
    renderFacts("explanation", error ? { "not found": error } : {});
    return;
  }
  const { route, group } = explanation;
  const utilization = utilizations?.[group.id];
  const isMeasured = utilization !== undefined && group.capacity > 0;
  renderFacts("explanation", {
    key: createKey(explanation.key),
    [`route ${route.id}`]: createSpan(route),
    group: route.source_group ? `${route.source_group}, moving to ${route.group}` : route.group,
    leader: group.leader || "none",
    "route's load": isMeasured
      ? `${formatPercent(route.load / group.capacity)} of the group's capacity`
      : "not measured",
    "group's load": isMeasured ? formatPercent(utilization) : "not measured",
    size: route.size_bytes > 0 ? formatBytes(route.size_bytes) : "empty or not measured",
    scheduler: explanation.verdict,
  });
}

function createPieces({ pieces, target_groups: targets, ...decision }) {
  if (!pieces) return [createSpan(decision), targets ? ` → group ${targets.join(", ")}` : ""];
  const describePiece = (piece) => [
    createElement("span", {}, piece.group === decision.group ? `stays on ${piece.group}` : `to group ${piece.group}`),
    createSpan(piece),
  ];
  const list = createElement("div", { className: "pieces" }, pieces.map(describePiece));
  if (pieces.length <= MAX_OPEN_PIECES) return list;
  return [
    createSpan(decision),
    " ",
    createElement("details", {}, createElement("summary", {}, `${pieces.length} pieces`), list),
  ];
}

function describeDecision(decision) {
  const facts = [
    decision.load > 0 && `load ${formatCount(decision.load)}`,
    decision.count > 1 && `${decision.count} times`,
  ];
  const note = createElement(
    "div",
    { className: "note" },
    [decision.reason, ...facts, decision.detail].filter(Boolean).join("; "),
  );
  return [formatDateAndTime(decision.time), decision.action, decision.group, [createPieces(decision), note]];
}

// renderPanels takes a function that returns the address of the view with some parameters changed.
export function renderPanels(state, getAddress) {
  renderTable("overloads", state.overloads, ["start", "duration", "peak", "group", "slowest operation"], (overload) => {
    const durationMs = overload.end_ms - overload.start_ms;
    const href = getAddress({
      end_ms: overload.end_ms + OVERLOAD_MARGIN_MS,
      duration_ms: durationMs + 2 * OVERLOAD_MARGIN_MS,
    });
    return [
      createElement("a", { href }, formatDateAndTime(overload.start_ms)),
      formatDuration(durationMs / 1000),
      formatPercent(overload.peak),
      overload.group,
      formatLatency(overload.max_latency_ms),
    ];
  });
  renderTable("hot-keys", state.hot_keys, ["key", "peak", "group", "time"], (hot) => [
    createKey(hot.key, hot.label),
    formatPercent(hot.utilization),
    hot.group,
    formatDateAndTime(hot.time_ms),
  ]);
  renderTable("handoffs", state.handoffs, ["keys", "groups", "phase", "age", "copied"], (handoff) => [
    createSpan(handoff),
    `${handoff.source_group} → ${handoff.group}`,
    handoff.phase,
    formatDuration(handoff.age_seconds),
    formatBytes(handoff.imported_bytes),
  ]);
  renderTable("decisions", state.decisions, ["time", "action", "group", "keys and reason"], describeDecision);
  renderExplanation(state);
  if (state.age_seconds !== null) {
    renderSummary(state);
    renderGroups(state);
    renderUsers(state);
    renderTransfers(state);
  }
}
