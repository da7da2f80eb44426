//! The two rules by which a node refuses requests: [`CreditPool`] bounds memory, and [`QueueController`] bounds delay.
//! A [`ReadAccount`] bounds the memory that no credit covers.
//!
//! Both refuse a request before it has cost much. Neither reads a clock or waits. See `journal/admission.md`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod credits;
mod heap;
mod queue;
mod quota;
mod read_account;

pub use credits::{Credit, CreditLimits, CreditPool};
pub use heap::{count_allocated_bytes, has_spare_heap, record_heap_change, set_heap_limit};
pub use queue::QueueController;
pub use quota::{MemoryQuota, QUOTA_STEP_BYTES};
pub use read_account::{
    AccountScope, HeapEvent, ReadAccount, check_read_memory, inherit_account, run_metered,
    set_heap_event_handler,
};
