// The heat map and the two line charts, which share their time axis.
import { getElement } from "./elements.js";
import { formatCount, formatDateAndTime, formatLatency, formatPercent, formatTime, getHeatColor } from "./format.js";

const RIGHT_MARGIN = 48;
// The width of one column of a label, and of its ellipses and tick, in pixels.
const LABEL_COLUMN_WIDTH = 6.7;
const LABEL_MARGIN = 40;
const MIN_ROW_HEIGHT = 16;
const MIN_HEAT_HEIGHT = 160;
// The heat map's first row is the busiest group, which shows an overload even if no range accounts for it.
const SUMMARY_ROW_COUNT = 1;

let state = {
  period: { start_ms: 0, end_ms: 1000, step_ms: 1000 },
  heat: { rows: [], cells: [], unmeasured: [], marks: [] },
};

// getLabelWidth returns the columns of text for the heat map's labels, which take at most a quarter of the window.
export const getLabelWidth = () =>
  Math.min(Math.max(Math.floor((innerWidth / 4 - LABEL_MARGIN) / LABEL_COLUMN_WIDTH), 8), 26);
const getAxisWidth = () => Math.ceil(getLabelWidth() * LABEL_COLUMN_WIDTH + LABEL_MARGIN);

const getColumnTime = (column) =>
  Math.min(state.period.start_ms + column * state.period.step_ms, state.period.end_ms) / 1000;

function createHatch(canvas) {
  const tile = new OffscreenCanvas(6, 6);
  const drawing = tile.getContext("2d");
  drawing.strokeStyle = "#5b6372";
  drawing.moveTo(0, 6);
  drawing.lineTo(6, 0);
  drawing.stroke();
  return canvas.createPattern(tile, "repeat");
}

// drawOnPlot calls draw with the canvas, which is clipped to the plot, and a function from columns to pixels.
function drawOnPlot(chart, draw) {
  const { ctx: canvas, bbox: bounds } = chart;
  canvas.save();
  canvas.beginPath();
  canvas.rect(bounds.left, bounds.top, bounds.width, bounds.height);
  canvas.clip();
  draw(canvas, (column) => Math.round(chart.valToPos(getColumnTime(column), "x", true)));
  canvas.restore();
}

function drawHeat(chart) {
  drawOnPlot(chart, (canvas, getX) => {
    const getY = (row) => Math.round(chart.valToPos(row, "y", true));
    const fill = (style, left, right, firstRow, endRow) => {
      canvas.fillStyle = style;
      canvas.fillRect(left, getY(firstRow), right - left, getY(endRow) - getY(firstRow));
    };
    const { cells, unmeasured, marks, key_row: keyRow } = state.heat;
    const hatch = createHatch(canvas);
    cells.forEach((values, column) => {
      const [left, right] = [getX(column), getX(column + 1)];
      fill(getHeatColor(state.series.utilization[column] ?? 0), left, right, -SUMMARY_ROW_COUNT, -0.2);
      if (unmeasured[column].length > 0) fill(hatch, left, right, -SUMMARY_ROW_COUNT, -0.2);
      values.forEach((value, row) => fill(getHeatColor(value), left, right, row, row + 1));
      unmeasured[column].forEach((row) => fill(hatch, left, right, row, row + 1));
    });
    for (const mark of marks) {
      // At the column's end, so that it does not hide the overload that caused it.
      const left = getX(mark.column + 1);
      fill("#1f2430", left, left + devicePixelRatio, mark.first_row, mark.end_row);
    }
    if (keyRow >= 0) {
      Object.assign(canvas, { strokeStyle: "#2563eb", lineWidth: 2 * devicePixelRatio });
      canvas.strokeRect(getX(0), getY(keyRow), getX(cells.length) - getX(0), getY(keyRow + 1) - getY(keyRow));
    }
  });
}

function drawUnmeasured(chart) {
  drawOnPlot(chart, (canvas, getX) => {
    Object.assign(canvas, { fillStyle: createHatch(canvas), globalAlpha: 0.4 });
    state.heat.unmeasured.forEach((rows, column) => {
      if (rows.length > 0)
        canvas.fillRect(getX(column), chart.bbox.top, getX(column + 1) - getX(column), chart.bbox.height);
    });
  });
}

function describeCell(chart) {
  const column = Math.floor(
    (chart.posToVal(chart.cursor.left, "x") * 1000 - state.period.start_ms) / state.period.step_ms,
  );
  const row = Math.floor(chart.posToVal(chart.cursor.top, "y"));
  const { rows, cells, unmeasured } = state.heat;
  const value = chart.cursor.left < 0 ? undefined : cells[column]?.[row];
  if (value === undefined) {
    getElement("cell").textContent = "";
    return;
  }
  const partial = value > 0 ? `at least ${formatPercent(value)}` : "not measured";
  const whole = value > 0 ? formatPercent(value) : "not among the hottest ranges";
  const figure = unmeasured[column].includes(row) ? partial : whole;
  const keys = `${rows[row].label || "(start)"} to ${rows[row + 1]?.label ?? "(end)"}`;
  getElement("cell").textContent = `${formatDateAndTime(getColumnTime(column) * 1000)}  ${figure}  ${keys}`;
}

