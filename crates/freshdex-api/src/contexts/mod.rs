//! State that outlives a request: scrolls, points in time and tasks.
//!
//! Each lives in the process that created it, and its id names that process. Any other node forwards a [`Call`].

mod background;
mod call;
mod point_in_time;
mod registry;
mod scroll;
mod task;

pub use background::BackgroundThread;
pub use call::{Call, call_all_processes, call_process};
pub use point_in_time::PointInTime;
pub use registry::{ContextId, Registry};
pub use scroll::{FirstIdRequest, PageRequest, ScrollContext, ScrollId};
pub use task::{Task, TaskRegistry, create_missing_task_error};

#[derive(Default)]
pub struct Contexts {
    pub scrolls: Registry<tokio::sync::Mutex<ScrollContext>>,
    pub points_in_time: Registry<PointInTime>,
    pub tasks: TaskRegistry,
}
