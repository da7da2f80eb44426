"""Wall clocks that are reset to 1970 and corrected, in a cluster with a history."""

import struct
import subprocess
import time

from cluster_harness import ENVIRONMENT, ClusterTest, load_concurrent_tests, poll_result
from expected_failure import check_promise

load_tests = load_concurrent_tests

# Adds the 64-bit number of seconds in the file `OFFSET_PATH` to the wall clock.
CLOCK_LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset;
__attribute__((constructor)) static void map_offset(void) {
    offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("OFFSET_PATH"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME && offset) time->tv_sec += *offset;
    return result;
}
"""


class ClockResetTest(ClusterTest):
    def check_write_after_resets(self, reset_count: int) -> None:
        cluster = self.create_cluster()
        library_path, offset_path = cluster.store.directory / "clock.so", cluster.store.directory / "offset"
        command = ["cc", "-shared", "-fPIC", "-o", str(library_path), "-x", "c", "-"]
        subprocess.run(command, input=CLOCK_LIBRARY_SOURCE, text=True, check=True)
        offset_path.write_bytes(bytes(8))
        cluster.environment = ENVIRONMENT | {"LD_PRELOAD": str(library_path), "OFFSET_PATH": str(offset_path)}
        cluster.start_nodes()
        cluster.create_index("shop", history_retention="1h")
        cluster.write_rows("shop", range(10))
        for offset_seconds in [86_400 - int(time.time()), 0] * reset_count:
            with offset_path.open("r+b") as file:
                file.write(struct.pack("q", offset_seconds))
            time.sleep(1)

        def write_row() -> bool:
            return cluster.send_request("PUT", "/shop/_doc/10", {}, timeout_seconds=5).status in (200, 201)

        check_promise(poll_result(write_row, 30), True)
        check_promise(cluster.read_row_ids("shop"), set(range(11)))

    def test_write_succeeds_after_five_resets(self) -> None:
        self.check_write_after_resets(5)

    def test_write_succeeds_after_three_resets(self) -> None:
        self.check_write_after_resets(3)
