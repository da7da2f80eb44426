//! Checks the storage engine and the query plans against a model, after every step of a history.
//!
//! `FRESHDEX_MODEL_SEEDS` is the number of random histories and `FRESHDEX_MODEL_FIRST_SEED` the first seed.

mod aggregations;
mod altered_files;
mod changed_rows;
mod check;
mod computed_aggregations;
mod evaluate;
mod failure_modes;
mod frequent_terms;
mod function_score;
mod generate;
mod generate_aggregations;
mod geo_points;
mod harness;
mod phases;
mod random;
mod requests;
mod scans;
mod script_failures;
mod scripts;
mod table;
mod text_scans;
mod text_trees;
mod variants;
mod vector_scans;
mod zones;
