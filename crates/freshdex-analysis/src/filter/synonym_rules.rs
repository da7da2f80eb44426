//! Parses synonym rules in Solr's format into a trie of tokens.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};

use super::{FilterKind, compile_filter};
use crate::characters::trim_rule;
use crate::definition::Component;
use crate::error::{Result, bail};
use crate::parameters::{ParameterValue, Parameters};
use crate::pipeline::Pipeline;
use crate::token::{Token, TokenStream};
use crate::work::{STEP_WORK, SizeBound, WorkBudget};

/// The work of adding one phrase to the outputs of another.
const PAIR_WORK: usize = 32;

/// The tokens of one term of a rule. There is at least one.
pub type Phrase = Arc<[String]>;

/// A sequence of input tokens, with what replaces it.
#[derive(Default)]
pub struct TrieNode {
    children: HashMap<String, usize>,
    /// Indexes of [`SynonymRules::phrases`], in the order of the rules.
    outputs: Vec<u32>,
    pub keeps_original: bool,
}

pub struct SynonymRules {
    /// The root is the first.
    nodes: Vec<TrieNode>,
    /// Without duplicates.
    phrases: Vec<Phrase>,
    max_input_length: usize,
    /// The most tokens, and the most bytes, in the outputs of one node.
    max_output_size: (usize, usize),
}

impl SynonymRules {
    /// The terms of the rules are analyzed by the stages of `preceding`.
    pub fn parse_parameters(
        parameters: &Parameters,
        preceding: &Pipeline,
        budget: &mut WorkBudget,
    ) -> Result<Self> {
        parameters.check_absent(&["synonym_analyzer"])?;
        if let Some(format) = parameters
            .find_text("format")?
            .filter(|format| format.eq_ignore_ascii_case("wordnet"))
        {
            bail!("[format] must be solr, found [{format}]");
        }
        let texts = match parameters.0.get("synonyms") {
            Some(ParameterValue::Text(text)) => vec![text.as_str()],
            _ => parameters.get_list("synonyms")?,
        };
        let expands = parameters.get_flag("expand", true)?;
        let is_lenient = parameters.get_flag("lenient", false)?;
        let mut builder = RuleBuilder {
            rules: Self {
                nodes: vec![TrieNode::default()],
                phrases: Vec::new(),
                max_input_length: 0,
                max_output_size: (0, 0),
            },
            analyzer: create_rule_analyzer(preceding, budget)?,
            phrase_indexes: HashMap::default(),
            pairs: HashSet::default(),
            budget,
        };
        for rule in texts.iter().flat_map(|text| text.lines()) {
            if trim_rule(rule).is_empty() || rule.starts_with('#') {
                continue;
            }
            match builder.add_rule(rule, expands) {
                Err(_) if builder.budget.used > builder.budget.limit => bail!(
                    "with rule [{rule:.100}], the rules exceed the limit of about {} pairs of terms",
                    builder.budget.limit as usize / PAIR_WORK
                ),
                Err(error) if !is_lenient => return Err(error.add_context("synonym rule", rule)),
                _ => {}
            }
        }
        let mut rules = builder.rules;
        let (mut token_count, mut size_bytes) = (0, 0);
        for node in &rules.nodes {
            let words = rules.list_outputs(node).flatten();
            token_count = words.clone().count().max(token_count);
            size_bytes = words.map(String::len).sum::<usize>().max(size_bytes);
        }
        rules.max_output_size = (token_count, size_bytes);
        Ok(rules)
    }

    #[inline]
    pub fn list_outputs<'a>(
        &'a self,
        node: &'a TrieNode,
    ) -> impl Iterator<Item = &'a [String]> + Clone {
        (node.outputs.iter()).map(|&index| &*self.phrases[index as usize])
    }

    #[inline]
    pub fn find_output(&self, node: &TrieNode, position: usize) -> Option<&[String]> {
        Some(&self.phrases[*node.outputs.get(position)? as usize])
    }

    /// Returns the length and the node of the longest rule input that `tokens` starts with.
    #[inline]
    pub fn find_longest_match(
        &self,
        tokens: &[Token],
        stream: &mut TokenStream,
    ) -> Result<Option<(usize, &TrieNode)>> {
        let mut node = &self.nodes[0];
        let mut longest = None;
        for (length, token) in (1..=self.max_input_length).zip(tokens) {
            stream
                .budget
                .charge_work(STEP_WORK * (1 + token.get_text_range().len()))?;
            let Some(&index) = node.children.get(stream.get_text(token)) else {
                break;
            };
            node = &self.nodes[index];
            if !node.outputs.is_empty() {
                longest = Some((length, node));
            }
        }
        Ok(longest)
    }

    pub fn bound_output(&self, input: SizeBound) -> SizeBound {
        let (token_count, size_bytes) = self.max_output_size;
        (input
            .extend_tokens(size_bytes)
            .scale_size(1.0 + token_count as f64, 1.0))
        .add_steps((input.token_count + input.size_bytes) * self.max_input_length as f64)
    }
}

