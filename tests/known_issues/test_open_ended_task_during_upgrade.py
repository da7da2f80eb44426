"""A task's node is killed while the cluster still has a node of 0.3.0."""

from cluster_harness import repeat_test
from expected_failure import expect_failure
from test_ended_tasks import EndedTaskTestCase


class EndedTaskDuringUpgradeTest(EndedTaskTestCase):
    @expect_failure
    @repeat_test
    def test_no_row_changes_after_the_task_is_missing_during_an_upgrade(self) -> None:
        self.check_ended_task(is_upgrading=True)
