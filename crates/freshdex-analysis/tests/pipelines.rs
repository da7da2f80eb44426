//! The stored output of pipelines, and their limits.

use freshdex_analysis::{
    AnalysisError, AnalysisSettings, Analyzer, ParameterValue, TextAnalyzer, compute_work_limit,
    encode_term,
};
use rand::prelude::*;
use serde_json::{Value, json};
use xxhash_rust::xxh3::Xxh3;

#[rustfmt::skip]
const STEMMERS: &[&str] = &[
    "czech", "danish", "dutch", "english", "finnish", "french", "german", "hungarian", "italian", "light_french",
    "light_german", "light_italian", "light_portuguese", "light_spanish", "minimal_english", "minimal_french",
    "minimal_german", "norwegian", "porter2", "portuguese", "romanian", "russian", "spanish", "swedish", "turkish",
];
const FRAGMENTS: &str = "the| | | | |new york|tv|ny|Wi-Fi|l'|'s|SD|500|é|ß|İ|Ⱥ|ﬃ|東京|ｶﾞ|👍|\u{301}|\u{200d}|_|-|/|&|&amp;|&#x41;|<b>|<|>\
                         |</|<p a=\"|\"|<!--|<![CDATA[|]]>|<script>|<?|\0|\r\n|aaaa|running|rad|helm";

fn create_settings(analysis: &Value) -> Result<AnalysisSettings, AnalysisError> {
    let convert_scalar = |value: &Value| value.as_str().map_or(value.to_string(), str::to_owned);
    let mut changes = Vec::new();
    for (section, definitions) in analysis.as_object().unwrap() {
        for (name, parameters) in definitions.as_object().unwrap() {
            for (key, value) in parameters.as_object().unwrap() {
                let value = match value {
                    Value::Array(list) => {
                        ParameterValue::List(list.iter().map(convert_scalar).collect())
                    }
                    _ => ParameterValue::Text(convert_scalar(value)),
                };
                changes.push((format!("{section}.{name}.{key}"), value));
            }
        }
    }
    AnalysisSettings::default().apply_changes(
        changes
            .iter()
            .map(|(key, value)| (key.as_str(), Some(value.clone()))),
    )
}

/// Returns settings with a definition of every type of component, and without an analyzer.
fn define_components() -> Value {
    let synonyms = [
        "tv, telly",
        "ny, new york, big apple",
        "running => go by foot",
    ];
    let mut analysis = json!({
        "char_filter": {
            "html": {"type": "html_strip"},
            "mapping": {"type": "mapping", "mappings": ["& => and", "- =>", "ß => ss", "👍 => +"]},
            "pattern": {"type": "pattern_replace", "pattern": r"(?<=\d)(\w?)", "replacement": " $1$1"},
        },
        "tokenizer": {
            "short": {"type": "standard", "max_token_length": 4},
            "edge": {"type": "edge_ngram", "max_gram": 5, "token_chars": ["letter"]},
            "group": {"type": "pattern", "pattern": r"(?=(\S+))", "group": 1},
            "char_group": {"type": "char_group", "tokenize_on_chars": ["whitespace", "-"]},
        },
        "filter": {
            "folding": {"type": "asciifolding", "preserve_original": true},
            "turkish": {"type": "lowercase", "language": "turkish"},
            "elision": {"type": "elision", "articles": ["l"]},
            "length": {"type": "length", "min": 3},
            "limit": {"type": "limit", "max_token_count": 5},
            "truncate": {"type": "truncate", "length": 3},
            "marker": {"type": "keyword_marker", "keywords_pattern": ".*ing"},
            "override": {"type": "stemmer_override", "rules": ["tv => television"]},
            "back": {"type": "edge_ngram", "max_gram": 6, "side": "back", "preserve_original": true},
            "triples": {"type": "shingle", "max_shingle_size": 3, "filler_token": "<gap>"},
            "replace": {"type": "pattern_replace", "pattern": "(a|e)*", "replacement": "$1"},
            "capture": {"type": "pattern_capture", "patterns": [r"(\d+)", r"(\p{Lu})(.)"]},
            "parts": {"type": "word_delimiter", "catenate_words": true, "preserve_original": true},
            "graph_parts": {"type": "word_delimiter_graph", "catenate_all": true, "catenate_numbers": true},
            "synonyms": {"type": "synonym", "synonyms": synonyms, "lenient": true},
            "graph_synonyms": {"type": "synonym_graph", "synonyms": synonyms, "lenient": true},
            "bigrams": {"type": "cjk_bigram", "output_unigrams": true},
            "compounds": {"type": "dictionary_decompounder", "word_list": ["rad", "helm", "aa", "aaa"]},
        },
    });
    let filters = "lowercase uppercase trim reverse apostrophe decimal_digit cjk_width german_normalization stop unique \
                   remove_duplicates keyword_repeat flatten_graph ngram snowball";
    for (section, names) in [
        (
            "tokenizer",
            "standard whitespace keyword lowercase ngram pattern path_hierarchy",
        ),
        ("filter", filters),
    ] {
        (names.split_whitespace()).for_each(|name| analysis[section][name] = json!({"type": name}));
    }
    analysis
}

