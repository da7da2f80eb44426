//! Bounds the bytes that unanswered requests hold, and divides them fairly.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result};
use parking_lot::Mutex;

/// An index's limit leaves an account this many requests. So few come from clients that wait for each answer, and a
/// delay slows those down without a refusal.
const MIN_REQUEST_COUNT: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct CreditLimits {
    /// Any one account may use this much.
    pub shared_bytes: u64,
    /// Only for accounts within an equal share of `shared_bytes`. Large requests get at most half of it.
    pub reserve_bytes: u64,
    pub max_small_request_bytes: u64,
}

impl CreditLimits {
    /// Shares three quarters of `total_bytes`. Requests up to 1 MiB are small.
    pub fn from_total(total_bytes: u64) -> Self {
        Self {
            shared_bytes: total_bytes / 4 * 3,
            reserve_bytes: total_bytes / 4,
            max_small_request_bytes: 1 << 20,
        }
    }
}

/// Each index has one account for its small requests and one for its large ones, and so have the requests whose index
/// is not known. One flow of requests can therefore use most of the pool, but cannot lock out another.
pub struct CreditPool {
    /// What the bytes are, in the plural.
    pub(crate) description: &'static str,
    limits: CreditLimits,
    usage: Mutex<Usage>,
}

#[derive(Clone, Copy, PartialEq)]
struct Account {
    index_id: Option<IndexId>,
    is_large: bool,
}

#[derive(Clone, Copy, Default)]
struct Balance {
    held_bytes: u64,
    request_count: usize,
}

#[derive(Default)]
struct Usage {
    total_bytes: u64,
    /// Only the few accounts that hold bytes. A map would allocate for most requests.
    balances: Vec<(Account, Balance)>,
    index_limits: BTreeMap<IndexId, IndexLimit>,
}

struct IndexLimit {
    limit_bytes: u64,
    has_refused: bool,
}

impl Usage {
    fn find_position(&self, account: Account) -> Option<usize> {
        self.balances
            .iter()
            .position(|(other, _)| *other == account)
    }

    fn get_balance(&self, account: Account) -> Balance {
        let position = self.find_position(account);
        position.map_or_else(Balance::default, |position| self.balances[position].1)
    }

    fn add_request(&mut self, account: Account, size_bytes: u64) {
        if size_bytes == 0 {
            return;
        }
        let position = self.find_position(account).unwrap_or_else(|| {
            self.balances.push((account, Balance::default()));
            self.balances.len() - 1
        });
        let balance = &mut self.balances[position].1;
        balance.held_bytes += size_bytes;
        balance.request_count += 1;
        self.total_bytes += size_bytes;
    }

    fn remove_request(&mut self, account: Account, size_bytes: u64) {
        let Some(position) = self.find_position(account).filter(|_| size_bytes > 0) else {
            return;
        };
        let balance = &mut self.balances[position].1;
        balance.held_bytes -= size_bytes;
        balance.request_count -= 1;
        self.total_bytes -= size_bytes;
        if balance.request_count == 0 {
            self.balances.swap_remove(position);
        }
    }
}

impl CreditPool {
    pub fn new(description: &'static str, limits: CreditLimits) -> Arc<Self> {
        Arc::new(Self {
            description,
            limits,
            usage: Mutex::default(),
        })
    }

    pub fn get_limits(&self) -> CreditLimits {
        self.limits
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.usage.lock().total_bytes
    }

    /// Returns an empty credit for one request.
    pub fn create_credit(self: &Arc<Self>, index_id: Option<IndexId>) -> Credit {
        Credit {
            pool: self.clone(),
            index_id,
            size_bytes: 0,
        }
    }

