//! An index's `settings.analysis`, with its compiled analyzers and normalizers.
//!
//! Settings are immutable. Equal ones share one instance in a process, so that a new version of an index definition
//! compiles nothing again. Deserialization compiles nothing either: a pipeline is compiled at its first use.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, OnceLock, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::definition::{Component, PipelineDefinition};
use crate::error::{AnalysisError, Result, bail};
use crate::filter::{MAX_FIXED_SHINGLE_SIZE, Shingles};
use crate::parameters::{MAX_INTEGER, ParameterValue, Parameters};
use crate::pipeline::{PatternBudget, Pipeline};
use crate::predefined::{ANALYZER_NAMES, define_analyzer};
use crate::work::{MAX_WORK, WorkBudget};

/// The latest version of the components' output. Version 2 corrects the Danish stemmer and the keys of completions,
/// and needs cluster version 5.
pub const ANALYSIS_VERSION: u32 = 2;
/// That of an index that has stored no settings. It keeps this version until one of its fields would get other tokens.
const FIRST_VERSION: u32 = 1;
const MAX_SETTINGS_BYTES: usize = 2 << 20;
const MAX_DEFINITION_COUNT: usize = 1000;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::EnumString,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Section {
    CharFilter,
    Tokenizer,
    Filter,
    Analyzer,
    Normalizer,
}

type Sections = BTreeMap<Section, BTreeMap<String, Arc<Parameters>>>;
type PipelineCell = OnceLock<Result<Arc<Pipeline>>>;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct StoredSettings {
    version: u32,
    sections: Sections,
}

#[derive(Default)]
struct PipelineCells {
    pipeline: PipelineCell,
    /// By the size of the shingles less 2, and by whether they have prefixes.
    with_shingles: [[PipelineCell; 2]; MAX_FIXED_SHINGLE_SIZE as usize - 1],
}

struct SharedSettings {
    stored: StoredSettings,
    validation: OnceLock<Result<()>>,
    /// Stays empty if `stored` has the latest version.
    latest_version: OnceLock<AnalysisSettings>,
    /// Both include the predefined names.
    analyzers: BTreeMap<String, PipelineCells>,
    normalizers: BTreeMap<String, PipelineCells>,
}

#[derive(Clone)]
pub struct AnalysisSettings(Arc<SharedSettings>);

impl AnalysisSettings {
    fn intern_settings(stored: StoredSettings) -> Self {
        static INSTANCES: Mutex<Vec<Weak<SharedSettings>>> = Mutex::new(Vec::new());
        // The comparisons run without the lock. A race only adds a duplicate.
        let instances = INSTANCES.lock().clone();
        let mut instances = instances.iter().filter_map(Weak::upgrade);
        if let Some(shared) = instances.find(|shared| shared.stored == stored) {
            return Self(shared);
        }
        let create_cells = |section, predefined_names: &[&str]| {
            let names = stored.sections.get(&section).into_iter().flatten();
            (names.map(|(name, _)| name.as_str()))
                .chain(predefined_names.iter().copied())
                .map(|name| (name.to_owned(), PipelineCells::default()))
                .collect()
        };
        let shared = Arc::new(SharedSettings {
            analyzers: create_cells(Section::Analyzer, &ANALYZER_NAMES),
            normalizers: create_cells(Section::Normalizer, &["lowercase"]),
            stored,
            validation: OnceLock::new(),
            latest_version: OnceLock::new(),
        });
        let mut instances = INSTANCES.lock();
        instances.retain(|instance| instance.strong_count() > 0);
        instances.push(Arc::downgrade(&shared));
        Self(shared)
    }

    pub fn is_empty(&self) -> bool {
        self.0.stored.sections.is_empty()
    }

    pub fn has_latest_version(&self) -> bool {
        self.0.stored.version == ANALYSIS_VERSION
    }

    /// Returns the same definitions with [`ANALYSIS_VERSION`].
    pub fn get_latest_version(&self) -> &Self {
        if self.has_latest_version() {
            return self;
        }
        self.0.latest_version.get_or_init(|| {
            Self::intern_settings(StoredSettings {
                version: ANALYSIS_VERSION,
                sections: self.0.stored.sections.clone(),
            })
        })
    }

    /// Returns the value of `analysis` in `GET /{index}/_settings`.
    pub fn get_sections(&self) -> &impl Serialize {
        &self.0.stored.sections
    }