/// A generator that does not depend on a library's version.
struct Sequence(u64);

impl Sequence {
    fn choose_element<T: Clone>(&mut self, elements: &[T]) -> T {
        self.0 += 1;
        elements[xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes()) as usize % elements.len()]
            .clone()
    }

    fn choose_elements<T: Clone>(&mut self, elements: &[T], counts: &[usize]) -> Vec<T> {
        (0..self.choose_element(counts))
            .map(|_| self.choose_element(elements))
            .collect()
    }
}

/// Passes random analyzers, which have the name `random`, and texts to `visit`.
fn visit_random_cases(seed: u64, mut visit: impl FnMut(&AnalysisSettings, &str)) {
    let mut sequence = Sequence(seed << 32);
    let mut analysis = define_components();
    let [char_filters, tokenizers, filters] = ["char_filter", "tokenizer", "filter"]
        .map(|section| Vec::from_iter(analysis[section].as_object().unwrap().keys().cloned()));
    let fragments = Vec::from_iter(FRAGMENTS.split('|'));
    for _ in 0..600 {
        analysis["analyzer"]["random"] = json!({
            "char_filter": sequence.choose_elements(&char_filters, &[0, 0, 1, 2]),
            "tokenizer": sequence.choose_element(&tokenizers),
            "filter": sequence.choose_elements(&filters, &[0, 1, 1, 2, 3, 5]),
        });
        match create_settings(&analysis) {
            Ok(settings) => (0..30).for_each(|_| {
                visit(
                    &settings,
                    &sequence
                        .choose_elements(&fragments, &[0, 1, 2, 8, 30])
                        .concat(),
                )
            }),
            Err(error) => assert!(
                error.0.contains("cannot be used to parse synonyms"),
                "{error}"
            ),
        }
    }
}

fn hash_tokens(hasher: &mut Xxh3, settings: &AnalysisSettings, analyzer: &str, text: &str) {
    let result = settings
        .get_analyzer(analyzer)
        .unwrap()
        .analyze_text(text, |stream| {
            stream.visit_terms(|position, word| {
                hasher.update(&position.to_le_bytes());
                hasher.update(word.text.as_bytes());
            });
            stream.get_used_work() << 32 | u64::from(stream.count_positions())
        });
    hasher.update(&result.unwrap_or(u64::MAX).to_le_bytes());
}

// Stored postings and logged writes depend on the next three hashes. They may change only with `ANALYSIS_VERSION`.

#[test]
fn tokens_and_work_of_random_pipelines_are_stable() {
    let mut hasher = Xxh3::new();
    visit_random_cases(1, |settings, text| {
        hash_tokens(&mut hasher, settings, "random", text);
        let bound = settings
            .get_analyzer("random")
            .unwrap()
            .find_work_bound(text.len());
        hasher.update(&bound.unwrap_or(0).to_le_bytes());
    });
    assert_eq!(hasher.digest(), 5726694732244231715);
}

#[test]
fn tokens_of_every_character_are_stable() {
    let mut analysis = json!({"tokenizer": {"classes": {"type": "pattern", "pattern": r"(?iU)[\p{L}\p{N}]|\p{P}|\b"}}});
    for name in [
        "lowercase",
        "uppercase",
        "asciifolding",
        "decimal_digit",
        "cjk_width",
        "word_delimiter_graph",
    ] {
        analysis["analyzer"][name] = json!({"tokenizer": "whitespace", "filter": [name]});
    }
    for name in ["letter", "digit", "punctuation", "symbol"] {
        analysis["tokenizer"][name] = json!({"type": "char_group", "tokenize_on_chars": [name]});
        analysis["analyzer"][name] = json!({"tokenizer": name});
    }
    analysis["analyzer"]["classes"] = json!({"tokenizer": "classes"});
    analysis["analyzer"]["bigrams"] = json!({"type": "cjk"});
    let settings = create_settings(&analysis).unwrap();
    let mut hasher = Xxh3::new();
    for characters in Vec::from_iter('\0'..='\u{3ffff}').chunks(256) {
        let text: String = characters
            .iter()
            .flat_map(|&character| ['a', character, character, ' '])
            .collect();
        for name in analysis["analyzer"].as_object().unwrap().keys() {
            hash_tokens(&mut hasher, &settings, name, &text);
        }
    }
    assert_eq!(hasher.digest(), 551023257499274107);
}

