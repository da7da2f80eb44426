//! Bounds the bytes of a gateway's unanswered writes, and divides them among indexes.
//!
//! Each index has one account for its small requests and one for its large ones. Below the limit, every request is
//! admitted. Above it, only those of an account that holds less than an equal share are, so one flow of writes can use
//! the whole limit but cannot lock out another. Small and large requests each stop at twice the limit.

use std::collections::BTreeMap;

use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result};
use parking_lot::Mutex;

const MAX_SMALL_REQUEST_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Account {
    index_id: IndexId,
    is_large: bool,
}

impl Account {
    fn new(index_id: IndexId, size_bytes: usize) -> Self {
        Self {
            index_id,
            is_large: size_bytes > MAX_SMALL_REQUEST_BYTES,
        }
    }
}

#[derive(Default)]
struct Usage {
    /// Only the accounts that hold bytes.
    account_bytes: BTreeMap<Account, usize>,
    /// Indexed by [`Account::is_large`].
    class_bytes: [usize; 2],
}

impl Usage {
    fn get_total_bytes(&self) -> usize {
        self.class_bytes.iter().sum()
    }

    fn check_account(&self, account: Account, limit_bytes: usize) -> Result<()> {
        let total_bytes = self.get_total_bytes();
        if total_bytes < limit_bytes {
            return Ok(());
        }
        let held_bytes = self.account_bytes.get(&account).copied().unwrap_or(0);
        let is_below_share = held_bytes * self.account_bytes.len() < limit_bytes;
        if is_below_share && self.class_bytes[usize::from(account.is_large)] < 2 * limit_bytes {
            return Ok(());
        }
        Err(Error::overloaded(format!(
            "pending writes of {total_bytes} bytes exceed the limit of {limit_bytes} bytes"
        )))
    }
}

pub(crate) struct WriteCredits {
    limit_bytes: usize,
    usage: Mutex<Usage>,
}

/// The bytes of one request. Dropping it returns them.
pub(crate) struct Credit<'a> {
    credits: &'a WriteCredits,
    account: Account,
    size_bytes: usize,
}

impl WriteCredits {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes,
            usage: Mutex::default(),
        }
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.usage.lock().get_total_bytes()
    }

    /// Fails as `Overloaded` unless a request of about `size_bytes` is admitted now.
    pub fn check_admission(&self, index_id: IndexId, size_bytes: usize) -> Result<()> {
        self.usage
            .lock()
            .check_account(Account::new(index_id, size_bytes), self.limit_bytes)
    }

    /// Counts an admitted request, whose `size_bytes` is positive.
    pub fn take_credit(&self, index_id: IndexId, size_bytes: usize) -> Credit<'_> {
        let account = Account::new(index_id, size_bytes);
        let mut usage = self.usage.lock();
        *usage.account_bytes.entry(account).or_default() += size_bytes;
        usage.class_bytes[usize::from(account.is_large)] += size_bytes;
        Credit {
            credits: self,
            account,
            size_bytes,
        }
    }
}

impl Drop for Credit<'_> {
    fn drop(&mut self) {
        let mut usage = self.credits.usage.lock();
        usage.class_bytes[usize::from(self.account.is_large)] -= self.size_bytes;
        match usage.account_bytes.get_mut(&self.account) {
            Some(held_bytes) if *held_bytes > self.size_bytes => *held_bytes -= self.size_bytes,
            _ => drop(usage.account_bytes.remove(&self.account)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const LIMIT_BYTES: usize = 64 << 20;

    fn take_all_credits(
        credits: &WriteCredits,
        index_id: IndexId,
        size_bytes: usize,
    ) -> VecDeque<Credit<'_>> {
        let take_credit = || {
            credits.check_admission(index_id, size_bytes).ok()?;
            Some(credits.take_credit(index_id, size_bytes))
        };
        std::iter::from_fn(take_credit).collect()
    }

    #[test]
    fn saturating_flow_locks_out_neither_another_index_nor_small_requests() {
        for size_bytes in [4 << 10, 10 << 20, 200 << 20] {
            let credits = WriteCredits::new(LIMIT_BYTES);
            let held = take_all_credits(&credits, 1, size_bytes);
            assert_eq!(held.len(), LIMIT_BYTES.div_ceil(size_bytes));
            assert!(credits.check_admission(2, 600).is_ok());
            assert_eq!(
                credits.check_admission(1, 600).is_ok(),
                size_bytes > MAX_SMALL_REQUEST_BYTES
            );
            drop(held);
            assert_eq!(credits.get_pending_bytes(), 0);
            assert!(credits.usage.lock().account_bytes.is_empty());
        }
    }

    #[test]
    fn saturating_flows_converge_to_equal_shares_within_twice_the_limit() {
        let credits = WriteCredits::new(LIMIT_BYTES);
        let mut flows: [VecDeque<Credit<'_>>; 8] = Default::default();
        for _ in 0..100 {
            for (index_id, flow) in (0..).zip(&mut flows) {
                flow.pop_front();
                flow.extend(take_all_credits(&credits, index_id, 1 << 20));
                assert!(credits.get_pending_bytes() <= 2 * LIMIT_BYTES);
            }
        }
        assert_eq!(flows.map(|flow| flow.len()), [8; 8]);
    }
}
