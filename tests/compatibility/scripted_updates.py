"""Scripted updates: each construct of the Painless subset, its errors, and seeded arithmetic on all numeric types."""

import random
from collections.abc import Iterator

from servers import Json, Request

INDEX_NAME = "scripts"
MAPPING = {
    "dynamic": False,
    "properties": {
        "stock": {"type": "integer"},
        "price": {"type": "double"},
        "tags": {"type": "keyword"},
        "title": {"type": "text"},
        "size": {"properties": {"width": {"type": "integer"}, "unit": {"type": "keyword"}}},
    },
}
NUMBERS = {"stock": 15, "price": 19.99, "zero": 0, "low": -(2**31), "long": 2**62 + 1, "tiny": -2.5e-7}
DOCUMENT = NUMBERS | {
    "tags": ["a", "b"],
    "title": "red é😀 shoe",
    "size": {"width": 3, "unit": "cm", "inner": {"x": 1, "y": 2}},
    "offers": [{"price": 1}, {"price": 2.5}],
    "flag": True,
    "unset": None,
    "huge": 2**70,
}
PARAMS = {"count": 4, "factor": 0.9, "long": 5 * 10**9, "tag": "b", "list": [1, "x"], "map": {"width": 9, "new": [1]}}
# `$` stands for `ctx._source`.
SCRIPTS = r"""
if ($.stock >= params.count) { $.stock -= params.count } else { ctx.op = 'noop' }
if ($.stock >= 100) $.stock = 0; else if ($.flag) ctx.op = "none"; else { ctx.op = 'delete'; }
if ($.stock > 1) if ($.flag && !($.price < 1) || $.absent.x) ctx.op = 'delete';
if ($.flag) { $.r = 1; return; } $.r = 2
ctx.op = 'unknown'
$.r = [ctx.op, ctx._id, ctx._version, ctx._now > 0, ctx['_source']['stock']]
$.stock *= params.factor; $.price *= 2; $.zero += params.long; $.long /= 0.5; $.low--; $.tiny %= 1e-7
$.r = [$.stock++, ++$.stock, $.price--, --$.price, -$.low, - -$.stock, 2 - -1, 010, 3L, 1.1f, 2d, -2147483648]
int i = $.stock; long l = i; double d; boolean b; String s; def x; i *= 1.5; $.r = [i++, i, l, d, b, s, x]
def size = $.size; size.width += 1; Map inner = size.inner; inner.remove('x'); List tags = $.tags; tags[-1] = 'z'
if ($.flag) { def a = 1; $.r = a } def a = 2; $.q = a
$.r = [(int) $.price, (long) 1e30, (int) $.long, (float) $.price, (double) 1.1f, (int) -$.price]
$.r = [Math.max($.stock, 3), Math.min(-0.0, 0.0), Math.abs($.low), Math.floor(-$.price), Math.ceil($.price)]
$.r = [Math.round($.price), Math.round(-2.5), Math.round(0.49999999999999994), Math.round(0.0 / $.zero)]
$.r = '' + $.price + $.tiny + 1e7 + 9999999.0 + 0.001 + 1.1f + $.long + $.flag + $.unset + 1.0 / $.zero
$.title += ' sale'; $.absent += 'x'; $.r = 1 + 2 + 'it\'s' + "\"\\" + 1 + 2
$.r = [$.title.length(), $.title.indexOf('s'), $.title.contains('é'), $.title.startsWith('x'), $.title.endsWith('e')]
$.r = [$.title.compareTo('red'), $.title.compareTo('z'), $.title.isEmpty(), $.title.equals(1), $.price.toString()]
if (!$.tags.contains('c')) { $.tags.add('c') } $.tags.remove($.tags.indexOf(params.tag)); $.tags.addAll(params.list)
$.r = [$.tags.length, $.tags.size(), $.tags.isEmpty(), $.tags.get(1), params.list.contains(1L)]; $.tags.clear()
$.offers[1].price *= 2; $.offers.add(['price': 3, 'tags': new ArrayList(), 'map': new HashMap(), 'none': [:]])
$.size = params.map
$.size.inner = ['z': 1]
$.size.putAll(params.map); $.size.new.add(2); $.r = params.map
$.r = [$.size.put('unit', null), $.size.putIfAbsent('unit', 'm'), $.size.size(), $.size.inner.isEmpty()]
$.size.clear(); $.copy = $.size; $.copy.width = 1
$.renamed = $.remove('title'); $.remove('absent'); $.remove('unset')
$.r = [$.containsKey('unset'), $.containsKey('absent'), $.getOrDefault('absent', 1), $.getOrDefault('unset', 1)]
$.putAll(params.map); $[params.tag] = $.get('huge')
ctx._source = params.map; $.stock = 1
$.clear()
def old = $; ctx._source = params.map; $.price = old.price; if (old.stock < $.width) ctx.op = 'noop'
def map = new HashMap(); ctx._source = map; map.stock = 5
def old = ctx.put('_source', [:]); old.stock++; ctx['_source'] = old
ctx._source = ['old': $, 'count': $.size(), 'is_empty': $.isEmpty()]
def copy = [:]; copy.putAll($); $.r = [$ == copy, copy.equals($), [$].contains(copy), $ == params.map]
ctx._source = $.size; $.inner.remove('x')
ctx._source = null; ctx.op = 'delete'
ctx._source = params; $.r = 1
$.r = [[0.0] == [-0.0], [0.0 / $.zero] == [0.0 / $.zero], [0f].contains(-0f), 0.0 == -0.0 * $.zero]
$.r = [$.absent?.x, $.absent?.size(), $.size?.width, $.unset ?: 'default', $.title ?: 'default']
$.r = [$.stock == 15.0, $.tags == ['a', 'b'], $.size == params.map, $.unset == null, $.title != 1, $.flag == true]
$.r = $.flag ? $.stock > 20 ? 'a' : 'b' : 'c' /* comment */ // comment
$.a = 1999 * ($.flag ? 1 : 0.9) / 100; $.b = $.low * ($.flag ? 1000 : 1L); $.put('c', $.flag ? 0.1f : 1.0)
def x = $.flag ? 1 : 0.5; Map m = $; m.a = $.flag ? 1 : 0.5; m.put('b', $.flag ? 1 : 0.5); $.r = [x, $.flag ? 1 : 0.5]
$.a = (int) ($.flag ? 16777217 : 1f); $.b = Math.abs($.flag ? 16777217 : 1f); $.c = [-($.flag ? 1 : 0.5)]
List l = $.tags; $.a = $.flag ? l.size() : 0.5; $.b = $.flag ? $.tags.size() : 0.5; $.c = $.flag ? params.size() : 0.5
int i; def x; $.a = $.flag ? i++ : 0.5; $.b = $.flag ? (x = 1) : 0.5; $.c = $.flag ? ($.q = 1) : 0.5
$.a = $.flag ? Math.round(1.2) : 0.5; $.b = $.flag ? 1 : $.stock * 0.5; $.c = $.flag ? (int) $.price : -1 / 2f
String s; String t; t += $.unset; $.r = [s + 1, 1 + s + 2, t]
$.stock = null; $.price = '12'; $.tags = 7; $.r = 0.0 / $.zero
for (offer in $.offers) { if (offer.price == 1) { offer.price -= params.count; break } }
for (int i = 0, n = $.offers.size(); i < n; i++) if (i > 0) $.offers[i].price *= 2; else $.zero++;
int i = 0; while (i < 5) { if (++i == 2) continue; for (String tag : $.tags) { if (i > 3) break; $.title += tag + i } }
int i = 9; do { $.stock++; if (i-- > 7) continue; $.zero++ } while (i > 5); while (i-- > 0); $.r = i
for (def tag : $.tags) { if (tag == 'a') $.tags.remove(0); }
for (def tag : $.tags) { $.tags.add(tag) }
for (def tag : $.absent) { $.r = tag }
int f(int n) { return n < 2 ? 1 : n * f(n - 1) } void set(Map m, double x) { m.r = x } set($, f(params.count))
def f(def x) { x + 1 } long f(long x, long y) { if (x > y) return x; return y } $.r = [f('a'), f(1, params.long)]
$.r = [$.tags.removeIf(tag -> tag == params.tag), $.offers.removeIf(o -> { def p = o.price; return p > 9 })]
def l = $.tags; $.r = [l.containsAll(['a']), l.removeAll(['a']), l.retainAll(['b']), l.set(0, 'x')]; l.add(0, 'y')
$.offers.sort((a, b) -> Double.compare(b.price, a.price)); Collections.reverse($.tags); $.tags.replaceAll(t -> t + t)
def l = new ArrayList([3, 1, 2]); Collections.sort(l); $.r = [l, l.subList(0, 2), Collections.max(l), l.join('-')]
$.size.entrySet().removeIf(e -> e.value == 'cm'); for (e in $.size.inner.entrySet()) e.setValue(e.getKey() + e.value)
$.keySet().removeIf(key -> key.startsWith('t')); $.values().removeIf(value -> value == null); $.keySet().remove('low')
params.map.forEach((key, value) -> { $.size[key] = value }); $.r = [$.size.containsValue(9), new HashMap($.size)]
for (key in params.map.keySet()) { if ($.size[key] != params.map[key]) $.size[key] = params.map[key]; }
$.computeIfAbsent('r', key -> []).add(1); $.merge('stock', 2, (a, b) -> a * b); $.compute('zero', (key, old) -> null)
$.r = $.offers.stream().filter(o -> o.price > 1).map(o -> o.price).collect(Collectors.toList())
$.r = [$.offers.stream().mapToDouble(o -> o.price).sum(), $.offers.stream().mapToDouble(o -> o.price).min().orElse(0)]
$.r = [$.tags.stream().anyMatch(t -> t == 'a'), $.tags.stream().count(), $.tags.stream().findFirst().get()]
$.tags.addAll(['c', 'a']); $.tags = $.tags.stream().distinct().sorted().skip(1).limit(5).collect(Collectors.toList())
$.r = [$.offers.find(o -> o.price > 1), $.tags.findAll(t -> t != 'a'), $.tags.collect(t -> t + 1), [1, 2].sum()]
$.r = [$.tags instanceof List, $.stock instanceof Long, $.price instanceof Number, $.unset instanceof Map, $.tags.empty]
$.r = [$.title.substring(4, 7), $.title.toUpperCase(), ' a '.trim(), $.title.replace('e', 'ee'), $.title.hashCode()]
$.r = [Integer.parseInt('-12'), Double.parseDouble('1e3'), $.price.intValue(), String.valueOf(1.5), Long.MAX_VALUE]
$.r = [Math.sqrt($.stock), Math.pow(2, 10), Math.signum($.tiny), String.join('+', $.tags), 'a,'.splitOnToken(',')[1]]
def m = $.size.inner; for (e in new ArrayList(m.entrySet())) { m.remove(e.key); m[e.key.toUpperCase()] = e.value }
def m = $.size.inner; def e = new ArrayList(m.entrySet())[0]; m.x = 7; m.clear(); $.r = [e.setValue(5), e.value]
def m = $.size.inner; def n = ['y': 2, 'x': 1]; $.r = [m.keySet().equals(n.keySet()), m.entrySet() == n.entrySet()]
$.r = $.size.keySet(); $.q = $.tags.subList(0, 1); $.size.remove('unit'); $.tags[0] = 'z'
def m = $.size.inner; $.r = []; for (v in m.values()) { m.y = v+9; $.r.add(v) } m.keySet().removeIf(k -> m.size() > 1)
def first = $.offers.stream().findFirst(); $.r = [first.map(o -> o.absent).orElse(99), first.map(o -> o.price).get()]
$.r = [[].stream().mapToDouble(x -> x).average().orElse(1) / 2, [].stream().mapToLong(x -> x).max().orElse($.low) * 2]
def r = []; [1, 1, 2].stream().filter(x -> !r.contains(x)).forEach(x -> r.add(x)); $.r = r
def r = []; $.q = $.tags.stream().map(t -> r.add(t)).findFirst().get(); $.r = r
Double d = $.price; $.q = d; $.p = (Integer) $.price; $.r = [Double.toString($.stock), Float.compare(1e9f, 1000000001)]
$.r = ['ΟΔΟΣ'.equalsIgnoreCase('οδοσ'), 'a,b'.splitOnToken(',') instanceof List, $.tags.each(t -> t)]
def m = ['q': 1, 'b': 2, 'a': 3]; m.merge('A', 4, (x, y) -> x); m.Q = 5; $.r = [new ArrayList(m.keySet()), '' + m]
def m = [:]; for (int i = 0; i < 99; i++) { m['k' + i * 7] = i; m.remove('k' + i * 3) } $.r = new ArrayList(m.values())
$.r = [params.map.toString(), new HashMap($.size).toString()]
def m = ['a': 1, 'b': 2]; for (key in m.keySet()) { m.remove(key) } $.r = m
def m = ['a': 1, 'b': 2]; for (key in m.keySet()) { if (key == 'b') { m.remove(key) } } $.r = m
def m = ['a': 1]; m.forEach((key, value) -> m.put('b', value)); $.r = m
def m = [:]; $.r = m.computeIfAbsent('a', key -> m.put('b', 1))
Double d = $.stock; $.r = d
Long l = $.unset; l = $.stock; $.r = l
$.r = Long.parseLong($.title)
$.r = [].stream().findFirst().get()
break
$.stock = 'many'
$.stock = params.long
$.size = 1
$.price = 1.0 / $.zero
$._id = 1
$.absent += 1
$.absent.x = 1
$.absent.add(1)
if ($.absent > 1) { $.r = 1 }
if ($.stock) { $.r = 1 }
$.stock += 'x'
$.r = $.title < 'a'
$.r = $.stock / $.zero
$.r = $.tags[2]
$.tags.remove($.tags.indexOf('absent'))
$.r = $.stock.x
$.title.add(1)
int i = $.price; $.r = i
params.count = 1
$.stock
$.stock -
$.r = unknown
$.r = 2147483648
$.tags.unknown()
def a = 1; def a = 2
1 = 2
""".strip().splitlines()
OPERANDS = [*(f"$.{name}" for name in NUMBERS), "params.count", "params.factor", "params.long"]
LITERALS = ["1", "7", "-3", "2147483647", "9000000000L", "0.1", "2.5f", "1e300"]
UPDATE_PATH = f"/{INDEX_NAME}/_update"


