//! Bounds memory whose size a request learns only while it runs.

use std::sync::Arc;

use freshdex_core::{Error, Result};

use crate::{Credit, CreditPool};

/// A quota grows in steps of this size. The first step is not reserved, so ordinary requests take no lock.
pub const QUOTA_STEP_BYTES: u64 = 256 << 10;

/// Leaves most of a large pool to other requests.
const MAX_QUOTA_BYTES: u64 = 1 << 30;

/// The growing part of one request in a [`CreditPool`]. Dropping it returns the bytes.
pub struct MemoryQuota {
    pool: Arc<CreditPool>,
    credit: Option<Credit>,
}

impl MemoryQuota {
    pub fn new(pool: &Arc<CreditPool>) -> Self {
        Self {
            pool: pool.clone(),
            credit: None,
        }
    }

    /// Returns the largest size that the quota can have.
    pub fn get_limit_bytes(&self) -> u64 {
        self.pool.get_limits().shared_bytes.min(MAX_QUOTA_BYTES)
    }

    /// Grows the quota to `size_bytes`, before they are allocated. Fails as `InvalidRequest` if they exceed the whole
    /// pool or 1 GiB, and as `Overloaded` if other requests hold too much of it.
    pub fn reserve_bytes(&mut self, size_bytes: u64) -> Result<()> {
        self.reserve_with_input(size_bytes, 0)
    }

    /// Like [`Self::reserve_bytes`], and also covers `input_bytes`, which have a size limit of their own.
    pub fn reserve_with_input(&mut self, size_bytes: u64, input_bytes: u64) -> Result<()> {
        let limit_bytes = self.get_limit_bytes();
        if size_bytes > limit_bytes {
            return Err(Error::invalid_request(format!(
                "request exceeds the node's memory limit of {limit_bytes} bytes for {}",
                self.pool.description
            )));
        }
        let total_bytes = size_bytes + input_bytes;
        if total_bytes <= QUOTA_STEP_BYTES {
            return Ok(());
        }
        self.credit
            .get_or_insert_with(|| self.pool.create_credit(None))
            .reserve_bytes(total_bytes.next_multiple_of(QUOTA_STEP_BYTES))
    }

    /// Returns the bytes above `size_bytes` to the pool.
    pub fn release_excess(&mut self, size_bytes: u64) {
        if let Some(credit) = &mut self.credit {
            credit.set_size(size_bytes);
        }
    }
}
