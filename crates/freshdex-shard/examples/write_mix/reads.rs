//! Measures the read primitives of a snapshot that is a few thousand writes old.

use std::hint::black_box;
use std::ops::ControlFlow;

use freshdex_core::search::SourceFilter;
use freshdex_shard::{RowReader, Snapshot, hash_keyword};

use crate::get_thread_cpu_time;
use crate::workload::Workload;

pub fn measure_read<T>(name: &str, inputs: &[T], read: impl Fn(&T) -> usize) {
    let start = get_thread_cpu_time();
    let total: usize = inputs.iter().map(read).sum();
    let micros = (get_thread_cpu_time() - start).as_secs_f64() * 1e6 / inputs.len() as f64;
    println!(
        "  {name:<44}{micros:>10.2} us  ({} results)",
        total / inputs.len()
    );
}

pub fn measure_reads(snapshot: &Snapshot, workload: &mut Workload) {
    let find_field = |name| {
        snapshot
            .get_schema()
            .find_field(name)
            .expect("the field is mapped")
    };
    let keys: Vec<_> = (0..50_000).map(|_| workload.choose_key()).collect();
    let key_names: Vec<_> = keys.iter().map(|key| format!("listing-{key}")).collect();
    let source_filter = SourceFilter {
        excludes: vec!["embedding".into()],
        ..SourceFilter::default()
    };
    measure_read("get by key, without the vector", &key_names, |key| {
        let Some(row_id) = snapshot.find_row(key) else {
            return 0;
        };
        let reader = RowReader::new(snapshot, &source_filter);
        let mut member_count = 0;
        let outcome = reader.visit_rows(&[row_id], |row| {
            member_count = row.members.len();
            Ok(())
        });
        outcome.expect("the row is readable");
        member_count
    });
    for name in ["price", "updated_at"] {
        let column = snapshot
            .get_attribute(find_field(name))
            .expect("the field is an attribute");
        measure_read(&format!("match_block over {name}"), &[(); 10], |()| {
            (0..snapshot.get_block_count())
                .map(|block| column.match_block(block, 100, 1100).count_ones() as usize)
                .sum()
        });
        measure_read(&format!("read_block over {name}"), &[(); 10], |()| {
            let mut cells = [0; 64];
            (0..snapshot.get_block_count())
                .for_each(|block| column.read_block(block, black_box(&mut cells)));
            snapshot.get_row_id_bound() as usize
        });
    }
    for index in snapshot.list_attribute_indexes() {
        if index.get_fields() == [find_field("category"), find_field("price")] {
            measure_read("cheapest 20 of a category and price range", &keys, |&key| {
                let category = hash_keyword(&format!("category-{}", workload.get_category(key)));
                let price = (key % 50_000) as i64;
                index
                    .scan_range([category, price], [category, price + 50_000], false, 20)
                    .take(20)
                    .count()
            });
        } else if index.get_fields() == [find_field("price")] {
            measure_read("cheapest 20 of a price range", &keys, |&key| {
                index
                    .scan_range([(key % 50_000) as i64, 0], [i64::MAX, 0], false, 20)
                    .take(20)
                    .count()
            });
        } else if index.get_fields() == [find_field("seller_id")] {
            measure_read("all rows of a seller", &keys, |key| {
                let seller = [hash_keyword(&format!("seller-{}", key % 200_003)), 0];
                let mut row_count = 0;
                let _ = index
                    .find_ranges(&[(seller, seller)])
                    .visit_rows(|row_ids, _| {
                        row_count += row_ids.len();
                        ControlFlow::Continue(())
                    });
                row_count
            });
        }
    }
}