/// Returns the stages of `preceding` that give a term one sequence of tokens.
fn create_rule_analyzer(preceding: &Pipeline, budget: &mut WorkBudget) -> Result<Pipeline> {
    let mut analyzer = preceding.clone();
    analyzer
        .filters
        .retain(|(_, filter)| filter.get_kind() != FilterKind::Expanding);
    for (component, filter) in &mut analyzer.filters {
        if filter.get_kind() >= FilterKind::Splitting {
            bail!(
                "Token filter [{:.100}] cannot be used to parse synonyms; put it after the synonyms",
                component.name
            );
        }
        // Without `preserve_original`.
        if component.get_type()? == "asciifolding" {
            *filter = compile_filter(&Component::from_name("asciifolding"), preceding, budget)?;
        }
    }
    Ok(analyzer)
}

struct RuleBuilder<'a> {
    rules: SynonymRules,
    analyzer: Pipeline,
    phrase_indexes: HashMap<Phrase, u32>,
    /// The index of each node with each of its outputs.
    pairs: HashSet<(u32, u32)>,
    budget: &'a mut WorkBudget,
}

impl RuleBuilder<'_> {
    fn add_rule(&mut self, rule: &str, expands: bool) -> Result<()> {
        let sides = split_unescaped(rule, "=>");
        let (inputs, outputs, keeps_original) = match sides[..] {
            [left, right] => (self.analyze_terms(left)?, self.analyze_terms(right)?, false),
            [_] => {
                let terms = self.analyze_terms(rule)?;
                let output_count = if expands { terms.len() } else { 1 };
                let outputs = terms.iter().take(output_count).cloned().collect();
                (terms, outputs, expands)
            }
            _ => bail!("expected [a, b] or [a, b => c, d]"),
        };
        // A lenient filter keeps the pairs of valid terms.
        for &input in inputs.iter().flatten() {
            let node_index = self.insert_input(input);
            let node = &mut self.rules.nodes[node_index];
            let mut is_own_term_pending = keeps_original;
            for &output in outputs.iter().flatten() {
                if input == output && std::mem::take(&mut is_own_term_pending) {
                    continue;
                }
                let token_count = self.rules.phrases[output as usize].len();
                self.budget.charge_work(PAIR_WORK + token_count)?;
                node.keeps_original |= keeps_original;
                if self.pairs.insert((node_index as u32, output)) {
                    node.outputs.push(output);
                }
            }
        }
        inputs
            .into_iter()
            .chain(outputs)
            .try_for_each(|term| term.map(drop))
    }

    /// Returns the index of each term's phrase.
    fn analyze_terms(&mut self, list: &str) -> Result<Vec<Result<u32>>> {
        let mut phrases = Vec::new();
        for term in split_unescaped(list, ",") {
            let term = remove_escapes(term);
            let term = trim_rule(&term);
            let (phrase, work) = (self.analyzer).analyze_text(term, |stream| {
                (read_phrase(term, stream), stream.get_used_work())
            })?;
            self.budget.charge_work(work as usize)?;
            phrases.push(phrase.map(|phrase| {
                *self
                    .phrase_indexes
                    .entry(phrase)
                    .or_insert_with_key(|phrase| {
                        self.rules.phrases.push(phrase.clone());
                        self.rules.phrases.len() as u32 - 1
                    })
            }));
        }
        Ok(phrases)
    }

    /// Returns the index of the node of a phrase.
    fn insert_input(&mut self, phrase_index: u32) -> usize {
        let SynonymRules {
            nodes,
            phrases,
            max_input_length,
            ..
        } = &mut self.rules;
        let phrase = &phrases[phrase_index as usize];
        *max_input_length = phrase.len().max(*max_input_length);
        phrase.iter().fold(0, |index, word| {
            let new_index = nodes.len();
            let child_index = *nodes[index]
                .children
                .entry(word.clone())
                .or_insert(new_index);
            nodes.extend((child_index == new_index).then(TrieNode::default));
            child_index
        })
    }
}

fn read_phrase(term: &str, stream: &TokenStream) -> Result<Phrase> {
    if stream.tokens.is_empty() {
        bail!("term [{term:.100}] has no tokens after the preceding filters");
    }
    if stream
        .tokens
        .iter()
        .any(|token| token.position_increment != 1 || token.get_text_range().is_empty())
    {
        bail!(
            "the preceding filters remove a word of term [{term:.100}], or give it several tokens"
        );
    }
    Ok(stream
        .tokens
        .iter()
        .map(|token| stream.get_text(token).to_owned())
        .collect())
}

/// Returns the nonempty parts of `text` between the occurrences of `separator` that no backslash escapes.
fn split_unescaped<'a>(text: &'a str, separator: &str) -> Vec<&'a str> {
    let mut parts = Vec::new();
    let (mut start, mut offset) = (0, 0);
    while offset < text.len() {
        if text.as_bytes()[offset..].starts_with(separator.as_bytes()) {
            parts.push(&text[start..offset]);
            start = offset + separator.len();
        }
        offset = start.max(offset + 1 + usize::from(text.as_bytes()[offset] == b'\\'));
    }
    parts.push(&text[start..]);
    parts.retain(|part| !part.is_empty());
    parts
}

fn remove_escapes(text: &str) -> String {
    let mut characters = text.chars();
    let read_character = || match characters.next()? {
        '\\' => characters.next().or(Some('\\')),
        character => Some(character),
    };
    std::iter::from_fn(read_character).collect()
}
