//! Recognizes the scripts to which an earlier semantics version can give another result than Painless, so that a gateway
//! refuses them during an upgrade. It sees only the text, so it also finds some scripts that are not affected.

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::JsonValue;

use crate::code::Method;
use crate::syntax::{Expression, Selector};
use crate::version_5_guard::check_code;

#[derive(Debug, Default)]
pub struct UpgradeHazards {
    /// Why the script needs version 5.
    version_5_reason: Option<&'static str>,
    has_dotted_literal: bool,
    /// Whether the argument of a `putAll` can be from the row.
    copies_stored_map: bool,
}

fn has_dotted_text(value: &JsonValue<'_>) -> bool {
    match value {
        JsonValue::String(text) => text.contains('.'),
        JsonValue::Array(elements) => elements.iter().any(has_dotted_text),
        JsonValue::Object(members) => {
            (members.iter()).any(|(key, child)| key.contains('.') || has_dotted_text(child))
        }
        _ => false,
    }
}

impl UpgradeHazards {
    pub(crate) fn record_code(&mut self, code: &[u8]) {
        self.version_5_reason = check_code(code).err();
    }

    /// Records this node of the syntax tree, without its operands.
    pub(crate) fn record_expression(&mut self, expression: &Expression<'_>) {
        match expression {
            Expression::String(text) => self.has_dotted_literal |= text.contains('.'),
            Expression::Access(_, suffixes) => {
                self.copies_stored_map |= suffixes.iter().any(|suffix| {
                    matches!(&suffix.selector, Selector::Call(Method::PutAll, arguments) if !arguments[0].is_row_independent())
                })
            }
            _ => {}
        }
    }

    /// Returns the cluster version that the script needs with `params_json`, and the reason, if `version` is below it.
    pub fn find_unmet_requirement(
        &self,
        version: ClusterVersion,
        params_json: &str,
    ) -> Option<(ClusterVersion, &'static str)> {
        if version < ClusterVersion::V4
            && self.copies_stored_map
            && (self.has_dotted_literal
                || JsonValue::parse_text(params_json).is_ok_and(|params| has_dotted_text(&params)))
        {
            let reason = "a script that has a dotted key and passes a map of the row to [putAll]";
            return Some((ClusterVersion::V4, reason));
        }
        let reason = self.version_5_reason?;
        (version < ClusterVersion::V5).then_some((ClusterVersion::V5, reason))
    }
}
