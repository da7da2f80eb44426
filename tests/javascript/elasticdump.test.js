// Copies an index with elasticdump: to files and back, and directly between two nodes.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { Client } from "@opensearch-project/opensearch";
import { startCluster } from "./cluster.js";

const ROW_COUNT = 450;
const ELASTICDUMP = join(import.meta.dirname, "node_modules/.bin/elasticdump");

function runElasticdump(type, input, output) {
  return promisify(execFile)(ELASTICDUMP, [`--type=${type}`, `--input=${input}`, `--output=${output}`]);
}

test("elasticdump copies settings, mapping and documents in both directions", async (context) => {
  const { nodes } = await startCluster(context);
  const urls = [...nodes.values()].map((node) => node.url);
  const client = new Client({ nodes: urls });
  const directory = await mkdtemp(join(tmpdir(), "elasticdump-"));
  context.after(() => Promise.all([client.close(), rm(directory, { recursive: true })]));
  const mappings = { properties: { title: { type: "text", store: true }, price: { type: "integer" } } };
  await client.indices.create({ index: "original", body: { settings: { number_of_shards: 5 }, mappings } });
  await client.helpers.bulk({
    datasource: Array.from({ length: ROW_COUNT }, (_, price) => ({ title: `café ${price}`, price })),
    onDocument: ({ price }) => ({ index: { _index: "original", _id: `row/${price}` } }),
  });

  for (const type of ["settings", "mapping", "data"]) {
    const path = join(directory, `${type}.json`);
    await Promise.all([
      runElasticdump(type, `${urls[0]}/original`, path).then(() => runElasticdump(type, path, `${urls[1]}/restored`)),
      runElasticdump(type, `${urls[1]}/original`, `${urls[2]}/copied`),
    ]);
  }

  const describeIndex = async (index) => {
    const { settings, mappings } = (await client.indices.get({ index })).body[index];
    const { body } = await client.search({ index, body: { size: 2 * ROW_COUNT, sort: "price" } });
    const rows = body.hits.hits.map((hit) => [hit._id, hit._source]);
    return { shardCount: settings.index.number_of_shards, mappings, rows };
  };
  const expected = await describeIndex("original");
  assert.equal(expected.rows.length, ROW_COUNT);
  assert.deepEqual(await describeIndex("restored"), expected);
  assert.deepEqual(await describeIndex("copied"), expected);
});