    /// Returns the settings after `changes`, whose keys have the form `filter.NAME.type`. `None` removes a parameter, or
    /// with a key such as `filter.NAME` a whole definition. Fails unless all definitions of the result are valid.
    pub fn apply_changes<'a>(
        &self,
        changes: impl IntoIterator<Item = (&'a str, Option<ParameterValue>)>,
    ) -> Result<Self> {
        let mut sections = self.0.stored.sections.clone();
        for (key, value) in changes {
            let mut segments = key.splitn(3, '.');
            let section = segments.next().and_then(|text| text.parse().ok());
            let is_empty_list = value == Some(ParameterValue::List(Vec::new()));
            match (section, segments.next(), segments.next(), value) {
                (Some(section), Some(name), None | Some("*"), None) => {
                    sections.entry(section).or_default().remove(name);
                }
                (Some(section), Some(name), Some(key), value) => {
                    let definitions = sections.entry(section).or_default();
                    let parameters = Arc::make_mut(definitions.entry(name.to_owned()).or_default());
                    match value {
                        Some(value) => parameters.0.insert(key.to_owned(), value),
                        None => parameters.0.remove(key),
                    };
                }
                // PHP encodes an empty object as an empty array.
                (Some(_), _, None, value) if is_empty_list || value.is_none() => {}
                _ => bail!(
                    "unknown setting [index.analysis.{key:.300}]: expected a parameter of an analyzer, normalizer, \
                     tokenizer, filter or char_filter"
                ),
            }
        }
        sections.retain(|_, definitions| {
            definitions.retain(|_, parameters| !parameters.0.is_empty());
            !definitions.is_empty()
        });
        if sections == self.0.stored.sections {
            return Ok(self.clone());
        }
        check_size(&sections)?;
        let version = self.0.stored.version;
        let settings = Self::intern_settings(StoredSettings { version, sections });
        settings
            .0
            .validation
            .get_or_init(|| settings.check_definitions())
            .clone()?;
        Ok(settings)
    }

    /// Compiles every definition, also those that no analyzer uses.
    fn check_definitions(&self) -> Result<()> {
        let mut budget = WorkBudget::new(4 * MAX_WORK);
        let pattern_budget = PatternBudget::new();
        // A failure is not cached, because a stored index can have the same settings.
        let compile_named = |section, cells: &BTreeMap<String, PipelineCells>, name: &str| {
            let pipeline = self.compile_pipeline(section, name, &pattern_budget)?;
            _ = cells[name].pipeline.set(Ok(pipeline.clone()));
            Ok::<_, AnalysisError>(pipeline)
        };
        for (&section, definitions) in &self.0.stored.sections {
            for (name, parameters) in definitions {
                let pipeline = match section {
                    Section::Analyzer => compile_named(section, &self.0.analyzers, name)?,
                    Section::Normalizer => compile_named(section, &self.0.normalizers, name)?,
                    _ => {
                        let type_name = parameters.get_text("type");
                        type_name.map_err(|error| error.add_context(section.into(), name))?;
                        let component = self.get_component(section, name);
                        let keyword = Component::from_name("keyword");
                        let mut definition = PipelineDefinition::new(keyword, Vec::new());
                        match section {
                            Section::CharFilter => definition.char_filters.push(component),
                            Section::Filter => definition.filters.push(component),
                            _ => definition.tokenizer = component,
                        }
                        Arc::new(Pipeline::compile_with_budget(&definition, &pattern_budget)?)
                    }
                };
                if budget.charge_work(pipeline.compilation_work).is_err() {
                    bail!(
                        "with [{name:.100}], the analyzers have too many rules in total; each analyzer has its own copy \
                         of the lists of its filters"
                    );
                }
            }
        }
        Ok(())
    }

    pub fn has_definition(&self, section: Section, name: &str) -> bool {
        self.find_parameters(section, name).is_some()
    }

    fn find_parameters(&self, section: Section, name: &str) -> Option<&Arc<Parameters>> {
        self.0.stored.sections.get(&section)?.get(name)
    }

    /// Returns the component that the settings define under `name`, or else the predefined one.
    pub fn get_component(&self, section: Section, name: &str) -> Component {
        Component {
            name: name.to_owned(),
            parameters: (self.find_parameters(section, name).cloned()).unwrap_or_default(),
        }
    }

    /// Iterates over the tokenizers and the token filters that the settings define.
    pub fn list_components(&self) -> impl Iterator<Item = Component> {
        [Section::Tokenizer, Section::Filter]
            .into_iter()
            .flat_map(move |section| {
                let definitions = self.0.stored.sections.get(&section).into_iter().flatten();
                definitions.map(move |(name, _)| self.get_component(section, name))
            })
    }

    /// Resolves the names in the definition of an analyzer or a normalizer.
    pub fn resolve_definition(&self, section: Section, name: &str) -> Result<PipelineDefinition> {
        let mut definition = self.resolve_latest_definition(section, name)?;
        if self.0.stored.version == FIRST_VERSION {
            let filters = definition.filters.into_iter();
            definition.filters = filters.map(crate::stem::convert_to_version_1).collect();
        }
        Ok(definition)
    }

