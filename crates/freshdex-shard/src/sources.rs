//! The sources of all families behind one type, so that flushes, merges and handovers are written once.

use std::sync::LazyLock;

use freshdex_core::EntryId;
use freshdex_text::TextSource;
use freshdex_vector::VectorSource;

use crate::CorruptionState;
use crate::layout::FamilyId;
use crate::ordered::{OrderedSource, PackedEntry};
use crate::stored::{StoredSource, StoredSources};

/// A memtable or a file of one family.
#[derive(Clone)]
pub enum Source {
    Stored(StoredSource),
    Ordered(OrderedSource),
    Text(TextSource),
    Vector(VectorSource),
}

impl Source {
    pub fn get_entry_count(&self) -> u32 {
        match self {
            Self::Stored(source) => source.get_entry_count(),
            Self::Ordered(source) => source.get_entry_count(),
            Self::Text(source) => source.get_entry_count(),
            Self::Vector(source) => source.get_entry_count(),
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        match self {
            Self::Stored(source) => source.get_size_bytes(),
            Self::Ordered(source) => {
                u64::from(source.get_entry_count()) * size_of::<PackedEntry>() as u64
            }
            Self::Text(source) => source.get_size_bytes(),
            Self::Vector(source) => source.get_size_bytes() as u64,
        }
    }

    /// Returns sources with the same entries, all of which support [`Self::get_entry`].
    pub fn list_parts(&self) -> Vec<Source> {
        let mut parts = Vec::new();
        match self {
            Self::Ordered(source) => {
                source.visit_segments([i64::MIN; 2], [i64::MAX; 2], |segment| {
                    parts.push(Self::Ordered(OrderedSource::Segment(segment.clone())));
                })
            }
            _ => parts.push(self.clone()),
        }
        parts
    }

    #[inline]
    pub fn get_entry(&self, ordinal: u32) -> EntryId {
        match self {
            Self::Stored(source) => source.get_entry(ordinal),
            Self::Ordered(OrderedSource::Segment(segment)) => segment.get_id(ordinal as usize),
            Self::Ordered(OrderedSource::Memtable(_)) => {
                unreachable!("only its parts have ordinals")
            }
            Self::Text(source) => source.get_entry(ordinal),
            Self::Vector(source) => source.get_entry(ordinal),
        }
    }
}

/// The sources of one family, oldest first. Only the list of the family's kind is used.
#[derive(Default)]
pub struct FamilySources {
    pub stored: StoredSources,
    pub ordered: Vec<OrderedSource>,
    pub text: Vec<TextSource>,
    pub vector: Vec<VectorSource>,
}

impl FromIterator<Source> for FamilySources {
    fn from_iter<I: IntoIterator<Item = Source>>(sources: I) -> Self {
        let mut family = Self::default();
        for source in sources {
            match source {
                Source::Stored(source) => family.stored.push_source(source),
                Source::Ordered(source) => family.ordered.push(source),
                Source::Text(source) => family.text.push(source),
                Source::Vector(source) => family.vector.push(source),
            }
        }
        family
    }
}

/// An immutable list of the sources of every family, in which each entry occurs once.
pub struct SourceLists {
    pub families: Vec<FamilySources>,
    pub corruption: CorruptionState,
}

impl SourceLists {
    /// A family that is newer than the list has no sources.
    #[inline]
    pub fn get_family(&self, family_id: FamilyId) -> &FamilySources {
        static EMPTY_FAMILY: LazyLock<FamilySources> = LazyLock::new(FamilySources::default);
        self.families
            .get(family_id)
            .unwrap_or_else(|| &EMPTY_FAMILY)
    }
}
