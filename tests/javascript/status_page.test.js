// The status page in headless Chromium, against three nodes. FRESHDEX_CHROMIUM names the browser if it is not on PATH,
// and FRESHDEX_SCREENSHOTS a directory for a screenshot of each state.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@opensearch-project/opensearch";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

const TIMEOUT_MILLIS = 120_000;
const ROW_COUNT = 20;
const REQUESTS_PER_SECOND = 25;
const index = "shop";

/** Starts a cluster, and opens the page of one of the two nodes that are not the coordinator. */
async function openPage(context, environment) {
  const { nodes, store } = await startCluster(context, { environment });
  const status = await (await fetch(`${nodes.get("node-0").url}/_freshdex/shards`)).json();
  const names = [status.coordinator, ...status.nodes.filter((name) => name !== status.coordinator)];
  const [coordinator, openedNode, otherNode] = names.map((name) => ({ name, ...nodes.get(name) }));
  const executablePath = process.env.FRESHDEX_CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  const defects = [];
  context.after(async () => {
    await browser.close();
    assert.deepEqual(defects, []);
  });
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  page.on("pageerror", (error) => defects.push(error.message));
  page.on("console", (message) => /Content Security Policy/i.test(message.text()) && defects.push(message.text()));
  page.on("request", (request) => request.url().startsWith(openedNode.url) || defects.push(request.url()));
  await page.goto(`${openedNode.url}/_freshdex/`);
  const client = new Client({ node: coordinator.url, requestTimeout: TIMEOUT_MILLIS });
  const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  return { page, client, coordinator, openedNode, otherNode, store, waitForText };
}

async function saveScreenshot(page, name) {
  const directory = process.env.FRESHDEX_SCREENSHOTS;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true, caret: "initial" });
}

function writeRows(client) {
  const body = Array.from({ length: ROW_COUNT }, (_, id) => [{ index: { _id: `${id}` } }, { title: "shoes" }]).flat();
  return client.bulk({ index, body });
}

async function createIndex(client, shardCount = 3) {
  const mappings = { properties: { title: { type: "text" } } };
  await client.indices.create({ index, body: { settings: { number_of_shards: shardCount }, mappings } });
  await writeRows(client);
  await client.cluster.health({ wait_for_status: "green" });
}

/** Repeats `action` until `check` has finished. */
async function repeatDuring(action, check) {
  let isFinished = false;
  const repeatAction = async () => {
    while (!isFinished) await action();
  };
  const repetition = repeatAction();
  try {
    await check();
  } finally {
    isFinished = true;
    await repetition;
  }
}

/** Sends `REQUESTS_PER_SECOND` bulks and as many searches, without waiting for their responses. */
async function generateLoadDuring(client, check) {
  const startTime = performance.now();
  const requests = [];
  await repeatDuring(async () => {
    const search = client.search({ index, body: { query: { match: { title: "shoes" } } } });
    requests.push(Promise.allSettled([writeRows(client), search]));
    await sleep(Math.max(0, startTime + (requests.length * 1000) / REQUESTS_PER_SECOND - performance.now()));
  }, check);
  await Promise.all(requests);
}

test("page shows the rates, latencies and cost of load on another node", async (context) => {
  const { page, client, coordinator, openedNode, waitForText } = await openPage(context);
  await waitForText("#indexes", "No indexes yet.");
  await createIndex(client);
  await waitForText("#indexes tr", /^shopgreen3620\d/);
  await generateLoadDuring(client, async () => {
    // 500 operations and 25 searches a second.
    await waitForText("figure:has-text('Writes per second') .legend", /operations (4[89]|5[01])\d●/);
    await waitForText("figure:has-text('Reads per second') .legend", /keyword 2[45](\.\d)?$/);
    await waitForText("figure:has-text('Write latency') .legend", /p50 ([2-9]\d|\d{3})(\.\d)? ms/);
    await waitForText("figure:has-text('Merge lag') .legend", /slowest shard [3-9](\.\d+)? s/);
    await waitForText(`#nodes tr:has-text('${coordinator.name}') td:nth-child(7)`, /^(4[89]|5[01])\d$/);
    await waitForText(`#nodes tr:has-text('${openedNode.name}') td:nth-child(7)`, /^0$/);
    await fetch(`${coordinator.url}/_freshdex/export/${index}`, { method: "POST" });
    await waitForText("#nodes td:nth-child(4)", "exports: 1");
    await saveScreenshot(page, "load");
    const summary = await page.locator("#summary").textContent();
    const [, putRate, cost] = summary.replaceAll(",", "").match(/PUTs per second([\d.]+)PUT cost per month\$(\d+)/);
    assert.ok(putRate > 10 && Math.abs(cost / putRate - 12.96) < 0.2, summary);
  });
});

