//! The `store`, `dev`, `demo` and `status` commands as real processes.

use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStoreExt, RetryConfig};
use rustix::process::{Pid, Signal, kill_process};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Kills its process when a test ends or fails.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_freshdex"));
    command.env_clear().args(arguments);
    command
}

fn assert_failure(command: &mut Command, expected_message: &str) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(expected_message),
        "{}: {message}",
        output.status
    );
}

fn start_store(data_directory: &Path) -> (ChildGuard, AmazonS3) {
    let mut command = create_command(&["store", "--listen", "127.0.0.1:0", "--log-format", "json"]);
    command
        .arg("--data-dir")
        .arg(data_directory)
        .args(["--put-latency", "0"])
        .stderr(Stdio::piped());
    let mut store = ChildGuard(
        command
            .env("AWS_ACCESS_KEY_ID", "a")
            .env("AWS_SECRET_ACCESS_KEY", "b")
            .spawn()
            .unwrap(),
    );
    let first_line = BufReader::new(store.0.stderr.as_mut().unwrap())
        .lines()
        .next()
        .unwrap()
        .unwrap();
    let event: serde_json::Value = serde_json::from_str(&first_line).unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(event["endpoint"].as_str().unwrap())
        .with_allow_http(true)
        .with_bucket_name("freshdex")
        .with_access_key_id("a")
        .with_secret_access_key("b")
        .with_retry(RetryConfig {
            max_retries: 0,
            ..Default::default()
        });
    (store, builder.build().unwrap())
}

/// Starts `dev` with two nodes, and returns the addresses that it prints: the nodes' and then the store's.
fn start_dev(data_directory: &Path) -> (ChildGuard, Vec<String>) {
    let mut command = create_command(&["dev", "--nodes", "2", "--port", "0"]);
    let mut dev = ChildGuard(
        command
            .arg("--data-dir")
            .arg(data_directory)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let lines = BufReader::new(dev.0.stdout.as_mut().unwrap())
        .lines()
        .map(Result::unwrap);
    let addresses: Vec<_> = lines
        .take_while(|line| !line.contains("is ready"))
        .filter_map(|line| {
            line.split(' ')
                .find_map(|word| word.strip_prefix("http://"))
                .map(str::to_owned)
        })
        .collect();
    assert_eq!(addresses.len(), 3);
    (dev, addresses)
}

fn wait_until_closed(addresses: &[String]) {
    let deadline = Instant::now() + TIMEOUT;
    while addresses
        .iter()
        .any(|address| TcpStream::connect(address).is_ok())
    {
        assert!(
            Instant::now() < deadline,
            "one of {addresses:?} is still open"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn store_without_keys_names_the_variable() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(&["store", "--listen", "127.0.0.1:0", "--data-dir"]);
    assert_failure(
        command.arg(directory.path()),
        "AWS_ACCESS_KEY_ID is not set",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn store_keeps_acknowledged_objects_after_sigkill_under_load() {
    let directory = tempfile::tempdir().unwrap();
    let (store, client) = start_store(directory.path());
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    for writer in 0..16 {
        let client = client.clone();
        let sender = sender.clone();
        tokio::spawn(async move {
            for key in (0..).map(|sequence| format!("{writer}/{sequence}")) {
                if client
                    .put(&key.as_str().into(), key.repeat(2000).into())
                    .await
                    .is_err()
                {
                    break;
                }
                sender.send(key).unwrap();
            }
        });
    }
    drop(sender);
    let mut store = Some(store);
    let mut acknowledged_keys = Vec::new();
    while let Some(key) = receiver.recv().await {
        acknowledged_keys.push(key);
        store.take_if(|_| acknowledged_keys.len() == 200);
    }
    assert!(acknowledged_keys.len() >= 200);

    let (_store, client) = start_store(directory.path());
    let check_object = async |key: &String| {
        assert_eq!(
            client
                .get(&key.as_str().into())
                .await
                .unwrap()
                .bytes()
                .await
                .unwrap(),
            key.repeat(2000)
        );
    };
    futures::future::join_all(acknowledged_keys.iter().map(check_object)).await;
}

#[test]
fn dev_names_a_busy_port() {
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port().to_string();
    let mut command = create_command(&["dev", "--port", &port, "--data-dir"]);
    assert_failure(
        command.arg(directory.path()),
        &format!("cannot listen on port {port}; choose another --port"),
    );
}

#[test]
fn dev_serves_status_keeps_its_keys_and_leaves_no_process() {
    let directory = tempfile::tempdir().unwrap();
    let settings_path = directory.path().join("dev.json");
    let read_secret = || {
        let settings: serde_json::Value =
            serde_json::from_slice(&std::fs::read(&settings_path).unwrap()).unwrap();
        settings["secret_access_key"].as_str().unwrap().to_owned()
    };

    let (mut dev, addresses) = start_dev(directory.path());
    let secret = read_secret();
    assert_eq!(
        settings_path.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
    let output = create_command(&["status", "--url", &addresses[1]])
        .output()
        .unwrap();
    let status = String::from_utf8_lossy(&output.stdout);
    assert!(
        status.starts_with("health: green\nnodes: node-0, node-1\n"),
        "{output:?}"
    );
    assert_failure(
        create_command(&["dev", "--port", "0", "--data-dir"]).arg(directory.path()),
        "another cluster",
    );
    kill_process(Pid::from_child(&dev.0), Signal::INT).unwrap();
    assert!(dev.0.wait().unwrap().success());
    wait_until_closed(&addresses);

    let (mut dev, addresses) = start_dev(directory.path());
    assert_eq!(read_secret(), secret);
    dev.0.kill().unwrap();
    wait_until_closed(&addresses);
}

#[test]
fn demo_reports_checked_answers_and_deletes_its_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(&["demo", "--rows=1000", "--write-rate=500", "--duration=2s"]);
    let output = command
        .current_dir(directory.path())
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && report.contains("wrong answers   0\n"),
        "{output:?}"
    );
    assert!(
        report.contains(" hits\n") && !report.contains(" 0 hits\n"),
        "{report}"
    );
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn help_shows_no_key_from_the_url_variable() {
    for name in ["status", "bench", "check", "import", "export"] {
        let mut command = create_command(&[name, "--help"]);
        command.env("FRESHDEX_URL", "http://user:hidden-0123456789@127.0.0.1:1");
        let text = String::from_utf8(command.output().unwrap().stdout).unwrap();
        assert!(
            text.contains("FRESHDEX_URL") && !text.contains("hidden-0123456789"),
            "{name}"
        );
    }
}
