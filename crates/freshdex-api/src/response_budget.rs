//! The memory and time that the construction of one response may take.

use std::sync::Weak;
use std::time::Instant;

use freshdex_core::{Error, ErrorKind, Result};
use freshdex_flow::{MemoryQuota, check_read_memory};

/// The limits of one `JsonBuffer`.
pub struct ResponseBudget {
    pub quota: MemoryQuota,
    pub input_bytes: usize,
    pub deadline: Instant,
    /// Has no strong reference once the request is cancelled.
    pub caller: Option<Weak<()>>,
}

impl ResponseBudget {
    pub fn reserve_bytes(&mut self, output_bytes: usize, temporary_bytes: u64) -> Result<()> {
        let input_bytes = self.input_bytes as u64 + temporary_bytes;
        self.quota
            .reserve_with_input(output_bytes as u64, input_bytes)
    }

    pub fn release_excess(&mut self, output_bytes: usize) {
        self.quota.release_excess(output_bytes as u64);
    }

    pub fn check_limits(&self) -> Result<()> {
        check_read_memory()?;
        let is_cancelled = self.caller.as_ref().map(Weak::strong_count) == Some(0);
        if is_cancelled || Instant::now() >= self.deadline {
            return Err(create_deadline_error());
        }
        Ok(())
    }
}

pub fn create_deadline_error() -> Error {
    Error::new(
        ErrorKind::DeadlineExceeded,
        "writing the response exceeded [timeout] or --query-timeout; request fewer hits, highlights or fields",
    )
}

/// Returns about the memory of the `JsonValue` of `json`, which is up to 64 times its size. Punctuation in strings counts too.
pub fn estimate_tree_bytes(json: &[u8]) -> u64 {
    // A vector starts with four elements. An element has 32 bytes, a member has 56, and a third of them are spare.
    let estimate_byte = |byte: &u8| match byte {
        b'[' => 128,
        b'{' => 188,
        b',' => 48,
        b':' => 36,
        _ => 1,
    };
    json.iter().map(estimate_byte).sum()
}
