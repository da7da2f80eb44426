//! Builds the response to a read within a budget of memory and time.
//!
//! Options such as `highlight` make neither predictable. So a response first gets a time slice that fits the size of its
//! input. If it exceeds that, it restarts on a worker for which no other kind of work waits.

use std::sync::Arc;
use std::time::{Duration, Instant};

use freshdex_core::{ErrorKind, Result};
use freshdex_flow::{MemoryQuota, ReadAccount};

use super::Api;
use crate::error::ApiError;
use crate::response::JsonBuffer;
use crate::response_budget::{ResponseBudget, create_deadline_error};

const MIN_TIME_SLICE: Duration = Duration::from_millis(5);
const MAX_EXTRA_TIME: Duration = Duration::from_millis(200);
const TIME_SLICE_NANOS_PER_BYTE: u64 = 20;

/// What is known about a response before it is written.
pub struct ResponsePlan {
    pub quota: MemoryQuota,
    /// The memory of what the response is written from, which is also its expected size.
    pub input_bytes: usize,
    /// The size of a body whose parsing takes as long as writing is expected to.
    pub cost_bytes: usize,
    /// The end of the request's `timeout`. `--query-timeout` applies in any case.
    pub deadline: Option<Instant>,
}

fn run_writer(
    budget: ResponseBudget,
    write: &impl Fn(&mut JsonBuffer) -> Result<()>,
) -> (Result<()>, JsonBuffer) {
    let _scope = ReadAccount::get_current().enter_scope();
    let mut output = JsonBuffer::with_budget(budget.input_bytes, budget);
    let result = write(&mut output).and_then(|()| output.finish_budget());
    (result, output)
}

/// Returns what `write` appends to an empty buffer. It may run twice, and calls [`JsonBuffer::check_budget`] in its loops.
pub async fn build_response(
    api: &Api,
    plan: ResponsePlan,
    write: impl Fn(&mut JsonBuffer) -> Result<()> + Send + 'static,
) -> Result<JsonBuffer, ApiError> {
    let query_deadline = Instant::now() + api.query_timeout;
    let deadline = plan.deadline.unwrap_or(query_deadline).min(query_deadline);
    let mut budget = ResponseBudget {
        quota: plan.quota,
        input_bytes: plan.input_bytes,
        deadline,
        caller: None,
    };
    budget.reserve_bytes(0, 0)?;
    let cost_bytes = plan.cost_bytes;
    let run_time_slice = move || {
        let extra_time = Duration::from_nanos(cost_bytes as u64 * TIME_SLICE_NANOS_PER_BYTE);
        budget.deadline =
            (Instant::now() + extra_time.min(MAX_EXTRA_TIME)).min(deadline) + MIN_TIME_SLICE;
        Ok((run_writer(budget, &write), write))
    };
    let workers = &api.body_reader;
    let ((result, output), write) = workers.run_sized_work(cost_bytes, run_time_slice).await?;
    if !matches!(&result, Err(error) if error.kind == ErrorKind::DeadlineExceeded) {
        return Ok(result.map(|()| output)?);
    }
    let caller = Arc::new(());
    let budget = ResponseBudget {
        deadline,
        caller: Some(Arc::downgrade(&caller)),
        ..output.into_budget().expect("run_writer has set a budget")
    };
    let run_until_deadline = move || {
        let (result, output) = run_writer(budget, &write);
        Ok(result.map(|()| output)?)
    };
    tokio::time::timeout_at(deadline.into(), workers.run_slow_work(run_until_deadline))
        .await
        .map_err(|_| create_deadline_error())?
}
