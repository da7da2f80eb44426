//! A brute-force table that answers the benchmark's requests, correctly or with one [`Defect`].

use std::collections::BTreeMap;

use serde_json::{Value, json};

/// A deliberate bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Patches are acknowledged and not applied.
    LostPatch,
    /// Deletes are acknowledged and not applied.
    LostDelete,
    /// A patch resets the description.
    LostUnpatchedField,
    /// The index of this field keeps the value of the load, while `_source` is current.
    StaleIndex(&'static str),
    /// A patched row is missing from every search.
    UnindexedPatch,
    DuplicateHit,
    ReversedHits,
    /// A request that is answered with 429 is applied.
    AppliedRefusal,
    /// `knn` omits the nearest neighbor, which lowers recall but is not a wrong answer.
    LowRecall,
    /// Every search gets a 400.
    RejectedSearch,
}

struct Row {
    source: Value,
    loaded_source: Value,
    is_patched: bool,
}

/// The rows by id.
pub struct Table {
    pub defect: Option<Defect>,
    rows: BTreeMap<String, Row>,
}

impl Table {
    pub fn new(defect: Option<Defect>) -> Self {
        Self {
            defect,
            rows: BTreeMap::new(),
        }
    }

    /// Applies a `_bulk` body and returns the response.
    pub fn apply_bulk(&mut self, body: &str) -> Value {
        let mut lines = body
            .lines()
            .map(|line| serde_json::from_str::<Value>(line).unwrap());
        let mut items = Vec::new();
        while let Some(action_line) = lines.next() {
            let (action, metadata) = get_only_member(&action_line);
            let source = if action == "delete" {
                Value::Null
            } else {
                lines.next().unwrap()
            };
            let status = self.apply_write(action, metadata["_id"].as_str().unwrap(), source);
            items.push(json!({action: {"status": status}}));
        }
        json!({"items": items})
    }

    /// Applies one write and returns its status.
    pub fn apply_write(&mut self, action: &str, id: &str, source: Value) -> u16 {
        match (action, self.rows.get_mut(id), self.defect) {
            ("index", None, _) => {
                self.rows.insert(
                    id.to_owned(),
                    Row {
                        loaded_source: source.clone(),
                        source,
                        is_patched: false,
                    },
                );
            }
            ("index", Some(row), _) => row.source = source,
            (_, None, _) => return 404,
            ("delete", _, Some(Defect::LostDelete)) | ("update", _, Some(Defect::LostPatch)) => {}
            ("delete", ..) => _ = self.rows.remove(id),
            (_, Some(row), defect) => {
                if defect == Some(Defect::LostUnpatchedField) {
                    row.source["description"] = row.loaded_source["description"].clone();
                }
                row.source
                    .as_object_mut()
                    .unwrap()
                    .extend(source["doc"].as_object().unwrap().clone());
                row.is_patched = true;
            }
        }
        200
    }

    /// Returns the document `id`, without its embedding.
    pub fn get_document(&self, id: &str) -> Option<Value> {
        let mut source = self.rows.get(id)?.source.clone();
        source.as_object_mut().unwrap().remove("embedding");
        Some(json!({"_id": id, "_source": source}))
    }

    /// Answers a `_search` body.
    pub fn run_search(&self, request: &Value) -> Value {
        let rows = self
            .rows
            .iter()
            .filter(|(_, row)| !(row.is_patched && self.defect == Some(Defect::UnindexedPatch)));
        let mut matches: Vec<_> = rows
            .filter_map(|(id, row)| Some((id, row, self.score_row(&request["query"], row)?)))
            .collect();
        let get_sort_key = |&(_, row, score): &(&String, &Row, f64)| match request["sort"]
            .get(0)
            .map(get_only_member)
        {
            Some((field, order)) => {
                row.source[field].as_f64().unwrap() * if order == "desc" { -1.0 } else { 1.0 }
            }
            None => -score,
        };
        matches.sort_by(|left, right| get_sort_key(left).total_cmp(&get_sort_key(right)));
        let skipped_count = usize::from(
            self.defect == Some(Defect::LowRecall) && request["query"].get("knn").is_some(),
        );
        let top_matches = matches
            .iter()
            .skip(skipped_count)
            .take(request["size"].as_u64().unwrap() as usize);
        let mut hits = Vec::new();
        for &(id, _, score) in top_matches {
            let mut hit = self.get_document(id).unwrap();
            hit["_score"] = score.into();
            hits.push(hit);
        }
        match self.defect {
            Some(Defect::DuplicateHit) if hits.len() > 1 => hits[1] = hits[0].clone(),
            Some(Defect::ReversedHits) => hits.reverse(),
            _ => {}
        }
        json!({"hits": {"hits": hits}})
    }

    /// Returns the score of `row`, or `None` if it does not match `query`.
    fn score_row(&self, query: &Value, row: &Row) -> Option<f64> {
        let get_indexed = |field: &str| match self.defect {
            Some(Defect::StaleIndex(stale_field)) if stale_field == field => {
                &row.loaded_source[field]
            }
            _ => &row.source[field],
        };
        let score_vector = |vector: &Value| {
            let pairs = vector
                .as_array()
                .unwrap()
                .iter()
                .zip(get_indexed("embedding").as_array().unwrap());
            1.0 / (1.0
                + pairs
                    .map(|(left, right)| (left.as_f64().unwrap() - right.as_f64().unwrap()).powi(2))
                    .sum::<f64>())
        };
        let score_text = |clause: &Value| {
            let [title, description] =
                ["title", "description"].map(|field| get_indexed(field).as_str().unwrap());
            let terms: Vec<_> = clause["query"].as_str().unwrap().split(' ').collect();
            let is_present = |term: &str| {
                title
                    .split(' ')
                    .chain(description.split(' '))
                    .any(|token| token == term)
            };
            let match_count = terms.iter().filter(|term| is_present(term)).count();
            (match_count
                >= if clause["operator"] == "and" {
                    terms.len()
                } else {
                    1
                })
            .then_some(match_count as f64)
        };
        let (kind, clause) = get_only_member(query);
        match kind {
            "bool" => {
                let clauses = ["filter", "must"]
                    .into_iter()
                    .filter_map(|occurrence| clause[occurrence].as_array());
                clauses
                    .flatten()
                    .map(|clause| self.score_row(clause, row))
                    .sum()
            }
            "term" => {
                let (field, value) = get_only_member(clause);
                (get_indexed(field) == value).then_some(0.0)
            }
            "range" => {
                let (field, bounds) = get_only_member(clause);
                let range =
                    bounds["gte"].as_i64().unwrap()..=bounds["lte"].as_i64().unwrap_or(i64::MAX);
                range
                    .contains(&get_indexed(field).as_i64().unwrap())
                    .then_some(0.0)
            }
            "match" => score_text(&clause["text"]),
            "multi_match" => score_text(clause),
            "knn" => {
                clause["embedding"]
                    .get("filter")
                    .map_or(Some(0.0), |filter| self.score_row(filter, row))?;
                Some(score_vector(&clause["embedding"]["vector"]))
            }
            "script_score" => self
                .score_row(&clause["query"], row)
                .map(|_| score_vector(&clause["script"]["params"]["query_value"])),
            _ => panic!("unexpected query kind {kind}"),
        }
    }
}

fn get_only_member(object: &Value) -> (&str, &Value) {
    let (name, value) = object.as_object().unwrap().iter().next().unwrap();
    (name, value)
}