def create_script(source: str) -> Json:
    return {"source": source.replace("$", "ctx._source"), "lang": "painless", "params": PARAMS}


def list_option_requests() -> Iterator[Request]:
    increment = create_script("$.stock += params.count; $.r = ctx.op")
    for key, options in enumerate([{}, {"scripted_upsert": True}]):
        body = {"script": increment, "_source": True} | options
        yield Request("POST", f"{UPDATE_PATH}/upsert-{key}", body)
        yield from [Request("POST", f"{UPDATE_PATH}/upsert-{key}", body | {"upsert": DOCUMENT})] * 2
    for source in ["ctx.op = 'none'", "ctx.op = 'delete'", "$.absent.x = 1", "$.stock = 'many'"]:
        body = {"script": create_script(source), "scripted_upsert": True, "upsert": {}, "_source": True}
        yield Request("POST", f"{UPDATE_PATH}/absent", body)
    for query in ["_source=stock,size.w*", "_source_excludes=size.inner,t*", "_source=false", "retry_on_conflict=3"]:
        yield Request("POST", f"{UPDATE_PATH}/upsert-0?{query}", {"script": "ctx._source.stock++"})
        yield from [Request("POST", f"{UPDATE_PATH}/upsert-0?{query}", {"doc": {"size": {"width": len(query)}}})] * 2
    yield Request("POST", f"{UPDATE_PATH}/upsert-0?if_seq_no=99999999&if_primary_term=1", {"script": increment})
    invalid_options: list[Json] = [{"doc": {}}, {"doc_as_upsert": True}]
    for invalid in invalid_options:
        yield Request("POST", f"{UPDATE_PATH}/upsert-0", {"script": increment} | invalid)


