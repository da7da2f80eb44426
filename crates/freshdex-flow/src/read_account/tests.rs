use freshdex_core::ErrorKind::{InvalidRequest, Overloaded};

use super::*;
use crate::{count_allocated_bytes, record_heap_change, set_heap_limit};

/// The heap has a limit of 960 MiB.
fn create_usage(used_mib: i64, step_mib: i64, other_mib: &[i64], free_mib: i64) -> HeapUsage {
    HeapUsage {
        used_bytes: used_mib << 20,
        max_step_bytes: step_mib << 20,
        total_bytes: (used_mib + other_mib.iter().sum::<i64>()) << 20,
        read_count: 1 + other_mib.len() as i64,
        free_bytes: free_mib << 20,
        limit_bytes: 960 << 20,
    }
}

#[test]
fn read_exceeds_the_heap_only_if_it_is_full_or_its_next_step_may_not_fit() {
    for (used_mib, step_mib, other_mib, free_mib, expected) in [
        (800, 30, 0, 1, None),
        (800, 1, 0, 0, Some(InvalidRequest)),
        (400, 1, 400, 0, Some(Overloaded)),
        (300, 200, 0, 340, None),
        (300, 200, 0, 339, Some(InvalidRequest)),
        (20, 200, 0, 1, None),
        (8, 1, 0, 0, Some(Overloaded)),
        (7, 1, 0, 0, None),
    ] {
        let usage = create_usage(used_mib, step_mib, &[other_mib], free_mib);
        let actual = usage.exceeds_heap().then(|| usage.create_error().kind);
        assert_eq!(actual, expected, "{used_mib} MiB, {free_mib} MiB free");
    }
}

#[test]
fn only_the_larger_reads_exceed_their_share_and_only_under_pressure() {
    for (used_mib, other_mib, free_mib, expected) in [
        (100, &[100; 3][..], 400, false),
        (100, &[100; 3], 390, true),
        (2, &[100; 4], 10, false),
        (2, &[2; 15], 0, false),
        (2, &[2; 300], 300, true),
    ] {
        let usage = create_usage(used_mib, 1, other_mib, free_mib);
        assert_eq!(
            usage.exceeds_share(),
            expected,
            "{used_mib} MiB, {free_mib} MiB free"
        );
    }
}

/// This is the only test that changes the counters of the process.
#[test]
fn accounts_span_threads_and_one_of_several_large_reads_continues() {
    let allocate_blocks = |size_mib: i64| {
        for _ in 0..size_mib {
            record_heap_change(1 << 20);
            CURRENT_ACCOUNT.with_borrow(|account| charge_allocations(account.as_ref()));
        }
    };
    let get_used_mib = |account: &ReadAccount| account.0.used_bytes.load(Relaxed) >> 20;
    let check_account = |account: &ReadAccount| {
        let _scope = account.enter_scope();
        check_read_memory().map_err(|error| error.kind)
    };
    set_heap_limit(count_allocated_bytes() + (450 << 20), 50 << 20);
    let [first, second] = [(); 2].map(|()| ReadAccount::default());
    allocate_blocks(10);
    let scope = first.enter_scope();
    allocate_blocks(50);
    scope.exclude_allocations(|| {
        let _scope = second.enter_scope();
        allocate_blocks(120);
    });
    let job = inherit_account(move || allocate_blocks(100));
    std::thread::spawn(job).join().unwrap();
    record_heap_change(-10 << 20);
    drop(scope);
    allocate_blocks(10);
    assert_eq!([&first, &second].map(get_used_mib), [140, 120]);

    assert_eq!(
        [&first, &second, &first].map(check_account),
        [Ok(()), Err(Overloaded), Ok(())]
    );
    drop(first);
    record_heap_change(-140 << 20);
    let scope = second.enter_scope();
    allocate_blocks(250);
    assert!(check_read_memory().is_ok());
    allocate_blocks(20);
    assert!(check_read_memory().is_err());
    drop((scope, second));
    assert!(LARGE_READ_COUNT.load(Relaxed) == 0 && check_read_memory().is_ok());
}