#[test]
fn stems_and_word_lists_are_stable() {
    let data = concat!(
        include_str!("../data/stop_words.txt"),
        include_str!("../data/html_entities.txt")
    );
    let suffixes = "e s en er es est ung heit keit lich isch ing ed ly ation ement ateur euse ique aux ismo mente ción \
                    ões ità ssa lla kin nsa ksi ais ий ами ость ler nin dır ban nak ern heter ului ilor ové ách";
    let words = Vec::from_iter(data.split_whitespace());
    let endings = [
        &words[..],
        &Vec::from_iter(suffixes.split_whitespace()).repeat(100),
    ]
    .concat();
    let mut sequence = Sequence(0);
    let mut text = data.to_owned();
    for _ in 0..20_000 {
        let (stem, ending) = (
            sequence.choose_elements(&words, &[1, 2]),
            sequence.choose_elements(&endings, &[1, 2]),
        );
        text += &format!(" {}{}", stem.concat(), ending.concat());
    }
    let mut hasher = Xxh3::new();
    for language in STEMMERS {
        let analysis = json!({
            "filter": {"stems": {"type": "stemmer", "language": language}},
            "analyzer": {"stems": {"tokenizer": "whitespace", "filter": ["stems"]}},
        });
        hash_tokens(
            &mut hasher,
            &create_settings(&analysis).unwrap(),
            "stems",
            &text,
        );
    }
    assert_eq!(hasher.digest(), 15262231327855876635);
}

#[test]
fn work_is_within_its_bound_and_offsets_are_within_the_text() {
    let mut bounded_count = 0;
    visit_random_cases(2, |settings, text| {
        let pipeline = settings.get_analyzer("random").unwrap();
        let work = pipeline.analyze_text(text, |stream| stream.get_used_work());
        if let Some(bound) = pipeline.find_work_bound(text.len()) {
            assert!(work.unwrap() <= bound, "{pipeline:?} on {text:?}");
            bounded_count += 1;
        }
        for token in TextAnalyzer::Pipeline(pipeline.clone())
            .list_tokens(text)
            .unwrap_or_default()
        {
            assert!(text.get(token.range).is_some(), "{pipeline:?} on {text:?}");
        }
    });
    assert!(bounded_count > 10_000, "{bounded_count}");
}

#[test]
fn builtin_analyzers_equal_their_pipelines() {
    let mut rng = StdRng::seed_from_u64(1);
    let fragments = Vec::from_iter(FRAGMENTS.split('|'));
    for (name, builtin) in [
        ("standard", Analyzer::Standard),
        ("english", Analyzer::English),
    ] {
        let pipeline = TextAnalyzer::Pipeline(
            AnalysisSettings::default()
                .get_analyzer(name)
                .unwrap()
                .clone(),
        );
        for _ in 0..2000 {
            let text: String = (0..30)
                .map(|_| *fragments.choose(&mut rng).unwrap())
                .collect();
            let [actual, expected] = [&pipeline, &builtin.into()].map(|analyzer| {
                let mut tokens = Vec::new();
                (analyzer.visit_tokens(&text, |position, _, token| {
                    tokens.push((position, token.to_owned()))
                }))
                .unwrap();
                tokens
            });
            assert_eq!(actual, expected, "{text:?}");
        }
    }
}

#[test]
fn expansion_and_backtracking_end_at_the_work_limit() {
    let text = format!("{}!", "a".repeat(200));
    for filters in [
        vec![json!({"type": "pattern_replace", "pattern": "(a+)+$"})],
        vec![json!({"type": "pattern_replace", "pattern": "", "replacement": "x".repeat(100)}); 3],
        vec![json!({"type": "pattern_capture", "patterns": ["(?=(.+))"]}); 3],
        vec![json!({"type": "keyword_repeat"}); 30],
        vec![json!({"type": "ngram", "min_gram": 90, "max_gram": 200}); 2],
    ] {
        let analyzer = json!({"tokenizer": "keyword", "filter": vec!["stage"; filters.len()]});
        let settings = create_settings(
            &json!({"filter": {"stage": filters[0]}, "analyzer": {"slow": analyzer}}),
        )
        .unwrap();
        let pipeline = settings.get_analyzer("slow").unwrap();
        assert_eq!(pipeline.find_work_bound(text.len()), None);
        let error = pipeline.analyze_text(&text, |_| ()).unwrap_err();
        assert!(
            error
                .0
                .contains(&format!("limit of {} work", compute_work_limit(text.len()))),
            "{error}"
        );
    }
}

