//! Recovery and space reclamation of the disk backend.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use bytes::Bytes;
use futures::TryStreamExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

async fn set_object(disk: &Disk, name: &str, body: Option<&[u8]>) {
    let mut object = None;
    if let Some(body) = body {
        let stream = futures::stream::iter([io::Result::Ok(Bytes::copy_from_slice(body))]);
        let extents = Vec::from_iter(disk.get_packs().write_body(stream).await.unwrap());
        object = Some(Arc::new(Object {
            attributes: Attributes::new(None, None),
            extents,
        }));
    }
    disk.commit_mutation(Mutation {
        name: name.to_owned(),
        condition: Condition::None,
        object,
    })
    .await
    .unwrap();
}

async fn read_body(disk: &Disk, object: &Object) -> Vec<u8> {
    disk.get_packs()
        .read_body(object, 0..object.get_size())
        .map_ok(Vec::from)
        .try_concat()
        .await
        .unwrap()
}

async fn read_all_objects(disk: &Disk) -> BTreeMap<String, Vec<u8>> {
    let entries: Vec<_> = disk.read_index().list_entries("", "", "").collect();
    let mut objects = BTreeMap::new();
    for entry in entries {
        objects.insert(entry.name, read_body(disk, &entry.object.unwrap()).await);
    }
    objects
}

fn list_file_sizes(directory: PathBuf) -> Vec<u64> {
    fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512)
        .collect()
}

/// Writes objects `a` and `b` in separate frames, and returns the log's path and content.
async fn write_two_frames(data_directory: &Path) -> (PathBuf, Vec<u8>) {
    let disk = Disk::open(data_directory).unwrap();
    set_object(&disk, "a", Some(b"first")).await;
    set_object(&disk, "b", Some(b"second")).await;
    let path = data_directory
        .join("journal")
        .join(format_file_name(0, "log"));
    let bytes = fs::read(&path).unwrap();
    (path, bytes)
}

#[tokio::test]
async fn objects_equal_the_model_across_restarts_compactions_and_reclamation() {
    let directory = tempfile::tempdir().unwrap();
    let mut rng = StdRng::seed_from_u64(7);
    let mut model = BTreeMap::new();
    for _ in 0..8 {
        let disk = Disk::open_with_threshold(directory.path(), 10).unwrap();
        assert_eq!(read_all_objects(&disk).await, model);
        for _ in 0..50 {
            let name = format!("key-{}", rng.random_range(0..12));
            if rng.random_bool(0.3) {
                set_object(&disk, &name, None).await;
                model.remove(&name);
            } else {
                let body = vec![
                    rng.random_range(1..=u8::MAX);
                    [0, 1, 4095, 4096, 4097, 20_000][rng.random_range(0..6)]
                ];
                set_object(&disk, &name, Some(&body)).await;
                model.insert(name, body);
            }
        }
        assert_eq!(
            disk.read_index().get_stored_bytes(),
            model.values().map(|body| body.len() as u64).sum::<u64>()
        );
    }
    assert_eq!(
        list_file_sizes(directory.path().join("journal")).len(),
        2,
        "expected one snapshot and one log"
    );
}

#[tokio::test]
async fn recovery_discards_a_torn_last_frame() {
    let directory = tempfile::tempdir().unwrap();
    let (path, bytes) = write_two_frames(directory.path()).await;
    fs::write(path, &bytes[..bytes.len() - 3]).unwrap();
    set_object(&Disk::open(directory.path()).unwrap(), "c", Some(b"third")).await;
    let objects = read_all_objects(&Disk::open(directory.path()).unwrap()).await;
    assert_eq!(
        objects,
        [("a".into(), b"first".into()), ("c".into(), b"third".into())].into()
    );
}

#[tokio::test]
async fn recovery_refuses_corruption_and_unknown_versions() {
    let directory = tempfile::tempdir().unwrap();
    let (path, bytes) = write_two_frames(directory.path()).await;
    for (offset, expected_message) in [
        (0, "not a store journal"),
        (4, "format version 3"),
        (25, "corrupt at offset 8"),
    ] {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[offset] ^= 2;
        fs::write(&path, damaged_bytes).unwrap();
        let message = Disk::open(directory.path()).err().unwrap().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn space_is_reclaimed_after_the_last_reader_finishes() {
    let directory = tempfile::tempdir().unwrap();
    let get_pack_sizes = || list_file_sizes(directory.path().join("packs"));
    let body = vec![1; 1 << 20];
    let disk = Disk::open(directory.path()).unwrap();
    for name in ["deleted", "being-read", "live"] {
        set_object(&disk, name, Some(&body)).await;
    }
    let object_being_read = disk.read_index().get_object("being-read").unwrap();
    set_object(&disk, "deleted", None).await;
    set_object(&disk, "being-read", None).await;
    disk.close();
    assert_eq!(read_body(&disk, &object_being_read).await, body);
    assert_eq!(get_pack_sizes().iter().sum::<u64>() >> 20, 2);

    Disk::open(directory.path()).unwrap().close();
    assert_eq!(get_pack_sizes().iter().sum::<u64>() >> 20, 1);

    set_object(&Disk::open(directory.path()).unwrap(), "live", None).await;
    assert_eq!(get_pack_sizes(), [0; 0]);
}
