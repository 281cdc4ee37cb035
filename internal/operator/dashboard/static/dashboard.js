// Keys reach the page only through textContent, title and canvas text, never as markup.
"use strict";

const HISTORY_SECONDS = 180;
const MIN_VISIBLE_SECONDS = 60;
const MAX_LABEL_LENGTH = 30;
const COLOR_STOPS = [[243, 244, 246], [158, 202, 225], [254, 217, 118], [240, 108, 50], [150, 10, 40]];

const getElement = (id) => document.getElementById(id);
const formatCount = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const formatPercent = (fraction) => `${Math.round(fraction * 100)}%`;
const formatSpan = (span) => `${span.start || "(start)"} … ${span.end || "(end)"}`;
const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
const shortenKey = (key) => (key.length > MAX_LABEL_LENGTH ? `${key.slice(0, 10)}…${key.slice(11 - MAX_LABEL_LENGTH)}` : key);

function getColor(heat) {
  const position = Math.min(heat, 1) * (COLOR_STOPS.length - 1);
  const index = Math.min(Math.floor(position), COLOR_STOPS.length - 2);
  const channels = COLOR_STOPS[index].map((low, channel) => low + (COLOR_STOPS[index + 1][channel] - low) * (position - index));
  return `rgb(${channels.join(" ")})`;
}

function createElement(tag, text, title = text) {
  return Object.assign(document.createElement(tag), { textContent: text, title });
}

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => {
    const row = document.createElement("tr");
    row.append(...cells.map((cell) => createElement(tag, cell)));
    return row;
  };
  getElement(id).replaceChildren(createRow("th", headings), ...(rows.length ? rows : [["none"]]).map((cells) => createRow("td", cells)));
}

let heat = { rows: [""], seconds: [], cells: [], marks: [] };

function drawHeat(chart) {
  const { ctx: canvas, bbox: bounds } = chart;
  const getX = (second) => Math.round(chart.valToPos(second, "x", true));
  const getY = (row) => Math.round(chart.valToPos(row, "y", true));
  const fill = (color, left, right, firstRow, endRow) => {
    canvas.fillStyle = color;
    canvas.fillRect(left, getY(firstRow), right - left, getY(endRow) - getY(firstRow));
  };
  canvas.save();
  canvas.beginPath();
  canvas.rect(bounds.left, bounds.top, bounds.width, bounds.height);
  canvas.clip();
  heat.seconds.forEach((second, column) =>
    heat.cells[column].forEach((value, row) => fill(getColor(value), getX(second), getX(second + 1), row, row + 1)));
  for (const mark of heat.marks ?? []) {
    fill("#1f2430", getX(mark.second) - 1, getX(mark.second) + 1, mark.first_row, mark.end_row);
  }
  canvas.restore();
}

function describeCell(chart) {
  const column = heat.seconds.indexOf(Math.floor(chart.posToVal(chart.cursor.left, "x")));
  const row = Math.floor(chart.posToVal(chart.cursor.top, "y"));
  const value = heat.cells[column]?.[row];
  getElement("cell").textContent = value === undefined ? "" :
    `${formatTime(heat.seconds[column] * 1000)}  ${formatPercent(value)}  ${formatSpan({ start: heat.rows[row], end: heat.rows[row + 1] })}`;
}

function getTimeRange() {
  const end = (heat.seconds.at(-1) ?? 0) + 1;
  return [Math.max(end - HISTORY_SECONDS, Math.min(heat.seconds[0] ?? 0, end - MIN_VISIBLE_SECONDS)), end];
}

const timeAxis = { grid: { show: false }, size: 30, space: 90, values: (_, seconds) => seconds.map((second) => formatTime(second * 1000)) };
const heatChart = new uPlot({
  width: 800, height: 420, legend: { show: false }, cursor: { points: { show: false }, drag: { x: false } },
  scales: { x: { range: getTimeRange }, y: { dir: -1, range: () => [0, heat.rows.length] } },
  series: [{}, { paths: () => null, points: { show: false } }],
  axes: [timeAxis, {
    size: 220, font: "11px ui-monospace, monospace", grid: { show: false },
    splits: () => heat.rows.map((_, row) => row), values: () => heat.rows.map((key) => shortenKey(key) || "(start)"),
  }],
  hooks: { draw: [drawHeat], setCursor: [describeCell] },
}, [[], []], getElement("heat"));

