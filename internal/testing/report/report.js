// Draws the charts of the global `result`, which is the JSON document of a run.
const colors = ["#2563c9", "#d9730d", "#7b4bc9", "#0d8f8f", "#c2388c", "#7a7f16", "#5b6675", "#8a5a2b"];
const maxLegendLength = 12;
const maxTickSeconds = 180; // A longer run is drawn at one-second resolution.
const cleanP99Ms = 50;
const charts = [];

const formatCount = new Intl.NumberFormat("en", {notation: "compact", maximumFractionDigits: 1}).format;

function getPoints(stream) {
  if (result.duration_s > maxTickSeconds) {
    const select = name => stream.seconds.map(second => second[name]);
    return {interval: 1, scheduled: select("scheduled"), succeeded: select("succeeded"), failed: select("failed"), p99_ms: select("p99_ms")};
  }
  return {interval: stream.ticks.interval_ms / 1000, ...stream.ticks};
}

function drawEvents(chart, threshold) {
  const {ctx, bbox} = chart;
  const getX = seconds => chart.valToPos(seconds, "x", true);
  ctx.save();
  ctx.beginPath();
  ctx.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  ctx.clip();
  ctx.fillStyle = "#c0262d20";
  for (const fault of result.faults) {
    ctx.fillRect(getX(fault.at_s), bbox.top, Math.max(getX(fault.at_s + fault.duration_s) - getX(fault.at_s), 3), bbox.height);
  }
  const changes = result.decisions.filter(decision => decision.action !== "skip");
  ctx.fillStyle = "#15914b";
  for (const change of changes) { // Many full-height lines would hide the data.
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

function addChart(id, times, lines, {height = 180, threshold = 0, logarithmic = false} = {}) {
  const container = document.getElementById(id);
  const getRange = (_, min, max) => logarithmic
    ? uPlot.rangeLog(Math.min(min ?? 1, 1), Math.max(max ?? 0, 2 * threshold), 10, true)
    : [0, Math.max(max ?? 0, threshold, 1) * 1.08];
  const chart = new uPlot({
    width: container.clientWidth, height,
    cursor: {sync: {key: "time"}},
    legend: {show: lines.length <= maxLegendLength},
    scales: {x: {time: false, min: 0, max: result.duration_s}, y: {distr: logarithmic ? 3 : 1, range: getRange}},
    axes: [
      {size: 30, values: (_, ticks) => ticks.map(tick => `${tick} s`)},
      {size: 56, grid: {filter: (_, ticks) => ticks.map(tick => logarithmic && Math.log10(tick) % 1 ? null : tick)},
        values: (_, ticks) => ticks.map(tick => tick === null ? "" : formatCount(tick))},
    ],
    series: [{label: "second"}, ...lines.map(({values, ...style}, index) => (
      {stroke: colors[index % colors.length], width: 1.5, points: {show: false}, ...style}))],
    hooks: {drawAxes: [self => drawEvents(self, threshold)]},
  }, [times, ...lines.map(line => line.values)], container);
  charts.push(() => chart.setSize({width: container.clientWidth, height}));
}

const streams = result.streams.map(stream => ({label: stream.name, ...getPoints(stream)}));
const interval = streams[0].interval;
const times = streams[0].scheduled.map((_, index) => index * interval);
const sumRates = name => times.map((_, index) => streams.reduce((sum, stream) => sum + stream[name][index], 0) / interval);

addChart("load", times, [
  {label: "offered", values: sumRates("scheduled"), stroke: "#d9730d", width: 3},
  {label: "served", values: sumRates("succeeded"), stroke: "#2563c9", fill: "#2563c91a"},
], {height: 220});
addChart("latency", times, streams.map(stream => ({label: stream.label, values: stream.p99_ms.map(p99 => p99 || null)})),
  {threshold: cleanP99Ms, logarithmic: true});
addChart("failures", times, streams.map(stream => ({label: stream.label, values: stream.failed.map(count => count / interval)})), {height: 130});

const groups = [...new Set(result.group_load.flatMap(sample => Object.keys(sample.utilization)))];
addChart("groups", result.group_load.map(sample => sample.at_s), groups.map(group => ({
  label: `group ${group}`,
  values: result.group_load.map(sample => group in sample.utilization ? 100 * sample.utilization[group] : null),
})), {height: 200, threshold: 100});

addEventListener("resize", () => charts.forEach(resize => resize()));
