# Request parsing and the HTTP layer

## Problem

A reference write may cost about 16 µs in all. The gateway must parse, validate and encode each item within about
0.5 µs of that, answer 100,000 single-document requests a second, and parse a search in a few µs. It also decides what
enters the WAL, so anything that it accepts must be applicable.

All figures are thread CPU time from `cargo bench -p freshdex-api`: the median of 5 rounds, with the range, on one core
of a 32-core AMD EPYC machine that other builds were using (load average 19 to 47). The same binary varies by up to 1.5x
between runs, so small differences mean nothing. The bodies imitate the reference workload, and the service does nothing.

## Items

| Per item | `serde_json::Value`, parse only | Chosen: parse, validate, route and encode |
|---|---|---|
| Price patch, 300 bytes | 556 ns (546-566) | 239 ns (235-245) |
| Description patch | 586 ns (558-623) | 208 ns (205-213) |
| Full upsert, 128 components with 4 decimals | 5,101 ns (5,004-5,263) | 2,011 ns (1,952-2,026) |
| Full upsert, components with 17 digits | 6,040 ns (5,979-6,108) | 2,587 ns (2,566-2,654) |
| Reference mix | 776 ns (769-784) | 343 ns (320-470) |
| Writing the item's response | | 42 ns (40-43) |

The chosen design is a pull parser that writes each member straight into its shard's buffer. It validates UTF-8 once per
body, finds the end of a string 16 bytes at a time, and allocates per item only for an escape sequence, an array or an
object. Validation calls `extract_field_values`, the function that apply calls, with a sink that discards the values.

I expected `serde_json::Value` to be several times slower than it is. Most of a patch is one long string, which it also
scans quickly. It would still need validation and encoding on top, and it loses the text of numbers, which `_source`
must keep. A serde visitor and simd-json were not built.

