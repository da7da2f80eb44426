# Four faults of the status page

Found by a tester in a browser. Each test in `tests/javascript/status_page.test.js` was an expected failure.

| Symptom | Cause | Fix |
|---|---|---|
| A closed index looked as if it served | The status did not say that it was closed | `/_freshdex/shards` has `closed_indexes`, from the node's last catalog, which needs no store |
| Early in a store outage: "No coordinator", and that reads fail | The page took any reason of the cluster for the lack of a coordinator | It checks the coordinator, and otherwise shows only the reason |
| A lost node's shards pushed the figures out of view | The cell did not wrap | It wraps, and all notes shrink before the table scrolls |
| A key with index patterns got raw JSON | After a 403 a browser keeps its credentials | The page answers 401, so the browser asks again |
