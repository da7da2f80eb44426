//! Bounds the memory of request bodies and of responses, each with a budget that all connections share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use freshdex_core::{Error, Result};

use crate::limits::MAX_RESPONSE_BYTES;

/// Reservations above this size share three quarters of a budget, so that they cannot lock out smaller ones.
const LARGE_RESERVATION_BYTES: u64 = 1 << 20;
/// The connection limit bounds the total of responses up to this size, so they need no reservation.
const MAX_UNRESERVED_RESPONSE_BYTES: usize = 16 << 10;
/// The first source limit of a read is this many bytes per row, and at least [`MIN_SOURCE_LIMIT_BYTES`].
const EXPECTED_ROW_BYTES: u64 = 2 << 10;
const MIN_SOURCE_LIMIT_BYTES: u64 = 256 << 10;
const SOURCE_LIMIT_GROWTH_FACTOR: u64 = 4;

pub struct MemoryBudget {
    /// What the budget is for, in the plural.
    description: &'static str,
    limit_bytes: u64,
    used_bytes: AtomicU64,
}

impl MemoryBudget {
    pub fn new(description: &'static str, limit_mib: u32) -> Arc<Self> {
        Arc::new(Self {
            description,
            limit_bytes: u64::from(limit_mib) << 20,
            used_bytes: AtomicU64::new(0),
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    /// Returns an empty reservation.
    pub fn create_reservation(self: &Arc<Self>) -> Reservation {
        Reservation {
            budget: self.clone(),
            reserved_bytes: 0,
        }
    }

    /// Returns `response` with a reservation that lasts until its last byte is sent or its connection closes.
    pub fn reserve_response(self: &Arc<Self>, response: Bytes) -> Result<Bytes> {
        struct ReservedBytes {
            bytes: Bytes,
            _reservation: Reservation,
        }
        impl AsRef<[u8]> for ReservedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        if response.len() <= MAX_UNRESERVED_RESPONSE_BYTES {
            return Ok(response);
        }
        let mut reservation = self.create_reservation();
        reservation.reserve_bytes(response.len() as u64)?;
        Ok(Bytes::from_owner(ReservedBytes {
            bytes: response,
            _reservation: reservation,
        }))
    }

    fn get_large_limit_bytes(&self) -> u64 {
        self.limit_bytes / 4 * 3
    }

    /// Returns the largest size of sources that fits twice: as documents, and as the response that copies them.
    fn get_max_source_bytes(&self) -> u64 {
        MAX_RESPONSE_BYTES.min(self.get_large_limit_bytes() / 2)
    }
}

/// A share of a budget. Dropping it returns the share.
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    reserved_bytes: u64,
}

impl Reservation {
    /// Grows the reservation to at least `size_bytes`, or fails as `Overloaded`.
    pub fn reserve_bytes(&mut self, size_bytes: u64) -> Result<()> {
        let (budget, added_bytes) = (&self.budget, size_bytes.saturating_sub(self.reserved_bytes));
        if added_bytes == 0 {
            return Ok(());
        }
        let is_large = size_bytes > LARGE_RESERVATION_BYTES;
        let limit_bytes = if is_large {
            budget.get_large_limit_bytes()
        } else {
            budget.limit_bytes
        };
        let add_bytes =
            |used_bytes: u64| Some(used_bytes + added_bytes).filter(|sum| *sum <= limit_bytes);
        budget.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).map_err(|used_bytes| {
            Error::overloaded(format!(
                "{added_bytes} more bytes and {used_bytes} bytes in flight exceed the budget of {limit_bytes} bytes \
                 for {}",
                budget.description
            ))
        })?;
        self.reserved_bytes = size_bytes;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget
            .used_bytes
            .fetch_sub(self.reserved_bytes, Ordering::Relaxed);
    }
}

/// The size of the sources that one read may fetch, with the memory for them.
///
/// That size is unknown in advance. A read therefore starts with a limit that fits ordinary rows, and runs again with a
/// higher one if it exceeds it. The lowest limit is not reserved, so that ordinary reads touch no shared counter.
pub struct SourceQuota<'a> {
    budget: &'a Arc<MemoryBudget>,
    limit_bytes: u64,
    reservation: Option<Reservation>,
}

impl<'a> SourceQuota<'a> {
    pub fn new(budget: &'a Arc<MemoryBudget>, row_count: usize) -> Result<Self> {
        let mut quota = Self {
            budget,
            limit_bytes: MIN_SOURCE_LIMIT_BYTES,
            reservation: None,
        };
        let expected_bytes = row_count as u64 * EXPECTED_ROW_BYTES;
        if expected_bytes > quota.limit_bytes {
            quota.reserve_limit(expected_bytes)?;
        }
        Ok(quota)
    }

    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Raises the limit after a read has exceeded it. Fails if it is the highest one, or if the budget is used up.
    pub fn raise_limit(&mut self) -> Result<()> {
        if self.limit_bytes >= self.budget.get_max_source_bytes() {
            return Err(Error::invalid_request(format!(
                "the sources of the response exceed the limit of {} bytes; request fewer documents, or fewer fields \
                 with [_source]",
                self.limit_bytes
            )));
        }
        self.reserve_limit(self.limit_bytes * SOURCE_LIMIT_GROWTH_FACTOR)
    }

    /// Raises the limit to at least `size_bytes`: several nodes can together return more than each may fetch.
    pub fn reserve_sources(&mut self, size_bytes: u64) -> Result<()> {
        while size_bytes > self.limit_bytes {
            self.raise_limit()?;
        }
        Ok(())
    }

    fn reserve_limit(&mut self, limit_bytes: u64) -> Result<()> {
        self.limit_bytes = limit_bytes.min(self.budget.get_max_source_bytes());
        self.reservation
            .get_or_insert_with(|| self.budget.create_reservation())
            .reserve_bytes(2 * self.limit_bytes)
    }
}