const loadChart = new uPlot({
  width: 400, height: 170, cursor: { drag: { x: false } },
  scales: { x: { range: getTimeRange }, y: { range: (_, __, high) => [0, high * 1.1 || 1] }, share: { range: (_, __, high) => [0, Math.max(high, 1)] } },
  series: [{},
    { label: "cluster", stroke: "#2563eb", width: 2, points: { show: false }, value: (_, value) => (value === null ? "" : formatCount(value)) },
    { label: "busiest group", scale: "share", stroke: "#c2410c", points: { show: false }, value: (_, value) => (value === null ? "" : formatPercent(value)) }],
  axes: [timeAxis, { values: (_, values) => values.map(formatCount) },
    { scale: "share", side: 1, grid: { show: false }, values: (_, values) => values.map(formatPercent) }],
}, [[], [], []], getElement("load"));

function renderCharts() {
  heatChart.setSize({ width: getElement("heat").clientWidth, height: heatChart.height });
  heatChart.setData([heat.seconds, heat.load]);
  loadChart.setSize({ width: getElement("load").clientWidth, height: loadChart.height });
  loadChart.setData([heat.seconds, heat.load, heat.max_utilization]);
}

function renderSummary(status) {
  const summary = {
    "catalog leader": `${status.catalog.leader}, term ${status.catalog.term}`, version: status.catalog.version, groups: status.groups?.length ?? 0,
    routes: status.route_count, handoffs: status.pending_handoffs, moved: `${formatCount(status.bytes_moved / 2 ** 20)} MiB`,
    scheduler: status.scheduler_paused ? "paused" : "running",
  };
  getElement("summary").replaceChildren(...Object.entries(summary).flatMap(([name, value]) => [createElement("dt", name), createElement("dd", value)]));
}

function listProblems(group) {
  const replicas = (group.replicas ?? []).filter((replica) => replica.state !== "voter");
  return [...(group.leader ? [] : [`group ${group.id} has no leader`]), ...replicas.map((replica) => `${replica.name}: ${replica.state}`)];
}

function renderGroups(status) {
  const groups = status.groups ?? [];
  const hasFewGroups = groups.length <= 18;
  getElement("groups").classList.toggle("few", hasFewGroups);
  getElement("groups").replaceChildren(...groups.map((group) => {
    const description = `group ${group.id}\n${formatPercent(group.utilization)}\n${group.route_count} routes`;
    const tile = createElement("div", hasFewGroups ? description : group.id, [description, `leader ${group.leader}`, ...listProblems(group)].join("\n"));
    tile.classList.toggle("unhealthy", listProblems(group).length > 0);
    Object.assign(tile.style, { background: getColor(group.utilization), color: group.utilization > 0.75 ? "#fff" : "" });
    return tile;
  }));
  const problems = [status.catalog, ...groups].flatMap(listProblems);
  getElement("unhealthy").textContent = problems.slice(0, 8).join(", ") + (problems.length > 8 ? `, and ${problems.length - 8} more` : "");
}

function renderTables(state) {
  const hotKeys = (state.routes ?? []).flatMap((route) => (route.hot_keys ?? []).map((key) => ({ ...key, route, load: key.share * route.load })));
  renderTable("hot-keys", ["key", "load", "share of route", "route", "group"], hotKeys.sort((a, b) => b.load - a.load).slice(0, 20)
    .map((key) => [key.key, formatCount(key.load), formatPercent(key.share), key.route.id, key.route.group]));
  renderTable("handoffs", ["keys", "groups", "phase", "age", "copied"], (state.handoffs ?? []).map((handoff) => [
    formatSpan(handoff), `${handoff.source_group} → ${handoff.group}`, handoff.phase, `${handoff.age_seconds.toFixed(1)} s`,
    `${formatCount(handoff.imported_bytes / 2 ** 20)} MiB`]));
  renderTable("decisions", ["time", "action", "reason", "count", "group", "keys", "load", "detail"], (state.decisions ?? []).toReversed().map((decision) => [
    formatTime(decision.time), decision.action, decision.reason, decision.count, decision.group, formatSpan(decision), formatCount(decision.load),
    [decision.piece_count && `${decision.piece_count} pieces`, decision.target_groups && `to groups ${decision.target_groups.join(", ")}`,
      decision.hot_key && `key ${decision.hot_key.key}`, decision.detail].filter(Boolean).join("; ")]));
}

function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
}

async function refresh() {
  try {
    const state = await (await fetch(new URL("api/state", location.origin), { signal: AbortSignal.timeout(5000) })).json();
    showError(state.error);
    if (state.heat.seconds) {
      heat = state.heat;
      renderCharts();
      renderSummary(state.status);
      renderGroups(state.status);
      renderTables(state);
    }
  } catch (error) {
    showError(`This catalog node does not answer; every catalog node serves the dashboard. ${error}`);
  }
  setTimeout(refresh, 1000);
}

getElement("scale").style.background = `linear-gradient(to right, ${COLOR_STOPS.map((stop) => `rgb(${stop.join(" ")})`).join(", ")})`;
refresh();
