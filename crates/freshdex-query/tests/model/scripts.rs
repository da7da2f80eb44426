//! The scripts of generated searches, each with its model.

use std::sync::{Arc, LazyLock};

use freshdex_core::script::SearchScript;
use freshdex_core::value::Scalar;
use freshdex_script::{Script, ScriptKind};

use crate::evaluate::list_numbers;
use crate::generate::get_field_id;
use crate::table::Row;

type LazyScript = LazyLock<Arc<SearchScript>>;

pub static FILTER_SCRIPT: LazyScript = LazyLock::new(|| {
    compile_script(
        "for (def price : doc['price']) { if (price % 3 == 0) return true } doc['category'].empty",
    )
});
/// Like [`FILTER_SCRIPT`], but fails on a row without a price.
pub static FAILING_FILTER_SCRIPT: LazyScript =
    LazyLock::new(|| compile_script("doc['price'].value % 3 == 0 || doc['category'].empty"));
pub static SCORE_SCRIPT: LazyScript =
    LazyLock::new(|| compile_script("doc['price'].size() + params.factor * _score"));
pub static FACTOR_SCRIPT: LazyScript =
    LazyLock::new(|| compile_script("doc.price.empty ? 7 : Math.abs(doc.price.value % 5)"));
pub static STRING_SCRIPT: LazyScript = LazyLock::new(|| {
    compile_script("doc['category'].size() == 0 ? doc['_id'].value : doc['category'].value")
});

fn compile_script(text: &str) -> Arc<SearchScript> {
    let params_json = r#"{"factor":0.5}"#.to_owned();
    Arc::new(Script::compile_for_search(text, ScriptKind::ScoredRow, params_json).unwrap())
}

fn list_prices(row: &Row) -> Vec<f64> {
    list_numbers(row, get_field_id("price"))
}

pub fn evaluate_filter_script(row: &Row) -> bool {
    list_prices(row).iter().any(|price| price % 3.0 == 0.0)
        || row.get_values(get_field_id("category")).is_empty()
}

pub fn evaluate_score_script(row: &Row, score: f32) -> f32 {
    (list_prices(row).len() as f64 + 0.5 * f64::from(score)) as f32
}

pub fn evaluate_factor_script(row: &Row) -> f64 {
    (list_prices(row).into_iter().reduce(f64::min)).map_or(7.0, |price| (price % 5.0).abs())
}

pub fn evaluate_string_script(key: &str, row: &Row) -> Scalar {
    let categories = row.get_values(get_field_id("category")).iter();
    let lowest = categories.min_by(|left, right| left.partial_cmp(right).unwrap());
    lowest.map_or_else(|| Scalar::String(key.to_owned()), Scalar::clone)
}
