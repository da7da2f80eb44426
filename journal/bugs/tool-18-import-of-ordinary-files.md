# Import refused ordinary files, or stopped despite `--max-errors`

**Found by** the operator audit.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An id above 512 bytes stopped the import, naming another line | The server fails the whole bulk | Import checks the length, as an error of that row | `long_id_is_an_error_of_its_row` |
| A proposed `date` refused the file's `""` | The proposal ignored blank strings for all types | It proposes `keyword` and warns. Sending `null` instead would alter `_source` | `dates_with_a_blank_string_are_no_date_field` |
| One empty list prevented a `knn_vector` | It counted as a length | It is a missing vector | `empty_list_is_a_missing_vector_and_nan_an_invalid_one` |
| A NaN component was "invalid JSON" | It became `null`, which the server's reader refuses | Import names the vector and the cause | The same |
| A file or subdirectory of a Delta table was imported (a lead from reading) | Only directories at or below the argument were checked | Its ancestors are checked too | `file_of_a_table_with_a_transaction_log_is_refused` |

**Cost.** None.
