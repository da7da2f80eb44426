//! A compiled analyzer or normalizer. Each stage processes the whole text before the next one starts.

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::Arc;

use crate::char_filter::{CharFilter, OffsetMap};
use crate::characters::{OffsetCursor, count_code_units};
use crate::definition::{Component, PipelineDefinition};
use crate::error::{Result, bail};
use crate::filter::{FilterKind, FixedShingleFilter, Shingles, TokenFilter, compile_filter};
use crate::pattern::count_compiled_bytes;
use crate::permit::{MAX_WORK_WITHOUT_PERMIT, Permit};
use crate::token::TokenStream;
use crate::tokenizer::PipelineTokenizer;
use crate::work::{MAX_WORK, SizeBound, THREAD_WORK, WorkBudget, compute_work_limit};

const MAX_COMPONENT_COUNT: usize = 64;
/// A thread keeps buffers up to this size for its next text.
const MAX_RETAINED_BYTES: usize = 1 << 20;
/// The work of compiling one byte of parameters.
const PARAMETER_WORK: usize = 8;
/// Texts have the work bound of the next power of two, up to 2 to the power of this count.
const BOUND_COUNT: usize = 24;

/// Of the compiled patterns of one index's settings, or of one ad hoc analyzer.
const MAX_COMPILED_PATTERN_BYTES: u64 = 64 << 20;

/// Bounds the memory and the time of the patterns that the calling thread compiles from its creation on.
pub(crate) struct PatternBudget {
    end_bytes: u64,
}

impl PatternBudget {
    /// For stored definitions, which an earlier release may have accepted and logged operations depend on.
    pub const UNLIMITED: Self = Self {
        end_bytes: u64::MAX,
    };

    pub fn new() -> Self {
        Self {
            end_bytes: count_compiled_bytes() + MAX_COMPILED_PATTERN_BYTES,
        }
    }

    fn check_limit(&self) -> Result<()> {
        if count_compiled_bytes() > self.end_bytes {
            bail!(
                "the compiled patterns exceed the limit of {MAX_COMPILED_PATTERN_BYTES} bytes; each analyzer has its own \
                 copy of its patterns, with their repetitions expanded"
            );
        }
        Ok(())
    }
}

#[derive(Default)]
struct Buffers {
    stream: TokenStream,
    /// One per character filter.
    offset_maps: Vec<OffsetMap>,
    /// It is the last member, so that it outlasts the others' memory.
    permit: Option<Permit>,
}

thread_local! {
    static BUFFERS: Cell<Option<Box<Buffers>>> = const { Cell::new(None) };
}

#[derive(Clone)]
pub struct Pipeline {
    char_filters: Vec<Arc<CharFilter>>,
    tokenizer: Arc<PipelineTokenizer>,
    pub(crate) filters: Vec<(Component, Arc<dyn TokenFilter>)>,
    position_gap: Option<u32>,
    skips_normalization: bool,
    /// Element `i` bounds the work for a text of up to `1 << i` bytes.
    work_bounds: [u64; BOUND_COUNT],
    is_expanding: bool,
    pub(crate) compilation_work: usize,
}

impl Pipeline {
    pub fn compile_definition(definition: &PipelineDefinition) -> Result<Self> {
        Self::compile_with_budget(definition, &PatternBudget::new())
    }

    pub(crate) fn compile_with_budget(
        definition: &PipelineDefinition,
        pattern_budget: &PatternBudget,
    ) -> Result<Self> {
        let component_count = definition.list_components().count();
        if component_count > MAX_COMPONENT_COUNT {
            bail!("its {component_count} components exceed the limit of {MAX_COMPONENT_COUNT}");
        }
        let mut budget = WorkBudget::new(MAX_WORK);
        for Component { name, parameters } in definition.list_components() {
            (parameters.check_inline()).map_err(|error| error.add_context("component", name))?;
            if (budget.charge_work(PARAMETER_WORK * parameters.get_size_bytes())).is_err() {
                bail!(
                    "its lists exceed the limit of {} bytes",
                    MAX_WORK as usize / PARAMETER_WORK
                );
            }
        }
        let compile_char_filter = |component: &Component| {
            pattern_budget.check_limit()?;
            let filter = CharFilter::compile_component(component).map(Arc::new);
            filter.map_err(|error| error.add_context("char_filter", &component.name))
        };
        let tokenizer = PipelineTokenizer::compile_component(&definition.tokenizer)
            .map_err(|error| error.add_context("tokenizer", &definition.tokenizer.name))?;
        let mut pipeline = Self {
            char_filters: (definition.char_filters.iter().map(compile_char_filter))
                .collect::<Result<_>>()?,
            tokenizer: Arc::new(tokenizer),
            filters: Vec::new(),
            position_gap: definition.position_gap,
            skips_normalization: definition.skips_normalization,
            work_bounds: [u64::MAX; BOUND_COUNT],
            is_expanding: false,
            compilation_work: 0,
        };
        let lowercase = Component::from_name("lowercase");
        let implied_filter =
            (definition.tokenizer.get_type()? == "lowercase").then_some(&lowercase);
        for component in implied_filter.into_iter().chain(&definition.filters) {
            pattern_budget.check_limit()?;
            let filter = compile_filter(component, &pipeline, &mut budget)
                .map_err(|error| error.add_context("filter", &component.name))?;
            pipeline.filters.push((component.clone(), filter));
        }
        pattern_budget.check_limit()?;
        pipeline.compute_bounds();
        pipeline.compilation_work = budget.used as usize;
        Ok(pipeline)
    }

