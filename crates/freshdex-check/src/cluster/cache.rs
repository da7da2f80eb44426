//! Damage to the cache directory of a node that is not running.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use walkdir::{DirEntry, WalkDir};

/// What happens to a node's cache between its death and its restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheFault {
    /// Nothing. A copy is saved for a later [`CacheFault::Stale`].
    Intact,
    Lost,
    /// Files are truncated, deleted, or have a bit flipped.
    Corrupt {
        seed: u64,
    },
    /// The cache is replaced by the saved copy, or lost if there is none.
    Stale,
}

impl CacheFault {
    pub(super) fn apply_to_directory(self, directory: &Path) -> io::Result<()> {
        let saved_directory = directory.with_extension("saved");
        match self {
            Self::Intact => replace_directory(&saved_directory, directory),
            Self::Lost => remove_directory(directory),
            Self::Stale => replace_directory(directory, &saved_directory),
            Self::Corrupt { seed } => {
                let mut random = StdRng::seed_from_u64(seed);
                list_files(directory).try_for_each(|file| corrupt_file(file.path(), &mut random))
            }
        }
    }
}

fn list_files(directory: &Path) -> impl Iterator<Item = DirEntry> {
    WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .flatten()
        .filter(|entry| entry.file_type().is_file())
}

fn remove_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)
    } else {
        Ok(())
    }
}

fn replace_directory(destination: &Path, source: &Path) -> io::Result<()> {
    remove_directory(destination)?;
    list_files(source).try_for_each(|file| {
        let path = destination.join(file.path().strip_prefix(source).map_err(io::Error::other)?);
        fs::create_dir_all(path.parent().unwrap_or(destination))?;
        fs::copy(file.path(), path).map(drop)
    })
}

fn corrupt_file(path: &Path, random: &mut StdRng) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let length = file.metadata()?.len();
    if length == 0 {
        return Ok(());
    }
    let offset = random.random_range(0..length);
    match random.random_range(0..6) {
        0 => Ok(()),
        1 => fs::remove_file(path),
        2 => file.set_len(offset),
        _ => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << random.random_range(0..8))], offset)
        }
    }
}