    /// Makes [`Self::check_admission`] keep each account of an index below `limit_bytes`. Returns whether the
    /// previous limit has refused a request.
    pub fn replace_index_limit(&self, index_id: IndexId, limit_bytes: Option<u64>) -> bool {
        let index_limits = &mut self.usage.lock().index_limits;
        let previous = match limit_bytes {
            Some(limit_bytes) => index_limits.insert(
                index_id,
                IndexLimit {
                    limit_bytes,
                    has_refused: false,
                },
            ),
            None => index_limits.remove(&index_id),
        };
        previous.is_some_and(|limit| limit.has_refused)
    }

    /// Fails as `Overloaded` unless a request of about `size_bytes` is worth parsing. Only this applies the index's
    /// limit, so that the work on an admitted request is not wasted.
    pub fn check_admission(&self, index_id: IndexId, size_bytes: u64) -> Result<()> {
        let account = self.get_account(Some(index_id), size_bytes);
        let mut usage = self.usage.lock();
        let Balance {
            held_bytes,
            request_count,
        } = usage.get_balance(account);
        if let Some(limit) = usage.index_limits.get_mut(&index_id)
            && held_bytes >= limit.limit_bytes
            && request_count >= MIN_REQUEST_COUNT
        {
            limit.has_refused = true;
            let limit_bytes = limit.limit_bytes;
            drop(usage);
            return Err(Error::overloaded(format!(
                "the index receives more than it can serve: {} of {held_bytes} bytes exceed its current limit of \
                 {limit_bytes} bytes",
                self.description
            )));
        }
        self.check_capacity(&usage, account, size_bytes)
    }

    fn get_account(&self, index_id: Option<IndexId>, size_bytes: u64) -> Account {
        Account {
            index_id,
            is_large: size_bytes > self.limits.max_small_request_bytes,
        }
    }

    fn check_capacity(&self, usage: &Usage, account: Account, size_bytes: u64) -> Result<()> {
        let CreditLimits {
            shared_bytes,
            reserve_bytes,
            ..
        } = self.limits;
        // A larger request could never be admitted. Its own size limit bounds the excess.
        let charged_bytes = size_bytes.min(shared_bytes);
        let total_bytes = usage.total_bytes + charged_bytes;
        if total_bytes <= shared_bytes {
            return Ok(());
        }
        let held_bytes = usage.get_balance(account).held_bytes;
        let share_bytes = shared_bytes / usage.balances.len() as u64;
        let is_within_share = held_bytes == 0 || held_bytes + charged_bytes <= share_bytes;
        let has_reserve = if account.is_large {
            total_bytes <= shared_bytes + reserve_bytes / 2
        } else {
            let small_balances = usage.balances.iter().filter(|(other, _)| !other.is_large);
            let small_bytes: u64 = small_balances.map(|(_, balance)| balance.held_bytes).sum();
            total_bytes <= shared_bytes + reserve_bytes || small_bytes < reserve_bytes / 2
        };
        if is_within_share && has_reserve {
            return Ok(());
        }
        Err(Error::overloaded(format!(
            "{size_bytes} more bytes and {} bytes in flight exceed the budget of {shared_bytes} bytes for {}",
            usage.total_bytes, self.description
        )))
    }
}

/// The bytes of one request. Dropping it returns them.
pub struct Credit {
    pool: Arc<CreditPool>,
    index_id: Option<IndexId>,
    size_bytes: u64,
}

impl Credit {
    fn get_account(&self) -> Account {
        self.pool.get_account(self.index_id, self.size_bytes)
    }

    /// Grows the credit to at least `size_bytes`, or fails as `Overloaded`.
    pub fn reserve_bytes(&mut self, size_bytes: u64) -> Result<()> {
        if size_bytes <= self.size_bytes {
            return Ok(());
        }
        let mut usage = self.pool.usage.lock();
        usage.remove_request(self.get_account(), self.size_bytes);
        let account = self.pool.get_account(self.index_id, size_bytes);
        let result = self.pool.check_capacity(&usage, account, size_bytes);
        if result.is_ok() {
            self.size_bytes = size_bytes;
        }
        usage.add_request(self.get_account(), self.size_bytes);
        result
    }

