// Plots of the whole cluster's last two minutes. A period without figures is a gap.

import { createElement, formatBytes, formatCount, formatOptional, formatSeconds } from "./format.js";
import { MAX_INTERVAL_SECONDS, READ_CLASSES, sumValues } from "./statistics.js";

export const WINDOW_MILLIS = 120_000;
const AREA = { width: 330, height: 140, left: 62, right: 326, top: 14, bottom: 118 };
const REFUSAL_REASONS = ["overloaded", "unavailable", "timeout", "internal"];

const mapNames = (names, getValue) => Object.fromEntries(names.map((name) => [name, getValue(name)]));

function sumCounters(counters, prefix) {
  const names = Object.keys(counters).filter((name) => name.startsWith(prefix));
  return sumValues(names.map((name) => counters[name]));
}

const PLOTS = [
  {
    title: "Writes per second",
    measure: ({ interval }) => ({ operations: interval?.getWriteRate(), requests: interval?.getRequestRate(["write"]) }),
  },
  {
    title: "Write latency",
    format: formatSeconds,
    measure: ({ interval }) => ({ p50: interval?.getLatencySeconds(["write"], 0.5), p99: interval?.getLatencySeconds(["write"], 0.99) }),
  },
  {
    title: "Reads per second",
    measure: ({ interval }) => mapNames(READ_CLASSES, (name) => interval?.getRequestRate([name])),
  },
  {
    title: "Read latency, p99",
    format: formatSeconds,
    measure: ({ interval }) => mapNames(READ_CLASSES, (name) => interval?.getLatencySeconds([name], 0.99)),
  },
  {
    title: "Refusals and failures per second",
    measure: ({ interval }) => mapNames(REFUSAL_REASONS, (reason) => interval?.getFailureRate(reason)),
  },
  {
    title: "Store requests per second",
    measure: ({ interval }) => mapNames(["put", "get", "hedged", "failed"], (name) => interval?.getCounterRate(`store_${name}_requests`)),
  },
  {
    title: "Network traffic per second",
    format: formatBytes,
    measure: ({ interval }) =>
      mapNames(["http", "peer", "wal", "table"], (flow) => interval?.getRate(({ counters }) => sumCounters(counters, `flow_bytes_${flow}_`))),
  },
  {
    title: "Merge lag",
    format: formatSeconds,
    measure: ({ cluster }) => ({
      "slowest shard": cluster?.coordinator ? Math.max(0, ...cluster.shards.map((shard) => shard.merge_lag_seconds)) : null,
    }),
  },
];

/** Returns the values of each plot's series. An unknown one is null or undefined. */
export const measurePlots = (poll) => PLOTS.map((plot) => plot.measure(poll));

/** Returns the lowest of 1, 2, 4, 6, 8 and 10 times a power of ten that is at least `value`. */
function roundAxisMaximum(value) {
  const power = 10 ** Math.floor(Math.log10(value || 1));
  return ([1, 2, 4, 6, 8].find((factor) => factor * power >= value) ?? 10) * power;
}

function renderPlot({ title, format = formatCount }, samples) {
  const latest = samples.at(-1);
  const highestValue = Math.max(0, ...samples.flatMap(({ values }) => Object.values(values)).filter(Number.isFinite));
  const unit = format === formatBytes ? 1024 ** Math.floor(Math.log2(highestValue || 1) / 10) : 1;
  const maximum = roundAxisMaximum(highestValue / unit) * unit;
  const toX = (time) => AREA.right - ((latest.time - time) / WINDOW_MILLIS) * (AREA.right - AREA.left);
  const toY = (value) => AREA.bottom - (value / maximum) * (AREA.bottom - AREA.top);
  const svg = createElement("svg", { viewBox: `0 0 ${AREA.width} ${AREA.height}`, role: "img", "aria-label": title });
  for (const value of [0, maximum / 2, maximum]) {
    svg.append(createElement("line", { x1: AREA.left, x2: AREA.right, y1: toY(value), y2: toY(value) }));
    svg.append(createElement("text", { x: AREA.left - 6, y: toY(value) + 4, "text-anchor": "end" }, format(value)));
  }
  svg.append(createElement("text", { x: AREA.left, y: AREA.height - 6 }, "2 min ago"));
  svg.append(createElement("text", { x: AREA.right, y: AREA.height - 6, "text-anchor": "end" }, "now"));
  const legend = createElement("div", { class: "legend" });
  Object.entries(latest.values).forEach(([name, latestValue], seriesIndex) => {
    if (seriesIndex > 0 && !samples.some(({ values }) => values[name])) return;
    const commands = samples.map(({ time, values }, index) => {
      const previous = samples[index - 1];
      const isConnected = Number.isFinite(previous?.values[name]) && time - previous.time <= MAX_INTERVAL_SECONDS * 1000;
      return Number.isFinite(values[name]) ? `${isConnected ? "L" : "M"}${toX(time)} ${toY(values[name])}h0` : "";
    });
    svg.append(createElement("path", { class: `series-${seriesIndex}`, d: commands.join("") }));
    legend.append(createElement("span", { class: `series-${seriesIndex}` }, `● ${name} ${formatOptional(latestValue, format)}`));
  });
  return createElement("figure", {}, createElement("figcaption", {}, title), svg, legend);
}

/** Each element of `history` has a `time`, and the result of `measurePlots` as `plotValues`. */
export function renderPlots(history) {
  const listSamples = (index) => history.map(({ time, plotValues }) => ({ time, values: plotValues[index] }));
  return PLOTS.map((plot, index) => renderPlot(plot, listSamples(index)));
}