    fn resolve_latest_definition(
        &self,
        section: Section,
        name: &str,
    ) -> Result<PipelineDefinition> {
        let is_normalizer = section == Section::Normalizer;
        let keyword = Component::from_name("keyword");
        let parameters = match self.find_parameters(section, name) {
            Some(parameters) => parameters,
            None if !is_normalizer => return define_analyzer(name, &Parameters::default()),
            None if name == "lowercase" => {
                return Ok(PipelineDefinition::new(
                    keyword,
                    vec![Component::from_name(name)],
                ));
            }
            None => bail!("it is not defined in the index's settings"),
        };
        let tokenizer = match (parameters.find_text("type")?, is_normalizer) {
            (None | Some("custom"), true) => {
                parameters.check_absent(&["tokenizer"]).map(|()| keyword)?
            }
            (None | Some("custom"), false) => {
                self.get_component(Section::Tokenizer, parameters.get_text("tokenizer")?)
            }
            (Some("lowercase"), true) => {
                return Self::default().resolve_definition(section, "lowercase");
            }
            (Some(other), true) => bail!("[type] must be custom, found [{other:.100}]"),
            (Some(type_name), false) => return define_analyzer(type_name, parameters),
        };
        let list_components = |section: Section| {
            let names = parameters.find_list(section.into()).unwrap_or_default();
            Vec::from_iter(names.iter().map(|name| self.get_component(section, name)))
        };
        let key = "position_increment_gap";
        let position_gap = parameters.get_integer(key, 0, 0..=MAX_INTEGER)? as u32;
        Ok(PipelineDefinition {
            char_filters: list_components(Section::CharFilter),
            tokenizer,
            filters: list_components(Section::Filter),
            position_gap: parameters.0.contains_key(key).then_some(position_gap),
            skips_normalization: false,
        })
    }

    pub fn get_analyzer(&self, name: &str) -> Result<&Arc<Pipeline>> {
        self.get_pipeline(Section::Analyzer, self.0.analyzers.get(name), name)
    }

    /// Returns the analyzer `name`, followed by `shingles`.
    pub fn get_shingle_analyzer(
        &self,
        name: &str,
        shingles: Option<Shingles>,
    ) -> Result<&Arc<Pipeline>> {
        let pipeline = self.get_analyzer(name)?;
        let Some(shingles) = shingles else {
            return Ok(pipeline);
        };
        let cells = &self.0.analyzers[name].with_shingles[usize::from(shingles.size) - 2];
        let result = cells[usize::from(shingles.has_prefixes)]
            .get_or_init(|| pipeline.append_shingles(shingles).map(Arc::new));
        result.as_ref().map_err(Clone::clone)
    }

    pub fn get_normalizer(&self, name: &str) -> Result<&Arc<Pipeline>> {
        self.get_pipeline(Section::Normalizer, self.0.normalizers.get(name), name)
    }

    fn get_pipeline<'a>(
        &self,
        section: Section,
        cell: Option<&'a PipelineCells>,
        name: &str,
    ) -> Result<&'a Arc<Pipeline>> {
        let kind: &str = section.into();
        let Some(cell) = cell else {
            bail!(
                "{kind} [{name:.100}] is neither defined in the index's settings nor a supported predefined one"
            );
        };
        let result = (cell.pipeline)
            .get_or_init(|| self.compile_pipeline(section, name, &PatternBudget::UNLIMITED));
        result.as_ref().map_err(Clone::clone)
    }

    fn compile_pipeline(
        &self,
        section: Section,
        name: &str,
        pattern_budget: &PatternBudget,
    ) -> Result<Arc<Pipeline>> {
        let compile = || {
            let definition = self.resolve_definition(section, name)?;
            let pipeline = Pipeline::compile_with_budget(&definition, pattern_budget)?;
            if section == Section::Normalizer {
                pipeline.check_normalizer()?;
            }
            Ok(Arc::new(pipeline))
        };
        compile().map_err(|error: AnalysisError| error.add_context(section.into(), name))
    }
}

fn check_size(sections: &Sections) -> Result<()> {
    let definitions = sections.values().flatten();
    let sizes =
        (definitions.clone()).map(|(name, parameters)| name.len() + parameters.get_size_bytes());
    let size_bytes: usize = sizes.sum();
    let definition_count = definitions.count();
    if size_bytes > MAX_SETTINGS_BYTES || definition_count > MAX_DEFINITION_COUNT {
        bail!(
            "[index.analysis] has {definition_count} definitions with {size_bytes} bytes, which exceeds the limit of \
             {MAX_DEFINITION_COUNT} definitions with {MAX_SETTINGS_BYTES} bytes"
        );
    }
    Ok(())
}

impl Default for AnalysisSettings {
    fn default() -> Self {
        static EMPTY: LazyLock<AnalysisSettings> = LazyLock::new(|| {
            AnalysisSettings::intern_settings(StoredSettings {
                version: FIRST_VERSION,
                sections: Sections::new(),
            })
        });
        EMPTY.clone()
    }
}

impl PartialEq for AnalysisSettings {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.stored == other.0.stored
    }
}

impl std::fmt::Debug for AnalysisSettings {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.stored.fmt(formatter)
    }
}

/// Needs a self-describing format.
impl Serialize for AnalysisSettings {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        self.0.stored.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AnalysisSettings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let stored = StoredSettings::deserialize(deserializer)?;
        if !(FIRST_VERSION..=ANALYSIS_VERSION).contains(&stored.version) {
            return Err(serde::de::Error::custom(format!(
                "analysis version is {}, expected {FIRST_VERSION} to {ANALYSIS_VERSION}",
                stored.version
            )));
        }
        Ok(Self::intern_settings(stored))
    }
}