    /// Sets the size without a check of the capacity: to shrink the credit, or for bytes that cannot be refused.
    pub fn set_size(&mut self, size_bytes: u64) {
        let mut usage = self.pool.usage.lock();
        usage.remove_request(self.get_account(), self.size_bytes);
        self.size_bytes = size_bytes;
        usage.add_request(self.get_account(), size_bytes);
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        let mut usage = self.pool.usage.lock();
        usage.remove_request(self.get_account(), self.size_bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const LIMITS: CreditLimits = CreditLimits {
        shared_bytes: 64 << 20,
        reserve_bytes: 128 << 20,
        max_small_request_bytes: 16 << 10,
    };

    fn take_all_credits(
        pool: &Arc<CreditPool>,
        index_id: IndexId,
        size_bytes: u64,
    ) -> VecDeque<Credit> {
        let take_credit = || {
            pool.check_admission(index_id, size_bytes).ok()?;
            let mut credit = pool.create_credit(Some(index_id));
            credit.reserve_bytes(size_bytes).unwrap();
            Some(credit)
        };
        std::iter::from_fn(take_credit).collect()
    }

    #[test]
    fn saturating_flow_locks_out_neither_another_index_nor_small_requests() {
        for size_bytes in [4 << 10, 10 << 20, 200 << 20] {
            let pool = CreditPool::new("writes", LIMITS);
            let held = take_all_credits(&pool, 1, size_bytes);
            assert_eq!(held.len() as u64, (LIMITS.shared_bytes / size_bytes).max(1));
            assert!(pool.check_admission(2, 600).is_ok());
            assert_eq!(
                pool.check_admission(1, 600).is_ok(),
                size_bytes > LIMITS.max_small_request_bytes
            );
            drop(held);
            assert_eq!(pool.get_used_bytes(), 0);
            assert!(pool.usage.lock().balances.is_empty());
        }
    }

    #[test]
    fn saturating_flows_converge_to_equal_shares_within_half_of_the_reserve() {
        let pool = CreditPool::new("writes", LIMITS);
        let mut flows: [VecDeque<Credit>; 8] = Default::default();
        for _ in 0..100 {
            for (index_id, flow) in (0..).zip(&mut flows) {
                flow.pop_front();
                flow.extend(take_all_credits(&pool, index_id, 1 << 20));
                assert!(pool.get_used_bytes() <= 2 * LIMITS.shared_bytes);
            }
        }
        assert_eq!(flows.map(|flow| flow.len()), [8; 8]);
    }

    #[test]
    fn index_limit_spares_few_clients_and_other_accounts() {
        let pool = CreditPool::new("writes", LIMITS);
        pool.replace_index_limit(1, Some(1 << 20));
        let large_credits = take_all_credits(&pool, 1, 1 << 20);
        assert_eq!(large_credits.len(), MIN_REQUEST_COUNT);
        assert_eq!(take_all_credits(&pool, 1, 1 << 10).len(), 1024);
        assert_eq!(take_all_credits(&pool, 2, 512 << 10).len(), 64);
        assert!(pool.replace_index_limit(1, None));
        assert!(pool.check_admission(1, 1 << 20).is_ok());
    }

    #[test]
    fn credit_changes_its_account_as_it_grows_and_keeps_its_bytes_if_refused() {
        let pool = CreditPool::new("writes", LIMITS);
        let mut credit = pool.create_credit(Some(1));
        credit.reserve_bytes(600).unwrap();
        let held = take_all_credits(&pool, 1, 1 << 20);
        assert!(credit.reserve_bytes(2 << 20).is_err());
        drop(held);
        assert_eq!(pool.get_used_bytes(), 600);
        credit.reserve_bytes(2 << 20).unwrap();
        drop(credit);
        assert!(pool.usage.lock().balances.is_empty());
    }
}