Profile of price patches (`perf`; the benchmark's set-up is about 10% of the samples): `read_members` 25%, `parse_bulk`
14%, the action line 17%, `memcmp` for member names 4%, numbers 4%, UTF-8 4%, finding line ends 3%, copying 2%, hashing
the key 2%. The passes over the bytes are about a tenth; the rest is per token. A parser specialized to the bytes of the
usual action line might save 40 ns (an estimate), or 0.25% of a write, so it was not built.

## Vector components

With `fast-float2`, `read_vector` was 57% of the samples of full upserts. The fast path in `json/float.rs` handles
`-d.ddd`: no branch on the sign, eight digits per step, summed in `f64`, and a fallback to the library when the sum is
near the midpoint of two `f32` values, so the result is always correctly rounded. Three alternating runs, medians:

| Per full upsert | `fast-float2` | With the fast path |
|---|---|---|
| 4 decimals | 2,319, 2,489, 3,664 ns | 1,835, 2,723, 2,752 ns |
| 17 digits, as Python prints them | 3,668, 3,606, 4,842 ns | 3,150, 2,877, 3,344 ns |

One of the six pairs is worse. The gain is about 20%, less than the 2x that I expected from the profile. It hardly
matters in the reference mix, with 5% upserts, and is kept for loads and for long vectors.

## Searches

Searches and mappings go through a tree that borrows from the body, because their keys come in any order and every
unknown key must be refused by name. Parsing takes 1.4 µs for a filter query, 1.5 µs for a keyword query with analysis and
5.5 µs for `knn` (2.5, 1.7 and 6.0 µs under the higher load). At 15,000 searches a second that is about 0.03 cores.

## Whole requests

CPU time of a one-thread server, kernel included, over loopback, in two runs:

| Per request | Load average 19 | Load average 47 |
|---|---|---|
| Bulk of 100 | 64 µs | 86 µs |
| The same with `filter_path=errors,items.*.error` | 108 µs; 67 µs when repeated | 77 µs |
| Single patch, 400 connections | 22 µs | 21 µs |
| Get | 11 µs | 10 µs |
| Filter search with 20 hits of 670 bytes | 20 µs | 30 µs |

- `filter_path` skips successful items before they are written. I expected a gain on the server, and none is measurable.
- A get takes one `recvfrom` and one `writev` (`strace -c`). For single patches the kernel has 59% of the server's
  samples, and no function in user space has more than 2.2%. So 100,000 single writes a second need about 2 cores for
  HTTP, and replacing hyper could recover at most two fifths of that. io_uring was not tried.

## Replacing hyper

The figures above have few connections and warm caches. With 4,000 connections a node spent 26 µs per single write in the user
space of its HTTP threads, 8 of them on searches. hyper keeps an 8 KiB read buffer per connection, and builds two header maps
and a body channel per request. `protocol/` reads into a stack buffer and keeps slices of the head. With the scheduler of
[threads.md](threads.md) that took the 26 µs to 21 (one profile each). **I had expected 12:** the misses of the allocator, the
futures and the shared counters remain. The price is 400 lines of framing code with its own tests.

The reference workload did not gain, and a get went only from 45 to 42 µs (one run each). Samples of the HTTP threads:

| µs | Waking this thread and the client | TCP and other kernel time | Parsing, responses and allocation | On the shards |
|---|---|---|---|---|
| Per reference write with its searches | 1.9 | 1.3 | 2.8, of which the bulk's parsing and response about 0.9 | 7 |
| Per get, at 20,000 a second | 13 | 9 | 11 | 9 |

So bulk parsing is at its roofline, and the largest item is the wake-up of an idle virtual CPU for nearly every request. Fewer
threads would save wake-ups at the cost of the tail. io_uring was not tried: it removes neither TCP's work nor the wake-ups.

## A second look, without a gain

Samples of the HTTP threads of three nodes on three cores, at 25,000 reference writes/s over 200,000 rows:

| Shards | Kernel | Generic code of any caller | Allocator | API | Core: JSON and sources | libc | tokio | Gateway and TLS |
|---|---|---|---|---|---|---|---|---|
| 29% | 21% | 14% | 10% | 9% | 6% | 4% | 3% | 4% |

No function of the API or of parsing has more than 1.4%. The largest in user space was mimalloc's `_mi_page_malloc_zero` with 5%, and
the allocator had 8% of all threads' samples. I guessed that it hands out cold blocks, and put a stack of freed blocks per thread and
size (up to 1 KiB) in front of it. Switching it on and off every second within three runs of 110 s changed the median CPU time of
`http` by -3.2%, +2.1% and +1.5%, of `request` by -4.4%, +0.7% and +3.8%, and of `control` by -6.1%, -2.1% and +0.8%. That is no gain
for an allocator's worth of `unsafe`, so it was discarded.

## Isolation and bounds

These follow from reasoning and have functional tests; their effect on tail latency was not measured.

- Bodies above 128 KiB, about 0.1 ms of the reference mix, are parsed on worker threads, on at most half of the cores.
  Reference bulks are below that size and never change threads.
- A body reserves its declared length before it is read. A refused body is read and discarded: closing the socket would
  turn a definite 429 into an unknown outcome for a client that is still sending.
- A connection is not read while its request runs, so a client that disconnects cannot abandon a commit.
- Two mistakes were found in review. Action lines and `upsert` values were parsed into a tree before any size check, so a
  100 MiB line could take more than a gigabyte. And nearly every gzip body went to the workers, where a small search
  waited behind large bulks; a small body now takes its first 128 KiB step inline.

## Dotted keys

OpenSearch stores `"size.width"` beside `"size"` and matches both values. One member per spelling would reproduce that,
but would give every nested field several sources. Refusing dotted keys would refuse ordinary files. The gateway nests
them instead, in a second pass that only such documents pay for. Each field then has one location, and since a leaf
never accepts an object, the merge of two valid values is valid.

## Comparison with OpenSearch 3.5

A one-off script sent 3,000 generated searches to one shard of 150 rows on both systems, and compared statuses, counts,
sorted hits, sources and aggregations. 171 differed. Three of my assumptions were wrong:

- A `scaled_float` operand is rounded like a stored value. I had compared exactly.
- `minimum_should_match` is ignored when a `bool` has only `must_not`.
- A `_source` filter drops an array element that it leaves empty, but keeps an emptied member.

With those fixed and a new seed, 25 of 3,000 differed: 14 in `sum_other_doc_count` with `min_doc_count`, 7 in `stats` on
a boolean, and 4 counts of `exists` on a text field, where OpenSearch's own `size: 0` count disagrees with its hits and
ours agrees with them. Of 600 scored queries, 10 on a boolean differed. Of 600 single-document requests, 185 differed in
`_version`, which restarts after a delete, and 3 had a value that only Freshdex accepts (`"TRUE"`, `" 5"` as a date).
