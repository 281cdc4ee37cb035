// Figures as text and as colours.
const COLOR_STOPS = [
  [243, 244, 246],
  [158, 202, 225],
  [254, 217, 118],
  [240, 108, 50],
  [150, 10, 40],
];

export const formatCount = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const formatPercent = (fraction) => `${Math.round(fraction * 100)}%`;
export const formatLatency = (ms) => `${ms.toLocaleString("en", { maximumFractionDigits: ms < 10 ? 1 : 0 })} ms`;
export const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
export const formatAmount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
export const heatGradient = `linear-gradient(to right, ${COLOR_STOPS.map((stop) => `rgb(${stop.join(" ")})`).join()})`;

export function formatDateAndTime(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  return `${isToday ? "" : date.toLocaleDateString("en-GB", { day: "numeric", month: "short" })} ${formatTime(time)}`.trim();
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export function formatBytes(count) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), 4);
  return `${Number((count / 1024 ** exponent).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

export function getHeatColor(heat) {
  const position = Math.min(heat, 1) * (COLOR_STOPS.length - 1);
  const index = Math.min(Math.floor(position), COLOR_STOPS.length - 2);
  const [low, high] = COLOR_STOPS.slice(index);
  return `rgb(${low.map((value, channel) => value + (high[channel] - value) * (position - index)).join(" ")})`;
}
