//! The predefined analyzers, as pipelines of predefined components.

use crate::definition::{Component, PipelineDefinition};
use crate::error::{Result, bail};
use crate::parameters::Parameters;

#[rustfmt::skip]
pub const ANALYZER_NAMES: [&str; 24] = [
    "standard", "simple", "whitespace", "keyword", "stop", "pattern", "snowball", "cjk", "czech", "danish", "dutch",
    "english", "finnish", "french", "german", "hungarian", "italian", "norwegian", "portuguese", "romanian", "russian",
    "spanish", "swedish", "turkish",
];

const ITALIAN_ARTICLES: &str =
    "c,l,all,dall,dell,nell,sull,coll,pell,gl,agl,dagl,degl,negl,sugl,un,m,t,s,v,d";
const DUTCH_STEMS: &str = "fiets=>fiets,bromfiets=>bromfiets,ei=>eier,kind=>kinder";

/// Returns the pipeline of the analyzer type `type_name` with `parameters`.
pub fn define_analyzer(type_name: &str, parameters: &Parameters) -> Result<PipelineDefinition> {
    parameters.check_inline()?;
    let create = Component::from_name;
    let configure = |component: Component, keys: &[&str]| {
        (keys.iter()).fold(component, |component, key| {
            component.copy_parameter(key, parameters, key)
        })
    };
    let create_stop_filter = |language: &str| {
        create("stop")
            .with_parameter("stopwords", &format!("_{language}_"))
            .copy_parameter("stopwords", parameters, "stopwords")
            .copy_parameter("ignore_case", parameters, "stopwords_case")
    };
    let lowercase = create("lowercase");
    let turkish_lowercase = create("lowercase").with_parameter("language", "turkish");
    let mut tokenizer = create("standard");
    let filters = match type_name {
        "standard" => {
            tokenizer = configure(tokenizer, &["max_token_length"]);
            vec![lowercase, create_stop_filter("none")]
        }
        "whitespace" | "keyword" => {
            tokenizer = create(type_name);
            vec![]
        }
        "simple" => {
            tokenizer = create("lowercase");
            vec![]
        }
        "stop" => {
            tokenizer = create("lowercase");
            vec![create_stop_filter("english")]
        }
        "pattern" => {
            tokenizer = configure(create("pattern"), &["pattern", "flags"]);
            let lowercase = parameters.get_flag("lowercase", true)?.then_some(lowercase);
            Vec::from_iter(lowercase.into_iter().chain([create_stop_filter("none")]))
        }
        "snowball" => {
            let language = parameters.find_text("language")?;
            let language = language.or(parameters.find_text("name")?);
            let language = language.unwrap_or("english").to_ascii_lowercase();
            let mut filters = match language.as_str() {
                "english" => vec![
                    create_stemmer("possessive_english"),
                    lowercase,
                    create_stop_filter("english"),
                ],
                "dutch" | "french" | "german" | "german2" => {
                    vec![
                        lowercase,
                        create_stop_filter(language.trim_end_matches('2')),
                    ]
                }
                "turkish" => vec![turkish_lowercase, create_stop_filter("none")],
                _ => vec![lowercase, create_stop_filter("none")],
            };
            filters.push(create("snowball").with_parameter("language", &language));
            filters
        }
        "cjk" => vec![
            create("cjk_width"),
            lowercase,
            create("cjk_bigram"),
            create_stop_filter("cjk"),
        ],
        language if ANALYZER_NAMES.contains(&language) => {
            let elision = create("elision");
            let mut filters = match language {
                "english" => vec![create_stemmer("possessive_english"), lowercase],
                "french" => vec![elision, lowercase],
                "italian" => vec![
                    elision.with_parameter("articles", ITALIAN_ARTICLES),
                    lowercase,
                ],
                "turkish" => vec![create("apostrophe"), turkish_lowercase],
                _ => vec![lowercase],
            };
            filters.push(create_stop_filter(language));
            if parameters.0.contains_key("stem_exclusion") {
                let marker = create("keyword_marker");
                filters.push(marker.copy_parameter("keywords", parameters, "stem_exclusion"));
            }
            filters.extend(match language {
                "dutch" => Some(create("stemmer_override").with_parameter("rules", DUTCH_STEMS)),
                "german" => Some(create("german_normalization")),
                _ => None,
            });
            filters.push(match language {
                "french" | "german" | "italian" | "portuguese" | "spanish" => {
                    create_stemmer(&format!("light_{language}"))
                }
                _ => create_stemmer(language),
            });
            filters
        }
        _ => bail!(
            "it is not defined in the index's settings, and [{type_name:.100}] is none of the supported types {ANALYZER_NAMES:?}"
        ),
    };
    Ok(PipelineDefinition {
        skips_normalization: type_name == "snowball",
        ..PipelineDefinition::new(tokenizer, filters)
    })
}

fn create_stemmer(language: &str) -> Component {
    Component::from_name("stemmer").with_parameter("language", language)
}
