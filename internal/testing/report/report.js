// Draws the charts of the global `result`, which is the JSON document of a run.
const colors = ["#2563c9", "#d9730d", "#7b4bc9", "#0d8f8f", "#c2388c", "#7a7f16", "#5b6675", "#8a5a2b"];
const decisionsPerPage = 100;
const maxTickSeconds = 180; // A longer run is drawn at one-second resolution.
const cleanP99Ms = 50;
const charts = [];

const formatCount = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 }).format;

function getPoints(stream) {
  if (result.duration_s > maxTickSeconds) {
    const select = (name) => stream.seconds.map((second) => second[name]);
    return {
      interval: 1,
      scheduled: select("scheduled"),
      succeeded: select("succeeded"),
      failed: select("failed"),
      p99_ms: select("p99_ms"),
    };
  }
  return { interval: stream.ticks.interval_ms / 1000, ...stream.ticks };
}

function drawEvents(chart, threshold) {
  const { ctx, bbox } = chart;
  const getX = (seconds) => chart.valToPos(seconds, "x", true);
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  ctx.fillStyle = "#c0262d20";
  for (const fault of result.faults) {
    ctx.fillRect(
      getX(fault.at_s),
      bbox.top,
      Math.max(getX(fault.at_s + fault.duration_s) - getX(fault.at_s), 3),
      bbox.height,
    );
  }
  const changes = result.decisions.filter((decision) => decision.action !== "skip");
  ctx.fillStyle = "#15914b";
  for (const change of changes) {
    // Many full-height lines would hide the data.
    ctx.fillRect(getX(change.at_s), bbox.top, devicePixelRatio, changes.length > 40 ? bbox.height / 20 : bbox.height);
  }
  if (threshold) {
    const y = chart.valToPos(threshold, "y", true);
    ctx.strokeStyle = "#5b6675";
    ctx.lineWidth = devicePixelRatio;
    ctx.setLineDash([5, 5]);
    ctx.beginPath();
    ctx.moveTo(bbox.left, y);
    ctx.lineTo(bbox.left + bbox.width, y);
    ctx.stroke();
  }
  ctx.restore();
}

function addChart(id, times, lines, { height = 180, threshold = 0, logarithmic = false, limit = Infinity } = {}) {
  const container = document.getElementById(id);
  const getRange = (_, min, max) =>
    logarithmic
      ? uPlot.rangeLog(Math.min(min ?? 1, 1), Math.max(max ?? 0, 2 * threshold), 10, true)
      : [0, Math.max(Math.min(max ?? 0, limit), threshold, 1) * 1.08];
  const chart = new uPlot(
    {
      width: container.clientWidth,
      height,
      cursor: { sync: { key: "time" } },
      scales: {
        x: { time: false, min: 0, max: result.duration_s },
        y: { distr: logarithmic ? 3 : 1, range: getRange },
      },
      axes: [
        { size: 30, values: (_, ticks) => ticks.map((tick) => `${tick} s`) },
        {
          size: 56,
          grid: { filter: (_, ticks) => ticks.map((tick) => (logarithmic && Math.log10(tick) % 1 ? null : tick)) },
          values: (_, ticks) => ticks.map((tick) => (tick === null ? "" : formatCount(tick))),
        },
      ],
      series: [
        { label: "second" },
        ...lines.map(({ values, ...style }, index) => ({
          stroke: colors[index % colors.length],
          width: 1.5,
          points: { show: false },
          ...style,
        })),
      ],
      hooks: { drawAxes: [(self) => drawEvents(self, threshold)] },
    },
    [times, ...lines.map((line) => line.values)],
    container,
  );
  charts.push(() => chart.setSize({ width: container.clientWidth, height }));
  return chart;
}

const streams = result.streams.map((stream) => ({ label: stream.name, ...getPoints(stream) }));
const interval = streams[0].interval;
const times = streams[0].scheduled.map((_, index) => index * interval);
const sumRates = (name) =>
  times.map((_, index) => streams.reduce((sum, stream) => sum + stream[name][index], 0) / interval);

