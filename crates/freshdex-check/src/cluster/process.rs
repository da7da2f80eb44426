//! A child process that cannot outlive its parent, even if it is stopped or the parent gets SIGKILL.

use std::fs::File;
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{
    Pid, PidfdFlags, Resource, Rlimit, Signal, getrlimit, pidfd_open, pidfd_send_signal, prlimit,
};
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

/// The phases of a throttled process. It is stopped for less than the failure timeout of 1 s, so it stays a member.
const DUTY_CYCLE: [(Signal, Duration); 2] = [
    (Signal::STOP, Duration::from_millis(450)),
    (Signal::CONT, Duration::from_millis(50)),
];

/// A child process. Dropping it sends SIGKILL.
pub struct Process {
    child: Child,
    duty_cycle_task: JoinSet<()>,
}

impl Process {
    /// Starts `command` and appends its output to `log_path`. The kernel kills it when the calling *thread* ends, so
    /// call this from an async task or a test's thread, never from a blocking pool.
    pub fn spawn(command: Command, log_path: &Path) -> anyhow::Result<Self> {
        Self::spawn_with_paths(command, log_path, log_path)
    }

    /// Like [`Self::spawn`], with separate files for standard output and standard error.
    pub(super) fn spawn_with_paths(
        mut command: Command,
        stdout_path: &Path,
        stderr_path: &Path,
    ) -> anyhow::Result<Self> {
        let open_log = |path| File::options().create(true).append(true).open(path);
        command
            .stdin(Stdio::null())
            .stdout(open_log(stdout_path)?)
            .stderr(open_log(stderr_path)?);
        // A separate process group keeps Ctrl-C away from the child, so that the final reads still find the cluster.
        command.process_group(0).kill_on_drop(true);
        // SAFETY: the closure makes two system calls, and neither allocates nor locks, so it is async-signal-safe.
        unsafe {
            command.pre_exec(|| {
                // A write beyond the file size limit then fails, as on a full disk.
                libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
                Ok(rustix::process::set_parent_process_death_signal(Some(
                    Signal::KILL,
                ))?)
            })
        };
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {:?}", command.as_std().get_program()))?;
        Ok(Self {
            child,
            duty_cycle_task: JoinSet::new(),
        })
    }

    /// Returns `None` once the process has been reaped.
    pub fn get_pid(&self) -> Option<u32> {
        self.child.id()
    }

    fn find_process(&self) -> Option<Pid> {
        Pid::from_raw(self.get_pid()?.cast_signed())
    }

    /// Makes every write to a file fail, also to the log, or lets them succeed again.
    pub(super) fn set_file_writes_failing(&self, is_failing: bool) -> anyhow::Result<()> {
        let inherited = getrlimit(Resource::Fsize);
        let limit = Rlimit {
            current: if is_failing {
                Some(0)
            } else {
                inherited.current
            },
            ..inherited
        };
        if let Some(pid) = self.find_process() {
            prlimit(Some(pid), Resource::Fsize, limit)?;
        }
        Ok(())
    }

    /// Sends `signal`, unless the process has been reaped.
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        match self.find_process() {
            Some(pid) => Ok(rustix::process::kill_process(pid, signal)?),
            None => Ok(()),
        }
    }

    /// Alternates SIGSTOP and SIGCONT until [`Self::stop_throttling`] or the end of the process.
    pub(super) fn start_throttling(&mut self) -> anyhow::Result<()> {
        let pid = self.find_process();
        let Some(pid) = pid.filter(|_| self.duty_cycle_task.is_empty()) else {
            return Ok(());
        };
        // Unlike a pid, a pidfd cannot refer to another process after this one has been reaped.
        let pidfd = pidfd_open(pid, PidfdFlags::empty())
            .with_context(|| format!("pidfd_open of {pid:?} failed"))?;
        self.duty_cycle_task.spawn(async move {
            for (signal, duration) in DUTY_CYCLE.into_iter().cycle() {
                let Ok(()) = pidfd_send_signal(&pidfd, signal) else {
                    return;
                };
                tokio::time::sleep(duration).await;
            }
        });
        Ok(())
    }

    /// Ends the duty cycle in either phase, so the caller must send SIGSTOP or SIGCONT afterward.
    pub(super) async fn stop_throttling(&mut self) {
        self.duty_cycle_task.shutdown().await;
    }

    /// Returns the exit status if the process has ended.
    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Waits until the process has ended.
    pub async fn wait_for_exit(&mut self, timeout: Duration) -> anyhow::Result<ExitStatus> {
        let status = tokio::time::timeout(timeout, self.child.wait()).await;
        Ok(status.with_context(|| format!("the process did not exit within {timeout:?}"))??)
    }

    /// Sends SIGKILL and waits until the process has ended.
    pub async fn kill_and_wait(mut self) -> anyhow::Result<()> {
        self.send_signal(Signal::KILL)?;
        Ok(self.child.wait().await.map(drop)?)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[tokio::test]
    async fn stopped_child_is_killed_when_its_parent_thread_ends() {
        let runtime = tokio::runtime::Handle::current();
        let parent = std::thread::spawn(move || {
            let _guard = runtime.enter();
            let mut command = Command::new("sleep");
            command.arg("600");
            let process = Process::spawn(command, Path::new("/dev/null")).unwrap();
            process.send_signal(Signal::STOP).unwrap();
            process
        });
        let status = parent
            .join()
            .unwrap()
            .wait_for_exit(Duration::from_secs(60))
            .await
            .unwrap();
        assert_eq!(status.signal(), Some(Signal::KILL.as_raw()));
    }
}
