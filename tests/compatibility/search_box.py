"""Seeded searches of a search box: typos, unfinished words, several fields, and highlighting."""

from documents import TEXT_FIELDS, DocumentGenerator
from servers import Json


class SearchBoxGenerator(DocumentGenerator):
    def draw_typed_text(self) -> str:
        text = self.draw_text(3)
        index = self.random.randrange(len(text))
        head, tail = text[:index], text[index:]
        typed: str = self.draw_choice(text, head + "x" + tail, head + tail[1:], head + tail[1::-1] + tail[2:])
        return typed

    def draw_search_box_query(self) -> Json:
        field = self.random.choice(TEXT_FIELDS)
        fields = self.draw_choice(["title^2", "body"], ["title", "all_text^0.5", "body"])
        operator = self.draw_choice({}, {}, {"operator": "and"}, {"minimum_should_match": "70%"})
        # Difference "Expanded terms": `max_expansions` is never reached.
        fuzzy = {
            "query": self.draw_typed_text(),
            "fuzziness": self.draw_choice("AUTO", "AUTO:4,8", 1, "2"),
            "max_expansions": 200,
        }
        fuzzy |= self.draw_options(0.3, prefix_length=self.draw_choice(1, 2), fuzzy_transpositions=False)
        text = self.draw_text(2)
        unfinished = {"query": text[: max(1, len(text) - self.random.randint(0, 3))]}
        cross_fields = {"query": self.draw_text(3), "type": "cross_fields"} | self.draw_options(0.5, tie_breaker=0.3)
        return self.draw_choice(
            {"match": {field: fuzzy | operator}},
            {"multi_match": fuzzy | operator | {"fields": fields}},
            {"match_bool_prefix": {field: unfinished | operator}},
            {"multi_match": self.draw_choice(unfinished, fuzzy) | {"fields": fields, "type": "bool_prefix"}},
            {"multi_match": cross_fields | operator | {"fields": fields}},
            # Difference "Score of a phrase prefix".
            {"constant_score": {"filter": {"match_phrase_prefix": {field: unfinished}}}},
            {"constant_score": {"filter": {"multi_match": unfinished | {"fields": fields, "type": "phrase_prefix"}}}},
            {"match_phrase": {field: text}},
        )

    def draw_search_box(self) -> Json:
        # Difference "`highlight`": whole values of fields that are in the source.
        highlight = {"fields": {"title": {}, "bod*": {"pre_tags": ["["], "post_tags": ["]"]}}, "number_of_fragments": 0}
        highlight |= self.draw_options(0.4, encoder="html")
        return {"query": self.draw_search_box_query(), "size": 1000} | self.draw_options(
            0.6, highlight=highlight, _source=["price"]
        )
