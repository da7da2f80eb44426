"""Compares the CPU time of patches of products with 5, 20 and 100 nested variants, including flushes and merges."""

import argparse
import random
import re
from collections.abc import Iterator
from functools import partial

from cpu_measurement import COMPILER_THREAD_PATTERN, CpuMeter, create_option_parser, print_table, run_system
from generated_indexes import GeneratedIndex, load_index, send_bulks, send_request
from nested_searches import PROPERTIES, create_product
from servers import Json, Node, Request

PATCHED_ROW_COUNT = 10_000
SET_STOCK = "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = params.stock } }"


def measure_patches(
    node: Node, variant_count: int, patch_count: int, options: argparse.Namespace
) -> Iterator[tuple[str, float]]:
    index = GeneratedIndex(f"patches-{variant_count}", PROPERTIES, partial(create_product, variant_count=variant_count))
    load_index(node, index, PATCHED_ROW_COUNT, options)

    def create_patch(generator: random.Random, _: int, is_nested: bool) -> list[Json]:
        key, stock = generator.randrange(PATCHED_ROW_COUNT), generator.randrange(1000)
        params = {"sku": f"sku-{key}-{generator.randrange(variant_count)}", "stock": stock}
        body = {"script": {"source": SET_STOCK, "params": params}} if is_nested else {"doc": {"stock": stock}}
        return [{"update": {"_id": str(key), "retry_on_conflict": 10}}, body]

    seeds = random.Random(options.seed)
    for _ in range(options.rounds):
        for is_nested in (False, True):
            meter = CpuMeter(node, COMPILER_THREAD_PATTERN)
            send_bulks(node, index.name, patch_count, partial(create_patch, is_nested=is_nested), seeds.random())
            send_request(node, Request("POST", f"/{index.name}/_flush"))
            kind = "one variant" if is_nested else "the top level"
            yield f"patch of {kind}, {variant_count} variants", meter.read_cpu_seconds(0) / patch_count
    send_request(node, Request("DELETE", f"/{index.name}"))


def measure_system(system: str, options: argparse.Namespace) -> dict[str, list[float]]:
    results: dict[str, list[float]] = {}
    with run_system(system, options) as node:
        samples: list[tuple[str, float]] = []
        for variant_count in (5, 20, 100):
            if re.search(options.features, f"patch, {variant_count} variants"):
                # OpenSearch indexes all variants again for either kind of patch.
                patch_count = options.patches if system == "freshdex" else options.patches // variant_count
                samples += measure_patches(node, variant_count, patch_count, options)
        for name, cpu_seconds in samples:
            results.setdefault(name, []).append(cpu_seconds)
    return results


def main() -> None:
    parser = create_option_parser(__doc__)
    parser.add_argument("--patches", type=int, default=200_000, help="patches per round")
    options = parser.parse_args()
    print_table(options.systems, [measure_system(system, options) for system in options.systems])


if __name__ == "__main__":
    main()
