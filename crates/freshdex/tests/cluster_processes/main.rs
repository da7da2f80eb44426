//! Black-box tests of clusters of real processes. They run on MinIO if `FRESHDEX_TEST_MINIO` names its executable.
//!
//! Timeouts only turn a hang into a failure; no test asserts a latency.

mod added_fields;
mod analysis;
mod answers;
mod changed_rows;
mod cluster_state;
mod damaged_store;
mod document_limits;
mod dotted_key_order;
mod dynamic_mapping;
mod faults;
mod fixture;
mod index_patterns;
mod index_sets;
mod large_mappings;
mod membership;
mod memory_exhaustion;
mod new_field_order;
mod overload;
mod ranking;
mod rebuild;
mod reindex;
mod released_format;
mod request_budgets;
mod scores;
mod search;
mod snapshots;
mod splits;
mod startup;
mod storage;
mod store_outage;
mod stored_only_fields;
mod storefront;
mod surrogates;
mod tasks;
mod test_slot;
mod values;
