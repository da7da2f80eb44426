// The metrics, the alert rules, the dashboard and the slow-query log, against three nodes. Needs promtool on PATH.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { startCluster } from "./cluster.js";

const ALERTS_PATH = join(import.meta.dirname, "../../docs/alerts.yml");
const DASHBOARD_PATH = join(import.meta.dirname, "../../deploy/grafana-dashboard.json");
const TIMEOUT_MILLIS = 120_000;

/** Released with a unit that promtool rejects, and kept beside freshdex_query_cpu_seconds_total. */
const DEPRECATED_NAMES = ["get", "filter", "keyword", "vector", "exact_vector", "fetch"].map(
  (name) => `freshdex_query_cpu_nanoseconds_${name}_total`,
);

function sendRequest(method, url, body, headers) {
  return fetch(url, { method, body, headers: { "Content-Type": "application/json", ...headers } });
}

/** Starts a cluster whose every node owns a shard of the index "shop". */
async function startClusterWithIndex(context, options) {
  const { nodes, store } = await startCluster(context, options);
  const { url } = nodes.get("node-0");
  await sendRequest("PUT", `${url}/shop`, '{"mappings": {"properties": {"title": {"type": "text"}}}}');
  await sendRequest("GET", `${url}/_cluster/health?wait_for_status=green`);
  return { url, store };
}

test("promtool accepts the metrics, and the alerts and the dashboard name only those", async (context) => {
  const { url } = await startClusterWithIndex(context);
  const lines = (await (await fetch(`${url}/metrics`)).text()).split("\n");
  const currentLines = lines.filter((line) => !DEPRECATED_NAMES.some((name) => line.includes(name)));
  execFileSync("promtool", ["check", "metrics"], { input: currentLines.join("\n") });
  const exposedNames = new Set(lines.map((line) => line.split(/[ {]/)[0]));
  const texts = await Promise.all([ALERTS_PATH, DASHBOARD_PATH].map((path) => readFile(path, "utf8")));
  const usedNames = texts.flatMap((text) => text.match(/freshdex_\w+/g));
  const missingNames = [...usedNames, ...DEPRECATED_NAMES].filter((name) => !exposedNames.has(name));
  assert.deepEqual(missingNames, []);
});

test("promtool accepts the alert rules and the dashboard's queries", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "freshdex-"));
  context.after(() => rm(directory, { recursive: true }));
  const { panels } = JSON.parse(await readFile(DASHBOARD_PATH, "utf8"));
  const createRule = ({ expr }, index) => ({
    record: `query_${index}`,
    expr: expr.replaceAll("$__rate_interval", "1m"),
  });
  const rules = panels.flatMap((panel) => panel.targets).map(createRule);
  const rulesPath = join(directory, "dashboard.json");
  await writeFile(rulesPath, JSON.stringify({ groups: [{ name: "dashboard", rules }] }));
  const output = execFileSync("promtool", ["check", "rules", ALERTS_PATH, rulesPath], { encoding: "utf8" });
  assert.match(output, new RegExp(`SUCCESS: ${rules.length} rules found`));
});

test("the merge lag alert fires for a backlog, and not for deferred flushes at different times", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "freshdex-"));
  context.after(() => rm(directory, { recursive: true }));
  const createSeries = (index, shard, getLagSeconds) => ({
    series: `freshdex_shard_merge_lag_seconds{index="${index}", shard="${shard}"}`,
    values: Array.from({ length: 61 }, (_, step) => getLagSeconds(step * 15)).join(" "),
  });
  const quietSeries = [0, 1, 2].map((shard) => createSeries("quiet", shard, (time) => (time + shard * 100) % 300));
  const expression =
    'count by (index) (max_over_time(ALERTS{alertname="FreshdexMergeLagHigh", alertstate="firing"}[15m]))';
  const ruleTest = {
    interval: "15s",
    input_series: [...quietSeries, createSeries("paused", 0, (time) => time)],
    promql_expr_test: [{ expr: expression, eval_time: "15m", exp_samples: [{ labels: '{index="paused"}', value: 1 }] }],
  };
  const testPath = join(directory, "test.json");
  await writeFile(testPath, JSON.stringify({ rule_files: [ALERTS_PATH], tests: [ruleTest] }));
  assert.match(execFileSync("promtool", ["test", "rules", testPath], { encoding: "utf8" }), /SUCCESS/);
});

test("slow query and write timeout are logged with X-Opaque-Id", { timeout: TIMEOUT_MILLIS }, async (context) => {
  const log = new EventEmitter();
  const { url, store } = await startClusterWithIndex(context, {
    environment: { FRESHDEX_SLOW_QUERY_THRESHOLD: "0s" },
    onLogEvent: (event) => log.emit(event.message, event),
  });
  const body = '{"query":\n{"match": {"title": "shoes"}}}';
  const [[slowQuery], response] = await Promise.all([
    once(log, "slow query"),
    sendRequest("POST", `${url}/shop/_search`, body, { "X-Opaque-Id": "checkout-7" }),
  ]);
  assert.equal(response.headers.get("X-Opaque-Id"), "checkout-7");
  assert.deepEqual(
    [slowQuery.opaque_id, slowQuery.class, slowQuery.path, slowQuery.body],
    ["checkout-7", "keyword", "/shop/_search", body],
  );

  process.kill(store.pid, "SIGSTOP");
  try {
    const loggedTimeout = once(log, "request timed out");
    const { status } = await sendRequest("PUT", `${url}/shop/_doc/1`, '{"title": "private"}', {
      "X-Opaque-Id": "feed-1",
    });
    assert.equal(status, 504);
    const [timeout] = await loggedTimeout;
    assert.deepEqual([timeout.opaque_id, timeout.class, timeout.body], ["feed-1", "write", undefined]);
  } finally {
    process.kill(store.pid, "SIGCONT");
  }
});
