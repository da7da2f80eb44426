//! Prefetches the dictionary lookups of a window's keywords, each of which has three dependent cache misses.

use freshdex_core::operation::{MemberName, SourceValue};
use smallvec::SmallVec;

use crate::directory::DirectoryView;
use crate::layout::FieldTarget;
use crate::read::SourceMember;
use crate::{KeywordDictionary, KeywordId, hash_keyword};

/// Hashing a longer value twice costs more than its cache misses.
const MAX_KEYWORD_BYTES: usize = 256;

struct Lookup<'a> {
    dictionary: KeywordDictionary<'a>,
    hash: i64,
    predicted_id: Option<KeywordId>,
}

/// Its three stages run in the order of their definition, with other work between them.
#[derive(Default)]
pub struct KeywordPrefetches<'a>(SmallVec<[Lookup<'a>; 16]>);

impl<'a> KeywordPrefetches<'a> {
    pub fn prefetch_slots(&mut self, view: DirectoryView<'a>, members: &[SourceMember<'_>]) {
        let layout = view.get_layout();
        for member in members {
            let (MemberName::Mapped(member_id), SourceValue::String(keyword)) = *member else {
                continue;
            };
            for &field_id in &layout.get_member(member_id).fields {
                if let FieldTarget::Attribute(attribute_id) = layout.get_field(field_id).target
                    && keyword.len() <= MAX_KEYWORD_BYTES
                    && let Some(dictionary) = view.get_attribute(attribute_id).get_dictionary()
                {
                    self.0.push(Lookup {
                        dictionary,
                        hash: hash_keyword(keyword),
                        predicted_id: None,
                    });
                }
            }
        }
        for lookup in &self.0 {
            lookup.dictionary.prefetch_slot(lookup.hash);
        }
    }

    pub fn prefetch_addresses(&mut self) {
        for lookup in &mut self.0 {
            lookup.predicted_id = lookup.dictionary.predict_id(lookup.hash);
        }
        self.visit_ids(KeywordDictionary::prefetch_address);
    }

    pub fn prefetch_values(&self) {
        self.visit_ids(KeywordDictionary::prefetch_value);
    }

    fn visit_ids(&self, visit: impl Fn(&KeywordDictionary<'a>, KeywordId)) {
        for lookup in &self.0 {
            if let Some(id) = lookup.predicted_id {
                visit(&lookup.dictionary, id);
            }
        }
    }
}
