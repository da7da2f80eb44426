// End-to-end tests with @opensearch-project/opensearch against three nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@opensearch-project/opensearch";
import { startCluster } from "./cluster.js";

const index = "shop";
const properties = { title: { type: "text" }, brand: { type: "keyword" }, price: { type: "integer" } };

function createProducts(rowCount) {
  return Array.from({ length: rowCount }, (_, price) => ({
    title: price % 2 ? "running shoes" : "leather boots",
    brand: `brand-${price % 3}`,
    price,
    stock: 1,
  }));
}

async function setUpShop(context) {
  const { nodes } = await startCluster(context);
  // Everything else is the client's default: round robin, and retries after a broken connection or 502 to 504.
  const client = new Client({ nodes: [...nodes.values()].map((node) => node.url), compression: "gzip" });
  context.after(() => client.close());
  await client.indices.create({ index, body: { settings: { number_of_shards: 6 }, mappings: { properties } } });
  await client.cluster.health({ wait_for_status: "green" });
  const { body: status } = await client.transport.request({ method: "GET", path: "/_freshdex/shards" });
  const ownerId = status.shards.find((shard) => shard.owner !== status.coordinator).owner;
  const pids = { coordinator: nodes.get(status.coordinator).pid, owner: nodes.get(ownerId).pid };
  return { client, killNode: (role) => process.kill(pids[role], "SIGKILL") };
}

function loadProducts(client, datasource, options) {
  const onDocument = (product) => ({ index: { _index: index, _id: String(product.price) } });
  return client.helpers.bulk({ datasource, onDocument, ...options });
}

test("documents are searchable without a refresh, and errors have their statuses", async (context) => {
  const { client } = await setUpShop(context);
  const droppedStatuses = [];
  const onDrop = (item) => droppedStatuses.push(item.status);
  const result = await loadProducts(client, [...createProducts(100), { price: "many" }], { onDrop });
  assert.deepEqual([result.successful, droppedStatuses], [100, [400]]);
  await client.update({ index, id: "1", body: { doc: { price: 500 } } });
  await client.delete({ index, id: "3" });

  const query = { bool: { must: { match: { title: "shoes" } }, must_not: { range: { price: { gte: 10, lt: 100 } } } } };
  const hits = await client.helpers.search({ index, body: { query, sort: { price: "desc" }, _source: ["price"] } });
  assert.deepEqual(hits, [{ price: 500 }, { price: 9 }, { price: 7 }, { price: 5 }]);

  const searcher = client.helpers.msearch({ flushInterval: 10 });
  const facets = await searcher.search({ index }, { query, aggs: { brands: { terms: { field: "brand", size: 1 } } } });
  await searcher.stop();
  assert.deepEqual(facets.body.aggregations.brands.buckets, [{ key: "brand-1", doc_count: 2 }]);

  assert.equal((await client.exists({ index, id: "3" })).body, false);
  await assert.rejects(client.get({ index, id: "3" }), { statusCode: 404 });
  await assert.rejects(client.create({ index, id: "1", body: {} }), { statusCode: 409 });
  await assert.rejects(client.search({ index, body: { query: { wildcard: {} } } }), { message: /wildcard/ });
});

test("exactly one of two buyers gets the last item", async (context) => {
  const { client, killNode } = await setUpShop(context);
  await loadProducts(client, createProducts(10));
  for (let id = 0; id < 10; id++) {
    const { body: item } = await client.get({ index, id });
    if (id === 5) {
      killNode("coordinator");
    }
    const condition = { if_seq_no: item._seq_no, if_primary_term: item._primary_term };
    const buyItem = (buyer) =>
      client.update({ index, id, ...condition, body: { doc: { stock: 0, buyer } } }, { ignore: [409] });
    const statuses = (await Promise.all([0, 1].map(buyItem))).map((response) => response.statusCode);
    assert.deepEqual(statuses.toSorted(), [200, 409]);
    assert.equal((await client.get({ index, id })).body._source.buyer, statuses.indexOf(200));
  }
});

test("a replayed change feed never moves a row backward", async (context) => {
  const { client, killNode } = await setUpShop(context);
  // The last changes of the keys 0 to 3 are at the positions 40 (a delete), 37, 38 and 39.
  const feed = Array.from({ length: 40 }, (_, offset) => ({ price: offset + 1 }));
  const onDocument = ({ price }) => ({
    [price % 10 ? "index" : "delete"]: { _index: index, _id: price % 4, version: price, version_type: "external" },
  });
  const readPrices = async () =>
    (await client.helpers.search({ index, body: { sort: "_id" } })).map((row) => row.price);
  await client.helpers.bulk({ datasource: feed, onDocument });
  killNode("owner");
  for (let start = 0; start < feed.length; start += 10) {
    const result = await client.helpers.bulk({ datasource: feed.slice(start, start + 10), onDocument });
    assert.deepEqual([result.failed, await readPrices()], [10, [37, 38, 39]]);
  }
});

for (const role of ["owner", "coordinator"]) {
  test(`a bulk load survives the loss of the ${role}`, async (context) => {
    const { client, killNode } = await setUpShop(context);
    const products = createProducts(4000);
    async function* generateProducts() {
      for (const product of products) {
        if (product.price === products.length / 2) {
          killNode(role);
        }
        yield product;
      }
    }
    // Several bulks are in flight when the node dies.
    const result = await loadProducts(client, generateProducts(), { flushBytes: 10_000, concurrency: 4 });
    assert.deepEqual([result.successful, result.failed], [products.length, 0]);
    assert.deepEqual(await client.helpers.search({ index, body: { sort: "price", size: 10_000 } }), products);
    assert.equal((await client.cluster.health({ wait_for_nodes: "2" })).body.number_of_nodes, 2);
  });
}