class ScriptGenerator:
    def __init__(self, generator: random.Random) -> None:
        self.random = generator

    def draw_number(self, depth: int) -> str:
        if depth == 0:
            return self.random.choice(OPERANDS)
        left = self.draw_number(depth - 1)
        right = self.random.choice([self.draw_number(self.random.randrange(depth)), self.random.choice(LITERALS)])
        if self.random.random() < 0.25:
            right = f"({self.random.choice(['', '!'])}$.flag ? {right} : {self.random.choice(LITERALS)})"
        operator = self.random.choice("+-*/%")
        cast = self.random.choice(["", "", "-", "(int) ", "(long) ", "(float) ", "(double) ", "Math.round"])
        return self.random.choice([f"{left} {operator} {right}", f"{cast}({left} {operator} {right})"])

    def draw_script(self) -> str:
        target = self.random.choice(["zero", "low", "long", "tiny"])
        assignment = f"$.{target} {self.random.choice(['', *'+-*/%'])}= {self.draw_number(2)}"
        comparison = self.random.choice(["<", "<=", "==", "!=", ">", ">="])
        condition = f"{self.draw_number(1)} {comparison} {self.draw_number(1)}"
        return f"{assignment}; $.r = [{self.draw_number(3)}, {condition}, '' + ({self.draw_number(2)})]"

    def list_requests(self, random_script_count: int) -> Iterator[Request]:
        yield Request("PUT", f"/{INDEX_NAME}", {"settings": {"number_of_shards": 2}, "mappings": MAPPING})
        random_scripts = [self.draw_script() for _ in range(random_script_count)]
        for key, source in enumerate(SCRIPTS + random_scripts):
            lines = [{"update": {"_id": key, "_source": True}}, {"script": create_script(source)}]
            yield Request("POST", f"/{INDEX_NAME}/_bulk", [{"index": {"_id": key}}, DOCUMENT, *lines])
        yield from list_option_requests()
        yield Request("POST", f"/{INDEX_NAME}/_refresh")
        names = ["stock", "price", "tags", "size.width", "size.unit"]
        aggregations = {name: {"terms": {"field": name, "size": 100}} for name in names}
        for query in [{"match_all": {}}, {"match": {"title": "sale"}}, {"match": {"title": "shoe"}}]:
            yield Request("POST", f"/{INDEX_NAME}/_search", {"size": 0, "query": query, "aggs": aggregations})
