//! The two rules by which a node refuses requests: [`CreditPool`] bounds memory, and [`QueueController`] bounds delay.
//!
//! Both refuse a request before it has cost much. Neither reads a clock or waits. See `journal/admission.md`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod credits;
mod queue;
mod quota;

pub use credits::{Credit, CreditLimits, CreditPool};
pub use queue::QueueController;
pub use quota::{MemoryQuota, QUOTA_STEP_BYTES};