test("page names a lost node and the shards that lack a replica", async (context) => {
  const { page, client, otherNode, coordinator, waitForText } = await openPage(context);
  await createIndex(client);
  await waitForText("#summary", "Healthy nodes3 of 3");
  process.kill(coordinator.pid, "SIGKILL");
  await waitForText("#problems", new RegExp(`${coordinator.name} \\(lost\\): .* its heartbeats stopped`));
  await waitForText("#problems", "(yellow): 1 of 2 replicas");
  await waitForText("#nodes tr:has(.lost)", /had shards: shop \d, \d/);
  const { body: rows } = await new Client({ node: otherNode.url }).cat.recovery({ index, format: "json" });
  assert.deepEqual(
    rows.map((row) => [row.stage, row.target_node]),
    Array(2).fill(["node_left", coordinator.name]),
  );
  await waitForText("#summary", "Healthy nodes2 of 3");
  await waitForText("#indexes tr", /^shopyellow.*3420\d/);
  await page.locator("#shards", { hasText: otherNode.name, hasNotText: coordinator.name }).waitFor();
  await saveScreenshot(page, "lost");
  process.kill(otherNode.pid, "SIGTERM");
  await waitForText("#nodes tr", new RegExp(`^${otherNode.name}stopped`));
});

test("page names a slow node", async (context) => {
  const { page, client, otherNode, waitForText } = await openPage(context);
  await createIndex(client);
  const stallNode = async () => {
    process.kill(otherNode.pid, "SIGSTOP");
    await sleep(350);
    process.kill(otherNode.pid, "SIGCONT");
    await sleep(30);
  };
  const checkPage = async () => {
    await waitForText("#problems", new RegExp(`${otherNode.name} \\(slow\\): .* more slowly than the other nodes`));
    await waitForText("#summary", "Healthy nodes2 of 3");
    await waitForText(`#nodes tr:has(.slow) td:nth-child(5)`, /^0$/);
    await saveScreenshot(page, "slow");
  };
  await generateLoadDuring(client, () => repeatDuring(stallNode, checkPage));
});

test("page without a coordinator lists the indexes and names the store as the cause", async (context) => {
  const { page, client, store, waitForText } = await openPage(context);
  await createIndex(client);
  process.kill(store.pid, "SIGSTOP");
  try {
    await waitForText("#problems", /No coordinator.*the object store has not answered it for \d+ s/);
    await waitForText("#health", "red");
    await waitForText("#summary", "Coordinatornone");
    await waitForText("#indexes tr", /^shopred–+$/);
    await page.locator("#nodes .store_unreachable").nth(2).waitFor();
    await saveScreenshot(page, "no-coordinator");
  } finally {
    process.kill(store.pid, "SIGCONT");
  }
  await waitForText("#indexes tr", /^shopgreen3620\d/);
});

test("page shows no old figure while its node is frozen, and leaves a gap in the plots", async (context) => {
  const { page, openedNode, waitForText } = await openPage(context);
  const plot = "figure:has-text('Writes per second')";
  await page.locator(`${plot} path[d*='L']`).waitFor({ state: "attached" });
  process.kill(openedNode.pid, "SIGSTOP");
  try {
    await waitForText("#error", /No complete answer since .* Cannot load/);
    await waitForText("#health", "unknown");
    await waitForText(`${plot} .legend`, "operations –");
    await saveScreenshot(page, "frozen");
  } finally {
    process.kill(openedNode.pid, "SIGCONT");
  }
  await waitForText(`${plot} .legend`, "operations 0");
  assert.match(await page.locator(`${plot} path`).getAttribute("d"), /^M.*L.*M/);
});

test("scrolled shard table keeps its headings and index names", async (context) => {
  const { page, client, waitForText } = await openPage(context);
  await page.setViewportSize({ width: 420, height: 500 });
  await page.emulateMedia({ colorScheme: "dark" });
  await createIndex(client, 16);
  await waitForText("#shards td:nth-child(2)", "15");
  const offsets = await page.locator(".scroll:has(#shards)").evaluate((container) => {
    container.scrollTo(200, 200);
    const getBounds = (selector) => container.querySelector(selector).getBoundingClientRect();
    const { top, left } = container.getBoundingClientRect();
    const cellOffsets = [getBounds("th:last-child").top - top, getBounds("tr:last-child td").left - left];
    return [container.scrollTop, container.scrollLeft, ...cellOffsets.map(Math.round)];
  });
  await saveScreenshot(page, "scrolled");
  assert.deepEqual(offsets, [200, 200, 1, 1]);
});

test("page of an idle cluster shows every node as healthy", async (context) => {
  const { page, waitForText } = await openPage(context);
  await waitForText("#summary", "Healthy nodes3 of 3");
  await sleep(15_000);
  assert.match(await page.locator("#summary").textContent(), /Healthy nodes3 of 3/);
});

test("page counts no failed item as a write", async (context) => {
  const { client, coordinator, waitForText } = await openPage(context);
  await createIndex(client);
  const updateMissingRow = () =>
    client.bulk({ index, body: [{ update: { _id: "absent" } }, { doc: { title: "hat" } }] });
  await repeatDuring(updateMissingRow, async () => {
    await waitForText("figure:has-text('Writes per second') .legend", /operations 0●\s*requests [1-9]/);
    await waitForText(`#nodes tr:has-text('${coordinator.name}') td:nth-child(7)`, /^0$/);
  });
});

