//! Recognizes the scripts to which an earlier semantics version can give another result than Painless, so that a gateway
//! refuses them during an upgrade. It sees only the text, so it also finds some scripts that are not affected.

use std::collections::BTreeSet;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::JsonValue;

use crate::code::{BinaryOperator, Instruction, Method};
use crate::syntax::{Expression, Operator, Selector, Suffix};

#[derive(Debug, Default)]
pub struct UpgradeHazards {
    /// A construct that needs version 5 by itself.
    construct: Option<&'static str>,
    /// Whether the script can hold an entry of a map outside of `params`.
    holds_entries: bool,
    removes_keys: bool,
    /// The variables of the loops over an `entrySet`.
    entry_variables: BTreeSet<String>,
    has_dotted_literal: bool,
    /// Whether the argument of a `putAll` can be from the row.
    copies_stored_map: bool,
}

fn get_method_name<'a>(suffix: &Suffix<'a>) -> &'a str {
    match suffix.selector {
        Selector::Invoke(name, _) => name,
        _ => "",
    }
}

fn ends_with_call(expression: &Expression<'_>, names: &[&str]) -> bool {
    matches!(expression, Expression::Access(_, suffixes)
        if suffixes.last().is_some_and(|suffix| names.contains(&get_method_name(suffix))))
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

const SET_METHODS: [&str; 2] = ["keySet", "entrySet"];
const SET_COMPARISON: &str = "a script that compares a [keySet] or an [entrySet]";

impl UpgradeHazards {
    pub(crate) fn record_loop(&mut self, variable: &str, list: &Expression<'_>) {
        if ends_with_call(list, &["entrySet"]) {
            self.entry_variables.insert(variable.to_owned());
        }
    }

    /// Records this node of the syntax tree, without its operands.
    pub(crate) fn record_expression(&mut self, expression: &Expression<'_>) {
        use BinaryOperator::{Equal, NotEqual};
        match expression {
            Expression::String(text) => self.has_dotted_literal |= text.contains('.'),
            Expression::Binary(left, rest)
                if let [(Operator::Strict(Equal | NotEqual), right)] = &rest[..]
                    && !matches!(right, Expression::Constant(_))
                    && (ends_with_call(left, &SET_METHODS)
                        || ends_with_call(right, &SET_METHODS)) =>
            {
                self.construct = Some(SET_COMPARISON)
            }
            Expression::Assignment(assignment)
                if matches!(assignment.target, Expression::Access(..)) =>
            {
                self.record_stored_value(&assignment.value)
            }
            Expression::Access(base, suffixes) => self.record_calls(base, suffixes),
            _ => {}
        }
    }

    /// Formatting an entry that is its own value aborts a node of release 0.3.0.
    fn record_stored_value(&mut self, value: &Expression<'_>) {
        if matches!(value, Expression::Variable(name) if self.entry_variables.contains(*name)) {
            self.construct = Some("a script that stores an entry of [entrySet] in a map");
        }
    }

    fn record_calls(&mut self, base: &Expression<'_>, suffixes: &[Suffix<'_>]) {
        let (mut previous_name, mut is_optional, mut is_wide) = ("", false, false);
        for (index, suffix) in suffixes.iter().enumerate() {
            let name = get_method_name(suffix);
            match (&suffix.selector, name) {
                (Selector::Call(Method::Remove | Method::Clear, _), _) => self.removes_keys = true,
                (Selector::Call(Method::Equals, _), _) if SET_METHODS.contains(&previous_name) => {
                    self.construct = Some(SET_COMPARISON)
                }
                (Selector::Call(Method::PutAll, arguments), _) => {
                    self.copies_stored_map |= !arguments[0].is_row_independent()
                }
                (Selector::Call(Method::Put, arguments), _) => {
                    self.record_stored_value(&arguments[1])
                }
                (Selector::Invoke(_, arguments), "setValue") => {
                    (arguments.iter()).for_each(|value| self.record_stored_value(value))
                }
                (_, "entrySet") => {
                    self.holds_entries |= !matches!(base, Expression::Variable("params"))
                        && suffixes.get(index + 1).map(get_method_name) != Some("removeIf")
                }
                (_, "removeIf" | "removeAll" | "retainAll") => {
                    self.removes_keys |= matches!(previous_name, "keySet" | "values" | "entrySet")
                }
                (_, "findFirst" | "findAny" | "min" | "max") => is_optional = true,
                (_, "map") if is_optional => {
                    self.construct = Some("a script that calls [map] on an optional")
                }
                (_, "mapToLong" | "mapToDouble" | "average") => is_wide = true,
                (Selector::Invoke(_, arguments), "orElse") if is_wide => {
                    use Instruction::{Double, Long};
                    let has_wide_type = match arguments[..] {
                        [Expression::Constant(Long(_))] => previous_name != "average",
                        [Expression::Constant(Double(_))] => true,
                        _ => false,
                    };
                    if !has_wide_type {
                        self.construct = Some(
                            "a script whose [orElse] of a long or a double has no literal of that type",
                        );
                    }
                }
                _ => {}
            }
            previous_name = name;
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
        let removal = (self.holds_entries && self.removes_keys)
            .then_some("a script that uses [entrySet] and removes keys");
        let reason = self.construct.or(removal)?;
        (version < ClusterVersion::V5).then_some((ClusterVersion::V5, reason))
    }
}