    /// Returns the analyzer of a subfield of `search_as_you_type`.
    pub(crate) fn append_shingles(&self, shingles: Shingles) -> Result<Self> {
        let sample = SizeBound {
            token_count: 1.0,
            size_bytes: 2.0,
            work: 0.0,
        };
        let has_one_path =
            (self.filters.iter()).all(|(_, filter)| filter.bound_output(sample).token_count == 1.0);
        let mut pipeline = self.clone();
        let filter = Arc::new(FixedShingleFilter {
            shingles,
            has_one_path,
        });
        pipeline
            .filters
            .push((Component::from_name("fixed_shingle"), filter));
        if shingles.has_prefixes {
            let component = Component::from_name("edge_ngram")
                .with_parameter("max_gram", &Shingles::MAX_PREFIX_LENGTH.to_string())
                .with_parameter("preserve_original", "true");
            let filter = compile_filter(&component, self, &mut WorkBudget::default())?;
            pipeline.filters.push((component, filter));
        }
        pipeline.compute_bounds();
        Ok(pipeline)
    }

    /// Fails unless every filter maps one token to one token.
    pub fn check_normalizer(&self) -> Result<()> {
        for (component, filter) in &self.filters {
            if filter.get_kind() > FilterKind::Rewriting {
                bail!("a normalizer may not use filter [{:.100}]", component.name);
            }
        }
        Ok(())
    }

    /// Returns whether its tokens differ in the [latest version](crate::AnalysisSettings::get_latest_version) of its settings.
    pub fn is_outdated(&self) -> bool {
        (self.filters.iter()).any(|(component, _)| crate::stem::is_outdated(component))
    }

    pub fn get_position_gap(&self) -> Option<u32> {
        self.position_gap
    }

    /// Returns whether the first token of a text can be at a later position than 0.
    pub fn may_remove_tokens(&self) -> bool {
        (self.filters.iter()).any(|(_, filter)| filter.get_kind() > FilterKind::Rewriting)
    }

    /// Returns whether a query treats each path through the tokens as an alternative. Otherwise it ignores position lengths.
    pub fn allows_graph_queries(&self) -> bool {
        (self.filters.iter()).all(|(_, filter)| filter.get_kind() != FilterKind::Overlapping)
    }

    /// Returns whether the tokens can be hundreds of times as large as their text.
    pub fn is_expanding(&self) -> bool {
        self.is_expanding
    }

    fn compute_bounds(&mut self) {
        // `min` also replaces NaN, which is the product of 0 and infinity.
        let convert_work = |bound: SizeBound| bound.work.min(f64::MAX) as u64;
        self.work_bounds = std::array::from_fn(|index| convert_work(self.bound_output(1 << index)));
        let last_stage = SizeBound {
            work: 0.0,
            ..self.bound_output(1 << 10)
        };
        self.is_expanding = convert_work(last_stage.charge_output()) > 256 << 10;
    }

    fn bound_output(&self, length_bytes: usize) -> SizeBound {
        let mut bound = SizeBound {
            token_count: 1.0,
            size_bytes: length_bytes as f64,
            work: 0.0,
        };
        for filter in &self.char_filters {
            bound = filter.bound_output(bound).charge_output();
        }
        bound = self.tokenizer.bound_output(bound).charge_output();
        for (_, filter) in &self.filters {
            bound = filter.bound_output(bound).charge_output();
        }
        bound
    }

    /// Returns an upper bound for the work of any text of `length_bytes`, if that is within its limit.
    #[inline]
    pub fn find_work_bound(&self, length_bytes: usize) -> Option<u64> {
        let bound = *(self.work_bounds).get(length_bytes.next_power_of_two().ilog2() as usize)?;
        (bound <= compute_work_limit(length_bytes)).then_some(bound)
    }

    /// Passes the tokens of `text` to `consume`. Fails if the text exceeds its work limit.
    #[inline]
    pub fn analyze_text<T>(
        &self,
        text: &str,
        consume: impl FnOnce(&TokenStream) -> T,
    ) -> Result<T> {
        use_buffers(|buffers| {
            self.run_stages(text, &self.tokenizer, FilterKind::Overlapping, buffers)?;
            Ok(consume(&buffers.stream))
        })
    }