addChart(
  "load",
  times,
  [
    { label: "offered", values: sumRates("scheduled"), stroke: "#d9730d", width: 3 },
    { label: "served", values: sumRates("succeeded"), stroke: "#2563c9", fill: "#2563c91a" },
  ],
  { height: 220 },
);
addChart(
  "latency",
  times,
  streams.map((stream) => ({ label: stream.label, values: stream.p99_ms.map((p99) => p99 || null) })),
  { threshold: cleanP99Ms, logarithmic: true },
);
addChart(
  "failures",
  times,
  streams.map((stream) => ({ label: stream.label, values: stream.failed.map((count) => count / interval) })),
  { height: 130 },
);

// Each line has a colour and a legend. With more groups than colours, the less busy ones share the last line.
const getPercent = (sample, groups) => {
  const known = groups.filter((group) => group in sample.utilization);
  return known.length > 0 ? 100 * Math.max(...known.map((group) => sample.utilization[group])) : null;
};
const peaks = new Map();
for (const [group, utilization] of result.group_load.flatMap((sample) => Object.entries(sample.utilization))) {
  peaks.set(group, Math.max(peaks.get(group) ?? 0, utilization));
}
const groups = [...peaks.keys()].sort((a, b) => peaks.get(b) - peaks.get(a));
const others = groups.length > colors.length ? groups.splice(colors.length - 1) : [];
const groupLines = groups.sort((a, b) => a - b).map((group) => ({ label: `group ${group}`, members: [group] }));
if (others.length > 0) groupLines.push({ label: `busiest of the other ${others.length}`, members: others });
// A long pause between two samples is a gap, because the catalog did not answer then.
const pauses = result.group_load.slice(1).map((sample, index) => sample.at_s - result.group_load[index].at_s);
const maxPause = Math.max(3 * pauses.toSorted((a, b) => a - b)[pauses.length >> 2], 1);
const loadSamples = result.group_load.flatMap((sample, index) =>
  pauses[index] > maxPause ? [sample, { at_s: sample.at_s + pauses[index] / 2, utilization: {} }] : [sample],
);
// A new leader's first window holds the clients' whole backlog, which can be thousands of percent. So the axis ends at
// twice the highest load that lasted for two samples.
const busiestPercents = loadSamples.map((sample) => getPercent(sample, [...peaks.keys()]) ?? 0);
const sustainedPercent = busiestPercents.reduce(
  (highest, percent, index) => Math.max(highest, Math.min(percent, busiestPercents[index + 1] ?? 0)),
  100,
);
const groupChart = addChart(
  "groups",
  loadSamples.map((sample) => sample.at_s),
  groupLines.map(({ label, members }) => ({
    label,
    values: loadSamples.map((sample) => getPercent(sample, members)),
  })),
  { height: 200, threshold: 100, limit: 2 * sustainedPercent },
);

// Keys reach the page only through textContent.
function createDecisionRow(decision) {
  const formatSpan = (span) => `[${span.start}, ${span.end || "+inf"})`;
  const spans = decision.pieces?.map((piece) => `${formatSpan(piece)} on group ${piece.group}`) ?? [
    formatSpan(decision),
  ];
  const row = document.createElement("tr");
  for (const [className, textContent] of [
    ["", decision.at_s.toFixed(1)],
    ["name", decision.action],
    ["name", decision.reason],
    ["", decision.group],
    ["", decision.count],
    ["keys", [...spans, decision.detail ?? ""].join("\n").trimEnd()],
  ]) {
    row.append(Object.assign(document.createElement("td"), { className, textContent }));
  }
  return row;
}

function showDecisions(offset) {
  const getElement = (id) => document.getElementById(id);
  const selected = result.decisions.filter(({ action }) =>
    getElement("actions").value.includes(action === "skip" ? "skips" : "changes"),
  );
  const shown = selected.slice(offset, offset + decisionsPerPage);
  getElement("decisions").replaceChildren(...shown.map(createDecisionRow));
  getElement("decision-count").textContent =
    shown.length > 0 ? `${offset + 1} to ${offset + shown.length} of ${selected.length}` : "none";
  Object.assign(getElement("earlier"), {
    disabled: offset === 0,
    onclick: () => showDecisions(offset - decisionsPerPage),
  });
  Object.assign(getElement("later"), {
    disabled: offset + shown.length === selected.length,
    onclick: () => showDecisions(offset + decisionsPerPage),
  });
  getElement("actions").onchange = () => showDecisions(0);
}

showDecisions(0);
addEventListener("resize", () => charts.forEach((resize) => resize()));
