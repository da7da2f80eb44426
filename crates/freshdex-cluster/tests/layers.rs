//! Keeps the crate's modules free of import cycles.

use std::fs;
use std::path::{Path, PathBuf};

fn list_source_files(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.with_extension("rs")];
    }
    let entries = fs::read_dir(path).unwrap();
    entries
        .flat_map(|entry| list_source_files(&entry.unwrap().path()))
        .collect()
}

#[test]
fn module_uses_only_modules_declared_above_it() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root_source = fs::read_to_string(source_directory.join("lib.rs")).unwrap();
    let modules: Vec<_> = root_source
        .lines()
        .filter_map(|line| line.strip_prefix("mod ")?.strip_suffix(';'))
        .collect();
    assert_eq!(modules.last(), Some(&"node"));
    for (index, module) in modules.iter().enumerate() {
        for path in list_source_files(&source_directory.join(module)) {
            let source = fs::read_to_string(&path).unwrap();
            for later_module in &modules[index + 1..] {
                let reference = format!("crate::{later_module}::");
                assert!(
                    !source.contains(&reference),
                    "{} uses {reference}",
                    path.display()
                );
            }
        }
    }
}