    /// Returns the result of a normalizer, and its work.
    pub fn normalize_keyword<'a>(&self, text: &'a str) -> Result<(Cow<'a, str>, u64)> {
        self.rewrite_text(text, FilterKind::Rewriting)
    }

    /// Applies only the stages that work on single characters, as for the text of a wildcard in `query_string`.
    pub fn normalize_text<'a>(&self, text: &'a str) -> Result<Cow<'a, str>> {
        if self.skips_normalization {
            return Ok(text.into());
        }
        Ok(self.rewrite_text(text, FilterKind::Normalizing)?.0)
    }

    fn rewrite_text<'a>(&self, text: &'a str, max_kind: FilterKind) -> Result<(Cow<'a, str>, u64)> {
        use_buffers(|buffers| {
            self.run_stages(text, &PipelineTokenizer::Keyword, max_kind, buffers)?;
            let stream = &buffers.stream;
            let output = stream
                .tokens
                .first()
                .map_or("", |token| stream.get_text(token));
            let output = match output == text {
                true => Cow::Borrowed(text),
                false => Cow::Owned(output.to_owned()),
            };
            Ok((output, stream.get_used_work()))
        })
    }

    /// Skips the filters whose kind is above `max_kind`. A long analysis starts again once it has a permit, so that it
    /// waits with little memory. Only the last attempt counts as work.
    fn run_stages(
        &self,
        text: &str,
        tokenizer: &PipelineTokenizer,
        max_kind: FilterKind,
        buffers: &mut Buffers,
    ) -> Result<()> {
        let limit = compute_work_limit(text.len());
        let first_limit = limit.min(MAX_WORK_WITHOUT_PERMIT);
        let result = self.run_limited_stages(text, tokenizer, (max_kind, first_limit), buffers);
        if first_limit == limit || (result.is_ok() && buffers.stream.get_used_work() <= first_limit)
        {
            return result;
        }
        *buffers = Buffers::default();
        buffers.permit = Permit::acquire_permit();
        self.run_limited_stages(text, tokenizer, (max_kind, limit), buffers)
    }

    fn run_limited_stages(
        &self,
        text: &str,
        tokenizer: &PipelineTokenizer,
        (max_kind, work_limit): (FilterKind, u64),
        Buffers {
            stream,
            offset_maps,
            ..
        }: &mut Buffers,
    ) -> Result<()> {
        stream.budget = WorkBudget::new(work_limit);
        // Offsets have 32 bits.
        WorkBudget::new(MAX_WORK).charge_work(text.len())?;
        stream.tokens.clear();
        stream.end_increment = 0;
        stream.end_offset = count_code_units(text) as u32;
        text.clone_into(&mut stream.text);
        let map_count = self.char_filters.len();
        offset_maps.resize_with(map_count.max(offset_maps.len()), OffsetMap::default);
        let offset_maps = &mut offset_maps[..map_count];
        for (filter, offset_map) in self.char_filters.iter().zip(&mut *offset_maps) {
            offset_map.clear_entries();
            if max_kind > FilterKind::Normalizing || filter.is_normalizing() {
                filter.filter_text(stream, offset_map)?;
            }
        }

        let filtered_text = std::mem::take(&mut stream.text);
        let result = tokenizer.split_text(&filtered_text, stream);
        stream.text = filtered_text;
        result?;
        if !stream.text.is_ascii() {
            let mut cursor = OffsetCursor::new(&stream.text);
            for token in &mut stream.tokens {
                token.start_offset = cursor.convert_to_units(token.start_offset as usize);
                token.end_offset = cursor.convert_to_units(token.end_offset as usize);
            }
        }
        for offset_map in offset_maps.iter().rev() {
            offset_map.correct_offsets(&mut stream.tokens);
        }

        for (_, filter) in &self.filters {
            if filter.get_kind() <= max_kind {
                stream.replace_tokens(|input, stream| filter.filter_tokens(input, stream))?;
            }
        }
        Ok(())
    }
}

#[inline]
fn use_buffers<T>(run: impl FnOnce(&mut Buffers) -> T) -> T {
    let mut buffers = BUFFERS.take().unwrap_or_default();
    let result = run(&mut buffers);
    THREAD_WORK.set(THREAD_WORK.get() + buffers.stream.get_used_work());
    let map_sizes = buffers
        .offset_maps
        .iter()
        .map(OffsetMap::get_capacity_bytes);
    let capacity_bytes = buffers.stream.get_capacity_bytes() + map_sizes.sum::<usize>();
    if capacity_bytes <= MAX_RETAINED_BYTES && buffers.permit.is_none() {
        BUFFERS.set(Some(buffers));
    }
    result
}

impl std::fmt::Debug for Pipeline {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let names = Vec::from_iter(self.filters.iter().map(|(component, _)| &component.name));
        (formatter.debug_struct("Pipeline").field("filters", &names)).finish_non_exhaustive()
    }
}
