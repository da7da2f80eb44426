//! Bounds the field values of one document, which `copy_to`, multi-fields and `null_value` multiply, and their analysis.

use freshdex_analysis::{AnalysisError, MAX_WORK, Pipeline, compute_work_limit};

use crate::operation::SemanticsVersion;
use crate::{Error, Result};

/// The longest JSON text of one document or patch.
pub const MAX_DOCUMENT_BYTES: usize = 8 << 20;
/// Lets the largest document feed eight fields with each long value, and two with each of the shortest ones.
pub const MAX_FIELD_VALUE_BYTES: usize = 8 * MAX_DOCUMENT_BYTES;
const MIN_VALUE_BYTES: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct ValueBudget {
    used_bytes: usize,
    limit_bytes: usize,
    /// The upper bounds of the texts that were not analyzed to measure their work. It stays within [`MAX_WORK`].
    estimated_work: u32,
    measured_work: u32,
    child_count: u32,
}

impl ValueBudget {
    pub const UNLIMITED: Self = Self {
        used_bytes: 0,
        limit_bytes: usize::MAX,
        estimated_work: 0,
        measured_work: 0,
        child_count: 0,
    };

    #[inline]
    pub fn new(semantics: SemanticsVersion) -> Self {
        match semantics >= SemanticsVersion::V3 {
            true => Self {
                limit_bytes: MAX_FIELD_VALUE_BYTES,
                ..Self::UNLIMITED
            },
            false => Self::UNLIMITED,
        }
    }

    #[inline]
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Returns the work of the analyses that the checks of the values have run.
    #[inline]
    pub fn get_measured_work(&self) -> u64 {
        self.measured_work.into()
    }

    #[inline]
    pub fn is_exceeded(&self) -> bool {
        self.used_bytes > self.limit_bytes
    }

    /// Charges a value of `size_bytes` before `field_count` fields take it.
    #[inline]
    pub(crate) fn charge_value(&mut self, size_bytes: usize, field_count: usize) -> Result<()> {
        self.used_bytes += size_bytes.max(MIN_VALUE_BYTES) * field_count;
        if self.is_exceeded() {
            return Err(create_limit_error());
        }
        Ok(())
    }

    /// Charges the children of a nested object.
    pub(crate) fn charge_children(&mut self, child_count: usize, limit: u32) -> Result<()> {
        self.child_count = self.child_count.saturating_add(child_count as u32);
        if self.child_count > limit && self.limit_bytes != usize::MAX {
            return Err(create_child_limit_error(limit));
        }
        Ok(())
    }

    /// Fails if the later analysis of `text` would exceed a limit. Most texts are too short for that, and are not analyzed here.
    pub(crate) fn reserve_analysis(&mut self, pipeline: &Pipeline, text: &str) -> Result<()> {
        match pipeline.find_work_bound(text.len()) {
            _ if self.limit_bytes == usize::MAX => {}
            Some(bound) if u64::from(self.estimated_work) + bound <= MAX_WORK => {
                self.estimated_work += bound as u32
            }
            _ => self.charge_analysis(
                text.len(),
                pipeline.analyze_text(text, |stream| ((), stream.get_used_work())),
            )?,
        }
        Ok(())
    }

    /// Charges the analysis of a text of `length_bytes`, whose `result` has its output and its work.
    pub(crate) fn charge_analysis<T>(
        &mut self,
        length_bytes: usize,
        result: Result<(T, u64), AnalysisError>,
    ) -> Result<T> {
        let work = result
            .as_ref()
            .map_or(compute_work_limit(length_bytes), |(_, work)| *work);
        self.measured_work = self.measured_work.saturating_add(work as u32);
        if u64::from(self.measured_work) > MAX_WORK && self.limit_bytes != usize::MAX {
            self.used_bytes = self.limit_bytes + 1;
            return Err(Error::invalid_request(format!(
                "the analysis of the document's texts exceeds the limit of {MAX_WORK} work units"
            )));
        }
        Ok(result?.0)
    }
}

#[cold]
pub fn create_child_limit_error(limit: u32) -> Error {
    Error::invalid_request(format!(
        "The number of nested documents has exceeded the allowed limit of [{limit}]. This limit can be set by \
         changing the [index.mapping.nested_objects.limit] index level setting."
    ))
}

#[cold]
pub fn create_limit_error() -> Error {
    Error::invalid_request(format!(
        "the values of the document exceed the limit of {MAX_FIELD_VALUE_BYTES} bytes, in which each counts with at least \
         {MIN_VALUE_BYTES} bytes for its field, each multi-field and each [copy_to] target, and a null as its [null_value]; \
         or their analysis exceeds {MAX_WORK} work units"
    ))
}
