use std::fs::File;
use std::io::Write;

use bytes::Bytes;

use super::region::measure_cached_fraction;
use super::*;

const MIB: usize = 1 << 20;

/// Returns a mapped file whose pages are not cached, unless its file system keeps all of them in memory.
fn map_uncached_file(size_bytes: usize) -> (Bytes, u32) {
    let executable = std::env::current_exe().unwrap();
    let mut file: File = tempfile::tempfile_in(executable.parent().unwrap()).unwrap();
    let content: Vec<u8> = (0..size_bytes).map(|index| (index / 4099) as u8).collect();
    file.write_all(&content).unwrap();
    file.sync_all().unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    // SAFETY: the file has no name, and is not written again.
    let mapping = unsafe { memmap2::Mmap::map(&file) }.unwrap();
    (Bytes::from_owner(mapping), crc32fast::hash(&content))
}

fn add_file(cache: &PageCache, content: Bytes, priority: Priority) -> FileContent {
    let file = FileContent::for_index(content, priority);
    cache.add_files(&[&file]);
    file
}

fn get_region(file: &FileContent) -> &Region {
    file.list_queried_regions().next().unwrap().1
}

#[test]
fn regions_leave_memory_by_priority_and_age_and_return_after_a_delay() {
    let get_capacity = |budget_mib: usize| (budget_mib * MIB) as u64 * 8 / 7 + 8;
    let cache = PageCache::new(get_capacity(4));
    let priorities = [
        Priority::Index,
        Priority::Vectors,
        Priority::Text,
        Priority::Text,
    ];
    let files = priorities.map(|priority| add_file(&cache, vec![1; MIB].into(), priority));
    let list_paged = || files.each_ref().map(|file| get_region(file).is_paged());
    assert_eq!(list_paged(), [false; 4]);
    assert!(!cache.is_paged(Priority::Vectors));

    let index = add_file(&cache, vec![1; MIB].into(), Priority::TextIndex);
    assert_eq!(list_paged(), [false, true, false, false]);
    assert!(cache.is_paged(Priority::Vectors) && !cache.is_paged(Priority::Members));
    cache.run_tick(get_capacity(3));
    assert_eq!(list_paged(), [false, true, true, false]);
    cache.run_tick(get_capacity(1));
    let expected = PageCacheStatistics {
        resident_bytes: MIB as u64,
        locked_bytes: 0,
        copied_bytes: 0,
        paged_bytes: 4 * MIB as u64,
        paged_index_bytes: MIB as u64,
    };
    assert_eq!(cache.get_statistics(), expected);

    drop(index);
    (1..PROMOTION_DELAY_TICKS).for_each(|_| cache.run_tick(get_capacity(4)));
    assert_eq!(list_paged(), [false, true, true, true]);
    (0..3).for_each(|_| cache.run_tick(get_capacity(4)));
    assert_eq!(list_paged(), [false; 4]);
    assert!(!cache.is_paged(Priority::Vectors));
}

#[test]
fn resident_region_is_loaded_when_it_is_added() {
    let (content, _) = map_uncached_file(MIB);
    let _file = add_file(&PageCache::new(u64::MAX), content.clone(), Priority::Text);
    assert_eq!(measure_cached_fraction(&content), 1.0);
}

#[test]
fn lookups_and_scans_of_a_paged_region_cache_few_pages() {
    const SIZE_BYTES: usize = 24 * MIB;
    let (content, expected_checksum) = map_uncached_file(SIZE_BYTES);
    let max_cached_fraction = measure_cached_fraction(&content) + 0.1;
    let file = add_file(&PageCache::new(0), content.clone(), Priority::Vectors);

    for offset in (0..SIZE_BYTES).step_by(4 * MIB + 1) {
        get_region(&file).prefetch_pages(&content[offset..][..600]);
        assert_eq!(content[offset], (offset / 4099) as u8);
        assert_eq!(content[offset + MIB], ((offset + MIB) / 4099) as u8);
    }
    assert!(measure_cached_fraction(&content) < max_cached_fraction);

    let prefix_checksum = file.extend_checksum(0, 0..MIB + 5);
    let checksum = file.extend_checksum(prefix_checksum, MIB + 5..SIZE_BYTES);
    assert_eq!(checksum, expected_checksum);
    assert!(measure_cached_fraction(&content) < max_cached_fraction);
}

#[test]
fn checksum_spans_the_regions_of_a_stored_file() {
    let content = Bytes::from_static(b"payloads and entries");
    let payloads = Arc::new(Region::new(content.slice(..8)));
    let file = FileContent::for_stored_segment(content.clone(), payloads, None);
    for split_offset in 0..=content.len() {
        let prefix_checksum = file.extend_checksum(0, 0..split_offset);
        let checksum = file.extend_checksum(prefix_checksum, split_offset..content.len());
        assert_eq!(checksum, crc32fast::hash(&content), "{split_offset}");
    }
}

#[test]
fn regions_of_a_shared_mapping_count_once() {
    let cache = PageCache::new(2 * MIB as u64);
    let content = Bytes::from(vec![1; MIB]);
    let files = [(); 3].map(|()| add_file(&cache, content.clone(), Priority::Text));
    assert_eq!(cache.get_statistics().resident_bytes, MIB as u64);
    assert!(!cache.is_paged(Priority::Vectors));
    cache.run_tick(0);
    assert_eq!(cache.get_statistics().paged_bytes, MIB as u64);
    assert!(files.iter().all(|file| get_region(file).is_paged()));
}

#[test]
fn resident_regions_are_locked_while_others_are_paged_and_memory_is_left() {
    const INDEX_BYTES: usize = 16 << 10;
    let capacity_bytes = MIN_UNLOCKED_BYTES + MIB as u64;
    let cache = PageCache::new(capacity_bytes);
    let index = add_file(&cache, map_uncached_file(INDEX_BYTES).0, Priority::Index);
    cache.run_tick(capacity_bytes);
    assert!(!get_region(&index).is_locked());

    let untouched = memmap2::MmapMut::map_anon(capacity_bytes as usize).unwrap();
    let _vectors = add_file(&cache, Bytes::from_owner(untouched), Priority::Vectors);
    (0..2).for_each(|_| cache.run_tick(capacity_bytes));
    assert_eq!(cache.get_statistics().locked_bytes, INDEX_BYTES as u64);
    region::evict_pages(get_region(&index).get_bytes());
    assert_eq!(measure_cached_fraction(get_region(&index).get_bytes()), 1.0);

    cache.run_tick(MIN_UNLOCKED_BYTES);
    assert!(!get_region(&index).is_locked() && !get_region(&index).is_paged());
}