#[test]
fn invalid_definition_is_refused_with_its_cause() {
    let many_terms = Vec::from_iter((0..3000).map(|number| number.to_string())).join(",");
    for (filter, cause) in [
        (json!({"type": "phonetic"}), "[phonetic] is neither defined"),
        (json!({"min_gram": 1}), "[type] is required"),
        (
            json!({"type": "ngram", "min_gram": 3}),
            "[max_gram] must be an integer from 3",
        ),
        (
            json!({"type": "stop", "stopwords_path": "words.txt"}),
            "send the list inline",
        ),
        (
            json!({"type": "stop", "stopwords": "_basque_"}),
            "[_basque_] is not supported",
        ),
        (
            json!({"type": "stemmer", "language": "lovins"}),
            "found [lovins]",
        ),
        (
            json!({"type": "pattern_replace", "pattern": "(a"}),
            "ends within a group",
        ),
        (
            json!({"type": "pattern_replace", "pattern": "(".repeat(99)}),
            "nested groups",
        ),
        (
            json!({"type": "pattern_replace", "pattern": "(a{999}){999}"}),
            "repetitions expanded",
        ),
        (
            json!({"type": "pattern_replace", "pattern": "a", "replacement": "$1"}),
            "[replacement]",
        ),
        (
            json!({"type": "synonym", "synonyms": ["a => b => c"]}),
            "synonym rule [a => b => c]",
        ),
        (
            json!({"type": "synonym", "synonyms": [many_terms]}),
            "pairs of terms",
        ),
    ] {
        let error = create_settings(&json!({"filter": {"invalid": filter}})).unwrap_err();
        assert!(
            error.0.contains(cause) && error.0.contains("[invalid]"),
            "{error}"
        );
    }
}

#[test]
fn equal_settings_share_their_pipelines() {
    let settings = create_settings(&json!({"analyzer": {"shared": {"type": "german"}}})).unwrap();
    let json = serde_json::to_string(&settings).unwrap();
    assert_eq!(
        json,
        r#"{"version":1,"sections":{"analyzer":{"shared":{"type":"german"}}}}"#
    );
    let decoded: AnalysisSettings = serde_json::from_str(&json).unwrap();
    assert!(std::ptr::eq(
        settings.get_analyzer("shared").unwrap(),
        decoded.get_analyzer("shared").unwrap()
    ));
    let decode_version =
        |version| serde_json::from_str::<AnalysisSettings>(&json.replace('1', version));
    assert_eq!(&decode_version("2").unwrap(), settings.get_latest_version());
    assert!(decode_version("0").is_err() && decode_version("3").is_err());
}

#[test]
fn every_token_has_a_distinct_storable_term() {
    let long_token = "é".repeat(2000);
    let tokens = ["", "\0", "a\0", "a", &long_token, &format!("{long_token}x")]
        .map(|token| encode_term(token).into_owned());
    for (index, term) in tokens.iter().enumerate() {
        assert!(
            (1..=1020).contains(&term.len())
                && !term.contains('\0')
                && !tokens[..index].contains(term)
        );
        assert_eq!(encode_term(term), *term);
    }
}

/// With quadratic time, this would take hours.
#[test]
fn unclosed_tags_are_stripped_in_linear_time() {
    let analyzer = json!({"tokenizer": "keyword", "char_filter": ["html_strip"]});
    let settings = create_settings(&json!({"analyzer": {"html": analyzer}})).unwrap();
    let pipeline = settings.get_analyzer("html").unwrap();
    for tag in ["<a '='", "<a \"=\"", "<a '=' \"=\""] {
        let text = tag.repeat(500_000) + "'\"<>";
        let stripped = pipeline
            .normalize_keyword(&format!("{text}<b c='>'>d"))
            .unwrap()
            .0
            .into_owned();
        assert!(stripped == text + "d", "{tag}");
    }
}

fn define_capture_filter(pattern: &str, analyzer_count: usize) -> Value {
    let analyzer = json!({"tokenizer": "keyword", "filter": ["capture"]});
    let analyzers = (0..analyzer_count).map(|index| (index.to_string(), analyzer.clone()));
    json!({
        "filter": {"capture": {"type": "pattern_capture", "patterns": vec![pattern; 32]}},
        "analyzer": Value::from_iter(analyzers),
    })
}

/// Visiting each character of the ranges would take minutes.
#[test]
fn cases_of_large_ranges_are_folded_quickly() {
    let pattern = format!("(?iu){}", "[\0-\u{10ffff}]".repeat(400));
    create_settings(&define_capture_filter(&pattern, 2)).unwrap();
}

#[test]
fn compiled_patterns_are_limited_unless_they_are_stored() {
    let analysis = define_capture_filter("((?:a{0,1000}){19})", 2);
    let stored = json!({"version": 1, "sections": analysis}).to_string();
    let stored: AnalysisSettings = serde_json::from_str(&stored).unwrap();
    let error = create_settings(&analysis).unwrap_err();
    assert!(error.0.contains("compiled patterns exceed"), "{error}");
    for name in ["0", "1"] {
        stored.get_analyzer(name).unwrap();
    }
}
