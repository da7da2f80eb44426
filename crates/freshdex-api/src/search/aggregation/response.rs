//! What the results of all aggregation types have in common. Writing them needs no schema.

use std::borrow::Cow;

use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationResult, Bucket, ResultValue};
use freshdex_core::value::Scalar;

use super::pipeline::{Pipeline, run_pipelines};
use crate::response::JsonBuffer;
use crate::search::ResponseFormat;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Shape {
    Metric,
    SingleBucket,
    Buckets,
    /// A histogram with all of its empty buckets.
    Series,
}

/// The response format of one aggregation.
pub(super) trait ResultFormat: Send + Sync {
    /// Returns the prefix of the name under `typed_keys`.
    fn get_type_name(&self) -> &'static str;

    fn get_shape(&self) -> Shape;

    /// Appends the members of `result` to an open, empty object.
    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) -> Result<()>;

    /// Returns the number of a metric that a path calls `name`, which is empty if the path ends at the metric.
    fn find_value(&self, _name: &str) -> Option<ResultValue> {
        None
    }

    /// Returns whether writing a result parses the sources of hits.
    fn parses_sources(&self) -> bool {
        false
    }

    /// Returns the name of the bucket with `key`.
    fn format_key(&self, _key: &Scalar) -> String {
        String::new()
    }

    /// Returns the value of `_key` in a path.
    fn convert_key(&self, key: &Scalar) -> Scalar {
        Scalar::String(self.format_key(key))
    }
}

/// The aggregations and pipelines with one parent.
#[derive(Default)]
pub(in crate::search) struct AggregationFormats {
    /// One per result: those of the aggregations, and then those that `pipelines` append.
    pub(super) members: Vec<Member>,
    pub(super) aggregation_count: usize,
    /// In the order in which they run.
    pub(super) pipelines: Vec<Pipeline>,
}

pub(super) struct Member {
    pub name: String,
    /// The object that the response repeats as `meta`.
    pub meta_json: Option<String>,
    pub format: Box<dyn ResultFormat>,
    pub children: AggregationFormats,
}

impl std::fmt::Debug for AggregationFormats {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let entries = self
            .members
            .iter()
            .map(|member| (&member.name, &member.children));
        formatter.debug_map().entries(entries).finish()
    }
}

impl AggregationFormats {
    pub(super) fn is_empty(&self) -> bool {
        self.members.is_empty() && self.pipelines.is_empty()
    }

    /// Returns whether writing the results costs far more than copying them.
    pub fn is_costly(&self) -> bool {
        let is_costly =
            |member: &Member| member.format.parses_sources() || member.children.is_costly();
        !self.pipelines.is_empty() || self.members.iter().any(is_costly)
    }

    /// Returns whether this level or one below it has a pipeline.
    pub(super) fn has_pipelines(&self) -> bool {
        !self.pipelines.is_empty()
            || self
                .members
                .iter()
                .any(|member| member.children.has_pipelines())
    }

    /// Runs the pipelines on the merged `results`, and appends the member `aggregations` to an open object.
    pub fn write_aggregations(
        &self,
        output: &mut JsonBuffer,
        results: &[AggregationResult],
        search_format: &ResponseFormat,
    ) -> Result<()> {
        let mut results = Cow::Borrowed(results);
        if self.has_pipelines() {
            results = run_pipelines(output, self, results.into_owned())?.into();
        }
        let context = ResultContext {
            children: self,
            search_format,
        };
        context.write_members(output.push_raw(r#","aggregations":{"#), &results)?;
        output.push_raw("}");
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(super) struct ResultContext<'a> {
    children: &'a AggregationFormats,
    pub search_format: &'a ResponseFormat,
}

impl ResultContext<'_> {
    fn write_members(self, output: &mut JsonBuffer, results: &[AggregationResult]) -> Result<()> {
        for (index, (member, result)) in self.children.members.iter().zip(results).enumerate() {
            if output.is_budget_exceeded() {
                return output.check_budget();
            }
            // A pipeline may have no output in a bucket.
            if index >= self.children.aggregation_count
                && matches!(result, AggregationResult::Numbers(numbers) if numbers.is_empty())
            {
                continue;
            }
            output.push_separator();
            if self.search_format.has_typed_keys {
                output.push_string(&format!(
                    "{}#{}",
                    member.format.get_type_name(),
                    member.name
                ));
            } else {
                output.push_string(&member.name);
            }
            let context = Self {
                children: &member.children,
                ..self
            };
            member
                .format
                .write_result(output.push_raw(":{"), context, result)?;
            if let Some(json) = &member.meta_json {
                output
                    .push_separator()
                    .push_raw(r#""meta":"#)
                    .push_raw(json);
            }
            output.push_raw("}");
        }
        Ok(())
    }

    /// Appends `buckets`, as an object if there is a `keyed_format` that names them. `write_key` appends the members that
    /// describe a bucket's key to an open, empty object.
    pub fn write_buckets(
        self,
        output: &mut JsonBuffer,
        result: &AggregationResult,
        keyed_format: Option<&dyn ResultFormat>,
        write_key: impl Fn(&mut JsonBuffer, &Scalar),
    ) -> Result<()> {
        let [start, end] = keyed_format.map_or(["[", "]"], |_| ["{", "}"]);
        output
            .push_separator()
            .push_raw(r#""buckets":"#)
            .push_raw(start);
        for bucket in result.get_buckets() {
            if output.is_budget_exceeded() {
                return output.check_budget();
            }
            output.push_separator();
            if let Some(format) = keyed_format {
                output
                    .push_string(&format.format_key(&bucket.key))
                    .push_raw(":");
            }
            write_key(output.push_raw("{"), &bucket.key);
            self.write_bucket_content(output, bucket)?;
            output.push_raw("}");
        }
        output.push_raw(end);
        Ok(())
    }

    /// Appends the count and the children of `bucket`.
    pub fn write_bucket_content(self, output: &mut JsonBuffer, bucket: &Bucket) -> Result<()> {
        output
            .push_separator()
            .push_raw(r#""doc_count":"#)
            .push_integer(bucket.row_count);
        self.write_members(output, &bucket.children)
    }
}

/// Returns the element of `items` for the bucket whose `key` is a position.
pub(super) fn find_by_position<'a, T>(items: &'a [T], key: &Scalar) -> Option<&'a T> {
    match *key {
        Scalar::Integer(position) => items.get(position as usize),
        _ => None,
    }
}