test("page shows no row count that the coordinator does not know", async (context) => {
  const { page, client, waitForText } = await openPage(context);
  await createIndex(client);
  await page.route("**/_freshdex/shards", async (route) => {
    const json = await (await route.fetch()).json();
    Object.assign(json.shards[0], { row_count: 0, has_unknown_sizes: true });
    await route.fulfill({ json });
  });
  await waitForText("#indexes tr", /^shopgreen36–––$/);
  await waitForText("#shards tr", /^shop0green.*\d–––––$/);
  await page.unrouteAll({ behavior: "wait" });
});

test("page shows a recovery, and its shard before the green ones", async (context) => {
  const { page, client, waitForText } = await openPage(context);
  await createIndex(client);
  await page.route("**/_freshdex/shards", async (route) => {
    const json = await (await route.fetch()).json();
    const sizes = { done_bytes: 2 ** 30, total_bytes: 3 * 2 ** 30 };
    const recovery = { node: "node-1", stage: "files", ...sizes, elapsed_seconds: 4, remaining_seconds: 8 };
    Object.assign(json.shards[2], { health: "yellow", recoveries: [recovery] });
    await route.fulfill({ json });
  });
  await waitForText("#recoveries tr", "shop2node-1fetching files1.0 GiB3.0 GiB4 s8 s");
  await waitForText("#shards tr:first-child", /^shop2yellow/);
  await saveScreenshot(page, "recovery");
  await page.unrouteAll({ behavior: "wait" });
  await page.locator("#recovery-section").waitFor({ state: "hidden" });
});

test("narrow page shows the whole name of an index", async (context) => {
  const { page, client } = await openPage(context);
  await page.setViewportSize({ width: 500, height: 500 });
  const name = "marketplace_listings_2026_01_replacement";
  await client.indices.create({ index: name });
  const cell = page.locator("#indexes td", { hasText: name });
  await cell.waitFor();
  const isCut = await page.evaluate(() => {
    const { scrollWidth, clientWidth } = document.querySelector("#indexes td");
    return scrollWidth > clientWidth;
  });
  await saveScreenshot(page, "narrow");
  assert.equal(isCut, false);
});

test("page shows that an index is closed", async (context) => {
  const { client, waitForText } = await openPage(context);
  await createIndex(client);
  await client.indices.close({ index });
  // The poll that shows the later index has also seen the closing.
  await client.indices.create({ index: "later" });
  await waitForText("#indexes tr", /^later/);
  await waitForText("#indexes tr", /^shopclosed30/);
  await waitForText("#shards tr", /^shop0closed/);
  await client.indices.open({ index });
  await waitForText("#indexes tr", /^shopgreen36/);
});

test("page does not say that reads fail while they succeed without the store", async (context) => {
  const environment = { FRESHDEX_STORE_GRACE: "5m", FRESHDEX_TRUST_VOTERS: "true" };
  const { page, client, openedNode, store, waitForText } = await openPage(context, environment);
  await createIndex(client);
  await waitForText("#indexes tr", /^shopgreen3620\d/);
  process.kill(store.pid, "SIGSTOP");
  try {
    await waitForText("#problems", /the object store has not answered it for [2-9]\d s/);
    const text = await page.locator("#problems").textContent();
    const { body } = await new Client({ node: openedNode.url, requestTimeout: TIMEOUT_MILLIS }).count({ index });
    assert.equal(body.count, ROW_COUNT);
    assert.doesNotMatch(text, /No coordinator|through this node fail/);
  } finally {
    process.kill(store.pid, "SIGCONT");
  }
});

test("figures stay in view beside the shards of a lost node", async (context) => {
  const { page, client, otherNode, waitForText } = await openPage(context);
  for (let number = 0; number < 30; number++) {
    await client.indices.create({ index: `marketplace-${number}`, body: { settings: { number_of_shards: 3 } } });
  }
  await client.cluster.health({ wait_for_status: "green" });
  process.kill(otherNode.pid, "SIGKILL");
  await waitForText("#nodes tr:has(.lost)", "had shards");
  const container = page.locator(".scroll:has(#nodes)");
  assert.equal(await container.evaluate(({ scrollWidth, clientWidth }) => scrollWidth - clientWidth), 0);
});

test("key with index patterns gets a new sign-in", async (context) => {
  const [adminSecret, tenantSecret] = ["admin-0123456789abcdef", "tenant-0123456789abcdef"];
  const keys = `admin:${adminSecret},read[shop-*]:${tenantSecret}`;
  const { nodes } = await startCluster(context, {
    environment: { FRESHDEX_API_KEYS: keys, FRESHDEX_API_KEY: adminSecret },
  });
  const fetchPage = (secret) => {
    const headers = { Accept: "text/html", Authorization: `Basic ${btoa(`operator:${secret}`)}` };
    return fetch(`${nodes.get("node-0").url}/_freshdex/`, { headers });
  };
  assert.equal((await fetchPage(adminSecret)).status, 200);
  const response = await fetchPage(tenantSecret);
  assert.equal(response.status, 401);
  assert.match(response.headers.get("WWW-Authenticate"), /^Basic/);
});