function createChart(id, onZoom, { axes, scales, series, hooks, ...options }) {
  const zoom = (chart) => {
    const { left, width } = chart.select;
    if (width > 0) onZoom(chart.posToVal(left, "x") * 1000, chart.posToVal(left + width, "x") * 1000);
    chart.setSelect({ left: 0, width: 0 }, false);
  };
  const timeAxis = {
    grid: { show: false },
    size: 30,
    space: 60,
    values: (_, times) => times.map((time) => formatTime(time * 1000)),
  };
  return new uPlot(
    {
      width: 600,
      height: 160,
      padding: [8, axes.length > 1 ? 0 : RIGHT_MARGIN, 0, 0],
      cursor: { points: { show: false }, drag: { setScale: false }, y: false },
      scales: { x: { range: () => [state.period.start_ms / 1000, state.period.end_ms / 1000] }, ...scales },
      axes: [timeAxis, ...axes],
      series: [{ label: "time", value: (_, time) => (time === null ? "" : formatDateAndTime(time * 1000)) }, ...series],
      hooks: { setSelect: [zoom], ...hooks },
      ...options,
    },
    [[], ...series.map(() => [])],
    getElement(id),
  );
}

// A value holds for its whole column, so lines are steps. One between two gaps is then visible too.
function describeLine(label, stroke, format, options = {}) {
  const paths = uPlot.paths.stepped({ align: 1 });
  const value = (_, figure, __, column) => (column === null ? "" : figure === null ? "not measured" : format(figure));
  return { label, stroke, width: 1.5, paths, points: { show: false }, value, ...options };
}

// createCharts returns the function that draws a state. onZoom receives a selected period in milliseconds.
export function createCharts(onZoom) {
  const heat = createChart("heat", onZoom, {
    legend: { show: false },
    scales: { y: { dir: -1, range: () => [-SUMMARY_ROW_COUNT, state.heat.rows.length] } },
    series: [{ paths: () => null, points: { show: false } }],
    axes: [
      {
        size: getAxisWidth,
        font: "11px ui-monospace, monospace",
        grid: { show: false },
        splits: () => [-0.8, ...state.heat.rows.keys()],
        values: () => [getLabelWidth() < 13 ? "busiest" : "busiest group", ...state.heat.rows.map((row) => row.label || "(start)")],
      },
    ],
    hooks: { draw: [drawHeat], setCursor: [describeCell] },
  });
  const load = createChart("load", onZoom, {
    scales: {
      y: { range: (_, __, high) => [0, Math.max(high * 1.1, 1)] },
      cost: { range: (_, __, high) => [0, high * 1.1 || 1] },
    },
    series: [
      describeLine("busiest group", "#c2410c", formatPercent, { fill: "#c2410c18" }),
      describeLine("offered", "#2563eb", formatCount, { scale: "cost" }),
      describeLine("refused, with retries", "#7b4bc9", formatCount, { scale: "cost" }),
    ],
    axes: [
      { size: getAxisWidth, stroke: "#c2410c", values: (_, values) => values.map(formatPercent) },
      {
        size: RIGHT_MARGIN,
        stroke: "#2563eb",
        scale: "cost",
        side: 1,
        grid: { show: false },
        values: (_, values) => values.map(formatCount),
      },
    ],
    hooks: { drawAxes: [drawUnmeasured] },
  });
  const latency = createChart("latency", onZoom, {
    height: 130,
    scales: { y: { range: (_, __, high) => [0, Math.max(high * 1.1, 50)] } },
    series: [describeLine("slowest operation", "#0d8f8f", formatLatency, { fill: "#0d8f8f18" })],
    axes: [{ size: getAxisWidth, values: (_, values) => values.map(formatCount) }],
    hooks: { drawAxes: [drawUnmeasured] },
  });
  return (next) => {
    state = next;
    const { utilization, load: offered, shed_load: refused, max_latency_ms: slowest } = state.series;
    const times = [...utilization.keys(), utilization.length].map(getColumnTime);
    const update = (chart, height, ...lines) => {
      chart.setSize({ width: chart.root.parentElement.clientWidth, height });
      chart.setData([times, ...lines.map((values) => [...values, values.at(-1)])]);
    };
    update(
      heat,
      40 + Math.max(MIN_HEAT_HEIGHT, MIN_ROW_HEIGHT * (state.heat.rows.length + SUMMARY_ROW_COUNT)),
      utilization,
    );
    update(load, load.height, utilization, offered, refused);
    update(latency, latency.height, slowest);
  };
}
