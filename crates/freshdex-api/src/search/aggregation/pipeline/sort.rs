//! `bucket_sort`, and the `order` of a histogram.

use std::cmp::Ordering;

use freshdex_core::aggregation::{Bucket, compare_bucket_values};
use freshdex_core::json::JsonValue;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, Result};

use super::{GapPolicy, Operation, Pipeline, PipelineParser, Placement};
use crate::limits::{MAX_SORT_KEY_COUNT, check_limit};
use crate::response::JsonBuffer;
use crate::search::aggregation::path::{BucketParent, BucketPath, SortCriterion};
use crate::search::query::{Options, expect_single_member};
use crate::search::sort::parse_is_descending;

/// Equal buckets keep their order.
struct BucketSort {
    criteria: Vec<SortCriterion>,
    /// With [`GapPolicy::Skip`], a bucket without a value for any criterion is removed.
    gap_policy: Option<GapPolicy>,
    offset: usize,
    limit: usize,
}

pub(in crate::search::aggregation) fn create_order_pipeline(
    criteria: Vec<SortCriterion>,
) -> Pipeline {
    Pipeline {
        type_name: "[order]",
        placement: Placement::InBuckets,
        operation: Box::new(BucketSort {
            criteria,
            gap_policy: None,
            offset: 0,
            limit: usize::MAX,
        }),
    }
}

pub(super) fn parse_bucket_sort(parser: &mut PipelineParser<'_, '_>) -> Result<Box<dyn Operation>> {
    let elements = parser
        .options
        .take_optional("sort")
        .map_or(&[][..], JsonValue::list_elements);
    check_limit("sort keys", elements.len(), MAX_SORT_KEY_COUNT)?;
    let mut criteria = Vec::new();
    for element in elements {
        let (text, order) = match element {
            JsonValue::String(text) => (&text[..], None),
            _ => match expect_single_member(element, "sort")? {
                (text, body @ JsonValue::Object(_)) => {
                    let mut options = Options::new("sort", body)?;
                    let order = options.take_optional("order");
                    options.check_all_taken()?;
                    (text, order)
                }
                (text, order) => (text, Some(order)),
            },
        };
        criteria.push(SortCriterion {
            path: BucketPath::parse_text(parser.level, "sort", text)?,
            is_descending: order.map_or(Ok(false), parse_is_descending)?,
        });
    }
    let offset = parser
        .options
        .take_integer("from", 0..=i32::MAX as u32)?
        .unwrap_or(0);
    let limit = parser.options.take_integer("size", 1..=i32::MAX as u32)?;
    if criteria.is_empty() && offset == 0 && limit.is_none() {
        return Err(Error::invalid_request(
            "[bucket_sort] needs [sort], [from] or [size]",
        ));
    }
    Ok(Box::new(BucketSort {
        criteria,
        gap_policy: Some(parser.take_gap_policy()?),
        offset: offset as usize,
        limit: limit.map_or(usize::MAX, |limit| limit as usize),
    }))
}

impl BucketSort {
    /// A missing value is NaN.
    fn read_value(&self, path: &BucketPath, parent: BucketParent<'_>, bucket: &Bucket) -> Scalar {
        let number = match (path, parent.format, self.gap_policy) {
            (BucketPath::Key, Some(format), _) => return format.convert_key(&bucket.key),
            (.., None) => path.read_number(parent, bucket).unwrap_or(f64::NAN),
            // An absent result, such as the first of a `derivative`, is no gap.
            (.., Some(policy)) => policy.read_number(path, parent, bucket).unwrap_or(f64::NAN),
        };
        Scalar::Float(number)
    }

    fn compare_values(&self, left: &[Scalar], right: &[Scalar]) -> Ordering {
        let compare_pair = |(criterion, pair): (&SortCriterion, (&Scalar, &Scalar))| match pair {
            (&Scalar::Float(left), &Scalar::Float(right)) => {
                compare_bucket_values(left, right, criterion.is_descending)
            }
            (left, right) if criterion.is_descending => compare_keys(right, left),
            (left, right) => compare_keys(left, right),
        };
        let mut orderings = self
            .criteria
            .iter()
            .zip(left.iter().zip(right))
            .map(compare_pair);
        orderings
            .find(|ordering| ordering.is_ne())
            .unwrap_or(Ordering::Equal)
    }
}

/// As in OpenSearch, strings have the order of their UTF-16 units here.
fn compare_keys(left: &Scalar, right: &Scalar) -> Ordering {
    match (left, right) {
        (Scalar::String(left), Scalar::String(right)) => {
            left.encode_utf16().cmp(right.encode_utf16())
        }
        _ => left.partial_cmp(right).unwrap_or(Ordering::Equal),
    }
}

impl Operation for BucketSort {
    fn apply_to_buckets(
        &self,
        parent: BucketParent<'_>,
        buckets: &mut Vec<Bucket>,
        _: &mut JsonBuffer,
    ) -> Result<()> {
        let attach_values = |bucket: Bucket| {
            let read_value =
                |criterion: &SortCriterion| self.read_value(&criterion.path, parent, &bucket);
            let values = Vec::from_iter(self.criteria.iter().map(read_value));
            let is_missing =
                |value: &Scalar| matches!(value, Scalar::Float(number) if number.is_nan());
            let is_kept = self.gap_policy != Some(GapPolicy::Skip)
                || values.is_empty()
                || !values.iter().all(is_missing);
            is_kept.then_some((values, bucket))
        };
        let mut pairs = Vec::from_iter(buckets.drain(..).filter_map(attach_values));
        pairs.sort_by(|(left, _), (right, _)| self.compare_values(left, right));
        let page = pairs.into_iter().skip(self.offset).take(self.limit);
        buckets.extend(page.map(|(_, bucket)| bucket));
        Ok(())
    }
}
