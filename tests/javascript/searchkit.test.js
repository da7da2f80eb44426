// Runs Searchkit, unmodified and with its default query, against three nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@opensearch-project/opensearch";
import searchkit from "searchkit";
import { startCluster } from "./cluster.js";

const Searchkit = searchkit.default ?? searchkit;
const index = "shop";

test("Searchkit finds typos and unfinished words, with facets and highlighting", async (context) => {
  const { nodes } = await startCluster(context);
  const [{ url }] = nodes.values();
  const client = new Client({ node: url });
  context.after(() => client.close());
  await client.indices.create({ index, body: { settings: { number_of_shards: 4 } } });
  const datasource = Array.from({ length: 30 }, (_, price) => ({
    title: price % 2 ? "Running shoes" : "Leather boots",
    description: price % 2 ? "They are light. Made for running on roads. Machine washable." : "They are warm.",
    brand: ["Acme", "Blue Peak", "Corvo"][price % 3],
    price,
  }));
  await client.helpers.bulk({ datasource, onDocument: ({ price }) => ({ index: { _index: index, _id: `${price}` } }) });
  const shop = new Searchkit({
    connection: { host: url },
    search_settings: {
      search_attributes: [{ field: "title", weight: 3 }, "description", "brand.keyword"],
      result_attributes: ["title", "price"],
      highlight_attributes: ["title"],
      snippet_attributes: ["description:30"],
      facet_attributes: [
        { attribute: "brand", field: "brand.keyword", type: "string" },
        { attribute: "price", field: "price", type: "numeric" },
      ],
    },
  });
  const searchShop = async (params) =>
    (await shop.handleInstantSearchRequests([{ indexName: index, params }])).results[0];

  const tags = { highlightPreTag: "<b>", highlightPostTag: "</b>" };
  const result = await searchShop({ query: "runnign sho", facets: ["brand", "price"], ...tags });
  assert.equal(result.nbHits, 15);
  assert.deepEqual(result.facets.brand, { Acme: 5, "Blue Peak": 5, Corvo: 5 });
  assert.equal(result.facets_stats.price.max, 29);
  assert.equal(result.hits[0]._highlightResult.title.value, "<b>Running</b> <b>shoes</b>");
  assert.match(JSON.stringify(result.hits[0]._snippetResult.description), /"Made for <b>running<\/b> on roads."/);

  const refined = await searchShop({ query: "lether", facetFilters: [["brand:Acme"]], numericFilters: ["price>=10"] });
  assert.deepEqual(refined.hits.map((hit) => hit.price).sort(), [12, 18, 24]);
  const { facetHits } = await searchShop({ query: "", facetName: "brand", facetQuery: "pea" });
  assert.deepEqual(
    facetHits.map((hit) => [hit.value, hit.count]),
    [["Blue Peak", 10]],
  );
});
